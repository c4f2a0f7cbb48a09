"""What an Ethereum client sees of committed blocks: headers, state, events and pushes."""

import math
from collections import defaultdict

from eth_abi.abi import encode
from eth_utils.crypto import keccak

from blackbox.checks.record import BASE_FEE, Findings, Record, num
from blackbox.recorder import Json

WITHDRAWAL = keccak(b"Withdrawal(bytes32,address,bytes32,string,uint256)")
DEPOSIT = keccak(b"Deposit(bytes32,address,uint256)")
FINAL = ("finalized", "refused")


def word(text: str) -> bytes:
    return num(text).to_bytes(32, "big")


def blocks_are_well_formed(record: Record) -> Findings:
    """A block is the committed header, and its receipts add up to it. Refusals lie past its end."""
    blocks, receipts = record.kestrel["blocks"], record.kestrel["receipts"]
    for block, commit in zip(blocks, record.harrowgate["commits"], strict=True):
        own = [receipts[hash_] for hash_ in block["transactions"]]
        wanted = {
            "hash": "0x" + keccak(hexstr=commit["submission"]["header"]).hex(),
            "parentHash": commit["parentHash"],
            "baseFeePerGas": hex(BASE_FEE),
            "miner": record.rules_at(num(block["number"]))["operator"],
            "gasUsed": hex(sum(num(receipt["gasUsed"]) for receipt in own)),
        }
        if block | wanted != block:
            yield f"block {block['number']} should have {wanted}"
        if [num(receipt["transactionIndex"]) for receipt in own] != list(range(len(own))):
            yield f"block {block['number']} has receipts out of place"
    sizes = {block["number"]: len(block["transactions"]) for block in blocks}
    for receipt in filter(None, receipts.values()):
        inside = num(receipt["transactionIndex"]) < sizes[receipt["blockNumber"]]
        if inside and "refusalReason" in receipt:
            yield f"a refusal has an included transaction's place: {receipt}"


def event_of(leg: Json) -> tuple[list[bytes], bytes]:
    parties, amount = [word(leg["id"]), word(leg["sender"])], num(leg["amount"])
    if leg["kind"] == "deposit":
        return [DEPOSIT, *parties], encode(["uint256"], [amount])
    data = encode(["string", "uint256"], [leg["recipient"], amount])
    return [WITHDRAWAL, *parties, word(leg["allocation"])], data


def the_gateway_shows_the_settled_legs(record: Record) -> Findings:
    """P5: the settled legs are the gateway's events, and fold to its running hash."""
    legs = [(c["number"], leg) for c in record.harrowgate["commits"] for leg in c["legs"]]
    events = [
        (log["blockNumber"], [word(t) for t in log["topics"]], bytes.fromhex(log["data"][2:]))
        for log in record.kestrel["logs"]
    ]
    if events != [(number, *event_of(leg)) for number, leg in legs]:
        yield f"{len(events)} events do not match {len(legs)} settled legs"
    running = word(record.opening["runningHash"])
    for _, leg in legs:
        kind = word("0x2" if leg["kind"] == "deposit" else "0x1")
        terms = [word(leg["id"]), word(leg["sender"]), word(leg.get("allocation", "0x0"))]
        terms += [keccak(text=leg.get("recipient", "")), word(leg["amount"])]
        running = keccak(b"".join([running, kind, *terms]))
    if running != word(record.kestrel["runningHash"]):
        yield f"the legs fold to {running.hex()}, not {record.kestrel['runningHash']}"


def subscriptions(record: Record, topic: str) -> list[list[Json]]:
    """The pushes of each subscription, in order."""
    found = defaultdict(list)
    for push in record.pushes[topic]:
        found[push["since"]].append(push)
    return list(found.values())


def heads_and_logs_are_pushed_once(record: Record) -> Findings:
    """A subscription or filter of heads or logs gives an unbroken run of the committed ones."""
    heads = [block["hash"] for block in record.kestrel["blocks"]]
    runs = [(heads, [p["result"]["hash"] for p in s]) for s in subscriptions(record, "newHeads")]
    runs += [(heads, [p["result"] for p in s]) for s in subscriptions(record, "blockHashes")]
    runs += [
        (record.kestrel["logs"], [p["result"] for p in s]) for s in subscriptions(record, "logs")
    ]
    for committed, pushed in runs:
        start = committed.index(pushed[0]) if pushed[0] in committed else 0
        if pushed != committed[start : start + len(pushed)]:
            yield f"the {len(pushed)} pushes from {pushed[0]} on are not the committed ones"


def statuses_are_pushed(record: Record) -> Findings:
    """`transactionStatus` pushes its senders' outcomes, all and no others, and nothing after."""
    senders, finals = record.opening["watched"], record.kestrel["statuses"]
    watched = [h for h in record.accepted if record.signed[h]["sender"] in senders]
    for pushes in subscriptions(record, "transactionStatus"):
        ended: dict[str, int] = {}
        for push in pushes:
            status = dict(push["result"])
            hash_ = status.pop("hash")
            if hash_ in ended or record.signed[hash_]["sender"] not in senders:
                yield f"ended already, or not asked for: {push}"
            if status["status"] in FINAL:
                ended[hash_] = num(status["blockNumber"])
                if status != finals[hash_]:
                    yield f"it ended as {finals[hash_]}: {push}"
        reached = max(ended.values(), default=-math.inf)
        for hash_ in watched:
            later = record.first_sent[hash_] > pushes[0]["since"]
            if later and hash_ not in ended and num(finals[hash_]["blockNumber"]) < reached:
                yield f"{pushes[0]['url']} pushed block {reached}, but no outcome for {hash_}"
