// Open bugs of paying.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection, Payer } from "kestrel-client";
import { createPublicClient, http, parseEther } from "viem";
import { PAYEE } from "../clients/fixtures.ts";
import { forward, serve } from "../clients/proxy.ts";
import { eventually } from "../devnet.ts";
import { startChain, wallet, withdrawing } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const storeOf = (records: Map<string, string>) => ({
  get: async (key: string) => records.get(key),
  add: async (key: string, value: string) => records.get(key) ?? (records.set(key, value), value),
});

knownIssues("payers", {
  async "an old copy of a store does not pay an ID that was not paid"(t) {
    const chain = await startChain(t);
    const pay = (records: Map<string, string>, mostGas?: bigint) =>
      new Payer(new Connection(chain.url), wallet(0), storeOf(records), { firstNonce: 0 })
        .pay("a", { to: PAYEE, value: 1n }, { mostGas, acceptWithinMs: 10_000 })
        .then((end) => end.verdict, String);
    need((await pay(new Map(), 1n)) === "not paid", "an estimate that fails");
    assert.notEqual(await pay(new Map()), "paid", "the copy paid it");
  },

  async "stock viem takes no rival's receipt after a reply that outlasts a proof"(t) {
    const chain = await startChain(t, { "proof-latency": "3s" });
    const tooMuch = { ...withdrawing(await chain.allocate("1")), value: parseEther("2") };
    let [isSeen, isHeld, isReleased] = [false, false, false];
    const url = await serve(t, async (asked) => {
      const reply = await forward(chain.url, asked);
      const { result } = await reply.clone().json();
      isSeen ||= asked.method === "eth_getTransactionByHash" && Boolean(result);
      if (isSeen && asked.method === "eth_getTransactionReceipt" && result === null) {
        isHeld = true;
        await eventually("the rival's block", () => isReleased);
      }
      return reply;
    });
    const hash = await chain.send(wallet(0), tooMuch);
    const transport = http(url, { timeout: 60_000 });
    const client = createPublicClient({ transport, pollingInterval: 50 });
    const waiting = client.waitForTransactionReceipt({ hash, timeout: 60_000 });
    await eventually("a null receipt", () => isHeld);
    await chain.status(hash, /refus/);
    await chain.pay(wallet(0));
    await sleep(1000);
    isReleased = true;
    assert.equal((await waiting).transactionHash, hash, "its wait returned the rival's receipt");
  },
});
