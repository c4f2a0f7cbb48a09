"""Finds that a store is older than its wallet, before that makes a payment again.

Each attempt's hash and key are saved under its nonce, before the attempt itself. So if the
transaction before the next nonce is an attempt that the store has, it has all that was signed up
to then.

That misses an attempt which is still on its way. It does no harm if it has the next nonce, since
only one transaction can. It has a later one only if a refusal has freed the next nonce since it was
signed.
"""

import json
import math
import time
from collections.abc import Callable
from itertools import count, takewhile
from typing import Any

from kestrel_client.errors import CallersError, KestrelError
from kestrel_client.store import Store

# With these, a transaction does not have its nonce.
FREE = ("refusing", "refused", "expired")
# How long the chain keeps a transaction that waits behind a free nonce.
QUEUED_S = 30


class StoreIsBehind(CallersError):
    """Either the store is an old copy, or something else signs with the wallet's key."""


class NonceIsFree(KestrelError):
    """It may just have been refused, and the node then names another nonce."""


class Nonces:
    def __init__(self, store: Store, address: str, first: int) -> None:
        self.store, self.address, self.first = store, address.lower(), first
        # Whoever used another copy of the store had stopped by then.
        self.began_s = math.inf
        # The lowest nonce that was free and had never been refused. No earlier attempt has a higher.
        self.untouched = math.inf

    def key(self, nonce: int, place: int) -> str:
        return f"nonce {self.address} {nonce} {place}"

    def check(self, nonce: int, status_of: Callable[[str], Any]) -> None:
        """Raises unless the store knows what took the nonce before this one."""
        if nonce <= self.first:
            return
        saved = (self.store.get(self.key(nonce - 1, place)) for place in count())
        attempts = [json.loads(str(it)) for it in takewhile(bool, saved)]
        for tx_hash, key in attempts:
            if (found := status_of(tx_hash)) and found["status"] not in FREE:
                # A copy can end between the two writes.
                if tx_hash in (self.store.get(key) or ""):
                    return
                break
        else:
            if attempts:
                raise NonceIsFree(f"no transaction of this store has nonce {nonce - 1} now")
        raise StoreIsBehind(
            f"the wallet has used nonce {nonce - 1}, which this store does not know: either "
            "the store is an old copy, or something else signs with the wallet's key"
        )

    def seconds_until_safe(self, nonce: int, refusals: str | None, accept_within_s: float) -> float:
        """How long a payer that has since stopped may still have a live attempt past this nonce.

        `refusals` is the fill's, which changes with each refusal.
        """
        self.began_s, life_s = min(self.began_s, time.time()), accept_within_s + QUEUED_S
        if not refusals:
            self.untouched = min(self.untouched, nonce)
        if nonce >= self.untouched or time.time() >= self.began_s + life_s:
            return 0
        # Otherwise a program that starts anew for each call might never get to the end of its wait.
        key, now_ms = f"freed {self.address} {nonce} {refusals}", math.ceil(time.time() * 1000)
        seen_s = int(self.store.add(key, str(now_ms))) / 1000
        return max(0, min(self.began_s, seen_s) + life_s - time.time())

    def save(self, nonce: int, tx_hash: str, key: str) -> None:
        value = json.dumps([tx_hash, key])
        next(it for it in count() if self.store.add(self.key(nonce, it), value) == value)
