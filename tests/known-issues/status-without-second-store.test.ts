// `status` says that an rpc node cannot archive its history, and still exits with 0.

import assert from "node:assert/strict";
import { Deployment, FOLLOWERS, REPLICAS } from "./deployment.ts";
import { ever, expectedToFail } from "./harness.ts";

const chain = new Deployment([FOLLOWERS, REPLICAS], ["url", "second"]);

expectedToFail("status fails while an rpc node cannot use the second store", async () => {
  await chain.create(() =>
    chain.editConfig("rpc-1", chain.path("second"), chain.path("unmounted")),
  );
  const passes = await ever(async () => {
    const { code, output } = await chain.attempt("status");
    return code === 0 && output.includes("unmounted");
  });
  return () => assert.ok(!passes, "status named the missing store, and exited with 0");
});
