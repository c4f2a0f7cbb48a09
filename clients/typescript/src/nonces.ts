// Finds that a store is older than its wallet, before that makes a payment again.
//
// Each attempt's hash and key are saved under its nonce, before the attempt itself. So if the transaction
// before the next nonce is an attempt that the store has, it has all that was signed up to then.
//
// That misses an attempt which is still on its way. It does no harm if it has the next nonce, since only
// one transaction can. It has a later one only if a refusal has freed the next nonce since it was signed.

import { CallersError, type Hex, KestrelError } from "./errors.ts";
import type { Store } from "./store.ts";

/** With these, a transaction does not have its nonce. */
const FREE = ["refusing", "refused", "expired"];
/** How long the chain keeps a transaction that waits behind a free nonce. */
const QUEUED_MS = 30_000;

export class StoreIsBehind extends CallersError {
  override name = "StoreIsBehind";

  constructor(readonly nonce: number) {
    super(
      `the wallet has used nonce ${nonce}, which this store does not know: either the store is ` +
        "an old copy, or something else signs with the wallet's key",
    );
  }
}

/** It may just have been refused, and the node then names another nonce. */
export class NonceIsFree extends KestrelError {}

export class Nonces {
  /** Whoever used another copy of the store had stopped by then. */
  #beganMs?: number;
  /** The lowest nonce that was free and had never been refused. No earlier attempt has a higher one. */
  #untouched = Infinity;

  constructor(
    private readonly store: Store,
    private readonly address: Hex,
    private readonly first: number,
  ) {}

  /** Throws unless the store knows what took the nonce before this one. */
  async check(nonce: number, statusOf: (hash: string) => Promise<unknown>) {
    if (nonce <= this.first) return;
    let place = 0;
    for (let value; (value = await this.store.get(this.#key(nonce - 1, place))); place++) {
      const [hash, key] = JSON.parse(value);
      const found = (await statusOf(hash)) as { status: string } | null;
      if (!found || FREE.includes(found.status)) continue;
      // A copy can end between the two writes.
      if ((await this.store.get(key))?.includes(hash)) return;
      throw new StoreIsBehind(nonce - 1);
    }
    if (place === 0) throw new StoreIsBehind(nonce - 1);
    throw new NonceIsFree(`no transaction of this store has nonce ${nonce - 1} now`);
  }

  /**
   * How long a payer that has since stopped may still have a live attempt past this nonce.
   * `refusals` is the fill's, which changes with each refusal.
   */
  async msUntilSafe(nonce: number, refusals: Hex | undefined, acceptWithinMs: number) {
    const began = (this.#beganMs ??= Date.now());
    if (!refusals) this.#untouched = Math.min(this.#untouched, nonce);
    const leftAfter = (ms: number) => Math.max(0, ms + acceptWithinMs + QUEUED_MS - Date.now());
    if (nonce >= this.#untouched || !leftAfter(began)) return 0;
    // Otherwise a program that starts anew for each call might never get to the end of its wait.
    const key = `freed ${this.address.toLowerCase()} ${nonce} ${refusals}`;
    return leftAfter(Math.min(began, Number(await this.store.add(key, `${Date.now()}`))));
  }

  async save(nonce: number, hash: Hex, key: string) {
    const value = JSON.stringify([hash, key]);
    for (let place = 0; (await this.store.add(this.#key(nonce, place), value)) !== value;) place++;
  }

  #key(nonce: number, place: number) {
    return `nonce ${this.address.toLowerCase()} ${nonce} ${place}`;
  }
}
