// The record of acts takes a cursor that a restore has undone, so its reader keeps undone acts.

import assert from "node:assert/strict";
import { request } from "../devnet.ts";
import { Deployment } from "./deployment.ts";
import { ask, expectedToFail } from "./harness.ts";

const chain = new Deployment();
const listActs = (cursor?: string) =>
  ask(
    chain.cluster.ledger[0],
    request("harrowgate_listActs", { cursor }),
    chain.cluster.operatorToken,
  );

expectedToFail("an undone cursor of the record of acts gets history_restored", async () => {
  await chain.create();
  await chain.backUp();
  await chain.kestrel("operator", "pay-in", "bank-01", "1");
  const { seq } = (await listActs()).result.acts.at(-1);
  await chain.restore();
  const { error } = await listActs(seq);
  return () => assert.ok(error, "the cursor was taken");
});
