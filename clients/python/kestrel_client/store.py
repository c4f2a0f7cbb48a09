"""Ties a store to its wallet and its chain.

A store in the wrong place pays again, or calls another chain's payment paid. A chain is named by
its genesis, as many have the same ID.
"""

import re
from collections.abc import Callable
from typing import Any, Protocol

from kestrel_client.errors import CallersError

# Makes a call of JSON-RPC, given its method and parameters.
Ask = Callable[..., Any]


class Store(Protocol):
    """Durable records that never change. Every process that pays from a wallet must use the same.

    It may also have `some(matches)`, which says whether any value matches. Without that, nothing
    tells an empty store from one that was in use before `create_store` existed, so both are taken.

    If a copy of it can have a record and lack an earlier one, which a database's backup never does,
    it must have `identity()` too. That gives text which no copy shares.
    """

    def get(self, key: str) -> str | None: ...

    def add(self, key: str, value: str) -> str:
        """Saves `value` unless the key has one, atomically. Gives the key's value once durable."""


class WrongStore(CallersError):
    """The store was not made for this wallet and this chain."""


class Owner:
    def __init__(self, store: Store, address: str) -> None:
        self.store, self.address = store, address.lower()
        self.key = f"wallet {self.address}"
        self.genesis: str | None = None

    def create(self, ask: Ask) -> None:
        if self.store.get(self.key):
            raise WrongStore(f"the store of {self.address} exists already")
        self.store.add(self.key, self.genesis_hash(ask))
        self.check(ask)

    def check(self, ask: Ask) -> str:
        """Raises unless the store is this wallet's, and names no other chain. Gives the genesis."""
        named, some = self.store.get(self.key), getattr(self.store, "some", None)
        if not named and some and not some(self.is_old):
            raise WrongStore(
                f"this is no store of {self.address}: check that its volume is mounted, or if "
                "this wallet has never had one, call `create_store` once"
            )
        return self.check_chain(named, ask)

    def is_old(self, value: str) -> bool:
        """A record with a genesis may have been left in a mount point after its volume had gone."""
        return bool(re.search(f'"from": ?"{self.address}"', value)) and '"genesis"' not in value

    def check_chain(self, named: str | None, ask: Ask) -> str:
        """The store and each record name their chain, unless an earlier release wrote them."""
        genesis = self.genesis_hash(ask)
        if named and named != genesis:
            raise WrongStore(f"the store is of the chain with genesis {named}, and not {genesis}")
        return genesis

    def check_paid(self, tx_hash: str, ask: Ask) -> None:
        """A `paid` that names no chain may be another's, so this chain must know it."""
        if not ask("kestrel_getTransactionStatus", tx_hash):
            raise WrongStore(
                f"the store has {tx_hash} as paid, but this chain lacks it: either the store is "
                "of another chain, or a restore has undone the payment"
            )

    def genesis_hash(self, ask: Ask) -> str:
        self.genesis = self.genesis or ask("kestrel_checkHead").get("genesis")
        # A node of an earlier release gives only the block, for which it may need the archive.
        self.genesis = self.genesis or str(ask("eth_getHeaderByNumber", "0x0")["hash"])
        return self.genesis
