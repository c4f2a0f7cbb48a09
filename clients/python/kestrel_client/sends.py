"""Sends signed bytes, and reports each accepted transaction to at most one caller."""

import math
import re
import threading
import time
from collections import OrderedDict
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from web3 import Web3

from kestrel_client.endpoints import Answer, Call, Endpoints
from kestrel_client.errors import AlreadyAccepted, Code, InDoubt, KestrelError, NodeError
from kestrel_client.forks import PerProcess
from kestrel_client.outcomes import POLL_S, receipt_call
from kestrel_client.reasons import LASTING

# How many hashes of each kind a connection remembers.
REMEMBERED = 65_536
# The node's default and its limit for the wait of a synchronous send.
USUAL_SYNC_MS, LONGEST_SYNC_MS = 8_000, 55_000
ACCEPTED = (Code.DOUBT_OR_REPEAT, Code.NOT_FINAL_YET)


def hash_of(signed: Any) -> str:
    if not isinstance(signed, str) or not re.fullmatch("0x([0-9a-fA-F]{2})+", signed):
        message = "invalid transaction: it must be 0x and an even number of hex digits"
        raise NodeError(Code.BAD_PARAMETER, message)
    return "0x" + bytes(Web3.keccak(bytes.fromhex(signed[2:]))).hex()


def is_of_a_copy(error: NodeError) -> bool:
    """Whether the error says that an earlier copy of the same bytes was accepted."""
    return error.code == Code.DOUBT_OR_REPEAT or (error.code, error.reason) == (
        Code.REJECTED,
        "refused",
    )


class RecentHashes:
    def __init__(self) -> None:
        self.lock = PerProcess(threading.Lock)
        # Oldest first.
        self.hashes: OrderedDict[str, None] = OrderedDict()

    def __contains__(self, tx_hash: str) -> bool:
        return tx_hash in self.hashes

    def add(self, tx_hash: str) -> bool:
        """Gives whether it is new."""
        with self.lock.get():
            if tx_hash in self:
                return False
            self.hashes[tx_hash] = None
            if len(self.hashes) > REMEMBERED:
                self.hashes.popitem(last=False)
            return True


class Sends:
    def __init__(self, endpoints: Endpoints) -> None:
        self.endpoints, self.reported = endpoints, RecentHashes()
        # A copy of each may still reach a node, and pass there.
        self.unanswered = RecentHashes()

    def deliver(self, signed: str, until: float = math.inf) -> str:
        """The caller vouches that these bytes are one payment, so who sent them does not matter."""
        call = Call("eth_sendRawTransaction", [signed], until=until)
        tx_hash, answer = self.exchange(call, signed)
        if answer.error and not is_of_a_copy(answer.error):
            raise answer.error
        self.reported.add(tx_hash)
        return tx_hash

    def try_once(self, signed: str, until: float) -> NodeError | None:
        """Makes one attempt, and gives the node's error unless the bytes are accepted."""
        call = Call("eth_sendRawTransaction", [signed], until=until, is_once=True)
        error = self.post(call, tx_hash := hash_of(signed)).error
        if error and not is_of_a_copy(error):
            return error
        self.reported.add(tx_hash)
        return None

    def send(self, call: Call, signed: Any) -> str:
        """`eth_sendRawTransaction`"""
        return self.send_as_new(call, signed)[0]

    def send_and_wait(self, call: Call, signed: Any, timeout: Any) -> Any:
        """`eth_sendRawTransactionSync`. A resend gets no receipt, so it waits for that itself."""
        held_ms = USUAL_SYNC_MS
        # The node names a timeout that is no number.
        with suppress(ValueError, TypeError):
            held_ms = min(int(str(timeout), 0) or USUAL_SYNC_MS, LONGEST_SYNC_MS)
        tx_hash, answer = self.send_as_new(replace(call, held_s=held_ms / 1000), signed)
        if not answer.error:
            return answer.result
        if answer.error.code == Code.NOT_FINAL_YET:
            raise answer.error
        until = time.monotonic() + held_ms / 1000
        # Whatever ends the wait, the caller must hear that the transaction is accepted.
        with suppress(KestrelError):
            while time.monotonic() < until:
                if receipt := self.endpoints.ask(receipt_call(tx_hash, until)).result:
                    return receipt
                time.sleep(POLL_S)
        message = f"{tx_hash} is accepted, but not final yet; do not pay again, but wait for it"
        raise NodeError(Code.NOT_FINAL_YET, message, tx_hash)

    def send_as_new(self, call: Call, signed: Any) -> tuple[str, Answer]:
        """Returns only if this call is what had the bytes accepted, as far as any client can tell."""
        tx_hash, answer = self.exchange(call, signed)
        if (error := answer.error) and is_of_a_copy(error):
            is_own = answer.may_have_run
        else:
            is_own = not error or error.code == Code.NOT_FINAL_YET
        if is_own and self.reported.add(tx_hash):
            return tx_hash, answer
        raise error if error and error.code not in ACCEPTED else AlreadyAccepted(tx_hash)

    def post(self, call: Call, tx_hash: str) -> Answer:
        note = partial(self.unanswered.add, tx_hash)
        call = replace(call, may_be_stale=lambda _: True, on_unanswered=note)
        return self.endpoints.exchange(call)

    def exchange(self, call: Call, signed: Any) -> tuple[str, Answer]:
        tx_hash = hash_of(signed)
        try:
            answer = self.post(call, tx_hash)
        except KestrelError as cause:
            raise InDoubt(tx_hash, signed, str(cause)) from cause
        error = answer.error
        if not error or error.code in ACCEPTED:
            return tx_hash, answer
        if error.code == Code.REJECTED:
            is_in_doubt = tx_hash in self.unanswered and error.reason not in LASTING
        else:
            # Any other error is about this attempt alone.
            is_in_doubt = answer.may_have_run
        if is_in_doubt:
            raise InDoubt(tx_hash, signed, error.message) from error
        return tx_hash, answer
