// Filling the log's backlog.

import type { Hex } from "viem";
import { eventually, post, request, type startDevnet } from "../devnet.ts";
import { sign, untilBlock } from "./harness.ts";

type Devnet = Awaited<ReturnType<typeof startDevnet>>;

/** The lowest limit that an amendment may set. */
export const LEAST_BACKLOG = 10_000;

/** Returns once the new limit's block has committed. */
export async function amendBacklog(net: Devnet, records: number) {
  const reply = await net.kestrel("operator", "--json", "amend", `--backlog-records=${records}`);
  await untilBlock(net.url, Number(JSON.parse(reply).blockNumber));
}

export const payments = (wallet: number, length: number) =>
  Promise.all(Array.from({ length }, (_, nonce) => sign(wallet, nonce)));

/** Sends a batch until the log has it all or says that it is full. Returns whether it is full. */
export async function overflows(url: string, batch: Hex[]) {
  let isFull = false;
  await eventually("an answer for every send", async () => {
    const calls = batch.map((raw, id) => ({ ...request("eth_sendRawTransaction", raw), id }));
    const replies: { id: number; error?: { message: string } }[] = await post(url, calls);
    const failed = replies.filter(
      ({ error }) => error && !error.message.startsWith("already known"),
    );
    isFull = failed.some(({ error }) => error?.message.includes("backlog is at its limit"));
    batch = failed.map(({ id }) => batch[id]);
    return isFull || !failed.length;
  });
  return isFull;
}
