// The record of acts dates a restore at the time of its backup.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { request } from "../devnet.ts";
import { Deployment } from "./deployment.ts";
import { expectedToFail, resultOf } from "./harness.ts";

const chain = new Deployment();

expectedToFail("the record of acts says when a restore was made", async () => {
  await chain.create();
  await chain.backUp();
  // The pauses keep this moment well apart from both the backup and the restore.
  await sleep(3_000);
  const between = Date.now();
  await sleep(3_000);
  await chain.restore();
  const { ledger, operatorToken } = chain.cluster;
  const { acts } = await resultOf(ledger[0], request("harrowgate_listActs", {}), operatorToken);
  const { time } = acts.find(({ act }: { act: string }) => act === "restore");
  return () => assert.ok(Number(time) > between, "the restore is dated before it began");
});
