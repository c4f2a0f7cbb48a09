// Ties a store to its wallet and its chain, since a store in the wrong place pays again, or calls
// another chain's payment paid. A chain is named by its genesis, as many have the same ID.

import type { Connection } from "./connection.ts";
import { CallersError, type Hex } from "./errors.ts";

/** Durable records that never change. Every process that pays from a wallet must use the same. */
export interface Store {
  get(key: string): Promise<string | undefined>;
  /** Saves `value` unless the key has one, atomically. Gives the key's value once that is durable. */
  add(key: string, value: string): Promise<string>;
  /**
   * Whether any value matches. Without this, nothing tells an empty store from one that was in use
   * before `createStore` existed, and so both are taken.
   */
  some?(matches: (value: string) => boolean): Promise<boolean>;
  /**
   * Text that no copy of the store shares. Only a store whose copy can have a record and lack an earlier
   * one needs this. A database's backup never does.
   */
  identity?(): Promise<string>;
}

export class WrongStore extends CallersError {
  override name = "WrongStore";
}

export class Owner {
  readonly #address: string;
  readonly #key: string;
  #genesis?: Hex;

  constructor(
    private readonly connection: Connection,
    private readonly store: Store,
    address: Hex,
  ) {
    this.#address = address.toLowerCase();
    this.#key = `wallet ${this.#address}`;
  }

  async create(signal: AbortSignal) {
    if (await this.store.get(this.#key)) {
      throw new WrongStore(`the store of ${this.#address} exists already`);
    }
    await this.store.add(this.#key, await this.#genesisHash(signal));
    await this.check(signal);
  }

  /** Throws unless the store is this wallet's, and names no other chain. Gives the chain's genesis. */
  async check(signal: AbortSignal) {
    const named = await this.store.get(this.#key);
    // A record with a genesis may be one that was left in a mount point after its volume had gone.
    const isOld = (value: string) =>
      new RegExp(`"from": ?"${this.#address}"`).test(value) && !value.includes('"genesis"');
    if (!named && this.store.some && !(await this.store.some(isOld))) {
      throw new WrongStore(
        `this is no store of ${this.#address}: check that its volume is mounted, or if this ` +
          "wallet has never had one, call `createStore` once",
      );
    }
    return this.checkChain(named, signal);
  }

  /** The store and each of its records name their chain, unless an earlier release wrote them. */
  async checkChain(named: string | undefined, signal: AbortSignal) {
    const genesis = await this.#genesisHash(signal);
    if (!named || named === genesis) return genesis;
    throw new WrongStore(`the store is of the chain with genesis ${named}, and not ${genesis}`);
  }

  /** A `paid` that names no chain may be another's, so this chain must know it. */
  async checkPaid(hash: Hex, signal: AbortSignal) {
    const call = { method: "kestrel_getTransactionStatus", params: [hash] };
    if (await this.connection.request(call, { signal })) return;
    throw new WrongStore(
      `the store has ${hash} as paid, but this chain lacks it: either the store is of another ` +
        "chain, or a restore has undone the payment",
    );
  }

  async #genesisHash(signal: AbortSignal) {
    const ask = (method: string, ...params: unknown[]) =>
      this.connection.request({ method, params }, { signal }) as Promise<Record<string, Hex>>;
    this.#genesis ??= (await ask("kestrel_checkHead")).genesis;
    // A node of an earlier release gives only the block, for which it may need the archive.
    return (this.#genesis ??= (await ask("eth_getHeaderByNumber", "0x0")).hash);
  }
}
