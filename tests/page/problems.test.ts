// While the head moves and something is wrong, the page, `kestrel status` and the metrics all say what.

import assert from "node:assert/strict";
import { renameSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { openTab, walletAt } from "./tab.ts";

const flags = { rpcs: "1", "block-time": "500ms", "proof-latency": "1s", provers: "16" };
const net = await startDevnet(flags, "--settle-within=5s", "--lease=2m", "--faults");
const { page, sees, search, textOf } = await openTab();
await page.goto(net.url);

const named = (prefix: string) => net.cluster.nodes.filter(({ name }) => name.startsWith(prefix));

/** Waits until the page, a failing `kestrel status` and that node's metrics have each named a problem. */
async function allName(onPage: string, inStatus: string, node: string, kind: string) {
  await sees("verdict", new RegExp(`^\\s*(Stalled|Needs attention).*${onPage}`));
  await eventually(`a status that says ${inStatus}`, () =>
    net.kestrel("status").then(
      () => false,
      (failure) => failure.stdout.includes(inStatus),
    ),
  );
  await eventually(`the metric of ${kind}`, async () => {
    const metrics = await fetch(`${named(node)[0].ops}/metrics`).then((reply) => reply.text());
    return metrics.includes(`kestrel_problem{kind="${kind}"} 1`);
  });
}

async function allAreWell() {
  await sees("verdict", /^\s*Running/);
  await eventually("a good status", () => net.kestrel("status").catch(() => false));
}

async function slowProvers(factor?: number) {
  for (const { name } of named("prover"))
    await net.setFault(name, factor ? { fault: "slow_proofs", factor } : undefined);
}

test("a lease that runs out", async () => {
  await allAreWell();
  const [archive, away] = ["archive", "away"].map((name) => join(net.dir, name));
  renameSync(archive, away);
  try {
    await allName("lease was not renewed", "lease", "ledger", "lease");
  } finally {
    renameSync(away, archive);
  }
  await allAreWell();
});

test("an expired payment was never proposed", () =>
  net.whilePaused("prover", async () => {
    const { wallet } = walletAt(net.url);
    const hash = await wallet.sendTransaction({ to: wallet.account.address, gas: 21_000n });
    await eventually("its expiry", async () => {
      const { result } = await post(net.url, request("kestrel_getTransactionStatus", hash));
      return result?.status === "expired";
    });
    await search(hash);
    await sees("story", /expired.*Dropped from/is);
    assert.doesNotMatch(await textOf("story"), /Proposed in/);
  }));

test("blocks that commit too late for any payment, with or without a limit", async () => {
  await allAreWell();
  await slowProvers(8);
  await allName("Payments are expiring", "too late for the payments", "rpc", "payments_expire");
  await net.kestrel("operator", "amend", "--settle-within", "off");
  await allName("Payments are late", "behind the log", "rpc", "payments_late");
  await slowProvers();
  await allAreWell();
});

test("the time left to settle does not stand still while Harrowgate is away", async () => {
  await net.kestrel("operator", "amend", "--settle-within", "1h");
  await sees("figures", /Time left to settle/);
  await net.whilePaused("ledger", () => sees("figures", /Time left to settle\s*Unknown/));
});
