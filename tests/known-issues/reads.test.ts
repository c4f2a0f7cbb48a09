// Open bugs of reads while Harrowgate is away.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { PAYEE } from "../clients/fixtures.ts";
import { ask, kill, startChain, statusOf, wallet } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

knownIssues("reads", {
  async "a balance can be read while Harrowgate and another rpc node are away"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    await chain.pay(wallet(0));
    await kill([chain.nodes("rpc")[1], ...chain.nodes("ledger")]);
    const { result, error } = await ask(chain.url, "eth_getBalance", [PAYEE, "latest"]);
    need(result ?? error, "a reply");
    assert.ok(result, `it got: ${error?.message}`);
  },

  async "an rpc node that missed the last commit before an outage gets it from another"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    const [informed, late] = chain.nodes("rpc");
    const others = chain.cluster.nodes.filter((it) => it !== late && it.role !== "log");
    await chain.setFault(late.name, { fault: "cut", peers: others.map((it) => it.name) });
    await chain.pay(wallet(0));
    await kill(chain.nodes("ledger"));
    // Without this, the bytes that the cut has held back would bring it the commit.
    const held = others.filter((it) => it !== informed);
    await chain.setFault(late.name, { fault: "cut", peers: held.map((it) => it.name) });
    await sleep(15_000);
    const [own, other] = await Promise.all([late, informed].map(statusOf));
    need(other.ready, "the other node to be ready");
    assert.ok(
      own.ready,
      `it is at block ${own.head} and not ready, and the other at ${other.head}`,
    );
  },
});
