// A restore can bring the blocking of a wallet forward, and the list keeps the later block.

import assert from "node:assert/strict";
import { pad, toHex } from "viem";
import { eventually, request } from "../devnet.ts";
import { Deployment } from "./deployment.ts";
import { account, expectedToFail, resultOf, untilBlock } from "./harness.ts";

const BLOCKED_WALLETS = "0xb10cced000000000000000000000000000007447";
const chain = new Deployment();

expectedToFail("a restored list of blocked wallets names each one's first block", async () => {
  await chain.create();
  const { rpc, ledger, operatorToken } = chain.cluster;
  const wallet = account(0).address;
  const operator = (method: string, params = {}) =>
    resultOf(ledger[0], request(`harrowgate_${method}`, params), operatorToken);

  await chain.kestrel("operator", "amend", "--proof-latency=5s");
  await eventually("a blocking behind several blocks in flight", async () => {
    const { blockNumber } = await operator("blockWallet", { commandId: `${Date.now()}`, wallet });
    if (blockNumber - (await operator("getHead")).number > 8) return true;
    await chain.kestrel("operator", "unblock-wallet", wallet);
  });
  await chain.kill(["builder-1"]);
  await chain.backUp();
  await chain.restore();
  await chain.untilPasses("operator", "reopen");

  const listed = Number((await operator("listBlockedWallets")).wallets[0].blockNumber);
  await untilBlock(rpc[0], listed);
  const before = request("eth_getStorageAt", BLOCKED_WALLETS, pad(wallet), toHex(listed - 1));
  const wasBlocked = Number(await resultOf(rpc[0], before));
  return () => assert.ok(!wasBlocked, `the wallet was blocked before block ${listed}`);
});
