"""The hold list, as it shows from outside: P6 and P8."""

import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.losses import Losses
from blackbox.checks.record import Findings, Record, draws_of, num
from blackbox.recorder import Json


def provisional(record: Record) -> Iterator[tuple[Json, Json, bool]]:
    """Each `refusing` status that was told, its final one, and whether a loss lay between."""
    told = [(line["hash"], line) for line in record.lines["refusing"]]
    for call in record.answered("kestrel_getTransactionStatus"):
        if call["result"]["status"] == "refusing":
            told.append((call["params"][0], call["result"]))
    losses = Losses(record)
    for hash_, status in told:
        final = record.kestrel["statuses"][hash_] | {"hash": hash_}
        yield final, status, bool(losses.of(hash_))


def refusing_changes_only_with_a_lost_block(record: Record) -> Findings:
    """What is `refusing` stays so, and ends refused for that reason, unless a block is lost."""
    standing = set()
    for final, status, excused in provisional(record):
        if not excused:
            standing.add((status.get("url"), final["hash"]))
            if final.get("reason") != status["reason"]:
                yield f"no block could be lost, yet {status} ended as {final}"
    # A node that restarts has to execute the log again, and may say `accepted` meanwhile.
    for line in record.lines["revived"]:
        if (line["url"], line["hash"]) in standing and line["unbroken"]:
            yield f"no block could be lost, yet it stopped being `refusing`: {line}"


def every_hold_has_a_transaction(record: Record) -> Findings:
    """What is held is for sent legs that go on to settle, unless their block is lost."""
    asking, losses = defaultdict(list), Losses(record)
    for hash_, status in record.kestrel["statuses"].items():
        tx = record.signed[hash_]
        has_run = status and "reason" not in status and record.succeeded(tx)
        settled = {leg.get("allocation") for leg in tx["legs"] if has_run}
        for id_, amount in draws_of(tx) if status else []:
            number = num(status["blockNumber"])
            lost_ms = max((loss.time_ms for loss in losses.of(hash_)), default=-math.inf)
            until_ms = math.inf if id_ in settled else lost_ms
            asking[id_].append((record.first_sent[hash_], number, amount, until_ms))
    for call in record.answered("harrowgate_getAllocation"):
        head, time_ms = record.ledger_head.before(call["t0"]), record.ledger_time.before(call["t0"])
        most = sum(
            amount
            for sent, number, amount, until_ms in asking[call["result"]["id"]]
            if sent < call["t"] and head < number and time_ms <= until_ms
        )
        if num(call["result"]["held"]) > most:
            yield f"transactions explain holds of {most:#x} at most: {call}"
    for allocation in record.harrowgate["allocations"]:
        if num(allocation["held"]):
            yield f"held with no transaction open: {allocation}"


def no_leg_is_held_too_late(record: Record) -> Findings:
    """A leg never settles if it was sent after its allocation's expiry, or a revocation's reply."""
    revoked: dict[str, float] = defaultdict(lambda: math.inf)
    for call in record.answered("harrowgate_revokeAllocation"):
        revoked[call["result"]["id"]] = min(revoked[call["result"]["id"]], call["t"])
    for _, tx in record.included:
        sent = record.first_sent[tx["hash"]]
        for id_ in (leg["allocation"] for leg in tx["legs"] if "allocation" in leg):
            if record.succeeded(tx):
                expiry = record.terms[id_].get("expiresAt")
                expired = expiry and num(expiry) + record.opening["skewMs"] < 1000 * sent
                if expired or revoked[id_] < sent:
                    yield f"{tx} was sent at {sent}, and drew on {record.stories[id_]}"
