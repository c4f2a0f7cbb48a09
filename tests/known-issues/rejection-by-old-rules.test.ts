// An rpc node that cannot reach Harrowgate judges sends by the last rules that it saw.

import assert from "node:assert/strict";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { account, ever, expectedToFail, sign, untilBlock } from "./harness.ts";

const net = await startDevnet({}, "--faults");
const [cutOff, healthy] = net.cluster.rpc;
const firstBlockOf = async (act: string) =>
  Number(JSON.parse(await net.kestrel("operator", "--json", act, account(0).address)).blockNumber);

expectedToFail("a node that is cut off rejects no valid payment for good", async () => {
  await untilBlock(cutOff, await firstBlockOf("block-wallet"));
  await net.setFault("rpc-1", { fault: "cut", peers: ["ledger-1"] });
  await eventually(
    "reads to fail",
    async () => (await post(cutOff, request("eth_blockNumber"))).error,
  );
  await untilBlock(healthy, await firstBlockOf("unblock-wallet"));
  const send = request("eth_sendRawTransaction", await sign(0, 0));
  const isRejected = await ever(async () => {
    const { error } = await post(cutOff, send);
    return error?.code === -32003 && error.data?.reason === "wallet_blocked";
  });
  return () => assert.ok(!isRejected, "an unblocked wallet got wallet_blocked");
});
