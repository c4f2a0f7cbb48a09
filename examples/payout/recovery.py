"""Finds what a restore or a forced recovery of the chain has undone."""

from collections.abc import Iterator
from typing import Any

from store import Spent


def undone(spent: list[Spent], receipts: dict[str, Any]) -> Iterator[str]:
    """Each transaction that the file holds to be final, and that did not run as it recorded."""
    for each in spent:
        receipt = receipts[each.hash]
        if not receipt or "refusalReason" in receipt:
            yield f"the chain lacks transaction {each.hash} of {each.payment}"
        elif not each.is_filler and bool(int(receipt["status"], 16)) != each.has_paid:
            yield f"transaction {each.hash} of {each.payment} has another outcome on the chain"
