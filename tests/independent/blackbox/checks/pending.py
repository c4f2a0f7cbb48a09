"""What `pending` counts: whatever any node has accepted, unless this node is refusing it."""

import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass

from blackbox.checks.cash import balance_history
from blackbox.checks.chain import heads_claimed
from blackbox.checks.losses import Losses
from blackbox.checks.record import Findings, Record, num
from blackbox.checks.refusals import Excuses
from blackbox.recorder import Json


@dataclass
class Refusal:
    """A provisional refusal at one node. It stood for some part of the time between these two."""

    reason: str
    after: float
    before: float = math.inf

    def meets(self, call: Json) -> bool:
        return bool(self.after < call["t"] and call["t0"] < self.before)


class Causes:
    """The node's word is not enough: a refusal that is taken back must have had a cause too."""

    def __init__(self, record: Record) -> None:
        self.record, self.excuses, self.losses = record, Excuses(record), Losses(record)
        self.balances = balance_history(record)
        self.seen = {x["hash"] for x in record.lines["refusing"] if x["reason"] != "nonce_used"}
        self.logged: dict[tuple[str, int], list[Json]] = defaultdict(list)
        for hash_, status in record.kestrel["statuses"].items():
            if status:
                tx = record.signed[hash_]
                self.logged[tx["sender"], tx["nonce"]].append(tx)

    def allow(self, hash_: str, reason: str) -> bool:
        """Whether a lost block can have refused, for that reason, a transaction that then ran."""
        record, tx = self.record, self.record.signed[hash_]
        if not (losses := self.losses.of(hash_)):
            return False
        # The lost blocks were built on this one, so it bounds what they can have done.
        base, sender = min(loss.first for loss in losses) - 1, tx["sender"]
        unspent = range(record.nonce_after(sender, base), tx["nonce"])
        earlier = [other for nonce in unspent for other in self.logged[sender, nonce]]
        match reason:
            case "nonce_used":
                rivals = (it for it in self.logged[sender, tx["nonce"]] if it is not tx)
                return any(set(losses) & set(self.losses.of(it["hash"])) for it in rivals)
            case "earlier_transaction_refused":
                return any(map(self.may_have_been_refused, earlier))
            case "nonce_gap":
                sent, accepted = record.first_sent[hash_], record.accepted
                return any(sent < accepted.get(it["hash"], math.inf) for it in earlier)
            case "insufficient_funds":
                past = self.balances[sender]
                _, balance = past[bisect_left(past, (base + 1,)) - 1]
                return bool(balance < tx["cost"] + sum(it["cost"] for it in earlier))
        return reason in self.excuses.in_lost_blocks(tx)

    def may_have_been_refused(self, tx: Json) -> bool:
        has_legs = bool(tx["legs"] or tx["payout"])
        return has_legs or tx["hash"] in self.seen or tx["hash"] not in self.record.ready


def provisional_refusals(record: Record) -> dict[str, dict[str, list[Refusal]]]:
    """The refusals of transactions that went on to run, by node and hash, if they had a cause.

    A push may be late by any time, so its arrival says nothing of when the refusal began. Its
    place does: it began after the sending of every transaction that the node pushed before it.
    One that began in a blind spell shows only at its end, so there it counts from the start.
    """
    found: dict[str, dict[str, list[Refusal]]] = defaultdict(dict)
    latest_sent: dict[str, float] = defaultdict(float)
    causes = Causes(record)
    for line in sorted(record.lines["refusing"] + record.lines["revived"], key=lambda x: x["t"]):
        url, hash_ = line["url"], line["hash"]
        if line["line"] == "revived":
            for refusal in found[url].get(hash_, []):
                refusal.before = min(refusal.before, line["t"])
            continue
        if hash_ in record.ready and causes.allow(hash_, line["reason"]):
            after = max(latest_sent[url], line["subscribed"] or 0)
            spells = (s for s in record.lines["blind"] if s["url"] == url and s["t"] >= after)
            after = min([after, *(spell["since"] for spell in spells)])
            found[url].setdefault(hash_, []).append(Refusal(line["reason"], after))
        if line["subscribed"]:
            latest_sent[url] = max(latest_sent[url], record.first_sent[hash_])
    return found


def low_reads(record: Record) -> list[tuple[Json, str]]:
    """Each pending nonce that an accepted transaction had, and kept to the end, with its hash."""
    winners = {(tx["sender"], tx["nonce"]): tx["hash"] for _, tx in record.included}
    reads = [(c, winners.get((c["params"][0], num(c["result"])))) for c in record.nonces("pending")]
    return [(c, h) for c, h in reads if h and record.accepted.get(h, math.inf) < c["t0"]]


def pending_counts_what_is_accepted(record: Record) -> Findings:
    """The pending nonce stops at an accepted transaction only while that node is refusing it.

    Every lower nonce is used and its own is free, so it is neither parked nor `nonce_used`.
    """
    refusals = provisional_refusals(record)
    for call, hash_ in low_reads(record):
        known = refusals[call["url"]].get(hash_, [])
        if not any(r.meets(call) and r.reason != "nonce_used" for r in known):
            yield f"{hash_} had been accepted with that nonce, and was refusing {known}: {call}"


def pending_counts_nothing_else(record: Record) -> Findings:
    """The nonce before the pending one was sent, and the node had not yet refused it for good."""
    heads, by_nonce = heads_claimed(record), defaultdict(list)
    for hash_, status in record.kestrel["statuses"].items():
        if status:
            last = num(status["blockNumber"]) if status["status"] == "refused" else math.inf
            tx = record.signed[hash_]
            by_nonce[tx["sender"], tx["nonce"] + 1].append((record.first_sent[hash_], last))
    for call in record.nonces("pending"):
        sender, nonce = call["params"][0], num(call["result"])
        if sender in record.opening["accounts"] and nonce != record.opening["accounts"][sender][1]:
            head = heads[call["url"]].before(call["t0"])
            if not any(sent < call["t"] and head < last for sent, last in by_nonce[sender, nonce]):
                yield f"no transaction could have used the nonce before: {call}"


def tally_times(record: Record, when: dict[str, float]) -> dict[int | None, list[float]]:
    """The times of the calls for each slot, and under `None` for all, in order."""
    times: dict[int | None, list[float]] = defaultdict(list)
    for hash_, time in sorted(when.items(), key=lambda pair: pair[1]):
        if (slot := record.signed[hash_]["slot"]) is not None:
            times[slot].append(time)
            times[None].append(time)
    return times


def contested(record: Record) -> dict[str, int]:
    """Each transaction whose nonce an earlier one may have held, with the block that refused that.

    A node runs nothing past a leg that Harrowgate has yet to judge. So the earlier one can have
    held the nonce only in a block that was lost, with both of them in it.
    """
    winners = {(tx["sender"], tx["nonce"]): tx["hash"] for _, tx in record.included}
    until: dict[str, int] = {}
    losses = Losses(record)
    for hash_, status in record.kestrel["statuses"].items():
        if status and status.get("reason") not in (None, "nonce_used", "nonce_gap"):
            rival = record.signed[hash_]
            winner = winners.get((rival["sender"], rival["nonce"]), "")
            was_earlier = record.first_sent[hash_] < record.accepted.get(winner, 0)
            if was_earlier and set(losses.of(hash_)) & set(losses.of(winner)):
                until[winner] = max(until.get(winner, 0), num(status["blockNumber"]))
    return until


class Tallies:
    """The calls of the tally contract that went on to run, and why a node might not count one."""

    def __init__(self, record: Record) -> None:
        self.record, self.refusals = record, provisional_refusals(record)
        self.by_sender = defaultdict(list)
        for _, tx in record.included:
            if tx["slot"] is not None:
                self.by_sender[tx["sender"]].append(tx)
        # In a blind spell, a call with an earlier rival may be refused unseen.
        heads, until = heads_claimed(record), contested(record)
        for spell in record.lines["blind"]:
            for hash_, number in until.items():
                end = min(spell["t"], heads[spell["url"]].reached(number))
                if record.first_sent[hash_] < end and spell["since"] < end:
                    known = self.refusals[spell["url"]].setdefault(hash_, [])
                    known.append(Refusal("nonce_used", spell["since"], end))

    def held_back(self, call: Json) -> int:
        """How many that were due in this read were refusing, or may be parked behind a refusal."""
        held = {}
        for hash_, known in self.refusals[call["url"]].items():
            if reasons := {refusal.reason for refusal in known if refusal.meets(call)}:
                refused, left_a_gap = self.record.signed[hash_], reasons != {"nonce_used"}
                for tx in self.by_sender[refused["sender"]]:
                    if tx is refused or (left_a_gap and tx["nonce"] > refused["nonce"]):
                        held[tx["hash"]] = tx["slot"]
        due = (slot for hash_, slot in held.items() if self.record.ready[hash_] < call["t0"])
        return sum(call["tally"] in (None, slot) for slot in due)


def pending_state_has_what_is_accepted(record: Record) -> Findings:
    """Unless marked stale, `pending` has every accepted call that the node is not refusing."""
    sent, ready = tally_times(record, record.first_sent), tally_times(record, record.ready)
    tallies = Tallies(record)
    # The balance counts the calls for every slot, and `eth_call` counts itself.
    for method, own in (("eth_getBalance", 0), ("eth_getStorageAt", 0), ("eth_call", 1)):
        for call in record.answered(method):
            count = num(call["result"]) - own
            least = bisect_left(ready[call["tally"]], call["t0"])
            most = bisect_left(sent[call["tally"]], call["t"])
            if call["stale"]:
                least = 0
            elif count < least:
                least -= tallies.held_back(call)
            if not least <= count <= most:
                yield f"from {least} to {most} calls had been accepted: {call}"
