// Makes each payment once, by the caller's ID for it, through crashes and beside other processes.
//
// A payment's records are a list that only grows: its signed attempts, and then its verdict. Each is
// saved before it is acted on, and an attempt is added only once the last one can never run.

import { keccak_256 } from "@noble/hashes/sha3";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils";
import type { Connection } from "./connection.ts";
import {
  ACCEPT_WITHIN_MS,
  type NotPaid,
  type Paid,
  type Unknown,
  acceptBefore,
} from "./deadlines.ts";
import { Code, type Hex, KestrelError, NodeError } from "./errors.ts";
import { Nonces, type Store, StoreIsBehind } from "./nonces.ts";
import { PASSING, type Reason } from "./reasons.ts";
import { hashOf, paymentId } from "./sends.ts";
import { type Limited, unlessAborted, within } from "./waits.ts";

/** One call of `pay` settles at most this many attempts that it has signed or found. */
const MOST_ATTEMPTS = 8;
const REFERENCE_BYTES = 140;

export interface Payment {
  to: Hex;
  value?: bigint;
  data?: Hex;
  /** Text for the payee, such as an invoice's number. It is sent after any `data`. */
  reference?: string;
}

export interface Paying extends Limited {
  /** How soon the chain must accept each attempt. The default is 60,000. */
  acceptWithinMs?: number;
  /** Signs it again if it expires, for a payment that nobody is waiting at a till for. */
  renewsExpired?: boolean;
  /** With a higher estimate it is not paid, so that a payee's code cannot run up the fee. */
  mostGas?: bigint;
}

/** A payment that was never signed has no `hash`. */
export type Verdict = ({ hash: Hex } & Paid) | ({ hash?: Hex } & (NotPaid | Unknown));

export interface Unsigned {
  type: "eip1559";
  to: Hex;
  value: bigint;
  data: Hex;
  chainId: number;
  nonce: number;
  gas: bigint;
  maxFeePerGas: bigint;
  maxPriorityFeePerGas: bigint;
  accessList: { address: Hex; storageKeys: Hex[] }[];
}

/** A local account of viem's is one. `accountOf` makes one from a wallet of ethers'. */
export interface Account {
  address: Hex;
  signTransaction(transaction: Unsigned): Promise<Hex>;
}

export class IdReused extends KestrelError {
  override name = "IdReused";

  constructor(readonly id: string) {
    super(`the ID ${JSON.stringify(id)} is that of a payment with other terms`);
  }
}

type Terms = Record<"from" | "to" | "value" | "data", Hex>;
type Attempt = { signed: Hex; tip: string };
type Ending = { hash?: Hex; blockNumber?: string; reason?: Reason; rejection?: Reason };
type Saved = { terms: Terms } & (Attempt | Ending);

/** One call of `pay`. */
interface Order extends Paying {
  id: string;
  terms: Terms;
  signal: AbortSignal;
  /** That of the last attempt. */
  hash?: Hex;
}

export class Payer {
  /** Each payment is accepted before the next takes a nonce. */
  #turn: Promise<unknown> = Promise.resolve();
  /** A sender's price floor is a price that it has used. */
  #highestTip = 0n;
  readonly #nonces?: Nonces;

  /**
   * `firstNonce` is the wallet's nonce when the store was made, if nothing else signs with its key.
   * The payer then throws `StoreIsBehind`, where an old copy of the store would pay again. Start on a
   * copy only once the last payer's attempts can no longer be accepted or queued, since none shows.
   */
  constructor(
    private readonly connection: Connection,
    private readonly account: Account,
    private readonly store: Store,
    { firstNonce }: { firstNonce?: number } = {},
  ) {
    if (firstNonce !== undefined) this.#nonces = new Nonces(store, account.address, firstNonce);
  }

  /**
   * Makes the payment, unless it has been made. After `unknown`, call it again with the same ID. The
   * other two verdicts are for good, so an ID that is `not paid` never pays.
   *
   * It throws only for a bad argument, or an error of the store or the account. That is as `unknown`.
   *
   * @throws {IdReused} if the ID was given for another payment.
   */
  async pay(id: string, payment: Payment, options: Paying = {}): Promise<Verdict> {
    if (typeof id !== "string" || !id) throw new TypeError("a payment's ID must be some text");
    const terms = termsOf(this.account.address, payment);
    return within(options, async (signal) => {
      const order: Order = { ...options, id, terms, signal };
      try {
        return await this.#pay(order);
      } catch (error) {
        const isTheCallers = error instanceof IdReused || error instanceof StoreIsBehind;
        const isOfTheChain = error instanceof KestrelError && !isTheCallers;
        if (!isOfTheChain && !(signal.aborted && error === signal.reason)) throw error;
        const cause = error instanceof Error ? error : new Error(`${error}`);
        return { hash: order.hash, verdict: "unknown", cause };
      }
    });
  }

  async #pay(order: Order): Promise<Verdict> {
    const { id, terms, signal } = order;
    const key = (place: number) => `${place} ${id}`;
    let place = 0;
    let record: string | undefined;
    for (let next; (next = await unlessAborted(this.store.get(key(place)), signal)); place++) {
      record = next;
    }
    let saved = read(order, record ?? (await this.#attempt(key(place++), order)));
    for (let attempts = 1; "signed" in saved; attempts++) {
      // Another process may send the same attempt, so no rejection counts unless it lasts.
      const settling = { signal, timeoutMs: Infinity, isResumed: true };
      const end = await this.connection.settle(saved.signed, settling);
      order.hash = end.hash;
      if (end.verdict === "unknown") return end;
      const reason = end.verdict === "paid" ? undefined : (end.rejection ?? end.reason);
      const hasExpired = end.verdict === "not paid" && end.reason === "expired";
      if (PASSING.has(reason) || (hasExpired && order.renewsExpired)) {
        if (attempts === MOST_ATTEMPTS) throw new KestrelError(`its last attempt got ${reason}`);
        const outbid = reason === "price_floor" ? BigInt(saved.tip) : undefined;
        record = await this.#attempt(key(place++), order, outbid);
      } else {
        const why = end.verdict === "paid" ? { ...end, blockNumber: `${end.blockNumber}` } : end;
        const adding = this.store.add(key(place++), JSON.stringify({ terms, ...why }));
        record = await unlessAborted(adding, signal);
      }
      saved = read(order, record);
    }
    const { hash, blockNumber, reason, rejection } = saved;
    return reason === undefined
      ? { hash: hash!, verdict: "paid", blockNumber: BigInt(blockNumber!) }
      : { hash, verdict: "not paid", reason, rejection };
  }

  /** Signs, saves and sends a new attempt, unless the key has a record. Gives the key's record. */
  #attempt(key: string, order: Order, outbid?: bigint): Promise<string> {
    const { terms, signal } = order;
    const attempt = this.#turn.then(async () => {
      signal.throwIfAborted();
      const other = await unlessAborted(this.store.get(key), signal);
      if (other) return other;
      const made = await this.#sign(order, outbid);
      if ("signed" in made) order.hash = hashOf(made.signed);
      const own = JSON.stringify({ terms, ...made });
      const record = await unlessAborted(this.store.add(key, own), signal);
      if (record === own && "signed" in made) {
        // `settle` repeats this, and judges any error.
        await this.connection.deliver(made.signed, { signal }).catch(() => {});
      }
      return record;
    });
    this.#turn = attempt.catch(() => {});
    return unlessAborted(attempt, signal);
  }

  /** A payment whose estimate fails ends there. */
  async #sign(order: Order, outbid?: bigint): Promise<Attempt | Ending> {
    const { terms, signal, acceptWithinMs = ACCEPT_WITHIN_MS } = order;
    const entries = () => [...paymentId(), ...acceptBefore(Date.now() + acceptWithinMs)];
    const ask = (method: string, ...params: unknown[]) =>
      this.connection.request({ method, params }, { signal });
    const statusOf = (hash: string) => ask("kestrel_getTransactionStatus", hash);
    const check = (nonce: unknown) =>
      this.#nonces && unlessAborted(this.#nonces.check(Number(nonce), statusOf), signal);
    let tx: Record<string, Hex>;
    try {
      const filling = ask("eth_fillTransaction", { ...terms, accessList: entries() });
      ({ tx } = (await filling) as { tx: typeof tx });
    } catch (error) {
      const reason = error instanceof NodeError ? faultIn(error) : undefined;
      if (!reason) throw error;
      // It may fail only because it has been made.
      if (this.#nonces) await check(await ask("eth_getTransactionCount", terms.from, "pending"));
      return { reason };
    }
    await check(tx.nonce);
    if (BigInt(tx.gas) > (order.mostGas ?? Infinity)) return { reason: "estimate_failed" };
    const suggested = BigInt(tx.maxPriorityFeePerGas);
    const tip = outbid === undefined ? suggested : max(suggested, outbid, this.#highestTip) + 1n;
    this.#highestTip = max(this.#highestTip, tip);
    const signing = this.account.signTransaction({
      type: "eip1559",
      to: terms.to,
      value: BigInt(terms.value),
      data: terms.data,
      // The fill may have waited for longer than an attempt lasts.
      accessList: entries(),
      chainId: Number(tx.chainId),
      nonce: Number(tx.nonce),
      gas: BigInt(tx.gas),
      maxFeePerGas: BigInt(tx.maxFeePerGas) + tip - suggested,
      maxPriorityFeePerGas: tip,
    });
    const signed = await unlessAborted(signing, signal);
    if (this.#nonces)
      await unlessAborted(this.#nonces.save(Number(tx.nonce), hashOf(signed)), signal);
    return { signed, tip: `${tip}` };
  }
}

const max = (...numbers: bigint[]) => numbers.reduce((a, b) => (a > b ? a : b));

/** What a failed estimate shows to be wrong with the payment itself. */
function faultIn({ code, reason, message }: NodeError): Reason | undefined {
  if (code === Code.reverted) return "reverted";
  if (reason === "forbidden") return reason;
  if (code !== Code.failed || PASSING.has(reason)) return undefined;
  // Ethereum's words, which the API documents.
  const isShort = message.startsWith("insufficient funds");
  return reason ?? (isShort ? "insufficient_funds" : "estimate_failed");
}

function read({ id, terms }: Order, record: string) {
  const saved: Saved = JSON.parse(record);
  const isSame = Object.entries(terms).every(([k, it]) => saved.terms[k as keyof Terms] === it);
  if (!isSame) throw new IdReused(id);
  return saved;
}

/** By EIP-55, an address in mixed case has a capital wherever its hash has a high digit. */
function isMistyped(digits: string) {
  const [lower, upper] = [digits.toLowerCase(), digits.toUpperCase()];
  if (digits === lower || digits === upper) return false;
  const hash = bytesToHex(keccak_256(utf8ToBytes(lower)));
  return [...digits].some((digit, at) => digit !== (hash[at] >= "8" ? upper : lower)[at]);
}

function termsOf(from: Hex, payment: Payment): Terms {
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
