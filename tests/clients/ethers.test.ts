import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Contract,
  ContractFactory,
  JsonRpcProvider,
  NonceManager,
  Transaction,
  Wallet,
  WebSocketProvider,
  id,
} from "ethers";
import { erc20Abi } from "viem";
import { GATEWAY, gatewayAbi } from "../../examples/typescript/kestrel.ts";
import { devKey, eventually, startDevnet } from "../devnet.ts";
import { MISSING_ALLOCATION, PAYEE, TOKEN_INITCODE } from "./fixtures.ts";

const net = await startDevnet();
const provider = new JsonRpcProvider(net.url);
after(() => provider.destroy());
const wallet = (index: number) => new Wallet(devKey(index), provider);

test("sends, waits, and reads the block and the past", async () => {
  const receipt = await (await wallet(0).sendTransaction({ to: PAYEE, value: 5n })).wait();
  assert.equal(receipt?.status, 1);
  assert.equal(await provider.getBalance(PAYEE, receipt.blockNumber), 5n);
  assert.equal(await provider.getBalance(PAYEE, receipt.blockNumber - 1), 0n);
  const block = await provider.getBlock(receipt.blockHash, true);
  assert.equal(block?.getPrefetchedTransaction(0).hash, receipt.hash);
  assert.equal((await provider.getBlock("pending"))?.isMined(), false);
});

test("deploys and calls, and decodes a revert", async () => {
  const token = await new ContractFactory(erc20Abi, TOKEN_INITCODE, wallet(1)).deploy();
  await token.waitForDeployment();
  assert.equal(await token.getFunction("symbol")(), "DEV");
  const reverted = { code: "CALL_EXCEPTION", reason: "balance too low" };
  await assert.rejects(token.getFunction("transfer").staticCall(PAYEE, 1n), reverted);
  await assert.rejects(token.getFunction("transfer").estimateGas(PAYEE, 1n), reverted);
});

test("logs arrive by search, by filter and by subscription", async (t) => {
  const socket = new WebSocketProvider(net.wsUrl);
  t.after(() => socket.destroy());
  const token = new Contract(net.cluster.token, erc20Abi, wallet(2));
  const heard = new Set<string>();
  await token.on("Transfer", () => heard.add("filter"));
  await token.connect(socket).on("Transfer", () => heard.add("socket"));
  await socket.on("block", () => heard.add("head"));
  // ethers says nothing when a listener is in place, and polls a filter only at a new block.
  await eventually("each listener", async () => {
    await (await token.transfer(PAYEE, 9n)).wait();
    return heard.size === 3;
  });
  await token.removeAllListeners();
  const [log] = await token.queryFilter(token.filters.Transfer(null, PAYEE));
  assert.equal(token.interface.parseLog(log)?.args.value, 9n);
});

test("a refused withdrawal ends the wait, and frees its nonce", async () => {
  const gateway = new Contract(GATEWAY, gatewayAbi, wallet(3));
  const args = [id("invoice"), MISSING_ALLOCATION, "bank-02"];
  await assert.rejects(gateway.withdraw(...args, { value: 1n }), { reason: /allocation_missing/ });
  const refused = await gateway.withdraw(...args, { value: 1n, gasLimit: 200_000 });
  await assert.rejects(refused.wait(), { code: "CALL_EXCEPTION" });
  const next = await wallet(3).sendTransaction({ to: PAYEE });
  assert.deepEqual([next.nonce, (await next.wait())?.status], [0, 1]);
  await assert.rejects(refused.wait(), { code: "CALL_EXCEPTION" });
});

test("a program that takes a refusal for a revert, and pays again, pays once", async () => {
  const [payer, payee] = [new NonceManager(wallet(4)), Wallet.createRandom().address];
  const pay = () => payer.sendTransaction({ to: payee, value: 7n });
  // The payment waits behind a bad leg, and falls with it.
  payer.increment();
  const first = await pay();
  const gateway = new Contract(GATEWAY, gatewayAbi, wallet(4));
  const overrides = { value: 1n, gasLimit: 200_000, nonce: 0 };
  await gateway.withdraw(id("rent"), MISSING_ALLOCATION, "bank-02", overrides);
  const error = await first.wait().catch((error) => error);
  assert.deepEqual([error.code, error.receipt.gasUsed], ["CALL_EXCEPTION", 0n]);

  payer.reset();
  assert.equal((await (await pay()).wait())?.status, 1);
  // The first payment's own nonce is now the next, and a delayed copy of it arrives.
  await assert.rejects(provider.broadcastTransaction(Transaction.from(first).serialized));
  await assert.rejects(first.wait(), { code: "CALL_EXCEPTION" });
  const last = await (await payer.sendTransaction({ to: PAYEE })).wait();
  assert.equal(await provider.getBalance(payee, last?.blockNumber), 7n);
});

test("admission's refusals become ethers' own errors", async () => {
  const send = (tx: object) => wallet(0).sendTransaction({ to: PAYEE, gasLimit: 21_000, ...tx });
  await assert.rejects(send({ nonce: 0 }), { code: "NONCE_EXPIRED" });
  await assert.rejects(send({ value: 2n ** 120n }), { code: "INSUFFICIENT_FUNDS" });
  await assert.rejects(wallet(0).estimateGas({ to: PAYEE, value: 2n ** 120n }), {
    code: "INSUFFICIENT_FUNDS",
  });
});
