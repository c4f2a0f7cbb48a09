"""What is executed before it commits: the pending state, and blocks that are lost."""

from bisect import bisect_left
from collections import Counter, defaultdict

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


def contested(record: Record) -> dict[str, int]:
    """Each transaction whose nonce an earlier one may have held, with the block that refused that.

    Until then a draft may rightly have the earlier one, whose denial has yet to come, in its place.
    """
    winners = {(tx["sender"], tx["nonce"]): tx["hash"] for _, tx in record.included}
    until: dict[str, int] = {}
    for hash_, status in record.kestrel["statuses"].items():
        if status and status.get("reason") not in (None, "nonce_used", "nonce_gap"):
            rival = record.signed[hash_]
            winner = winners.get((rival["sender"], rival["nonce"]), "")
            if record.first_sent[hash_] < record.accepted.get(winner, 0):
                until[winner] = max(until.get(winner, 0), num(status["blockNumber"]))
    return until


def tally_times(record: Record, when: dict[str, float]) -> dict[int | None, list[float]]:
    """The times of the calls for each slot, and under `None` for all, in order."""
    times: dict[int | None, list[float]] = defaultdict(list)
    for hash_, time in sorted(when.items(), key=lambda pair: pair[1]):
        if (slot := record.signed[hash_]["slot"]) is not None:
            times[slot].append(time)
            times[None].append(time)
    return times


def pending_state_has_what_is_accepted(record: Record) -> Findings:
    """At any node, `pending` has every accepted call that went on to run, and none not yet sent."""
    sent, until, ran = tally_times(record, record.first_sent), contested(record), {}
    for url, head in heads_claimed(record).items():
        decided = {h: max(record.ready[h], head.reached(number)) for h, number in until.items()}
        ran[url] = tally_times(record, record.ready | decided)
    # The balance counts the calls for every slot, and `eth_call` counts itself.
    for method, own in (("eth_getBalance", 0), ("eth_getStorageAt", 0), ("eth_call", 1)):
        for call in record.answered(method):
            least = bisect_left(ran[call["url"]][call["tally"]], call["t0"])
            most = bisect_left(sent[call["tally"]], call["t"])
            if not least <= num(call["result"]) - own <= most:
                yield f"from {least} to {most} calls had been accepted: {call}"


def lost_blocks(record: Record) -> list[tuple[Json, list[str]]]:
    """Each block that was read and never committed, with its untouched transactions.

    Those are the ones whose senders had nothing refused, at or below their nonce, after the head
    that the node then had. The block's parent may be lost too, and its heights filled differently.
    """
    heads, lost = heads_claimed(record), {}
    for call in record.proposals:
        block, head = call.get("result"), heads[call["url"]].before(call["t0"])
        if block and record.hashes.get(num(block["number"])) != block["hash"]:
            lost[block["hash"]] = block, head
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
            yield f"lost block {block['number']}, {block['hash']}, came back at {places}"
