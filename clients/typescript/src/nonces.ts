// Finds that a store is older than its wallet, before that makes a payment again.
//
// Each attempt's hash and key are saved under its nonce, before the attempt itself. So if the transaction
// before the next nonce is an attempt that the store has, it has all that was signed up to then.

import { CallersError, type Hex, KestrelError } from "./errors.ts";
import type { Store } from "./store.ts";

/** With these, a transaction does not have its nonce. */
const FREE = ["refusing", "refused", "expired"];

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

  async save(nonce: number, hash: Hex, key: string) {
    const value = JSON.stringify([hash, key]);
    for (let place = 0; (await this.store.add(this.#key(nonce, place), value)) !== value;) place++;
  }

  #key(nonce: number, place: number) {
    return `nonce ${this.address.toLowerCase()} ${nonce} ${place}`;
  }
}
