// A seeded search over the packages' state machine. Workers that share a wallet and a store crash,
// have wrong clocks, and reach a model of the chain through a network that loses, delays and repeats.
// Another request's reply reaches the machine as silence, which connection.test.ts shows.

import assert from "node:assert/strict";
import type * as Machine from "../../clients/typescript/src/machine.ts";
import type { Entry, Event, State, Status } from "../../clients/typescript/src/machine.ts";
import type { Reason } from "../../clients/typescript/src/reasons.ts";
import { randomFrom } from "./virtual-time.ts";

export type Start = "settle" | "pay" | "renew";
export const SETTLED = { signed: "0xa1", hash: "0xa" } as const;
/** Each is an ID. `settle` has the bytes `SETTLED`. */
const PAYMENTS: Start[] = ["settle", "pay", "renew"];
const [FAULTY_STEPS, CALM_STEPS, ACCEPT_WITHIN] = [300, 200, 40];
const OPEN: Status[] = [
  { status: "accepted" },
  { status: "proposed", result: "success", blockNumber: "0x1" },
  { status: "refusing", reason: "nonce_gap" },
  { status: "unknown" },
];

interface Transaction {
  id: Start;
  nonce: number;
  before: number;
  isOpen?: boolean;
  end?: Status;
}

interface Call {
  id: Start;
  state: State;
  /** How far its host's clock is ahead. */
  skew: number;
  events: Event[];
  /** It may be out of date by the time that it arrives. */
  reply?: Event;
}

class World {
  readonly calls: Call[] = [];
  readonly #transactions = new Map<string, Transaction>();
  readonly #store = new Map<string, Entry>();
  /** Copies that may yet arrive, any number of times. */
  readonly #sent: string[] = [];
  readonly #verdicts = new Map<Start, boolean>();
  /** The chain has found fault with each of these, or let it expire. */
  readonly #blamed = new Set<Start>();
  #now = 0;
  #nonce = 0;
  #isFunded = true;
  #isFaulty = true;
  /** A node may shed every send, or be unable to search its past for a hash that it lacks. */
  #lacks?: "room" | "past";

  readonly #random: () => number;

  constructor(
    private readonly machine: typeof Machine,
    seed: number,
  ) {
    this.#random = randomFrom(seed);
    const before = this.#pick([ACCEPT_WITHIN, Infinity]);
    this.#transactions.set(SETTLED.hash, { id: "settle", nonce: 0, before });
  }

  run() {
    const workers = [this.#call(), this.#call(), this.#call()];
    for (; this.#now < FAULTY_STEPS; this.#now++) {
      const at = this.#pick([0, 1, 2]);
      const hasCrashed = this.#chance(0.03);
      if (hasCrashed || this.#work(workers[at])) workers[at] = this.#call();
      if (this.#chance(0.05)) this.#isFunded = this.#chance(0.6);
      if (this.#chance(0.1) && this.#sent.length > 0) this.#admit(this.#pick(this.#sent));
      if (this.#chance(0.15)) this.#commit();
      // A recovery loses what was accepted and is not final.
      if (this.#chance(0.01)) this.#open().forEach((it) => (it.isOpen = false));
    }
    [this.#isFaulty, this.#isFunded] = [false, true];
    for (const call of workers)
      assert.match(this.#complete(call), /end|unknown/, "no verdict came");
    for (const hash of this.#sent) this.#admit(hash);
    while (this.#open().length > 0) this.#commit();
    PAYMENTS.forEach((id) => this.#finish(id));
    for (const [id, isPaid] of this.#verdicts) {
      assert.equal(this.#timesPaid(id), Number(isPaid), "a verdict is wrong");
    }
  }

  /** Once the faults have ended, one call gives a verdict. */
  #finish(id: Start) {
    const call = this.#call(id);
    const isKnown = id === "settle" && this.#transactions.get(SETTLED.hash)!.end;
    this.#lacks = this.#pick([undefined, isKnown ? "room" : "past"]);
    // The last fault loses its first send.
    if (id === "settle") call.reply = { type: "silence" };
    assert.equal(this.#complete(call), "end", "no verdict came");
  }

  #complete(call: Call) {
    for (let steps = 0; steps < CALM_STEPS && !this.#work(call); steps++) {
      if (this.#chance(0.3)) this.#commit();
    }
    return call.state.action;
  }

  #call(id = this.#pick(PAYMENTS)): Call {
    const { paying, settling } = this.machine;
    const state = id === "settle" ? settling(SETTLED) : paying(id === "renew");
    const skew = this.#fault(0.2) ? this.#pick([-2 * ACCEPT_WITHIN, 1_000]) : 0;
    const call = { id, state, skew, events: [] };
    this.calls.push(call);
    return call;
  }

  /** Gives whether the call has ended. */
  #work(call: Call) {
    const event: Event | undefined = this.#fault(0.02) ? { type: "deadline" } : call.reply;
    call.reply = event ? undefined : this.#perform(call);
    if (!event) return false;
    call.events.push(event);
    const { action, entry } = (call.state = this.machine.step(call.state, event));
    if (action !== "end") return action === "unknown";
    const isPaid = !("reason" in entry!);
    assert.equal(this.#verdicts.get(call.id) ?? isPaid, isPaid, "a verdict has changed");
    assert.ok(isPaid || call.id === "settle" || this.#blamed.has(call.id), "a good ID is spent");
    this.#verdicts.set(call.id, isPaid);
    return true;
  }

  #perform({ id, skew, state: { action, entry, place } }: Call): Event {
    const key = `${place} ${id}`;
    if (action === "save" && !this.#store.has(key)) this.#store.set(key, entry!);
    if (action === "save" || action === "read") {
      return { type: "stored", entry: this.#store.get(key) ?? null };
    }
    if (action === "sign") return { type: "signed", entry: this.#sign(id, skew) };
    const hash = entry!.hash!;
    if (action === "send") this.#sent.push(hash);
    if (this.#fault(0.2)) return { type: "silence" };
    const reply = action === "send" ? this.#admit(hash) : this.#status(hash);
    return this.#fault(0.2) ? { type: "silence" } : reply;
  }

  #sign(id: Start, skew: number): Entry {
    if (!this.#isFunded && this.#chance(0.2)) return { reason: this.#blame(id) };
    const hash = `0x${this.#transactions.size}` as const;
    const nonce = this.#nonce + this.#open().length;
    this.#transactions.set(hash, { id, nonce, before: this.#now + skew + ACCEPT_WITHIN });
    return { signed: hash, hash, tip: "1" };
  }

  #admit(hash: string): Event {
    const it = this.#transactions.get(hash)!;
    const rejected = (reason: Reason): Event => ({ type: "rejected", reason });
    if (this.#lacks === "room") return { type: "silence" };
    if (it.end?.status === "expired") return rejected("expired");
    if (it.isOpen || it.end) return { type: "accepted" };
    if (this.#now >= it.before) return { type: "late" };
    if (it.nonce < this.#nonce) return rejected("nonce_too_low");
    // A node may not have read the rival yet.
    const hasRival = this.#open().some(({ nonce }) => nonce === it.nonce);
    if (hasRival && this.#chance(0.7)) return rejected("nonce_pending");
    if (!this.#isFunded) return rejected(this.#blame(it.id));
    it.isOpen = true;
    return { type: "accepted" };
  }

  #status(hash: string): Event {
    const { isOpen, end } = this.#transactions.get(hash)!;
    const status = end ?? (isOpen ? this.#pick(OPEN) : null);
    return !status && this.#lacks === "past" ? { type: "silence" } : { type: "status", status };
  }

  #commit() {
    const [it] = this.#open().toSorted((a, b) => a.nonce - b.nonce);
    if (!it) return;
    const refused = (reason: Reason) => ({ status: "refused", reason });
    it.isOpen = false;
    if (it.nonce !== this.#nonce) {
      it.end = refused(it.nonce < this.#nonce ? "nonce_used" : "nonce_gap");
    } else if (this.#fault(0.2)) {
      it.end = refused("earlier_transaction_refused");
    } else if (this.#fault(0.3)) {
      this.#blame(it.id);
      it.end = this.#pick([refused("bank_frozen"), { status: "expired" }]);
    } else {
      const result = this.#fault(0.15) && this.#blame(it.id) ? "reverted" : "success";
      it.end = { status: "finalized", result, blockNumber: `0x${++this.#nonce}` };
    }
    assert.ok(this.#timesPaid(it.id) <= 1, "it is paid twice");
    const hasExpired = this.#of("pay").some(({ end }) => end?.status === "expired");
    assert.ok(!(hasExpired && this.#timesPaid("pay")), "it is paid after it has expired");
  }

  #blame(id: Start): Reason {
    this.#blamed.add(id);
    return "insufficient_funds";
  }

  #of = (id: Start) => [...this.#transactions.values()].filter((it) => it.id === id);
  #open = () => [...this.#transactions.values()].filter((it) => it.isOpen);
  #timesPaid = (id: Start) => this.#of(id).filter((it) => it.end?.result === "success").length;
  #fault = (chance: number) => this.#isFaulty && this.#chance(chance);
  #chance = (chance: number) => this.#random() < chance;

  #pick<const T>(choices: readonly T[]) {
    return choices[Math.floor(this.#random() * choices.length)];
  }
}

/** Throws if a promise is broken. Otherwise gives each call's start and events. */
export function search(machine: typeof Machine, seed: number) {
  const world = new World(machine, seed);
  try {
    world.run();
  } catch (cause) {
    throw new Error(`seed ${seed}: ${(cause as Error).message}`, { cause });
  }
  return world.calls.map(({ id, events }): [Start, Event[]] => [id, events]);
}
