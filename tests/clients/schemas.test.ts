// Replies fit the execution API specification. It needs KESTREL_VECTORS.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Ajv2019 } from "ajv/dist/2019.js";
import { type Hex, encodeFunctionData, erc20Abi, toHex } from "viem";
import { parse } from "yaml";
import { GATEWAY, connect, gatewayAbi, kestrel } from "../../examples/typescript/kestrel.ts";
import { devKey, post, request, startDevnet } from "../devnet.ts";
import { MISSING_ALLOCATION, PAYEE, TOKEN_INITCODE } from "./fixtures.ts";

const vectors = process.env.KESTREL_VECTORS;

function readAll(name: string) {
  const folder = join(vectors ?? "", "execution-apis", name);
  return readdirSync(folder).map((file) => parse(readFileSync(join(folder, file), "utf8")));
}

/** Calls a method, and fails unless the result fits its schema. */
function checkedCaller(url: string) {
  const components = { schemas: Object.assign({}, ...readAll("schemas")) };
  const methods = new Map(
    readAll("eth")
      .flat()
      .map((method) => [method.name, method.result.schema]),
  );
  // The specification allows a receipt no other fields, and a refused transaction's has these.
  components.schemas.ReceiptInfo.properties.refusalReason = { type: "string" };
  components.schemas.ReceiptInfo.properties.refusalLeg = { type: "object" };
  const ajv = new Ajv2019({ strict: false });
  return async (method: string, ...params: unknown[]) => {
    const body = JSON.stringify(request(method, ...params));
    const { result, error } = await post(url, body);
    assert.equal(error, undefined, method);
    // An empty list fits several branches of one `oneOf`, in any implementation.
    const { oneOf: anyOf, ...rest } = methods.get(method);
    const checked = structuredClone(result);
    // The specification has no shape for a block that is not mined, so its nulls are filled in.
    if (method === "eth_getBlockByNumber" && params[0] === "pending") {
      assert.deepEqual([result.hash, result.nonce, result.miner], [null, null, null]);
      Object.assign(checked, {
        hash: result.parentHash,
        nonce: toHex(0, { size: 8 }),
        miner: PAYEE,
      });
    }
    const fits = ajv.validate({ ...rest, anyOf, components }, checked);
    assert.ok(fits, `${body} gave ${JSON.stringify(result)}: ${ajv.errorsText()}`);
    return result;
  };
}

/** One transaction of each type, a deployment, a revert and a refusal. */
async function sendEachKind(url: string, token: Hex) {
  const wallet = connect(url, devKey(0));
  const transfer = (amount: bigint) =>
    encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [PAYEE, amount] });
  const authorization = await connect(url, devKey(1)).signAuthorization({ contractAddress: token });
  const args = [MISSING_ALLOCATION, MISSING_ALLOCATION, "bank-02"] as const;
  const gas = 200_000n;
  const hashes = [
    // The wallet's own chain adds `acceptBefore`, for which a legacy transaction has no room.
    await wallet.sendTransaction({ to: PAYEE, type: "legacy", chain: kestrel }),
    await wallet.sendTransaction({
      to: PAYEE,
      type: "eip2930",
      accessList: [{ address: token, storageKeys: [MISSING_ALLOCATION] }],
    }),
    await wallet.sendTransaction({ to: token, data: transfer(1n) }),
    await wallet.sendTransaction({ to: PAYEE, authorizationList: [authorization] }),
    await wallet.sendTransaction({ data: TOKEN_INITCODE }),
    await wallet.sendTransaction({ to: token, data: transfer(2n ** 200n), gas }),
    await wallet.writeContract({
      address: GATEWAY,
      abi: gatewayAbi,
      functionName: "withdraw",
      args,
      value: 1n,
      gas,
    }),
  ];
  await Promise.all(hashes.map((hash) => wallet.waitForTransactionReceipt({ hash })));
  return hashes;
}

test("replies fit the schemas", { skip: !vectors && "KESTREL_VECTORS is not set" }, async () => {
  const { url, cluster } = await startDevnet();
  const call = checkedCaller(url);
  const logFilter = await call("eth_newFilter", { fromBlock: "0x0" });
  const filters = [
    logFilter,
    await call("eth_newBlockFilter"),
    await call("eth_newPendingTransactionFilter"),
  ];

  for (const hash of await sendEachKind(url, cluster.token)) {
    const { blockHash, blockNumber, refusalReason } = await call("eth_getTransactionReceipt", hash);
    // The specification has no shape for a transaction that is in no block.
    if (refusalReason) {
      const { result } = await post(url, request("eth_getTransactionByHash", hash));
      assert.deepEqual([result.hash, result.blockNumber], [hash, null]);
    } else assert.equal((await call("eth_getTransactionByHash", hash)).hash, hash);
    await call("eth_getBlockByHash", blockHash, true);
    await call("eth_getBlockReceipts", blockNumber);
    await call("eth_getBlockTransactionCountByHash", blockHash);
    await call("eth_getBlockTransactionCountByNumber", blockNumber);
    await call("eth_getTransactionByBlockHashAndIndex", blockHash, "0x0");
    await call("eth_getTransactionByBlockNumberAndIndex", blockNumber, "0x0");
  }
  for (const block of ["earliest", "latest", "safe", "finalized", "pending"]) {
    assert.ok(await call("eth_getBlockByNumber", block, false));
    for (const address of [cluster.token, `0x${"12".repeat(20)}`]) {
      for (const read of ["Balance", "TransactionCount", "Code"])
        await call(`eth_get${read}`, address, block);
      await call("eth_getStorageAt", address, "0x1", block);
      await call("eth_getProof", address, ["0x1", toHex(99, { size: 32 })], block);
    }
    await call("eth_call", { to: cluster.token, input: "0x95d89b41" }, block);
    await call("eth_estimateGas", { to: PAYEE }, block);
    const calls = [
      { to: cluster.token, input: "0x95d89b41" },
      { to: cluster.token },
      { input: "0xfe" },
    ];
    await call("eth_simulateV1", { blockStateCalls: [{ calls }] }, block);
    await call("eth_feeHistory", "0x4", block, [25, 75]);
  }
  for (const name of "chainId blockNumber syncing coinbase accounts gasPrice maxPriorityFeePerGas baseFee blobBaseFee".split(
    " ",
  )) {
    await call(`eth_${name}`);
  }
  assert.equal((await call("eth_getLogs", { fromBlock: "0x0" })).length, 1);
  assert.equal((await call("eth_getFilterLogs", logFilter)).length, 1);
  for (const filter of filters) {
    assert.notDeepEqual(await call("eth_getFilterChanges", filter), []);
    assert.equal(await call("eth_uninstallFilter", filter), true);
  }
});
