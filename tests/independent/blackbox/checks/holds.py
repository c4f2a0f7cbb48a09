"""The hold list, as it shows from outside: P6 and P8."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from blackbox.checks.chain import heads_claimed
from blackbox.checks.record import Findings, Record, num
from blackbox.recorder import Json


def lapses(record: Record) -> Iterator[tuple[int, int]]:
    """The ledger's times between which an edit had waited long enough to end every hold.

    That is the hold time, or up to one finality time less if a proof starts too late to beat it.
    """
    wait_ms = record.opening["holdMs"] - record.opening["finalityMs"]
    for story in record.stories.values():
        due = math.inf
        for update in story:
            time = num(update["time"])
            if due <= time:
                yield int(due), time
            closing = update["state"] == "closing"
            due = min(due, time + wait_ms) if closing else math.inf


class Losses:
    """The heads past which blocks may have been lost. Only a freeze or a lapse allows it."""

    def __init__(self, record: Record) -> None:
        heads, head = set(), record.opening["head"]
        for event in record.harrowgate["events"]:
            if event["kind"] == "committed":
                head = num(event["blockNumber"])
            elif event["kind"] == "frozen":
                heads.add(head)
        commits = sorted(record.committed_at.values())
        for since, until in lapses(record):
            first, last = (bisect_left(commits, time) for time in (since, until + 1))
            heads |= {record.opening["head"] + count for count in range(first, last + 1)}
        self.heads = sorted(heads)

    def between(self, head: int, number: int) -> bool:
        """Whether there was one after block `head` committed, and before block `number` did."""
        return bisect_left(self.heads, head) < bisect_left(self.heads, number)


class Rebuild(NamedTuple):
    """A node's first take-back of a block that never committed."""

    seen: float
    number: int
    # When the first transaction that any node showed in that block was sent.
    begun: float


def rebuilds(record: Record) -> dict[str, list[Rebuild]]:
    committed = set(record.hashes.values())
    shown: dict[tuple[str, str], Json] = {}
    first: dict[tuple[str, str], tuple[float, int]] = {}
    begun: dict[str, float] = defaultdict(lambda: math.inf)
    for push in record.pushes["transactionStatus"]:
        status = push["result"]
        key = push["subscription"], status["hash"]
        before, shown[key] = shown.get(key, status), status
        if before["status"] != "proposed" or (block := before["blockHash"]) in committed:
            continue
        begun[block] = min(begun[block], record.first_sent[status["hash"]])
        if status.get("blockHash") != block:
            first.setdefault((push["url"], block), (push["t"], num(before["blockNumber"])))
    found = defaultdict(list)
    for (url, block), (seen, number) in first.items():
        found[url].append(Rebuild(seen, number, begun[block]))
    return found


class Chances:
    """Whether a transaction's block can have been lost after a node had executed it.

    Blocks are rebuilt only once a verifier has reported their order, and older ones can commit
    meanwhile. So a cause at an earlier head counts if the node was seen to take a block back after
    the send, and that block had begun by then.
    """

    def __init__(self, record: Record) -> None:
        self.record, self.heads, self.losses = record, heads_claimed(record), Losses(record)
        self.rebuilds = rebuilds(record)

    def of_a_loss(self, url: str, hash_: str) -> bool:
        sent, heads = self.record.first_sent[hash_], self.heads[url]
        head = heads.before(sent)
        number = num(self.record.kestrel["statuses"][hash_]["blockNumber"])
        late = (it for it in self.rebuilds[url] if sent < it.seen and head < it.number <= number)
        return self.losses.between(heads.before(min([sent, *(it.begun for it in late)])), number)


def provisional(record: Record) -> Iterator[tuple[Json, Json, bool]]:
    """Each `refusing` status that was told, its final one, and whether a loss lay between."""
    told = [(line["url"], line["hash"], line) for line in record.lines["refusing"]]
    for call in record.answered("kestrel_getTransactionStatus"):
        if call["result"]["status"] == "refusing":
            told.append((call["url"], call["params"][0], call["result"]))
    chances = Chances(record)
    for url, hash_, status in told:
        final = record.kestrel["statuses"][hash_] | {"hash": hash_}
        yield final, status, chances.of_a_loss(url, hash_)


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
    asking = defaultdict(list)
    for hash_, status in record.kestrel["statuses"].items():
        tx = record.signed[hash_]
        asks = [
            (leg["allocation"], num(leg["amount"])) for leg in tx["legs"] if "allocation" in leg
        ]
        settled = dict(asks) if status and "reason" not in status and record.succeeded(tx) else {}
        if tx["payout"]:
            asks = [(id_, tx["value"]) for id_ in set(tx["payout"]["allocations"])]
        for id_, amount in asks if status else []:
            number = num(status["blockNumber"])
            asking[id_].append((record.first_sent[hash_], number, amount, id_ in settled))
    losses = Losses(record)
    for call in record.answered("harrowgate_getAllocation"):
        head = record.ledger_head.before(call["t0"])
        most = sum(
            amount
            for sent, number, amount, settled in asking[call["result"]["id"]]
            if sent < call["t"] and head < number and (settled or losses.between(head, number))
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
