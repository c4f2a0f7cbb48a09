"""Waits until a transaction is final."""

import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

from kestrel_client.endpoints import Call, Endpoints
from kestrel_client.errors import NoAnswer, NotAccepted
from kestrel_client.reasons import RefusalReason

# The pause between two calls for a receipt. At `/wallet` the node holds each call instead.
POLL_S = 0.5


@dataclass(frozen=True)
class Outcome:
    """How a transaction ended. It never changes, unless the chain has a recovery."""

    hash: str
    block_number: int
    status: Literal["success", "reverted", "refused"]
    # Why it was refused.
    reason: RefusalReason | None = None


def receipt_call(tx_hash: str, until: float) -> Call:
    # A receipt is final, so only a stale `None` could mislead.
    return Call("eth_getTransactionReceipt", [tx_hash], until=until, may_be_stale=bool)


def outcome(endpoints: Endpoints, tx_hash: str, until: float) -> Outcome:
    # An accepted transaction always ends, unless a recovery loses it.
    accepted_under = None
    while True:
        with suppress(NoAnswer):
            answer = endpoints.ask(receipt_call(tx_hash, until))
            if receipt := answer.result:
                number = int(receipt["blockNumber"], 16)
                if reason := receipt.get("refusalReason"):
                    return Outcome(tx_hash, number, "refused", reason)
                has_succeeded = int(receipt["status"], 16)
                return Outcome(tx_hash, number, "success" if has_succeeded else "reverted")
            if answer.recovery != accepted_under:
                status = Call("kestrel_getTransactionStatus", [tx_hash], until=until)
                if not endpoints.ask(status).result:
                    raise NotAccepted(tx_hash)
                accepted_under = answer.recovery
        if (left_s := until - time.monotonic()) <= 0:
            raise TimeoutError(f"{tx_hash} is not known to be final, and may yet be: wait again")
        time.sleep(min(POLL_S, left_s))
