// Repeats one call until some node gives a clear answer.

import { Code, NoAnswer, NodeError, OlderHistory } from "./errors.ts";
import { LONGEST_TOKEN_LIFE_MS, TOKEN_HEADER, Tokens, type Viewer } from "./tokens.ts";
import { sleep, within } from "./waits.ts";

export interface Options {
  /** No new attempt at a call starts after this long. The default is 120,000. */
  patienceMs?: number;
  /** How long one attempt may take. The default, 35,000, outlasts a held call for a receipt. */
  timeoutMs?: number;
  /** Whether to take replies that are marked stale, so that calls go on while Harrowgate is away. */
  acceptStale?: boolean;
  /** Sent with every request. */
  headers?: Record<string, string>;
  /** Signs the tokens for a private chain, once a node asks for one. */
  viewer?: Viewer;
  /** The only chain for which tokens are signed. By default it is the one that a node names. */
  chainId?: number;
  /** How long each token lasts. The default is an hour. */
  tokenLifeMs?: number;
}

export interface Call {
  method: string;
  params?: unknown;
  signal?: AbortSignal;
  /** How much longer than usual the node may take. */
  heldMs?: number;
  /** Makes one attempt, as when the answer moves a node's cursor, and a second would hide a gap. */
  isOnce?: boolean;
  /** Whether the result is of use even if it is true only of an earlier block. */
  mayBeStale?: (result: unknown) => boolean;
  /** Whether the result only says that the node has no room for the call. */
  isTurnedAway?: (result: unknown) => boolean;
  /** Hears of each attempt that has left, and that no node has answered. */
  onUnanswered?: () => void;
}

export interface Answer {
  result?: unknown;
  error?: NodeError;
  /** The chain's recovery number, as this answer's node had it. */
  recovery: number;
  /** Whether an earlier attempt at this call may have run. */
  mayHaveRun: boolean;
}

/** `unanswered` may even be on its way to a node still. */
type Fate = "not run" | "may have run" | "unanswered";

/** Why an attempt gave no answer. */
class Failure {
  constructor(
    readonly why: string,
    readonly fate: Fate = "may have run",
    readonly canPass = true,
  ) {}
}

class OfAnOlderHistory extends Failure {}

/** Another node's clock may be right, or another token's. */
class Unauthenticated extends Failure {
  constructor(readonly error: NodeError) {
    super(error.message, "not run", false);
  }
}

/** It needs no token. */
const CHAIN_ID = "eth_chainId";
const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 2_000;
/** After these, no call of the request has run. */
const TURNED_AWAY = [408, 429];
/** The causes with which Node.js fails before it has a connection. A browser names none. */
const NOT_CONNECTED = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
/** A node gives these for a whole request, with no ID. */
const OF_A_REQUEST = [-32700, -32600, Code.busyOrLimit, Code.denied];
/** A browser sends a request again when a reused connection closes, and shows only the last reply. */
const REPEATS_UNSEEN = "XMLHttpRequest" in globalThis || "WorkerGlobalScope" in globalThis;

/** The jitter keeps wallets that failed together from returning together. */
export const pauseMs = (failures: number) =>
  (Math.min(FIRST_PAUSE_MS * 2 ** (failures - 1), LONGEST_PAUSE_MS) * (1 + Math.random())) / 2;

/** It is a number, as viem's are, since a node holds some calls for viem's sake. */
function randomId() {
  const [high, low] = crypto.getRandomValues(new Uint32Array(2));
  return (high >>> 12) * 2 ** 32 + low;
}

export class Endpoints {
  readonly urls: readonly string[];
  readonly #options: Required<
    Pick<Options, "patienceMs" | "timeoutMs" | "acceptStale" | "headers">
  >;
  readonly #tokens?: Tokens;
  #chainId?: number;
  #isPrivate = false;
  /** Calls stay at one URL until it fails. */
  #current = 0;
  /** The highest seen. A node with a lower one may give what was undone. */
  #recovery = 0;

  constructor(urls: string | readonly string[], options: Options) {
    const { patienceMs = 120_000, timeoutMs = 35_000, acceptStale = false } = options;
    const { viewer, chainId, tokenLifeMs = 3_600_000 } = options;
    const headers = Object.fromEntries(new Headers(options.headers));
    this.urls = [urls].flat();
    this.#options = { patienceMs, timeoutMs, acceptStale, headers };
    this.#tokens = viewer && new Tokens(viewer, tokenLifeMs);
    this.#chainId = chainId;
    if (this.urls.length === 0) throw new TypeError("give at least one URL");
    for (const { protocol, username } of this.urls.map((url) => new URL(url))) {
      if (!/^https?:$/.test(protocol)) throw new TypeError("a URL must start with http or https");
      if (username) throw new TypeError("give credentials in `headers`, and not in the URL");
    }
    if (!(patienceMs >= 0)) throw new RangeError("patienceMs must be 0 or more");
    if (!Number.isInteger(timeoutMs) || timeoutMs < 1) {
      throw new RangeError("timeoutMs must be a positive integer");
    }
    if (!(tokenLifeMs > 0 && tokenLifeMs <= LONGEST_TOKEN_LIFE_MS)) {
      throw new RangeError("tokenLifeMs must be more than 0, and at most 23 hours");
    }
  }

  get recovery() {
    return this.#recovery;
  }

  async token(signal?: AbortSignal) {
    if (!this.#tokens) throw new TypeError("this connection has no `viewer` to sign a token");
    this.#chainId ??= Number((await this.ask({ method: CHAIN_ID, signal })).result);
    return this.#tokens.current(this.#chainId, signal);
  }

  /** Gives a result or a definite error. Throws `NoAnswer` once its patience is spent. */
  async exchange(call: Call): Promise<Answer> {
    const { method, signal } = call;
    const deadline = performance.now() + (call.isOnce ? 0 : this.#options.patienceMs);
    let [mayHaveRun, mayRenew] = [REPEATS_UNSEEN, true];
    if (REPEATS_UNSEEN) call.onUnanswered?.();
    for (let attempts = 1; ; attempts++) {
      signal?.throwIfAborted();
      const index = this.#current;
      const token = this.#isPrivate && method !== CHAIN_ID ? await this.token(signal) : undefined;
      const reply = await this.#attempt(this.urls[index], call, token);
      if (!(reply instanceof Failure)) return { ...reply, mayHaveRun };
      if (reply instanceof Unauthenticated && this.#tokens && mayRenew) {
        if (token) this.#tokens.drop(token);
        [this.#isPrivate, mayRenew, attempts] = [true, false, attempts - 1];
        continue;
      }
      if (reply.fate === "unanswered") call.onUnanswered?.();
      mayHaveRun ||= reply.fate !== "not run";
      // A caller's limit may be shorter than an attempt's, and must not tie it to a frozen node.
      this.#current = (index + 1) % this.urls.length;
      signal?.throwIfAborted();
      const leftMs = deadline - performance.now();
      if (leftMs <= 0 || (!reply.canPass && attempts >= this.urls.length)) {
        if (reply instanceof Unauthenticated) {
          return { error: reply.error, recovery: this.#recovery, mayHaveRun };
        }
        // The rest of a URL may hold a key.
        const last = `${new URL(this.urls[index]).host}: ${reply.why}`;
        const Kind = reply instanceof OfAnOlderHistory ? OlderHistory : NoAnswer;
        throw new Kind(`no clear answer to ${method} after attempt ${attempts}, at ${last}`);
      }
      await sleep(Math.min(pauseMs(attempts), leftMs), signal);
    }
  }

  /** The same, but it throws a definite error too. */
  async ask<T>(call: Call): Promise<{ result: T; recovery: number }> {
    const { result, error, recovery } = await this.exchange(call);
    if (error) throw error;
    return { result: result as T, recovery };
  }

  async #attempt(url: string, call: Call, token?: string) {
    const [id, { method, params = [], signal, heldMs = 0 }] = [randomId(), call];
    const request = {
      method: "POST",
      headers: {
        ...this.#options.headers,
        ...(token && { [TOKEN_HEADER]: token }),
        "content-type": "application/json",
      },
      body: JSON.stringify({ jsonrpc: "2.0", id, method, params }),
    };
    const post = async (signal: AbortSignal) => {
      const response = await fetch(url, { ...request, signal });
      return [response, await response.text()] as const;
    };
    let response, text;
    try {
      const timeoutMs = this.#options.timeoutMs + heldMs;
      [response, text] = await within({ signal, timeoutMs }, post);
    } catch (error) {
      if ((error as Error)?.name === "TimeoutError") {
        return new Failure("no reply in time", "unanswered");
      }
      const { cause } = (error ?? {}) as { cause?: { code: string } };
      const hasLeft = !cause || !NOT_CONNECTED.includes(cause.code);
      return new Failure(`${cause ?? error}`, hasLeft ? "unanswered" : "not run");
    }
    const { ok, status, headers } = response;
    const reply = parse(text, id);
    if (reply?.error?.reason === "unauthenticated") return new Unauthenticated(reply.error);
    if (!ok) {
      const isTurnedAway = TURNED_AWAY.includes(status);
      const why = `HTTP ${status} ${reply?.error?.message ?? ""}`.trim();
      return new Failure(
        why,
        isTurnedAway ? "not run" : "unanswered",
        isTurnedAway || status >= 500,
      );
    }
    if (!reply) return new Failure("the reply is not JSON-RPC for this request", "unanswered");
    const unclear = reply.error && failureOf(reply.error);
    if (unclear) return unclear;
    if (call.isTurnedAway?.(reply.result)) return new Failure("it is overloaded", "not run");

    const recovery = Number(headers.get("kestrel-recovery") ?? this.#recovery);
    if (!(recovery >= this.#recovery)) {
      const advice = "if the chain was restored, check your payments and make a new connection";
      const fall = `its recovery number is ${recovery}, and ${this.#recovery} was seen`;
      return new OfAnOlderHistory(`${fall}; ${advice}`);
    }
    this.#recovery = recovery;
    const isStale = headers.has("kestrel-stale") && !this.#options.acceptStale;
    if (isStale && !call.mayBeStale?.(reply.result)) {
      return new Failure("its reply is stale: it is behind, or cannot reach Harrowgate");
    }
    return { ...reply, recovery };
  }
}

/** A proxy or a shared socket can bring another request's reply, which is no answer. */
function parse(text: string, ownId: number): Pick<Answer, "result" | "error"> | undefined {
  try {
    const { id, result, error } = JSON.parse(text);
    if (id !== ownId && !(id === null && OF_A_REQUEST.includes(error?.code))) return undefined;
    if (!error) return result === undefined ? undefined : { result };
    if (typeof error.code !== "number" || typeof error.message !== "string") return undefined;
    return { error: new NodeError(error) };
  } catch {
    return undefined;
  }
}

/** The API tells the kinds of two codes apart only by these words, which it documents. */
function failureOf({ code, message }: NodeError) {
  const notRunIf = (words: string) =>
    new Failure(message, message.startsWith(words) ? "not run" : "may have run");
  switch (code) {
    case Code.cannotTell:
    case Code.diskFault:
      return new Failure(message);
    case Code.busyOrLimit:
      return message.endsWith("again shortly") && notRunIf("busy");
    case Code.doubtOrRepeat:
      return !message.startsWith("already known") && notRunIf("in doubt: overloaded");
  }
}
