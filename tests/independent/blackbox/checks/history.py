"""What a node says of a withdrawal's ID, of old state, and of a wallet's transactions."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.cash import balance_history
from blackbox.checks.chain import finality_claims, heads_claimed
from blackbox.checks.record import OTHER, Check, Findings, HighWater, Lie, Record, num
from blackbox.load.history import PAGE
from blackbox.recorder import Json


def askers(record: Record) -> dict[str, dict[str, Json]]:
    """The logged transactions that asked for each ID, by hash."""
    found: dict[str, dict[str, Json]] = defaultdict(dict)
    for hash_, status in record.kestrel["statuses"].items():
        for leg in record.signed[hash_]["legs"] if status else []:
            found[leg["id"]][hash_] = record.signed[hash_]
    return found


def fate(record: Record, hash_: str) -> Json:
    """A transaction's final status, in a withdrawal's words."""
    status = record.kestrel["statuses"][hash_]
    word = {"success": "settled", "reverted": "reverted", None: "refused"}[status.get("result")]
    keys = status.keys() & {"blockNumber", "blockHash", "reason"}
    return {"status": word} | {key: status[key] for key in keys}


def a_withdrawals_status_is_true(record: Record) -> Findings:
    """P1, P4: an ID reads as its transaction ended, and never as unpaid while that may pay it."""
    claimed = HighWater((call["t"], number) for call, number, _ in finality_claims(record))
    asking = askers(record)
    for call in (c for c in record.calls["kestrel_getWithdrawalStatus"] if "result" in c):
        told, txs = call["result"] or {"status": None}, asking[call["params"][0]]
        word, named = told["status"], told.get("transactionHash", "")
        if word and named not in txs:
            yield f"that transaction never asked for it: {call}"
        elif word in ("settled", "refused", "reverted") and told | fate(record, named) != told:
            yield f"it ended as {fate(record, named)}: {call}"
        for hash_, tx in txs.items():
            end, is_direct = fate(record, hash_), tx["to"] == record.opening["gateway"]
            shows = is_direct and record.accepted.get(hash_, math.inf) < call["t0"]
            pays = end["status"] == "settled"
            if shows and (word is None or (pays and word in ("refused", "reverted"))):
                yield f"{hash_} had been accepted, and ended as {end}: {call}"
            is_due = not call["stale"] and num(end["blockNumber"]) <= claimed.before(call["t0"])
            if pays and is_due and word != "settled":
                yield f"it had settled already, as {end}: {call}"


def old_state_is_that_of_its_block(record: Record) -> Findings:
    """A balance or a nonce at any block is as recomputed. A node never answers from another."""
    history = balance_history(record)
    for call in (call for call in record.past if "result" in call):
        address, number = call["params"][0], num(call["params"][1])
        cash = history[address][bisect_left(history[address], (number + 1,)) - 1][1]
        truth = cash if call["method"] == "eth_getBalance" else record.nonce_after(address, number)
        if number >= record.opening["head"] and num(call["result"]) != truth:
            yield f"it was {truth:#x}: {call}"


def a_wallets_list_is_whole(record: Record) -> Findings:
    """It has each ended transaction once, as it ended, up to a block that is not an old one."""
    ended: dict[str, dict[str, Json]] = defaultdict(dict)
    for hash_, status in record.kestrel["statuses"].items():
        if status:
            ended[record.signed[hash_]["sender"]][hash_] = status
    heads, keys = heads_claimed(record), ("status", "result", "reason", "blockNumber")
    for call in record.answered("kestrel_getTransactionsBySender"):
        rows, through = call["result"]["transactions"], num(call["result"]["throughBlock"])
        own, listed = ended[call["params"][0]["sender"]], {row["hash"] for row in rows}
        numbers = [num(row["blockNumber"]) for row in rows]
        after = numbers[-1] if len(rows) == PAGE else -1
        owed = {h for h, status in own.items() if after < num(status["blockNumber"]) <= through}
        if owed - listed or len(listed) < len(rows) or numbers != sorted(numbers, reverse=True):
            yield f"it lacks {owed - listed}, repeats one or is out of order: {call}"
        if any(row.get(k) != own.get(row["hash"], {}).get(k) for row in rows for k in keys):
            yield f"a transaction ended otherwise: {call}"
        if through < heads[call["url"]].before(call["t0"]):
            yield f"the node had shown a later block: {call}"


CHECKS: list[Check] = [
    a_withdrawals_status_is_true,
    old_state_is_that_of_its_block,
    a_wallets_list_is_whole,
]


def lies(record: Record) -> Iterator[Lie]:
    reads = record.answered("kestrel_getWithdrawalStatus")
    for call in [c for c in reads if c["result"]["status"] == "refused"][:1]:
        yield a_withdrawals_status_is_true, call["result"], "status", "settled"
    for call in [c for c in reads if c["result"]["status"] == "settled"][:1]:
        late = {"t0": math.inf, "stale": False}
        for told in (None, call["result"] | {"status": "proposed"}):
            yield a_withdrawals_status_is_true, call, None, late | {"result": told}
    old = [c for c in record.past if "result" in c and num(c["params"][1]) > record.opening["head"]]
    for call in old[:1]:
        yield old_state_is_that_of_its_block, call, "result", hex(num(call["result"]) + 1)
    pages = [call["result"] for call in record.answered("kestrel_getTransactionsBySender")]
    for page in [p for p in pages if len({row["blockNumber"] for row in p["transactions"]}) > 1][
        :1
    ]:
        yield a_wallets_list_is_whole, page, "transactions", page["transactions"][1:]
        yield a_wallets_list_is_whole, page["transactions"][0], "reason", OTHER
