// Only the log's leader asks Harrowgate for the backlog's limit, and it keeps the lead when it
// cannot.

import assert from "node:assert/strict";
import { startDevnet } from "../devnet.ts";
import { LEAST_BACKLOG, amendBacklog, overflows, payments } from "./backlog.ts";
import { ever, expectedToFail, leaderOf } from "./harness.ts";

const BATCH = 1_000;
const net = await startDevnet(
  { rpcs: "1", logs: "3", wallets: "1000", "block-time": "500ms" },
  "--faults",
  "--builders=1",
);

let wallet = 0;
const hasLeastLimit = () =>
  net.whilePaused("builder", async () => {
    for (let sent = 0; sent <= LEAST_BACKLOG; sent += BATCH)
      if (await overflows(net.url, await payments(wallet++, BATCH))) return true;
    return false;
  });

expectedToFail("a raised backlog holds although the log's leader is cut off", async () => {
  // An election ends the bug, so the whole case is played again after one.
  const sheds = await ever(async () => {
    await amendBacklog(net, LEAST_BACKLOG);
    const leader = await leaderOf(net.cluster, "log");
    await net.setFault(leader, { fault: "cut", peers: ["ledger-1"] });
    await amendBacklog(net, 100 * LEAST_BACKLOG);
    return hasLeastLimit().finally(() => net.setFault(leader));
  });
  return () => assert.ok(!sheds, "sends were shed at the old limit");
});
