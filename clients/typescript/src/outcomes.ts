// Waits until a transaction is final.

import type { Endpoints } from "./endpoints.ts";
import { type Hex, NoAnswer, NotAccepted } from "./errors.ts";
import type { RefusalReason } from "./reasons.ts";
import { sleep } from "./waits.ts";

/** The pause between two calls for a receipt. At `/wallet` the node holds each call instead. */
export const POLL_MS = 500;

/** How a transaction ended. It never changes, unless the chain has a recovery. */
export type Outcome = { hash: Hex; blockNumber: bigint } & (
  { status: "success" | "reverted" } | { status: "refused"; reason: RefusalReason }
);

interface Receipt {
  status: Hex;
  blockNumber: Hex;
  refusalReason?: RefusalReason;
}

/** A receipt is final, so only a stale `null` could mislead. */
export const isReceipt = (result: unknown) => Boolean(result);

export const receiptOf = (endpoints: Endpoints, hash: Hex, signal?: AbortSignal) =>
  endpoints.ask<Receipt | null>({
    method: "eth_getTransactionReceipt",
    params: [hash],
    signal,
    mayBeStale: isReceipt,
  });

export async function outcome(
  endpoints: Endpoints,
  hash: Hex,
  signal?: AbortSignal,
): Promise<Outcome> {
  // An accepted transaction always ends, unless a recovery loses it.
  let acceptedUnder: number | undefined;
  for (; ; await sleep(POLL_MS, signal)) {
    try {
      const { result: receipt, recovery } = await receiptOf(endpoints, hash, signal);
      if (receipt) {
        const end = { hash, blockNumber: BigInt(receipt.blockNumber) };
        if (receipt.refusalReason)
          return { ...end, status: "refused", reason: receipt.refusalReason };
        return { ...end, status: Number(receipt.status) ? "success" : "reverted" };
      }
      if (recovery === acceptedUnder) continue;
      const status = { method: "kestrel_getTransactionStatus", params: [hash], signal };
      if (!(await endpoints.ask(status)).result) throw new NotAccepted(hash);
      acceptedUnder = recovery;
    } catch (error) {
      if (!(error instanceof NoAnswer)) throw error;
    }
  }
}
