"""Reads CSV files as people and spreadsheets save them, or says what is wrong with them."""

import csv
import io
from collections.abc import Iterable
from pathlib import Path

from payment import Payment, PayoutError, base_units

COLUMNS = ["id", "to", "coins", "allocation", "reference", "beneficiary"]


def read_csv(path: Path, required: list[str]) -> dict[int, dict[str, str]]:
    """Rows by their number, and cells by their column's lower-case name, without padding."""
    try:
        text = path.read_bytes().decode("utf-8-sig")
        lines = enumerate(csv.reader(io.StringIO(text, newline=""), strict=True), 1)
        rows = {number: [cell.strip() for cell in row] for number, row in lines}
    except (OSError, UnicodeError, csv.Error) as error:
        raise PayoutError(
            f"cannot read {path} as comma-separated text in UTF-8: {error}"
        ) from error
    (_, header), *body = [row for row in rows.items() if any(row[1])] or [(1, [])]
    names = [name.lower() for name in header]
    if missing := [name for name in required if name not in names]:
        raise PayoutError(
            f"{path} has no column {', '.join(missing)}: its first row must name the columns, "
            f"with commas between them, and is {','.join(header)[:200]!r}"
        )
    if repeated := {name for name in names if name and names.count(name) > 1}:
        raise PayoutError(f"{path} has more than one column {', '.join(sorted(repeated))}")
    if not text.endswith(("\n", "\r")):
        raise PayoutError(
            f"{path} has no line end after its last row, so it may have been cut off: "
            "check that row, and end it with a line break"
        )
    for number, row in body:
        if len(row) != len(names):
            raise PayoutError(f"{path}, row {number}: {len(row)} fields, not {len(names)}")
        if any(cell and not name for name, cell in zip(names, row, strict=True)):
            raise PayoutError(f"{path}, row {number}: a value is in a column that has no name")
    return {n: {k: v for k, v in zip(names, row, strict=True) if k} for n, row in body}


def check_new_id(new_id: str, ids_by_lower_case: dict[str, str]) -> None:
    """Keeps an ID that a spreadsheet has rewritten, as `00123` to `123`, from paying again.

    No number, date, time or sum of money is written with an underscore, in any language. So an ID
    that has one is not what a spreadsheet made of another, unless it has corrected a capital.
    """
    if "_" not in new_id:
        raise PayoutError(
            f"the ID {new_id} is not known, and a new ID needs an underscore, as in run7_1, since "
            "spreadsheets rewrite others. If this payment was added before, give it the ID that "
            "`list` shows: with any other it would be paid twice"
        )
    if other := ids_by_lower_case.get(new_id.lower()):
        raise PayoutError(
            f"the IDs {new_id} and {other} differ only in letter case, so they may pay one "
            "payment twice: restore the ID, or give a new payment another"
        )


def read_payments(path: Path, stored_ids: Iterable[str] = ()) -> list[Payment]:
    payments: dict[str, Payment] = {}
    stored = set(stored_ids)
    ids_by_lower_case = {each.lower(): each for each in stored}
    for number, row in read_csv(path, COLUMNS[:3]).items():
        try:
            if unknown := row.keys() - COLUMNS:
                raise PayoutError(f"unknown columns {sorted(unknown)}")
            payment = Payment(amount=base_units(row.pop("coins")), **row)
            payment.check()
            if payment.id in payments:
                raise PayoutError(f"an earlier row has the ID {payment.id}")
            if payment.id not in stored:
                check_new_id(payment.id, ids_by_lower_case)
                ids_by_lower_case[payment.id.lower()] = payment.id
        except PayoutError as error:
            raise PayoutError(f"{path}, row {number}: {error}") from error
        payments[payment.id] = payment
    return list(payments.values())
