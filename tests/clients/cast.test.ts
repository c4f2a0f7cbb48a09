import assert from "node:assert/strict";
import { test } from "node:test";
import { keccak256 } from "viem";
import { devKey, startDevnet } from "../devnet.ts";
import { CAST } from "./clients.ts";
import { MISSING_ALLOCATION, PAYEE, TOKEN_INITCODE, withdrawal } from "./fixtures.ts";

const net = await startDevnet();
const { gateway, token } = net.cluster;
const key = `--private-key=${devKey(0)}`;
const cast = (...args: string[]) => net.run(CAST, ...args);
const send = async (...args: string[]) => JSON.parse(await cast("send", "--json", key, ...args));
const TRANSFER = "transfer(address,uint256)";

test("sends, waits, and reads the block and the past", async () => {
  assert.equal(await cast("estimate", key, PAYEE, "--value=5"), "21000");
  assert.equal((await send(PAYEE, "--value=5")).status, "0x1");
  assert.equal(await cast("balance", PAYEE), "5");
  assert.equal(await cast("balance", PAYEE, "--block=0"), "0");
  const { accountProof } = JSON.parse(await cast("proof", PAYEE));
  assert.equal(keccak256(accountProof[0]), await cast("block", "--field=stateRoot"));
  assert.ok(Number(await cast("block", "pending", "--field=number")) > 0);
  assert.equal((await send("--legacy", PAYEE)).type, "0x0");
});

test("deploys, calls and searches logs, and decodes a revert", async () => {
  const { contractAddress } = await send("--create", TOKEN_INITCODE);
  assert.equal(await cast("call", contractAddress, "symbol()(string)"), '"DEV"');
  await assert.rejects(cast("call", contractAddress, TRANSFER, PAYEE, "1"), /balance too low/);
  const { logs } = await send(token, TRANSFER, PAYEE, "9");
  assert.deepEqual(
    JSON.parse(await cast("logs", "--json", "--from-block=0", `--address=${token}`)),
    logs,
  );
});

test("a refused withdrawal ends the wait, and frees its nonce", async () => {
  const call = [
    gateway,
    "withdraw(bytes32,bytes32,string)",
    keccak256("0x"),
    MISSING_ALLOCATION,
    "bank-02",
    "--value=1",
  ];
  await assert.rejects(send(...call), /allocation_missing/);
  const { status, transactionHash } = await send(...call, "--gas-limit=200000");
  const { reason } = JSON.parse(await cast("rpc", "kestrel_getTransactionStatus", transactionHash));
  assert.deepEqual([status, reason], ["0x0", "allocation_missing"]);
  assert.equal((await send(PAYEE)).status, "0x1");
});

const badWithdrawal = [gateway, withdrawal(MISSING_ALLOCATION), "--value=1"];

test("repeating a command after its refusal signs a new transaction", async () => {
  const attempt = () => send(...badWithdrawal, "--gas-limit=200000");
  const receipts = [await attempt(), await attempt(), await attempt()];
  assert.equal(new Set(receipts.map((receipt) => receipt.transactionHash)).size, 3);
  const raw = await cast("tx", "--raw", receipts[0].transactionHash);
  await assert.rejects(cast("publish", raw), /can never run.*sign a different one/);
});

test("neither a call nor a replay says that a withdrawal worked when it cannot settle", async () => {
  await assert.rejects(cast("call", key, ...badWithdrawal), /allocation_missing/);
  const { transactionHash } = await send(...badWithdrawal, "--gas-limit=200001");
  await assert.rejects(cast("run", transactionHash), /pending/);
});
