"""A small record with a late place passes, and each doctored copy of it fails.

A random run seldom has the case, so `--doctor` cannot show this.
"""

import unittest
from dataclasses import dataclass, field

from blackbox.checks.record import Record
from blackbox.checks.refusals import Excuses
from blackbox.checks.transactions import order_is_arrival_order
from blackbox.recorder import Json


@dataclass
class Story:
    """Each name is a sender and a nonce, and `r` marks a retry. Other senders have one letter.

    The transaction at position N of the log is sent at second N. `a1` waited for `a0r`.
    """

    log: str = "a0 b a1 c d e a0r f a2 g"
    blocks: str = "a0 b | c d | e a1 f a2 g"
    ends: tuple[int, ...] = (2, 5, 10)
    late: tuple[tuple[int, int], ...] = ((2, 6),)
    refused: dict[str, tuple[str, int]] = field(default_factory=lambda: {"a0r": ("nonce_used", 3)})
    once_refused: str = "a0"
    unanswered: str = ""

    def sends(self) -> list[Json]:
        lines: list[Json] = []
        for time, name in enumerate(self.log.split()):
            tx = {"hash": name, "sender": name[0], "nonce": int(name[1:2] or 0)}
            lines.append(tx | {"line": "signed", "payout": None, "legs": []})
            call = {"line": "call", "method": "eth_sendRawTransaction", "hash": name}
            reply = {"lost": "timeout"} if name == self.unanswered else {"result": name}
            lines.append(call | reply | {"t0": time, "t": time + 0.1})
        return lines

    def record(self) -> Record:
        blocks, commits, events = [], [], []
        statuses: dict[str, Json] = {}
        order = {"late": [{"tx": hex(tx), "after": hex(after)} for tx, after in self.late]}
        for n, (names, end) in enumerate(zip(self.blocks.split("|"), self.ends, strict=True), 1):
            end_ms = hex(1000 * end - 500)
            blocks.append({"number": hex(n), "transactions": names.split()})
            manifest = {"end": hex(end), "endMs": end_ms, "keptOrders": [["0x0", order]]}
            commits.append({"number": hex(n), "submission": {"manifest": manifest}})
            events.append({"kind": "committed", "blockNumber": hex(n), "time": end_ms})
            statuses |= {h: {"status": "finalized", "blockNumber": hex(n)} for h in names.split()}
        for name, (reason, n) in self.refused.items():
            statuses[name] = {"status": "refused", "reason": reason, "blockNumber": hex(n)}
        receipts = {name: {"status": "0x1"} for name in statuses}
        kestrel = {"blocks": blocks, "statuses": statuses, "receipts": receipts}
        return Record(
            [
                {"line": "opening", "head": 0, "payouts": 0, "skewMs": 0},
                *self.sends(),
                *({"line": "refusing", "hash": name} for name in self.once_refused.split()),
                {"line": "closing", "side": "rpc", "books": kestrel},
                {
                    "line": "closing",
                    "side": "ledger",
                    "books": {"commits": commits, "events": events},
                },
            ]
        )


def blamed(story: Story) -> list[str]:
    return [finding.split()[0] for finding in order_is_arrival_order(story.record())]


def turns_of_a1(story: Story) -> list[int]:
    story.blocks = story.blocks.replace("a1 ", "").replace("a2 ", "")
    story.refused["a1"] = ("allocation_insufficient", 3)
    record = story.record()
    return list(Excuses(record).turns(record.signed["a1"], 3))


TRUE = {
    "it keeps its late place": Story(),
    "the retry's reply was lost": Story(unanswered="a0r"),
    "it ran on arrival, since no block was lost": Story(blocks="a0 b | a1 c d | e f a2 g", late=()),
    "its sender's next one follows it": Story(
        "a0 b a1 a2 d e a0r f c g", "a0 b | d | e a1 a2 f c g"
    ),
}

# What is wrong, the record, and the transaction that must be blamed.
DOCTORED = [
    ("no order was kept", Story(late=()), "a1"),
    ("the place is an earlier block's transaction's", Story(late=((1, 6),)), "a1"),
    ("the place is a later transaction's", Story(late=((3, 9),)), "a1"),
    ("the place is before the retry", Story(late=((2, 5),)), "a1"),
    ("the place is in another block", Story(late=((2, 10),)), "a1"),
    ("it ran between its two places", Story(blocks="a0 b | c d | a1 e f a2 g"), "a1"),
    ("it ran after its late place", Story(blocks="a0 b | c d | e f a1 a2 g"), "a1"),
    ("the first attempt was never refused", Story(once_refused="b"), "a1"),
    ("the retry has another reason", Story(refused={"a0r": ("nonce_gap", 3)}), "a1"),
    ("the retry is in another block", Story(refused={"a0r": ("nonce_used", 2)}), "a1"),
    (
        "the retry is another sender's",
        Story("a0 b a1 c d e b0r f a2 g", refused={"b0r": ("nonce_used", 3)}, once_refused="a0 b"),
        "a1",
    ),
    (
        "the retry has its own nonce",
        Story("a0 b a1 c d e a1r f a2 g", refused={"a1r": ("nonce_used", 3)}, once_refused="a0 a1"),
        "a1",
    ),
    ("another sender is late too", Story(blocks="a0 b | d | c e a1 f a2 g"), "c"),
    ("its sender's next one is late", Story(blocks="a0 b | c d | e a1 f g a2"), "a2"),
    (
        "its sender's next one is late, and the retry's reply was lost",
        Story(blocks="a0 b | c d | e a1 f g a2", unanswered="a0r"),
        "a2",
    ),
]


class LatePlacesTest(unittest.TestCase):
    def test_true_records_pass(self) -> None:
        for name, story in TRUE.items():
            with self.subTest(name):
                self.assertEqual(blamed(story), [])

    def test_doctored_records_fail(self) -> None:
        for name, story, culprit in DOCTORED:
            with self.subTest(name):
                self.assertEqual(blamed(story), [culprit])

    def test_a_refusal_had_its_turn_at_the_retry_and_nowhere_else(self) -> None:
        self.assertEqual(turns_of_a1(Story()), [5])

    def test_a_refusal_without_its_own_place_had_no_turn_in_the_retrys_block(self) -> None:
        for story in (Story(late=()), Story(late=((3, 9),)), Story(once_refused="b")):
            with self.subTest(story):
                self.assertEqual(turns_of_a1(story), [])
