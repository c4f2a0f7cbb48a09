import type { Hex } from "./errors.ts";

const REMEMBERED = 65_536;

/** The latest hashes that were added, each with the value that it had first. */
export class RecentHashes<T = void> {
  /** Oldest first. */
  readonly #values = new Map<Hex, T>();

  has = (hash: Hex) => this.#values.has(hash);
  get = (hash: Hex) => this.#values.get(hash);

  /** Gives whether it is new. */
  add(hash: Hex, value: T) {
    if (this.has(hash)) return false;
    this.#values.set(hash, value);
    if (this.#values.size > REMEMBERED) this.#values.delete(this.#values.keys().next().value!);
    return true;
  }
}
