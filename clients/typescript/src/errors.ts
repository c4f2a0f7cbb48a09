import type { Reason } from "./reasons.ts";

export type Hex = `0x${string}`;

/** The codes of Kestrel's JSON-RPC on which this package acts. */
export const Code = {
  reverted: 3,
  notFinalYet: 4,
  failed: -32000,
  notFound: -32001,
  cannotTell: -32002,
  rejected: -32003,
  busyOrLimit: -32005,
  denied: -32007,
  doubtOrRepeat: -32010,
  badParameter: -32602,
  diskFault: -32603,
} as const;

export interface ErrorObject {
  code: number;
  message: string;
  data?: unknown;
}

export class KestrelError extends Error {}

/** It is no use to repeat the call until the caller has put something right. */
export class CallersError extends KestrelError {}

/** A definite error of JSON-RPC. For a send, the code -32003 means that it is not accepted. */
export class NodeError extends KestrelError implements ErrorObject {
  override name = "NodeError";
  readonly code: number;
  readonly data?: unknown;

  constructor({ code, message, data }: ErrorObject) {
    super(message);
    this.code = code;
    this.data = data;
  }

  /** Why a send was rejected, such as `nonce_pending`. */
  get reason() {
    return (this.data as { reason?: Reason } | undefined)?.reason;
  }

  toJSON(): ErrorObject {
    return { code: this.code, message: this.message, data: this.data };
  }
}

/** No node gave a clear answer in time. Nothing follows from that: ask again. */
export class NoAnswer extends KestrelError {
  override name = "NoAnswer";
}

/**
 * The nodes that answer have an older history than one which this connection has seen. Either they
 * have missed a recovery, or a restore that no witness survived has lowered the number for good.
 */
export class OlderHistory extends KestrelError {
  override name = "OlderHistory";
}

/** The transaction may or may not be accepted. */
export class InDoubt extends KestrelError {
  override name = "InDoubt";

  constructor(
    readonly hash: Hex,
    readonly signed: Hex,
    cause: Error,
  ) {
    const advice = "Send the same bytes again, and do not move the payment to another nonce";
    super(`in doubt: ${hash} may be accepted. ${advice}. (${cause.message})`, { cause });
  }
}

/** The bytes are accepted and run once, but this call may not be what sent them. */
export class AlreadyAccepted extends KestrelError {
  override name = "AlreadyAccepted";

  // viem would take the node's words, `already known`, as its cue to advise the next nonce.
  constructor(readonly hash: Hex) {
    super(
      `${hash} was accepted before, and runs only once. Unless another payment of yours has ` +
        "this hash, a proxy has repeated this one: do not pay again, but wait for its receipt.",
    );
  }
}

/** The chain has no such transaction: it never arrived, or a recovery has lost it. */
export class NotAccepted extends KestrelError {
  override name = "NotAccepted";

  constructor(readonly hash: Hex) {
    super(`the chain does not have ${hash}. Send the same bytes again.`);
  }
}
