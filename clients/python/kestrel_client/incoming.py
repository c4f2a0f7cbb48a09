"""Follows the payments that a wallet or a bank receives."""

import math
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from web3 import Web3

from kestrel_client.endpoints import Call, Endpoints
from kestrel_client.outcomes import POLL_S

PAGE = 1_000
# A cursor that is older than all that a node keeps is of no use, so an idle stream gives new ones.
IDLE_S = 60


@dataclass(frozen=True)
class Received:
    """A final payment. Its addresses have checksums, as web3.py's do."""

    transaction_hash: str
    block_number: int
    # In Unix seconds.
    block_timestamp: int
    payer: str
    to: str
    amount: int
    token: str | None
    # The payer's own text.
    reference: str | None
    deposit_id: str | None


class Batch(NamedTuple):
    """Save both in one transaction, and each payment is booked once."""

    payments: list[Received]
    cursor: str


def received(row: dict[str, Any]) -> Received:
    address = Web3.to_checksum_address
    return Received(
        transaction_hash=row["transactionHash"],
        block_number=int(row["blockNumber"], 16),
        block_timestamp=int(row["blockTimestamp"], 16),
        payer=address(row["from"]),
        to=address(row["to"]),
        amount=int(row["amount"], 16),
        token=address(row["token"]) if "token" in row else None,
        reference=row.get("reference"),
        deposit_id=row.get("depositId"),
    )


def incoming(endpoints: Endpoints, query: dict[str, Any], tokens: Iterable[str]) -> Iterator[Batch]:
    counted, given_at = {None, *map(Web3.to_checksum_address, tokens)}, -math.inf
    query = query | {"direction": "in", "limit": PAGE}
    while True:
        # An old page is only shorter.
        page = endpoints.ask(Call("kestrel_getTransfers", [query], may_be_stale=bool)).result
        payments = [it for it in map(received, page["transfers"]) if it.token in counted]
        query["cursor"] = page["endCursor"]
        if payments or time.monotonic() - given_at >= IDLE_S:
            given_at = time.monotonic()
            yield Batch(payments, page["endCursor"])
        if not page["cursor"]:
            time.sleep(POLL_S)
