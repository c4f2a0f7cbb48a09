import {
  type BaseWallet,
  type JsonRpcApiProviderOptions,
  type JsonRpcError,
  type JsonRpcPayload,
  JsonRpcProvider,
  type JsonRpcResult,
  type LogParams,
  type Networkish,
  type Signer,
  type Subscriber,
  type Subscription,
  Transaction,
  type TransactionReceipt,
  type TransactionReceiptParams,
  type TransactionRequest,
  type TransactionResponse,
  type TransactionResponseParams,
  accessListify,
  copyRequest,
  getBigInt,
  makeError,
} from "ethers";
import { type Connection, connectionTo } from "./connection.ts";
import { ACCEPT_WITHIN_MS, missingEntries } from "./entries.ts";
import { type Hex, NoAnswer, NodeError } from "./errors.ts";
import type { Account } from "./payer.ts";
import { Poller, type Polls } from "./poller.ts";
import type { Viewer } from "./tokens.ts";
import { sleep, within } from "./waits.ts";

/**
 * A copy of the wallet with all that this package adds: its provider, `acceptBefore` in each
 * transaction and, if it is given a URL, the wallet's tokens for a private chain.
 */
export function kestrelWallet<T extends BaseWallet>(wallet: T, target: Connection | string) {
  const provider = new KestrelProvider(connectionTo(target, { viewer: accountOf(wallet) }));
  return withDeadlines(wallet.connect(provider)) as T & { provider: KestrelProvider };
}

/** A wallet as the account of a `Payer`, or as the `viewer` of a `Connection`. */
export const accountOf = (
  wallet: Signer & { address: string; signingKey?: BaseWallet["signingKey"] },
): Account & Viewer => ({
  address: wallet.address as Hex,
  async sign({ hash }) {
    if (!wallet.signingKey) throw new TypeError("a token needs a signer that can sign a bare hash");
    return wallet.signingKey.sign(hash).serialized as Hex;
  },
  signTransaction: async ({ gas, ...rest }) =>
    (await wallet.signTransaction({ ...rest, type: 2, gasLimit: gas })) as Hex,
});

/** Changes the signer, so that each transaction that it populates or sends has an ID and `acceptBefore`. */
export function withDeadlines<T extends Signer>(signer: T, withinMs = ACCEPT_WITHIN_MS): T {
  const limited = (given: TransactionRequest): TransactionRequest => {
    // The fields of a `Transaction` are getters, which a spread would lose.
    const request = copyRequest(given);
    const own = accessListify(request.accessList ?? []);
    const { entries, gas } = missingEntries(own, request.type === 0, withinMs);
    const gasLimit = request.gasLimit && getBigInt(request.gasLimit) + gas;
    // With a `gasPrice` and no type, ethers would make it a legacy transaction.
    const type = request.type ?? (request.gasPrice == null ? undefined : 1);
    return { ...request, type, gasLimit, accessList: [...own, ...entries] };
  };
  const { populateTransaction, sendTransaction, connect } = signer;
  signer.populateTransaction = async (it) => populateTransaction.call(signer, limited(it));
  // A `NonceManager` has the signer that it wraps populate what it sends.
  signer.sendTransaction = async (it) => sendTransaction.call(signer, limited(it));
  signer.connect = (provider) => withDeadlines(connect.call(signer, provider), withinMs);
  return signer;
}

/**
 * An ethers provider, in place of `JsonRpcProvider`.
 *
 * ethers polls outside any promise that its caller holds, so one failed poll ends a Node.js
 * process. This provider polls for itself, reports such a failure as its `error` event, and goes on.
 */
export class KestrelProvider extends JsonRpcProvider {
  readonly connection: Connection;
  readonly #destroyed = new AbortController();

  constructor(
    target: Connection | string,
    network?: Networkish,
    options?: Pick<JsonRpcApiProviderOptions, "pollingInterval">,
  ) {
    const connection = connectionTo(target);
    // ethers' cache would give two payments one nonce. In a batch, or behind a check of the
    // chain's ID, every call would wait for a held receipt.
    const fixed = { cacheTimeout: -1, batchMaxCount: 1, staticNetwork: true };
    super(connection.urls[0], network, { ...options, ...fixed });
    this.connection = connection;
  }

  override async _send(payloads: JsonRpcPayload | JsonRpcPayload[]) {
    const replies: (JsonRpcResult | JsonRpcError)[] = [];
    for (const { id, method, params } of [payloads].flat()) {
      try {
        replies.push({ id, result: await this.#ask(method, params) });
      } catch (error) {
        // ethers would call any other failure of `eth_call` a revert.
        if (!(error instanceof NodeError)) throw error;
        replies.push({ id, error: error.toJSON() });
      }
    }
    return replies as JsonRpcResult[];
  }

  /**
   * ethers reads the head beside a send, and throws if that fails, even if the payment is made. It
   * needs the head only to look for a replacement, and Kestrel replaces nothing.
   */
  override async broadcastTransaction(signed: string): Promise<TransactionResponse> {
    const [transaction, network] = [Transaction.from(signed), await this.getNetwork()];
    await this.send("eth_sendRawTransaction", [signed]);
    const response = transaction as unknown as TransactionResponseParams;
    return this._wrapTransactionResponse(response, network);
  }

  override async waitForTransaction(hash: string, confirms?: number | null, ms?: number | null) {
    if (confirms === 0) return this.getTransactionReceipt(hash);
    const limits = { signal: this.#destroyed.signal, timeoutMs: ms ?? Infinity };
    const waiting = within(limits, async (signal) => {
      for (; ; await sleep(this.pollingInterval, signal)) {
        const receipt = await this.#receipt(hash, signal).catch((error) => {
          if (!(error instanceof NoAnswer)) throw error;
        });
        if (receipt && (await receipt.confirmations()) >= (confirms ?? 1)) return receipt;
      }
    });
    return waiting.catch((error) => {
      if (error?.name !== "TimeoutError") throw error;
      throw makeError("timeout", "TIMEOUT", { operation: "waitForTransaction", reason: "timeout" });
    });
  }

  override _getSubscriber(subscription: Subscription): Subscriber {
    const polls = this.#pollsFor(subscription);
    if (!polls) return super._getSubscriber(subscription);
    return new Poller(polls, this.pollingInterval, (error) => void this.emit("error", error));
  }

  override destroy() {
    this.#destroyed.abort(makeError("provider destroyed; cancelled request", "CANCELLED"));
    super.destroy();
  }

  #pollsFor(subscription: Subscription): Polls | undefined {
    switch (subscription.type) {
      case "transaction":
        return {
          poll: async (signal) => {
            const receipt = await this.#receipt(subscription.hash, signal);
            if (receipt) await this.emit(subscription.hash, receipt);
          },
        };
      case "event":
        return this.#watch<LogParams>("eth_newFilter", [subscription.filter], async (log) =>
          this.emit(subscription.filter, this._wrapLog(log, await this.getNetwork())),
        );
      case "pending":
        return this.#watch("eth_newPendingTransactionFilter", [], (hash) =>
          this.emit("pending", hash),
        );
      case "safe":
      case "finalized": {
        let last: number | undefined;
        return {
          poll: async (signal) => {
            const head = Number(await this.#ask("eth_blockNumber", [], signal));
            if (head > (last ?? head)) await this.emit(subscription.type, head);
            last = head;
          },
          forget: () => (last = undefined),
        };
      }
    }
  }

  #watch<T>(method: string, params: unknown[], emit: (change: T) => Promise<unknown>): Polls {
    let id: unknown;
    return {
      poll: async (signal) => {
        id ??= await this.#ask(method, params, signal);
        // Nothing may fail between a poll and its events.
        await this.getNetwork();
        for (const change of await this.#ask<T[]>("eth_getFilterChanges", [id], signal)) {
          await emit(change);
        }
      },
      forget: () => {
        // A node removes an idle filter by itself.
        if (id) this.#ask("eth_uninstallFilter", [id]).catch(() => {});
        id = undefined;
      },
    };
  }

  async #receipt(hash: string, signal: AbortSignal): Promise<TransactionReceipt | null> {
    const found = await this.#ask("eth_getTransactionReceipt", [hash], signal);
    if (!found) return null;
    const network = await this.getNetwork();
    const receipt = this._wrapTransactionReceipt(found as TransactionReceiptParams, network);
    // ethers' `wait` calls this where nobody can catch its failure. Every receipt has at least one.
    // A stale head is a lower bound, so the count does not wait for Harrowgate.
    const confirmations = async () => {
      const head = await this.#ask<{ number: string }>("kestrel_checkHead", [], signal);
      return Math.max(Number(head.number) - receipt.blockNumber + 1, 1);
    };
    return Object.defineProperty(receipt, "confirmations", {
      value: () => confirmations().catch(() => 1),
    });
  }

  #ask<T>(method: string, params: unknown, signal = this.#destroyed.signal) {
    return this.connection.request({ method, params }, { signal }) as Promise<T>;
  }
}
