"""Single cases on one devnet: that the checks can fail, and what the example does with bad input."""

import shutil
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any

import devnet
from books import RECIPIENT, Books
from devnet import Devnet, call, wait_for
from drive import allocate, wait_until_ended
from example import Example
from files import read_payments
from node import Node
from payment import GATEWAY, Payment, PayoutError
from store import Copy, Store
from worker import Worker, outcome

ALICE = Payment("alice", "0x" + "a1" * 20, 5)
BAD_LEG = Payment("bad", RECIPIENT, 1, "0x" + "ee" * 32)


class OnDevnet(unittest.TestCase):
    folder: Path
    net: Devnet

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        flags = ["--wallets", "5", "--block-time", "200ms", "--proof-latency", "300ms"]
        cls.net = cls.enterClassContext(devnet.start(cls.folder / "devnet", flags))

    def example(self, wallet: int) -> Example:
        example = Example(self.folder, self.net.urls[0], wallet)
        self.addCleanup(example.stop)
        example.output("init")
        return example

    def sign(self, example: Example, payment: Payment, nonce: int) -> str:
        to, data = payment.call()
        fields: dict[str, Any] = {"chainId": self.net.cluster["chainId"], "nonce": nonce}
        fields |= {"gas": 200_000, "gasPrice": 2 * 10**9}
        fields |= {"to": to, "value": payment.amount, "data": data}
        return str(example.account.sign_transaction(fields).raw_transaction.to_0x_hex())

    def send_until_final(self, raw: str) -> None:
        tx_hash = call(self.net.urls[1], "eth_sendRawTransaction", raw)
        wait_for("a receipt", lambda: self.net.rpc("eth_getTransactionReceipt", tx_hash))

    def pay(self, example: Example) -> dict[str, tuple[str, str]]:
        example.start_worker()
        wait_until_ended(Store(example.db))
        return {key: (row["state"], row["reason"]) for key, row in example.outcomes().items()}

    def test_signing_again_from_the_next_nonce_pays_twice_and_the_check_says_so(self) -> None:
        example = self.example(0)
        books = Books(self.net, example.account.address)
        delayed = self.sign(example, ALICE, 1)
        bad = self.net.rpc("eth_sendRawTransaction", self.sign(example, BAD_LEG, 0))

        def next_nonce() -> Any:
            return self.net.rpc("kestrel_getTransactionStatus", bad).get("nextNonce")

        wait_for("the refusal", next_nonce)
        self.send_until_final(self.sign(example, ALICE, int(next_nonce(), 16)))
        self.assertEqual(books.differences([ALICE]), [])
        self.send_until_final(delayed)
        twice = f"the chain has {(ALICE.to, 5, '', '')} 2 times, not 1"
        self.assertEqual(books.differences([ALICE]), [twice, "the wallet is short by 5"])

    def test_the_example_pays_once_when_the_same_copy_is_late(self) -> None:
        example = self.example(1)
        books, store = Books(self.net, example.account.address), Store(example.db)
        store.add([BAD_LEG, ALICE])
        wallet = store.wallet()
        assert wallet
        dying = Worker(store, Node(self.net.urls[0], 60), example.account)
        bad, delayed = dying.prepare(wallet, pending=0, price=2 * 10**9)
        dying.send([bad])
        ended = self.pay(example)
        devnet.post(self.net.urls[1], "eth_sendRawTransaction", "0x" + delayed.raw.hex())
        self.assertEqual(ended, {"bad": ("failed", "allocation_missing"), "alice": ("paid", "")})
        self.assertEqual(self.net.rpc("eth_getTransactionCount", wallet.address, "pending"), "0x2")
        self.assertEqual(books.differences([ALICE]), [])

    def test_failures_hold_up_nothing_and_reconciling_finds_each_difference(self) -> None:
        example = self.example(2)
        allocation = allocate(self.net, example.account.address, "live", 10**18)
        payments = self.folder / "payments.csv"
        payments.write_text(
            "\ufeffID,To,Coins,Allocation,Reference\r\n"
            f"too_much,{ALICE.to},9999999999,,\r\n"
            f"it_reverts,{GATEWAY},1,,\r\n"
            f"good_1,{RECIPIENT},0.25,{allocation},=1+1\r\n"
        )
        self.assertEqual(example.output("add", payments), "added 3 new payments\n")
        failed = {
            "too_much": ("failed", "insufficient_funds"),
            "it_reverts": ("failed", "reverted"),
        }
        self.assertEqual(self.pay(example), failed | {"good_1": ("paid", "")})
        self.assertEqual(example.output("add", payments), "added 0 new payments\n")

        statement = self.net.statement(RECIPIENT)
        example.output("reconcile", statement)
        self.assertIn("off by -1 ", example.run("reconcile", "--received", f"{1e-18:.18f}").stderr)
        text = statement.read_text()
        row = text.splitlines(keepends=True)[-1]
        for doctored, complaint in [
            ("", "on no statement"),
            (row * 2, "twice on one statement"),
            (row.replace(",0.25,", ",0.250000000000000001,"), "other terms"),
        ]:
            statement.write_text(text.replace(row, doctored))
            self.assertIn(complaint, example.run("reconcile", statement).stderr)

    def test_a_withdrawal_that_a_lost_file_has_made_is_not_called_failed(self) -> None:
        lost = Example(self.folder, self.net.urls[0], 4)
        allocation = allocate(self.net, lost.account.address, "live", 10**18)
        same, other = (Payment(name, RECIPIENT, 5, allocation) for name in ("same", "other"))
        for nonce, payment in enumerate([same, replace(other, amount=6)]):
            self.send_until_final(self.sign(lost, payment, nonce))
        example = self.example(4)
        Store(example.db).add([same, other])
        ends = {"same": ("paid", "already_settled"), "other": ("failed", "already_settled")}
        self.assertEqual(self.pay(example), ends)
        example.output("reconcile")

    def test_an_old_copy_of_the_file_pays_nothing(self) -> None:
        example = self.example(3)
        store = Store(example.db)
        store.add([ALICE])
        store.db.close()
        backup = shutil.copy(example.db, self.folder / "backup.db")
        self.pay(example)
        result = example.run("--db", backup, "work")
        self.assertIn("nonces that this file does not know", result.stderr)
        self.assertEqual(Store(Path(backup)).copies(0), [])


class WithoutAChain(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_a_bad_row_is_named(self) -> None:
        for row, complaint in [
            (f"b,{ALICE.to},0", "amount"),
            (f"b,{ALICE.to},1e3", "coins"),
            (f"b,{ALICE.to},0.0000000000000000001", "18 decimals"),
            (f"=b,{ALICE.to},1", "`id`"),
            (f"a_1,{ALICE.to},1", "earlier row"),
            (f"b,{ALICE.to.replace('a', 'A', 1)},1", "checksum"),
            ("b,bank-02,1", "no allocation"),
            ("b,bank-02", "2 fields"),
        ]:
            path = self.folder / "payments.csv"
            path.write_text(f"id,to,coins\na_1,{ALICE.to},1\n{row}\n")
            with self.assertRaisesRegex(PayoutError, f"row 3: .*{complaint}"):
                read_payments(path)

    def test_an_id_with_other_terms_adds_nothing(self) -> None:
        store = Store(self.folder / "payout.db")
        store.add([ALICE])
        with self.assertRaisesRegex(PayoutError, "other terms"):
            store.add([BAD_LEG, replace(ALICE, amount=6)])
        self.assertEqual([row[0] for row in store.outcomes()], ["alice"])

    def test_only_a_final_copy_decides(self) -> None:
        payment, filler = Copy(0, 1, "p", b"", False, 0), Copy(0, 2, "f", b"", True, 0)
        ran = {"status": "0x1"}
        denied, late = ({"refusalReason": reason} for reason in ("bank_frozen", "nonce_used"))
        for of_payment, of_filler, expected in [
            (None, None, None),
            (denied, None, None),
            (denied, ran, (filler, "failed", "bank_frozen")),
            (ran, late, (payment, "paid", None)),  # A lost block undid `refusing`.
            (late, ran, (filler, "waiting", None)),
        ]:
            receipts = {"p": of_payment, "f": of_filler}
            self.assertEqual(outcome([payment, filler], receipts), expected)
