"""What is executed before it commits: the order of writes, and blocks that are lost."""

from collections import Counter

from blackbox.checks.chain import heads_claimed
from blackbox.checks.record import Findings, Record, num
from blackbox.recorder import Json


def storage_is_written_in_order(record: Record) -> Findings:
    """Each call of the tally contract saw every earlier one in the chain, and no other."""
    counts: Counter[int] = Counter()
    for _, tx in record.included:
        if tx["slot"] is not None:
            counts[tx["slot"]] += 1
            logs = record.kestrel["receipts"][tx["hash"]]["logs"]
            if [num(data) for data in logs] != [counts[tx["slot"]]]:
                yield f"{tx} counted {logs}, and should have counted {counts[tx['slot']]}"


def identity(block: Json) -> tuple[str, ...]:
    """A pending block shows no hash."""
    return tuple(block[k] for k in ("parentHash", "extraData", "stateRoot", "transactionsRoot"))


def lost_blocks(record: Record) -> list[tuple[Json, list[str]]]:
    """Each block that was read and never committed, with its untouched transactions.

    Those are the ones whose senders had nothing refused, at or below their nonce, after the head
    that the node then had. The block's parent may be lost too, and its heights filled differently.
    """
    heads, lost = heads_claimed(record), {}
    committed = {identity(block) for block in record.kestrel["blocks"]}
    for call in record.proposals:
        block, head = call.get("result"), heads[call["url"]].before(call["t0"])
        if block and identity(block) not in committed:
            lost[identity(block)] = block, head
    return [
        (block, [h for h in block["transactions"] if not is_touched(record, h, head)])
        for block, head in lost.values()
    ]


def is_touched(record: Record, hash_: str, head: int) -> bool:
    tx = record.signed[hash_]
    return any(n <= tx["nonce"] and number > head for n, number in record.refusals[tx["sender"]])


def lost_blocks_keep_their_order(record: Record) -> Findings:
    """P7: what a lost block held is committed in the same order, unless a refusal touched it."""
    place = {tx["hash"]: index for index, (_, tx) in enumerate(record.included)}
    for block, untouched in lost_blocks(record):
        places = [place.get(hash_, -1) for hash_ in untouched]
        if -1 in places or places != sorted(places):
            yield f"lost block {block['number']} came back at {places}"
