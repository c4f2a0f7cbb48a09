// A command that an officer may not give is refused before it reaches the record of acts.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { request } from "../devnet.ts";
import { Deployment } from "./deployment.ts";
import { ask, expectedToFail, resultOf } from "./harness.ts";

const chain = new Deployment();

expectedToFail("the record of acts has an officer's forbidden command", async () => {
  await chain.create();
  const [url] = chain.cluster.ledger;
  const approver = readFileSync(chain.path("chain/approver.token"), "utf8").trim();
  const payIn = request("harrowgate_payIn", { commandId: "alone", bank: "bank-01", amount: "0x1" });
  assert.equal((await ask(url, payIn, approver)).error.data.reason, "forbidden");
  const { acts } = await resultOf(url, request("harrowgate_listActs", {}), approver);
  return () => assert.match(JSON.stringify(acts), /forbidden/);
});
