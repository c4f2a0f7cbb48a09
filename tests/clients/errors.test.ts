// Clients tell errors apart by their words, so each is checked with the client that reads it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { getLogsRetryHelper } from "@ponder/utils";
import {
  type BaseError,
  type Hex,
  type RpcError,
  FeeCapTooLowError,
  createPublicClient,
  http,
} from "viem";
import { post, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE } from "./fixtures.ts";

const net = await startDevnet();
const { provider, viem, receipt, deploy } = clientsOf(net.url);
const client = viem();
const indexer = createPublicClient({ transport: http(net.url) });

/** Emits 7,000 empty logs. */
const LOGGER = "0x611b585b5f5fa0600190038060035700";

test("Ponder's helper splits a search with too many logs, until it has them all", async () => {
  const [to, blocks] = [await deploy(LOGGER), [] as Hex[]];
  while (blocks.length < 3)
    blocks.push((await receipt(await client.sendTransaction({ to, gas: 3_000_000n }))).blockNumber);
  let splits = 0;
  async function countLogs(range: { fromBlock: Hex; toBlock: Hex }): Promise<number> {
    try {
      return (await indexer.request({ method: "eth_getLogs", params: [range] })).length;
    } catch (error) {
      const retry = getLogsRetryHelper({ params: [range], error: error as RpcError });
      if (!retry.shouldRetry || !retry.isSuggestedRange) throw error;
      splits++;
      return (await Promise.all(retry.ranges.map(countLogs))).reduce((sum, count) => sum + count);
    }
  }
  assert.equal(await countLogs({ fromBlock: blocks[0], toBlock: blocks[2] }), 21_000);
  assert.equal(splits, 1);
});

test("viem knows a fee cap below the base fee in a call", () =>
  assert.rejects(client.call({ to: PAYEE, maxFeePerGas: 1n }), (error: BaseError) =>
    Boolean(error.walk((cause) => cause instanceof FeeCapTooLowError)),
  ));

test("a block that is yet to come has the exact words on which alloy asks again", async () => {
  const { error } = await post(net.url, request("eth_getBalance", PAYEE, "0xffffff"));
  assert.equal(error.message, "header not found");
});

test("ethers knows a method that is not served", () =>
  assert.rejects(provider.send("txpool_status", []), { code: "UNSUPPORTED_OPERATION" }));
