// A repeat of a bank's rotation is sent with the token that the first try has replaced.

import assert from "node:assert/strict";
import { join } from "node:path";
import { startDevnet } from "../devnet.ts";
import { expectedToFail } from "./harness.ts";

const net = await startDevnet({ rpcs: "1" });

expectedToFail("a repeat of rotate-token with its command ID gets the first result", async () => {
  const flags = ["--new-token-file", join(net.dir, "token"), "--command-id", `@${Date.now()}/own`];
  const rotate = () => net.kestrel("bank", "--as", "bank-01", "rotate-token", ...flags);
  await rotate();
  const answer = await rotate().catch(({ stderr }) => stderr);
  return () => assert.doesNotMatch(answer, /unauthenticated/);
});
