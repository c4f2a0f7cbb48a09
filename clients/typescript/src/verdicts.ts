// Runs the state machine of `machine.ts` against nodes and a store, until it has a verdict.

import { type Endpoints, pauseMs } from "./endpoints.ts";
import { CallersError, Code, type Hex, KestrelError, NodeError } from "./errors.ts";
import {
  type Attempt,
  type Ending,
  type Event,
  type State,
  type Status,
  endingOf,
  step,
} from "./machine.ts";
import { POLL_MS } from "./outcomes.ts";
import type { Reason } from "./reasons.ts";
import type { Sends } from "./sends.ts";
import { sleep } from "./waits.ts";

/** The API documents these words, which tell it from the expiry of an accepted copy. */
const NEVER_ACCEPTED = "expired: this transaction had to be accepted before";

export interface Paid {
  verdict: "paid";
  blockNumber: bigint;
}

export interface NotPaid {
  verdict: "not paid";
  reason: Reason;
  /** Why nodes turned it away, if they did so until it had expired. */
  rejection?: Reason;
}

export interface Unknown {
  verdict: "unknown";
  cause: Error;
}

/** After `unknown`, settle the same bytes again. The other two are for good. */
export type Settlement = { hash: Hex } & (Paid | NotPaid | Unknown);

/** A payment that was never signed has no `hash`. */
export type Verdict = ({ hash: Hex } & Paid) | ({ hash?: Hex } & (NotPaid | Unknown));

/** Sees every state, and performs the actions that need the store or the account. */
export type Clerk = (state: State) => Promise<Event | undefined>;

export async function run(
  [endpoints, sends]: [Endpoints, Sends],
  first: State,
  signal: AbortSignal,
  clerk?: Clerk,
): Promise<Verdict> {
  let [state, rounds] = [first, 0];
  let cause: Error | undefined;

  const send = async ({ signed }: Attempt): Promise<Event> => {
    const error = await sends.tryOnce(signed, signal);
    cause = error;
    if (!error) return { type: "accepted" };
    if (error.code !== Code.rejected || !error.reason) throw error;
    if (error.message.startsWith(NEVER_ACCEPTED)) return { type: "late" };
    return { type: "rejected", reason: error.reason };
  };
  const look = async ({ hash }: Attempt): Promise<Event> => {
    const call = { method: "kestrel_getTransactionStatus", params: [hash], signal, isOnce: true };
    // A stale status that is open is no answer, since another node may know how it has ended.
    const mayBeStale = (result: unknown) => Boolean(result && endingOf(result as Status));
    const { result } = await endpoints.ask<Status | null>({ ...call, mayBeStale });
    if (result) cause = undefined;
    return { type: "status", status: result };
  };
  const askNode = (action: typeof send) =>
    action(state.entry as Attempt).catch((error): Event => {
      if (!(error instanceof KestrelError)) throw error;
      // A rejection says more than silence after it.
      if (error instanceof NodeError || !(cause instanceof NodeError)) cause = error;
      return { type: "silence" };
    });

  try {
    while (state.action !== "end" && state.action !== "unknown") {
      signal.throwIfAborted();
      const { action } = state;
      const event = (await clerk?.(state)) ?? (await askNode(action === "send" ? send : look));
      state = step(state, event);
      // Nodes that turn it away or are silent are asked less and less often.
      const isRepeat = state.action === "send" && event.type !== "stored";
      if (isRepeat || (action === "wait" && event.type === "silence")) {
        await sleep(pauseMs(++rounds), signal);
      } else if (state.action === "wait") {
        rounds = 0;
        if (event.type === "status") await sleep(POLL_MS, signal);
      }
    }
  } catch (error) {
    const isOfTheChain = error instanceof KestrelError && !(error instanceof CallersError);
    if (!isOfTheChain && !(signal.aborted && error === signal.reason)) throw error;
    if (isOfTheChain) cause = error;
    // An entry that is yet to be saved may never be the payment's.
    const entry = state.action === "save" && "signed" in state.entry! ? undefined : state.entry;
    state = step({ ...state, entry }, { type: "deadline" });
  }
  return verdictOf(state, cause);
}

function verdictOf({ action, entry, cause: why }: State, last?: Error): Verdict {
  const { hash, blockNumber, reason, rejection } = (entry ?? {}) as Ending;
  if (action === "unknown") {
    const cause = why ? new KestrelError(why, { cause: last }) : last;
    return { hash, verdict: "unknown", cause: cause ?? new KestrelError("it is not final yet") };
  }
  if (reason) return { hash, verdict: "not paid", reason, ...(rejection && { rejection }) };
  return { hash: hash!, verdict: "paid", blockNumber: BigInt(blockNumber!) };
}
