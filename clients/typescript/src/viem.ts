import {
  type AccessList,
  BaseError,
  type Chain,
  type EIP1193RequestFn,
  type LocalAccount,
  RpcRequestError,
  type Transport,
  type WalletClient,
  createTransport,
  createWalletClient,
} from "viem";
import { type Connection, connectionTo } from "./connection.ts";
import { ACCEPT_WITHIN_MS, missingEntries } from "./entries.ts";
import { Code, type Hex, KestrelError, NodeError, NotAccepted } from "./errors.ts";
import { RecentHashes } from "./recent.ts";

/** How many of a client's polls of the head fail after a recovery. */
const POLLS_TOLD = 3;

/**
 * A wallet client with all that this package adds: its transport, `acceptBefore` in each transaction
 * and, if it is given a URL, the account's tokens for a private chain.
 */
export function kestrelWallet<A extends LocalAccount, C extends Chain>(
  account: A,
  chain: C,
  target: Connection | string = chain.rpcUrls.default.http[0],
): WalletClient<ReturnType<typeof kestrelTransport>, C, A> {
  const viewer = account.sign && { sign: account.sign.bind(account) };
  const transport = kestrelTransport(connectionTo(target, { viewer, chainId: chain.id }));
  // A call that names a chain is prepared without this one's hook, so signing adds what is missing.
  const signTransaction: LocalAccount["signTransaction"] = (transaction, options) => {
    const type = transaction.type === "legacy" ? "eip2930" : transaction.type;
    const whole = withEntries({ ...transaction, type }, ACCEPT_WITHIN_MS);
    return account.signTransaction(whole as typeof transaction, options);
  };
  const signer = { ...account, signTransaction };
  return createWalletClient({ account: signer, chain: withDeadlines(chain), transport }) as never;
}

/** The chain, on which each transaction that viem prepares for a local account has an ID and `acceptBefore`. */
export function withDeadlines<T extends Chain>(chain: T, withinMs = ACCEPT_WITHIN_MS): T {
  if (chain.prepareTransactionRequest) {
    throw new TypeError(
      "this chain has its own `prepareTransactionRequest`: add `acceptBefore` there",
    );
  }
  const prepareTransactionRequest: Chain["prepareTransactionRequest"] = async (request) =>
    withEntries(request, withinMs);
  // Kestrel replaces nothing, so viem could only mistake another payment's receipt for this one's.
  return { ...chain, prepareTransactionRequest, supportsTransactionReplacementDetection: false };
}

function withEntries<T extends { accessList?: AccessList; gas?: bigint; type?: string }>(
  request: T,
  withinMs: number,
): T {
  const own = request.accessList ?? [];
  const { entries, gas } = missingEntries(own, request.type === "legacy", withinMs);
  return { ...request, accessList: [...own, ...entries], gas: request.gas && request.gas + gas };
}

/**
 * A viem transport, in place of `http`. The client has the connection as `transport.connection`.
 * viem wraps this package's errors in its own, so find one with `error.walk`.
 */
export function kestrelTransport(
  target: Connection | string,
): Transport<"kestrel", { connection: Connection }> {
  const connection = connectionTo(target);
  const shared = noticingLosses(connection);
  const names = { key: "kestrel", name: "Kestrel JSON-RPC", type: "kestrel" } as const;
  return ({ pollingInterval = 4_000 } = {}) => {
    const ask = tellingOfRecoveries(connection, shared, POLLS_TOLD * pollingInterval);
    const request: Connection["request"] = async (body, options) => {
      try {
        return await ask(body, options);
      } catch (error) {
        if (error instanceof NodeError) {
          throw new RpcRequestError({ body, error, url: new URL(connection.urls[0]).origin });
        }
        throw error instanceof KestrelError
          ? new BaseError(error.message, { cause: error })
          : error;
      }
    };
    // A retry by viem would look like a second payment, or like the next poll.
    const config = { ...names, request: request as EIP1193RequestFn, retryCount: 0 };
    const transport = createTransport(config, { connection });
    // A read that joined an earlier one could be older than a head that viem has seen since. After such
    // a `null` receipt, viem would return that of another transaction with the same nonce.
    const unshared: EIP1193RequestFn = (body, options) =>
      transport.request(body, { ...options, dedupe: false });
    return { ...transport, request: unshared };
  };
}

/**
 * viem's watchers of blocks keep their own cursor, and ignore any head that is not past it. So after a
 * recovery, reads of the head fail for long enough that each watcher hears why.
 */
function tellingOfRecoveries(
  connection: Connection,
  request: Connection["request"],
  tellingMs: number,
): Connection["request"] {
  let [shownUnder, tellsUntil] = [Infinity, 0];
  return async (body, options) => {
    const result = await request(body, options);
    const isLatest =
      body.method === "eth_getBlockByNumber" && (body.params as string[])[0] === "latest";
    if (!isLatest && body.method !== "eth_blockNumber") return result;
    if (shownUnder < connection.recovery) tellsUntil = performance.now() + tellingMs;
    shownUnder = connection.recovery;
    if (performance.now() >= tellsUntil) return result;
    const message =
      "a recovery may have undone blocks that this client has seen, so start any watcher of " +
      "blocks again; the head can be read again in a few seconds";
    throw new NodeError({ code: Code.notFound, message });
  };
}

/**
 * Once viem has seen a transaction, a `null` receipt makes it look for another with the same nonce, and
 * return that one's. A recovery can lose the first for good, so its receipt is then an error.
 */
function noticingLosses(connection: Connection): Connection["request"] {
  const seenUnder = new RecentHashes<number>();
  return async (body, options) => {
    const [before, result] = [connection.recovery, await connection.request(body, options)];
    const hash = (body.params as Hex[] | undefined)?.[0] as Hex;
    if (body.method === "eth_getTransactionByHash" && result) seenUnder.add(hash, before);
    const mayBeLost = (seenUnder.get(hash) ?? Infinity) < connection.recovery;
    if (body.method === "eth_getTransactionReceipt" && !result && mayBeLost) {
      const status = { method: "kestrel_getTransactionStatus", params: [hash] };
      if (!(await connection.request(status, options))) throw new NotAccepted(hash);
    }
    return result;
  };
}
