import {
  BaseError,
  type Chain,
  type EIP1193RequestFn,
  RpcRequestError,
  type Transport,
  createTransport,
} from "viem";
import { type Connection, connectionTo } from "./connection.ts";
import { ACCEPT_WITHIN_MS, missingLimit } from "./deadlines.ts";
import { KestrelError, NodeError } from "./errors.ts";

/** The chain, on which each transaction that viem prepares for a local account has `acceptBefore`. */
export function withDeadlines<T extends Chain>(chain: T, withinMs = ACCEPT_WITHIN_MS): T {
  if (chain.prepareTransactionRequest) {
    throw new TypeError(
      "this chain has its own `prepareTransactionRequest`: add `acceptBefore` there",
    );
  }
  const prepareTransactionRequest: Chain["prepareTransactionRequest"] = async (request) => {
    const own = request.accessList ?? [];
    const { entries, gas } = missingLimit(own, request.type === "legacy", withinMs);
    const added = { accessList: [...own, ...entries], gas: request.gas && request.gas + gas };
    return { ...request, ...added } as typeof request;
  };
  return { ...chain, prepareTransactionRequest };
}

/**
 * A viem transport, in place of `http`. The client has the connection as `transport.connection`.
 * viem wraps this package's errors in its own, so find one with `error.walk`.
 */
export function kestrelTransport(
  target: Connection | string,
): Transport<"kestrel", { connection: Connection }> {
  const connection = connectionTo(target);
  const request: Connection["request"] = async (body, options) => {
    try {
      return await connection.request(body, options);
    } catch (error) {
      if (error instanceof NodeError) {
        throw new RpcRequestError({ body, error, url: new URL(connection.urls[0]).origin });
      }
      throw error instanceof KestrelError ? new BaseError(error.message, { cause: error }) : error;
    }
  };
  const names = { key: "kestrel", name: "Kestrel JSON-RPC", type: "kestrel" } as const;
  // A retry by viem would look like a second payment, or like the next poll.
  const config = { ...names, request: request as EIP1193RequestFn, retryCount: 0 };
  return () => {
    const transport = createTransport(config, { connection });
    // A read that joined an earlier one could be older than a head that viem has seen since. After such
    // a `null` receipt, viem would return that of another transaction with the same nonce.
    const unshared: EIP1193RequestFn = (body, options) =>
      transport.request(body, { ...options, dedupe: false });
    return { ...transport, request: unshared };
  };
}
