// Open bugs of the bench's verdicts.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { toHex } from "viem";
import { serve } from "../clients/proxy.ts";
import { eventually, post } from "../devnet.ts";
import { type Chain, kill, startChain } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const SHAPE = { wallets: "20000", "block-time": "200ms", "proof-latency": "1s", provers: "10" };
const COMMON = `
system = { confirmers = 1, block_interval_s = 0.2, proof_s = [1, 1] }
population = { wallets = ${SHAPE.wallets}, banks = 3, allocations = 200 }`;
const STEADY = `
phase = [{ duration_s = 16 }]
load = { tx_per_s = 200, leg_share = 0.5, bad_leg_share = 0, edits_per_s = 10 }`;

/** Plays a workload, and returns the promises that the report calls broken, and whether it passed. */
async function bench(chain: Chain, workload: string, ...flags: string[]) {
  const [file, report] = ["toml", "json"].map((it) => join(chain.dir, `${randomUUID()}.${it}`));
  writeFileSync(file, workload + COMMON);
  const { said } = await chain.command("bench", file, "--json", report, ...flags);
  need(existsSync(report), `a report, and not ${said}`);
  const { violations, invalid } = JSON.parse(readFileSync(report, "utf8"));
  const broken: string[] = violations.map((it: { promise: string }) => it.promise);
  return { broken, hasPassed: broken.length + invalid.length === 0 };
}

/** Gives the flag for a cluster in which `falsify` may change each of Harrowgate's results. */
async function throughProxy(
  t: TestContext,
  { cluster, dir }: Chain,
  falsify: (method: string, result: Record<string, string>) => unknown,
) {
  const url = await serve(t, async ({ method, body, headers }) => {
    const token = String(headers.authorization).replace("Bearer ", "");
    const reply = await post(cluster.ledger[0], body, token).catch(() => null);
    if (!reply) return "reset";
    for (const { result } of [reply].flat()) if (result) await falsify(method, result);
    return Response.json(reply);
  });
  const file = join(dir, "proxied.json");
  writeFileSync(file, JSON.stringify({ ...cluster, ledger: [url] }));
  return `--cluster=${file}`;
}

async function untilPlaying(chain: Chain) {
  const latest = () => chain.read("eth_getBlockByNumber", ["latest", false]);
  await eventually("the load", async () => (await latest()).transactions.length > 0);
}

knownIssues("the bench", {
  async "it does not pass a run in which a node died"(t) {
    const chain = await startChain(t, { ...SHAPE, builders: "2" });
    const killing = untilPlaying(chain).then(() => kill([chain.nodes("builder")[1]]));
    const [{ hasPassed }] = await Promise.all([
      bench(chain, STEADY, `--cluster=${chain.dir}`),
      killing,
    ]);
    assert.ok(!hasPassed, "it passed, though a builder had died");
  },

  async "it does not pass a run in which edits ended after their closesBy"(t) {
    const chain = await startChain(t, { ...SHAPE, "hold-time": "8s" });
    let planted = 0;
    // In the stall each edit waits for all of its 8 s, and is told of 3.
    const cluster = await throughProxy(t, chain, (method, result) => {
      if (!method.includes("revoke") || !result.closesBy) return;
      result.closesBy = toHex(Number(result.closesBy) - 5000);
      planted++;
    });
    const workload = `
fault = [{ at_s = 1, action = "pause", role = "prover", pick = "all", for_s = 14 }]
phase = [
  { duration_s = 3, tx_per_s = 100, edits_per_s = 0 },
  { duration_s = 1, tx_per_s = 0, edits_per_s = 50, edit_mix = { revoke = 1 } },
  { duration_s = 12, tx_per_s = 0, edits_per_s = 0 },
]
load = { leg_share = 0.5, bad_leg_share = 0, aim_share = 1 }`;
    const { hasPassed } = await bench(chain, workload, cluster);
    need(planted, "an edit that waits");
    assert.ok(!hasPassed, `it passed, though ${planted} edits were late`);
  },

  async "it does not pass a run in which it could not read the head in time"(t) {
    const chain = await startChain(t, SHAPE);
    let [isPlaying, planted] = [false, 0];
    let earlier: object | undefined;
    // An old head shows blocks as final before their commit.
    const cluster = await throughProxy(t, chain, async (method, result) => {
      if (!method.endsWith("getHead")) return;
      if (!isPlaying) return (earlier = { ...result });
      Object.assign(result, earlier);
      planted++;
      await sleep(2100);
    });
    const planting = untilPlaying(chain).then(async () => {
      isPlaying = true;
      await sleep(10_000);
      isPlaying = false;
    });
    const [{ hasPassed }] = await Promise.all([bench(chain, STEADY, cluster), planting]);
    need(planted, "a read of the head");
    assert.ok(!hasPassed, "it passed, though for 10 s the head was behind the final blocks");
  },

  async "a generator reports no breach because another is still paying"(t) {
    const chain = await startChain(t, SHAPE);
    const start = Math.floor(Date.now() / 1000) + 20;
    const share = (number: number, at: number) =>
      bench(
        chain,
        `drain_s = 6${STEADY}`,
        `--cluster=${chain.dir}`,
        `--share=${number}/2`,
        `--start-at=${at}`,
      );
    const [first, last] = await Promise.all([share(1, start), share(2, start + 12)]);
    need(last.broken.length === 0, "books that reconcile in the end");
    assert.ok(!first.broken.includes("P8"), `the first to end reported ${first.broken}`);
  },
});
