// A seeded search over whole payers with `firstNonce`. They crash, restart, and fail over to old copies
// of their store, while sends are delayed, blocks are lost, and the chain stalls and recovers.

import assert from "node:assert/strict";
import { resolve } from "node:path";
import { toHex } from "viem";
import type { Hex } from "../../clients/typescript/src/errors.ts";
import type * as Payers from "../../clients/typescript/src/payer.ts";
import { hashOf } from "../../clients/typescript/src/sends.ts";
import type * as Verdicts from "../../clients/typescript/src/verdicts.ts";
import { Chain, PROOF_MS, type Transaction } from "./failover-chain.ts";
import { delay, inVirtualTime } from "./virtual-time.ts";

/** A copy of the package with a planted mistake has its own classes. */
type Package = typeof Payers &
  typeof Verdicts &
  typeof import("../../clients/typescript/src/errors.ts");

export async function load(folder: string): Promise<Package> {
  const parts = ["payer", "verdicts", "errors"].map((it) => import(resolve(folder, `${it}.ts`)));
  return Object.assign({}, ...(await Promise.all(parts)));
}

export const ADDRESS = `0x${"11".repeat(20)}` as const;
const [WITHIN_MS, TICK_MS] = [20_000, 1_000];
const chance = (chance: number) => Math.random() < chance;
const pick = <const T>(...choices: T[]) => choices[Math.floor(Math.random() * choices.length)];
const never = new Promise<never>(() => {});

class World {
  readonly #chain = new Chain();
  /** None of a transaction's sends arrives before `arrivesMs`. */
  readonly #transactions = new Map<string, Transaction & { arrivesMs: number; wasSent?: true }>();
  readonly #notPaid: { id: string; failovers: number }[] = [];
  readonly #errors: unknown[] = [];
  #records = new Map<string, string>();
  readonly #isFolder = chance(0.2);
  readonly #isLossy = chance(0.4);
  #failovers = 0;
  #ids = 0;
  #onDelayedSend = () => {};
  /** Each seed has only some kinds of fault, so that they do not hide each other. */
  #chances = {
    delay: pick(0.1, 0.4),
    /** That all which is open is refused, or lost, just when a send is delayed. */
    gap: pick(0, 0.5, 1),
    slowReply: pick(0, 0, 0.05),
    refusal: pick(0, 0, 0.4),
    estimate: pick(0, 0, 0.2),
    lostBlock: pick(0, 0, 0.2),
    recovery: pick(0, 0, 0, 0.05),
    outage: pick(0, 0, 0, 0.05),
  };

  constructor(private readonly kestrel: Package) {}

  async run() {
    const ticking = new AbortController();
    void this.#tick(ticking.signal);
    const isCopied = chance(0.85);
    for (let hosts = 0; hosts < 3; hosts++) {
      const host = new AbortController();
      for (let count = pick(1, 1, 2); count > 0; count--) void this.#serve(host.signal);
      await delay(pick(0, 0, 10_000, 40_000));
      // A host does most harm if it stops while one of its sends is on its way.
      await Promise.race([delay(60_000), new Promise<void>((it) => (this.#onDelayedSend = it))]);
      host.abort();
      if (isCopied) [this.#records, this.#failovers] = [this.#copy(), this.#failovers + 1];
      await delay(pick(0, 0, PROOF_MS, WITHIN_MS) * Math.random());
    }
    for (const name in this.#chances) (this.#chances as Record<string, number>)[name] = 0;
    await delay(4 * WITHIN_MS);
    if (!isCopied) await this.#finish();
    ticking.abort();
    if (this.#errors.length > 0) throw this.#errors[0];
    const { paid } = this.#chain;
    assert.equal(new Set(paid.map(({ id }) => id)).size, paid.length, "it is paid twice");
    // A later copy may lack the verdict, and nothing else has a record of it.
    for (const { id, failovers } of this.#notPaid) {
      const isPaid = paid.some((it) => it.id === id && it.failovers <= failovers);
      assert.ok(!isPaid, "a verdict is wrong");
    }
  }

  /** It lacks the last records. A folder's files are copied in no order, so it can lack any. */
  #copy() {
    const all = [...this.#records];
    if (!this.#isFolder) return new Map(all.slice(0, -pick(2, 2, 2, 3, 5)));
    const ofPayments = all.filter(([key]) => /^\d/.test(key)).slice(-8);
    const lost = [pick(...ofPayments), chance(0.3) && pick(...all)];
    return new Map(all.filter((it) => !lost.includes(it)));
  }

  /** On the true store, even a program that starts anew for each short call gets its verdicts. */
  async #finish() {
    for (const [id, end] of [
      ["new", "paid"],
      ["bad", "not paid"],
    ]) {
      let verdict;
      for (let calls = 0; calls < 8 && verdict !== end; calls++) {
        verdict = await this.#pay(this.#start(new AbortController().signal), id, 2 * PROOF_MS);
      }
      assert.equal(verdict, end, "no verdict came");
    }
  }

  async #tick(end: AbortSignal) {
    const [chain, chances] = [this.#chain, this.#chances];
    for (; !end.aborted; await delay(TICK_MS)) {
      chain.refusalChance = chances.refusal;
      if (chance(chances.lostBlock)) chain.loseBlocks(chances.refusal);
      if (chance(chances.recovery)) chain.recover(Math.random());
      if (chance(chances.outage)) chain.away ??= pick("provers", "log");
      else if (chance(chances.outage ? 0.04 : 1)) chain.away = undefined;
      chain.pass(TICK_MS);
    }
  }

  /** One program, which is started again after each crash until its host stops. */
  async #serve(host: AbortSignal) {
    while (!host.aborted) {
      const crash = new AbortController();
      const payer = this.#start(AbortSignal.any([host, crash.signal]));
      for (let calls = pick(2, 5, 30); calls > 0 && !host.aborted; calls--) {
        const recent = [...this.#transactions.values()].at(-pick(1, 1, 1, 2, 2, 3, 5));
        const id = recent && chance(0.5) ? recent.id : `${this.#ids++}`;
        void this.#pay(payer, id, pick(3_000, 15_000, 60_000));
        await delay(pick(100, 100, 2_000, 8_000));
      }
      crash.abort();
    }
  }

  async #pay(payer: Payers.Payer, id: string, timeoutMs: number) {
    const failovers = this.#failovers;
    const payment = { to: ADDRESS, reference: id };
    try {
      const { verdict } = await payer.pay(id, payment, { timeoutMs, acceptWithinMs: WITHIN_MS });
      if (verdict === "not paid") this.#notPaid.push({ id, failovers });
      return verdict;
    } catch (error) {
      if ((error as Error).name !== "StoreIsBehind" || failovers === 0) this.#errors.push(error);
    }
  }

  /** Once `crash` is aborted, nothing that the payer begins has any effect. */
  #start(crash: AbortSignal) {
    const [chain, records, failovers] = [this.#chain, this.#records, this.#failovers];
    let recovery = 0;
    const unlessCrashed = <T>(work: () => T) => (crash.aborted ? never : Promise.resolve(work()));
    const request = async ({ method, params }: { method: string; params: any[] }) => {
      while (chain.away === "log") await delay(TICK_MS);
      const answer = await unlessCrashed(() => this.#answer(method, params));
      const seen = chain.recovery;
      if (chance(this.#chances.slowReply)) await delay(Math.random() * WITHIN_MS);
      recovery = Math.max(recovery, seen);
      return answer;
    };
    const endpoints = { ask: async (call: never) => ({ result: await request(call) }) };
    const sends = { tryOnce: (signed: Hex) => unlessCrashed(() => this.#send(hashOf(signed))) };
    const connection = {
      request,
      run: (...args: [never, never, never]) =>
        this.kestrel.run([endpoints, sends] as never, ...args),
      get recovery() {
        return recovery;
      },
    };
    const store = {
      identity: async () => (this.#isFolder ? `${failovers}` : ""),
      get: (key: string) => unlessCrashed(() => records.get(key)),
      async add(key: string, value: string) {
        await delay(50);
        return unlessCrashed(() => records.get(key) ?? (records.set(key, value), value));
      },
    };
    const signTransaction = async ({ data, nonce, accessList }: Payers.Unsigned) => {
      const signed = `0x${this.#transactions.size.toString(16).padStart(8, "0")}` as const;
      const id = Buffer.from(data.slice(2), "hex").toString();
      const beforeMs = parseInt(accessList[0].address.slice(-12), 16);
      const isDelayed = chance(this.#chances.delay * (nonce > chain.paid.length ? 2 : 1));
      const arrivesMs = isDelayed ? beforeMs - pick(100, 100, Math.random() * WITHIN_MS) : 0;
      this.#transactions.set(hashOf(signed), { id, failovers, nonce, beforeMs, arrivesMs });
      return signed;
    };
    const account = { address: ADDRESS, signTransaction };
    return new this.kestrel.Payer(connection as never, account, store, { firstNonce: 0 });
  }

  #answer(method: string, [first, second]: any[]) {
    const chain = this.#chain;
    const { nonce, gap } = chain.next();
    switch (method) {
      case "kestrel_checkHead":
        return { genesis: "0x9e" };
      case "kestrel_getRecovery":
        return toHex(chain.recovery);
      case "eth_getTransactionCount":
        return toHex(second === "pending" ? nonce : chain.paid.length);
      case "kestrel_getTransactionStatus":
        return chain.status(this.#transactions.get(first)!);
    }
    assert.equal(method, "eth_fillTransaction");
    const isBad = first.data === `0x${Buffer.from("bad").toString("hex")}`;
    if (!first.gas && (isBad || chance(this.#chances.estimate))) {
      throw new this.kestrel.NodeError({ code: 3, message: "reverted" });
    }
    return { tx: { chainId: 1, nonce, gas: 1, maxFeePerGas: 1, maxPriorityFeePerGas: 1 }, gap };
  }

  #send(hash: Hex) {
    const [chain, it] = [this.#chain, this.#transactions.get(hash)!];
    const arriveIn = (ms: number) => setTimeout(() => chain.away !== "log" && chain.admit(it), ms);
    if (Date.now() < it.arrivesMs || chain.away === "log") {
      arriveIn(it.arrivesMs - Date.now());
      if (!it.wasSent && chance(this.#chances.gap)) {
        if (this.#isLossy) chain.recover(0);
        else chain.loseBlocks(1);
      }
      it.wasSent = true;
      this.#onDelayedSend();
      throw new this.kestrel.NoAnswer("it is delayed");
    }
    if (chance(this.#chances.delay)) arriveIn(Math.random() * WITHIN_MS);
    const reason = chain.admit(it);
    const message =
      reason === "expired" ? "expired: this transaction had to be accepted before" : "";
    return reason && new this.kestrel.NodeError({ code: -32003, message, data: { reason } });
  }
}

/** Throws if a promise is broken. */
export const searchFailovers = (kestrel: Package, seed: number) =>
  inVirtualTime(seed, () => new World(kestrel).run()).catch((cause: Error) => {
    throw new Error(`seed ${seed}: ${cause.message}`, { cause });
  });
