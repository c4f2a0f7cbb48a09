// The page and `kestrel status` give the same cause, and neither says `Running` on old news.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { openTab } from "./tab.ts";

const counts = { ledgers: "1", builders: "1", rpcs: "1" };
const timing = { "block-time": "100ms", "proof-latency": "100ms" };
const net = await startDevnet({ ...counts, ...timing }, "--fronts=1", "--currency=EUR", "--faults");
const { page, sees, search } = await openTab();
await page.goto(net.url);

const ask = async (method: string) => (await post(net.url, request(method))).result;

test("a front's page names the front, and amounts have the chain's currency", async () => {
  await sees("identity", "as rpc-1 sees it, through front-1");
  await search(`0x${"12".repeat(20)}`);
  await sees("story", /Balance\s*0 EUR/);
});

test("a builder that cannot reach Harrowgate is the same cause in both", async () => {
  await sees("verdict", /^\s*Running/);
  await net.setFault("builder-1", { fault: "cut", peers: ["ledger-1"] });
  try {
    await sees("verdict", /Stalled/);
    await eventually("the same cause", async () => {
      const output = await net.kestrel("status", "--json").catch((error) => error.stdout);
      return JSON.parse(output).waitingFor === (await ask("kestrel_getOverview")).waitingFor;
    });
  } finally {
    await net.setFault("builder-1");
  }
  await sees("verdict", /^\s*Running/);
});

test("a roll call from an earlier visit is not shown", async () => {
  await sees("verdict", /^\s*Running/);
  await page.goto("about:blank");
  await sleep(6000);
  assert.equal((await ask("kestrel_getOverview")).health, null);
});

test("a node that starts in a stall does not call the chain running", (t) =>
  net.whilePaused("prover", async () => {
    await eventually("a stall", async () => (await ask("kestrel_getPipeline")).stalled);
    await net.restart(t, "rpc-1");
    const pipeline = await eventually("an answer", () => ask("kestrel_getPipeline"));
    assert.equal(pipeline.checking, true);
  }));
