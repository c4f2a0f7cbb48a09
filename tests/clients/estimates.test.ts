// An estimate holds when it is sent, or fails with the reason.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { EthersError } from "ethers";
import { type Hex, erc20Abi, encodeFunctionData, parseEther, toHex } from "viem";
import { startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import {
  BATCH,
  BURNER,
  MISSING_ALLOCATION,
  PAYEE,
  PAYROLL,
  forwarder,
  withdrawal,
} from "./fixtures.ts";

const net = await startDevnet();
const { gateway, token } = net.cluster;
const { ethers, viem, ask, receipt, deploy } = clientsOf(net.url);
const client = viem();
const hasPaidAll = async (address: Hex) =>
  (await client.getStorageAt({ address, slot: toHex(29) })) === toHex(1, { size: 32 });
const transfer = (amount: bigint) =>
  encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [PAYEE, amount] });

test("burning cash fails with the reason", async () => {
  await assert.rejects(client.estimateGas({ data: BURNER, value: 5n }), /cash_burnt/);
  await assert.rejects(ethers().estimateGas({ data: BURNER, value: 5n }), { reason: /cash_burnt/ });
});

test("too many legs fail with the reason, in a call too", async () => {
  const tx = { to: await deploy(BATCH), data: withdrawal(await net.allocate("1")) };
  await assert.rejects(client.estimateGas({ ...tx, value: 65n }), /too_many_legs/);
  await assert.rejects(client.call({ ...tx, value: 65n }), /too_many_legs/);
  assert.equal((await receipt(await client.sendTransaction({ ...tx, value: 64n }))).status, "0x1");
});

test("an authorization that is not signed yet is estimated as if it were", async () => {
  const contractAddress = await deploy(PAYROLL);
  for (const isSponsored of [false, true]) {
    const owner = viem();
    const [sender, executor] = isSponsored ? [client, undefined] : [owner, "self" as const];
    const unsigned = await owner.prepareAuthorization({ contractAddress, executor });
    const [to, zero] = [owner.account.address, "0x0" as const];
    const blank = { ...unsigned, r: zero, s: zero, yParity: 0 };
    const gas = await sender.estimateGas({ to, authorizationList: [blank] });
    const authorizationList = [await owner.signAuthorization({ contractAddress, executor })];
    assert.equal(gas, await sender.estimateGas({ to, authorizationList }));
    assert.equal(gas, await sender.estimateGas({ to, authorizationList: [unsigned] }));
    await receipt(await sender.sendTransaction({ to, gas, authorizationList }));
    assert.ok(await hasPaidAll(to));
  }
});

test("an inner call gets its gas, even if its caller would ignore a failure", async () => {
  const payroll = await deploy(PAYROLL);
  const to = await deploy(forwarder(payroll));
  await receipt((await ethers().sendTransaction({ to })).hash);
  assert.ok(await hasPaidAll(payroll));
  const starved = { to: await deploy(forwarder(await deploy(PAYROLL))), gasLimit: 300_000n };
  await assert.rejects(ethers().estimateGas(starved), (error: EthersError) =>
    /exceeds allowance/.test(error.info?.error.message),
  );
});

test("a fee cap that the sender cannot afford fails", async () => {
  const wallet = ethers();
  const balance = await client.getBalance({ address: wallet.address as Hex });
  const tx = { to: token, data: transfer(1n), maxPriorityFeePerGas: 10n ** 9n };
  for (const affordableGas of [1n, 25_000n]) {
    const estimate = wallet.estimateGas({ ...tx, maxFeePerGas: balance / affordableGas });
    await assert.rejects(estimate, { code: "INSUFFICIENT_FUNDS" });
  }
  const sent = await wallet.sendTransaction({ ...tx, maxFeePerGas: balance / 100_000n });
  assert.equal((await receipt(sent.hash)).status, "0x1");
});

test("what admission would turn away fails: sizes and prices", async () => {
  const zeros = (bytes: number): Hex => `0x${"00".repeat(bytes)}`;
  await assert.rejects(client.estimateGas({ to: PAYEE, data: zeros(131_072) }), /oversized/);
  await assert.rejects(client.estimateGas({ data: zeros(49_153) }), /initcode size/);
  await assert.rejects(client.estimateGas({ to: PAYEE, gasPrice: 100n }), /underpriced/);
  const hash = await client.sendTransaction({ to: PAYEE, data: zeros(130_900) });
  assert.equal((await receipt(hash)).status, "0x1");
});

test("a call that reverts still has an access list", async () => {
  const tx = { from: client.account.address, to: token, data: transfer(2n ** 200n) };
  const reply = await ask("eth_createAccessList", tx);
  assert.match(reply.error, /execution reverted: balance too low/);
  assert.equal(reply.accessList[0].address, token.toLowerCase());
  assert.ok(BigInt(reply.gasUsed) > 21_000n);
});

test("ethers can tell a refusal from a revert", async () => {
  const wallet = ethers();
  const tx = { to: gateway, data: withdrawal(MISSING_ALLOCATION), value: 1n };
  const reason = /allocation_missing.*refused, not reverted/;
  await assert.rejects(wallet.call(tx), { reason });
  await assert.rejects(wallet.estimateGas(tx), { reason });
  const sent = await wallet.sendTransaction({ ...tx, gasLimit: 200_000 });
  await receipt(sent.hash);
  assert.equal((await sent.wait().catch((error) => error.receipt)).gasUsed, 0n);
});

test("a stranger learns neither an allocation's balance nor a freeze, unless its owner opts in", async () => {
  const tx = { to: gateway, data: withdrawal(await net.allocate("1")) };
  const answers = (coins: string) => {
    const asked = { ...tx, value: parseEther(coins) };
    return Promise.all([
      client.estimateGas(asked),
      client.call(asked),
      client.createAccessList(asked),
    ]);
  };
  const within = await answers("0.5");
  assert.deepEqual(await answers("2"), within);
  await net.kestrel("operator", "freeze", "bank-01");
  assert.deepEqual(await answers("0.5"), within);
  await net.kestrel("operator", "unfreeze", "bank-01");

  const terms = ["--to", "bank-02", "--drawer", "any", "--show-funds"];
  const { id } = await net.bank("bank-01", "allocate", "1", ...terms);
  await net.bank("bank-02", "accept", id);
  const shown = { to: gateway, data: withdrawal(id), value: parseEther("2") };
  await assert.rejects(client.estimateGas(shown), /allocation_insufficient/);
});
