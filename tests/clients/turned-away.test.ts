// What stock clients make of a node that has no room for new payments. A proxy plays that node, since a
// real one is full only at thousands a second.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { JsonRpcProvider, Wallet } from "ethers";
import { createWalletClient, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { devKey, startDevnet } from "../devnet.ts";
import { PAYEE } from "./fixtures.ts";
import { failAll, forward, result, serve } from "./proxy.ts";

const net = await startDevnet();
// The front's own tests compare this with what it writes.
const PRICES_ALONE = JSON.parse(readFileSync("crates/front/src/prices-alone.json", "utf8"));
const OVERLOADED =
  "overloaded: too many payments are beginning at this node; ask another, or later";

/** Every fill gets the prices alone. The methods that it gives are those of the calls so far. */
async function crowded(t: TestContext, refuses?: RegExp) {
  const methods: string[] = [];
  const url = await serve(t, (asked) => {
    methods.push(asked.method);
    if (asked.method === "eth_fillTransaction")
      return result(PRICES_ALONE, {}, JSON.parse(asked.body).id);
    return refuses?.test(asked.body) ? failAll(asked, -32002, OVERLOADED) : forward(net.url, asked);
  });
  return { url: `${url}/wallet`, methods };
}

function viem(url: string, wallet: number) {
  const account = privateKeyToAccount(devKey(wallet));
  // Not the examples' definition: viem must also work knowing nothing about Kestrel.
  const { id, name, nativeCurrency } = kestrel;
  const chain = { id, name, nativeCurrency, rpcUrls: { default: { http: [url] } } };
  return createWalletClient({ account, chain, transport: http() }).extend(publicActions);
}

test("viem gives up after two calls, and says why", async (t) => {
  const { url, methods } = await crowded(t, /eth_getTransactionCount/);
  await assert.rejects(viem(url, 0).sendTransaction({ to: PAYEE, value: 1n }), /overloaded/);
  assert.deepEqual(methods, ["eth_fillTransaction", "eth_getTransactionCount"]);
});

test("viem pays with those prices if its next calls get in", async (t) => {
  const client = viem((await crowded(t)).url, 1);
  for (const nonce of [0, 1]) {
    const hash = await client.sendTransaction({ to: PAYEE, value: 1n });
    assert.equal((await client.waitForTransactionReceipt({ hash })).status, "success");
    assert.equal((await client.getTransaction({ hash })).nonce, nonce);
  }
});

test("a program that signs such a fill as it is pays nothing", async (t) => {
  const client = viem((await crowded(t)).url, 2);
  const { transaction } = await client.fillTransaction({ to: PAYEE, value: 1n });
  const { chainId, gas, nonce, maxFeePerGas, maxPriorityFeePerGas } = transaction;
  const fields = { chainId: chainId!, gas, nonce, maxFeePerGas, maxPriorityFeePerGas };
  const serializedTransaction = await client.account.signTransaction({
    ...fields,
    to: PAYEE,
    type: "eip1559",
  });
  await assert.rejects(client.sendRawTransaction({ serializedTransaction }), /intrinsic gas/);
});

test("ethers gives up at its first call, and sends nothing", async (t) => {
  const { url, methods } = await crowded(t, /eth_getTransactionCount/);
  const provider = new JsonRpcProvider(url, kestrel.id, { staticNetwork: true });
  t.after(() => provider.destroy());
  const paying = new Wallet(devKey(3), provider).sendTransaction({ to: PAYEE, value: 1n });
  await assert.rejects(paying, /overloaded/);
  assert.deepEqual(methods, ["eth_getTransactionCount"]);
});
