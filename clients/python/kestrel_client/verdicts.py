"""Runs the state machine of `machine.py` against nodes and a store, until it has a verdict."""

import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Literal

from kestrel_client.endpoints import Call, pause_s
from kestrel_client.errors import CallersError, Code, KestrelError, NodeError
from kestrel_client.machine import Entry, Event, State, ending_of, held, step
from kestrel_client.outcomes import POLL_S
from kestrel_client.reasons import Reason
from kestrel_client.sends import Sends

# The API documents these words, which tell it from the expiry of an accepted copy.
NEVER_ACCEPTED = "expired: this transaction had to be accepted before"

# Sees every state, and performs the actions that need the store or the account.
Clerk = Callable[[State], Event | None]


@dataclass(frozen=True)
class Settlement:
    """After `unknown`, settle the same bytes again. The other two verdicts are for good."""

    # A `Payer` has none for a payment that it never signed.
    hash: str | None
    verdict: Literal["paid", "not paid", "unknown"]
    # Where it is paid.
    block_number: int | None = None
    # Why it is not paid.
    reason: Reason | None = None
    # Why nodes turned it away, if they did so until it had expired.
    rejection: Reason | None = None
    # Why it is unknown.
    cause: Exception | None = None


class Run:
    """One call of `settle` or `pay`, which ends by the time `until` of `time.monotonic`."""

    def __init__(self, sends: Sends, until: float) -> None:
        self.sends, self.until = sends, until
        self.cause: Exception | None = None

    def verdict(self, state: State, clerk: Clerk) -> Settlement:
        rounds = 0
        try:
            while state.action not in ("end", "unknown") and time.monotonic() < self.until:
                action = state.action
                event = clerk(state) or self.ask_node(state)
                state = step(state, event)
                # Nodes that turn it away or are silent are asked less and less often.
                is_repeat = state.action == "send" and event.type != "stored"
                if is_repeat or (action, event.type) == ("wait", "silence"):
                    rounds += 1
                    self.sleep(pause_s(rounds))
                elif state.action == "wait":
                    rounds = 0
                    self.sleep(POLL_S if event.type == "status" else 0)
        except CallersError:
            raise
        except KestrelError as error:
            self.cause = error
        if state.action not in ("end", "unknown"):
            # An entry that is yet to be saved may never be the payment's.
            is_unsaved = state.action == "save" and "signed" in held(state)
            state = step(replace(state, entry=None) if is_unsaved else state, Event("deadline"))
        return self.settlement_of(state)

    def sleep(self, seconds: float) -> None:
        time.sleep(max(min(seconds, self.until - time.monotonic()), 0))

    def ask_node(self, state: State) -> Event:
        try:
            return (self.send if state.action == "send" else self.look)(held(state))
        except KestrelError as error:
            # A rejection says more than silence after it.
            if isinstance(error, NodeError) or not isinstance(self.cause, NodeError):
                self.cause = error
            return Event("silence")

    def send(self, attempt: Entry) -> Event:
        self.cause = error = self.sends.try_once(attempt["signed"], self.until)
        if not error:
            return Event("accepted")
        if error.code != Code.REJECTED or not error.reason:
            raise error
        if error.message.startswith(NEVER_ACCEPTED):
            return Event("late")
        return Event("rejected", reason=error.reason)

    def look(self, attempt: Entry) -> Event:
        call = Call("kestrel_getTransactionStatus", [attempt["hash"]], until=self.until)
        # A stale status that is open is no answer, since another node may know how it has ended.
        call = replace(call, is_once=True, may_be_stale=lambda it: bool(it and ending_of(it)))
        if status := self.sends.endpoints.ask(call).result:
            self.cause = None
        return Event("status", status=status)

    def settlement_of(self, state: State) -> Settlement:
        entry = state.entry or {}
        tx_hash = entry.get("hash")
        if state.action == "unknown":
            cause = self.cause or TimeoutError("it is not final yet")
            if state.cause:
                cause = KestrelError(state.cause)
                cause.__cause__ = self.cause
            return Settlement(tx_hash, "unknown", cause=cause)
        if reason := entry.get("reason"):
            return Settlement(tx_hash, "not paid", reason=reason, rejection=entry.get("rejection"))
        return Settlement(tx_hash, "paid", block_number=int(entry["blockNumber"]))
