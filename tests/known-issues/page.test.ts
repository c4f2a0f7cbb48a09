// Open bugs of the operator's page.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../devnet.ts";
import { kill, startChain, statusOf } from "./chain.ts";
import { knownIssues } from "./expected.ts";

knownIssues("the page", {
  async "it can be opened at a node that restarts while Harrowgate is away"(t) {
    const chain = await startChain(t);
    await kill(chain.nodes("ledger", "rpc"));
    chain.start(chain.nodes("rpc"));
    await eventually("the node's start", async () => (await statusOf(chain.nodes("rpc")[0])).role);
    await sleep(10_000);
    assert.ok(await fetch(chain.url).catch(() => null), "the port refuses connections");
  },
});
