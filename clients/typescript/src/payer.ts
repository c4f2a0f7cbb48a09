// Makes each payment once, by the caller's ID for it, through crashes and beside other processes.
// `machine.ts` decides what to do, and this does the parts that need the store or the account.

import type { Connection, Settling } from "./connection.ts";
import { ACCEPT_WITHIN_MS, acceptBefore } from "./entries.ts";
import { CallersError, Code, type Hex, KestrelError, NodeError } from "./errors.ts";
import { type Attempt, type Entry, type Event, type State, paying, settling } from "./machine.ts";
import { type Ask, type Look, Nonces, StoreIsBehind, moved } from "./nonces.ts";
import { POLL_MS } from "./outcomes.ts";
import { PASSING, type Reason } from "./reasons.ts";
import { hashOf } from "./sends.ts";
import { Owner, type Store } from "./store.ts";
import { type Payment, type Terms, termsOf } from "./terms.ts";
import type { Verdict } from "./verdicts.ts";
import { type Limited, sleep, unlessAborted, within } from "./waits.ts";

export interface Paying extends Omit<Settling, "isUnique"> {
  /** How soon the chain must accept each attempt. The default is 60,000. */
  acceptWithinMs?: number;
  /** Signs it again if it expires, for a payment that nobody is waiting at a till for. */
  renewsExpired?: boolean;
  /** With a higher estimate it is not paid, so that a payee's code cannot run up the fee. */
  mostGas?: bigint;
}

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

export class IdReused extends CallersError {
  override name = "IdReused";

  constructor(readonly id: string) {
    super(`the ID ${JSON.stringify(id)} is that of a payment with other terms`);
  }
}

/** One call of `pay`. */
interface Order extends Paying {
  id: string;
  terms: Terms;
  signal: AbortSignal;
  withinMs: number;
  /** See `Look`. */
  quietMs: number;
  genesis?: Hex;
  /** Whatever it hears is true under this recovery number, or a later one. */
  recovery?: number;
  /** It has this while it is its turn to take a nonce. */
  endTurn?: () => void;
}

/** What a record has besides its entry and its terms. */
interface Saved {
  genesis?: Hex;
  recovery?: number;
  quietMs?: number;
}

interface Filled {
  tx: Record<string, Hex>;
  gap?: string;
}

const ANY_GAS = "0x5208";

export class Payer {
  /** Each payment is accepted before the next takes a nonce. */
  #turn: Promise<unknown> = Promise.resolve();
  /** A sender's price floor is a price that it has used. */
  #highestTip = 0n;
  /** Whoever used another copy of the store had stopped by then. */
  #beganMs?: number;
  readonly #owner: Owner;
  readonly #nonces?: Nonces;

  /**
   * `firstNonce` is the wallet's nonce when the store was made, if nothing else signs with its key.
   * The payer then throws `StoreIsBehind`, where an old copy of the store would pay again. Stop the
   * last payer before you use a copy. One of its attempts may still be on its way, so until a payment is
   * final or `acceptWithinMs` has passed, a new payer makes one payment at most, and withholds `not paid`.
   */
  constructor(
    private readonly connection: Connection,
    private readonly account: Account,
    private readonly store: Store,
    { firstNonce }: { firstNonce?: number } = {},
  ) {
    this.#owner = new Owner(connection, store, account.address);
    if (firstNonce !== undefined) this.#nonces = new Nonces(store, account.address, firstNonce);
  }

  /**
   * Makes the store this wallet's, on this chain. Call it once, when you set the service up, and never
   * as it starts: an empty store in the place of a lost one would make every payment again.
   *
   * @throws {WrongStore} if that has been done.
   */
  createStore(options: Limited = {}): Promise<void> {
    return within(options, (signal) => unlessAborted(this.#owner.create(signal), signal));
  }

  /**
   * Makes the payment, unless it has been made. After `unknown`, call it again with the same ID. The
   * other two verdicts are for good, so an ID that is `not paid` never pays. Only a recovery can undo
   * `paid`, and a call after one tells whether it has.
   *
   * It throws only for a bad argument, or an error of the store or the account. That is as `unknown`.
   *
   * @throws {IdReused} if the ID was given for another payment.
   * @throws {WrongStore} if the store was not made for this wallet and this chain.
   */
  async pay(id: string, payment: Payment, options: Paying = {}): Promise<Verdict> {
    if (typeof id !== "string" || !id) throw new TypeError("a payment's ID must be some text");
    const terms = termsOf(this.account.address, payment);
    return within(options, async (signal) => {
      const withinMs = options.acceptWithinMs ?? ACCEPT_WITHIN_MS;
      const quietMs = (this.#beganMs ??= Date.now()) + withinMs;
      const order: Order = { ...options, id, terms, signal, withinMs, quietMs };
      const clerk = (state: State) => this.#perform(order, state);
      const first = paying(Boolean(options.renewsExpired));
      return this.connection.run(first, signal, clerk).finally(() => order.endTurn?.());
    });
  }

  async #perform(order: Order, state: State): Promise<Event | undefined> {
    const { id, terms, signal } = order;
    const { action, entry, place, outbid } = state;
    const inTime = <T>(work: Promise<T>) => unlessAborted(work, signal);
    const [key, nonces] = [`${place} ${id}`, this.#nonces];
    const stored = async (record?: string): Promise<Event> => {
      if (record == null) return { type: "stored", entry: null };
      const { genesis, quietMs, recovery = 0, ...entry } = parse(order, record);
      await inTime(this.#owner.checkChain(genesis, signal));
      if (!genesis && "blockNumber" in entry)
        await inTime(this.#owner.checkPaid(entry.hash!, signal));
      if (action === "read" && "blockNumber" in entry) {
        const isUndoable = Number(await this.#asker(order)("kestrel_getRecovery")) !== recovery;
        if (isUndoable) return { type: "stored", entry: await this.#settleAgain(order, key) };
      }
      if (quietMs && nonces)
        await whileWary(this.#outwaitUnseen(order, nonces, quietMs), nonces, signal);
      return { type: "stored", entry };
    };
    if (!state.fresh && !(action === "save" && "signed" in entry!)) order.endTurn?.();
    switch (action) {
      case "read":
        if (place === 0) order.genesis = await inTime(this.#owner.check(signal));
        order.recovery ??= this.connection.recovery;
        return stored(await inTime(this.store.get(key)));
      case "sign": {
        await this.#takeTurn(order);
        const later = nonces && (await inTime(this.store.get(moved(key, 1))));
        const other = await inTime(this.store.get(key));
        if (other != null) return stored(other);
        if (later) throw new StoreIsBehind();
        const tip = outbid === undefined ? undefined : BigInt(outbid);
        return { type: "signed", entry: await this.#sign(order, key, tip) };
      }
      case "save": {
        // The ending is saved at once, so that nobody signs while it is withheld.
        const quietMs = "reason" in entry! && nonces && !nonces.isWhole ? order.quietMs : undefined;
        const { genesis, recovery } = order;
        const own = JSON.stringify({ terms, genesis, recovery, quietMs, ...entry });
        const record = await inTime(this.store.add(key, own));
        // It counts only if the volume had not gone when it was written.
        await inTime(this.#owner.check(signal));
        return stored(record);
      }
    }
  }

  /** A recovery may have undone the payment. Its bytes may run again, but the ID signs no others. */
  async #settleAgain(order: Order, key: string): Promise<Entry> {
    const record = await unlessAborted(this.store.get(moved(key, -1)), order.signal);
    const end = await this.connection.run(settling(parse(order, record!) as Attempt), order.signal);
    if (end.verdict === "unknown") throw end.cause;
    const { hash } = end;
    if (end.verdict === "paid") return { hash, blockNumber: `${end.blockNumber}` };
    return { hash, reason: end.reason, rejection: end.rejection };
  }

  #takeTurn(order: Order) {
    const earlier = this.#turn;
    const own = new Promise<void>((resolve) => (order.endTurn = resolve));
    this.#turn = earlier.then(() => own);
    return unlessAborted(earlier, order.signal);
  }

  #asker({ signal }: Order): Ask {
    return (method, ...params) => this.connection.request({ method, params }, { signal });
  }

  /** With `gas`, nothing is estimated. */
  async #fill(order: Order, gas?: Hex): Promise<[Record<string, Hex>, Look]> {
    const [askedMs, { terms, withinMs, quietMs }] = [Date.now(), order];
    const request = { ...terms, gas, accessList: acceptBefore(askedMs + withinMs) };
    const { tx, gap } = (await this.#asker(order)("eth_fillTransaction", request)) as Filled;
    const times = { askedMs, answeredMs: Date.now(), withinMs, quietMs };
    return [tx, { nonce: Number(tx.nonce), gap, recovery: this.connection.recovery, ...times }];
  }

  /** Returns once no attempt that the store lacks can make a payment which it has as not paid. */
  async #outwaitUnseen(order: Order, nonces: Nonces, quietMs: number) {
    while (!nonces.isWhole) {
      const [, look] = await this.#fill(order, ANY_GAS);
      if (await nonces.mayEnd(look, this.#asker(order), quietMs)) return;
      await sleep(POLL_MS, order.signal);
    }
  }

  /** Fills the payment once its nonce may be signed for, and gives its attempt's `acceptBefore`. */
  async #fillInTurn(order: Order, nonces: Nonces): Promise<[Record<string, Hex>, number]> {
    for (; ; await sleep(POLL_MS, order.signal)) {
      const [tx, look] = await this.#fill(order).catch(async (error) => {
        // It may fail only because it has been made.
        if (faultIn(error))
          await nonces.check((await this.#fill(order, ANY_GAS))[1], this.#asker(order));
        throw error;
      });
      // A later payer counts on an attempt's time running from before its nonce was read.
      const maySign = await nonces.maySign(look, this.#asker(order));
      const isRecent = Date.now() - look.askedMs <= Math.abs(order.withinMs) / 2;
      if (maySign && isRecent) return [tx, look.askedMs + order.withinMs];
    }
  }

  /** A payment whose estimate fails ends there. */
  async #sign(order: Order, key: string, outbid?: bigint): Promise<Entry> {
    const { terms, signal } = order;
    let tx: Record<string, Hex>, beforeMs: number;
    try {
      // The fill may wait for longer than an attempt lasts.
      [tx, beforeMs] = this.#nonces
        ? await whileWary(this.#fillInTurn(order, this.#nonces), this.#nonces, signal)
        : [(await this.#fill(order))[0], Date.now() + order.withinMs];
    } catch (error) {
      const reason = faultIn(error);
      if (!reason) throw error;
      return { reason };
    }
    if (BigInt(tx.gas) > (order.mostGas ?? Infinity)) return { reason: "estimate_failed" };
    const suggested = BigInt(tx.maxPriorityFeePerGas);
    const tip = outbid === undefined ? suggested : max(suggested, outbid, this.#highestTip) + 1n;
    this.#highestTip = max(this.#highestTip, tip);
    const signing = this.account.signTransaction({
      type: "eip1559",
      to: terms.to,
      value: BigInt(terms.value),
      data: terms.data,
      accessList: acceptBefore(beforeMs),
      chainId: Number(tx.chainId),
      nonce: Number(tx.nonce),
      gas: BigInt(tx.gas),
      maxFeePerGas: BigInt(tx.maxFeePerGas) + tip - suggested,
      maxPriorityFeePerGas: tip,
    });
    const signed = await unlessAborted(signing, signal);
    const hash = hashOf(signed);
    if (this.#nonces) await unlessAborted(this.#nonces.save(Number(tx.nonce), hash, key), signal);
    return { signed, hash, tip: `${tip}` };
  }
}

const max = (...numbers: bigint[]) => numbers.reduce((a, b) => (a > b ? a : b));

/** Ends with the signal, and says why a payer that has just started was waiting. */
const whileWary = <T>(work: Promise<T>, nonces: Nonces, signal: AbortSignal) =>
  unlessAborted(work, signal).catch((error) => {
    if (error !== signal.reason || nonces.isWhole) throw error;
    throw new KestrelError("a new payer is waiting out any attempt that its store may lack");
  });

/** What a failed estimate shows to be wrong with the payment itself. */
function faultIn(error: unknown): Reason | undefined {
  if (!(error instanceof NodeError)) return undefined;
  const { code, reason, message } = error;
  if (code === Code.reverted) return "reverted";
  if (code !== Code.failed || PASSING.has(reason)) return undefined;
  // Ethereum's words, which the API documents.
  const isShort = message.startsWith("insufficient funds");
  return reason ?? (isShort ? "insufficient_funds" : "estimate_failed");
}

function parse({ id, terms }: Order, record: string): Entry & Saved {
  const { terms: saved, ...entry } = JSON.parse(record);
  if (Object.entries(terms).some(([name, it]) => saved[name] !== it)) throw new IdReused(id);
  return entry.signed ? { ...entry, hash: hashOf(entry.signed) } : entry;
}
