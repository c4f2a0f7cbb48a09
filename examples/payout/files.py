"""Reads CSV files as people and spreadsheets save them, or says what is wrong with them."""

import calendar
import csv
import io
import re
from collections.abc import Iterable
from decimal import Decimal
from pathlib import Path

from payment import Payment, PayoutError, base_units

COLUMNS = ["id", "to", "coins", "allocation", "reference", "beneficiary"]
MONTHS = {name.lower(): number for number, name in enumerate(calendar.month_abbr) if name}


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


def read_payments(path: Path) -> list[Payment]:
    payments: dict[str, Payment] = {}
    for number, row in read_csv(path, COLUMNS[:3]).items():
        try:
            if unknown := row.keys() - COLUMNS:
                raise PayoutError(f"unknown columns {sorted(unknown)}")
            payment = Payment(amount=base_units(row.pop("coins")), **row)
            payment.check()
            if payment.id in payments:
                raise PayoutError(f"an earlier row has the ID {payment.id}")
        except PayoutError as error:
            raise PayoutError(f"{path}, row {number}: {error}") from error
        payments[payment.id] = payment
    return list(payments.values())


def check_respelt_ids(read: Iterable[Payment], known: Iterable[Payment]) -> None:
    """A spreadsheet saves the ID `00123` as `123`, which must not count as a new payment."""
    spellings: dict[tuple[str, object], list[str]] = {}
    for payment in known:
        # A spreadsheet keeps only 15 digits of a number.
        cut = re.sub(r"^(0*\d{15})(\d+)$", lambda it: it[1] + "0" * len(it[2]), payment.id)
        for text in {payment.id, cut}:
            spellings.setdefault((payment.to.lower(), meaning(text)), []).append(payment.id)
    for payment in read:
        # It adds a year to a day and a month.
        date = re.fullmatch(r"\d{4}-(\d\d-\d\d)|(\w+[-/.]\w+)[-/.](?:\d\d){1,2}", payment.id)
        texts = [payment.id, (date[1] or date[2]).replace(".", "-")] if date else [payment.id]
        ids = [i for text in texts for i in spellings.get((payment.to.lower(), meaning(text)), [])]
        others = [other for other in ids if not is_another_order(other, payment.id)]
        if others and payment.id not in ids:
            raise PayoutError(
                f"the ID {payment.id} may be {others[0]} as a spreadsheet rewrote it, and would "
                f"pay {payment.to} twice: restore the ID, or give a new payment a word before it"
            )


def is_another_order(first: str, second: str) -> bool:
    """`7-1` and `1-7` are two IDs. A spreadsheet moves only a year, or the name of a month."""
    shapes = {re.sub(r"\b(?!(?:19|20)\d\d\b)\d+\b", "#", text) for text in (first, second)}
    return sorted(first) == sorted(second) and len(shapes) == 1


def meaning(payment_id: str) -> object:
    """What a spreadsheet keeps of a cell: a number, the parts of a date or a time, or the text."""
    text = payment_id.lower()
    if re.fullmatch(r"\d+(\.\d*)?(e-?\d{1,3})?", text):
        return Decimal(text)
    parts = re.split("[-/.:]", text)
    is_too_long = len(parts) > 3 and ":" not in text
    if not is_too_long and all(part.isdigit() or part in MONTHS for part in parts):
        numbers = (MONTHS.get(part) or int(part) for part in parts)
        return tuple(sorted(n % 100 if 1900 <= n < 2100 else n for n in numbers if n))
    return text if text in ("true", "false") else payment_id
