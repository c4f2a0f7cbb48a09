"""Both ledgers, recomputed: P8."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from blackbox.checks.record import BASE_FEE, GWEI, Findings, Record, num, tip_of
from blackbox.recorder import Json

SUPPLY = 2**126
# Where base fees wait for a withdrawal. It is no account.
UNPAID = "unpaid fees"
SET_ASIDE = ("created", "topped_up", "deposit_created", "refilled")
CASH_SIGNS = {"paid_in": 1, "transfer_received": 1, "paid_out": -1, "transfer_sent": -1}
FINAL_STATES = ("revoked", "expired", "spent", "claimed", "cancelled")


def net_deposits(legs: list[Json]) -> int:
    return sum(num(leg["amount"]) * (1 if leg["kind"] == "deposit" else -1) for leg in legs)


def cash_of(banks: Iterable[Json]) -> int:
    return sum(num(bank["free"]) + num(bank["allocated"]) for bank in banks)


def payments_of(record: Record, tx: Json, operator: str) -> list[tuple[str, int]]:
    """Whom an included transaction's sender pays, and how much."""
    gas = num(record.kestrel["receipts"][tx["hash"]]["gasUsed"])
    payments = [(operator, gas * tip_of(tx)), (UNPAID, gas * BASE_FEE)]
    if record.succeeded(tx) and tx["legs"]:
        payments.append((record.opening["gateway"], -net_deposits(tx["legs"])))
    elif record.succeeded(tx) and tx["to"]:
        payments.append((tx["to"], tx["value"]))
    return payments


def steps(record: Record) -> Iterator[tuple[int, Json, list[tuple[str, int]]]]:
    """Each block's transactions, then its withdrawal as `None`, with their changes to balances."""
    for block in record.kestrel["blocks"]:
        number = num(block["number"])
        operator = record.rules_at(number)["operator"]
        for tx in map(record.signed.__getitem__, block["transactions"]):
            payments = payments_of(record, tx, operator)
            yield number, tx, [(tx["sender"], -sum(cash for _, cash in payments)), *payments]
        if paid := sum(GWEI * num(withdrawal["amount"]) for withdrawal in block["withdrawals"]):
            yield number, None, [(operator, paid)]


def balance_history(record: Record) -> dict[str, list[tuple[int, int]]]:
    """Each account's balance after each change, with the block that made the change."""
    opening = record.opening["accounts"]
    history = defaultdict(lambda: [(0, 0)], {a: [(0, cash)] for a, (cash, _) in opening.items()})
    for number, _, changes in steps(record):
        for account, change in changes:
            history[account].append((number, history[account][-1][1] + change))
    return history


def burnt_fees_reach_the_operator(record: Record) -> Findings:
    """P8: a block pays out the whole gwei of burnt base fees, and its manifest has the rest."""
    unpaid = num(record.opening["unpaidFees"])
    for block, commit in zip(record.kestrel["blocks"], record.harrowgate["commits"], strict=True):
        gwei, unpaid = divmod(unpaid + BASE_FEE * num(block["gasUsed"]), GWEI)
        operator = record.rules_at(num(block["number"]))["operator"]
        wanted = [(block["number"], operator, hex(gwei))] if gwei else []
        paid = [(w["index"], w["address"], w["amount"]) for w in block["withdrawals"]]
        left = num(commit["submission"]["manifest"]["unpaidFees"])
        if (paid, left) != (wanted, unpaid):
            yield f"block {block['number']} paid {paid} and left {left}, not {wanted} and {unpaid}"


def only_the_poor_are_refused(record: Record) -> Findings:
    """What ran could be afforded at its turn, and what was refused for funds could not."""
    balances = Counter({a: cash for a, (cash, _) in record.opening["accounts"].items()})
    for _, tx, changes in steps(record):
        if tx and tx["cost"] > balances[tx["sender"]]:
            yield f"{tx} ran on a balance of {balances[tx['sender']]}"
        for account, change in changes:
            balances[account] += change
    history = balance_history(record)
    for hash_, status in record.kestrel["statuses"].items():
        if status and status.get("reason") == "insufficient_funds":
            tx, number = record.signed[hash_], num(status["blockNumber"])
            past = history[tx["sender"]]
            first, end = (bisect_left(past, (block,)) for block in (number, number + 1))
            if tx["cost"] <= min(cash for _, cash in past[first - 1 : end]):
                yield f"{tx} could be afforded all through block {number}"


def wallets_reconcile(record: Record) -> Findings:
    """P8: each balance and nonce on Kestrel is what the included transactions make it.

    That holds between transactions too: the witness contract saw nothing that was undone.
    """
    opening = record.opening
    accounts: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    accounts.update({address: list(pair) for address, pair in opening["accounts"].items()})
    blocks = {num(block["number"]): block for block in record.kestrel["blocks"]}
    for number, tx, changes in steps(record):
        if not tx:
            accounts[changes[0][0]][0] += changes[0][1]
            continue
        receipt, sender = record.kestrel["receipts"][tx["hash"]], accounts[tx["sender"]]
        if tx["nonce"] != sender[1]:
            yield f"{tx} ran at nonce {sender[1]}"
        sender[1] += 1
        if tx["watches"]:
            clock = number << 64 | num(blocks[number]["timestamp"])
            truth = accounts[tx["watches"]][0] if num(tx["watches"]) else clock
            truth -= tx["gas"] * (tip_of(tx) + BASE_FEE) if tx["watches"] == tx["sender"] else 0
            if [num(data) for data in receipt["logs"]] != [truth]:
                yield f"{tx} saw {receipt['logs']}, and should have seen {truth:#x}"
        if record.succeeded(tx) and not tx["to"]:
            accounts[receipt["contractAddress"].lower()][1] = 1
        for account, change in changes:
            accounts[account][0] += change
    for address, found in record.kestrel["accounts"].items():
        if found != accounts[address]:
            yield f"{address} has balance and nonce {found}, and should have {accounts[address]}"


def backing_matches_the_coin(record: Record) -> Findings:
    """P8: at every block the backing account is the coin in circulation, and only a pay-in or
    a pay-out changes the total.
    """
    opening, books = record.opening, record.harrowgate
    backing = {opening["head"]: num(opening["backing"])}
    balance = backing[opening["head"]]
    for commit in books["commits"]:
        backing[num(commit["number"])] = balance = balance + net_deposits(commit["legs"])
    for call in record.answered("harrowgate_getBacking"):
        if backing.get(num(call["result"]["blockNumber"])) != num(call["result"]["balance"]):
            yield f"a wrong backing: {call}"
    total = backing[opening["head"]] + cash_of(opening["allBanks"])
    paid_in, in_banks = 0, {total - backing[opening["head"]]}
    for event in books["events"]:
        paid_in += CASH_SIGNS.get(event["kind"], 0) * num(event["amount"])
        if event["kind"] == "committed" and num(event["blockNumber"]) in backing:
            in_banks.add(total + paid_in - backing[num(event["blockNumber"])])
        elif event["kind"] in CASH_SIGNS and num(event["backing"]) in backing.values():
            in_banks.add(total + paid_in - num(event["backing"]))
    for call in record.answered("harrowgate_listBanks"):
        if cash_of(call["result"]["banks"]) not in in_banks:
            yield f"the banks' cash adds up with no block's backing: {call}"
    circulating = SUPPLY - record.kestrel["accounts"][opening["gateway"]][0]
    if not balance == num(books["backing"]) == circulating:
        yield f"backing {num(books['backing'])}, circulating {circulating}, computed {balance}"
    before, after = (num(s["backing"]) + cash_of(s["banks"].values()) for s in (opening, books))
    if before + paid_in != after:
        yield f"Harrowgate's cash went from {before} to {after}, with {paid_in} paid in"


def movement(bank: str, update: Json) -> tuple[int, int]:
    """What an update does to a bank's free and allocated cash."""
    amount, kind = num(update["amount"]), update["kind"]
    if kind in CASH_SIGNS:
        return CASH_SIGNS[kind] * amount, 0
    paid = amount if kind == "settled" and update["recipient"] == bank else 0
    if update.get("owner") != bank:
        return paid, 0
    if kind in SET_ASIDE:
        return -amount, amount
    return (0 if kind == "deposit_claimed" else amount + paid), -amount


def statements_reconcile(record: Record) -> Findings:
    """P8: each statement has no gap, and its running balances follow from its amounts."""
    for bank, statement in record.harrowgate["updates"].items():
        opening, closing = record.opening["banks"][bank], record.harrowgate["banks"][bank]
        cash = (num(opening["free"]), num(opening["allocated"]))
        for seq, update in enumerate(statement, opening["seq"] + 1):
            free, allocated = movement(bank, update)
            wanted = (cash[0] + free, cash[1] + allocated)
            cash = (num(update["free"]), num(update["allocated"]))
            if (num(update["seq"]), cash) != (seq, wanted):
                yield f"{bank}'s update {seq} should leave {wanted}: {update}"
        if cash != (num(closing["free"]), num(closing["allocated"])):
            yield f"{bank}'s statement ends at {cash}, but its balance is {closing}"


def legs_settle_only_on_live_cash(record: Record) -> Findings:
    """P8: a leg is paid from what is left of an accepted allocation that has not ended."""
    for story in record.stories.values():
        if story[0]["kind"] not in SET_ASIDE[::2]:
            continue  # Made before this record began.
        state, left, accepted = "", 0, False
        for update in story:
            kind = update["kind"]
            left += num(update["amount"]) * (1 if kind in SET_ASIDE else -1)
            accepted = kind == "accepted" or (accepted and kind != "acceptance_withdrawn")
            if left < 0 or left != num(update["remaining"]):
                yield f"{left} should remain: {update}"
            if state in FINAL_STATES and (num(update["amount"]) or update["state"] != state):
                yield f"it was already {state}: {update}"
            if kind == "settled" and not (accepted and state in ("live", "closing")):
                yield f"it was {state}, and accepted: {accepted}: {update}"
            state = update["state"]


def legs_keep_to_their_terms(record: Record) -> Findings:
    """P8: a leg pays its allocation's recipient, comes from its drawer, and avoids frozen banks."""
    terms = record.terms
    for commit in record.harrowgate["commits"]:
        for leg in commit["legs"]:
            if leg["kind"] == "deposit":
                deposit = terms[leg["id"]]
                good = (deposit["wallet"].lower(), deposit["amount"]) == (
                    leg["sender"],
                    leg["amount"],
                )
            else:
                allocation = terms[leg["allocation"]]
                good = allocation["recipient"] == leg["recipient"]
                good &= allocation["drawer"].lower() in ("any", leg["sender"])
            if not good:
                yield f"{leg} breaks its terms"
    for bank, statement in record.harrowgate["updates"].items():
        frozen = False
        for update in statement:
            frozen = update["kind"] == "frozen" or (frozen and update["kind"] != "unfrozen")
            wrote = update["kind"] in SET_ASIDE and update["owner"] == bank
            if frozen and ("leg" in update or wrote):
                yield f"{bank} was frozen: {update}"
