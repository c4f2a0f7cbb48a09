// Open bugs of the operator's page.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../devnet.ts";
import { openTab } from "../page/tab.ts";
import { kill, startChain, statusOf, wallet } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const RUNNING = /^\s*Running/;

async function startWithPage(t: TestContext, flags: Record<string, string>) {
  const [chain, tab] = [await startChain(t, flags), await openTab()];
  await tab.page.goto(chain.url);
  await tab.sees("verdict", RUNNING);
  return { chain, ...tab };
}

knownIssues("the page", {
  async "it warns while the lease runs out"(t) {
    const { chain, textOf } = await startWithPage(t, { lease: "2m" });
    chain.unmountArchive();
    await eventually("a warning from status", async () => {
      await sleep(2000);
      const { isOk, said } = await chain.command("status");
      return !isOk && said.includes("lease");
    });
    await sleep(5000);
    const verdict = await textOf("verdict");
    assert.ok(!RUNNING.test(verdict) || /lease|archive/.test(verdict), "it says only Running");
  },

  async "it does not say Running while every payment expires"(t) {
    const flags = { "proof-latency": "1s", "settle-within": "5s", wallets: "100" };
    const { chain, textOf } = await startWithPage(t, flags);
    for (const { name } of chain.nodes("prover"))
      await chain.setFault(name, { fault: "slow_proofs", factor: 5 });
    await sleep(10_000);
    let running = 0;
    for (let index = 0; index < 3; index++) {
      need((await chain.pay(wallet(index))).reason === "expired", "payments that expire");
      await sleep(1500);
      const verdict = await textOf("verdict");
      if (RUNNING.test(verdict) && !verdict.includes("expir")) running++;
    }
    assert.equal(running, 0, `it said Running after ${running} of 3 expired payments`);
  },

  async "it does not call an expired payment proposed"(t) {
    const flags = { "proof-latency": "1s", "settle-within": "5s" };
    const { chain, search, sees, textOf } = await startWithPage(t, flags);
    await kill(chain.nodes("prover"));
    const hash = await chain.send(wallet(0));
    await chain.status(hash, /expired/);
    await search(hash);
    await sees("story", /expired/i);
    let story = "";
    for (let look = 0; look < 20 && !story.includes("Proposed in block"); look++, await sleep(500))
      story = await textOf("story");
    assert.ok(!story.includes("Proposed in block"), "its story says Proposed in block");
  },

  async "it can be opened at a node that restarts while Harrowgate is away"(t) {
    const chain = await startChain(t);
    await kill(chain.nodes("ledger", "rpc"));
    chain.start(chain.nodes("rpc"));
    await eventually("the node's start", async () => (await statusOf(chain.nodes("rpc")[0])).role);
    await sleep(10_000);
    assert.ok(await fetch(chain.url).catch(() => null), "the port refuses connections");
  },
});
