"""The entries of an access list that give a payment bytes of its own, and a definite end."""

import secrets
import time
from collections.abc import Mapping
from typing import Any

from web3 import Web3
from web3.constants import ADDRESS_ZERO

LIMIT_PREFIX = "0xacce97ed" + "0" * 20
LIMIT_GAS = 2_400
# It leaves room for a wallet's clock that is slow, and for several attempts.
ACCEPT_WITHIN_S = 60
# What `payment_id` adds to a transaction's gas. An estimate includes it.
PAYMENT_ID_GAS = 4_300
# The same for `accept_before`.
ACCEPT_BEFORE_GAS = LIMIT_GAS + PAYMENT_ID_GAS


def payment_id() -> Any:
    """An access list that makes a payment's bytes differ from those of every equal payment."""
    return [{"address": ADDRESS_ZERO, "storageKeys": [f"0x{secrets.token_hex(32)}"]}]


def accept_before(unix_s: float) -> Any:
    """An access list with which a transaction never runs, unless it is accepted before then.

    It has a `payment_id` too, since two payments can be made in one millisecond.
    """
    return limit(unix_s) + payment_id()


def limit(unix_s: float) -> Any:
    if not 0 <= unix_s * 1000 < 2**48:
        raise ValueError("accept_before takes Unix seconds")
    address = Web3.to_checksum_address(f"{LIMIT_PREFIX}{round(unix_s * 1000):012x}")
    return [{"address": address, "storageKeys": []}]


def with_deadline(transaction: Mapping[str, Any], within_s: float = ACCEPT_WITHIN_S) -> Any:
    """The transaction with `accept_before`, and the gas for that. Its own limit or ID stays."""
    if transaction.get("type") in (0, "0x0"):
        raise ValueError("a legacy transaction has no access list for `accept_before`")
    entries, more_gas = list(transaction.get("accessList", ())), 0
    own = [(it["address"].lower(), it["storageKeys"]) for it in entries]
    if not any(address.startswith(LIMIT_PREFIX) and not keys for address, keys in own):
        entries, more_gas = entries + limit(time.time() + within_s), more_gas + LIMIT_GAS
    if not any(address == ADDRESS_ZERO and keys for address, keys in own):
        entries, more_gas = entries + payment_id(), more_gas + PAYMENT_ID_GAS
    limited = {**transaction, "accessList": entries}
    if gas := limited.get("gas"):
        limited["gas"] = int(str(gas), 0) + more_gas
    return limited
