"""Checks what a caller wants paid, and gives it the one form in which it is saved and compared."""

import re
from typing import NotRequired, TypedDict

from web3 import Web3

from kestrel_client.connection import as_hex

REFERENCE_BYTES = 140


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
