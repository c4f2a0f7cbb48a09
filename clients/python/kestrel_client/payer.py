"""Makes each payment once, by the caller's ID for it, through crashes and beside other processes.

A payment's records are a list that only grows: its signed attempts, and then its verdict. Each is
saved before it is acted on, and an attempt is added only once the last one can never run.
"""

import json
import math
import re
import threading
import time
from contextlib import suppress
from functools import partial
from typing import Any, NotRequired, TypedDict, Unpack

from eth_account.signers.base import BaseAccount
from web3 import Web3

from kestrel_client.connection import Connection, as_hex
from kestrel_client.deadlines import ACCEPT_WITHIN_S, Settlement, accept_before
from kestrel_client.errors import Code, KestrelError, NodeError
from kestrel_client.nonces import Nonces, Store, StoreIsBehind
from kestrel_client.reasons import PASSING, Reason
from kestrel_client.sends import hash_of, payment_id

# One call of `pay` settles at most this many attempts that it has signed or found.
MOST_ATTEMPTS = 8
REFERENCE_BYTES = 140
FILLED = ("chainId", "nonce", "gas", "maxFeePerGas", "maxPriorityFeePerGas")


class IdReused(KestrelError):
    """The ID is that of a payment with other terms."""


class Terms(TypedDict):
    """What to pay, and how."""

    to: str
    value: NotRequired[int]
    data: NotRequired[bytes | str]
    # Text for the payee, such as an invoice's number. It is sent after any `data`.
    reference: NotRequired[str]
    # For the whole call, by default 120. It cannot interrupt this thread's store or account.
    timeout_s: NotRequired[float]
    # How soon the chain must accept each attempt, by default 60.
    accept_within_s: NotRequired[float]
    # Signs it again if it expires, for a payment that nobody is waiting at a till for.
    renews_expired: NotRequired[bool]
    # With a higher estimate it is not paid, so that a payee's code cannot run up the fee.
    most_gas: NotRequired[int]


class Order:
    """One call of `pay`."""

    def __init__(self, id: str, sender: str, given: Terms) -> None:
        if not isinstance(id, str) or not id:
            raise TypeError("a payment's ID must be some text")
        if unknown := given.keys() - Terms.__annotations__.keys():
            raise TypeError(f"a payment has no {unknown.pop()}")
        if not (timeout_s := given.get("timeout_s", 120)) >= 0:
            raise ValueError("timeout_s must be 0 or more")
        self.id, self.given, self.terms = id, given, terms_of(sender, given)
        self.until = time.monotonic() + timeout_s
        # That of the last attempt.
        self.hash: str | None = None

    @property
    def left_s(self) -> float:
        return min(max(self.until - time.monotonic(), 0), threading.TIMEOUT_MAX)

    def read(self, record: str) -> Any:
        if (saved := json.loads(record))["terms"] != self.terms:
            raise IdReused(f"the ID {self.id!r} is that of a payment with other terms")
        return saved


class Payer:
    """Pays from one wallet. It is safe to share between threads.

    :param first_nonce: The wallet's nonce when the store was made, if nothing else signs with its
        key. The payer then raises `StoreIsBehind`, where an old copy of the store would pay again.
        Start on a copy only once the last payer's attempts can no longer be accepted or queued,
        since none shows.
    """

    def __init__(
        self,
        connection: Connection,
        account: BaseAccount,
        store: Store,
        *,
        first_nonce: int | None = None,
    ) -> None:
        self._connection, self._account, self._store = connection, account, store
        self._nonces = None if first_nonce is None else Nonces(store, account.address, first_nonce)
        # Each payment is accepted before the next takes a nonce.
        self._turn = threading.Lock()
        # A sender's price floor is a price that it has used.
        self._highest_tip = 0

    def pay(self, id: str, **terms: Unpack[Terms]) -> Settlement:
        """Makes the payment, unless it has been made.

        After `unknown`, call it again with the same ID. The other two verdicts are for good, so an
        ID that is `not paid` never pays. It raises only for a bad argument, such as `IdReused`, or
        an error of the store or the account. That is as `unknown`.
        """
        order = Order(id, self._account.address, terms)
        try:
            return self._pay(order)
        except (IdReused, StoreIsBehind):
            raise
        except KestrelError as cause:
            return Settlement(order.hash, "unknown", cause=cause)

    def _pay(self, order: Order) -> Settlement:
        place, found = -1, None
        while record := self._store.get(f"{place + 1} {order.id}"):
            place, found = place + 1, record
        saved = order.read(found or self._attempt(f"0 {order.id}", order))
        place, attempts = max(place, 0), 0
        while "signed" in saved:
            # Another process may send the same attempt, so no rejection counts unless it lasts.
            end = self._connection.settle(saved["signed"], timeout_s=order.left_s, is_resumed=True)
            if end.verdict == "unknown":
                return end
            order.hash, reason = end.hash, end.rejection or end.reason
            place, attempts = place + 1, attempts + 1
            if reason in PASSING or (end.reason == "expired" and order.given.get("renews_expired")):
                if attempts == MOST_ATTEMPTS:
                    raise KestrelError(f"its last attempt got {reason}")
                outbid = int(saved["tip"]) if reason == "price_floor" else None
                record = self._attempt(f"{place} {order.id}", order, outbid)
            else:
                verdict = json.dumps({"terms": order.terms, **ending_of(end)})
                record = self._store.add(f"{place} {order.id}", verdict)
            saved = order.read(record)
        if reason := saved.get("reason"):
            rejection = saved.get("rejection")
            return Settlement(saved.get("hash"), "not paid", reason=reason, rejection=rejection)
        return Settlement(saved["hash"], "paid", block_number=int(saved["blockNumber"]))

    def _attempt(self, key: str, order: Order, outbid: int | None = None) -> str:
        """Signs, saves and sends a new attempt, unless the key has a record. Gives the key's."""
        if not self._turn.acquire(timeout=order.left_s):
            raise KestrelError("its time ran out behind the wallet's other payments")
        try:
            if other := self._store.get(key):
                return other
            made = self._sign(order, outbid)
            if not order.left_s:
                raise KestrelError("its time ran out before it was signed")
            own = json.dumps({"terms": order.terms, **made})
            if (record := self._store.add(key, own)) == own and "signed" in made:
                # `settle` repeats this, and judges any error.
                with suppress(KestrelError):
                    self._connection.deliver(made["signed"], timeout_s=order.left_s)
            return record
        finally:
            self._turn.release()

    def _sign(self, order: Order, outbid: int | None) -> dict[str, str]:
        """A payment whose estimate fails ends there."""

        def entries() -> dict[str, Any]:
            limit = time.time() + order.given.get("accept_within_s", ACCEPT_WITHIN_S)
            return {"accessList": payment_id() + accept_before(limit)}

        def ask(method: str, *params: object) -> Any:
            return self._connection.request(method, params, timeout_s=order.left_s)

        def check(nonce: str) -> None:
            if self._nonces:
                self._nonces.check(int(nonce, 16), partial(ask, "kestrel_getTransactionStatus"))

        terms = order.terms
        try:
            filled = ask("eth_fillTransaction", terms | entries())["tx"]
        except NodeError as error:
            if not (reason := fault_in(error)):
                raise
            # It may fail only because it has been made.
            if self._nonces:
                check(ask("eth_getTransactionCount", terms["from"], "pending"))
            return {"reason": reason}
        check(filled["nonce"])
        # The fill may have waited for longer than an attempt lasts.
        transaction: Any = {name: int(filled[name], 16) for name in FILLED} | entries()
        if transaction["gas"] > order.given.get("most_gas", math.inf):
            return {"reason": "estimate_failed"}
        tip = suggested = transaction["maxPriorityFeePerGas"]
        if outbid is not None:
            tip = max(suggested, outbid, self._highest_tip) + 1
        self._highest_tip = max(self._highest_tip, tip)
        transaction["maxFeePerGas"] += tip - suggested
        transaction |= {"to": Web3.to_checksum_address(terms["to"]), "maxPriorityFeePerGas": tip}
        transaction |= {"value": int(terms["value"], 16), "data": terms["data"]}
        signed = as_hex(self._account.sign_transaction(transaction).raw_transaction)
        if self._nonces:
            self._nonces.save(transaction["nonce"], hash_of(signed))
        return {"signed": signed, "tip": str(tip)}


def ending_of(end: Settlement) -> dict[str, Any]:
    if end.verdict == "paid":
        return {"hash": end.hash, "blockNumber": str(end.block_number)}
    rejection = {"rejection": end.rejection} if end.rejection else {}
    return {"hash": end.hash, "reason": end.reason, **rejection}


def fault_in(error: NodeError) -> Reason | None:
    """What a failed estimate shows to be wrong with the payment itself."""
    if error.code == Code.REVERTED:
        return "reverted"
    if error.reason == "forbidden":
        return error.reason
    if error.code != Code.FAILED or error.reason in PASSING:
        return None
    # Ethereum's words, which the API documents.
    is_short = error.message.startswith("insufficient funds")
    return error.reason or ("insufficient_funds" if is_short else "estimate_failed")


def terms_of(sender: str, given: Terms) -> dict[str, str]:
    to, value = given.get("to", ""), given.get("value", 0)
    data, reference = as_hex(given.get("data", b"")), given.get("reference", "")
    if type(value) is not int or not 0 <= value < 2**256:
        raise TypeError("value must be an integer of wei")
    if not re.fullmatch("0x[0-9a-fA-F]{40}", to):
        raise TypeError("to must be an address")
    if to[2:] not in (to[2:].lower(), to[2:].upper(), Web3.to_checksum_address(to.lower())[2:]):
        raise TypeError(f"to has a wrong checksum: check {to}")
    if not re.fullmatch("0x([0-9a-fA-F]{2})*", data):
        raise TypeError("data must be bytes, or 0x and bytes in hex")
    has_control = re.search(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", reference)
    if has_control or len(reference.encode()) > REFERENCE_BYTES:
        raise TypeError(f"a reference has up to {REFERENCE_BYTES} bytes, and no control character")
    terms = {"from": sender, "to": to, "value": hex(value), "data": data + reference.encode().hex()}
    return {name: it.lower() for name, it in terms.items()}
