"""Keeps an ID that a spreadsheet has rewritten, as `00123` to `123`, from paying a second time.

What a spreadsheet makes of a number, a date or a time depends on its language and its settings, so
this does not work that out. Any two such IDs of one payee may be the same, unless they are written
in one form and their numbers differ. Any one word in an ID may be a weekday or a currency's sign.
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from decimal import ROUND_DOWN, ROUND_UP, Context, Decimal

from payment import Payment, PayoutError

# How the names of months start in 40 locales of the Unicode CLDR that use the Latin script.
MONTHS = """
    abe abr abu ago agu aib api apr ara aug avg avq avr aws aww aza bal bea bir chw cze dec
    dei dek des det dez dhj dic dis dub ean ebr eka eki elo ene eyl fea feb fev fra geg gen
    giu gor gru gus haz hei hel huh hul hun hyd ian ion ira iul iun iyl iyn iyu jaa jan jou
    jui jul jun juu kas kes kol kor kov kwi lap led lie lip lis lok lug lul lut maa mac mag
    mai maj mar maw may med meh mei mej mrt nis nob noi nol nov noy oca oct ogo okt ots ott
    out peb pri pro qer rha rug ruj sam sau sen sep set shk sht sie sij spa srp stu sty svi
    syy sze tac tam tem tet tou tra urr urt uzt vas vee vel wrz xan xul yan
"""
YEAR = r"(?<!\d)(?:19|20)\d\d(?!\d)"
WITH_WORD = "a value with a word that a spreadsheet drops"


def check_respelt_ids(read: Iterable[Payment], known: Iterable[Payment]) -> None:
    known_ids = set()
    forms_by_payee: dict[str, dict[str, dict[object, str]]] = defaultdict(dict)
    sums: dict[tuple[str, Decimal], list[str]] = defaultdict(list)
    for payment in known:
        known_ids.add(payment.id)
        for value in values_as_money(payment.id):
            sums[payment.to.lower(), value].append(payment.id)
        if may_be_read_as_value(payment.id):
            form, numbers = parse(payment.id)
            ids = forms_by_payee[payment.to.lower()].setdefault(form, {})
            ids.update(dict.fromkeys(numbers, payment.id))
        elif has_one_more_word(payment.id):
            forms_by_payee[payment.to.lower()][WITH_WORD] = {None: payment.id}
    for payment in read:
        if payment.id in known_ids:
            continue
        ungrouped = re.sub(r"(?<=\d)\.(?=\d{3}(?!\d))", "", payment.id)
        for sign, number in (as_money(payment.id), as_money(ungrouped)):
            for other in sums[payment.to.lower(), Decimal(number)] if sign else []:
                other_sign, other_number = as_money(other)
                # `INV-1` and `CN-1` are two IDs.
                if sign == other_sign or number != other_number:
                    raise refusal(payment, other)
        if not may_be_written_value(payment.id):
            continue
        own_form, (own, *_) = parse(payment.id)
        for form, ids in forms_by_payee[payment.to.lower()].items():
            if form == WITH_WORD and not may_be_read_as_value(payment.id):
                continue
            if first := ids.get(own) if form == own_form else next(iter(ids.values())):
                raise refusal(payment, first)


def refusal(payment: Payment, other: str) -> PayoutError:
    return PayoutError(
        f"the ID {payment.id} may be {other} as a spreadsheet rewrote it, and would "
        f"pay {payment.to} twice: restore the ID, or put id_ before a new payment's"
    )


def as_money(payment_id: str) -> tuple[str, str]:
    """The sign and the number of an ID that may be a sum of money. Otherwise both are empty."""
    found = re.fullmatch(r"([a-z]*)(?:\.?-|\.)?(\d+(?:\.\d+)?)-?([a-z]*)\.?", payment_id.lower())
    return (found[1] + found[3], found[2]) if found else ("", "")


def values_as_money(payment_id: str) -> set[Decimal]:
    """Its point may group thousands, and a currency's format shows up to three places."""
    _, number = as_money(payment_id)
    if not number:
        return set()
    value, wide, kept = Decimal(number), Context(prec=100), Context(prec=15)
    values = {value, Decimal(number.replace(".", ""))}
    if "." in payment_id and "." not in number:
        values |= values_as_money(f"0.{number}")  # As in `RM.001`.
    for way in (ROUND_DOWN, ROUND_UP):
        values |= {value.quantize(Decimal(unit), way, wide) for unit in ("1", "0.01", "0.001")}
        kept.rounding = way
        values.add(kept.plus(value))
    return values


def words(payment_id: str) -> list[str]:
    """Apart from the letters that follow a digit in an exponent, a time or an ordinal."""
    letters = r"((?<=\d)([etz]|[ap]m?|st|[nr]d|th)|(?<=\d\.)e|(?<=\d:)[ap]m?)(?![a-z])"
    text = re.sub(letters, "", payment_id.lower())
    return re.findall("[a-z]+", text)


def may_be_read_as_value(payment_id: str) -> bool:
    if not re.search(r"\d", payment_id):
        return payment_id.lower() in ("true", "false")
    found = words(payment_id)
    is_date = len(found) == 1 and found[0][:3] in MONTHS.split()
    return "_" not in payment_id and (is_date or not found)


def has_one_more_word(payment_id: str) -> bool:
    others = [word for word in words(payment_id) if word[:3] not in MONTHS.split()]
    return "_" not in payment_id and len(others) <= 1 and bool(re.search(r"\d", payment_id))


def may_be_written_value(payment_id: str) -> bool:
    """Here any one word that stands apart may be a month, and any in capitals a truth value."""
    pattern = r"[A-Z]+|(?=.*\d)([\d./:-]*[./-])?[A-Za-z]+([./-][\d./:-]*)?"
    return may_be_read_as_value(payment_id) or bool(re.fullmatch(pattern, payment_id))


def parse(payment_id: str) -> tuple[str, list[object]]:
    """An ID's form, and whatever of its numbers a spreadsheet that kept the form would keep.

    After that comes what else rounding could make of them.
    """
    if re.fullmatch(r"\d+(\.\d*)?", payment_id):
        # It may keep no more than 15 digits of a whole number, and show no more than 9 of a fraction.
        kept = Context(prec=9 if "." in payment_id else 15)
        value = kept.plus(Decimal(payment_id))
        # Its point may go, as a German spreadsheet reads `2027.001` as `2027001`, or come.
        form = "fraction" if "." in payment_id else "number"
        if value == Decimal(payment_id):
            return form, [value]
        return f"long {form}", [value, kept.next_minus(value), kept.next_plus(value)]
    form = re.sub(r"\d+", "#", re.sub(YEAR, "Y", payment_id, count=1))
    numbers = [int(part) for part in re.findall(r"\d+", payment_id)]
    if re.search(r":|\d\.?[eE]", payment_id):
        return form, [None]  # `1:75` is `2:15`, and `10E2` is `1E3`.
    if len(numbers) == 3 and "Y" not in form:
        # Any of three parts may be the year, which may move and lose its century.
        numbers = sorted(number % 100 if 1000 <= number <= 9999 else number for number in numbers)
    elif re.match(r"#\W#\WY", form):
        numbers[:2] = sorted(numbers[:2])  # The day and the month may change places.
    return form, [tuple(numbers)]
