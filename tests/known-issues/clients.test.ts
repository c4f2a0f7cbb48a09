// Open bugs that clients meet.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { createPublicClient, http } from "viem";
import { GATEWAY } from "../../examples/typescript/kestrel.ts";
import { PAYEE } from "../clients/fixtures.ts";
import { eventually } from "../devnet.ts";
import { ask, kill, ready, startChain, wallet, withdrawing } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

knownIssues("clients", {
  async "a viem watcher with no fromBlock goes on after its node's reboot"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    const [allocation, rebooted] = [await chain.allocate("5"), chain.nodes("rpc")[1]];
    const transport = http(chain.cluster.rpc[1]);
    let [events, errors] = [0, 0];
    const stop = createPublicClient({ transport, pollingInterval: 200 }).watchEvent({
      address: GATEWAY,
      onLogs: (logs) => (events += logs.length),
      onError: () => errors++,
    });
    t.after(stop);
    await sleep(8000);
    await kill([rebooted]);
    writeFileSync(join(dirname(rebooted.config), "faults", "power-cut"), "");
    await chain.pay(wallet(0), withdrawing(allocation));
    chain.start([rebooted]);
    await ready([rebooted]);
    await chain.pay(wallet(1), withdrawing(allocation));
    errors = 0;
    await eventually("more polls", () => events > 0 || errors >= 10);
    assert.ok(events > 0, "it fails at every poll, and hears no later event");
  },

  async "the latest state can be read while Harrowgate and one rpc node are away"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    await chain.pay(wallet(0));
    await kill([...chain.nodes("ledger"), chain.nodes("rpc")[1]]);
    await sleep(5000);
    const { result, error } = await ask(chain.url, "eth_getBalance", [PAYEE, "latest"]);
    need(result ?? error, "a reply");
    assert.ok(result, `the read got ${error?.code}`);
  },
});
