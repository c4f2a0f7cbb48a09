// Follows the payments that a wallet or a bank receives.

import type { Endpoints } from "./endpoints.ts";
import type { Hex } from "./errors.ts";
import { POLL_MS } from "./outcomes.ts";
import { sleep } from "./waits.ts";

const PAGE = 1_000;
/** A cursor that is older than all that a node keeps is of no use, so an idle stream gives new ones. */
const IDLE_MS = 60_000;

export type Payee = ({ address: Hex } | { bank: Hex }) & {
  /** Goes on after the batch that had this. */
  cursor?: string;
  /** Leaves out earlier blocks. By default it starts at the oldest that the node keeps. */
  fromBlock?: bigint;
  /** Any contract can log a transfer, so only these count, besides the coin. */
  tokens?: readonly Hex[];
};

/** A final payment. */
export interface Received {
  transactionHash: Hex;
  blockNumber: bigint;
  /** In Unix seconds. */
  blockTimestamp: bigint;
  from: Hex;
  to: Hex;
  amount: bigint;
  token?: Hex;
  /** The payer's own text. */
  reference?: string;
  depositId?: Hex;
}

/** Save both in one transaction, and each payment is booked once. */
export interface Batch {
  payments: Received[];
  cursor: string;
}

type Numbers = "blockNumber" | "blockTimestamp" | "amount";

interface Page {
  transfers: (Omit<Received, Numbers> & Record<Numbers, Hex>)[];
  cursor: string | null;
  endCursor: string;
}

export async function* incoming(
  endpoints: Endpoints,
  { tokens = [], fromBlock, ...payee }: Payee,
  signal?: AbortSignal,
): AsyncGenerator<Batch, never> {
  const counted = new Set([undefined, ...tokens.map((token) => token.toLowerCase())]);
  const start = fromBlock === undefined ? {} : { fromBlock: `0x${fromBlock.toString(16)}` };
  const query = { ...payee, ...start, direction: "in", limit: PAGE };
  for (let givenAt = -Infinity; ;) {
    // An old page is only shorter.
    const call = { method: "kestrel_getTransfers", params: [query], signal, mayBeStale: Boolean };
    const { result: page } = await endpoints.ask<Page>(call);
    const payments = page.transfers
      .filter(({ token }) => counted.has(token?.toLowerCase()))
      .map((it) => ({
        ...it,
        blockNumber: BigInt(it.blockNumber),
        blockTimestamp: BigInt(it.blockTimestamp),
        amount: BigInt(it.amount),
      }));
    query.cursor = page.endCursor;
    if (payments.length > 0 || performance.now() - givenAt >= IDLE_MS) {
      givenAt = performance.now();
      yield { payments, cursor: page.endCursor };
    }
    if (!page.cursor) await sleep(POLL_MS, signal);
  }
}
