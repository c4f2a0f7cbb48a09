"""Finds that a store is older than its wallet, before that makes a payment again.

Each attempt's hash is saved under its nonce before it is sent. So if the transaction before the
next nonce is one of those, the store has all that was signed up to then.
"""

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
        if not (hashes := list(takewhile(bool, saved))):
            raise StoreIsBehind(
                f"the wallet has used nonce {nonce - 1}, which this store does not know: either "
                "the store is an old copy, or something else signs with the wallet's key"
            )
        if not any((it := status_of(str(each))) and it["status"] not in FREE for each in hashes):
            raise NonceIsFree(f"no transaction of this store has nonce {nonce - 1} now")

    def save(self, nonce: int, tx_hash: str) -> None:
        next(it for it in count() if self.store.add(self.key(nonce, it), tx_hash) == tx_hash)
