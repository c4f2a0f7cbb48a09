// A rotation of the provers' key asks the provers before it looks for the command's first
// result.

import assert from "node:assert/strict";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { expectedToFail } from "./harness.ts";

const net = await startDevnet({ rpcs: "1" });
const { ledger, operatorToken } = net.cluster;

expectedToFail(
  "a repeat of rotateKey gets its first result while the provers are away",
  async () => {
    const command = request("harrowgate_rotateKey", { commandId: "rotation", key: "prover" });
    const first = await eventually(
      "the rotation",
      async () => (await post(ledger[0], command, operatorToken)).result,
    );
    const again = await net.whilePaused("prover", () => post(ledger[0], command, operatorToken));
    return () => assert.deepEqual(again.result ?? again.error, first);
  },
);
