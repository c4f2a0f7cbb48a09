"""P6 and P8: a transaction is refused only if it really could not run in its turn."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate

from blackbox.checks import amendments, payouts
from blackbox.checks.record import Findings, Record, draws_of, num
from blackbox.checks.times import LOG_AHEAD_MS
from blackbox.recorder import Json


class Excuses:
    """Works out which reasons the record could justify for refusing a transaction."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.took = {(tx["sender"], tx["nonce"]): (number, tx) for number, tx in record.included}
        # Each settled ID's place in the chain, which is that of its transaction.
        self.places = {
            leg["id"]: place
            for place, (_, tx) in enumerate(record.included)
            if record.succeeded(tx)
            for leg in tx["legs"]
        }
        self.askers = Counter(leg["id"] for tx in record.signed.values() for leg in tx["legs"])
        self.numbers = [number for number, _ in record.included]
        hashes = [tx["hash"] for _, tx in record.included]
        self.latest_sent = list(accumulate((record.first_sent[h] for h in hashes), max))
        self.earliest_ready = list(accumulate((record.ready[h] for h in hashes[::-1]), min))[::-1]
        self.frozen: dict[str, list[list[float]]] = defaultdict(list)
        for event in record.harrowgate["events"]:
            if event["kind"] == "frozen":
                self.frozen[event["party"]].append([num(event["time"]), math.inf])
            for spell in self.frozen[event["party"]] if event["kind"] == "unfrozen" else []:
                spell[1] = min(spell[1], num(event["time"]))

    def turns(self, tx: Json, number: int) -> list[int]:
        """How many included transactions may have run before the turn of one refused in `number`.

        All that were ready before it was sent did, and none that was sent after it was ready.
        If it has a late place, its turn may instead be that of the retry for which it waited.
        """
        record, ready = self.record, self.record.accepted.get(tx["hash"], math.inf)
        if before := self.took.get((tx["sender"], tx["nonce"] - 1)):
            ready = max(ready, record.ready[before[1]["hash"]])
        turns = set(self.turns_between(record.first_sent[tx["hash"]], ready, number))
        for place in record.late_places.of(tx, number):
            turns.update(self.turns_between(place.earliest, place.latest, number))
        return sorted(turns)

    def turns_between(self, sent: float, ready: float, number: int) -> range:
        least = bisect_left(self.earliest_ready, sent)
        most = bisect_right(self.latest_sent, ready)
        first, end = (bisect_left(self.numbers, n) for n in (number, number + 1))
        return range(max(least, first), min(most, end) + 1)

    def of_nonce(self, tx: Json, number: int) -> set[str]:
        sender, nonce = tx["sender"], tx["nonce"]
        # `only_the_poor_are_refused` tests this reason.
        found = {"insufficient_funds"}
        if self.took.get((sender, nonce), (math.inf,))[0] <= number:
            found.add("nonce_used")
        if nonce and self.took.get((sender, nonce - 1), (math.inf,))[0] >= number:
            found.add("nonce_gap")
            # A sender is blocked until the next cut, which may be the next block's first record.
            if any(n < nonce and 0 <= number - b <= 1 for n, b in self.record.refusals[sender]):
                found.add("earlier_transaction_refused")
            # One that came later was queued, and timed out while a refused nonce was still unused.
            refused = (n for n, b in self.record.refusals[sender] if n < nonce and b <= number)
            if any(self.took.get((sender, n), (math.inf,))[0] >= number for n in refused):
                found.add("earlier_transaction_refused")
        return found

    def of_leg(self, tx: Json, legs: list[Json], number: int, turn: int | None) -> set[str]:
        """Why the last of `legs` could be denied, between the send and the commit of `number`.

        At most `turn` included transactions ran before it. In a lost block that is unknown.
        """
        record, leg = self.record, legs[-1]
        terms = record.terms.get(leg.get("allocation", leg["id"]))
        if not terms:
            return {"deposit_missing" if leg["kind"] == "deposit" else "allocation_missing"}
        start = record.ledger_time.before(record.first_sent[tx["hash"]])
        end, story = record.committed_at[number], record.stories[terms["id"]]
        first = max(0, sum(num(update["time"]) < start for update in story) - 1)
        # What the block's own commit did came after the denial.
        own = (i for i, u in enumerate(story) if num(u.get("blockNumber", "0x0")) >= number)
        until_end = sum(num(update["time"]) <= end for update in story)
        window = range(first, min(until_end, next(own, until_end)))
        states = {story[index]["state"] for index in window}
        spells = self.frozen[story[0]["owner"]] + self.frozen[terms.get("recipient", "")]
        if turn is None:
            repeats = self.askers[leg["id"]] > 1 or bool(tx["payout"])
        else:
            repeats = self.places.get(leg["id"], turn) < turn
        excuses = {
            "bank_frozen": any(since <= end and start <= until for since, until in spells),
            "already_settled": repeats,
        }
        if leg["kind"] == "deposit":
            excuses["deposit_missing"] = "cancelled" in states or "closing" in states
            asked = (leg["sender"], leg["amount"])
            excuses["deposit_mismatch"] = asked != (terms["wallet"].lower(), terms["amount"])
        else:
            wanted = sum(num(own["amount"]) for own in legs if own.get("allocation") == terms["id"])
            expiry = num(terms["expiresAt"]) if "expiresAt" in terms else math.inf
            revoked = any(update["state"] == "revoked" for update in story)
            excuses |= {
                "wrong_recipient": leg["recipient"] != terms["recipient"],
                "wrong_drawer": terms["drawer"].lower() not in ("any", leg["sender"]),
                "allocation_revoked": revoked and bool(states & {"revoked", "closing"}),
                "allocation_expired": expiry <= end + record.opening["skewMs"],
                "allocation_not_accepted": bool(states & {"offered", "closing"}),
                "allocation_insufficient": "closing" in states
                or any(
                    self.is_short(story, index, wanted, turn)
                    if turn is not None
                    else self.is_short_of_hidden_holds(story[index], tx, number)
                    for index in window
                ),
            }
        return {reason for reason, holds in excuses.items() if holds}

    def is_short(self, story: list[Json], index: int, wanted: int, turn: int) -> bool:
        """The holds ahead of a committed denial all settled."""
        left = num(story[index]["remaining"])
        later = [update for update in story[index + 1 :] if update["kind"] == "settled"]
        return left - sum(num(u["amount"]) for u in later if self.places[u["leg"]] < turn) < wanted

    def is_short_of_hidden_holds(self, update: Json, tx: Json, number: int) -> bool:
        """A lost block's holds are hidden, but each was for a transaction that was open then.

        So those, and `tx` itself, must together have asked for more than `update` left.
        """
        record, asked = self.record, 0
        end_ms = record.committed_at[number] + record.opening["skewMs"]
        for other, amount, decided_ms in self.draws[update["id"]]:
            was_sent = 1000 * record.first_sent[other["hash"]] <= end_ms
            asked += amount * (other is tx or (was_sent and num(update["time"]) <= decided_ms))
        return num(update["remaining"]) < asked

    @cached_property
    def draws(self) -> dict[str, list[tuple[Json, int, int]]]:
        """Who asked each allocation for how much, and when that transaction was decided."""
        record, draws = self.record, defaultdict(list)
        for hash_, status in record.kestrel["statuses"].items():
            if status:
                tx, number = record.signed[hash_], num(status["blockNumber"])
                for id_, amount in draws_of(tx):
                    draws[id_].append((tx, amount, record.committed_at[number]))
        return draws

    def in_lost_blocks(self, tx: Json) -> set[str]:
        """Why a leg could be denied before the transaction's final outcome, in any turn."""
        number = num(self.record.kestrel["statuses"][tx["hash"]]["blockNumber"])
        legs = tx["legs"]
        if tx["payout"]:
            counts = range(len(tx["payout"]["allocations"]))
            legs = [payouts.leg(self.record.opening["chainId"], tx, n, number) for n in counts]
        return {reason for leg in legs for reason in self.of_leg(tx, [leg], number, None)}

    def of_denial(self, tx: Json, number: int, named: Json) -> set[str]:
        """Why the leg that a committed refusal names could be denied."""
        record, turns, index = self.record, self.turns(tx, number), num(named["index"])
        # The last turn for each value of the counter, since a later turn only excuses more.
        last_turns = {record.payout_counts[turn] if tx["payout"] else 0: turn for turn in turns}
        found: set[str] = set()
        for count, turn in last_turns.items():
            legs = tx["legs"]
            if tx["payout"]:
                legs = [payouts.leg(record.opening["chainId"], tx, count, number)]
            if index < len(legs) and legs[index]["sender"] == named["caller"].lower():
                found |= self.of_leg(tx, legs[: index + 1], number, turn)
        return found


def refusals_have_a_cause(record: Record) -> Findings:
    """Only a transaction with a bad leg or nonce, or one behind it, is refused."""
    excuses = Excuses(record)
    for tx, status in record.refused:
        number = num(status["blockNumber"])
        if "leg" in status:
            found = excuses.of_denial(tx, number, status["leg"])
        else:
            found = excuses.of_nonce(tx, number) | amendments.broken_rules(record, tx, number)
        if status["reason"] not in found:
            yield f"{tx} was refused with {status}; the record explains only {found}"


def behind_a_refusal(record: Record) -> Iterator[tuple[Json, Json]]:
    """Refusals whose sender's next nonce had been refused, and was not being tried again."""
    tries = defaultdict(list)
    for hash_, status in record.kestrel["statuses"].items():
        if status:
            tx, sent_ms = record.signed[hash_], 1000 * record.first_sent[hash_]
            tries[tx["sender"], tx["nonce"]].append((sent_ms, num(status["blockNumber"])))
    for tx, status in record.refused:
        number = num(status["blockNumber"])
        free = record.nonce_after(tx["sender"], number - 1)
        end_ms = record.committed_at[number] + LOG_AHEAD_MS
        ends = [block for sent_ms, block in tries[tx["sender"], free] if sent_ms < end_ms]
        is_free = free == record.nonce_after(tx["sender"], number) < tx["nonce"]
        if is_free and ends and max(ends) < number:
            yield tx, status


def a_refused_nonce_is_no_gap(record: Record) -> Findings:
    """`nonce_gap` says that the nonce never came, so a wallet that left no gap never gets it."""
    for tx, status in behind_a_refusal(record):
        if status["reason"] == "nonce_gap":
            yield f"{tx} waited behind a refusal, and ended as {status}"
