// Keeps a store that is older than its wallet from making a payment again, or from calling one not paid.
//
// Each attempt's hash and key are saved under its nonce, before the attempt itself. So a nonce that
// another transaction has taken shows that the store is behind. A payer that starts checks every nonce
// that had not been checked in this very store, since a copy of a folder can lack any of its files.
//
// But an attempt that the store lacks may still be on its way, or run after a lost block, and a payer that
// has just started cannot tell a copy from the true store. So it first finds a bound on the nonces of such
// unseen attempts, and the store is whole once its own attempts have finally taken all below that.
// Until then it signs only for the last nonce below the bound, which only one transaction can take.

import { CallersError, type Hex } from "./errors.ts";
import type { Store } from "./store.ts";

/** With these, a transaction does not have its nonce. */
const FREE = ["refusing", "refused", "expired"];

export class StoreIsBehind extends CallersError {
  override name = "StoreIsBehind";

  constructor(readonly nonce?: number) {
    super(
      nonce === undefined
        ? "the store lacks one of this payment's records, so it is only part of a copy"
        : `the wallet has used nonce ${nonce}, which this store does not know: either the store is ` +
            "an old copy, or something else signs with the wallet's key",
    );
  }
}

export type Ask = (method: string, ...params: unknown[]) => Promise<unknown>;

/** What a fill has said of the wallet's next nonce. */
export interface Look {
  nonce: number;
  gap?: string;
  recovery: number;
  askedMs: number;
  answeredMs: number;
  /** How soon every payer's attempts must be accepted, from when their fills were asked for. */
  withinMs: number;
  /** From then on, no attempt that was signed before this payer began can be accepted. */
  quietMs: number;
}

/** The key of a later or an earlier record of the same payment. */
export const moved = (key: string, places: number) =>
  key.replace(/^\d+/, (place) => `${Number(place) + places}`);

export class Nonces {
  readonly #address: string;
  /** The store's attempts have finally taken every nonce below this. */
  #known: number;
  /** No unseen attempt can run at this nonce, or at a later one. */
  #bound = Infinity;
  #isWhole = false;
  #identity?: string;

  constructor(
    private readonly store: Store,
    address: Hex,
    private readonly first: number,
  ) {
    this.#address = address.toLowerCase();
    this.#known = first;
  }

  /** Whether the store is shown to have every attempt that has run, or still can. */
  get isWhole() {
    return this.#isWhole;
  }

  async maySign(look: Look, ask: Ask) {
    if (!(await this.check(look, ask))) return false;
    return this.#isWhole || (this.#known >= look.nonce && this.#bound <= look.nonce + 1);
  }

  /** Whether no unseen attempt can pay an ID that was ended by a payer with this `quietMs`. */
  async mayEnd(look: Look, ask: Ask, quietMs: number) {
    await this.check(look, ask);
    const isQuiet = look.gap !== "open" && look.askedMs >= quietMs;
    return this.#isWhole || (isQuiet && this.#known >= look.nonce);
  }

  /** Throws if the store is behind. Gives false if a refusal has overtaken the look. */
  async check(look: Look, ask: Ask) {
    this.#identity ??= (await this.store.identity?.()) ?? "";
    if (!this.#isWhole) {
      const bound = await this.#boundBy(look);
      this.#bound = Math.min(this.#bound, bound);
    }
    const final = Number(await ask("eth_getTransactionCount", this.#address, "latest"));
    const knownThen = await this.#find(look.nonce - 1, final, ask);
    if (knownThen === undefined) return false;
    this.#known = this.#isWhole ? final : Math.max(this.#known, knownThen);
    // An attempt can outlive the refusal of those before it, so it vouches only for what was final.
    for (let nonce = this.#known; nonce < Math.min(final, look.nonce); nonce++) {
      const isPaid = await this.#isPaid(nonce, look.recovery);
      if (!isPaid && (await this.#find(nonce, final, ask)) === undefined) return false;
      this.#known = Math.max(this.#known, nonce + 1);
    }
    this.#isWhole ||= this.#known >= this.#bound;
    return true;
  }

  async save(nonce: number, hash: Hex, key: string) {
    const value = JSON.stringify([hash, key, Math.min(this.#known, nonce), this.#identity]);
    for (let place = 0; (await this.store.add(this.#key(nonce, place), value)) !== value;) place++;
  }

  /** An attempt has its nonce from a fill, so it is past the next only after a refusal or a recovery. */
  async #boundBy({ nonce, gap, recovery, askedMs, answeredMs, withinMs, quietMs }: Look) {
    if (gap === "open") return Infinity;
    if (askedMs >= quietMs) return nonce;
    if (!gap && !recovery) return nonce + 1;
    // Otherwise a program that starts anew for each call might never get to the end of its wait.
    const key = `seen ${this.#address} ${recovery}${gap ? ` ${nonce} ${gap}` : ""}`;
    const seenMs = Number(await this.store.add(key, `${answeredMs}`));
    return askedMs >= seenMs + withinMs ? nonce + 1 : Infinity;
  }

  /** Finds the attempt that has this nonce, and gives the nonce below which all were known at its signing. */
  async #find(nonce: number, final: number, ask: Ask): Promise<number | undefined> {
    if (nonce < this.first) return this.first;
    let place = 0;
    for (let value; (value = await this.store.get(this.#key(nonce, place))); place++) {
      const [hash, key, known = nonce, identity = ""] = JSON.parse(value);
      const found = (await ask("kestrel_getTransactionStatus", hash)) as { status: string } | null;
      if (!found || FREE.includes(found.status)) continue;
      // The loser of a nonce may be refused a block after the winner is final.
      if (nonce < final && found.status !== "finalized") return undefined;
      if (!(await this.#has(key, hash))) throw new StoreIsBehind(nonce);
      return identity === this.#identity ? known : this.first;
    }
    if (place === 0 || nonce < final) throw new StoreIsBehind(nonce);
    return undefined;
  }

  /** Whether the store has the nonce's first attempt as paid since the last recovery, which spares a call. */
  async #isPaid(nonce: number, recovery: number) {
    const value = await this.store.get(this.#key(nonce, 0));
    if (!value) return false;
    const [hash, key] = JSON.parse(value);
    const ending = JSON.parse((await this.store.get(moved(key, 1))) ?? "{}");
    const stands = "blockNumber" in ending && (ending.recovery ?? 0) === recovery;
    return ending.hash === hash && stands && this.#has(key, hash);
  }

  /** Whether `pay` would find the attempt, by reading its payment's records from the first. */
  async #has(key: string, hash: Hex) {
    for (let back = parseInt(key); back > 0; back--) {
      if (!(await this.store.get(moved(key, -back)))) return false;
    }
    return Boolean((await this.store.get(key))?.includes(hash));
  }

  #key(nonce: number, place: number) {
    return `nonce ${this.#address} ${nonce} ${place}`;
  }
}
