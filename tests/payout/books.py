"""What was really paid, read from the chain and from Harrowgate, and never from the example."""

import csv
from collections import Counter
from fractions import Fraction
from typing import Any

from devnet import Devnet
from eth_abi.abi import decode
from payment import Payment

OWNER, RECIPIENT = "bank-01", "bank-02"


class Books:
    """Make it before the wallet pays anything."""

    def __init__(self, devnet: Devnet, wallet: str) -> None:
        self.devnet, self.wallet = devnet, wallet.lower()
        self.opening = self.balances()
        self.earlier = self.on_statement(RECIPIENT)
        self.fees = self.fillers = 0

    def balances(self) -> tuple[int, int]:
        wallet = self.devnet.rpc("eth_getBalance", self.wallet, "finalized")
        return int(wallet, 16), int(self.devnet.bank(RECIPIENT, "getBalance")["free"], 16)

    def differences(self, good: list[Payment]) -> list[str]:
        """`good` must have been paid once each, and nothing else at all."""
        ordered = Counter((p.to, p.amount, p.reference, p.beneficiary) for p in good)
        withdrawals = Counter({terms: n for terms, n in ordered.items() if terms[0] == RECIPIENT})
        found = compare("the chain", self.on_chain(), ordered)
        for bank in OWNER, RECIPIENT:
            settled = self.on_statement(bank) - self.earlier
            found += compare(f"{bank}'s statement", settled, withdrawals)
        wallet, recipient = self.balances()
        if off := self.opening[0] - sum(p.amount for p in good) - self.fees - wallet:
            found.append(f"the wallet is short by {off}")
        if off := self.opening[1] + sum(p.amount for p in good if p.allocation) - recipient:
            found.append(f"{RECIPIENT} is short by {off}")
        return found

    def on_chain(self) -> Counter[Any]:
        paid: Counter[Any] = Counter()
        self.fees = self.fillers = 0
        for number in range(1, int(self.devnet.rpc("eth_blockNumber"), 16) + 1):
            block = self.devnet.rpc("eth_getBlockByNumber", hex(number), True)
            if not block["transactions"]:
                continue
            receipts = self.devnet.rpc("eth_getBlockReceipts", hex(number))
            for tx, receipt in zip(block["transactions"], receipts, strict=True):
                if tx["from"] != self.wallet:
                    continue
                self.fees += int(receipt["gasUsed"], 16) * int(receipt["effectiveGasPrice"], 16)
                if tx["to"] == self.wallet:
                    self.fillers += 1
                elif receipt["logs"]:
                    leg, details = (bytes.fromhex(log["data"][2:]) for log in receipt["logs"])
                    paid[decode(["string", "uint256"], leg) + decode(["string"] * 2, details)] += 1
                elif int(receipt["status"], 16):
                    paid[tx["to"], int(tx["value"], 16), "", ""] += 1
        return paid

    def on_statement(self, bank: str) -> Counter[Any]:
        with self.devnet.statement(bank).open(newline="") as file:
            rows = [row for row in csv.DictReader(file) if row["kind"] == "settled"]
        return Counter(
            (r["recipient"], int(Fraction(r["amount"]) * 10**18), r["reference"], r["beneficiary"])
            for r in rows
        )


def compare(where: str, paid: Counter[Any], ordered: Counter[Any]) -> list[str]:
    return [
        f"{where} has {terms} {paid[terms]} times, not {ordered[terms]}"
        for terms in paid | ordered
        if paid[terms] != ordered[terms]
    ]
