import { type Call, Endpoints, type Options } from "./endpoints.ts";
import { hasPaymentId } from "./entries.ts";
import { Code, type Hex, NodeError } from "./errors.ts";
import { type Criteria, Filter } from "./filters.ts";
import { type Batch, type Payee, incoming } from "./incoming.ts";
import { type State, settling } from "./machine.ts";
import { type Outcome, isReceipt, outcome } from "./outcomes.ts";
import { Sends, hashOf, randomHex } from "./sends.ts";
import { type Clerk, type Settlement, run } from "./verdicts.ts";
import { type Limited, type Stoppable, within } from "./waits.ts";

export interface Settling extends Limited {
  /** For `settle`: your word that no other payment has these bytes, though they have no ID. */
  isUnique?: boolean;
  /** @deprecated It means only `isUnique`, since any call may be a repeat. Release 0.7.0 removes it. */
  isResumed?: boolean;
}

const MOST_FILTERS = 10_000;

/** At `/wallet`, a node with no room gives the prices alone. */
const isPartFill = (fill: unknown) =>
  Boolean((fill as { overloaded?: boolean } | null)?.overloaded);

/**
 * An EIP-1193 provider for a chain's rpc nodes. It repeats each call whose reply is lost, stale or
 * in doubt. Share one between all the clients of a program, so that it can tell their payments apart.
 */
export class Connection {
  readonly #endpoints: Endpoints;
  readonly #sends: Sends;
  readonly #filters = new Map<unknown, Filter>();

  /** With several URLs of one chain, a call that fails moves on to the next. */
  constructor(urls: string | readonly string[], options: Options = {}) {
    this.#endpoints = new Endpoints(urls, options);
    this.#sends = new Sends(this.#endpoints);
  }

  get urls() {
    return this.#endpoints.urls;
  }

  /** @internal The highest recovery number that it has seen. */
  get recovery() {
    return this.#endpoints.recovery;
  }

  /**
   * Sends a transaction until it is accepted, by this call or before, and gives its hash. So it is
   * safe to repeat, after a crash too, if no other payment has these bytes: see `paymentId`.
   *
   * @throws {NodeError} if it is rejected, which is no verdict: a repeat may pass.
   * @throws {InDoubt} if there was no clear answer.
   */
  deliver(signed: string, { signal }: Stoppable = {}): Promise<Hex> {
    return this.#sends.deliver(signed as Hex, signal);
  }

  /**
   * Waits until a transaction is final. Giving up would settle nothing, so only `signal` limits the wait.
   *
   * @throws {NotAccepted} if the chain does not have it.
   */
  outcome(hash: string, { signal }: Stoppable = {}): Promise<Outcome> {
    return outcome(this.#endpoints, hash as Hex, signal);
  }

  /**
   * Delivers a payment, and waits until it is `paid` or `not paid`. If it cannot tell in time, the
   * verdict is `unknown`. It is safe to repeat.
   *
   * A rejection that may pass, such as `insufficient_funds`, is `unknown` until `acceptBefore`.
   *
   * @throws {TypeError} if the bytes have no `paymentId`, since an equal payment would be `paid` too.
   */
  async settle(signed: string, options: Settling = {}): Promise<Settlement> {
    const first = settling({ signed: signed as Hex, hash: hashOf(signed) });
    if (!hasPaymentId(signed) && !options.isUnique && !options.isResumed) {
      throw new TypeError(
        "these bytes have no payment ID, so an equal payment would be `paid` too, and this call " +
          "has sent nothing: sign new payments with `paymentId()`, and give `isUnique` for saved ones",
      );
    }
    return within(options, (signal) => this.run(first, signal)) as Promise<Settlement>;
  }

  /** @internal For `Payer`. */
  run(first: State, signal: AbortSignal, clerk?: Clerk) {
    return run([this.#endpoints, this.#sends], first, signal, clerk);
  }

  /**
   * Gives each final payment to a wallet, or to a bank's wallets, once and in order. After any error,
   * start again from the last cursor.
   *
   * @throws {NodeError} if a restore has undone what the cursor follows.
   */
  incoming(payee: Payee, { signal }: Stoppable = {}): AsyncGenerator<Batch, never> {
    return incoming(this.#endpoints, payee, signal);
  }

  /** The `viewer`'s token, with at least half of its life left, for a WebSocket or another program. */
  token({ signal }: Stoppable = {}): Promise<string> {
    return this.#endpoints.token(signal);
  }

  /** Makes any call of JSON-RPC. */
  async request(
    { method, params }: { method: string; params?: unknown },
    { signal }: Stoppable = {},
  ): Promise<unknown> {
    const call: Call = { method, params, signal };
    const [first, second] = Array.isArray(params) ? params : [];
    const filter = this.#filters.get(first);
    const ask = async (changes: Partial<Call> = {}) =>
      (await this.#endpoints.ask({ ...call, ...changes })).result;
    switch (method) {
      case "eth_sendRawTransaction":
        return this.#sends.send(call, first);
      case "eth_sendRawTransactionSync":
        return this.#sends.sendAndWait(call, first, second);
      case "eth_fillTransaction":
        return ask({ isTurnedAway: isPartFill });
      case "eth_newFilter":
        return this.#install(first ?? {}, signal);
      case "eth_newBlockFilter":
        return this.#install(undefined, signal);
      case "eth_getFilterChanges":
        // A filter of pending transactions has no cursor to keep, so it lives at the node.
        return filter ? filter.changes(signal) : ask({ isOnce: true, mayBeStale: () => true });
      case "eth_getFilterLogs":
        return ask(filter?.criteria && { method: "eth_getLogs", params: [filter.criteria] });
      case "eth_uninstallFilter":
        return this.#filters.delete(first) || ask({ isOnce: true });
      case "eth_getTransactionReceipt":
        return ask({ mayBeStale: isReceipt });
      // viem reads it before it makes a filter, which must not wait until an outage's blocks have passed.
      case "eth_blockNumber": {
        let stale = 0;
        return ask({ mayBeStale: (head) => Boolean(head) && ++stale >= this.urls.length });
      }
      // Block 0 is the same however stale the node is.
      case "eth_getHeaderByNumber":
        return ask({ mayBeStale: (header) => Boolean(header) && first === "0x0" });
      // These say for themselves that the node cannot tell, with `unknown` and with `stale`.
      case "kestrel_getTransactionStatus":
      case "kestrel_getWithdrawalStatus":
      case "kestrel_getBlockStatus":
      case "kestrel_checkHead":
        return ask({ mayBeStale: Boolean });
      default:
        return ask();
    }
  }

  async #install(criteria: Criteria | undefined, signal?: AbortSignal) {
    const filter = await Filter.install(this.#endpoints, criteria, signal);
    if (this.#filters.size >= MOST_FILTERS) {
      const message = `limit exceeded: a connection has ${MOST_FILTERS} filters; uninstall some`;
      throw new NodeError({ code: Code.busyOrLimit, message });
    }
    const id = randomHex(16);
    this.#filters.set(id, filter);
    return id;
  }
}

/** Each adapter takes a connection, or else makes one with the defaults. */
export const connectionTo = (target: Connection | string, options?: Options) =>
  typeof target === "string" ? new Connection(target, options) : target;
