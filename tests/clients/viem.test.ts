import assert from "node:assert/strict";
import { test } from "node:test";
import {
  type Hex,
  createPublicClient,
  createWalletClient,
  defineChain,
  erc20Abi,
  getAbiItem,
  http,
  keccak256,
  publicActions,
  toHex,
  webSocket,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { GATEWAY, gatewayAbi, kestrel } from "../../examples/typescript/kestrel.ts";
import { devKey, eventually, startDevnet } from "../devnet.ts";
import { MISSING_ALLOCATION, PAYEE, TOKEN_CODE, TOKEN_INITCODE } from "./fixtures.ts";

const net = await startDevnet();
// Not the examples' definition: viem must also work knowing nothing about Kestrel.
const { id, name, nativeCurrency } = kestrel;
const chain = defineChain({ id, name, nativeCurrency, rpcUrls: { default: { http: [net.url] } } });
const account = privateKeyToAccount(devKey(0));
const client = createWalletClient({ account, chain, transport: http() }).extend(publicActions);
const token = { address: net.cluster.token, abi: erc20Abi } as const;
const wait = (hash: Hex) => client.waitForTransactionReceipt({ hash });
const transfer = (amount: bigint) =>
  client.writeContract({ ...token, functionName: "transfer", args: [PAYEE, amount] });

test("sends, waits, and reads the block and the past", async () => {
  assert.equal(await client.estimateGas({ to: PAYEE, value: 5n }), 21_000n);
  const { status, blockNumber, transactionHash } = await wait(
    await client.sendTransaction({ to: PAYEE, value: 5n }),
  );
  assert.equal(status, "success");
  assert.equal(await client.getBalance({ address: PAYEE, blockNumber }), 5n);
  assert.equal(await client.getBalance({ address: PAYEE, blockNumber: blockNumber - 1n }), 0n);
  const block = await client.getBlock({ blockNumber, includeTransactions: true });
  assert.equal(block.transactions[0].hash, transactionHash);
  assert.equal((await client.getBlockReceipts({ blockNumber }))[0].gasUsed, 21_000n);
  assert.equal((await client.getBlock({ blockTag: "pending" })).hash, null);
  const proof = await client.getProof({ address: PAYEE, storageKeys: [], blockNumber });
  assert.deepEqual([keccak256(proof.accountProof[0]), proof.balance], [block.stateRoot, 5n]);
  const fees = await client.getFeeHistory({ blockCount: 1, blockNumber, rewardPercentiles: [50] });
  assert.deepEqual([fees.reward, fees.baseFeePerGas], [[[1_000_000_000n]], [7n, 7n]]);
});

test("deploys and calls, and decodes a revert", async () => {
  const { contractAddress: address } = await wait(
    await client.deployContract({ abi: [], bytecode: TOKEN_INITCODE }),
  );
  assert.ok(address);
  assert.equal(await client.getCode({ address }), TOKEN_CODE);
  assert.equal(await client.readContract({ ...token, address, functionName: "symbol" }), "DEV");
  await assert.rejects(
    transfer(2n ** 200n),
    /reverted with the following reason:\nbalance too low/,
  );
});

test("logs arrive by search, by filter and by subscription", async (t) => {
  const socket = createPublicClient({ chain, transport: webSocket(net.wsUrl) });
  const [pushed, heads] = [[] as Hex[], [] as bigint[]];
  const stops = [
    socket.watchContractEvent({
      ...token,
      onLogs: (logs) => pushed.push(...logs.map((log) => log.transactionHash)),
    }),
    socket.watchBlockNumber({ onBlockNumber: (number) => heads.push(number) }),
  ];
  t.after(async () => {
    stops.forEach((stop) => stop());
    await socket.getChainId();
    (await socket.transport.getRpcClient()).close();
  });
  await socket.getChainId();
  const event = getAbiItem({ abi: erc20Abi, name: "Transfer" });
  const filter = await client.createEventFilter({ event, args: { to: PAYEE } });
  const { transactionHash, blockNumber } = await wait(await transfer(9n));

  const [found] = await client.getLogs({ event, fromBlock: 0n });
  assert.deepEqual(found.args, { from: account.address, to: PAYEE, value: 9n });
  assert.deepEqual(await client.getFilterChanges({ filter }), [found]);
  await eventually(
    "the pushes",
    () => pushed.includes(transactionHash) && heads.includes(blockNumber),
  );
  await assert.rejects(client.getLogs({ toBlock: blockNumber + 1000n }), /past the head/);
});

test("a refused withdrawal ends the wait, and frees its nonce", async () => {
  const args = [toHex(1, { size: 32 }), MISSING_ALLOCATION, "bank-02"] as const;
  const call = {
    address: GATEWAY,
    abi: gatewayAbi,
    functionName: "withdraw",
    args,
    value: 1n,
  } as const;
  await assert.rejects(client.writeContract(call), /allocation_missing/);
  const nonce = await client.getTransactionCount(account);
  const refused = await client.writeContract({ ...call, gas: 200_000n });
  assert.equal((await wait(refused)).status, "reverted");
  const { transactionHash: hash } = await wait(await transfer(1n));
  assert.equal((await client.getTransaction({ hash })).nonce, nonce);
  assert.equal(Reflect.get(await wait(refused), "refusalReason"), "allocation_missing");
});

test("admission's refusals become viem's own errors", async () => {
  const failure = (tx: { nonce?: number; value?: bigint }) =>
    client.sendTransaction({ to: PAYEE, gas: 21_000n, ...tx }).catch((error) => error.cause.name);
  assert.equal(await failure({ nonce: 0 }), "NonceTooLowError");
  assert.equal(await failure({ value: 2n ** 120n }), "InsufficientFundsError");
});
