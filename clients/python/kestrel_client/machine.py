"""The rules of paying, as a pure state machine. It gives a verdict only for what can never change.

A payment's records are a list that only grows: its signed attempts, and then its ending. Each is
saved before it is acted on, and an attempt is added only once the last one can never run.
`machine.ts` has the same rules, and `tests/clients/machine.json` the cases that both must pass.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any, Literal, assert_never

from kestrel_client.reasons import LASTING, PASSING, Reason

# One call settles at most this many attempts that it has signed or found.
MOST_ATTEMPTS = 8

# An attempt has `signed`, `hash` and, unless an earlier release saved it, `tip`. An ending has a
# `blockNumber` if it is paid, and otherwise a `reason`. With no `hash`, it was never signed.
Entry = Mapping[str, Any]


@dataclass(frozen=True)
class State:
    # What to do next. `look` and `wait` both ask for the attempt's status, the second once a node
    # is known to have it. `end` has its verdict in `entry`, and `unknown` has none.
    action: Literal["read", "sign", "save", "send", "look", "wait", "end", "unknown"]
    # The last that was read or saved, or else the one to save.
    entry: Entry | None = None
    # The first place in the list that is not known to be taken. `settle` has no list.
    place: int | None = None
    renews: bool = False
    attempts: int = 0
    # This call has signed the attempt and no node has judged it yet, so its nonce still looks free.
    fresh: bool = False
    # The attempt was shed or met silence, which explains its expiry as well as a slow clock would.
    delayed: bool | None = None
    # The attempt's last rejection that may pass.
    rejection: Reason | None = None
    # The tip that the next attempt must exceed.
    outbid: str | None = None
    # Why it gave up before its deadline.
    cause: str | None = None


@dataclass(frozen=True)
class Event:
    """What came of an action.

    - `stored`: the `entry` that the store has at `place`, after `read`, `sign` or `save`.
    - `signed`: a new attempt, or the ending of a payment whose estimate fails.
    - `accepted`: by this send or by an earlier copy.
    - `late`: it is past its `accept_before`, and no copy was ever accepted.
    - `silence`: no reply, another request's, a stale one, or an error that says nothing of copies.
    """

    type: Literal[
        "stored", "signed", "accepted", "rejected", "late", "status", "silence", "deadline"
    ]
    entry: Entry | None = None
    reason: Reason | None = None
    status: Mapping[str, Any] | None = None


def paying(renews: bool) -> State:
    return State("read", place=0, renews=renews)


def settling(attempt: Entry) -> State:
    return follow(State("read"), attempt)


def step(state: State, event: Event) -> State:
    match event.type:
        case "stored":
            if not event.entry:
                return follow(state, state.entry) if state.entry else replace(state, action="sign")
            assert state.place is not None
            after = replace(state, place=state.place + 1)
            if state.action == "read" and "signed" in event.entry:
                return replace(after, entry=event.entry)
            # Another process may have taken the place first, and only what is saved counts.
            is_own = state.action == "save" and event.entry.get("hash") == held(state).get("hash")
            return follow(after, event.entry, is_own)
        case "signed":
            return replace(state, action="save", entry=event.entry)
        case "accepted":
            return replace(state, action="wait", fresh=False, rejection=None)
        case "rejected":
            if event.reason in LASTING:
                return conclude(state, {"reason": event.reason})
            # A copy may be on its way, or be sent later, and pass then.
            return replace(state, action="look", fresh=False, rejection=event.reason)
        case "late":
            if state.fresh and not state.delayed:
                return give_up(state, "it expired before it was accepted: check the clock")
            if state.rejection:
                return conclude(state, {"reason": "expired", "rejection": state.rejection})
            if state.place is None:
                return conclude(state, {"reason": "expired"})
            # A crash or an outage kept it from the chain, which has said nothing of the payment.
            return sign_again(state, "expired")
        case "status":
            if not event.status:
                return replace(state, action="send")
            ending = ending_of(event.status)
            return conclude(state, ending) if ending else step(state, Event("accepted"))
        case "silence":
            state = replace(state, delayed=True)
            # A node that sheds sends still gives statuses, and one that cannot search its past
            # takes sends.
            if state.action == "wait":
                return state
            return replace(state, action="look" if state.action == "send" else "send")
        case "deadline":
            return give_up(state)
    assert_never(event.type)


def held(state: State) -> Entry:
    assert state.entry
    return state.entry


def follow(state: State, entry: Entry, fresh: bool = False) -> State:
    if "signed" not in entry:
        return replace(state, action="end", entry=entry)
    state = replace(state, action="send", entry=entry, fresh=fresh, rejection=None, delayed=None)
    return replace(state, attempts=state.attempts + 1)


def ending_of(status: Mapping[str, Any]) -> Entry | None:
    match status["status"]:
        case "refused" | "expired":
            return {"reason": status.get("reason", "expired")}
        case "finalized" if status["result"] == "success":
            return {"blockNumber": str(int(status["blockNumber"], 16))}
        case "finalized":
            return {"reason": "reverted"}
    return None


def conclude(state: State, ending: Entry) -> State:
    """The attempt has run, or never can."""
    entry = {"hash": held(state)["hash"], **ending}
    if state.place is None:
        return replace(state, action="end", entry=entry)
    reason = ending.get("rejection") or ending.get("reason")
    if reason in PASSING or (state.renews and ending.get("reason") == "expired"):
        return sign_again(state, str(reason))
    # Unless it is saved, a later call could hear of a reason to sign again.
    return replace(state, action="save", entry=entry, fresh=False)


def sign_again(state: State, reason: str) -> State:
    if state.attempts >= MOST_ATTEMPTS:
        return give_up(state, f"its last attempt got {reason}")
    outbid = held(state).get("tip", "0") if reason == "price_floor" else None
    return replace(state, action="sign", fresh=False, outbid=outbid)


def give_up(state: State, cause: str | None = None) -> State:
    return replace(state, action="unknown", cause=cause)
