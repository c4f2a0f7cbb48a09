// A bank's updates name only 16 denied allocations for a block, and strangers can take them all
// for free.

import assert from "node:assert/strict";
import { type Hex, encodeFunctionData, parseEther } from "viem";
import { GATEWAY, gatewayAbi } from "../../examples/typescript/kestrel.ts";
import { post, request, startDevnet } from "../devnet.ts";
import { account, ever, expectedToFail, resultOf, settle, sign } from "./harness.ts";

const STRANGERS = 16;
const net = await startDevnet({ rpcs: "1", "block-time": "1s" });

expectedToFail("a bank hears of its drawer's denied draw, whatever strangers send", async () => {
  const ids: Hex[] = [];
  while (ids.length <= STRANGERS) {
    const terms = ["1", "--to", "bank-02", "--drawer", account(STRANGERS).address];
    const { id } = await net.bank("bank-01", "allocate", ...terms);
    ids.push((await net.bank("bank-02", "accept", id)).id);
  }
  ids.sort();

  let value = parseEther("2");
  let after: Hex | undefined;
  // The draws must share a block.
  const isHidden = await ever(async () => {
    value++;
    const draw = (id: Hex, wallet: number) => {
      const args = [id, id, "bank-02"] as const;
      const data = encodeFunctionData({ abi: gatewayAbi, functionName: "withdraw", args });
      return sign(wallet, 0, { to: GATEWAY, data, value });
    };
    const draws = await Promise.all(ids.map(draw));
    await post(
      net.url,
      draws.map((raw) => request("eth_sendRawTransaction", raw)),
    );
    assert.match((await settle(net.url, draws[STRANGERS])).reason, /insufficient/);
    const { ledger, banks } = net.cluster;
    const page = await resultOf(
      ledger[0],
      request("harrowgate_getUpdates", { after }),
      banks[0].token,
    );
    after = page.last;
    const denied: { id?: Hex }[] = page.updates.filter(
      (it: { kind: string }) => it.kind === "denied",
    );
    return denied.length >= STRANGERS && !denied.some(({ id }) => id === ids[STRANGERS]);
  });
  return () => assert.ok(!isHidden, "the updates name only the strangers' draws");
});
