// Checks what a caller wants paid, and gives it the one form in which it is saved and compared.

import { keccak_256 } from "@noble/hashes/sha3";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils";
import type { Hex } from "./errors.ts";

const REFERENCE_BYTES = 140;

export interface Payment {
  to: Hex;
  value?: bigint;
  data?: Hex;
  /** Text for the payee, such as an invoice's number. It is sent after any `data`. */
  reference?: string;
}

export type Terms = Record<"from" | "to" | "value" | "data", Hex>;

/** By EIP-55, an address in mixed case has a capital wherever its hash has a high digit. */
function isMistyped(digits: string) {
  const [lower, upper] = [digits.toLowerCase(), digits.toUpperCase()];
  if (digits === lower || digits === upper) return false;
  const hash = bytesToHex(keccak_256(utf8ToBytes(lower)));
  return [...digits].some((digit, at) => digit !== (hash[at] >= "8" ? upper : lower)[at]);
}

export function termsOf(from: Hex, payment: Payment): Terms {
  const { to, value = 0n, data = "0x", reference = "", ...rest } = payment;
  const [other] = Object.keys(rest);
  if (other) throw new TypeError(`a payment has only to, value, data and reference: no ${other}`);
  if (typeof value !== "bigint" || value < 0n || value >> 256n) {
    throw new TypeError("value must be a bigint of wei");
  }
  if (!/^0x[\da-fA-F]{40}$/.test(to)) throw new TypeError("to must be an address");
  if (isMistyped(to.slice(2))) throw new TypeError(`to has a wrong checksum: check ${to}`);
  if (!/^0x([\da-fA-F]{2})*$/.test(data)) throw new TypeError("data must be 0x and bytes in hex");
  const text = utf8ToBytes(reference);
  if (text.length > REFERENCE_BYTES || /[\p{Cc}\p{Cs}]/u.test(reference)) {
    throw new TypeError(`a reference has up to ${REFERENCE_BYTES} bytes, and no control character`);
  }
  const lower = (it: string) => it.toLowerCase() as Hex;
  const [amount, input] = [`0x${value.toString(16)}`, data + bytesToHex(text)];
  return { from: lower(from), to: lower(to), value: lower(amount), data: lower(input) };
}
