// With `batch` on, viem asks for all the blocks since its last poll in one request. They can be too large
// for it together, though each would fit.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { devKey, startDevnet } from "../devnet.ts";
import { viem } from "./costs.ts";
import { sendFillers } from "./filling.ts";
import { PAYEE } from "./fixtures.ts";

const FILLERS = 8;
const net = await startDevnet({ "block-time": "500ms", "proof-latency": "9s", provers: "24" });

test("viem with batching pays among blocks of under 2 MiB each", async () => {
  const fillBlocks = async (count: number) => {
    for (let block = 0; block < count; block++)
      await Promise.all([sendFillers(net.url, net.cluster.chainId, FILLERS), sleep(500)]);
  };
  const wallet = viem(net.url, devKey(FILLERS), { batch: true });
  await fillBlocks(16);
  const hash = await wallet.sendTransaction({ to: PAYEE, value: 1n });
  // Once its block has ended, the node knows the size of every block that viem can read.
  await fillBlocks(3);
  assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
});
