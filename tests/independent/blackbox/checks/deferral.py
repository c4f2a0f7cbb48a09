"""When the manual lets the load's own transactions be deferred, which takes a crowd's rate."""

from functools import partial

from blackbox.checks.record import Record, num
from blackbox.recorder import Json

# A moderate call adds at most this to the debt, and is deferred once that is 1/40 of an interval.
MOST_DEBT_MS, INTERVALS_TO_A_FULL_DEBT = 0.16, 40


def is_moderate(tx: Json) -> bool:
    """It needs more work than it brings."""
    return bool(tx["authorizations"]) or len(tx["legs"]) > 1


def could_fill_the_debt(record: Record, block: Json) -> bool:
    count = sum(is_moderate(record.signed[hash_]) for hash_ in block["transactions"])
    return bool(count * MOST_DEBT_MS >= record.opening["intervalMs"] / INTERVALS_TO_A_FULL_DEBT)


def is_crowded_at(record: Record, number: int) -> bool:
    near = (block for block in record.kestrel["blocks"] if 0 <= number - num(block["number"]) <= 1)
    return any(map(partial(could_fill_the_debt, record), near))


def deferrable_in(record: Record, block: Json) -> set[str]:
    """In a crowded block, the moderate calls and their senders' later transactions."""
    if not could_fill_the_debt(record, block) and not is_crowded_at(record, num(block["number"])):
        return set()
    senders, hashes = set(), set()
    for tx in map(record.signed.__getitem__, block["transactions"]):
        if is_moderate(tx) or tx["sender"] in senders:
            senders.add(tx["sender"])
            hashes.add(tx["hash"])
    return hashes


def could_time_out(record: Record, tx: Json, status: Json, carry_ms: int) -> bool:
    """It had had its time, no earlier nonce was missing, and the first could be deferred."""
    number, first = num(status["blockNumber"]), num(status["nextNonce"])
    commit = next(c for c in record.harrowgate["commits"] if num(c["number"]) == number)
    end_ms = num(commit["submission"]["manifest"]["endMs"]) + record.opening["skewMs"]
    waiting = [
        record.signed[hash_]
        for hash_, ended in record.kestrel["statuses"].items()
        if ended and record.signed[hash_]["sender"] == tx["sender"]
        if 1000 * record.first_sent[hash_] < end_ms and num(ended["blockNumber"]) >= number
    ]
    return (
        1000 * record.first_sent[tx["hash"]] + carry_ms <= end_ms
        and {it["nonce"] for it in waiting}.issuperset(range(first, tx["nonce"]))
        and any(it["nonce"] == first and is_moderate(it) for it in waiting)
        and is_crowded_at(record, number)
    )
