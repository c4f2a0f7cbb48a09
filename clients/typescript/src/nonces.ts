// Finds that a store is older than its wallet, before that makes a payment again.
//
// Each attempt's hash is saved under its nonce before it is sent. So if the transaction before the
// next nonce is one of those, the store has all that was signed up to then.

import { type Hex, KestrelError } from "./errors.ts";

/** With these, a transaction does not have its nonce. */
const FREE = ["refusing", "refused", "expired"];

/** Durable records that never change. Every process that pays from a wallet must use the same. */
export interface Store {
  get(key: string): Promise<string | undefined>;
  /** Saves `value` unless the key has one, atomically. Gives the key's value once that is durable. */
  add(key: string, value: string): Promise<string>;
}

export class StoreIsBehind extends KestrelError {
  override name = "StoreIsBehind";

  constructor(readonly nonce: number) {
    super(
      `the wallet has used nonce ${nonce}, which this store does not know: either the store is ` +
        "an old copy, or something else signs with the wallet's key",
    );
  }
}

export class Nonces {
  /** The one that this process has checked and saved last. */
  #last?: number;

  constructor(
    private readonly store: Store,
    private readonly address: Hex,
    private readonly first: number,
  ) {}

  /** Throws unless the store knows what took the nonce before this one. */
  async check(nonce: number, statusOf: (hash: string) => Promise<unknown>) {
    if (nonce <= this.first || this.#last === nonce - 1 || this.#last === nonce) return;
    let place = 0;
    for (let hash; (hash = await this.store.get(this.#key(nonce - 1, place))); place++) {
      const found = (await statusOf(hash)) as { status: string } | null;
      if (found && !FREE.includes(found.status)) return;
    }
    if (place === 0) throw new StoreIsBehind(nonce - 1);
    // It may just have been refused.
    throw new KestrelError(`no transaction of this store has nonce ${nonce - 1} now`);
  }

  async save(nonce: number, hash: Hex) {
    for (let place = 0; (await this.store.add(this.#key(nonce, place), hash)) !== hash;) place++;
    this.#last = nonce;
  }

  #key(nonce: number, place: number) {
    return `nonce ${this.address.toLowerCase()} ${nonce} ${place}`;
  }
}
