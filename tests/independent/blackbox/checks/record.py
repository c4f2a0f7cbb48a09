"""A record, indexed for the checks."""

import json
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import accumulate
from pathlib import Path

from blackbox.checks import payouts
from blackbox.checks.late_places import LatePlaces
from blackbox.recorder import Json, is_accepted

Findings = Iterator[str]
Check = Callable[["Record"], Findings]
# The check that must notice, the thing to change, its key and its new value.
# With no key, the value has several.
Lie = tuple[Check, Json, Json, Json]
OTHER = "0x" + "ab" * 32
BASE_FEE, GWEI = 7, 10**9
# Updates that have an owner, and are about no allocation or deposit.
WITHOUT_SOURCE = ("transfer_sent", "paid_out")
CHANGES = ("amend", "blockWallet", "unblockWallet", "rotateKey")


def num(quantity: str) -> int:
    return int(quantity, 16)


def tip_of(tx: Json) -> int:
    """What the operator gets for each gas. The load's fee caps never bind."""
    return int(tx["price"]) - (BASE_FEE if tx["type"] < 2 else 0)


def draws_of(tx: Json) -> list[tuple[str, int]]:
    """Each allocation on which a transaction can draw, with the amount."""
    if tx["payout"]:
        return [(id_, tx["value"]) for id_ in set(tx["payout"]["allocations"])]
    return [(leg["allocation"], num(leg["amount"])) for leg in tx["legs"] if "allocation" in leg]


def rules_in(act: Json) -> dict[str, Json]:
    """What one change sets: parameters by their names in a manifest, and wallets by address."""
    result = act["result"]
    if "wallet" in result:
        return {result["wallet"]: result["blocked"]}
    if "address" in result:
        return {"operator": result["address"]}
    if "publicKey" in result:
        return {f"{result['key']}Key": result["publicKey"]}
    return {name: num(value) for name, value in act["params"].items() if name == "minGasPrice"}


def load(path: Path) -> list[Json]:
    with path.open() as file:
        return [json.loads(line) for line in file]


class HighWater:
    """The highest value that any reply had shown before a given time."""

    def __init__(self, seen: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(seen)
        self.times = [time for time, _ in ordered]
        self.highest = list(accumulate((value for _, value in ordered), max, initial=-1))

    def before(self, time: float) -> int:
        return self.highest[bisect_left(self.times, time)]

    def reached(self, value: int) -> float:
        index = bisect_left(self.highest, value, lo=1)
        return self.times[index - 1] if index < len(self.highest) else math.inf


class Record:
    def __init__(self, lines: list[Json]) -> None:
        self.lines: dict[str, list[Json]] = defaultdict(list)
        self.calls: dict[str, list[Json]] = defaultdict(list)
        # Calls to a Harrowgate that was wound back after the books were closed.
        self.wound_back: list[Json] = []
        # Reads of the newest uncommitted block, which claim nothing about finality.
        self.proposals: list[Json] = []
        # Reads of an account at a block that is given by its number.
        self.past: list[Json] = []
        for line in lines:
            self.lines[line["line"]].append(line)
            if "expect" in line:
                self.wound_back.append(line)
            elif "proposal" in line:
                self.proposals.append(line)
            elif "past" in line:
                self.past.append(line)
            elif line["line"] == "newcomer":
                self.opening["banks"][line["books"]["bank"]] = line["books"]
            elif line["line"] == "call":
                self.calls[line["method"]].append(line)
        self.pushes: dict[str, list[Json]] = defaultdict(list)
        for push in self.lines["push"]:
            self.pushes[push["topic"]].append(push)
        self.signed = {tx["hash"]: tx for tx in self.lines["signed"]}
        self.closing = {line["side"]: line["books"] for line in self.lines["closing"]}
        # How many withdrawals the payout contract had made before each included transaction.
        self.payout_counts: list[int] = []
        if "rpc" in self.closing:
            self.derive_payouts()

    def derive_payouts(self) -> None:
        """Gives each included call of the payout contract the leg that its turn calls for."""
        count = self.opening["payouts"]
        for number, tx in self.included:
            self.payout_counts.append(count)
            if tx["payout"]:
                tx["legs"] = [payouts.leg(self.opening["chainId"], tx, count, number)]
                count += self.succeeded(tx)
        self.payout_counts.append(count)

    def answered(self, method: str) -> list[Json]:
        """Calls that got a result other than null, in the order of their replies."""
        return [call for call in self.calls[method] if call.get("result") is not None]

    def nonces(self, *tags: str) -> list[Json]:
        return [c for c in self.answered("eth_getTransactionCount") if c["params"][1] in tags]

    def notes(self, what: str) -> list[Json]:
        return [note for note in self.lines["note"] if note["what"] == what]

    @property
    def opening(self) -> Json:
        return self.lines["opening"][0]

    @property
    def own(self) -> Json:
        """What is known only of our own devnet: who confirms, and when each URL's node started."""
        return next(iter(self.lines["devnet"]), {"participants": [], "starts": {}})

    @property
    def kestrel(self) -> Json:
        return self.closing["rpc"]

    @property
    def harrowgate(self) -> Json:
        return self.closing["ledger"]

    @cached_property
    def changes(self) -> list[Json]:
        """The acts that amended the chain, since genesis."""
        acts = [act for act in self.lines["acts"][0]["acts"] if "result" in act]
        # A request changes nothing. Its approval has the terms and the result.
        approved = [act | act["result"] for act in acts if act["act"] == "approve"]
        acts += [act | {"act": act["kind"]} for act in approved]
        changes = [act for act in acts if act["act"] in CHANGES and "state" not in act["result"]]
        changes.sort(key=lambda act: num(act.get("seq", "0x0")))
        return sorted(changes, key=lambda act: num(act["result"]["blockNumber"]))

    @cached_property
    def editions(self) -> list[tuple[int, dict[str, Json]]]:
        editions = [(0, {"operator": self.opening["operator"]})]
        for act in self.changes:
            editions.append((num(act["result"]["blockNumber"]), editions[-1][1] | rules_in(act)))
        return editions

    def rules_at(self, number: int) -> dict[str, Json]:
        """The account for fees in that block, and all that has been amended up to it."""
        return self.editions[bisect_left(self.editions, number + 1, key=lambda it: it[0]) - 1][1]

    @cached_property
    def hashes(self) -> dict[int, str]:
        """Harrowgate's block at each height, at the end."""
        commits = {num(commit["number"]): commit["hash"] for commit in self.harrowgate["commits"]}
        return {self.opening["head"]: self.opening["hash"]} | commits

    @cached_property
    def manifests(self) -> dict[int, Json]:
        return {
            num(it["number"]): it["submission"]["manifest"] for it in self.harrowgate["commits"]
        }

    @cached_property
    def ends_ms(self) -> dict[int, int]:
        """When each block ended, on the log's clock."""
        return {number: num(manifest["endMs"]) for number, manifest in self.manifests.items()}

    @cached_property
    def included(self) -> list[tuple[int, Json]]:
        """Each included transaction with its block's number, in chain order."""
        blocks = self.kestrel["blocks"]
        return [(num(b["number"]), self.signed[h]) for b in blocks for h in b["transactions"]]

    @cached_property
    def refusals(self) -> dict[str, list[tuple[int, int]]]:
        """The nonce and the block of each sender's refused transactions."""
        refusals = defaultdict(list)
        for tx, status in self.refused:
            refusals[tx["sender"]].append((tx["nonce"], num(status["blockNumber"])))
        return refusals

    @cached_property
    def blocks_by_sender(self) -> dict[str, list[int]]:
        numbers = defaultdict(list)
        for number, tx in self.included:
            numbers[tx["sender"]].append(number)
        return numbers

    def nonce_after(self, sender: str, number: int) -> int:
        used = bisect_left(self.blocks_by_sender[sender], number + 1)
        return int(self.opening["accounts"][sender][1]) + used

    def succeeded(self, tx: Json) -> bool:
        return bool(self.kestrel["receipts"][tx["hash"]]["status"] == "0x1")

    @cached_property
    def sends(self) -> dict[str, list[Json]]:
        sends = defaultdict(list)
        for call in self.calls["eth_sendRawTransaction"]:
            sends[call["hash"]].append(call)
        return sends

    @cached_property
    def first_sent(self) -> dict[str, float]:
        return {h: min(call["t0"] for call in calls) for h, calls in self.sends.items()}

    @cached_property
    def accepted(self) -> dict[str, float]:
        """When a wallet first heard that each hash was accepted."""
        sends = reversed(self.calls["eth_sendRawTransaction"])
        return {call["hash"]: call["t"] for call in sends if is_accepted(call)}

    @cached_property
    def refused(self) -> list[tuple[Json, Json]]:
        """Each refused transaction, with its status."""
        statuses = self.kestrel["statuses"].items()
        return [(self.signed[h], s) for h, s in statuses if s and s["status"] == "refused"]

    @cached_property
    def ledger_time(self) -> HighWater:
        heads = self.answered("harrowgate_getHead")
        return HighWater((call["t"], num(call["result"]["time"])) for call in heads)

    @cached_property
    def ledger_head(self) -> HighWater:
        heads = self.answered("harrowgate_getHead")
        return HighWater((call["t"], num(call["result"]["number"])) for call in heads)

    @cached_property
    def committed_at(self) -> dict[int, int]:
        """The ledger's time at each commit."""
        commits = (event for event in self.harrowgate["events"] if event["kind"] == "committed")
        times = {num(commit["blockNumber"]): num(commit["time"]) for commit in commits}
        return {number: time for number, time in times.items() if number > self.opening["head"]}

    @cached_property
    def terms(self) -> dict[str, Json]:
        """Each allocation and deposit, as it was created."""
        made = (c for c in self.applied if "create" in c["method"] or "return" in c["method"])
        return {call["result"]["id"]: call["result"] for call in made}

    @cached_property
    def late_places(self) -> LatePlaces:
        return LatePlaces(self)

    def ready_after(self, waits: dict[str, float]) -> list[float]:
        """For each included transaction, the last acceptance or wait among its sender's so far."""
        latest: dict[str, float] = defaultdict(float)
        times = []
        for _, tx in self.included:
            own = max(self.accepted.get(tx["hash"], math.inf), waits.get(tx["hash"], 0))
            latest[tx["sender"]] = max(latest[tx["sender"]], own)
            times.append(latest[tx["sender"]])
        return times

    @cached_property
    def ready(self) -> dict[str, float]:
        """When each included transaction, and all that it waited for, had been accepted."""
        times = self.ready_after(
            {h: place.latest for h, (place, _) in self.late_places.kept.items()}
        )
        return {tx["hash"]: time for (_, tx), time in zip(self.included, times, strict=True)}

    @cached_property
    def stories(self) -> dict[str, list[Json]]:
        """The updates of each allocation and deposit, from its owner's statement."""
        stories = defaultdict(list)
        for bank, statement in self.harrowgate["updates"].items():
            for update in statement:
                if update.get("owner") == bank and update["kind"] not in WITHOUT_SOURCE:
                    stories[update["id"]].append(update)
        return stories

    @cached_property
    def commands(self) -> dict[tuple[str, str], list[Json]]:
        """The attempts at each party's command, oldest first."""
        commands = defaultdict(list)
        for call in sorted(self.lines["call"], key=lambda call: call["t0"]):
            if call["party"] and "commandId" in call["params"][0]:
                commands[call["party"], call["params"][0]["commandId"]].append(call)
        return commands

    @cached_property
    def applied(self) -> list[Json]:
        """Each command that succeeded, from its first attempt to its first answer."""
        applied = []
        for attempts in self.commands.values():
            if answers := [call for call in attempts if "result" in call]:
                applied.append(min(answers, key=lambda call: call["t"]) | {"t0": attempts[0]["t0"]})
        return applied
