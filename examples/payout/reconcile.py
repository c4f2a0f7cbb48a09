"""Compares the file with the chain and with banks' statements, to the last unit."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from node import Node
from payment import Payment, PayoutError, base_units, read_csv
from store import Store, Wallet

STATEMENT = ["kind", "leg", "amount", "recipient", "blocknumber", "reference", "beneficiary"]


def reconcile(store: Store, node: Node, statements: list[Path], received: int) -> list[str]:
    """Prints the totals, and returns the differences. No payment may be in flight."""
    wallet, outcomes = store.wallet(), store.outcomes()
    if not wallet:
        raise PayoutError("this file has no wallet yet: run `init`")
    if in_flight := [payment_id for payment_id, state, *_ in outcomes if state == "sent"]:
        return [f"{payment_id} is still in flight" for payment_id in in_flight]
    receipts = node.by_hash("eth_getTransactionReceipt", store.final_hashes())
    if missing := [h for h, receipt in receipts.items() if not receipt]:
        return [f"the chain lacks transaction {tx_hash}" for tx_hash in missing]
    payments = [(store.payment(row[0]), receipts.get(row[3] or "")) for row in outcomes]
    paid = sum(payment.amount for payment, receipt in payments if receipt)
    to_itself = sum(p.amount for p, r in payments if r and r["to"] == wallet.address.lower())
    fees = sum(int(r["gasUsed"], 16) * int(r["effectiveGasPrice"], 16) for r in receipts.values())
    expected = int(wallet.opening_balance) + received + to_itself - paid - fees
    nonce, balance = node.numbers(
        ("eth_getTransactionCount", [wallet.address, "finalized"]),
        ("eth_getBalance", [wallet.address, "finalized"]),
    )
    print(f"opening {wallet.opening_balance}, paid {paid}, fees {fees}, balance {balance}")
    differences = list(against_statements(wallet, payments, statements))
    if nonce != store.next_nonce():
        differences.append(f"the wallet's nonce is {nonce}, and should be {store.next_nonce()}")
    if balance != expected:
        differences.append(f"the wallet's balance is off by {balance - expected:+} base units")
    return differences


def against_statements(
    wallet: Wallet, payments: list[tuple[Payment, Any]], statements: list[Path]
) -> Iterator[str]:
    """Each paid withdrawal is on a statement as it was ordered, and no other is on any."""
    rows: dict[str, list[tuple[Path, dict[str, str]]]] = {}
    for path in statements:
        for row in read_csv(path, STATEMENT):
            if row["kind"] == "settled":
                rows.setdefault(row["leg"], []).append((path, row))
    for payment, receipt in payments:
        if not payment.allocation:
            continue
        found = rows.get(payment.withdrawal_id(wallet.chain_id, wallet.address), [])
        if receipt and not found:
            yield f"{payment.id} is paid, but on no statement"
        if len({path for path, _ in found}) < len(found):
            yield f"{payment.id} is twice on one statement"
        for path, row in found:
            if not receipt:
                yield f"{payment.id} is not paid, but is on {path}"
            elif not matches(row, payment, int(receipt["blockNumber"], 16)):
                yield f"{payment.id} has other terms on {path}"


def matches(row: dict[str, str], payment: Payment, block: int) -> bool:
    # A statement puts an apostrophe before text that a spreadsheet would take for a formula.
    texts = {"reference": payment.reference, "beneficiary": payment.beneficiary}
    return (
        base_units(row["amount"]) == payment.amount
        and (row["recipient"], row["blocknumber"]) == (payment.to, str(block))
        and all(row[name] in (text, "'" + text) for name, text in texts.items())
    )
