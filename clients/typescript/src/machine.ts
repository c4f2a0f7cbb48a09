// The rules of paying, as a pure state machine. It gives a verdict only for what can never change.
//
// A payment's records are a list that only grows: its signed attempts, and then its ending. Each is
// saved before it is acted on, and an attempt is added only once the last one can never run.
// `machine.py` has the same rules, and `tests/clients/machine.json` the cases that both must pass.

import type { Hex } from "./errors.ts";
import { LASTING, PASSING, type Reason } from "./reasons.ts";

/** One call settles at most this many attempts that it has signed or found. */
const MOST_ATTEMPTS = 8;

/** An attempt that an earlier release saved has no `tip`. */
export type Attempt = { signed: Hex; hash: Hex; tip?: string };
/** With no `reason`, it is paid. With no `hash`, it was never signed. */
export type Ending = { hash?: Hex; blockNumber?: string; reason?: Reason; rejection?: Reason };
export type Entry = Attempt | Ending;

export interface Status {
  status: string;
  result?: string;
  reason?: Reason;
  blockNumber?: Hex;
}

export interface State {
  /**
   * What to do next. `look` and `wait` both ask for the attempt's status, the second once a node is
   * known to have it. `end` has its verdict in `entry`, and `unknown` has none.
   */
  action: "read" | "sign" | "save" | "send" | "look" | "wait" | "end" | "unknown";
  /** The last that was read or saved, or else the one to save. */
  entry?: Entry;
  /** The first place in the list that is not known to be taken. `settle` has no list. */
  place?: number;
  renews: boolean;
  attempts: number;
  /** This call has signed the attempt and no node has judged it yet, so its nonce still looks free. */
  fresh: boolean;
  /** The attempt was shed or met silence, which explains its expiry as well as a slow clock would. */
  delayed?: true;
  /** The attempt's last rejection that may pass. */
  rejection?: Reason;
  /** The tip that the next attempt must exceed. */
  outbid?: string;
  /** Why it gave up before its deadline. */
  cause?: string;
}

export type Event =
  /** What the store has at `place`, after `read`, `sign` or `save`. */
  | { type: "stored"; entry: Entry | null }
  /** A new attempt, or the ending of a payment whose estimate fails. */
  | { type: "signed"; entry: Entry }
  /** By this send or by an earlier copy. */
  | { type: "accepted" }
  | { type: "rejected"; reason: Reason }
  /** It is past its `acceptBefore`, and no copy was ever accepted. */
  | { type: "late" }
  | { type: "status"; status: Status | null }
  /** No reply, another request's, a stale one, or an error that says nothing of other copies. */
  | { type: "silence" }
  | { type: "deadline" };

export const paying = (renews: boolean): State => ({
  action: "read",
  place: 0,
  renews,
  attempts: 0,
  fresh: false,
});

export const settling = (attempt: Attempt) =>
  follow({ ...paying(false), place: undefined }, attempt);

export function step(state: State, event: Event): State {
  const { action, entry } = state;
  switch (event.type) {
    case "stored": {
      if (!event.entry) return entry ? follow(state, entry) : { ...state, action: "sign" };
      const next = { ...state, place: state.place! + 1 };
      if (action === "read" && "signed" in event.entry) return { ...next, entry: event.entry };
      // Another process may have taken the place first, and only what is saved counts.
      return follow(next, event.entry, action === "save" && event.entry.hash === entry!.hash);
    }
    case "signed":
      return { ...state, action: "save", entry: event.entry };
    case "accepted":
      return { ...state, action: "wait", fresh: false, rejection: undefined };
    case "rejected":
      if (LASTING.has(event.reason)) return conclude(state, { reason: event.reason });
      // A copy may be on its way, or be sent later, and pass then.
      return { ...state, action: "look", fresh: false, rejection: event.reason };
    case "late":
      if (state.fresh && !state.delayed)
        return giveUp(state, "it expired before it was accepted: check the clock");
      if (state.rejection || state.place === undefined) {
        return conclude(state, { reason: "expired", rejection: state.rejection });
      }
      // A crash or an outage kept it from the chain, which has said nothing of the payment.
      return signAgain(state, "expired");
    case "status": {
      if (!event.status) return { ...state, action: "send" };
      const ending = endingOf(event.status);
      return ending ? conclude(state, ending) : step(state, { type: "accepted" });
    }
    case "silence":
      state = { ...state, delayed: true };
      // A node that sheds sends still gives statuses, and one that cannot search its past takes sends.
      return { ...state, action: action === "send" ? "look" : action === "look" ? "send" : action };
    case "deadline":
      return giveUp(state);
  }
}

function follow(state: State, entry: Entry, fresh = false): State {
  if (!("signed" in entry)) return { ...state, action: "end", entry };
  const attempts = state.attempts + 1;
  return {
    ...state,
    action: "send",
    entry,
    attempts,
    fresh,
    rejection: undefined,
    delayed: undefined,
  };
}

export function endingOf({ status, result, reason, blockNumber }: Status): Ending | undefined {
  if (status === "refused" || status === "expired") return { reason: reason ?? "expired" };
  if (status !== "finalized") return undefined;
  return result === "success" ? { blockNumber: `${BigInt(blockNumber!)}` } : { reason: "reverted" };
}

/** The attempt has run, or never can. */
function conclude(state: State, ending: Ending): State {
  const entry = { hash: state.entry!.hash, ...ending };
  if (state.place === undefined) return { ...state, action: "end", entry };
  const reason = ending.rejection ?? ending.reason;
  const isRenewed = state.renews && ending.reason === "expired";
  if (PASSING.has(reason) || isRenewed) return signAgain(state, reason!);
  // Unless it is saved, a later call could hear of a reason to sign again.
  return { ...state, action: "save", entry, fresh: false };
}

function signAgain(state: State, reason: Reason): State {
  if (state.attempts >= MOST_ATTEMPTS) return giveUp(state, `its last attempt got ${reason}`);
  const outbid = reason === "price_floor" ? ((state.entry as Attempt).tip ?? "0") : undefined;
  return { ...state, action: "sign", fresh: false, outbid };
}

const giveUp = (state: State, cause?: string): State => ({ ...state, action: "unknown", cause });
