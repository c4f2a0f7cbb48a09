"""P13: a payment is final in time or never. Each check is also shown a lie that it must catch."""

import copy
import json
from collections.abc import Callable, Iterator
from pathlib import Path

from blackbox.recorder import Json, reason_of

# How far Harrowgate's time may be ahead of this machine's.
SKEW_MS = 250


class Record:
    def __init__(self, path: Path) -> None:
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        self.txs = {line["hash"]: line for line in lines if line["line"] == "tx"}
        self.crashes = [line for line in lines if line.get("what") == "crash"]
        [self.end] = [line for line in lines if line["line"] == "end"]
        calls = [line for line in lines if line["line"] == "call"]
        self.rejected = [call["hash"] for call in calls if reason_of(call) == "expired"]
        self.told = [
            call["result"] | {"hash": call["params"][0], "heardMs": 1000 * call["t"]}
            for call in calls
            if call["method"] == "kestrel_getTransactionStatus" and call.get("result")
        ]
        ends = self.end["statuses"].items()
        self.final = {hash_: end for hash_, end in ends if end and end["status"] == "finalized"}

    def committed_ms(self, hash_: str) -> int:
        return int(self.end["commits"][self.final[hash_]["blockNumber"]])


def nothing_is_final_after_its_deadline(record: Record) -> Iterator[Json]:
    for told in record.told:
        by_ms = int(told["acceptedAt"], 16) + record.end["withinMs"]
        by_ms = min(by_ms, int(told.get("finalBy", hex(by_ms)), 16))
        if told["hash"] in record.final and record.committed_ms(told["hash"]) > by_ms:
            yield told


def expired_is_definite(record: Record) -> Iterator[Json]:
    expired = [told["hash"] for told in record.told if told["status"] == "expired"]
    yield from record.final.keys() & {*expired, *record.rejected}


def expired_is_never_early(record: Record) -> Iterator[Json]:
    for told in record.told:
        if told["status"] == "expired" and told["heardMs"] + SKEW_MS < int(told["finalBy"], 16):
            yield told


def accept_before_binds(record: Record) -> Iterator[Json]:
    for hash_, end in record.final.items():
        if int(end["acceptedAt"], 16) >= record.txs[hash_]["acceptBefore"]:
            yield hash_


def the_time_of_acceptance_is_kept(record: Record) -> Iterator[Json]:
    for told in record.told:
        if told["acceptedAt"] != (record.end["statuses"][told["hash"]] or {}).get("acceptedAt"):
            yield told


def only_final_payments_are_made(record: Record) -> Iterator[Json]:
    if record.end["paid"] != sum(record.txs[hash_]["value"] for hash_ in record.final):
        yield record.end["paid"]


def the_chain_pays_again(record: Record) -> Iterator[Json]:
    yield from record.crashes
    if all(1000 * record.txs[hash_]["t"] < record.end["calmMs"] for hash_ in record.final):
        yield "nothing that was sent after the last fault is final"


def paid(record: Record) -> Json:
    return next(told for told in record.told if told["hash"] in record.final)


def expired(record: Record) -> Json:
    return next(told for told in record.told if told["status"] == "expired")


CHECKS_AND_LIES: dict[Callable[[Record], Iterator[Json]], Callable[[Record], None]] = {
    nothing_is_final_after_its_deadline: lambda it: paid(it).update(
        finalBy=hex(it.committed_ms(paid(it)["hash"]) - 1)
    ),
    expired_is_definite: lambda it: paid(it).update(status="expired"),
    expired_is_never_early: lambda it: expired(it).update(heardMs=0),
    accept_before_binds: lambda it: it.txs[paid(it)["hash"]].update(
        acceptBefore=int(paid(it)["acceptedAt"], 16)
    ),
    the_time_of_acceptance_is_kept: lambda it: paid(it).update(acceptedAt="0x1"),
    only_final_payments_are_made: lambda it: it.end.update(paid=it.end["paid"] + 1),
    the_chain_pays_again: lambda it: it.end.update(calmMs=float("inf")),
}


def report(path: Path) -> bool:
    record, passed = Record(path), True
    ends = record.end["statuses"].values()
    refused = sum(bool(end) and end.get("reason") == "expired" for end in ends)
    print(f"Of {len(record.txs)} payments, {len(record.final)} are final and {refused} expired.")
    for check, lie in CHECKS_AND_LIES.items():
        findings = list(check(record))[:3]
        lie(doctored := copy.deepcopy(record))
        if not list(check(doctored)):
            findings.append("it missed a lie")
        print("FAILED" if findings else "ok", check.__name__, *findings)
        passed &= not findings
    return passed
