"""Keeps a store that is older than its wallet from paying again, or from calling a payment not paid.

Each attempt's hash and key are saved under its nonce, before the attempt itself. So a nonce that
another transaction has taken shows that the store is behind. A payer that starts checks every nonce
that had not been checked in this very store, since a copy of a folder can lack any of its files.

But an attempt that the store lacks may still be on its way, or run after a lost block, and a payer
that has just started cannot tell a copy from the true store. So it first finds a bound on the
nonces of such unseen attempts, and the store is whole once its own attempts have finally taken all
below that. Until then it signs only for the last nonce below the bound, which only one transaction
can take.
"""

import json
import math
from dataclasses import dataclass
from itertools import count

from kestrel_client.errors import CallersError
from kestrel_client.store import Ask, Store

# With these, a transaction does not have its nonce.
FREE = ("refusing", "refused", "expired")


class StoreIsBehind(CallersError):
    """Either the store is an old copy, or something else signs with the wallet's key."""


@dataclass(frozen=True)
class Look:
    """What a fill has said of the wallet's next nonce. Stores have their times in milliseconds."""

    nonce: int
    gap: str | None
    recovery: int
    asked_ms: int
    answered_ms: int
    # How soon every payer's attempts must be accepted, from when their fills were asked for.
    within_ms: int
    # From then on, no attempt that was signed before this payer began can be accepted.
    quiet_ms: int


def moved(key: str, places: int) -> str:
    """The key of a later or an earlier record of the same payment."""
    place, id = key.split(" ", 1)
    return f"{int(place) + places} {id}"


class Nonces:
    """Threads share it with no lock, since an update that is lost only leaves it knowing less."""

    def __init__(self, store: Store, address: str, first: int) -> None:
        self.store, self.address, self.first = store, address.lower(), first
        # The store's attempts have finally taken every nonce below this.
        self.known = first
        # No unseen attempt can run at this nonce, or at a later one.
        self.bound = math.inf
        # Whether the store is shown to have every attempt that has run, or still can.
        self.is_whole = False
        self.identity: str | None = None

    def may_sign(self, look: Look, ask: Ask) -> bool:
        if not self.check(look, ask):
            return False
        return self.is_whole or (self.known >= look.nonce and self.bound <= look.nonce + 1)

    def may_end(self, look: Look, ask: Ask, quiet_ms: int) -> bool:
        """Whether no unseen attempt can pay an ID that a payer with this `quiet_ms` has ended."""
        self.check(look, ask)
        is_quiet = look.gap != "open" and look.asked_ms >= quiet_ms
        return self.is_whole or (is_quiet and self.known >= look.nonce)

    def check(self, look: Look, ask: Ask) -> bool:
        """Raises if the store is behind. Gives false if a refusal has overtaken the look."""
        if self.identity is None:
            self.identity = getattr(self.store, "identity", str)()
        if not self.is_whole:
            self.bound = min(self.bound_by(look), self.bound)
        final = int(ask("eth_getTransactionCount", self.address, "latest"), 16)
        if (known_then := self.find(look.nonce - 1, final, ask)) is None:
            return False
        self.known = final if self.is_whole else max(self.known, known_then)
        # An attempt can outlive the refusal of those before it, so it vouches only for what was final.
        for nonce in range(self.known, min(final, look.nonce)):
            if not self.is_paid(nonce, look.recovery) and self.find(nonce, final, ask) is None:
                return False
            self.known = max(self.known, nonce + 1)
        if self.known >= self.bound:
            self.is_whole = True
        return True

    def save(self, nonce: int, tx_hash: str, key: str) -> None:
        value = json.dumps([tx_hash, key, min(self.known, nonce), self.identity])
        next(it for it in count() if self.store.add(self.key(nonce, it), value) == value)

    def bound_by(self, look: Look) -> float:
        """An attempt's nonce is a fill's, so it is past the next only after a refusal or recovery."""
        if look.gap == "open":
            return math.inf
        if look.asked_ms >= look.quiet_ms:
            return look.nonce
        if not look.gap and not look.recovery:
            return look.nonce + 1
        # Otherwise a program that starts anew for each call might never get to the end of its wait.
        gap = f" {look.nonce} {look.gap}" if look.gap else ""
        seen_ms = self.store.add(f"seen {self.address} {look.recovery}{gap}", str(look.answered_ms))
        return look.nonce + 1 if look.asked_ms >= int(seen_ms) + look.within_ms else math.inf

    def find(self, nonce: int, final: int, ask: Ask) -> int | None:
        """Finds the attempt with this nonce, and gives that below which all were known at its signing."""
        if nonce < self.first:
            return self.first
        place = 0
        while value := self.store.get(self.key(nonce, place)):
            tx_hash, key, *rest = json.loads(value)
            known, identity = rest or (nonce, "")
            if (found := ask("kestrel_getTransactionStatus", tx_hash)) and found[
                "status"
            ] not in FREE:
                # The loser of a nonce may be refused a block after the winner is final.
                if nonce < final and found["status"] != "finalized":
                    return None
                if self.has(key, tx_hash):
                    return int(known) if identity == self.identity else self.first
                break
            place += 1
        else:
            if place > 0 and nonce >= final:
                return None
        raise StoreIsBehind(
            f"the wallet has used nonce {nonce}, which this store does not know: either "
            "the store is an old copy, or something else signs with the wallet's key"
        )

    def is_paid(self, nonce: int, recovery: int) -> bool:
        """Whether the store has the nonce's first attempt as paid since the last recovery."""
        if not (value := self.store.get(self.key(nonce, 0))):
            return False
        tx_hash, key, *_ = json.loads(value)
        ending = json.loads(self.store.get(moved(key, 1)) or "{}")
        stands = "blockNumber" in ending and ending.get("recovery", 0) == recovery
        return ending.get("hash") == tx_hash and stands and self.has(key, tx_hash)

    def has(self, key: str, tx_hash: str) -> bool:
        """Whether `pay` would find the attempt, by reading its payment's records from the first."""
        earlier = (moved(key, -back) for back in range(int(key.split()[0]), 0, -1))
        return all(map(self.store.get, earlier)) and tx_hash in (self.store.get(key) or "")

    def key(self, nonce: int, place: int) -> str:
        return f"nonce {self.address} {nonce} {place}"
