"""A rebuild excuses a changed result only if a freeze can have caused that very rebuild."""

import unittest

from blackbox.checks.holds import Chances
from blackbox.checks.record import Record
from blackbox.recorder import Json

URL = "node"


def push(topic: str, time: float, result: Json) -> Json:
    about = {"line": "push", "topic": topic, "url": URL, "subscription": topic}
    return about | {"t": time, "result": result}


def is_excused(frozen_at_head: int, taken_back: float = 5.2, lost: str = "lost") -> bool:
    """Block N commits at second N. `late` is sent just after block 5 has, and ends in block 7.

    `early` was sent at head 4, and its block 6 is taken back.
    """
    numbers = range(1, 8)
    commits = [{"number": hex(n), "hash": f"block{n}"} for n in numbers]
    events: list[Json] = [
        {"kind": "committed", "blockNumber": hex(n), "time": hex(1000 * n)} for n in numbers
    ]
    events.insert(frozen_at_head, {"kind": "frozen"})
    proposed = {"hash": "early", "status": "proposed", "blockNumber": "0x6", "blockHash": lost}
    send = {"line": "call", "method": "eth_sendRawTransaction"}
    rpc = {"blocks": [], "statuses": {"late": {"status": "finalized", "blockNumber": "0x7"}}}
    ledger = {"commits": commits, "events": events, "updates": {}, "allocations": []}
    opening = {"head": 0, "hash": "block0", "payouts": 0, "holdMs": 60_000, "finalityMs": 0}
    record = Record(
        [
            opening | {"line": "opening"},
            {"line": "cluster", "rpc": [URL]},
            *(push("newHeads", n, commit) for n, commit in zip(numbers, commits, strict=True)),
            send | {"hash": "early", "t0": 4.5},
            send | {"hash": "late", "t0": 5.1},
            push("transactionStatus", 4.7, proposed),
            push("transactionStatus", taken_back, {"hash": "early", "status": "accepted"}),
            {"line": "closing", "side": "rpc", "books": rpc},
            {"line": "closing", "side": "ledger", "books": ledger},
        ]
    )
    return Chances(record).of_a_loss(URL, "late")


class RebuildsTest(unittest.TestCase):
    def test_a_freeze_counts_though_an_older_block_committed_before_the_rebuild(self) -> None:
        self.assertTrue(is_excused(frozen_at_head=4))

    def test_a_freeze_from_before_the_lost_block_does_not_count(self) -> None:
        self.assertFalse(is_excused(frozen_at_head=3))

    def test_a_rebuild_before_the_send_does_not_count(self) -> None:
        self.assertFalse(is_excused(frozen_at_head=4, taken_back=5.05))

    def test_a_block_that_committed_after_all_was_not_lost(self) -> None:
        self.assertFalse(is_excused(frozen_at_head=4, lost="block6"))
