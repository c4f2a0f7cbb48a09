"""Makes each payment once, by the caller's ID for it, through crashes and beside other processes.

`machine.py` decides what to do, and this does the parts that need the store or the account.
"""

import json
import math
import threading
import time
from contextlib import ExitStack
from functools import partial
from typing import Any, Unpack

from eth_account.signers.base import BaseAccount
from web3 import Web3

from kestrel_client.connection import Connection, as_hex
from kestrel_client.entries import ACCEPT_WITHIN_S, accept_before
from kestrel_client.errors import CallersError, Code, KestrelError, NodeError
from kestrel_client.forks import PerProcess
from kestrel_client.machine import Entry, Event, State, held, paying, settling
from kestrel_client.nonces import Look, Nonces, StoreIsBehind, moved
from kestrel_client.outcomes import POLL_S
from kestrel_client.reasons import PASSING, Reason
from kestrel_client.sends import hash_of
from kestrel_client.store import Owner, Store
from kestrel_client.terms import Terms, terms_of
from kestrel_client.verdicts import Settlement

FILLED = ("chainId", "nonce", "gas", "maxFeePerGas", "maxPriorityFeePerGas")
ANY_GAS = "0x5208"


def now_ms() -> int:
    return round(time.time() * 1000)


class IdReused(CallersError):
    """The ID is that of a payment with other terms."""


class Order:
    """One call of `pay`."""

    def __init__(self, id: str, sender: str, given: Terms, began_ms: int) -> None:
        if not isinstance(id, str) or not id:
            raise TypeError("a payment's ID must be some text")
        if unknown := given.keys() - Terms.__annotations__.keys():
            raise TypeError(f"a payment has no {unknown.pop()}")
        if not (timeout_s := given.get("timeout_s", 120)) >= 0:
            raise ValueError("timeout_s must be 0 or more")
        self.id, self.given, self.terms = id, given, terms_of(sender, given)
        self.until = time.monotonic() + timeout_s
        self.within_ms = round(given.get("accept_within_s", ACCEPT_WITHIN_S) * 1000)
        # See `Look`.
        self.quiet_ms = began_ms + self.within_ms
        self.genesis: str | None = None
        # Whatever it hears is true under this recovery number, or a later one.
        self.recovery = 0
        # It has the wallet's lock while it is its turn to take a nonce.
        self.turn = ExitStack()

    @property
    def left_s(self) -> float:
        return min(max(self.until - time.monotonic(), 0), threading.TIMEOUT_MAX)

    def pause(self) -> None:
        time.sleep(min(POLL_S, self.left_s))
        if not self.left_s:
            raise KestrelError("a new payer is waiting out any attempt that its store may lack")

    def parse(self, record: str) -> dict[str, Any]:
        entry: dict[str, Any] = json.loads(record)
        if entry.pop("terms") != self.terms:
            raise IdReused(f"the ID {self.id!r} is that of a payment with other terms")
        return entry | {"hash": hash_of(entry["signed"])} if "signed" in entry else entry


class Payer:
    """Pays from one wallet. It is safe to share between threads, and to fork.

    :param first_nonce: The wallet's nonce when the store was made, if nothing else signs with its
        key. The payer then raises `StoreIsBehind`, where an old copy of the store would pay again.
        Stop the last payer before you use a copy. One of its attempts may still be on its way, so
        until a payment is final or `accept_within_s` has passed, a new payer makes one payment at
        most, and withholds `not paid`.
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
        self._owner = Owner(store, account.address)
        self._nonces = None if first_nonce is None else Nonces(store, account.address, first_nonce)
        # Each payment is accepted before the next takes a nonce.
        self._turn = PerProcess(threading.Lock)
        # A sender's price floor is a price that it has used.
        self._highest_tip = 0
        # Whoever used another copy of the store had stopped by then.
        self._began_ms: int | None = None

    def create_store(self) -> None:
        """Makes the store this wallet's, on this chain. Raises `WrongStore` if that has been done.

        Call it once, when you set the service up, and never as it starts: an empty store in the
        place of a lost one would make every payment again.
        """
        self._owner.create(lambda method, *params: self._connection.request(method, params))

    def pay(self, id: str, **terms: Unpack[Terms]) -> Settlement:
        """Makes the payment, unless it has been made.

        After `unknown`, call it again with the same ID. The other two verdicts are for good, so an
        ID that is `not paid` never pays. Only a recovery can undo `paid`, and a call after one
        tells whether it has. It raises only for a bad argument, such as `IdReused` or `WrongStore`,
        or an error of the store or the account. That is as `unknown`.
        """
        self._began_ms = self._began_ms or now_ms()
        order = Order(id, self._account.address, terms, self._began_ms)
        first = paying(terms.get("renews_expired", False))
        with order.turn:
            return self._connection._run(first, order.until, partial(self._perform, order))

    def _perform(self, order: Order, state: State) -> Event | None:
        key, ask = f"{state.place} {order.id}", partial(self._ask, order)

        def stored(record: str | None) -> Event:
            if record is None:
                return Event("stored")
            entry = order.parse(record)
            self._owner.check_chain(genesis := entry.pop("genesis", None), ask)
            if not genesis and "blockNumber" in entry:
                self._owner.check_paid(entry["hash"], ask)
            recovery = entry.pop("recovery", 0)
            was_paid = state.action == "read" and "blockNumber" in entry
            if was_paid and int(ask("kestrel_getRecovery"), 16) != recovery:
                return Event("stored", self._settle_again(order, key))
            if (quiet_ms := entry.pop("quietMs", None)) and self._nonces:
                self._outwait_unseen(order, self._nonces, quiet_ms)
            return Event("stored", entry)

        if not state.fresh and not (state.action == "save" and "signed" in held(state)):
            order.turn.close()
        match state.action:
            case "read":
                if state.place == 0:
                    order.genesis = self._owner.check(ask)
                    order.recovery = self._connection._recovery
                return stored(self._store.get(key))
            case "sign":
                if not (turn := self._turn.get()).acquire(timeout=order.left_s):
                    raise KestrelError("its time ran out behind the wallet's other payments")
                order.turn.callback(turn.release)
                later = self._nonces and self._store.get(moved(key, 1))
                if (other := self._store.get(key)) is not None:
                    return stored(other)
                if later:
                    raise StoreIsBehind(
                        "the store lacks one of this payment's records, so it is only part of a copy"
                    )
                outbid = None if state.outbid is None else int(state.outbid)
                return Event("signed", self._sign(order, key, outbid))
            case "save":
                own = {
                    "terms": order.terms,
                    "genesis": order.genesis,
                    "recovery": order.recovery,
                    **held(state),
                }
                # The ending is saved at once, so that nobody signs while it is withheld.
                if "reason" in own and self._nonces and not self._nonces.is_whole:
                    own["quietMs"] = order.quiet_ms
                record = self._store.add(key, json.dumps(own))
                # It counts only if the volume had not gone when it was written.
                self._owner.check(ask)
                return stored(record)
        return None

    def _settle_again(self, order: Order, key: str) -> Entry:
        """A recovery may have undone it. Its bytes may run again, but the ID signs no others."""
        attempt = order.parse(str(self._store.get(moved(key, -1))))
        end = self._connection._run(settling(attempt), order.until, lambda _: None)
        if end.verdict == "unknown":
            raise KestrelError(f"a recovery may have undone it: {end.cause}") from end.cause
        if end.verdict == "paid":
            return {"hash": end.hash, "blockNumber": str(end.block_number)}
        return {"hash": end.hash, "reason": end.reason, "rejection": end.rejection}

    def _ask(self, order: Order, method: str, *params: object) -> Any:
        return self._connection.request(method, params, timeout_s=order.left_s)

    def _fill(self, order: Order, **given: str) -> tuple[dict[str, str], Look]:
        """With `gas`, nothing is estimated."""
        asked_ms = now_ms()
        entries = {"accessList": accept_before((asked_ms + order.within_ms) / 1000)}
        fill = self._ask(order, "eth_fillTransaction", order.terms | entries | given)
        nonce, recovery = int(fill["tx"]["nonce"], 16), self._connection._recovery
        times = (asked_ms, now_ms(), order.within_ms, order.quiet_ms)
        return fill["tx"], Look(nonce, fill.get("gap"), recovery, *times)

    def _outwait_unseen(self, order: Order, nonces: Nonces, quiet_ms: int) -> None:
        """Returns once no attempt that the store lacks can make a payment that it has as not paid."""
        while not nonces.is_whole:
            _, look = self._fill(order, gas=ANY_GAS)
            if nonces.may_end(look, partial(self._ask, order), quiet_ms):
                return
            order.pause()

    def _fill_in_turn(self, order: Order, nonces: Nonces) -> tuple[dict[str, str], int]:
        """Fills the payment once its nonce may be signed for, and gives its `accept_before`."""
        ask = partial(self._ask, order)
        while True:
            try:
                filled, look = self._fill(order)
            except NodeError as error:
                # It may fail only because it has been made.
                if fault_in(error):
                    nonces.check(self._fill(order, gas=ANY_GAS)[1], ask)
                raise
            # A later payer counts on an attempt's time running from before its nonce was read.
            if nonces.may_sign(look, ask) and now_ms() - look.asked_ms <= abs(order.within_ms) / 2:
                return filled, look.asked_ms + order.within_ms
            order.pause()

    def _sign(self, order: Order, key: str, outbid: int | None) -> Entry:
        """A payment whose estimate fails ends there."""
        terms = order.terms
        try:
            if self._nonces:
                filled, before_ms = self._fill_in_turn(order, self._nonces)
            else:
                # The fill may wait for longer than an attempt lasts.
                filled, before_ms = self._fill(order)[0], now_ms() + order.within_ms
        except NodeError as error:
            if not (reason := fault_in(error)):
                raise
            return {"reason": reason}
        transaction: Any = {name: int(filled[name], 16) for name in FILLED}
        transaction["accessList"] = accept_before(before_ms / 1000)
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
            self._nonces.save(transaction["nonce"], hash_of(signed), key)
        return {"signed": signed, "hash": hash_of(signed), "tip": str(tip)}


def fault_in(error: NodeError) -> Reason | None:
    """What a failed estimate shows to be wrong with the payment itself."""
    if error.code == Code.REVERTED:
        return "reverted"
    if error.code != Code.FAILED or error.reason in PASSING:
        return None
    # Ethereum's words, which the API documents.
    is_short = error.message.startswith("insufficient funds")
    return error.reason or ("insufficient_funds" if is_short else "estimate_failed")
