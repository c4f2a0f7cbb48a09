// Gives a payment a definite end: a signed limit on its acceptance, and a wait for its fate.

import type { Endpoints } from "./endpoints.ts";
import { Code, type Hex, InDoubt, KestrelError, NoAnswer, NodeError } from "./errors.ts";
import { POLL_MS } from "./outcomes.ts";
import type { Reason } from "./reasons.ts";
import { type Sends, hashOf } from "./sends.ts";
import { type Limited, sleep } from "./waits.ts";

const PREFIX = `0xacce97ed${"0".repeat(20)}` as const;
/** It leaves room for a wallet's clock that is slow, and for several attempts. */
export const ACCEPT_WITHIN_MS = 60_000;
/** What `acceptBefore` adds to a transaction's gas. An estimate includes it. */
export const ACCEPT_BEFORE_GAS = 2_400n;

interface Entry {
  address: string;
  storageKeys: readonly string[];
}

/** An access list with which a transaction never runs, unless it is accepted before this Unix time. */
export function acceptBefore(ms: number): { address: Hex; storageKeys: Hex[] }[] {
  if (!(Number.isInteger(ms) && ms >= 0 && ms < 2 ** 48)) {
    throw new RangeError("acceptBefore takes a whole number of Unix milliseconds");
  }
  return [{ address: `${PREFIX}${ms.toString(16).padStart(12, "0")}`, storageKeys: [] }];
}

/** What to add to a transaction with this access list, and to its gas. A limit of its own stays. */
export function missingLimit(accessList: readonly Entry[], isLegacy: boolean, withinMs: number) {
  if (isLegacy) throw new TypeError("a legacy transaction has no access list for `acceptBefore`");
  const isLimit = ({ address, storageKeys }: Entry) =>
    address.toLowerCase().startsWith(PREFIX) && storageKeys.length === 0;
  if (accessList.some(isLimit)) return { entries: [], gas: 0n };
  return { entries: acceptBefore(Date.now() + withinMs), gas: ACCEPT_BEFORE_GAS };
}

export interface Paid {
  verdict: "paid";
  blockNumber: bigint;
}

export interface NotPaid {
  verdict: "not paid";
  reason: Reason;
  /** Why nodes turned it away, if they did so until it had expired. */
  rejection?: Reason;
}

export interface Unknown {
  verdict: "unknown";
  cause: Error;
}

/** After `unknown`, settle the same bytes again. The other two are for good. */
export type Settlement = { hash: Hex } & (Paid | NotPaid | Unknown);

export interface Settling extends Limited {
  /** Whether another connection may have sent these bytes, as before a crash. */
  isResumed?: boolean;
}

interface Status {
  status: string;
  result?: string;
  reason?: Reason;
  blockNumber?: Hex;
}

export async function settle(
  endpoints: Endpoints,
  sends: Sends,
  signed: Hex,
  signal: AbortSignal,
  isResumed = false,
): Promise<Settlement> {
  const hash = hashOf(signed);
  if (isResumed) sends.noteUnanswered(hash);
  const poll = { method: "kestrel_getTransactionStatus", params: [hash], mayBeStale: Boolean };
  let cause = new Error(`${hash} is not final yet`);
  let isAccepted = false;
  let rejection: Reason | undefined;
  for (; !signal.aborted; await sleep(POLL_MS, signal).catch(() => {})) {
    try {
      if (!isAccepted) await sends.deliver(signed, signal);
      isAccepted = true;
      const { result } = await endpoints.ask<Status | null>({ ...poll, signal });
      // A recovery can lose it.
      if (!result) isAccepted = false;
      const settlement = result && settlementOf(hash, result);
      if (settlement) return settlement;
    } catch (error) {
      if (error instanceof NodeError && error.code === Code.rejected && !isAccepted) {
        const reason = error.reason ?? "invalid_transaction";
        const why = reason === "expired" && rejection ? { reason, rejection } : { reason };
        return { hash, verdict: "not paid", ...why };
      }
      if (error instanceof InDoubt && error.cause instanceof NodeError) {
        rejection = error.cause.reason;
      }
      if (!signal.aborted && !(error instanceof KestrelError)) throw error;
      if (error instanceof KestrelError) cause = error;
      if (!(error instanceof InDoubt || error instanceof NoAnswer)) break;
    }
  }
  return { hash, verdict: "unknown", cause };
}

function settlementOf(hash: Hex, status: Status): Settlement | undefined {
  switch (status.status) {
    case "finalized":
      if (status.result !== "success") return { hash, verdict: "not paid", reason: "reverted" };
      return { hash, verdict: "paid", blockNumber: BigInt(status.blockNumber!) };
    case "refused":
    case "expired":
      return { hash, verdict: "not paid", reason: status.reason ?? "expired" };
  }
}
