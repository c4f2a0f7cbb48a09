"""A batch is its calls, whichever path the node serves it by."""

from blackbox.checks.record import Findings, Record
from blackbox.checks.transactions import TIMES_TOLD
from blackbox.recorder import Json, is_accepted


def batch_replies_keep_their_order(record: Record) -> Findings:
    """Each call of a batch gets one reply, with its ID, in its place."""
    for batch in record.lines["batch"]:
        if batch["asked"] != batch["answered"]:
            yield f"the replies are not in the calls' order: {batch}"


def error_for_hash(reply: Json, errors: dict[str, Json]) -> Json:
    """A client that keeps resending gets the hash now and then, in place of its usual error."""
    if not isinstance(reply.get("result"), str) or reply["result"] not in errors:
        return reply
    return {k: v for k, v in reply.items() if k != "result"} | {"error": errors[reply["result"]]}


def batches_answer_as_single_calls(record: Record) -> Findings:
    """A batch of one method gives what a mixed batch gives, and what each call gives alone."""
    hashes = told = 0
    for line in record.lines["comparison"]:
        ways = line["pure"], line["mixed"][:-1], [r for r in line["alone"] if r is not None]
        replies = [reply for way in ways for reply in way]
        known = [reply["error"] for reply in replies if "error" in reply and is_accepted(reply)]
        errors = {error["data"]: error for error in known}
        pure, mixed, alone = ([error_for_hash(reply, errors) for reply in way] for way in ways)
        if not pure == mixed == alone:
            yield f"the answers differ: {line}"
        hashes += sum(isinstance(reply.get("result"), str) for reply in replies)
        told += len(known)
    if hashes > told // TIMES_TOLD:
        yield f"{hashes} resends got the hash, and only {told} got `already known`"
