"""Makes each payment once, by the caller's ID for it, through crashes and beside other processes.

A payment's records are a list that only grows: its signed attempts, and then its verdict. Each is
saved before it is acted on, and an attempt is added only once the last one can never run.
"""

import json
import re
import threading
import time
from contextlib import suppress
from typing import Any, Protocol

from eth_account.signers.base import BaseAccount
from web3 import Web3

from kestrel_client.connection import Connection, as_hex
from kestrel_client.deadlines import ACCEPT_WITHIN_S, Settlement, accept_before
from kestrel_client.errors import KestrelError
from kestrel_client.sends import payment_id

# One call of `pay` settles at most this many attempts that it has signed or found.
MOST_ATTEMPTS = 8
# These are no fault of the payment's, so it is signed again.
PASSING = re.compile(
    "earlier_transaction_refused|nonce_gap|nonce_used|nonce_too_low|deferred_too_long|place_lost|"
    "too_heavy_to_rebuild|underpriced"
)
FILLED = ("chainId", "nonce", "gas", "maxFeePerGas", "maxPriorityFeePerGas")


class Store(Protocol):
    """Durable records that never change. Every process that pays from a wallet must use the same."""

    def get(self, key: str) -> str | None: ...

    def add(self, key: str, value: str) -> str:
        """Saves `value` unless the key has one, atomically. Gives the key's value once durable."""


class IdReused(KestrelError):
    """The ID is that of a payment with other terms."""


class Payer:
    """Pays from one wallet. It is safe to share between threads."""

    def __init__(self, connection: Connection, account: BaseAccount, store: Store) -> None:
        self._connection, self._account, self._store = connection, account, store
        # Each payment is accepted before the next takes a nonce.
        self._turn = threading.Lock()

    def pay(
        self, id: str, *, to: str, value: int = 0, data: bytes | str = b"", timeout_s: float = 120
    ) -> Settlement:
        """Makes the payment, unless it has been made.

        After `unknown`, or any error, call it again with the same ID. The other two verdicts are
        for good, so an ID that is `not paid` never pays. Raises `NodeError` if its estimate fails,
        and `IdReused` if the ID was given for another payment.
        """
        if not isinstance(id, str) or not id:
            raise TypeError("a payment's ID must be some text")
        terms = {"from": self._account.address, "to": to, "value": hex(value), "data": as_hex(data)}
        terms = {name: it.lower() for name, it in terms.items()}

        def read(record: str) -> Any:
            if (saved := json.loads(record))["terms"] != terms:
                raise IdReused(f"the ID {id!r} is that of a payment with other terms")
            return saved

        place, found = -1, None
        while record := self._store.get(f"{place + 1} {id}"):
            place, found = place + 1, record
        saved = read(found or self._attempt(f"0 {id}", terms))
        place, attempts = max(place, 0), 0
        while "signed" in saved:
            # Another process may send the same attempt, so no rejection counts unless it lasts.
            end = self._connection.settle(saved["signed"], timeout_s=timeout_s, is_resumed=True)
            if end.verdict == "unknown":
                return end
            place, attempts = place + 1, attempts + 1
            # One that was found may have expired only because its process had crashed.
            if PASSING.fullmatch(end.reason or "") or (end.reason == "expired" and found):
                if attempts == MOST_ATTEMPTS:
                    cause = KestrelError(f"its last attempt got {end.reason}")
                    return Settlement(end.hash, "unknown", cause=cause)
                record = self._attempt(f"{place} {id}", terms)
            else:
                is_paid = end.verdict == "paid"
                why = {"blockNumber": str(end.block_number)} if is_paid else {"reason": end.reason}
                verdict = json.dumps({"terms": terms, "hash": end.hash, **why})
                record = self._store.add(f"{place} {id}", verdict)
            saved, found = read(record), None
        if "reason" in saved:
            return Settlement(saved["hash"], "not paid", reason=saved["reason"])
        return Settlement(saved["hash"], "paid", block_number=int(saved["blockNumber"]))

    def _attempt(self, key: str, terms: dict[str, str]) -> str:
        """Signs, saves and sends a new attempt, unless the key has a record. Gives the key's."""
        with self._turn:
            if other := self._store.get(key):
                return other
            signed = self._sign(terms)
            own = json.dumps({"terms": terms, "signed": signed})
            if (record := self._store.add(key, own)) == own:
                # `settle` repeats this, and judges any error.
                with suppress(KestrelError):
                    self._connection.deliver(signed)
            return record

    def _sign(self, terms: dict[str, str]) -> str:
        entries = {"accessList": payment_id() + accept_before(time.time() + ACCEPT_WITHIN_S)}
        filled = self._connection.request("eth_fillTransaction", [terms | entries])["tx"]
        transaction: Any = {name: int(filled[name], 16) for name in FILLED} | entries
        transaction["to"] = Web3.to_checksum_address(terms["to"])
        transaction |= {"value": int(terms["value"], 16), "data": terms["data"]}
        return as_hex(self._account.sign_transaction(transaction).raw_transaction)
