"""Who confirmed each block, against the mandates that the participants really signed."""

import math
from collections.abc import Iterator

from blackbox.checks.record import Check, Findings, Lie, Record, num
from blackbox.recorder import Json


def signers(commit: Json) -> list[str]:
    return [it["participant"] for it in commit["submission"]["confirmations"]]


def absences(record: Record) -> Iterator[tuple[Json, set[str]]]:
    """Each commit that lacks participants whose removal had not been asked for, with those."""
    removed_after = {
        call["params"][0]["participant"]: record.ledger_head.before(call["t0"])
        for call in record.applied
        if call["method"] == "harrowgate_removeConfirmer"
    }
    for commit in record.harrowgate["commits"]:
        others = set(record.own["participants"]) - set(signers(commit))
        if absent := {p for p in others if num(commit["number"]) <= removed_after.get(p, math.inf)}:
            yield commit, absent


def mandates_at(record: Record, participant: str, number: int) -> list[Json]:
    """Those that may have stood at that commit: begun before it, and not yet surely replaced."""
    own = [line for line in record.lines["mandate"] if line["participant"] == participant]
    surely = max((n for n, line in enumerate(own) if line["headAfter"] < number), default=0)
    return [line for line in own[surely:] if line["headBefore"] < number]


def every_absence_has_a_mandate(record: Record) -> Findings:
    """Over two thirds confirm each block, and they meet the current mandate of each of the rest."""
    for commit, absent in absences(record):
        present, number = set(signers(commit)), num(commit["number"])
        if len(present) <= 2 * len(absent):
            yield f"only {present} confirmed block {number}"
        for participant in absent:
            mandates = mandates_at(record, participant, number)
            if not any(0 < it["any"] <= len(present & set(it["of"])) for it in mandates):
                yield f"{present} committed block {number} for {participant}, who had {mandates}"


def no_participant_finds_a_false_block(record: Record) -> Findings:
    """One that returns checks the blocks that it missed, and would suspend its mandate."""
    yield from (str(e) for e in record.harrowgate["events"] if e["kind"] == "mandate_suspended")


CHECKS: list[Check] = [every_absence_has_a_mandate, no_participant_finds_a_false_block]


def lies(record: Record) -> Iterator[Lie]:
    check, first = every_absence_has_a_mandate, record.harrowgate["commits"][0]["submission"]
    yield check, first, "confirmations", first["confirmations"][1:]
    event = record.harrowgate["events"][0]
    yield no_participant_finds_a_false_block, event, "kind", "mandate_suspended"
    used = (
        mandates_at(record, min(who), num(commit["number"])) for commit, who in absences(record)
    )
    for [mandate] in [mandates for mandates in used if len(mandates) == 1][:1]:
        yield check, mandate, "any", 0
        yield check, mandate, "of", []
        yield check, mandate, "headBefore", math.inf
