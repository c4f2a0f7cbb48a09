"""Finds that a store is older than its wallet, before that makes a payment again.

Each attempt's hash is saved under its nonce before it is sent. So if the transaction before the
next nonce is one of those, the store has all that was signed up to then.
"""

from collections.abc import Callable
from itertools import count, takewhile
from typing import Any, Protocol

from kestrel_client.errors import KestrelError

# With these, a transaction does not have its nonce.
FREE = ("refusing", "refused", "expired")


class Store(Protocol):
    """Durable records that never change. Every process that pays from a wallet must use the same."""

    def get(self, key: str) -> str | None: ...

    def add(self, key: str, value: str) -> str:
        """Saves `value` unless the key has one, atomically. Gives the key's value once durable."""


class StoreIsBehind(KestrelError):
    """Either the store is an old copy, or something else signs with the wallet's key."""


class Nonces:
    def __init__(self, store: Store, address: str, first: int) -> None:
        self.store, self.address, self.first = store, address.lower(), first
        # The one that this process has checked and saved last.
        self.last: int | None = None

    def key(self, nonce: int, place: int) -> str:
        return f"nonce {self.address} {nonce} {place}"

    def check(self, nonce: int, status_of: Callable[[str], Any]) -> None:
        """Raises unless the store knows what took the nonce before this one."""
        if nonce <= self.first or self.last in (nonce - 1, nonce):
            return
        saved = (self.store.get(self.key(nonce - 1, place)) for place in count())
        if not (hashes := list(takewhile(bool, saved))):
            raise StoreIsBehind(
                f"the wallet has used nonce {nonce - 1}, which this store does not know: either "
                "the store is an old copy, or something else signs with the wallet's key"
            )
        if not any((it := status_of(str(each))) and it["status"] not in FREE for each in hashes):
            # It may just have been refused.
            raise KestrelError(f"no transaction of this store has nonce {nonce - 1} now")

    def save(self, nonce: int, tx_hash: str) -> None:
        next(it for it in count() if self.store.add(self.key(nonce, it), tx_hash) == tx_hash)
        self.last = nonce
