// Overrides and simulations, as viem makes them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, erc20Abi, ethAddress, parseEther, parseGwei, toHex } from "viem";
import { GATEWAY, gatewayAbi } from "../../examples/typescript/kestrel.ts";
import { startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { MISSING_ALLOCATION, PAYEE, TOKEN_CODE, timeLock } from "./fixtures.ts";

const net = await startDevnet();
const { token } = net.cluster;
const { viem, receipt, deploy } = clientsOf(net.url);
const client = viem();
const { account } = client;
const STRANGER: Hex = `0x${"55".repeat(20)}`;

const transfer = (amount: bigint) =>
  ({ to: token, abi: erc20Abi, functionName: "transfer", args: [PAYEE, amount] }) as const;
const withdraw = (reference: number, allocation: Hex, value: bigint) => {
  const args = [toHex(reference, { size: 32 }), allocation, "bank-02"] as const;
  return { to: GATEWAY, abi: gatewayAbi, functionName: "withdraw", args, value } as const;
};

test("a read, a call and an estimate take overrides", async () => {
  const read = { address: STRANGER, abi: erc20Abi, functionName: "symbol" } as const;
  const stateOverride = [{ address: STRANGER, code: TOKEN_CODE, balance: 5n }];
  assert.equal(await client.readContract({ ...read, stateOverride }), "DEV");

  const payment = { account: STRANGER, to: PAYEE, value: 5n } as const;
  await assert.rejects(client.estimateGas(payment), /exceeds the balance/);
  assert.equal(await client.estimateGas({ ...payment, stateOverride }), 21_000n);

  const to = await deploy(timeLock(4_000_000_000));
  await assert.rejects(client.call({ to }), /reverted/);
  await client.call({ to, blockOverrides: { time: 4_000_000_000n } });
});

test("simulateCalls gives each result, a revert's reason and the changes of assets", async () => {
  const calls = [{ to: PAYEE, value: 7n }, transfer(3n), transfer(2n ** 200n)] as const;
  const { results, assetChanges } = await client.simulateCalls({
    account,
    calls,
    traceAssetChanges: true,
    traceTransfers: true,
  });
  assert.equal(results[0].logs?.[0].address, ethAddress);
  assert.equal(results[1].result, true);
  assert.match(String(results[2].error), /balance too low/);
  assert.deepEqual(
    assetChanges.map((change) => [change.token.address, change.value.diff]),
    [
      [ethAddress, -7n],
      [token.toLowerCase(), -3n],
    ],
  );
});

test("a validated simulation uses the gas that the transaction then does", async () => {
  const fees = { maxFeePerGas: parseGwei("2"), maxPriorityFeePerGas: parseGwei("1") };
  const call = { account, ...transfer(3n), ...fees };
  const [block] = await client.simulateBlocks({ blocks: [{ calls: [call] }], validation: true });
  const real = await receipt(await client.writeContract({ ...call, address: token }));
  assert.equal(block.calls[0].gasUsed, BigInt(real.gasUsed));
  assert.equal(block.logsBloom, real.logsBloom);
});

/** The reason for which each withdrawal of a stranger with any amount of coin would be refused. */
async function refusals(...calls: ReturnType<typeof withdraw>[]) {
  const stateOverrides = [{ address: STRANGER, balance: 2n ** 200n }];
  const { results } = await client.simulateCalls({ account: STRANGER, calls, stateOverrides });
  return results.map(({ error }) =>
    error ? /cannot settle \((\w+)/.exec(error.message)?.[1] : "",
  );
}

test("a simulation shows an allocation's funds and a freeze only if its owner allows it", async () => {
  const hidden = await net.allocate("1");
  const terms = ["--to", "bank-02", "--drawer", "any", "--show-funds"];
  const { id: shown } = await net.bank("bank-01", "allocate", "1", ...terms);
  await net.bank("bank-02", "accept", shown);
  const tryOn = (allocation: Hex) =>
    refusals(
      withdraw(1, allocation, parseEther("0.6")),
      withdraw(2, allocation, parseEther("0.6")),
      withdraw(3, allocation, 2n ** 127n),
      withdraw(4, MISSING_ALLOCATION, 1n),
      withdraw(5, allocation, parseEther("0.4")),
    );
  const [short, missing] = ["allocation_insufficient", "allocation_missing"];
  assert.deepEqual(await tryOn(shown), ["", short, short, missing, ""]);
  assert.deepEqual(await tryOn(hidden), ["", "", "", missing, ""]);
  await net.kestrel("operator", "freeze", "bank-01");
  assert.deepEqual(await tryOn(hidden), ["", "", "", missing, ""]);
});
