// Open bugs of sends whose earlier nonce is missing.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Hex } from "viem";
import { eventually, post, request } from "../devnet.ts";
import { type Chain, ask, sign, signal, startChain, wallet } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const SEND = "eth_sendRawTransaction";
type Reply = { result?: Hex; error?: { message: string } };

const sendAll = (url: string, raws: Hex[]): Promise<Reply[]> =>
  post(
    url,
    raws.map((raw, id) => ({ ...request(SEND, raw), id })),
  ).catch(() => []);

const isShed = (reply?: Reply) => reply?.error?.message.includes("overloaded");

/** Pauses the log, and repeats a large batch at the first rpc node until that has shed each of `raws`. */
async function shed(chain: Chain, raws: Hex[]) {
  const filler: Hex[] = Array(5000).fill((await sign(wallet(9))).raw);
  signal(chain.nodes("log"), "SIGSTOP");
  for (const raw of raws) {
    await eventually("a send that is shed", async () => {
      for (let copy = 0; copy < 8; copy++) void sendAll(chain.url, filler);
      await sleep(1000);
      return isShed((await sendAll(chain.url, [...filler, raw])).at(-1));
    });
  }
  signal(chain.nodes("log"), "SIGCONT");
  return filler;
}

knownIssues("nonces", {
  async "no send is accepted behind a nonce that another node has just shed"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    const [first, later] = [await sign(wallet(0)), await sign(wallet(0), { nonce: 1 })];
    await shed(chain, [first.raw]);
    const { result } = await ask(chain.cluster.rpc[1], SEND, [later.raw]);
    assert.equal(result, undefined, "it was accepted");
  },

  async "a resend is not accepted only to be refused, while the nonce before it is late"(t) {
    const chain = await startChain(t);
    const [first, later] = [await sign(wallet(0)), await sign(wallet(0), { nonce: 1 })];
    const filler = await shed(chain, [first.raw, later.raw]);
    await eventually("an answer", async () => {
      const [reply] = await sendAll(chain.url, [later.raw, ...filler]);
      return reply && !reply.error?.message.startsWith("in doubt");
    });
    const { reason } = await chain.status(later.hash, /finalized|refused/);
    assert.equal(reason, undefined, `it was refused with ${reason}`);
  },

  async "an early payment waits for its turn, though a late copy had the nonce before it"(t) {
    const chain = await startChain(t, { "block-time": "2s", "settle-within": "60s" });
    // A node judges by the log's last record, so a copy that is only just late gets in.
    const late = await eventually("a late copy in the log", async () => {
      const time = (Date.now() - 20).toString(16).padStart(12, "0");
      const address = `0xacce97ed${"0".repeat(20)}${time}` as const;
      const { raw } = await sign(wallet(0), { accessList: [{ address, storageKeys: [] }] });
      return (await ask(chain.url, SEND, [raw])).result;
    });
    need((await chain.status(late, /finalized|refused/)).reason === "expired", "it to expire");
    const early = await chain.send(wallet(0), { nonce: 1 });
    await chain.send(wallet(0));
    const { reason } = await chain.status(early, /finalized|refused/);
    assert.equal(reason, undefined, `it was refused with ${reason}`);
  },
});
