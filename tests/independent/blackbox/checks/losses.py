"""Which blocks in flight were lost. Only such a loss lets a provisional answer change.

Harrowgate publishes each loss, but its word is not enough: a loss must have had a cause, and every
block that was seen and never committed must lie in one.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator
from typing import NamedTuple

from blackbox.checks.record import Findings, Record, num
from blackbox.recorder import Json

# The first protocol version in which Harrowgate publishes its losses.
PUBLISHING_VERSION = 6


def lapses(record: Record) -> Iterator[tuple[int, int]]:
    """The ledger's times between which an edit had waited long enough to end every hold.

    That is the hold time, or up to one finality time less if a proof starts too late to beat it.
    """
    wait_ms = record.opening["holdMs"] - record.opening["finalityMs"]
    for story in record.stories.values():
        due = math.inf
        for update in story:
            time = num(update["time"])
            if due <= time:
                yield int(due), time
            closing = update["state"] == "closing"
            due = min(due, time + wait_ms) if closing else math.inf


class Cause(NamedTuple):
    """A freeze or a lapse, which came after block `head` had committed, and by `time_ms`."""

    name: str
    head: int
    time_ms: int


def with_heads(record: Record, kind: str) -> Iterator[tuple[int, Json]]:
    """The operator's updates of that kind, each with the head at its time."""
    head = record.opening["head"]
    for event in record.harrowgate["events"]:
        if event["kind"] == "committed":
            head = num(event["blockNumber"])
        elif event["kind"] == kind:
            yield head, event


def causes(record: Record) -> Iterator[Cause]:
    for head, freeze in with_heads(record, "frozen"):
        yield Cause("freeze", head, num(freeze["time"]))
    commits = sorted(record.committed_at.values())
    for since, until in lapses(record):
        first, last = (bisect_left(commits, time) for time in (since, until + 1))
        for count in range(first, last + 1):
            yield Cause("lapse", record.opening["head"] + count, until)


class Loss(NamedTuple):
    """Blocks `first` to `last` were lost by `time_ms`. They are built again with the same ends."""

    first: int
    last: int
    time_ms: int


class Losses:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.all = [
            Loss(num(it["blockNumber"]), num(it["lastBlockNumber"]), num(it["time"]))
            for _, it in with_heads(record, "blocks_lost")
        ]
        # Before Harrowgate published them, any cause may have cost every block that had opened.
        for _, head, time_ms in causes(record):
            manifest = record.manifests.get(head) or record.manifests.get(head + 1)
            if manifest and num(manifest["version"]) < PUBLISHING_VERSION:
                latest_ms = time_ms + record.opening["intervalMs"] + record.opening["skewMs"]
                ended = (number for number, end_ms in record.ends_ms.items() if end_ms <= latest_ms)
                self.all.append(Loss(head + 1, max(head, max(ended, default=head)) + 1, time_ms))

    def of(self, hash_: str) -> list[Loss]:
        """The losses of blocks in which a transaction can have had its turn.

        No block before the first one decided it, and it was in the log by the last one's end.
        """
        record = self.record
        number = num(record.kestrel["statuses"][hash_]["blockNumber"])
        sent_ms = 1000 * record.first_sent[hash_] - record.opening["skewMs"]
        return [
            loss
            for loss in self.all
            if loss.first <= number and sent_ms <= record.ends_ms.get(loss.last, math.inf)
        ]


def each_loss_has_a_cause(record: Record) -> Findings:
    """P6: with honest nodes, only a freeze or a lapse costs blocks, and none that has committed."""
    known = list(causes(record))
    for head, loss in with_heads(record, "blocks_lost"):
        fits = (it for it in known if (it.name, it.head) == (loss["cause"], head))
        if not any(it.name == "lapse" or it.time_ms == num(loss["time"]) for it in fits):
            yield f"nothing at head {head} explains {loss}"
        if not head < num(loss["blockNumber"]) <= num(loss["lastBlockNumber"]):
            yield f"at head {head}, no such blocks were in flight: {loss}"
        # A block opens only once the one before it has ended.
        last, opening = num(loss["lastBlockNumber"]), record.opening
        latest_ms = num(loss["time"]) + opening["intervalMs"] + opening["skewMs"]
        if last - 1 > head and record.ends_ms.get(last - 1, math.inf) > latest_ms:
            yield f"block {last} cannot have opened before {loss}"
