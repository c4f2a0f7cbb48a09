"""Where subscriptions start, their order, and what a node says while it is cut off."""

import math
from bisect import bisect_left
from itertools import pairwise

from blackbox.checks.blocks import subscriptions
from blackbox.checks.chain import finality_claims, reads_behind
from blackbox.checks.record import Findings, HighWater, Record, num
from blackbox.recorder import Json

# A second of silence, the time that peers have to answer, and some to spare.
NOTICE_S = 5
# A busy machine may stall for a while. No more than this counts between two signs that it ran.
LONGEST_STEP_S = 0.25


def first_block_owed(record: Record, push: Json) -> float:
    """The block that the subscription asked for, or else one that was committed after it began."""
    if push.get("from"):
        return num(push["from"])
    later = (c for c in record.answered("harrowgate_getHead") if c["t0"] > push["since"])
    return min((num(call["result"]["number"]) + 1 for call in later), default=math.inf)


def subscriptions_start_in_time(record: Record) -> Findings:
    """No subscription or filter of heads or logs leaves out any before its first push."""
    numbers = {hash_: number for number, hash_ in record.hashes.items()}
    with_logs = [num(log["blockNumber"]) for log in record.kestrel["logs"]]
    for topic in ("newHeads", "blockHashes"):
        for first, *_ in subscriptions(record, topic):
            hash_ = first["result"]["hash"] if topic == "newHeads" else first["result"]
            if numbers.get(hash_, 0) > first_block_owed(record, first):
                yield f"block {first_block_owed(record, first)} was left out before {first}"
    for first, *_ in subscriptions(record, "logs"):
        owed = bisect_left(with_logs, first_block_owed(record, first))
        if first["result"] in record.kestrel["logs"][owed + 1 :]:
            yield f"{record.kestrel['logs'][owed]} was left out before {first}"


def arrivals_are_pushed_in_order(record: Record) -> Findings:
    """A transaction that runs is pushed before any that was sent after it was accepted.

    One that is pending again is pushed again, as on Ethereum, so only its first push counts.
    """
    ran = {tx["hash"] for _, tx in record.included}
    for pushes in subscriptions(record, "newPendingTransactions"):
        owed = {hash_ for hash_ in ran if record.first_sent[hash_] > pushes[0]["since"]}
        pushed = dict.fromkeys(push["result"] for push in pushes if push["result"] in owed)
        latest_sent = 0.0
        for hash_ in pushed:
            if record.accepted.get(hash_, math.inf) < latest_sent:
                yield f"{pushes[0]['url']} pushed {hash_} late"
            latest_sent = max(latest_sent, record.first_sent[hash_])
        for hash_ in owed - pushed.keys():
            if record.accepted.get(hash_, math.inf) < latest_sent:
                yield f"{pushes[0]['url']} left out {hash_}"


def finalized_is_pushed_in_order(record: Record) -> Findings:
    """`transactionStatus` pushes included transactions in the order of the chain."""
    place = {tx["hash"]: index for index, (_, tx) in enumerate(record.included)}
    for pushes in subscriptions(record, "transactionStatus"):
        finalized = [push for push in pushes if push["result"]["status"] == "finalized"]
        for earlier, later in pairwise(finalized):
            if place[earlier["result"]["hash"]] >= place[later["result"]["hash"]]:
                yield f"{later} came after {earlier}"


def a_cut_off_node_gives_no_old_answer(record: Record) -> Findings:
    """Stock clients ignore the stale mark, so a node that alone is cut off must soon fail reads."""
    claimed = HighWater((call["t"], number) for call, number, _ in finality_claims(record))
    cuts = list(zip(*map(record.notes, ("one rpc node cut off", "that cut mended")), strict=True))

    steps = [note["t"] for note in record.notes("the machine ran")]

    def floor(call: Json) -> int:
        for cut, mended in cuts:
            if cut["url"] == call["url"] and cut["t"] < call["t0"] < mended["t"]:
                times = [
                    call["t0"],
                    *(t for t in steps[::-1] if cut["t"] < t < call["t0"]),
                    cut["t"],
                ]
                left_s: float = NOTICE_S
                for later, earlier in pairwise(times):
                    left_s -= min(later - earlier, LONGEST_STEP_S)
                    if left_s <= 0:
                        return claimed.before(earlier)
                return claimed.before(cut["t"] - left_s)
        return -1

    yield from reads_behind(record, floor)


def an_accepted_transaction_is_never_null(record: Record) -> Findings:
    """A node that has not read the log says that it cannot tell."""
    for call in record.calls["eth_getTransactionByHash"]:
        is_null = "result" in call and call["result"] is None
        if is_null and record.accepted.get(call["params"][0], math.inf) < call["t0"]:
            yield f"null for an accepted hash: {call}"
