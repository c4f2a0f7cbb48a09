// Only leaders report on the archive, and `status` passes when it reaches none of them.

import assert from "node:assert/strict";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import { eventually } from "../devnet.ts";
import { Deployment, FOLLOWERS, REPLICAS } from "./deployment.ts";
import { ever, expectedToFail, leaderOf, startProxy } from "./harness.ts";

const chain = new Deployment([FOLLOWERS, REPLICAS, REPLICAS, REPLICAS], ["url"]);

expectedToFail("status fails while the archive is away, even if it reaches no leader", async () => {
  await chain.create();
  await chain.untilPasses("status");
  renameSync(chain.path("url"), chain.path("away"));
  await eventually("the archive to fall 10 s behind", async () => {
    return (await chain.status(await leaderOf(chain.cluster, "log")))?.archiveLagMs > 10_000;
  });
  const [unreachable, file] = [await startProxy(async () => null), chain.path("monitor.json")];
  const passes = await ever(async () => {
    let monitor = readFileSync(chain.path("chain/monitor.json"), "utf8");
    for (const role of ["ledger", "log"])
      monitor = monitor.replace(chain.node(await leaderOf(chain.cluster, role)).ops, unreachable);
    writeFileSync(file, monitor);
    return (await chain.attempt("status", "--cluster", file)).code === 0;
  });
  return () => assert.ok(!passes, "status exited with 0");
});
