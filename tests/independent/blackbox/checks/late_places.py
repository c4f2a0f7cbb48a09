"""The one case in which a lost block's order overrides the order of arrival.

In a lost block, a first attempt was refused, so its sender's next transaction waited for a retry.
The rebuilt block includes the first attempt and refuses the retry, and the transaction that had
waited still runs where the retry arrived.

A manifest names such a place by positions in the log, and no API gives a hash's position.
So a place counts as a transaction's own only if it fits what the record shows of those positions.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate
from typing import TYPE_CHECKING, NamedTuple

from blackbox.recorder import Json

if TYPE_CHECKING:
    from blackbox.checks.record import Record


class LatePlace(NamedTuple):
    """A place in the kept orders, and the times between which its retry reached the log."""

    rank: int
    earliest: float
    latest: float


class LatePlaces:
    def __init__(self, record: "Record") -> None:
        self.record = record
        self.manifests = [it["submission"]["manifest"] for it in record.harrowgate["commits"]]
        self.ends = [int(manifest["end"], 16) for manifest in self.manifests]
        orders = (order for it in self.manifests for _, order in it.get("keptOrders", []))
        # A second loss lists the places of the first again.
        after = {
            int(it["tx"], 16): int(it["after"], 16) for order in orders for it in order["late"]
        }
        self.by_block: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
        for rank, position in enumerate(sorted(after, key=after.__getitem__)):
            self.by_block[self.block_at(after[position])].append((rank, position, after[position]))

        once_refused = {line["hash"] for line in record.lines["refusing"]}
        revived = {
            (t["sender"], t["nonce"]) for _, t in record.included if t["hash"] in once_refused
        }
        self.retries: dict[tuple[str, int], list[Json]] = defaultdict(list)
        for tx, status in record.refused:
            if status["reason"] == "nonce_used" and (tx["sender"], tx["nonce"]) in revived:
                self.retries[tx["sender"], int(status["blockNumber"], 16)].append(tx)

    @cached_property
    def kept(self) -> dict[str, tuple[LatePlace, float]]:
        """Each transaction that ran out of its order of arrival, just where a late place puts it.

        It has that place, and the last time at which one that ran before it was sent.
        """
        kept: dict[str, tuple[LatePlace, float]] = {}
        waited: dict[str, float] = defaultdict(float)
        record, latest_sent, last_rank = self.record, 0.0, -1
        for (number, tx), ready in zip(record.included, record.ready_after({}), strict=True):
            if max(ready, waited[tx["sender"]]) < latest_sent:
                free = (place for place in self.of(tx, number) if place.rank > last_rank)
                if place := min((it for it in free if latest_sent <= it.latest), default=None):
                    kept[tx["hash"]] = place, latest_sent
                    waited[tx["sender"]], last_rank = latest_sent, place.rank
            latest_sent = max(latest_sent, record.first_sent[tx["hash"]])
        # All that were ready before the retry was sent must have run first.
        times = record.ready_after({hash_: place.latest for hash_, (place, _) in kept.items()})
        for (_, tx), ready in zip(record.included[::-1], accumulate(times[::-1], min), strict=True):
            if tx["hash"] in kept and ready < kept[tx["hash"]][0].earliest:
                del kept[tx["hash"]]
        return kept

    def block_at(self, position: int) -> int:
        return int(self.record.opening["head"]) + 1 + bisect_right(self.ends, position)

    def logged_by(self, tx: Json, number: int) -> float:
        """A send may get no answer, but it was in the log when its block committed."""
        committed_ms = self.record.committed_at[number] + self.record.opening["skewMs"]
        accepted = self.record.accepted.get(tx["hash"], committed_ms / 1000)
        return float(min(accepted, committed_ms / 1000))

    def of(self, tx: Json, number: int) -> Iterator[LatePlace]:
        """The places in block `number` at which `tx` can have waited for a retry."""
        for retry in self.retries.get((tx["sender"], number), []):
            if retry["nonce"] >= tx["nonce"]:
                continue
            sent = self.record.first_sent[retry["hash"]]
            later = self.sent_after(self.logged_by(tx, number))
            between = sum(self.record.accepted.get(hash_, sent) < sent for hash_ in later)
            for rank, position, after in self.by_block[number]:
                if position + between < after and self.can_be_at(tx, position, later):
                    yield LatePlace(rank, sent, self.logged_by(retry, number))

    def sent_after(self, time: float) -> dict[str, int]:
        """Each transaction that was first sent after `time`, with the block that decided it."""
        statuses, sent = self.record.kestrel["statuses"], self.record.first_sent
        return {h: int(s["blockNumber"], 16) for h, s in statuses.items() if s and sent[h] > time}

    def can_be_at(self, tx: Json, position: int, later: dict[str, int]) -> bool:
        """That position's block ended after `tx` was sent, and has room for its later ones."""
        index, number = bisect_right(self.ends, position), self.block_at(position)
        end_ms = int(self.manifests[index]["endMs"], 16) + self.record.opening["skewMs"]
        has_room = position + sum(block <= number for block in later.values()) < self.ends[index]
        return has_room and bool(1000 * self.record.first_sent[tx["hash"]] <= end_ms)
