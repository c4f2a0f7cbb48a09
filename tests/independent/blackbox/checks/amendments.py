"""Amendments, blocked wallets and rotated keys hold from the blocks that their replies named."""

import json
from collections import Counter
from collections.abc import Iterator

from blackbox.checks.record import Check, Findings, Lie, Record, num
from blackbox.recorder import Json, reason_of

OFFICERS = ("operator", "approver")


def broken_rules(record: Record, tx: Json, number: int) -> set[str]:
    """The reasons for which the amendments in force would refuse a transaction in that block."""
    rules = record.rules_at(number)
    parties = [tx["sender"], tx["to"]] if tx["value"] else [tx["sender"]]
    broken = {
        "wallet_blocked": any(rules.get(party) for party in parties),
        "underpriced": tx["price"] < rules.get("minGasPrice", 0),
    }
    return {reason for reason, holds in broken.items() if holds}


def each_officers_act_is_recorded_once(record: Record) -> Findings:
    """The record of acts has each command of an officer's once, with its author and its result."""
    acts = [act for act in record.lines["acts"][0]["acts"] if act.get("by") in OFFICERS]
    recorded = Counter(
        (act["by"], act["commandId"], json.dumps(act["result"], sort_keys=True))
        for act in acts
        if "result" in act and (act["by"], act["commandId"]) in record.commands
    )
    acknowledged = Counter(
        (call["party"], call["params"][0]["commandId"], json.dumps(call["result"], sort_keys=True))
        for call in record.applied
        if call["party"] in OFFICERS
    )
    if recorded != acknowledged:
        yield f"only recorded: {recorded - acknowledged}; only answered: {acknowledged - recorded}"


def blocks_open_with_their_changes(record: Record) -> Findings:
    """The rules that the committed manifests add up to are the ones that the operator was told."""
    rules = dict(record.rules_at(record.opening["head"]))
    for commit in record.harrowgate["commits"]:
        if amendment := commit["submission"]["manifest"]["amendment"]:
            rules |= amendment["params"] | amendment.get("wallets", {})
        wanted = record.rules_at(num(commit["number"]))
        unordered = [key for key in rules if rules[key] is True and key not in wanted]
        if rules | wanted != rules or unordered:
            yield f"block {commit['number']} has {rules}, and should have {wanted}"


def amended_rules_bind_every_transaction(record: Record) -> Findings:
    """No block has a payment that is under its price, or is from or to a blocked wallet."""
    for number, tx in record.included:
        if broken := broken_rules(record, tx, number):
            yield f"{tx} is in block {number}, despite {broken}"


def only_an_amendment_turns_a_good_send_away(record: Record) -> Findings:
    """A send that gets one of those reasons breaks a rule that the operator had asked for."""
    numbers = {num(act["result"]["blockNumber"]) for act in record.changes}
    for hash_, calls in record.sends.items():
        tx = record.signed[hash_]
        told = {"wallet_blocked", "underpriced"} & set(map(reason_of, calls)) - {tx["flaw"]}
        if told and not any(told <= broken_rules(record, tx, n) for n in numbers):
            yield f"{tx} was told {told}"


CHECKS: list[Check] = [
    each_officers_act_is_recorded_once,
    blocks_open_with_their_changes,
    amended_rules_bind_every_transaction,
    only_an_amendment_turns_a_good_send_away,
]


def lies(record: Record) -> Iterator[Lie]:
    [line], (_, paid) = record.lines["acts"], record.included[0]
    result = {"wallet": paid["sender"], "blocked": True, "blockNumber": "0x0"}
    made_up = {"act": "blockWallet", "commandId": "", "params": {}, "result": result}
    yield amended_rules_bind_every_transaction, line, "acts", [made_up, *line["acts"]]
    last = record.harrowgate["commits"][-1]["number"]
    late = made_up | {"result": result | {"blockNumber": last}}
    yield blocks_open_with_their_changes, line, "acts", [*line["acts"], late]
    if errors := [call for call in record.calls["eth_sendRawTransaction"] if reason_of(call)]:
        call = min(errors, key=lambda call: record.signed[call["hash"]]["flaw"])
        lie = {"hash": paid["hash"], "error": {"data": {"reason": "wallet_blocked"}}}
        yield only_an_amendment_turns_a_good_send_away, call, None, lie
    for act in record.changes[:1]:
        yield each_officers_act_is_recorded_once, line, "acts", [*line["acts"], act]
