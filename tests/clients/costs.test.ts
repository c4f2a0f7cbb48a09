// At the URL for wallets, a stock client waits for its receipt without polling or reading blocks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { type Call, meter, payers } from "./costs.ts";

const net = await startDevnet();
let wallets = 0;

const WAITS = ["eth_getTransactionReceipt", "eth_sendRawTransactionSync"];
const waits = (calls: Call[]) => calls.filter((call) => WAITS.includes(call.method));

/** The chain stalls until the client's calls are as `hasWaited` wants them. */
async function payThroughStall(clients: string[], hasWaited: (calls: Call[]) => boolean) {
  const started = await net.whilePaused("prover", () => {
    const start = async (client: string) => {
      const { cost, url } = await meter(`${net.url}/wallet`);
      const paying = payers[client](url, devKey(wallets++));
      await Promise.race([paying, eventually("a wait", () => hasWaited(cost.calls))]);
      return { cost, paying };
    };
    return Promise.all(clients.map(start));
  });
  for (const { paying } of started) assert.ok(await paying);
  return started.map(({ cost }) => cost);
}

for (const client of Object.keys(payers)) {
  const [mostCalls, mostBytes] = client.startsWith("viem") ? [4, 8_000] : [15, 250_000];
  test(`a payment by ${client} takes at most ${mostCalls} calls`, async () => {
    const [{ calls, bytes }] = await payThroughStall([client], (it) => waits(it).length > 0);
    const methods = calls.map((call) => call.method).join(" ");
    assert.ok(calls.length <= mostCalls && bytes <= mostBytes, `${bytes} bytes for ${methods}`);
    // Blocks are nearly empty here, so the bytes alone would not show what they cost under load.
    const blocks = calls.filter((call) => call.method.startsWith("eth_getBlockBy"));
    assert.ok(blocks.every(({ params: [, isFull] }) => !isFull));
    if (client.startsWith("viem")) assert.deepEqual(blocks, []);
    // Only a client's own timeout makes it ask again.
    const polls = waits(calls).filter((it) => it.isAnswered && it.method === WAITS[0]);
    assert.ok(polls.length <= 1, methods);
  });
}

test("every client gets its receipt after a stall that outlasts its held call", async () => {
  const hasHeardNull = (calls: Call[]) => waits(calls).some((call) => call.isAnswered);
  await payThroughStall(["viem", "ethers", "web3.py"], hasHeardNull);
});

test("the URL that release 0.5.0 gave web3.py is still one for wallets", async () => {
  const url = `${net.url}/wallet/brief`;
  assert.ok(await payers["web3.py"](url, devKey(wallets++)));
  const { result } = await post(url, request("eth_getBlockByNumber", "latest", false));
  assert.deepEqual([result.transactions, result.transactionsOmitted], [[], true]);
});
