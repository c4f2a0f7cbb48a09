"""Finds that a store is older than its wallet, before that makes a payment again.

Each attempt's hash and key are saved under its nonce, before the attempt itself. So if the
transaction before the next nonce is an attempt that the store has, it has all that was signed up
to then.
"""

import json
from collections.abc import Callable
from itertools import count, takewhile
from typing import Any

from kestrel_client.errors import CallersError, KestrelError
from kestrel_client.store import Store

# With these, a transaction does not have its nonce.
FREE = ("refusing", "refused", "expired")


class StoreIsBehind(CallersError):
    """Either the store is an old copy, or something else signs with the wallet's key."""


class NonceIsFree(KestrelError):
    """It may just have been refused, and the node then names another nonce."""


class Nonces:
    def __init__(self, store: Store, address: str, first: int) -> None:
        self.store, self.address, self.first = store, address.lower(), first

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

    def save(self, nonce: int, tx_hash: str, key: str) -> None:
        value = json.dumps([tx_hash, key])
        next(it for it in count() if self.store.add(self.key(nonce, it), value) == value)
