"""What Harrowgate promises to banks."""

import heapq
import math
import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Hashable

from blackbox.checks.losses import lapses
from blackbox.checks.record import Findings, HighWater, Record, num
from blackbox.load.banks import EXPIRY_GRACE_MS
from blackbox.recorder import Json, is_definite, reason_of

# How long after a deadline, on the ledger's own clock, its effect may come.
TICK_MS = 1000
MOST_DOUBLINGS = 3
SOURCE_METHODS = re.compile("Allocation|Acceptance|Deposit|returnWithdrawal")
NOT_FOR_BANKS = ("harrowgate_getCommit", "harrowgate_listBanks", "harrowgate_getBacking")
# Refusals that are not a command's result.
UNRECORDED = ("command_expired", "not_activated", "unknown_bank")


def may_have_expired(record: Record, call: Json) -> bool:
    stated = re.match(r"@(\d{13})/", call["params"][0]["commandId"])
    known_for_ms = record.opening["retainMs"] + EXPIRY_GRACE_MS - record.opening["skewMs"]
    return bool(stated and int(stated[1]) + known_for_ms <= 1000 * call["t"])


def answer_of(record: Record, call: Json) -> tuple[Json, Json]:
    """A reply in today's form. Release 0.4.0 did not mark a command's refusal as `recorded`."""
    error = call.get("error")
    spans = (it for it in record.lines["old release"] if it["url"] == call["url"])
    is_result = error and error["code"] in (-32000, -32003) and reason_of(call) not in UNRECORDED
    if error and is_result and any(it["since"] < call["t0"] < it["until"] for it in spans):
        error = error | {"data": error.get("data", {}) | {"recorded": True}}
    return call.get("result"), error


def commands_are_idempotent(record: Record) -> Findings:
    """Until it expires, a repeated command gets its first answer, and an altered one an error."""
    for key, attempts in record.commands.items():
        first = attempts[0]["params"]
        answers = [c for c in attempts if is_definite(c) and c["params"] == first]
        for call in filter(is_definite, attempts):
            if reason_of(call) == "command_expired":
                good = may_have_expired(record, call)
            elif call["params"] != first:
                good = reason_of(call) == "command_id_reused"
            else:
                good = all(call.get(k) == answers[0].get(k) for k in ("result", "error"))
                good |= answer_of(record, call) == answer_of(record, answers[0])
                good &= reason_of(call) != "command_id_reused"
            if not good:
                yield f"{key} was first answered {answers[0]}, and then {call}"


def commands_apply_once(record: Record) -> Findings:
    """Each acknowledged creation, top-up and revocation is in the statements, and no other is."""
    kinds = {
        "createAllocation": "created",
        "topUpAllocation": "topped_up",
        "createDeposit": "deposit_created",
        "returnWithdrawal": "deposit_created",
    }
    asked: Counter[tuple[str, str, str]] = Counter()
    revoked = set()
    for call in record.applied:
        method = call["method"].removeprefix("harrowgate_")
        if method in kinds:
            amount = call["params"][0].get("amount", call["result"]["amount"])
            asked[kinds[method], call["result"]["id"], amount] += 1
        elif method == "revokeAllocation":
            revoked.add(call["result"]["id"])
    updates = [update for story in record.stories.values() for update in story]
    done = Counter(
        (u["kind"], u["id"], u["amount"]) for u in updates if u["kind"] in kinds.values()
    )
    for lost in asked - done:
        yield f"acknowledged, and not in the statement: {lost}"
    for extra in done - asked:
        yield f"in the statement more often than it was acknowledged: {extra}"
    for id_ in revoked ^ {u["id"] for u in updates if u["state"] == "revoked"}:
        yield f"revocations and statements disagree on {id_}"


def allocations_are_never_lost(record: Record) -> Findings:
    """An allocation is never missing to its own parties, and ends as its statement says."""
    creations = [c for c in record.applied if c["method"] == "harrowgate_createAllocation"]
    created = {call["result"]["id"]: call for call in creations}
    for call in record.lines["call"]:
        if reason_of(call) == "allocation_missing":
            creation = created[call["params"][0]["id"]]
            if call["party"] == "operator" or concerns(call["party"], creation["result"]):
                yield f"it was created at {creation['t']}: {call}"
    listed = {a["id"]: (a["state"], a["amount"]) for a in record.harrowgate["allocations"]}
    for id_ in created:
        if any(listed.get(id_) != (u["state"], u["remaining"]) for u in record.stories[id_][-1:]):
            yield f"{id_} is listed as {listed.get(id_)} after {record.stories[id_][-1]}"


def linearize(states: list[Hashable], reads: list[tuple[Json, Hashable]]) -> Findings:
    """Gives each read the earliest state that fits, and is no older than a finished read's."""
    places = defaultdict(list)
    for index, state in enumerate(states):
        places[state].append(index)
    floor = 0
    running: list[tuple[float, int]] = []
    for call, state in sorted(reads, key=lambda read: read[0]["t0"]):
        while running and running[0][0] < call["t0"]:
            floor = max(floor, heapq.heappop(running)[1])
        fit = next((index for index in places[state] if index >= floor), None)
        if fit is None:
            yield f"an earlier reply had shown {states[floor]}; stale or invented: {call}"
        else:
            heapq.heappush(running, (call["t"], fit))


def allocations_are_linearizable(record: Record) -> Findings:
    """Every reply about an allocation or deposit fits its statement, in real-time order."""
    reads: dict[str, list[tuple[Json, Hashable]]] = defaultdict(list)
    gets = record.answered("harrowgate_getAllocation") + record.answered("harrowgate_getDeposit")
    for call in gets + [call for call in record.applied if SOURCE_METHODS.search(call["method"])]:
        seen = call["result"]
        reads[seen["id"]].append((call, (seen["state"], "owner" in seen and seen["amount"])))
    for id_, seen in reads.items():
        story = record.stories[id_]
        yield from linearize(
            [(u["state"], "recipient" in u and u["remaining"]) for u in story], seen
        )


def balances_are_linearizable(record: Record) -> Findings:
    """Every balance that was read is on the statement, in real-time order."""
    for bank, statement in record.harrowgate["updates"].items():
        states: list[Hashable] = [
            (u["free"], u["allocated"]) for u in [record.opening["banks"][bank], *statement]
        ]
        calls = [c for c in record.answered("harrowgate_getBalance") if c["result"]["bank"] == bank]
        yield from linearize(
            states, [(c, (c["result"]["free"], c["result"]["allocated"])) for c in calls]
        )


def heads_are_linearizable(record: Record) -> Findings:
    """No replica gives a head, or an end of a feed, below one that was already given."""
    series = [
        [(call, num(call["result"]["number"])) for call in record.answered("harrowgate_getHead")]
    ]
    pages = record.answered("harrowgate_getUpdates")
    series += [
        [(c, num(c["result"]["last"])) for c in pages if c["party"] == bank]
        for bank in record.opening["banks"]
    ]
    for reads in series:
        seen = HighWater((call["t"], value) for call, value in reads)
        for call, value in reads:
            if value < seen.before(call["t0"]):
                yield f"an earlier reply had shown {seen.before(call['t0'])}: {call}"


def updates_are_gap_free(record: Record) -> Findings:
    """Pages and pushes are the final statement's own rows, with none skipped or repeated."""
    for bank, statement in record.harrowgate["updates"].items():
        start = record.opening["banks"][bank]["seq"]
        pushed = [
            u for push in record.lines["push"] if push["party"] == bank for u in push["result"]
        ]
        if pushed != statement[: len(pushed)]:
            yield f"{bank}'s subscription differs from its statement"
        for call in record.answered("harrowgate_getUpdates"):
            if call["party"] == bank and "after" in call["params"][0]:
                offset, page = num(call["params"][0]["after"]) - start, call["result"]["updates"]
                cut_short = not page and num(call["result"]["last"]) > start + offset
                if cut_short or page != statement[offset : offset + len(page)]:
                    yield f"{bank}'s page at {call['t']} differs from its statement"


def concerns(bank: str, thing: Json) -> bool:
    return bank in (thing.get(key) for key in ("owner", "recipient", "bank", "party"))


def banks_see_only_their_own(record: Record) -> Findings:
    """A bank sees and edits only what it owns or receives, and a stranger sees nothing."""
    for call in filter(is_definite, record.lines["call"]):
        party, method, result = call["party"], call["method"], call.get("result")
        if (
            not method.startswith("harrowgate_")
            or party in ("operator", "approver", "builder")
            or "token" in call
        ):
            continue
        story = record.stories.get(call["params"][0].get("id"), [])
        if party is None:
            good = reason_of(call) == "unauthenticated"
        elif method in NOT_FOR_BANKS or call["params"][0].get("bank", party) != party:
            good = reason_of(call) == "forbidden"
        elif result:
            things = result.get("updates", result.get("allocations", [result]))
            things = [] if method == "harrowgate_listDays" else things  # A day names no party.
            good = all(concerns(party, thing) for thing in things)
            if "commandId" in call["params"][0] and story:
                good &= party == story[0]["recipient" if "ccept" in method else "owner"]
        else:
            hidden = ["allocation_missing", "deposit_missing", "bank_frozen"]
            hidden += ["command_id_reused", "command_expired"]
            good = not story or concerns(party, story[0]) or reason_of(call) in (None, *hidden)
        if not good:
            yield f"a leak: {call}"
    for bank, statement in record.harrowgate["updates"].items():
        yield from (f"on {bank}'s statement: {u}" for u in statement if not concerns(bank, u))


def promised_ends(record: Record) -> dict[str, list[tuple[float, int]]]:
    """Each `closesBy`, with a ledger time by which it was given. It binds no later wait."""
    clocks = sorted(
        (c["t0"], num(c["result"]["time"])) for c in record.answered("harrowgate_getHead")
    )
    promised = defaultdict(list)
    for call in record.applied + record.answered("harrowgate_getAllocation"):
        if "closesBy" in call["result"]:
            later = bisect_right(clocks, (call["t"], 0))
            given_by = clocks[later][1] if later < len(clocks) else math.inf
            promised[call["result"]["id"]].append((given_by, num(call["result"]["closesBy"])))
    return promised


class HoldTime:
    """Each lapse may double it, and the first block that commits on time brings it back."""

    def __init__(self, record: Record) -> None:
        self.usual_ms = int(record.opening["holdMs"])
        self.lapsed, self.on_time = sorted({end for _, end in lapses(record)}), [0]
        for commit in record.harrowgate["commits"]:
            time = record.committed_at[num(commit["number"])]
            if (
                time - num(commit["submission"]["manifest"]["endMs"])
                <= record.opening["finalityMs"]
            ):
                self.on_time.append(time)

    def most_at(self, time: int) -> int:
        reset = self.on_time[bisect_left(self.on_time, time) - 1]
        doublings = bisect_right(self.lapsed, time) - bisect_left(self.lapsed, reset)
        return self.usual_ms << min(doublings, MOST_DOUBLINGS)


def a_banks_wait_is_bounded(record: Record) -> Findings:
    """An edit waits no longer than the hold time or its `closesBy`, while Harrowgate runs.

    Only the ledger's own clock is used: a wait is too long if the ledger stamped something else
    after the deadline and before the wait ended.
    """
    statements = record.harrowgate["updates"].values()
    stamps = sorted(num(update["time"]) for statement in statements for update in statement)
    promised, hold_time = promised_ends(record), HoldTime(record)
    for id_, story in record.stories.items():
        since, limits = None, []
        for update in story:
            time = num(update["time"])
            if since is None and update["state"] == "closing":
                since = time
            elif since is not None and update["state"] != "closing":
                limits.append(latest := since + hold_time.most_at(since))
                ends = [end for given_by, end in promised[id_] if since <= min(given_by, end)]
                deadline = max((end for end in ends if end <= latest), default=latest)
                after = bisect_right(stamps, deadline + TICK_MS)
                if after < len(stamps) and stamps[after] + TICK_MS < time:
                    yield f"closing from {since}, due at {deadline}, and ended by {update}"
                since = None
        if since is not None:
            yield f"{id_} is still closing"
        given = {end for _, end in promised[id_]}
        if len(given) > len(limits) or max(given, default=0) > max(limits, default=0):
            yield f"{id_}'s `closesBy` moved or was too far: {given}, for waits due by {limits}"
