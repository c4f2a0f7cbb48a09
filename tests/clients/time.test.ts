// What a contract sees of time, on a chain with blocks of 1 s.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { MISSING_ALLOCATION, ONCE_A_BLOCK, PAYEE, timeLock, withdrawal } from "./fixtures.ts";

const net = await startDevnet({ "block-time": "1s", provers: "2" });
const { viem, receipt, deploy } = clientsOf(net.url);
const client = viem();
const timeOf = async (number: bigint | string) =>
  Number((await client.getBlock({ blockNumber: BigInt(number) })).timestamp);

test("an estimate made in one block holds in the next", async () => {
  const to = await deploy(ONCE_A_BLOCK);
  for (let round = 0; round < 2; round++) {
    const first = await client.sendTransaction({ to });
    const gas = await client.estimateGas({ to });
    await receipt(first);
    assert.equal((await receipt(await client.sendTransaction({ to, gas }))).status, "0x1");
  }
});

test("neighbouring blocks never share a second, with refusals between payments", async () => {
  const [unlucky, data] = [viem(), withdrawal(MISSING_ALLOCATION)];
  for (let round = 0n; round < 3n; round++) {
    const refused = { to: net.cluster.gateway, data, value: 1n + round, gas: 200_000n, nonce: 0 };
    await unlucky.sendTransaction(refused);
    await sleep(1000);
    await client.sendTransaction({ to: PAYEE });
    await sleep(1000);
  }
  const last = await receipt(await client.sendTransaction({ to: PAYEE }));
  const numbers = Array.from({ length: Number(last.blockNumber) + 1 }, (_, at) => BigInt(at));
  const times = await Promise.all(numbers.map(timeOf));
  assert.deepEqual(times, [...new Set(times)]);
});

test("while provers are short, no transaction sees a time before the interval of its send", async () => {
  const sends = await net.whilePaused("prover", async () => {
    const all = [];
    for (let count = 0; count < 12; count++, await sleep(500)) {
      all.push({ atMs: Date.now(), hash: await client.sendTransaction({ to: PAYEE }) });
    }
    return all;
  });
  for (const { atMs, hash } of sends) {
    const earlyMs = atMs - 1000 * (await timeOf((await receipt(hash)).blockNumber));
    assert.ok(earlyMs <= 1000, `its block's time is ${earlyMs} ms before the send`);
  }
});

test("on an idle chain a time lock opens, and confirmations come", async () => {
  const opensAt = Math.ceil(Date.now() / 1000) + 4;
  const [to, locked] = [await deploy(timeLock(opensAt)), await deploy(timeLock(opensAt + 3600))];
  await assert.rejects(client.estimateGas({ to: locked }), /reverted/);
  await eventually("the lock's time", () => Date.now() > (opensAt + 1) * 1000);
  const hash = await client.sendTransaction({ to });
  const { status } = await client.waitForTransactionReceipt({ hash, confirmations: 2 });
  assert.equal(status, "success");
});
