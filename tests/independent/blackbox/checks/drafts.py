"""What is executed before it commits: the order of writes, and blocks that are lost."""

from collections import Counter

from blackbox.checks.losses import Losses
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


def lost_blocks(record: Record) -> list[Json]:
    """Each block that was read and never committed."""
    committed = {identity(block) for block in record.kestrel["blocks"]}
    read = {
        identity(call["result"]): call["result"] for call in record.proposals if call.get("result")
    }
    return [block for key, block in read.items() if key not in committed]


def each_lost_block_lies_in_a_loss(record: Record) -> Findings:
    """A block that a node has shown commits, unless Harrowgate says that it was lost."""
    losses = Losses(record)
    for block in lost_blocks(record):
        number = num(block["number"])
        if number in record.hashes and not any(it.first <= number <= it.last for it in losses.all):
            yield f"block {number} never committed as it was shown, and no loss has it"


def lost_blocks_keep_their_order(record: Record) -> Findings:
    """P7: what a lost block held is committed in the same order, or else refused."""
    place = {tx["hash"]: index for index, (_, tx) in enumerate(record.included)}
    refused = {tx["hash"] for tx, _ in record.refused}
    for block in lost_blocks(record):
        places = [place.get(hash_, -1) for hash_ in block["transactions"] if hash_ not in refused]
        if -1 in places or places != sorted(places):
            yield f"lost block {block['number']} came back at {places}"
