// The entries of an access list that give a payment bytes of its own, and a definite end.

import type { Hex } from "./errors.ts";
import { randomHex } from "./sends.ts";

const LIMIT_PREFIX = `0xacce97ed${"0".repeat(20)}` as const;
const ID_ADDRESS = `0x${"0".repeat(40)}` as const;
const LIMIT_GAS = 2_400n;
/** It leaves room for a wallet's clock that is slow, and for several attempts. */
export const ACCEPT_WITHIN_MS = 60_000;
/** What `paymentId` adds to a transaction's gas. An estimate includes it. */
export const PAYMENT_ID_GAS = 4_300n;
/** The same for `acceptBefore`. */
export const ACCEPT_BEFORE_GAS = LIMIT_GAS + PAYMENT_ID_GAS;

type AccessList = { address: Hex; storageKeys: Hex[] }[];

interface Item {
  address: string;
  storageKeys: readonly string[];
}

/** An access list that makes a payment's bytes differ from those of every equal payment. */
export const paymentId = (): AccessList => [{ address: ID_ADDRESS, storageKeys: [randomHex(32)] }];

/**
 * An access list with which a transaction never runs, unless it is accepted before this Unix time.
 * It has a `paymentId` too, since two payments can be made in one millisecond.
 */
export const acceptBefore = (ms: number): AccessList => [...limit(ms), ...paymentId()];

function limit(ms: number): AccessList {
  if (!(Number.isInteger(ms) && ms >= 0 && ms < 2 ** 48)) {
    throw new RangeError("acceptBefore takes a whole number of Unix milliseconds");
  }
  return [{ address: `${LIMIT_PREFIX}${ms.toString(16).padStart(12, "0")}`, storageKeys: [] }];
}

/** The same entry in signed bytes: the address, and the start of a list that has a key. */
const SIGNED_ID = /^0x(?:..)*?940{40}(?:e1|f8..|f9....)a0/i;

export const hasPaymentId = (signed: string) => SIGNED_ID.test(signed);

/** What to add to a transaction with this access list, and to its gas. Its own limit or ID stays. */
export function missingEntries(own: readonly Item[], isLegacy: boolean, withinMs: number) {
  if (isLegacy) throw new TypeError("a legacy transaction has no access list for `acceptBefore`");
  const hasLimit = own.some(
    (it) => it.address.toLowerCase().startsWith(LIMIT_PREFIX) && it.storageKeys.length === 0,
  );
  const hasId = own.some((it) => it.address === ID_ADDRESS && it.storageKeys.length > 0);
  return {
    entries: [...(hasLimit ? [] : limit(Date.now() + withinMs)), ...(hasId ? [] : paymentId())],
    gas: (hasLimit ? 0n : LIMIT_GAS) + (hasId ? 0n : PAYMENT_ID_GAS),
  };
}
