// Makes and renews the token with which a private chain knows who asks.

import { keccak_256 } from "@noble/hashes/sha3";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils";
import type { Hex } from "./errors.ts";
import { unlessAborted } from "./waits.ts";

export const TOKEN_HEADER = "x-authorization-token";
const DOMAIN = utf8ToBytes("TempoZoneRPC".padEnd(32, "\0"));
/** A node takes no token from its future, so this allows for a wallet's clock that is fast. */
const BACKDATED_S = 600;
export const LONGEST_TOKEN_LIFE_MS = 23 * 3_600_000;

/** A local account of viem's is one. `accountOf` makes one from a wallet of ethers'. */
export interface Viewer {
  /** Gives the 65 bytes of a signature of the bare hash. */
  sign(parameters: { hash: Hex }): Promise<Hex>;
}

export class Tokens {
  #held?: { token: Promise<string>; text?: string; renewAt: number };

  constructor(
    private readonly viewer: Viewer,
    private readonly lifeMs: number,
  ) {}

  /** One with at least half of its life left. Calls at the same time share a signature. */
  current(chainId: number, signal?: AbortSignal) {
    if (!this.#held || Date.now() >= this.#held.renewAt) {
      const held = { token: this.#sign(chainId), renewAt: Date.now() + this.lifeMs / 2 };
      held.token.then((text) => Object.assign(held, { text })).catch(() => {});
      this.#held = held;
    }
    const held = this.#held;
    // A signer that has failed or hangs is asked again by the next call.
    return unlessAborted(held.token, signal).catch((error) => {
      if (this.#held === held && !held.text) this.#held = undefined;
      throw error;
    });
  }

  /** A node has refused it, as it does once the wallet's clock has been corrected. */
  drop(token: string) {
    if (this.#held?.text === token) this.#held = undefined;
  }

  async #sign(chainId: number) {
    const nowS = Math.floor(Date.now() / 1000);
    const numbers = [chainId, nowS - BACKDATED_S, Math.ceil((Date.now() + this.lifeMs) / 1000)];
    // The version and the zone are 0.
    const fields = "00".repeat(5) + numbers.map((it) => it.toString(16).padStart(16, "0")).join("");
    const hash = bytesToHex(keccak_256(concatBytes(DOMAIN, hexToBytes(fields))));
    return (await this.viewer.sign({ hash: `0x${hash}` })).slice(2) + fields;
  }
}
