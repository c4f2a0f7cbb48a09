// Open bugs of the operator's commands and of the bench.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../devnet.ts";
import { type Chain, kill, startChain } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const SHAPE = { wallets: "20000", "block-time": "200ms", "proof-latency": "1s", provers: "10" };

/** Plays a light load, and returns the report. */
async function bench(chain: Chain, name: string, drainSeconds: number, ...flags: string[]) {
  const [workload, report] = ["toml", "json"].map((it) => join(chain.dir, `${name}.${it}`));
  const lines = [
    `drain_s = ${drainSeconds}`,
    "phase = [{ duration_s = 16 }]",
    "system = { confirmers = 1, block_interval_s = 0.2, proof_s = [1, 1] }",
    `population = { wallets = ${SHAPE.wallets}, banks = 3, allocations = 200 }`,
    "load = { tx_per_s = 200, leg_share = 0.5, bad_leg_share = 0, edits_per_s = 10 }",
  ];
  writeFileSync(workload, lines.join("\n"));
  const args = ["bench", workload, "--cluster", chain.dir, "--json", report, ...flags];
  const { said } = await chain.command(...args);
  need(/PASSED|FAILED/.test(said), `a verdict, and not ${said}`);
  return JSON.parse(readFileSync(report, "utf8"));
}

knownIssues("tools", {
  async "the bench does not pass a run in which nodes died"(t) {
    const chain = await startChain(t, { ...SHAPE, builders: "2" });
    const running = bench(chain, "run", 30);
    running.catch(() => {});
    const isPlaying = async () =>
      (await chain.read("eth_getBlockByNumber", ["latest", false])).transactions.length > 0;
    await eventually("the load", isPlaying);
    await sleep(3000);
    await kill([chain.nodes("builder")[1]]);
    const { violations, invalid } = await running;
    assert.ok(violations.length + invalid.length > 0, "it passed, though a builder had died");
  },

  async "a generator reports no breach because another is still paying"(t) {
    const chain = await startChain(t, SHAPE);
    const start = Math.floor(Date.now() / 1000) + 20;
    const share = (number: number, at: number) =>
      bench(chain, `share-${number}`, 6, `--share=${number}/2`, `--start-at=${at}`);
    const [first, last] = await Promise.all([share(1, start), share(2, start + 12)]);
    need(last.violations.length === 0, "books that reconcile in the end");
    const blamed = first.violations.map((it: { promise: string }) => it.promise);
    assert.ok(!blamed.includes("P8"), `the first to end reported ${blamed}`);
  },

  async "the command line takes a time to settle of two hours, as Harrowgate does"(t) {
    const chain = await startChain(t);
    const { isOk, said } = await chain.command("operator", "amend", "--settle-within", "2h");
    assert.ok(isOk, said);
  },

  async "certificates for 12m are refused, or the command says when they end"(t) {
    const chain = await startChain(t);
    const renew = ["certificates", "renew", "--dir", chain.dir, "--valid-for", "12m"];
    let [isOk, said] = [false, ""];
    await chain.whileStopped(async () => ({ isOk, said } = await chain.command(...renew)));
    const isClear = /minute|\d{4}-\d\d-\d\d/.test(said);
    need(isOk || isClear, `a renewal, and not ${said}`);
    assert.ok(isClear, `they last twelve minutes, and it said: ${said}`);
  },

  async "an allocation's expiry may have an offset, as other times may"(t) {
    const chain = await startChain(t);
    const expires = `--expires=${new Date().getFullYear() + 1}-01-01T17:00:00+01:00`;
    const allocate = ["allocate", "5", "--to=bank-02", "--drawer=any", expires];
    const { isOk, said } = await chain.command("bank", "--as=bank-01", ...allocate);
    assert.ok(isOk, said);
  },
});
