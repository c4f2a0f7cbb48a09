// Open bugs in which a restore expires a payment that it can prove to have been final.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../devnet.ts";
import { ask, kill, sign, startChain, wallet } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

knownIssues("replays", {
  async "a final payment that came before its lower nonce runs again"(t) {
    const chain = await startChain(t, { "proof-latency": "1s", "settle-within": "20s" });
    await chain.pay(wallet(0));
    const early = await chain.send(wallet(1), { nonce: 1 });
    await chain.backUp();
    await chain.send(wallet(1));
    await chain.status(early, /finalized/);
    await sleep(2500);
    await kill(chain.nodes("ledger", "log"));
    await sleep(12_000);
    await chain.restore();
    await chain.reopen();
    await chain.send(wallet(1));
    const { status, reason } = await chain.status(early, /finalized|refused/);
    assert.equal(status, "finalized", `it is now refused with ${reason}`);
  },

  async "a final payment may be sent again in the review, if only the lost period had deadlines"(
    t,
  ) {
    const chain = await startChain(t, { "proof-latency": "1s" });
    await chain.pay(wallet(0));
    await chain.backUp();
    await chain.kestrel("operator", "amend", "--settle-within", "20s");
    await sleep(4000);
    const { hash, status: before } = await chain.pay(wallet(1));
    need(before === "finalized", "a final payment");
    await sleep(2000);
    await chain.restore();
    await eventually("the restore", async () => Number(await chain.read("kestrel_getRecovery")));
    const { raw } = await sign(wallet(1));
    const resend = () => ask(chain.url, "eth_sendRawTransaction", [raw]);
    for (let tries = 0; tries < 10 && !(await resend()).result; tries++) await sleep(500);
    await chain.reopen();
    await resend();
    const { status, reason } = await chain.status(hash, /finalized|refused/);
    assert.equal(status, "finalized", `it is now refused with ${reason}`);
  },
});
