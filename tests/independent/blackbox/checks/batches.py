"""A batch is its calls, whichever path the node serves it by."""

from blackbox.checks.record import Findings, Record
from blackbox.recorder import is_definite


def batch_replies_keep_their_order(record: Record) -> Findings:
    """Each call of a batch gets one reply, with its ID, in its place."""
    for batch in record.lines["batch"]:
        if batch["asked"] != batch["answered"]:
            yield f"the replies are not in the calls' order: {batch}"


def batches_answer_as_single_calls(record: Record) -> Findings:
    """A batch of one method gives what a mixed batch gives, and what each call gives alone."""
    for line in record.lines["comparison"]:
        alone = [reply for reply in line["alone"] if reply is not None]
        if not line["pure"] == line["mixed"][:-1] == alone:
            yield f"the answers differ: {line}"
        if any(isinstance(reply.get("result"), str) for reply in alone):
            yield f"a resend got the hash: {line}"
    for line in record.lines["doubted_comparison"]:
        for replies in zip(
            filter(None, line["alone"]), line["pure"], line["mixed"][:-1], strict=True
        ):
            definite = list(filter(is_definite, replies))
            if any(it != definite[0] or isinstance(it.get("result"), str) for it in definite):
                yield f"the definite answers differ, or a resend got the hash: {replies}"
