"""The two groups' times, against the recorder's clock, which never leaps."""

from itertools import pairwise

from blackbox.checks.record import Findings, HighWater, Record, num

# Harrowgate takes no block whose end is further ahead of its own time.
LOG_AHEAD_MS = 5000


def timestamps_keep_their_rules(record: Record) -> Findings:
    """A timestamp is an interval before its block's end, and so at most that before a send."""
    interval_ms, blocks = record.opening["intervalMs"], record.kestrel["blocks"]
    for block, commit in zip(blocks, record.harrowgate["commits"], strict=True):
        number, time_ms = num(block["number"]), 1000 * num(block["timestamp"])
        end_ms = num(commit["submission"]["manifest"]["endMs"])
        if not 0 <= time_ms - (end_ms - interval_ms) < 1000:
            yield f"block {number} ends at {end_ms}, and has the time {time_ms}"
        if end_ms > record.committed_at[number] + LOG_AHEAD_MS:
            yield f"block {number} ends at {end_ms}, and committed at {record.committed_at[number]}"
        sent_ms = 1000 * max((record.first_sent[h] for h in block["transactions"]), default=0)
        if end_ms < sent_ms - record.opening["skewMs"]:
            yield f"block {number} ends at {end_ms}, and has a transaction sent at {sent_ms}"
    least_step_s = 1 if interval_ms >= 1000 else 0
    for parent, child in pairwise(blocks):
        if num(child["timestamp"]) < num(parent["timestamp"]) + least_step_s:
            yield f"block {child['number']} is too early for its parent"


def the_ledgers_time_never_leaps(record: Record) -> Findings:
    """Harrowgate's time never goes back, and each value was the true time when it was set.

    It stands still during an election or an outage. But it was set after the start of every
    command that had been answered before the read, and before the end of every read that gave it.
    An earlier read bounds nothing: it writes no entry, and a stamped one may be slow to commit.
    """
    skew_ms, reads = record.opening["skewMs"], record.answered("harrowgate_getHead")
    starts = HighWater((command["t"], int(1000 * command["t0"])) for command in record.applied)
    for call in reads:
        time = num(call["result"]["time"])
        least = max(record.ledger_time.before(call["t0"]), starts.before(call["t0"]) - skew_ms)
        if not least <= time <= 1000 * call["t"] + skew_ms:
            yield f"the time is {time}, and should be from {least} to the end of the call: {call}"
