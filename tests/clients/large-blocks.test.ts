// viem takes no reply of over 10 MiB, and reads the head block whole while it waits for a receipt.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, parseGwei } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { type Call, meter, payers } from "./costs.ts";
import { PAYEE } from "./fixtures.ts";

const FILLERS = 50;
const net = await startDevnet({ "block-time": "3s", wallets: "100" });
const { ask, receipt } = clientsOf(net.url);

/** Has 6 MB of calldata committed, most likely in one block. */
async function fill() {
  const sign = async (_: unknown, index: number) => {
    const account = privateKeyToAccount(devKey(index));
    const nonce = Number(await ask("eth_getTransactionCount", account.address, "pending"));
    const data: Hex = `0x${"00".repeat(120_000)}`;
    const fields = { chainId: net.cluster.chainId, gas: 1_300_000n, gasPrice: parseGwei("2") };
    const raw = await account.signTransaction({ ...fields, nonce, to: PAYEE, data });
    return { ...request("eth_sendRawTransaction", raw), id: index };
  };
  const sent = await post(net.url, await Promise.all(Array.from({ length: FILLERS }, sign)));
  for (const { result } of sent) if (result) await receipt(result);
}

/** A client has had an answer for its open transaction, or has given up on a call and repeated it. */
function hasWaited(calls: Call[]) {
  const finds = calls.filter((call) => call.method === "eth_getTransactionByHash");
  const polls = calls.filter((call) => call.method === "eth_getTransactionReceipt");
  const blocks = calls.filter((call) => call.method === "eth_getBlockByNumber" && call.params[1]);
  return finds.length > 3 || polls.length > 20 || blocks.some((call) => call.isAnswered);
}

test("every client pays at either URL, through a stall with a head of over 10 MiB", async () => {
  const payments = await eventually("a large head", async () => {
    await fill();
    return net.whilePaused("prover", async () => {
      const head = await ask("eth_getBlockByNumber", "latest", true);
      if (JSON.stringify(head).length <= 10 << 20) return null;
      let wallets = FILLERS;
      const start = async (path: string, client: string) => {
        const { cost, url } = await meter(net.url + path);
        const outcome = payers[client](url, devKey(wallets++)).catch((error: Error) => error.name);
        // web3.py at `/wallet` makes only one call in 25 s, and reads no whole block.
        if (client !== "web3.py")
          await Promise.race([outcome, eventually("a wait", () => hasWaited(cost.calls))]);
        return { name: `${client} at "${path}"`, outcome };
      };
      const clients = ["viem", "ethers", "web3.py"];
      return Promise.all(["", "/wallet"].flatMap((path) => clients.map((it) => start(path, it))));
    });
  });
  for (const { name, outcome } of payments) assert.equal(await outcome, true, name);
});
