// Open bugs of the command line.

import assert from "node:assert/strict";
import { startChain } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

knownIssues("commands", {
  async "the command line takes a time to settle of two hours, as Harrowgate does"(t) {
    const chain = await startChain(t);
    const { isOk, said } = await chain.command("operator", "amend", "--settle-within", "2h");
    assert.ok(isOk, said);
  },

  async "certificates for 12m are refused, or the command says when they end"(t) {
    const chain = await startChain(t);
    const renew = ["certificates", "renew", "--dir", chain.dir, "--valid-for", "12m"];
    let [isOk, said] = [false, ""];
    await chain.whileStopped(async () => ({ isOk, said } = await chain.command(...renew)));
    const isClear = /minute|\d{4}-\d\d-\d\d/.test(said);
    need(isOk || isClear, `a renewal, and not ${said}`);
    assert.ok(isClear, `they last twelve minutes, and it said: ${said}`);
  },

  async "an allocation's expiry may have an offset, as other times may"(t) {
    const chain = await startChain(t);
    const expires = `--expires=${new Date().getFullYear() + 1}-01-01T17:00:00+01:00`;
    const allocate = ["allocate", "5", "--to=bank-02", "--drawer=any", expires];
    const { isOk, said } = await chain.command("bank", "--as=bank-01", ...allocate);
    assert.ok(isOk, said);
  },
});
