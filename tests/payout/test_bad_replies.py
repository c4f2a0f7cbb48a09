"""The example on a devnet, behind a balancer that gives the replies of nodes in trouble."""

import itertools
import json
import sqlite3
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import asdict, replace
from pathlib import Path
from typing import Any, ClassVar
from unittest.mock import patch

import devnet
from balancer import Balancer
from books import RECIPIENT
from devnet import Devnet
from drive import allocate, wait_until_ended
from example import Example
from node import NoAnswer, Node
from payment import Payment, PayoutError
from payout import init
from store import Store
from worker import Worker

PAYEE = "0x" + "a1" * 20
GOOD = [Payment(f"good-{index}", PAYEE, 5) for index in range(3)]
PAID = {payment.id: ("paid", "") for payment in GOOD}
CANNOT_TELL = {"error": {"code": -32002, "message": "this node cannot tell"}}


class Meddler(Balancer):
    """`answers` may answer a call in the node's place, and is given the way to ask the node."""

    def __init__(self, url: str) -> None:
        super().__init__([url], seed=0)
        self.answers: Callable[[Any, Callable[[], Any]], Any] = lambda call, ask: ask()
        self.drops: Callable[[], bool] = lambda: False

    def answer(self, body: bytes) -> bytes | None:
        if self.drops():
            return None
        return json.dumps([self.reply(call) for call in json.loads(body)]).encode()

    def reply(self, call: Any) -> Any:
        reply = self.answers(
            call, lambda: json.loads(self.forward(json.dumps(call).encode()) or "")
        )
        return {"jsonrpc": "2.0"} | reply | {"id": call["id"]}

    def report(self, **head: Any) -> None:
        """Changes these fields of `kestrel_checkHead`."""
        before = self.answers

        def answers(call: Any, ask: Callable[[], Any]) -> Any:
            reply = before(call, ask)
            is_check = call["method"] == "kestrel_checkHead"
            return {"result": reply["result"] | head} if is_check else reply

        self.answers = answers


class BadReplies(unittest.TestCase):
    folder: Path
    net: Devnet
    wallets: ClassVar[list[int]] = list(range(20))

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        flags = ["--wallets", "20", "--block-time", "200ms", "--proof-latency", "300ms"]
        flags += ["--ledgers", "1", "--logs", "1", "--confirmers", "1", "--verifiers", "1"]
        cls.net = cls.enterClassContext(devnet.start(cls.folder / "devnet", flags))

    def setUp(self) -> None:
        self.balancer = Meddler(self.net.urls[0])
        self.addCleanup(self.balancer.server_close)
        self.addCleanup(self.balancer.shutdown)
        self.example = Example(self.folder, self.balancer.url, self.wallets.pop())
        self.addCleanup(self.example.stop)
        self.store = Store(self.example.db)
        init(self.store, Node(self.net.urls[0], 60), self.example.account.address)

    def pay(self, payments: list[Payment]) -> dict[str, tuple[str, str]]:
        self.store.add(payments)
        self.example.start_worker()
        wait_until_ended(self.store)
        self.example.kill_worker(0)
        return {key: (state, reason or "") for key, state, reason, *_ in self.store.outcomes()}

    def assert_not_reconciled(self, complaint: str) -> None:
        result = self.example.run("reconcile")
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn(complaint, result.stderr)

    def test_one_node_of_two_that_never_answers_stops_nothing(self) -> None:
        turns = itertools.cycle([False, True])
        self.balancer.drops = lambda: next(turns)
        self.assertEqual(self.pay(GOOD), PAID)

    def test_the_replies_to_another_request_are_no_answer(self) -> None:
        node, answer = Node(self.balancer.url, 60), self.balancer.answer
        replies: list[bytes | None] = []

        def one_behind(body: bytes) -> bytes | None:
            replies.append(answer(body))
            return replies[0]

        with patch.object(self.balancer, "answer", one_behind):
            node.post([("eth_chainId", [])])
            self.assertRaises(NoAnswer, node.post, [("eth_blockNumber", [])])

    def test_a_worker_stops_on_another_chain_with_the_same_id(self) -> None:
        self.balancer.answers = lambda call, ask: (
            {"result": {"hash": "0x07"}} if call["method"] == "eth_getHeaderByNumber" else ask()
        )
        worker = Worker(self.store, Node(self.balancer.url, 60), self.example.account)
        self.assertRaisesRegex(PayoutError, "the chain whose genesis is", worker.step)

    def test_a_send_in_doubt_goes_to_the_balancers_next_node_at_once(self) -> None:
        errors = iter([{"error": {"code": -32010, "message": "in doubt: cannot tell"}}])
        self.balancer.answers = lambda call, ask: next(errors, None) or ask()
        account = self.example.account
        fields = {"chainId": 7447, "nonce": 0, "to": account.address, "gas": 21_000}
        signed = account.sign_transaction(fields | {"gasPrice": 10**10})
        send = ("eth_sendRawTransaction", [signed.raw_transaction.to_0x_hex()])
        (reply,) = Node(self.balancer.url, 60).replies([send])
        self.assertEqual(reply.get("result"), signed.hash.to_0x_hex(), reply)

    def test_a_hash_that_only_the_archive_could_rule_out_stops_nothing(self) -> None:
        self.balancer.answers = lambda call, ask: (
            CANNOT_TELL if (reply := ask()).get("result", 0) is None else reply
        )
        too_much = Payment("too-much", PAYEE, 10**30)
        failed = {"too-much": ("failed", "insufficient_funds")}
        self.assertEqual(self.pay([too_much, *GOOD]), failed | PAID)

    def test_a_wallet_over_its_allowance_makes_a_plain_transfer_and_fails_nothing(self) -> None:
        wallet = self.example.account.address
        for reason in "sender_backoff", "sender_quota":
            nonce = self.net.rpc("eth_getTransactionCount", wallet, "finalized")
            error = {"code": -32003, "message": reason, "data": {"reason": reason}}

            def answers(call: Any, ask: Any, nonce: str = nonce, error: Any = error) -> Any:
                is_payment = PAYEE[2:] in str(call["params"])
                if (
                    is_payment
                    and self.net.rpc("eth_getTransactionCount", wallet, "latest") == nonce
                ):
                    return {"error": error}
                return ask()

            self.balancer.answers = answers
            ended = self.pay([replace(payment, id=reason + payment.id) for payment in GOOD])
            self.assertEqual(set(ended.values()), {("paid", "")})
        self.example.output("reconcile")

    def test_after_many_bad_rows_few_are_signed_behind_each(self) -> None:
        bad = [Payment(f"bad-{index}", RECIPIENT, 1, "0x" + "ee" * 32) for index in range(20)]
        self.pay(bad)
        self.store.add(replace(GOOD[0], id=f"later-{index}") for index in range(64))
        wallet = self.store.wallet()
        assert wallet
        worker = Worker(self.store, Node(self.net.urls[0], 60), self.example.account)
        self.assertIn(len(worker.prepare(wallet, self.store.next_nonce(), 10**9)), range(1, 13))

    def test_it_pays_a_minimum_price_of_over_100_gwei(self) -> None:
        price = 250 * 10**9
        self.balancer.answers = lambda call, ask: (
            {"result": hex(price)} if call["method"] == "eth_gasPrice" else ask()
        )
        self.assertEqual(self.pay(GOOD), PAID)
        self.assertEqual(self.store.copies(0)[0].price, price)

    def test_under_a_price_floor_it_outbids_every_price_that_it_has_used(self) -> None:
        floor = 250 * 10**9
        self.balancer.answers = lambda call, ask: (
            {"result": hex(floor)} if call["method"] == "eth_gasPrice" else ask()
        )
        self.pay(GOOD[:1])
        error = {"code": -32003, "message": "price floor", "data": {"reason": "price_floor"}}
        turned_away: list[Any] = []

        def answers(call: Any, ask: Any) -> Any:
            if call["method"] == "eth_sendRawTransaction" and turned_away in ([], call["params"]):
                turned_away[:] = call["params"]
                return {"error": error}
            return ask()

        self.balancer.answers = answers
        self.assertEqual(set(self.pay(GOOD[1:2]).values()), {("paid", "")})
        first, second = self.store.copies(1)[:2]
        self.assertLess(first.price, floor)
        self.assertEqual(second.price, floor + 1)

    def test_nothing_is_concluded_from_a_stale_node(self) -> None:
        self.pay(GOOD)
        self.balancer.report(stale=True)
        self.assert_not_reconciled("stale")
        self.assertIn("stale", self.example.run("--db", self.folder / "new.db", "init").stderr)

    def test_books_with_a_waiting_payment_are_not_reconciled(self) -> None:
        self.store.add(GOOD)
        self.assert_not_reconciled("good-2 is still waiting")

    def test_a_recovery_that_undid_a_payment_stops_the_workers(self) -> None:
        self.pay(GOOD)
        lost = self.store.outcomes()[2][3]
        for receipt, complaint in [
            (None, f"lacks transaction {lost} of good-2"),
            ({"status": "0x0", "refusalReason": "nonce_gap"}, "lacks transaction"),
            ({"status": "0x0"}, "another outcome"),
        ]:

            def answers(call: Any, ask: Any, receipt: Any = receipt) -> Any:
                return {"result": receipt} if call["params"] == [lost] else ask()

            self.balancer.answers = answers
            self.balancer.report(recovery="0x5")
            self.assertIn(complaint, self.example.run("work").stderr)
        self.assert_not_reconciled(complaint)

    def test_a_recovery_that_undid_nothing_is_noted_and_older_nodes_are_not_believed(self) -> None:
        self.pay(GOOD[:1])
        self.balancer.report(recovery="0x5")
        self.assertIn("forced recovery", self.example.output("reconcile"))
        self.assertEqual(self.pay(GOOD), PAID)
        self.balancer.report(recovery="0x0")
        self.assert_not_reconciled("has not heard of the chain's last recovery")

    def test_a_recovery_number_that_stays_lower_stops_the_workers(self) -> None:
        self.store.set_recovery(5)
        worker = Worker(self.store, Node(self.balancer.url, 10), self.example.account)
        worker.node.recovery = 5
        with patch("node.FALLEN_FOR_S", 0):
            # One node that has the number shows that the others are only behind.
            for _ in range(3):
                self.balancer.report(recovery="0x4")
                self.assertRaises(NoAnswer, worker.node.numbers, ("eth_chainId", []))
                self.balancer.report(recovery="0x5")
                worker.step()
            self.balancer.report(recovery="0x4")
            with (
                patch("worker.log.warning", side_effect=[None] * 5),
                self.assertRaisesRegex(PayoutError, "fallen from 5 to 4"),
            ):
                worker.run()

    def test_a_worker_outlasts_a_lock_on_the_file(self) -> None:
        self.store.add(GOOD)
        paused = sqlite3.connect(self.example.db, isolation_level=None)
        paused.execute("BEGIN IMMEDIATE")
        self.store.db.execute("PRAGMA busy_timeout = 10")
        worker = Worker(self.store, Node(self.net.urls[0], 60), self.example.account)
        with (
            patch("worker.log.warning", side_effect=lambda *_: paused.close()) as warning,
            patch.object(worker, "settle", side_effect=KeyboardInterrupt),
            self.assertRaises(KeyboardInterrupt),
        ):
            worker.run()
        self.assertIn("locked the file", warning.call_args_list[0].args[0])
        self.assertEqual(self.pay([]), PAID)

    def test_a_file_of_0_2_0_with_an_amount_that_cannot_be_signed_pays_the_rest(self) -> None:
        allocation = allocate(self.net, self.example.account.address, "live", 10**18)
        padded = Payment("padded", RECIPIENT, 1, allocation, " =1 ")
        terms = json.dumps(asdict(GOOD[0]) | {"id": "odd", "amount": 2.5 * 10**18})
        self.store.db.execute("INSERT INTO payments (id, terms) VALUES ('odd', ?)", (terms,))
        self.store.db.execute("DROP TABLE recoveries")
        ended = {"odd": ("failed", "invalid_terms"), "padded": ("paid", "")}
        self.assertEqual(self.pay([padded, *GOOD]), ended | PAID)
        self.example.output("reconcile", self.net.statement(RECIPIENT))
