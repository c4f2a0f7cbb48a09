"""A batch is its calls, whichever path the node serves it by."""

from blackbox.checks.record import Findings, Record
from blackbox.recorder import Json, is_accepted


def batch_replies_keep_their_order(record: Record) -> Findings:
    """Each call of a batch gets one reply, with its ID, in its place."""
    for batch in record.lines["batch"]:
        if batch["asked"] != batch["answered"]:
            yield f"the replies are not in the calls' order: {batch}"


def map_repeats(replies: list[Json]) -> list[Json]:
    """A client that keeps resending gets the hash now and then, so both answers count as that."""
    return [
        {k: v for k, v in reply.items() if k != "error"} | {"result": reply["error"]["data"]}
        if "error" in reply and is_accepted(reply)
        else reply
        for reply in replies
    ]


def batches_answer_as_single_calls(record: Record) -> Findings:
    """A batch of one method gives what a mixed batch gives, and what each call gives alone."""
    for line in record.lines["comparison"]:
        alone = [reply for reply in line["alone"] if reply is not None]
        pure, mixed, alone = (map_repeats(r) for r in (line["pure"], line["mixed"][:-1], alone))
        if not pure == mixed == alone:
            yield f"the answers differ: {line}"
