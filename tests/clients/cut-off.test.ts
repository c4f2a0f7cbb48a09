// ethers reads the head beside every send, and throws if that read fails.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FetchRequest, JsonRpcProvider, type TransactionReceipt, WebSocketProvider } from "ethers";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE } from "./fixtures.ts";

const net = await startDevnet({}, "--faults");
const healthy = clientsOf(net.cluster.rpc[1]);
await net.setFault("rpc-1", { fault: "cut", peers: ["ledger-1"] });
await eventually("reads to fail", async () => {
  return (await post(net.url, request("eth_blockNumber"))).error?.code === -32002;
});

const transports = {
  "in batches": () => new JsonRpcProvider(net.url),
  "with batching off": () => new JsonRpcProvider(net.url, undefined, { batchMaxCount: 1 }),
  "over a WebSocket": () => new WebSocketProvider(net.wsUrl),
};

for (const [transport, connect] of Object.entries(transports)) {
  for (const hasPolled of [true, false]) {
    const when = hasPolled ? ", just after a poll of the head" : "";
    test(`ethers gets its hash from a node that is cut off, ${transport}${when}`, async (t) => {
      const [wallet, provider] = [healthy.ethers(), connect()];
      t.after(() => provider.destroy());
      const raw = await wallet.signTransaction(await wallet.populateTransaction({ to: PAYEE }));
      await provider.getNetwork();
      await eventually("the last send to be forgotten", async () => {
        return (await post(net.url, request("eth_blockNumber"))).error;
      });
      if (hasPolled) {
        // For 250 ms ethers reuses this call's result, even if that is an error.
        provider.getBlockNumber().catch(() => {});
        await sleep(100);
      }
      const { hash } = await provider.broadcastTransaction(raw);
      assert.equal((await healthy.receipt(hash)).status, "0x1");
    });
  }
}

test("a poll that ethers makes at that node is repeated, so a balancer can give it to another", async (t) => {
  const wallet = healthy.ethers();
  const { hash } = await wallet.sendTransaction({ to: PAYEE });
  const [connection, urls] = [new FetchRequest(net.url), [net.url, net.cluster.rpc[1]]];
  const fetchUrl = FetchRequest.createGetUrlFunc();
  connection.getUrlFunc = (asked, signal) => {
    const balanced = asked.clone();
    balanced.url = urls.length > 1 ? urls.shift()! : urls[0];
    return fetchUrl(balanced, signal);
  };
  const provider = new JsonRpcProvider(connection, net.cluster.chainId, { staticNetwork: true });
  t.after(() => provider.destroy());
  await healthy.receipt(hash);
  assert.equal((await provider.getTransactionReceipt(hash))?.status, 1);
  assert.equal(urls.length, 1);
});

// ethers holds no promise for these calls, so an error in one would end this process.
test("ethers outlives that node's lag on a WebSocket, and then hears of its receipt", async (t) => {
  const { hash } = await healthy.ethers().sendTransaction({ to: PAYEE });
  await healthy.receipt(hash);
  const provider = new WebSocketProvider(net.wsUrl);
  // `destroy` would reject the calls with which it unsubscribes.
  t.after(() => provider.websocket.close());
  await provider.getNetwork();
  const receipt = new Promise<TransactionReceipt>((resolve) => provider.once(hash, resolve));
  const head = provider.getBlockNumber();
  for (const call of [request("eth_getTransactionReceipt", hash), request("eth_blockNumber")]) {
    await eventually("a later call to fail", async () => (await post(net.url, call)).error);
  }
  await net.setFault("rpc-1");
  assert.equal((await receipt).status, 1);
  assert.ok((await head) >= (await receipt).blockNumber);
});
