// A model of one wallet's nonces on the chain, for the search in failovers.ts.

import type { Status } from "../../clients/typescript/src/machine.ts";
import type { Reason } from "../../clients/typescript/src/reasons.ts";

export const PROOF_MS = 5_000;
const QUEUED_MS = 30_000;

export interface Transaction {
  id: string;
  /** How many failovers came before it was signed. */
  failovers: number;
  nonce: number;
  beforeMs: number;
  /** By the log's uptime. */
  acceptedMs?: number;
  /** With no `reason`, it has run. */
  outcome?: { atMs: number; reason?: Reason; isFinal?: boolean };
}

export class Chain {
  /** By nonce. */
  readonly paid: Transaction[] = [];
  recovery = 0;
  /** How often a transaction that has its turn is refused. */
  refusalChance = 0;
  away?: "provers" | "log";
  /** In the order of the log. */
  #open: Transaction[] = [];
  /** Those with an outcome, in the order of execution. */
  #judged: Transaction[] = [];
  readonly #refused: Transaction[] = [];
  #uptimeMs = 0;

  /** Gives why it is rejected. */
  admit(it: Transaction): Reason | undefined {
    if (it.acceptedMs !== undefined) return undefined;
    if (Date.now() >= it.beforeMs) return "expired";
    if (it.nonce < this.paid.length) return "nonce_too_low";
    if (it.nonce < this.#nonce) return "nonce_pending";
    it.acceptedMs = this.#uptimeMs;
    this.#take(it);
    return undefined;
  }

  status({ acceptedMs, outcome }: Transaction): Status | null {
    if (!outcome) return acceptedMs === undefined ? null : { status: "accepted" };
    const { reason, isFinal } = outcome;
    if (reason) return { status: isFinal ? "refused" : "refusing", reason };
    return { status: isFinal ? "finalized" : "proposed", result: "success", blockNumber: "0x1" };
  }

  /** As `eth_fillTransaction` gives them. */
  next() {
    const nonce = this.#nonce;
    const refusing = this.#judged.filter((it) => it.outcome!.reason);
    const isRefused = [...this.#refused, ...refusing].some((it) => it.nonce === nonce);
    if (this.#queued().length > 0 || (isRefused && refusing.length > 0))
      return { nonce, gap: "open" };
    return { nonce, gap: isRefused ? `0x${this.#refused.length}` : undefined };
  }

  pass(ms: number) {
    if (this.away === "log") return;
    this.#uptimeMs += ms;
    for (const it of this.#queued()) {
      if (it.acceptedMs! + QUEUED_MS <= this.#uptimeMs) this.#judge(it, "nonce_gap");
    }
    while (!this.away && this.#judged[0]?.outcome!.atMs + PROOF_MS <= Date.now()) {
      const it = this.#judged.shift()!;
      it.outcome!.isFinal = true;
      (it.outcome!.reason ? this.#refused : this.paid).push(it);
      this.#open = this.#open.filter((other) => other !== it);
    }
  }

  /** Whatever is not final runs again, and may end otherwise. Only its time in the queue is as it was. */
  loseBlocks(refusalChance: number) {
    this.#judged = this.#judged.filter((it) => it.outcome!.reason === "nonce_gap");
    const again = this.#open.filter((it) => !this.#judged.includes(it));
    this.#open = [...this.#judged];
    for (const it of again) this.#take(Object.assign(it, { outcome: undefined }), refusalChance);
  }

  /** A recovery keeps only a part of what is open. */
  recover(kept: number) {
    const lost = this.#open.splice(Math.floor(kept * this.#open.length));
    for (const it of lost) it.acceptedMs = it.outcome = undefined;
    this.#judged = this.#judged.filter((it) => it.outcome);
    this.recovery++;
    this.loseBlocks(0);
  }

  #take(it: Transaction, refusalChance = this.refusalChance) {
    this.#open.push(it);
    for (let next; (next = this.#queued().find(({ nonce }) => nonce <= this.#nonce));) {
      if (next.nonce < this.#nonce) this.#judge(next, "nonce_used");
      else if (Math.random() >= refusalChance) this.#judge(next);
      else {
        this.#judge(next, Math.random() < 0.5 ? "bank_frozen" : "place_lost");
        for (const later of this.#queued()) this.#judge(later, "earlier_transaction_refused");
      }
    }
  }

  #judge(it: Transaction, reason?: Reason) {
    it.outcome = { atMs: Date.now(), reason };
    this.#judged.push(it);
  }

  #queued = () => this.#open.filter((it) => !it.outcome);

  get #nonce() {
    return this.paid.length + this.#judged.filter((it) => !it.outcome!.reason).length;
  }
}
