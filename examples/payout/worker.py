"""Pays each payment once. Any number of workers run this loop, and any may die at any moment.

A payment keeps its nonce until one of this file's transactions is final at that nonce. Only the
receipt of that transaction ends the payment or frees it for another nonce. Every other reply just
prompts a further copy at the same nonce, so a stale or lost one can cost time and nothing else.
"""

import logging
import sqlite3
import time
from dataclasses import replace
from typing import Any

from eth_account.signers.local import LocalAccount
from node import NoAnswer, Node
from payment import PayoutError
from recovery import undone
from store import Copy, Store, Wallet

WINDOW = 64  # The most nonces past the pending one. A refusal has all of them signed again.
# A wallet may have 8 units refused for each transaction that it pays for, and a withdrawal is at
# most 2. So the refusals among `WINDOW` nonces may together take this many transactions with them.
REFUSED_PER_WINDOW = WINDOW * 8 // 2
SETTLE_BATCH = 256
POLL_S = 0.02
RETRY_S = 0.5
GAS = 200_000

Ending = tuple[Copy, str, str | None]

# These reasons are no fault of the payment, so it is sent again. Any other makes it fail.
BEHIND_ANOTHER = {"earlier_transaction_refused", "nonce_gap"}
OVER_ALLOWANCE = {"sender_backoff", "sender_quota"}
NEEDS_NEW_COPY = {
    "nonce_used",
    "deferred_too_long",
    "too_heavy_to_rebuild",
    "place_lost",
    "expired",
    "refused_before",
    "price_floor",
    "underpriced",
    "below_base_fee",
}
PASSING = BEHIND_ANOTHER | OVER_ALLOWANCE | NEEDS_NEW_COPY
# These rejections only say that some copy has been accepted, which the next reads will show.
ALREADY_SENT = {"nonce_pending", "nonce_too_low", "refused"}

log = logging.getLogger("payout")


class Worker:
    def __init__(self, store: Store, node: Node, account: LocalAccount) -> None:
        self.store, self.node, self.account = store, node, account
        self.genesis: str | None = None

    def run(self) -> None:
        while True:
            try:
                self.step()
                time.sleep(POLL_S)
            except NoAnswer as error:
                log.warning("will ask again: %s", error)
                time.sleep(5 * POLL_S)
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY:
                    raise
                log.warning("still waiting for another process that has locked the file")

    def step(self) -> None:
        address = self.account.address
        self.node.recovery = max(self.node.recovery, self.store.recovery())
        chain_id, generation, finalized, pending, price = self.node.numbers(
            ("eth_chainId", []),
            ("kestrel_getGeneration", []),
            ("eth_getTransactionCount", [address, "finalized"]),
            ("eth_getTransactionCount", [address, "pending"]),
            ("eth_gasPrice", []),
        )
        wallet = self.store.wallet()
        if not wallet:
            raise PayoutError("this file has no wallet yet: run `init`")
        self.check(wallet, chain_id, generation, pending)
        if self.node.recovery > self.store.recovery():
            self.check_recovery()
            return
        self.send(self.prepare(wallet, pending, price, is_idle=pending == finalized))
        self.settle(finalized)

    def check(self, wallet: Wallet, chain_id: int, generation: int, pending: int) -> None:
        if (wallet.address, wallet.chain_id) != (self.account.address, chain_id):
            raise PayoutError(f"this file belongs to {wallet.address} on chain {wallet.chain_id}")
        if named := self.store.genesis():
            self.genesis = self.genesis or self.node.genesis()
            if named != self.genesis:
                raise PayoutError(f"this file belongs to the chain whose genesis is {named}")
        if generation > wallet.generation:
            raise PayoutError("the chain was restored from a backup, which may undo paid payments")
        if pending > self.store.next_nonce():
            raise PayoutError(
                "the wallet has used nonces that this file does not know: either something else "
                "signs with its key, or the file is an old copy"
            )

    def check_recovery(self) -> None:
        """After a forced recovery, paying goes on only if nothing final was undone."""
        node = Node(self.node.url, self.node.timeout_s, must_be_fresh=True)
        node.recovery, spent = self.node.recovery, self.store.spent()
        if lost := list(undone(spent, node.receipts([each.hash for each in spent]))):
            raise PayoutError("\n".join(["a forced recovery has undone final payments:", *lost]))
        with self.store.transaction():
            if self.store.spent() == spent:
                self.store.set_recovery(self.node.recovery)
                log.warning("the chain had a forced recovery, which undid nothing of this file")

    def prepare(
        self, wallet: Wallet, pending: int, price: int, is_idle: bool = False
    ) -> list[Copy]:
        """Saves and returns what to send, in the order of nonces."""
        fillers = self.store.fillers(pending - WINDOW)
        window = min(WINDOW, REFUSED_PER_WINDOW // max(fillers, 1))
        newest = [self.store.copies(n)[-1] for n in self.store.open_nonces(pending, window)]
        # The chain knows nothing of a copy that was turned away, and would search its archive.
        sent = [copy.hash for copy in newest if not copy.rejection]
        statuses = self.node.news("kestrel_getTransactionStatus", sent)
        batch = []
        with self.store.transaction():
            for copy in newest:
                # Another worker may have dealt with this nonce meanwhile.
                unchanged = self.store.copies(copy.nonce)[-1] == copy
                status, is_next = statuses.get(copy.hash), is_idle and copy.nonce == pending
                if unchanged and (again := self.repair(wallet, copy, status, price, is_next)):
                    batch.append(self.store.save(again))
                elif copy.nonce == pending:
                    return []  # Nothing can run before this one, so wait for it.
            room = pending + window - self.store.next_nonce()
            for nonce in self.store.assign_nonces(max(room, 0)):
                batch.append(self.store.save(self.sign(wallet, nonce, price, is_filler=False)))
        return batch

    def repair(
        self, wallet: Wallet, copy: Copy, status: Any, price: int, is_next: bool
    ) -> Copy | None:
        """What to send for a nonce that the chain still lacks, given its newest copy's status.

        It `is_next` if every nonce before it is final.
        """
        overdue = abs(time.time() - copy.sent_at) > RETRY_S
        reason = status.get("reason") if status else copy.rejection
        last_price = self.store.highest_price() if reason == "price_floor" else copy.price
        price = max(price, last_price + 1)
        # With nothing left to become final, only a plain transfer restores the wallet's allowance.
        needs_filler = is_next if reason in OVER_ALLOWANCE else reason and reason not in PASSING
        if needs_filler and not copy.is_filler:
            return self.sign(wallet, copy.nonce, price, is_filler=True)
        if reason in BEHIND_ANOTHER or (
            overdue and reason and (status or reason in NEEDS_NEW_COPY)
        ):
            return self.sign(wallet, copy.nonce, price, copy.is_filler)
        if overdue and not status:
            return replace(copy, sent_at=time.time(), rejection=None)
        return None

    def sign(self, wallet: Wallet, nonce: int, price: int, is_filler: bool) -> Copy:
        payment = self.store.payment_at(nonce)
        to, data = (wallet.address, b"") if is_filler else payment.call()
        fields: dict[str, Any] = {
            "chainId": wallet.chain_id,
            "nonce": nonce,
            "gasPrice": price,
            "gas": 21_000 if is_filler else GAS,
            "to": to,
            "value": 0 if is_filler else payment.amount,
            "data": data,
        }
        signed = self.account.sign_transaction(fields)
        raw = bytes(signed.raw_transaction)
        return Copy(nonce, price, signed.hash.to_0x_hex(), raw, is_filler, time.time())

    def send(self, batch: list[Copy]) -> None:
        # A batch has no order, and whatever overtakes the replacement of a refusal is refused too.
        first = 1 if batch and len(self.store.copies(batch[0].nonce)) > 1 else 0
        for part in batch[:first], batch[first:]:
            calls = [("eth_sendRawTransaction", ["0x" + copy.raw.hex()]) for copy in part]
            for copy, reply in zip(part, self.node.replies(calls), strict=True):
                error = reply.get("error", {})
                if error.get("code") == -32003 and error["data"]["reason"] not in ALREADY_SENT:
                    log.warning("nonce %d was not accepted: %s", copy.nonce, error["message"])
                    with self.store.transaction():
                        self.store.save(replace(copy, rejection=error["data"]["reason"]))

    def settle(self, finalized: int) -> None:
        """Finds which copy spent each nonce. A missing receipt decides nothing."""
        with self.store.transaction():
            nonces = self.store.claim_spent(finalized, RETRY_S, SETTLE_BATCH)
        groups = [self.store.copies(nonce) for nonce in nonces]
        receipts: dict[str, Any] = {}
        # A copy that was turned away needs the archive, so it is looked up only if no other ran.
        for was_rejected in False, True:
            unsettled = (copy for each in groups if not outcome(each, receipts) for copy in each)
            hashes = [copy.hash for copy in unsettled if bool(copy.rejection) == was_rejected]
            receipts |= self.node.news("eth_getTransactionReceipt", hashes)
        endings = [self.unless_settled(outcome(copies, receipts)) for copies in groups]
        with self.store.transaction():
            if self.node.recovery != self.store.recovery():
                return  # These receipts and the file may be of different histories.
            for copies, ending in zip(groups, endings, strict=True):
                if ending:
                    self.store.close_nonce(*ending)
                else:
                    log.warning("nonce %d is spent, but no receipt says how yet", copies[0].nonce)

    def unless_settled(self, ending: Ending | None) -> Ending | None:
        """A withdrawal that an earlier file has made fails, but must not be made under a new ID."""
        if not ending or ending[2] not in ("reverted", "already_settled"):
            return ending
        payment, wallet = self.store.payment_at(ending[0].nonce), self.store.wallet()
        if not wallet or not payment.allocation:
            return ending
        leg = payment.withdrawal_id(wallet.chain_id, wallet.address)
        if not (status := self.node.news("kestrel_getWithdrawalStatus", [leg])[leg]):
            return None
        if status["status"] != "settled":
            return ending
        first = status["transactionHash"]
        if not (made := self.node.news("eth_getTransactionByHash", [first])[first]):
            return None
        terms = (hex(payment.amount), "0x" + payment.call()[1].hex())
        state = "paid" if (made["value"], made["input"]) == terms else "failed"
        return ending[0], state, "already_settled"


def outcome(copies: list[Copy], receipts: dict[str, Any]) -> Ending | None:
    """The copy that spent a nonce, with the payment's new state and the reason for a failure."""
    final, fault = None, None
    for copy in copies:
        receipt = receipts.get(copy.hash)
        reason = receipt.get("refusalReason") if receipt else copy.rejection
        if receipt and not reason:
            final = copy
        elif reason and reason not in PASSING and not copy.is_filler:
            fault = reason
    if not final:
        return None
    if final.is_filler:
        # No copy of the payment can run now. If a lost block undid its refusal, it goes again.
        return final, "failed" if fault else "waiting", fault
    if int(receipts[final.hash]["status"], 16):
        return final, "paid", None
    return final, "failed", "reverted"
