// Open bugs of a chain with a time to settle.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Hex, toHex } from "viem";
import { type Chain, ask, sign, signal, startChain } from "./chain.ts";
import { wallet, withdrawing } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const startWithLimit = (t: TestContext, block: string, proof: string, limit: string) =>
  startChain(t, {
    "block-time": block,
    "proof-latency": proof,
    "settle-within": limit,
    provers: "10",
    "provers-per-block": "1",
    banks: "4",
    wallets: "1000",
  });

/** Does `work` while new wallets pay, five a second. Then counts how many of the payments expired. */
async function whilePaying(chain: Chain, work: () => Promise<unknown>) {
  const sends: Promise<Hex | undefined>[] = [];
  const send = async (index: number) =>
    (await ask(chain.url, "eth_sendRawTransaction", [(await sign(wallet(index))).raw])).result;
  const paying = setInterval(() => sends.push(send(10 + sends.length)), 200);
  await work().finally(() => clearInterval(paying));
  let [accepted, expired] = [0, 0];
  for (const hash of await Promise.all(sends)) {
    if (!hash) continue;
    accepted++;
    if ((await chain.status(hash, /finalized|refused/)).reason === "expired") expired++;
  }
  need(accepted, "an accepted payment");
  return { expired, summary: `${expired} of ${accepted} payments expired` };
}

knownIssues("deadlines", {
  async "an amendment that lengthens both the proofs and the limit expires nothing"(t) {
    const chain = await startWithLimit(t, "2s", "5s", "10s");
    await chain.pay(wallet(0));
    const [proof, settleWithinMs] = [toHex(15_000), toHex(40_000)];
    const { expired, summary } = await whilePaying(chain, async () => {
      const amendment = { shortestProofMs: proof, longestProofMs: proof, settleWithinMs };
      await chain.operator("amend", amendment);
      await sleep(6000);
    });
    assert.equal(expired, 0, summary);
  },

  async "a stall that is shorter than the slack expires nothing"(t) {
    const chain = await startWithLimit(t, "2s", "15s", "40s");
    const { expired, summary } = await whilePaying(chain, async () => {
      await sleep(6000 - ((Date.now() + 200) % 2000));
      const began = Date.now();
      signal(chain.nodes("builder"), "SIGSTOP");
      await sleep(21_000);
      signal(chain.nodes("builder"), "SIGCONT");
      need(Date.now() - began < 22_500, "a stall within the slack of 23 s");
    });
    assert.equal(expired, 0, summary);
  },

  async "a freeze expires no other payment, if the slack is 1.5 proofs"(t) {
    const chain = await startWithLimit(t, "2s", "15s", "40s");
    const allocation = await chain.allocate("5");
    // The cut-off moves in steps of a twelfth of the slack, which fall badly for one block in three.
    const step = Math.floor(23_000 / 12);
    let cut = Math.ceil(Date.now() / 2000) * 2000 + 6000;
    while ((cut + 16_000) % step > 200) cut += 2000;
    const until = (offset: number) => sleep(Math.max(0, cut + offset - Date.now()));
    await until(-4000);
    const { expired, summary } = await whilePaying(chain, async () => {
      await until(-1000);
      await chain.send(wallet(0), withdrawing(allocation));
      await until(14_500);
      await chain.operator("freezeBank", { bank: "bank-01" });
    });
    need((await chain.updates("blocks_lost")).length, "a lost block");
    assert.equal(expired, 0, summary);
  },
});
