// Tests that are expected to fail, and the steps that they share.

import { AssertionError } from "node:assert";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Hex, keccak256, parseGwei } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { type Cluster, PATIENCE_MS, devKey, eventually, post, request } from "../devnet.ts";

/**
 * `play` triggers a bug, and returns the assertion of the promise that it breaks. The test passes
 * only if that assertion fails. An error in `play` fails the test, and so does a promise that holds.
 */
export function expectedToFail(promise: string, play: (t: TestContext) => Promise<() => void>) {
  test(`expected to fail: ${promise}`, async (t) => {
    const assertPromise = await play(t);
    try {
      assertPromise();
    } catch (error) {
      if (error instanceof AssertionError) return t.diagnostic(error.message);
      throw error;
    }
    throw new Error("the promise holds: make this an ordinary test, and update the known issues");
  });
}

/** Whether `check` comes true at any try. A slow machine can hide a symptom from a single one. */
export async function ever(check: () => Promise<boolean>) {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(200)) {
    if (await check()) return true;
  }
  return false;
}

/** Repeats a call while the node cannot tell or is busy, and returns the reply. */
export const ask = (url: string, message: unknown, bearer?: string) =>
  eventually(`an answer to ${JSON.stringify(message)}`, async () => {
    const reply = await post(url, message, bearer);
    return [-32002, -32005, -32010].includes(reply.error?.code) ? null : reply;
  });

export async function resultOf(url: string, message: unknown, bearer?: string) {
  const { result, error } = await ask(url, message, bearer);
  if (error) throw new Error(`${JSON.stringify(message)} failed: ${JSON.stringify(error)}`);
  return result;
}

export const untilBlock = (url: string, number: number) =>
  eventually(`block ${number}`, async () => {
    return Number(await resultOf(url, request("eth_blockNumber"))) >= number;
  });

export const account = (wallet: number) => privateKeyToAccount(devKey(wallet));

/** A signed payment, unless `call` makes it something else. */
export function sign(
  wallet: number,
  nonce: number,
  call: { to?: Hex; data?: Hex; value?: bigint } = {},
) {
  const payment = {
    chainId: kestrel.id,
    to: account(9).address,
    gas: 200_000n,
    gasPrice: parseGwei("2"),
  };
  return account(wallet).signTransaction({ ...payment, nonce, ...call });
}

/** Sends a transaction until it is finalized or refused, and returns that status. */
export const settle = (url: string, raw: Hex) =>
  eventually("an outcome", async () => {
    await post(url, request("eth_sendRawTransaction", raw));
    const found = await resultOf(url, request("kestrel_getTransactionStatus", keccak256(raw)));
    return ["finalized", "refused"].includes(found?.status) ? found : null;
  });

/** Starts a proxy, and returns its URL. It resets the connection if `answer` gives no reply. */
export async function startProxy(answer: (body: string) => Promise<unknown>) {
  const server = createServer(async (asked, response) => {
    const reply = await answer(await text(asked));
    if (!reply) return asked.socket.destroy();
    response.writeHead(200, { "content-type": "application/json", connection: "close" });
    response.end(JSON.stringify(reply));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  after(() => server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A node's own report, or `null` while it is down. */
export const statusOf = ({ ops }: { ops: string }) =>
  fetch(`${ops}/status`)
    .then((response) => response.json())
    .catch(() => null);

export const leaderOf = (cluster: Cluster, role: string) =>
  eventually(`the ${role}'s leader`, async () => {
    for (const node of cluster.nodes.filter((it) => it.role === role)) {
      const status = await statusOf(node);
      if (status?.ready && status.leader) return node.name;
    }
  });
