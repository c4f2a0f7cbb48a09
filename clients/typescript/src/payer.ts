// Makes each payment once, by the caller's ID for it, through crashes and beside other processes.
//
// A payment's records are a list that only grows: its signed attempts, and then its verdict. Each is
// saved before it is acted on, and an attempt is added only once the last one can never run.

import type { Connection } from "./connection.ts";
import { ACCEPT_WITHIN_MS, type Settlement, type Settling, acceptBefore } from "./deadlines.ts";
import { type Hex, KestrelError } from "./errors.ts";
import { paymentId } from "./sends.ts";

/** One call of `pay` settles at most this many attempts that it has signed or found. */
const MOST_ATTEMPTS = 8;

/** These are no fault of the payment's, so it is signed again. */
const PASSING = (
  "earlier_transaction_refused nonce_gap nonce_used nonce_too_low deferred_too_long place_lost " +
  "too_heavy_to_rebuild underpriced"
).split(" ");

/** Durable records that never change. Every process that pays from a wallet must use the same. */
export interface Store {
  get(key: string): Promise<string | undefined>;
  /** Saves `value` unless the key has one, atomically. Gives the key's value once that is durable. */
  add(key: string, value: string): Promise<string>;
}

export interface Payment {
  to: Hex;
  value?: bigint;
  data?: Hex;
}

export interface Unsigned extends Required<Payment> {
  type: "eip1559";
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
type Verdict = { hash: Hex; blockNumber?: string; reason?: string };
type Saved = { terms: Terms } & ({ signed: Hex } | Verdict);

export class Payer {
  /** Each payment is accepted before the next takes a nonce. */
  #turn: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly connection: Connection,
    private readonly account: Account,
    private readonly store: Store,
  ) {}

  /**
   * Makes the payment, unless it has been made. After `unknown`, or any error, call it again with the
   * same ID. The other two verdicts are for good, so an ID that is `not paid` never pays.
   *
   * @throws {NodeError} if its estimate fails. Nothing of it can then run until the next call.
   * @throws {IdReused} if the ID was given for another payment.
   */
  async pay(id: string, payment: Payment, options: Settling = {}): Promise<Settlement> {
    if (typeof id !== "string" || !id) throw new TypeError("a payment's ID must be some text");
    const terms = termsOf(this.account.address, payment);
    const key = (place: number) => `${place} ${id}`;
    const read = (record: string): Saved => {
      const saved: Saved = JSON.parse(record);
      const isSame = Object.entries(terms).every(([k, it]) => saved.terms[k as keyof Terms] === it);
      if (!isSame) throw new IdReused(id);
      return saved;
    };
    let place = 0;
    let record: string | undefined;
    for (let next; (next = await this.store.get(key(place))); place++) record = next;
    let wasFound = record !== undefined;
    let saved = read(record ?? (await this.#attempt(key(place++), terms, options.signal)));
    for (let attempts = 1; "signed" in saved; attempts++) {
      // Another process may send the same attempt, so no rejection counts unless it lasts.
      const end = await this.connection.settle(saved.signed, { ...options, isResumed: true });
      if (end.verdict === "unknown") return end;
      const { hash } = end;
      // One that was found may have expired only because its process had crashed.
      const isPassing =
        end.verdict === "not paid" &&
        (PASSING.includes(end.reason) || (end.reason === "expired" && wasFound));
      if (isPassing && attempts === MOST_ATTEMPTS) {
        return { hash, verdict: "unknown", cause: new Error(`its last attempt got ${end.reason}`) };
      }
      const why = end.verdict === "paid" ? { blockNumber: `${end.blockNumber}` } : end;
      record = isPassing
        ? await this.#attempt(key(place++), terms, options.signal)
        : await this.store.add(key(place++), JSON.stringify({ terms, hash, ...why }));
      [saved, wasFound] = [read(record), false];
    }
    const { hash, blockNumber, reason } = saved;
    return reason === undefined
      ? { hash, verdict: "paid", blockNumber: BigInt(blockNumber!) }
      : { hash, verdict: "not paid", reason };
  }

  /** Signs, saves and sends a new attempt, unless the key has a record. Gives the key's record. */
  #attempt(key: string, terms: Terms, signal?: AbortSignal): Promise<string> {
    const attempt = this.#turn.then(async () => {
      const other = await this.store.get(key);
      if (other) return other;
      const signed = await this.#sign(terms, signal);
      const own = JSON.stringify({ terms, signed });
      const record = await this.store.add(key, own);
      // `settle` repeats this, and judges any error.
      if (record === own) await this.connection.deliver(signed, { signal }).catch(() => {});
      return record;
    });
    this.#turn = attempt.catch(() => {});
    return attempt;
  }

  async #sign(terms: Terms, signal?: AbortSignal) {
    const accessList = [...paymentId(), ...acceptBefore(Date.now() + ACCEPT_WITHIN_MS)];
    const fill = { method: "eth_fillTransaction", params: [{ ...terms, accessList }] };
    const { tx } = (await this.connection.request(fill, { signal })) as { tx: Record<string, Hex> };
    return this.account.signTransaction({
      type: "eip1559",
      to: terms.to,
      value: BigInt(terms.value),
      data: terms.data,
      accessList,
      chainId: Number(tx.chainId),
      nonce: Number(tx.nonce),
      gas: BigInt(tx.gas),
      maxFeePerGas: BigInt(tx.maxFeePerGas),
      maxPriorityFeePerGas: BigInt(tx.maxPriorityFeePerGas),
    });
  }
}

function termsOf(from: Hex, { to, value = 0n, data = "0x", ...rest }: Payment): Terms {
  const [other] = Object.keys(rest);
  if (other) throw new TypeError(`a payment has only to, value and data, and no ${other}`);
  if (typeof value !== "bigint" || value < 0n) throw new TypeError("value must be a bigint of wei");
  const lower = (it: Hex) => it.toLowerCase() as Hex;
  return { from: lower(from), to: lower(to), value: `0x${value.toString(16)}`, data: lower(data) };
}
