"""Compares the file with the chain and with banks' statements, to the last unit."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from files import read_csv
from node import NoAnswer, Node
from payment import Payment, PayoutError, base_units
from recovery import undone
from store import Store, Wallet

STATEMENT = ["kind", "leg", "amount", "recipient", "blocknumber", "reference", "beneficiary"]


def reconcile(store: Store, node: Node, statements: list[Path], received: int) -> list[str]:
    """Prints the totals, and returns the differences. Every payment must have ended."""
    wallet, outcomes = store.wallet(), store.outcomes()
    if not wallet:
        raise PayoutError("this file has no wallet yet: run `init`")
    node.recovery = store.recovery()
    chain_id, generation, nonce, pending, balance = node.numbers(
        ("eth_chainId", []),
        ("kestrel_getGeneration", []),
        ("eth_getTransactionCount", [wallet.address, "finalized"]),
        ("eth_getTransactionCount", [wallet.address, "pending"]),
        ("eth_getBalance", [wallet.address, "finalized"]),
    )
    if chain_id != wallet.chain_id:
        raise PayoutError(f"this file belongs to chain {wallet.chain_id}, and not to {chain_id}")
    recovery, spent = node.recovery, store.spent()
    receipts = node.receipts([each.hash for each in spent])
    if node.recovery != recovery:
        raise NoAnswer("the chain was recovered meanwhile")
    if recovery > store.recovery():
        print("the chain has had a restore or a forced recovery since this file last saw it")
    states = {"waiting": "is still waiting", "sent": "is still in flight"}
    unfinished = [f"{name} {states[state]}" for name, state, *_ in outcomes if state in states]
    if early := [*undone(spent, receipts), *unfinished]:
        return early
    ours = [row for row in outcomes if row[1:3] != ("paid", "already_settled")]
    payments = [(store.payment(row[0]), receipts.get(row[3] or "")) for row in ours]
    paid = sum(payment.amount for payment, receipt in payments if receipt)
    to_itself = sum(p.amount for p, r in payments if r and r["to"] == wallet.address.lower())
    fees = sum(int(r["gasUsed"], 16) * int(r["effectiveGasPrice"], 16) for r in receipts.values())
    expected = int(wallet.opening_balance) + received + to_itself - paid - fees
    print(f"opening {wallet.opening_balance}, paid {paid}, fees {fees}, balance {balance}")
    differences = list(against_statements(wallet, payments, statements))
    if nonce != store.next_nonce():
        differences.append(f"the wallet's nonce is {nonce}, and should be {store.next_nonce()}")
    if pending > nonce:
        differences.append("the wallet has transactions in flight that this file does not know")
    if generation > wallet.generation:
        differences.append("the chain was restored from a backup: check what the banks were paid")
    if balance != expected:
        differences.append(f"the wallet's balance is off by {balance - expected:+} base units")
    return differences


def against_statements(
    wallet: Wallet, payments: list[tuple[Payment, Any]], statements: list[Path]
) -> Iterator[str]:
    """Each paid withdrawal is on a statement as it was ordered, and no other is on any."""
    rows: dict[str, list[tuple[Path, dict[str, str]]]] = {}
    for path in statements:
        for row in read_csv(path, STATEMENT).values():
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
    texts = {
        "recipient": payment.to,
        "reference": payment.reference,
        "beneficiary": payment.beneficiary,
    }
    return (
        base_units(row["amount"]) == payment.amount
        and row["blocknumber"] == str(block)
        and all(unguarded(row[name]) == text.strip() for name, text in texts.items())
    )


def unguarded(cell: str) -> str:
    """A statement puts an apostrophe before text that a spreadsheet would take for a formula."""
    return cell.removeprefix("'").replace(";'", ";").strip()
