// Finds that a store is older than its wallet, before that makes a payment again.
//
// Each attempt's hash is saved under its nonce before it is sent. So if the transaction before the
// next nonce is one of those, the store has all that was signed up to then.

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
    for (let hash; (hash = await this.store.get(this.#key(nonce - 1, place))); place++) {
      const found = (await statusOf(hash)) as { status: string } | null;
      if (found && !FREE.includes(found.status)) return;
    }
    if (place === 0) throw new StoreIsBehind(nonce - 1);
    throw new NonceIsFree(`no transaction of this store has nonce ${nonce - 1} now`);
  }

  async save(nonce: number, hash: Hex) {
    for (let place = 0; (await this.store.add(this.#key(nonce, place), hash)) !== hash;) place++;
  }

  #key(nonce: number, place: number) {
    return `nonce ${this.address.toLowerCase()} ${nonce} ${place}`;
  }
}
