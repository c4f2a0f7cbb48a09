// Both APIs answer every kind of bad request with an error, and the chain goes on.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keccak256, toHex } from "viem";
import { getWebSocketRpcClient } from "viem/utils";
import { connect, pay as payOnce } from "../../examples/typescript/kestrel.ts";
import { devKey, post, request, startDevnet } from "../devnet.ts";
import { PAYEE } from "./fixtures.ts";

const net = await startDevnet();
const { ledger, operatorToken, builderToken, banks, token } = net.cluster;
const wallet = connect(net.url, devKey(0));
const pay = () => payOnce(wallet, { to: PAYEE, value: 1n });
const {
  hash: blockHash,
  transactions: [hash],
} = await wallet.getBlock({ blockNumber: await pay() });
const id = await net.allocate("10");
const { submission } = (
  await post(ledger[0], request("harrowgate_getCommit", { number: "0x1" }), operatorToken)
).result;

const ones = (digits: number) => `0x${"f".repeat(digits)}`;
const AWKWARD = [
  null,
  true,
  -1,
  0.5,
  1e30,
  "",
  "0x",
  "0x0",
  "\0\u202e",
  "pending",
  "earliest",
  [],
  [[]],
  {},
  "x".repeat(5000),
  `0x7${"f".repeat(15)}`,
  ...[8, 16, 17, 32, 40, 64, 65].map(ones),
];

/** Copies of `value`, each with one part at some depth replaced by something awkward. */
function* mutations(value: unknown): Generator<unknown> {
  yield* AWKWARD;
  if (typeof value !== "object" || value === null) return;
  for (const [key, part] of Object.entries(value)) {
    for (const changed of mutations(part))
      yield Object.assign(structuredClone(value), { [key]: changed });
  }
}

const call = {
  from: wallet.account.address,
  to: token,
  gas: "0xffff",
  value: "0x0",
  nonce: "0x1",
  input: "0x95d89b41",
};
const fees = {
  maxFeePerGas: "0x1",
  maxPriorityFeePerGas: "0x1",
  accessList: [{ address: token, storageKeys: [hash] }],
};
const filter = { fromBlock: "0x0", toBlock: "latest", address: [token], topics: [null, [hash]] };
const account = { balance: ones(20), nonce: "0x1", stateDiff: { [hash]: hash } };
const stateOverrides = {
  [call.from]: account,
  // It reads every field of its block, and pays the fee recipient.
  [token]: { ...account, code: "0x4243444548404a41ff" },
  [toHex(1, { size: 20 })]: { movePrecompileToAddress: PAYEE },
};
const blockOverrides = {
  number: "0x3",
  time: ones(8),
  gasLimit: ones(8),
  feeRecipient: PAYEE,
  prevRandao: hash,
  baseFeePerGas: "0x1",
  blobBaseFee: "0x1",
};
const priced = { ...call, gasPrice: ones(8) };
const overridden = [priced, "latest", stateOverrides, blockOverrides];
const withdrawals = [{ index: "0x0", validatorIndex: "0x0", address: call.from, amount: "0x1" }];
const block = {
  stateOverrides,
  blockOverrides: { ...blockOverrides, withdrawals },
  calls: [priced],
};
const KESTREL_CALLS = {
  eth_sendRawTransaction: ["0x02c0"],
  eth_getBlockByNumber: ["0x1", true],
  eth_getBlockByHash: [blockHash, true],
  eth_getBlockReceipts: [{ blockHash }],
  eth_getBlockTransactionCountByNumber: ["0x1"],
  eth_getTransactionByBlockNumberAndIndex: ["0x1", "0x0"],
  eth_getTransactionByHash: [hash],
  eth_getTransactionReceipt: [hash],
  eth_getBalance: [PAYEE, "latest"],
  eth_getTransactionCount: [PAYEE, "pending"],
  eth_getStorageAt: [token, "0x1", "0x1"],
  eth_getProof: [token, [hash], "latest"],
  eth_call: [{ ...call, gasPrice: "0x1" }, "latest"],
  eth_estimateGas: [{ ...call, ...fees }, "pending"],
  eth_createAccessList: overridden,
  eth_simulateV1: [{ blockStateCalls: [block, {}], validation: true, traceTransfers: true }, "0x1"],
  eth_feeHistory: ["0x2", "latest", [10, 90]],
  eth_getLogs: [filter],
  eth_newFilter: [filter],
  eth_getFilterChanges: ["0x1"],
  kestrel_getTransactionStatus: [hash],
  kestrel_getBlockStatus: [blockHash],
  kestrel_getStory: [hash],
};
const commandId = "COMMAND";
const HARROWGATE_CALLS: [string, string, object][] = [
  [
    banks[0].token,
    "createAllocation",
    { commandId, recipient: "bank-02", amount: "0x1", drawer: "any", expiresAt: ones(12) },
  ],
  [banks[0].token, "topUpAllocation", { commandId, id, amount: "0x1" }],
  [banks[0].token, "reduceAllocation", { commandId, id, amount: "0x1" }],
  [banks[0].token, "createDeposit", { commandId, wallet: PAYEE, amount: "0x1" }],
  [banks[0].token, "cancelDeposit", { commandId, id }],
  [banks[0].token, "getWithdrawal", { id }],
  [
    operatorToken,
    "listAllocations",
    { bank: "bank-01", state: "live", cursor: "0x0", limit: "0x1" },
  ],
  [operatorToken, "getUpdates", { bank: "bank-01", after: "0x0", limit: "0x1" }],
  [operatorToken, "getCommit", { number: "0x1" }],
  [operatorToken, "unfreezeBank", { commandId, bank: "bank-03" }],
  [builderToken, "commit", submission],
];

let commands = 0;
async function answersEachMutation(
  url: string,
  method: string,
  params: unknown[],
  bearer?: string,
) {
  const batch = [...mutations(params)]
    .filter(Array.isArray)
    .map((changed, index) => ({ ...request(method, ...changed), id: index }));
  const replies = await post(
    url,
    JSON.stringify(batch).replaceAll(commandId, () => `c${++commands}`),
    bearer,
  );
  assert.equal(replies.length, batch.length, method);
  for (const { id: index, error } of replies) {
    const what = `${JSON.stringify(batch[index]).slice(0, 400)} gave ${JSON.stringify(error)}`;
    // Never an unknown method, an internal fault, a doubt, or an echo of a long input.
    assert.ok(![-32601, -32603, -32010].includes(error?.code), what);
    assert.ok(JSON.stringify(error ?? {}).length < 1000, what);
  }
}

test("Kestrel answers each mutation of each call", async () => {
  for (const [method, params] of Object.entries(KESTREL_CALLS))
    await answersEachMutation(net.url, method, params);
  for (const method of ["eth_call", "eth_estimateGas"])
    await answersEachMutation(net.url, method, overridden);
});

test("Harrowgate answers each mutation of each call", async () => {
  for (const [bearer, name, params] of HARROWGATE_CALLS)
    await answersEachMutation(ledger[0], `harrowgate_${name}`, [params], bearer);
});

for (const [url, method] of [
  [net.url, "eth_getLogs"],
  [ledger[0], "harrowgate_getCommit"],
]) {
  test(`malformed, nested and huge requests for ${method} are refused`, async () => {
    const deep = JSON.stringify(request(method, { topics: "DEEP" })).replace(
      '"DEEP"',
      "[".repeat(1e6) + "]".repeat(1e6),
    );
    const batch = (length: number) => JSON.stringify(Array.from({ length }, () => request(method)));
    const bodies = [
      "{",
      "[]",
      "null",
      "\ufeff",
      "[".repeat(1e6),
      deep,
      batch(10_001),
      batch(100_001),
      JSON.stringify(Array(1e6).fill(0)),
    ];
    for (const body of bodies) {
      const { error } = await post(url, body, operatorToken);
      // To a client, -32010 means that a write may have applied.
      assert.ok(
        error.message && error.code !== -32010,
        `${body.length} bytes gave ${JSON.stringify(error)}`,
      );
    }
  });
}

test("a batch that is far too long is told the limit on a WebSocket too", async () => {
  const { socket } = await getWebSocketRpcClient(net.url.replace("http", "ws"), {
    reconnect: false,
    keepAlive: false,
  });
  const reply = new Promise<MessageEvent<string>>((resolve) =>
    socket.addEventListener("message", resolve),
  );
  socket.send(JSON.stringify(Array.from({ length: 200_000 }, () => request("eth_chainId"))));
  const { data } = await reply;
  socket.close();
  assert.deepEqual(JSON.parse(data).error, {
    code: -32005,
    message: "limit exceeded: a batch may hold 10000 calls",
  });
});

test("a payment becomes final during a flood of status queries", async () => {
  const unknown = Array.from({ length: 5000 }, (_, index) =>
    request("kestrel_getTransactionStatus", keccak256(toHex(index))),
  );
  const paying = { isDone: false };
  const flood = async () => {
    while (!paying.isDone) {
      for (const { result, error } of await post(net.cluster.rpc[1], unknown)) {
        assert.ok(result === null || [-32005, -32002].includes(error.code), JSON.stringify(error));
      }
    }
  };
  await Promise.all([
    ...Array.from({ length: 16 }, flood),
    pay().finally(() => (paying.isDone = true)),
  ]);
});

test("afterwards every node is ready, and the audit is clean", async () => {
  const { nodes } = JSON.parse(await net.kestrel("status", "--json"));
  assert.deepEqual(
    nodes.filter((node: { state: string }) => node.state !== "ready"),
    [],
  );
  assert.match(await net.kestrel("audit"), /No findings/);
});
