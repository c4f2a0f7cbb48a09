"""Gives a payment a definite end: a signed limit on its acceptance, and a wait for its fate."""

import time
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

from web3 import Web3

from kestrel_client.endpoints import Call, Endpoints
from kestrel_client.errors import Code, InDoubt, KestrelError, NoAnswer, NodeError
from kestrel_client.outcomes import POLL_S
from kestrel_client.reasons import Reason
from kestrel_client.sends import Sends, hash_of

PREFIX = "0xacce97ed" + "0" * 20
# It leaves room for a wallet's clock that is slow, and for several attempts.
ACCEPT_WITHIN_S = 60
# What `accept_before` adds to a transaction's gas. An estimate includes it.
ACCEPT_BEFORE_GAS = 2_400


def accept_before(unix_s: float) -> Any:
    """An access list with which a transaction never runs, unless it is accepted before then."""
    if not 0 <= unix_s * 1000 < 2**48:
        raise ValueError("accept_before takes Unix seconds")
    address = Web3.to_checksum_address(f"{PREFIX}{round(unix_s * 1000):012x}")
    return [{"address": address, "storageKeys": []}]


def with_deadline(transaction: Mapping[str, Any], within_s: float = ACCEPT_WITHIN_S) -> Any:
    """The transaction with `accept_before`, and the gas for that. A limit of its own stays."""
    if transaction.get("type") in (0, "0x0"):
        raise ValueError("a legacy transaction has no access list for `accept_before`")
    entries = list(transaction.get("accessList", ()))
    if any(it["address"].lower().startswith(PREFIX) and not it["storageKeys"] for it in entries):
        return dict(transaction)
    limited = {**transaction, "accessList": entries + accept_before(time.time() + within_s)}
    if gas := limited.get("gas"):
        limited["gas"] = int(str(gas), 0) + ACCEPT_BEFORE_GAS
    return limited


@dataclass(frozen=True)
class Settlement:
    """After `unknown`, settle the same bytes again. The other two verdicts are for good."""

    # A `Payer` has none for a payment that it never signed.
    hash: str | None
    verdict: Literal["paid", "not paid", "unknown"]
    # Where it is paid.
    block_number: int | None = None
    # Why it is not paid.
    reason: Reason | None = None
    # Why nodes turned it away, if they did so until it had expired.
    rejection: Reason | None = None
    # Why it is unknown.
    cause: Exception | None = None


def settle(endpoints: Endpoints, sends: Sends, signed: str, until: float) -> Settlement:
    tx_hash, is_accepted = hash_of(signed), False
    poll = Call("kestrel_getTransactionStatus", [tx_hash], until=until, may_be_stale=bool)
    cause: Exception = TimeoutError(f"{tx_hash} is not final yet")
    rejection = None
    while time.monotonic() < until:
        try:
            if not is_accepted:
                sends.deliver(signed, until)
            is_accepted = True
            status = endpoints.ask(poll).result
            # A recovery can lose it.
            is_accepted = bool(status)
            if status and (settlement := settlement_of(tx_hash, status)):
                return settlement
        except (InDoubt, NoAnswer) as error:
            cause = error
            if isinstance(error.__cause__, NodeError):
                rejection = error.__cause__.reason
        except KestrelError as error:
            if isinstance(error, NodeError) and error.code == Code.REJECTED and not is_accepted:
                reason = error.reason or "invalid_transaction"
                rejection = rejection if reason == "expired" else None
                return Settlement(tx_hash, "not paid", reason=reason, rejection=rejection)
            return Settlement(tx_hash, "unknown", cause=error)
        time.sleep(max(min(POLL_S, until - time.monotonic()), 0))
    return Settlement(tx_hash, "unknown", cause=cause)


def settlement_of(tx_hash: str, status: Mapping[str, Any]) -> Settlement | None:
    match status["status"]:
        case "finalized" if status["result"] == "success":
            return Settlement(tx_hash, "paid", block_number=int(status["blockNumber"], 16))
        case "finalized":
            return Settlement(tx_hash, "not paid", reason="reverted")
        case "refused" | "expired":
            return Settlement(tx_hash, "not paid", reason=status.get("reason", "expired"))
    return None
