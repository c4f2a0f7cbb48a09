// viem takes no reply of over 10 MiB, and reads the head block whole while it waits for a receipt.

import assert from "node:assert/strict";
import { test } from "node:test";
import { devKey, eventually, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { type Call, meter, payers, variants, viem } from "./costs.ts";
import { fill } from "./filling.ts";
import { PAYEE } from "./fixtures.ts";

const FILLERS = 50;
const net = await startDevnet({ "block-time": "3s", wallets: "100" });
const { ask } = clientsOf(net.url);

/** A client has had an answer for its open transaction, or has given up on a call and repeated it. */
function hasWaited(calls: Call[]) {
  const finds = calls.filter((call) => call.method === "eth_getTransactionByHash");
  const polls = calls.filter((call) => call.method === "eth_getTransactionReceipt");
  const blocks = calls.filter((call) => call.method === "eth_getBlockByNumber" && call.params[1]);
  const hasAskedAgain = finds.length > 3 || (finds.length > 1 && finds[0].isAnswered);
  return hasAskedAgain || polls.length > 20 || blocks.some((call) => call.isAnswered);
}

// This comes first, while the chain is quiet.
test("viem's wait for a queued payment outlasts an unforeseen large block", async () => {
  const key = devKey(99);
  const { cost, url } = await meter(net.url);
  const payment = { to: PAYEE, value: 1n, gas: 21_000n } as const;
  const hash = await viem(net.url, key).sendTransaction({ ...payment, nonce: 1 });
  const waiting = viem(url, key).waitForTransactionReceipt({ hash });
  const outcome = waiting.then((it) => it.transactionHash).catch((error: Error) => error.name);
  const count = (method: string) => cost.calls.filter((call) => call.method === method).length;
  await eventually("a call for the transaction", () => count("eth_getTransactionByHash"));
  await fill(net.url, net.cluster.chainId, FILLERS);
  const polls = count("eth_blockNumber");
  await Promise.race([outcome, eventually("a poll", () => count("eth_blockNumber") > polls)]);
  await viem(net.url, key).sendTransaction({ ...payment, nonce: 0 });
  assert.equal(await outcome, hash);
});

test("every client pays at either URL, through a stall with a head of over 10 MiB", async () => {
  const payments = await eventually("a large head", async () => {
    await fill(net.url, net.cluster.chainId, FILLERS);
    return net.whilePaused("prover", async () => {
      const head = await ask("eth_getBlockByNumber", "latest", true);
      if (JSON.stringify(head).length <= 10 << 20) return null;
      let wallets = FILLERS;
      const start = async (path: string, client: string) => {
        const { cost, url } = await meter(net.url + path);
        const outcome = { ...payers, ...variants }
          [client](url, devKey(wallets++))
          .catch((error: Error) => error.name);
        // web3.py at `/wallet` makes only one call in 25 s, and reads no whole block.
        if (client !== "web3.py")
          await Promise.race([outcome, eventually("a wait", () => hasWaited(cost.calls))]);
        return { name: `${client} at "${path}"`, outcome };
      };
      const clients = ["viem", "ethers", "web3.py", ...Object.keys(variants)];
      return Promise.all(["", "/wallet"].flatMap((path) => clients.map((it) => start(path, it))));
    });
  });
  const failures = [];
  for (const { name, outcome } of payments)
    if ((await outcome) !== true) failures.push(`${name}: ${await outcome}`);
  assert.deepEqual(failures, []);
});
