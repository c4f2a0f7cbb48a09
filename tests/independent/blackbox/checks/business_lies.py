"""Lies for the checks of `business`. One whose case the record lacks is left out."""

from collections.abc import Iterator

from blackbox.checks import business
from blackbox.checks.record import OTHER, Lie, Record


def lies(record: Record) -> Iterator[Lie]:
    books = record.harrowgate["updates"]
    bank, statement = next(iter(books.items()))
    made_up = {
        "id": OTHER,
        "amount": "0x1",
        "blockNumber": "0x0",
        "count": "0x1",
        "day": "",
        "time": "",
    }
    for check, kind in [
        (business.cash_moves_once_and_only_when_approved, "paid_in"),
        (business.banks_hear_of_refused_draws, "denied"),
        (business.days_close_at_one_block, "day_closed"),
    ]:
        yield check, books, bank, [*statement, made_up | {"kind": kind}]

    for line in record.lines["expected"][:1]:
        yield business.members_get_their_answers, line, "got", OTHER
    for read in record.lines["statement"][:1]:
        yield business.statements_book_their_days, read, "closing", "0x1"
    entries = [
        e for read in record.lines["statement"] for e in read["entries"] if "transaction" in e
    ]
    for entry in entries[:1]:
        yield business.statements_book_their_days, entry, "transaction", OTHER
        yield business.statements_book_their_days, entry, "amount", "0x0"
    for update in [u for _, u in business.updates_of(record) if u["kind"] == "returned"][:1]:
        yield business.a_withdrawal_is_returned_once, update, "returnOf", OTHER
