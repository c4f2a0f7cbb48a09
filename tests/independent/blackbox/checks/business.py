"""What Harrowgate promises about members, cash, returns, refused draws and business days."""

from collections import Counter
from collections.abc import Iterator
from itertools import accumulate

from blackbox.checks.record import Check, Findings, Record, num
from blackbox.recorder import Json

CREDITS = ("transfer_received", "paid_in")
DEBITS = ("transfer_sent", "paid_out", "deposit_claimed")
BOOKED_AS = {
    "transfer": [("owner", "transfer_sent"), ("recipient", "transfer_received")],
    "pay_in": [("recipient", "paid_in")],
    "pay_out": [("owner", "paid_out")],
}


def updates_of(record: Record) -> Iterator[tuple[str, Json]]:
    for bank, statement in record.harrowgate["updates"].items():
        yield from ((bank, update) for update in statement)


def members_get_their_answers(record: Record) -> Findings:
    """A token works from when it is made until it ends, and an emptied bank retires."""
    yield from (str(line) for line in record.lines["expected"] if line["got"] != line["wanted"])


def cash_moves_once_and_only_when_approved(record: Record) -> Findings:
    """P8: the banks book each transfer and each approved request once, and nothing else."""
    wanted: Counter[tuple[str, Json, Json, Json]] = Counter()
    for call in record.applied:
        result = call["result"]
        if result.get("state") != "settled" or result["kind"] not in BOOKED_AS:
            continue
        if result["kind"] != "transfer" and call["party"] != "approver":
            yield f"one officer was enough: {call}"
        for side, kind in BOOKED_AS[result["kind"]]:
            if result[side] in record.harrowgate["updates"]:
                wanted[result[side], kind, result["id"], result["amount"]] += 1
    kinds = [kind for sides in BOOKED_AS.values() for _, kind in sides]
    booked = Counter(
        (bank, u["kind"], u["id"], u["amount"])
        for bank, u in updates_of(record)
        if u["kind"] in kinds
    )
    yield from (f"acknowledged, and not booked: {lost}" for lost in wanted - booked)
    yield from (f"booked more often than it was acknowledged: {it}" for it in booked - wanted)


def a_withdrawal_is_returned_once(record: Record) -> Findings:
    """Its recipient returns it whole to its sender, its payer is told, and one return stands."""
    standing: Counter[str] = Counter()
    told = Counter(
        (b, u["id"], u["returnOf"]) for b, u in updates_of(record) if u["kind"] == "returned"
    )
    for call in record.applied:
        if call["method"] != "harrowgate_returnWithdrawal":
            continue
        deposit = call["result"]
        paid = record.harrowgate["withdrawals"][call["params"][0]["id"]]
        terms = [deposit[key].lower() for key in ("returnOf", "bank", "wallet", "amount")]
        if terms != [paid[key].lower() for key in ("id", "recipient", "sender", "amount")]:
            yield f"{deposit} does not return {paid}"
        if told[paid["owner"], deposit["id"], paid["id"]] != 1:
            yield f"{paid['owner']} was not told once of {deposit}"
        standing[paid["id"]] += record.stories[deposit["id"]][-1]["state"] != "cancelled"
    yield from (f"{id_} has {count} returns" for id_, count in standing.items() if count > 1)


def banks_hear_of_refused_draws(record: Record) -> Findings:
    """Both banks hear of each refused draw, in its block, and of no more than that block denied."""
    denied = [(bank, update) for bank, update in updates_of(record) if update["kind"] == "denied"]
    told = {(bank, u["blockNumber"], u.get("id"), u.get("reason")) for bank, u in denied}
    made = {
        commit["number"]: [
            denial["reason"] for _, denial in commit["submission"]["manifest"]["denials"]
        ]
        for commit in record.harrowgate["commits"]
    }
    counts: Counter[tuple[str, str]] = Counter()
    for bank, update in denied:
        counts[bank, update["blockNumber"]] += num(update["count"])
    for (bank, number), count in counts.items():
        if count > len(made.get(number, [])):
            yield f"{bank} heard of {count} refused draws in block {number}"
    for tx, status in record.refused:
        number, reason = status["blockNumber"], status["reason"]
        terms = len(tx["legs"]) == 1 and record.terms.get(tx["legs"][0].get("allocation"))
        if not terms or tx["payout"] or reason not in made[number]:
            continue
        for bank in (terms["owner"], terms["recipient"]):
            if not told & {(bank, number, terms["id"], reason), (bank, number, None, None)}:
                yield f"{bank} never heard that {tx['hash']} was refused with {status}"


def steps(bank: str, update: Json) -> list[int]:
    """What an update adds to a bank's booked balance, entry by entry."""
    amount, kind = num(update["amount"]), update["kind"]
    if kind == "settled":
        return [amount] if update["recipient"] == bank else [amount, -amount]
    return [amount] if kind in CREDITS else [-amount] if kind in DEBITS else []


def days_of(record: Record, bank: str) -> dict[str, tuple[Json, Json, list[Json]]]:
    """Each closed day: the balances before it, its `day_closed` update, and the updates between."""
    days: dict[str, tuple[Json, Json, list[Json]]] = {}
    before, between = record.opening["banks"][bank], []
    for update in record.harrowgate["updates"][bank]:
        between.append(update)
        if update["kind"] == "day_closed":
            days[update["day"]] = before, update, between
            before, between = update, []
    return days


def days_close_at_one_block(record: Record) -> Findings:
    """Each acknowledged close is in every member's updates once, at the block of its reply."""
    closes = [c["result"] for c in record.applied if c["method"] == "harrowgate_closeDay"]
    days = sorted((it["day"], it["blockNumber"], it["closedAt"]) for it in closes)
    closed, missed = 0, {}
    for event in record.harrowgate["events"]:
        closed += event["kind"] == "day_closed"
        if event["kind"] == "bank_added":
            missed[event["party"]] = closed
    for bank, statement in record.harrowgate["updates"].items():
        wanted = days[missed.get(bank, 0) :]
        seen = [
            (u["day"], u["blockNumber"], u["time"]) for u in statement if u["kind"] == "day_closed"
        ]
        if seen != wanted:
            yield f"{bank}'s days are {seen}, and not {wanted}"


def statements_book_their_days(record: Record) -> Findings:
    """P8: a statement has its day's updates and balances, and its own blocks' transactions."""
    days = {bank: days_of(record, bank) for bank in record.harrowgate["updates"]}
    legs = {
        leg["id"]: (hex(number), tx["hash"], leg["sender"], leg["amount"])
        for number, tx in record.included
        if record.succeeded(tx)
        for leg in tx["legs"]
    }
    for read in record.lines["statement"]:
        bank, which = read["party"], f"{read['party']}'s {read['day']}"
        before, close, updates = days[bank][read["day"]]
        balances = [num(row["free"]) + num(row["allocated"]) for row in (before, close)]
        signed = [
            num(e["amount"]) * (1 if e["direction"] == "credit" else -1) for e in read["entries"]
        ]
        if signed != [step for update in updates for step in steps(bank, update)]:
            yield f"{which} has other entries than its updates"
        if (
            balances != [num(read["opening"]), num(read["closing"])]
            or balances[0] + sum(signed) != balances[1]
        ):
            yield f"{which} does not lead from {balances[0]} to {balances[1]}"
        running = [num(entry["balance"]) for entry in read["entries"]]
        if running != list(accumulate(signed, initial=balances[0]))[1:]:
            yield f"{which} has a wrong running balance"
        for entry in (entry for entry in read["entries"] if "blockNumber" in entry):
            named = tuple(
                entry[key].lower() for key in ("blockNumber", "transaction", "wallet", "amount")
            )
            is_in_day = (
                num(read["afterBlock"]) < num(entry["blockNumber"]) <= num(read["blockNumber"])
            )
            if named != legs[entry["id"]] or not is_in_day:
                yield f"{which} books {entry}, and the chain has {legs[entry['id']]}"


CHECKS: list[Check] = [
    members_get_their_answers,
    cash_moves_once_and_only_when_approved,
    a_withdrawal_is_returned_once,
    banks_hear_of_refused_draws,
    days_close_at_one_block,
    statements_book_their_days,
]
