// ethers reads the head block whole while it waits for a receipt. Its WebSocket takes no message of over
// 100 MiB, and a node gives no reply of over 128 MiB.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Wallet, WebSocketProvider } from "ethers";
import { toHex } from "viem";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { meter, payers } from "./costs.ts";
import { fill } from "./filling.ts";
import { PAYEE } from "./fixtures.ts";

const FILLERS = 580;
const net = await startDevnet({ "block-time": "12s", wallets: "600", rpcs: "1" });

const ask = async (method: string, ...params: unknown[]) =>
  Number((await post(net.url, request(method, ...params))).result);

async function payOverSocket(key: string) {
  const provider = new WebSocketProvider(net.url.replace("http", "ws"));
  const sent = await new Wallet(key, provider).sendTransaction({ to: PAYEE, value: 1n });
  // Its last polls may still be under way, so the socket is left to close with the devnet.
  const outcome = sent.wait().then((receipt) => receipt?.status === 1);
  return { outcome: outcome.catch((error: Error) => error.message) };
}

test("ethers pays through a stall with a head that no reply can hold", async () => {
  const payments = await eventually("a huge head", async () => {
    await fill(net.url, net.cluster.chainId, FILLERS);
    return net.whilePaused("prover", async () => {
      // A cut may have split the fillers. The node takes over half of them for too many as well.
      const head = await ask("eth_blockNumber");
      const count = (block: number) => ask("eth_getBlockTransactionCountByNumber", toHex(block));
      if (Math.max(await count(head), await count(head - 1)) < FILLERS * 0.51) return null;
      const overSocket = await payOverSocket(devKey(FILLERS));
      const { cost, url } = await meter(net.url);
      const outcome = payers.ethers(url, devKey(FILLERS + 1)).catch((it: Error) => it.message);
      // Once this call's hold has ended and it is repeated, the stall has outlasted the socket's too.
      const finds = () => cost.calls.filter((call) => call.method === "eth_getTransactionByHash");
      await Promise.race([outcome, eventually("a repeat", () => finds().length > 1)]);
      return [overSocket, { outcome }];
    });
  });
  assert.deepEqual(await Promise.all(payments.map((it) => it.outcome)), [true, true]);
});
