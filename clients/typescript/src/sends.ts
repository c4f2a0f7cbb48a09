// Sends signed bytes, and reports each accepted transaction to at most one caller.

import { keccak_256 } from "@noble/hashes/sha3";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils";
import type { Answer, Call, Endpoints } from "./endpoints.ts";
import { AlreadyAccepted, Code, type Hex, InDoubt, NoAnswer, NodeError } from "./errors.ts";
import { POLL_MS, receiptOf } from "./outcomes.ts";
import { LASTING } from "./reasons.ts";
import { RecentHashes } from "./recent.ts";
import { sleep, within } from "./waits.ts";

/** The node's default and its limit for the wait of a synchronous send. */
const SYNC_MS = { usual: 8_000, longest: 55_000 };

export const randomHex = (bytes: number): Hex => `0x${bytesToHex(randomBytes(bytes))}`;

export function hashOf(signed: unknown): Hex {
  if (typeof signed !== "string" || !/^0x[\da-f]+$/i.test(signed) || signed.length % 2) {
    const message = "invalid transaction: it must be 0x and an even number of hex digits";
    throw new NodeError({ code: Code.badParameter, message });
  }
  return `0x${bytesToHex(keccak_256(hexToBytes(signed.slice(2))))}`;
}

/** Whether the answer says that an earlier copy of the same bytes was accepted. */
const isOfACopy = ({ error }: Answer) =>
  error?.code === Code.doubtOrRepeat ||
  (error?.code === Code.rejected && error.reason === "refused");

export class Sends {
  readonly #reported = new RecentHashes();
  /** A copy of each may still reach a node, and pass there. */
  readonly #unanswered = new RecentHashes();

  constructor(private readonly endpoints: Endpoints) {}

  /** The caller vouches that these bytes are one payment, so it does not matter who sent them. */
  async deliver(signed: Hex, signal?: AbortSignal) {
    const call = { method: "eth_sendRawTransaction", params: [signed], signal };
    const [hash, answer] = await this.#exchange(call, signed);
    if (answer.error && !isOfACopy(answer)) throw answer.error;
    this.#reported.add(hash);
    return hash;
  }

  /** Makes one attempt, and gives the node's error unless the bytes are accepted. */
  async tryOnce(signed: Hex, signal: AbortSignal) {
    const call = { method: "eth_sendRawTransaction", params: [signed], signal, isOnce: true };
    const hash = hashOf(signed);
    const answer = await this.#send(call, hash);
    if (answer.error && !isOfACopy(answer)) return answer.error;
    this.#reported.add(hash);
  }

  /** `eth_sendRawTransaction` */
  async send(call: Call, signed: Hex) {
    return (await this.#sendAsNew(call, signed))[0];
  }

  /** `eth_sendRawTransactionSync`. A resend gets no receipt, so it waits for that itself. */
  async sendAndWait(call: Call, signed: Hex, timeout?: unknown) {
    const heldMs = Math.min(Math.ceil(Number(timeout)) || SYNC_MS.usual, SYNC_MS.longest);
    const [hash, answer] = await this.#sendAsNew({ ...call, heldMs }, signed);
    if (!answer.error) return answer.result;
    if (answer.error.code === Code.notFinalYet) throw answer.error;
    const waiting = within({ signal: call.signal, timeoutMs: heldMs }, async (signal) => {
      for (; ; await sleep(POLL_MS, signal)) {
        const { result } = await receiptOf(this.endpoints, hash, signal);
        if (result) return result;
      }
    });
    // Whatever ends the wait, the caller must hear that the transaction is accepted.
    const receipt = await waiting.catch(() => undefined);
    if (receipt) return receipt;
    const message = `${hash} is accepted, but not final yet; do not pay again, but wait for it`;
    throw new NodeError({ code: Code.notFinalYet, message, data: hash });
  }

  /** Returns only if this call is what had the bytes accepted, as far as any client can tell. */
  async #sendAsNew(call: Call, signed: Hex) {
    const [hash, answer] = await this.#exchange(call, signed);
    const { error, mayHaveRun } = answer;
    const isOwn = isOfACopy(answer) ? mayHaveRun : !error || error.code === Code.notFinalYet;
    if (isOwn && this.#reported.add(hash)) return [hash, answer] as const;
    throw error && error.code !== Code.doubtOrRepeat && error.code !== Code.notFinalYet
      ? error
      : new AlreadyAccepted(hash);
  }

  #send(call: Call, hash: Hex) {
    const onUnanswered = () => this.#unanswered.add(hash);
    return this.endpoints.exchange({ ...call, mayBeStale: () => true, onUnanswered });
  }

  async #exchange(call: Call, signed: Hex) {
    const hash = hashOf(signed);
    call.signal?.throwIfAborted();
    try {
      const answer = await this.#send(call, hash);
      const { error, mayHaveRun } = answer;
      const verdicts: number[] = [Code.rejected, Code.doubtOrRepeat, Code.notFinalYet];
      // Any other error is about this attempt alone.
      if (error && mayHaveRun && !verdicts.includes(error.code)) throw new NoAnswer(error.message);
      const mayPassLater = error?.code === Code.rejected && !LASTING.has(error.reason);
      if (mayPassLater && this.#unanswered.has(hash)) throw error;
      return [hash, answer] as const;
    } catch (cause) {
      throw new InDoubt(hash, signed, cause instanceof Error ? cause : new Error(`${cause}`));
    }
  }
}
