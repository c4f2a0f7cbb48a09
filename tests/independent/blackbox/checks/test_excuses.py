"""Each excuse that a check accepts has a small true record, and near misses that must fail.

A random run seldom has these cases, so `--doctor` cannot show them.
"""

import unittest
from typing import Self

from blackbox.checks.business import banks_hear_of_refused_draws
from blackbox.checks.drafts import lost_blocks_keep_their_order
from blackbox.checks.holds import every_hold_has_a_transaction
from blackbox.checks.pending import (
    pending_counts_what_is_accepted,
    pending_state_has_what_is_accepted,
)
from blackbox.checks.record import Check, Record
from blackbox.checks.results import a_result_changes_only_with_a_lost_block
from blackbox.checks.transactions import the_door_names_each_flaw
from blackbox.recorder import Json

URL, BLOCKS, BALANCE, REMAINING = "node", range(1, 13), 1000, 100


def draw(amount: int, id_: str) -> list[Json]:
    leg = {"kind": "withdrawal", "id": id_, "allocation": "A", "amount": hex(amount)}
    return [leg | {"sender": "anybody", "recipient": "payee"}]


class Story:
    """Block N ends at second N, and commits 2.5 s later.

    Each transaction's name is its sender's letter and its nonce, and `r` marks a rival.
    """

    def __init__(self, version: int = 6) -> None:
        self.version = version
        self.lines: list[Json] = []
        self.events: list[Json] = []
        self.statuses: dict[str, Json] = {}
        self.denied: list[Json] = []

    def line(self, kind: str, time: float, **fields: Json) -> Self:
        self.lines.append({"line": kind, "url": URL, "t0": time, "t": time + 0.01, **fields})
        return self

    def call(self, time: float, method: str, param: Json, result: Json, **more: Json) -> Self:
        fields = {"method": method, "params": [param, "pending"], "result": result}
        return self.line("call", time, party=None, stale=False, **fields, **more)

    def send(self, name: str, time: float, block: int, reason: str = "", **terms: Json) -> Self:
        tx = {"hash": name, "sender": name[0], "nonce": int(name[1]), "cost": 10, "price": 7}
        tx |= {"type": 0, "to": None, "legs": [], "payout": None, "slot": None, "flaw": ""}
        tx["authorizations"] = []
        end = {"status": "finalized", "result": "success"}
        end = {"status": "refused", "reason": reason} if reason else end
        self.statuses[name] = end | {"blockNumber": hex(block)}
        self.line("signed", time, **tx | terms)
        return self.call(time, "eth_sendRawTransaction", "bytes", name, hash=name)

    def status(self, name: str, time: float, **status: Json) -> Self:
        return self.call(time, "kestrel_getTransactionStatus", name, status)

    def freeze(self, time: float, first: int = 0, last: int = 0, cause: str = "freeze") -> Self:
        """Before version 6, and if it cost no block, Harrowgate publishes no loss."""
        at = {"time": hex(int(1000 * time))}
        self.events.append(at | {"kind": "frozen", "party": "another bank"})
        if first and self.version >= 6:
            blocks = {"blockNumber": hex(first), "lastBlockNumber": hex(last)}
            self.events.append(at | blocks | {"kind": "blocks_lost", "cause": cause})
        return self

    def shows_block(self, time: float, number: int, names: str) -> Self:
        block = header("lost", number) | {"transactions": names.split()}
        return self.call(time, "eth_getBlockByNumber", "pending", block, proposal=True)

    def record(self) -> Record:
        blocks, commits, events, heads = [], [], list(self.events), Story()
        for n in BLOCKS:
            named, time = {"number": hex(n), "hash": f"block {n}"}, hex(1000 * n + 2500)
            own = [(h, s) for h, s in self.statuses.items() if s["blockNumber"] == hex(n)]
            ran = [name for name, status in own if "result" in status]
            blocks.append(header("final", n) | {"transactions": ran, "withdrawals": []})
            manifest = {"version": hex(self.version), "end": hex(n), "endMs": hex(1000 * n)}
            denials = [[0, status] for _, status in own if "reason" in status]
            commits.append(named | {"submission": {"manifest": manifest | {"denials": denials}}})
            events.append({"kind": "committed", "blockNumber": hex(n), "time": time})
            heads.line("push", n + 2.5, topic="newHeads", result=named)
            heads.call(n + 2.5, "harrowgate_getHead", {}, named | {"time": time})
        terms = {"id": "A", "owner": "payer", "recipient": "payee", "drawer": "any"}
        heads.call(0, "createAllocation", {"commandId": "1"}, terms).lines[-1]["party"] = "payer"
        created = terms | {"kind": "created", "state": "live", "remaining": hex(REMAINING)}
        updates = {"payer": [created | {"time": "0x0"}, *self.denied], "payee": self.denied}
        events.sort(key=lambda event: int(event["time"], 16))
        ledger = {"commits": commits, "events": events, "updates": updates, "allocations": []}
        receipts = {name: {"status": "0x1", "gasUsed": "0x0"} for name in self.statuses}
        rpc = {"blocks": blocks, "statuses": self.statuses, "receipts": receipts}
        opening = {"line": "opening", "head": 0, "hash": "block 0", "payouts": 0, "skewMs": 0}
        opening |= {"holdMs": 60_000, "finalityMs": 0, "intervalMs": 1000, "operator": "operator"}
        accounts = {sender: [BALANCE, 0] for sender in "abcp"}
        return Record(
            [
                opening | {"accounts": accounts, "gateway": "gateway"},
                {"line": "cluster", "rpc": [URL]},
                {"line": "devnet", "fronts": []},
                {"line": "acts", "acts": []},
                *sorted(self.lines + heads.lines, key=lambda line: line["t"]),
                {"line": "closing", "side": "rpc", "books": rpc},
                {"line": "closing", "side": "ledger", "books": ledger},
            ]
        )


def header(kind: str, number: int) -> Json:
    fields = ("parentHash", "extraData", "stateRoot", "transactionsRoot")
    return dict.fromkeys(fields, f"{kind} {number}") | {"number": hex(number)}


def changed_result(version: int = 6, sent: float = 5.2, block: int = 6) -> Story:
    """It reverted in the open block, which no node showed as `proposed`, and then succeeded."""
    story = Story(version).send("a0", sent, block)
    return story.status("a0", sent + 0.1, status="accepted", result="reverted")


def low_nonce(name: str, reason: str, story: Story, **terms: Json) -> Story:
    """A freeze loses block 6, which was refusing `name` while its nonce was read."""
    story.send(name, 5.3, 7, **terms).freeze(5.6, 6, 6)
    story.line("refusing", 5.35, hash=name, reason=reason, subscribed=1)
    return story.call(5.4, "eth_getTransactionCount", name[0], hex(int(name[1])))


def missing_tally(story: Story) -> Story:
    """Unseen in a blind spell, a rival may have held the nonce of a call that a read lacks."""
    story.send("a0r", 5.1, 6, "bank_frozen").send("a0", 5.2, 6, slot=0)
    return story.call(5.4, "eth_getBalance", "tally", "0x0", tally=None).line("blind", 6, since=5)


def poor_send(story: Story) -> Story:
    return story.send("p9", 5.5, 12, "nonce_gap", flaw="insufficient_funds")


def held(story: Story) -> Story:
    story.send("a0", 5.2, 6, "bank_frozen", legs=draw(5, "w"))
    return story.call(5.4, "harrowgate_getAllocation", {}, {"id": "A", "held": "0x5"})


class ExcusesTest(unittest.TestCase):
    def judge(self, check: Check, true: dict[str, Story], false: dict[str, Story]) -> None:
        for name, story in (true | false).items():
            with self.subTest(name):
                findings = list(check(story.record()))
                self.assertEqual(bool(findings), name in false, findings)

    def test_a_result_changes_only_if_its_own_block_was_lost(self) -> None:
        true = {
            "its block was lost": changed_result().freeze(5.5, 5, 6),
            "only the open block was lost, and an older one committed before the send": (
                changed_result(sent=5.7).freeze(5.4, 6, 6)
            ),
            "the same before version 6": changed_result(5, sent=5.7).freeze(5.4, 6, 6),
            "it then had to wait for a later block": changed_result(block=9).freeze(5.5, 6, 6),
        }
        false = {
            "the freeze cost no block": changed_result().freeze(5.5),
            "only later blocks were lost": changed_result().freeze(7.2, 7, 8),
            "it was sent after the lost blocks had ended": (
                changed_result(sent=6.1, block=7).freeze(5.8, 5, 6)
            ),
            "so it was before version 6": changed_result(5, sent=7.1, block=8).freeze(5.8, 5, 6),
        }
        self.judge(a_result_changes_only_with_a_lost_block, true, false)

    def test_a_hold_that_never_settles_lay_in_a_lost_block(self) -> None:
        true = {"its block was lost": held(Story().freeze(5.5, 6, 6))}
        false = {"the freeze cost no block": held(Story().freeze(5.5))}
        self.judge(every_hold_has_a_transaction, true, false)

    def test_a_refusal_exempts_only_itself_from_the_order(self) -> None:
        def lost(order: str) -> Story:
            story = Story().freeze(5.5, 5, 6).shows_block(5.4, 5, "a0 c0 b0")
            for name in order.split():
                story.send(name, 4.5, 5)
            return story.send("c0", 4.5, 5, "bank_frozen").send("a0r", 8.5, 9, "nonce_used")

        true = {"all that ran kept their order": lost("a0 b0")}
        false = {"one moved, whose rival was refused much later": lost("b0 a0")}
        self.judge(lost_blocks_keep_their_order, true, false)

    def test_a_refusal_that_hides_a_nonce_had_a_cause(self) -> None:
        gap, poor, behind = "nonce_gap", "insufficient_funds", "earlier_transaction_refused"
        true = {
            "the nonce before came later": low_nonce("a1", gap, Story().send("a0", 5.5, 6)),
            "an earlier one may have left too little": (
                low_nonce("a1", poor, Story().send("a0", 5.1, 6, cost=BALANCE))
            ),
            "an earlier leg was open": (
                low_nonce("a1", behind, Story().send("a0", 5.1, 6, legs=draw(5, "w")))
            ),
        }
        false = {
            "there was no gap": low_nonce("a1", gap, Story().send("a0", 5.1, 6)),
            "it could afford both": low_nonce("a1", poor, Story().send("a0", 5.1, 6)),
            "the earlier leg had long settled": (
                low_nonce("a1", behind, Story().send("a0", 0.1, 1, legs=draw(5, "w")))
            ),
        }
        self.judge(pending_counts_what_is_accepted, true, false)

    def test_hidden_holds_are_at_most_what_open_transactions_asked_for(self) -> None:
        def short(other: Story) -> Story:
            return low_nonce("a0", "allocation_insufficient", other, legs=draw(5, "w"))

        def rival(amount: int, time: float, block: int) -> Story:
            return Story().send("b0", time, block, "bank_frozen", legs=draw(amount, "x"))

        true = {"another asked for nearly all": short(rival(REMAINING - 4, 5.1, 6))}
        false = {
            "the two just fit": short(rival(REMAINING - 5, 5.1, 6)),
            "the other came after the end": short(rival(REMAINING, 10.5, 11)),
        }
        self.judge(pending_counts_what_is_accepted, true, false)

    def test_a_blind_spell_hides_a_refusal_only_in_a_lost_block(self) -> None:
        def used(story: Story) -> Story:
            story.send("a0", 5.2, 6, slot=0).freeze(5.6, 6, 6)
            story.line("refusing", 5.3, hash="a0", reason="nonce_used", subscribed=1)
            return story.call(5.4, "eth_getBalance", "tally", "0x0", tally=None)

        true = {
            "the rival's block was lost": missing_tally(Story().freeze(5.6, 6, 6)),
            "a rival was seen to hold the nonce": used(Story().send("a0r", 5.1, 6, "bank_frozen")),
        }
        false = {
            "no block was lost": missing_tally(Story()),
            "there was no rival": used(Story()),
        }
        self.judge(pending_state_has_what_is_accepted, true, false)

    def test_a_poor_send_is_accepted_only_by_a_node_that_waits(self) -> None:
        def after_one(sent: float) -> Story:
            story = Story().send("a0", sent, 5).send("b0", 5.2, 6)
            return poor_send(story.status("a0", 5.3, status="accepted", result="success"))

        true = {
            "the node may have stood still for a second": after_one(4.4),
            "its sender's call may be deferred": after_one(4.6).send(
                "p0", 5, 7, authorizations=[1]
            ),
        }
        false = {"it had just run a new transaction": after_one(4.6)}
        self.judge(the_door_names_each_flaw, true, false)

    def test_banks_hear_of_a_draw_whose_id_had_settled(self) -> None:
        def repeat(*told: Json) -> Story:
            story = Story().send("a0", 5.1, 6, "already_settled", legs=draw(5, "w"))
            story.denied += told
            return story

        update = {"kind": "denied", "id": "A", "reason": "already_settled"}
        true = {"they heard": repeat(update | {"blockNumber": "0x6", "count": "0x1"})}
        self.judge(banks_hear_of_refused_draws, true, {"they did not": repeat()})
