"""The entries of an access list that give a payment bytes of its own, and a definite end."""

import re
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


def has_payment_id(signed: str) -> bool:
    """Looks in signed bytes for that entry's address, and the start of a list that has a key."""
    return bool(re.match("0x(?:..)*?940{40}(?:e1|f8..|f9....)a0", signed.lower()))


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


class WalletsEntry(dict[str, Any]):
    """An entry that a wallet added as it built the transaction, and that the caller did not choose."""


def with_deadline(transaction: Mapping[str, Any], within_s: float = ACCEPT_WITHIN_S) -> Any:
    """The transaction with `accept_before`, and the gas for that.

    A limit or an ID that you gave it stays. Those that `build_transaction` added are replaced.
    """
    return complete(transaction, within_s, replaces_wallets=True)


def complete(
    transaction: Mapping[str, Any],
    within_s: float = ACCEPT_WITHIN_S,
    *,
    replaces_wallets: bool = False,
) -> Any:
    """Adds the limit and the ID that are missing, and the gas for those."""
    if transaction.get("type") in (0, "0x0"):
        raise ValueError("a legacy transaction has no access list for `accept_before`")
    entries, more_gas = list(transaction.get("accessList", ())), 0
    for is_kind, new, gas in (
        (is_limit, limit(time.time() + within_s)[0], LIMIT_GAS),
        (is_payment_id, payment_id()[0], PAYMENT_ID_GAS),
    ):
        at = next((at for at, it in enumerate(entries) if is_kind(it)), None)
        if at is None:
            entries.append(new if replaces_wallets else WalletsEntry(new))
            more_gas += gas
        elif replaces_wallets and isinstance(entries[at], WalletsEntry):
            entries[at] = new
    limited = {**transaction, "accessList": entries}
    if given := limited.get("gas"):
        limited["gas"] = int(str(given), 0) + more_gas
    return limited


def is_limit(entry: Mapping[str, Any]) -> bool:
    return entry["address"].lower().startswith(LIMIT_PREFIX) and not entry["storageKeys"]


def is_payment_id(entry: Mapping[str, Any]) -> bool:
    return entry["address"].lower() == ADDRESS_ZERO and bool(entry["storageKeys"])
