"""What becomes of each transaction: P4, P6 and P7."""

import math
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from blackbox.checks.record import Findings, Record, num
from blackbox.recorder import Json, is_accepted, is_definite, is_shed, reason_of

# The ledger's clock and the recorder's may differ by this much.
SKEW_S = 5
# How long a node waits for Harrowgate before it accepts a send whose funds it cannot judge.
STANDSTILL_S = 1
CARRY_S, PARKED_BYTES, LEAST_PARKED_BYTES = 30, 32 * 2**20, 256


def accepted_has_an_outcome(record: Record) -> Findings:
    """P4: an accepted transaction ends in one block or refused, and its receipt agrees."""
    block_of = {tx["hash"]: hex(number) for number, tx in record.included}
    if len(block_of) != len(record.included):
        yield "a transaction is included twice"
    for hash_, status in record.kestrel["statuses"].items():
        receipt = record.kestrel["receipts"][hash_] or {}
        if status is None:
            good = hash_ not in record.accepted and hash_ not in block_of and not receipt
        elif status["status"] == "finalized":
            good = block_of.get(hash_) == status["blockNumber"] == receipt.get("blockNumber")
        elif status["status"] == "refused":
            wanted = {"status": "0x0", "gasUsed": "0x0", "refusalReason": status["reason"]}
            wanted["blockHash"] = record.hashes.get(num(status["blockNumber"]))
            good = hash_ not in block_of and receipt | wanted == receipt
        else:
            good = False
        if not good:
            yield f"{hash_} has status {status}, receipt {receipt} and block {block_of.get(hash_)}"


def a_hash_has_one_outcome(record: Record) -> Findings:
    """P4: no reply about an accepted hash denies it, or gives another final outcome."""
    for call in record.calls["kestrel_getTransactionStatus"]:
        hash_, status = call["params"][0], call.get("result", {})
        final = record.kestrel["statuses"][hash_]
        if status is None:
            if record.accepted.get(hash_, math.inf) < call["t0"]:
                yield f"null for an accepted hash: {call}"
        elif status.get("status") in ("finalized", "refused") and status != final:
            yield f"it ended as {final}: {call}"
    for call in record.answered("eth_getTransactionReceipt"):
        final = record.kestrel["receipts"][call["params"][0]] or {}
        if any(call["result"].get(k) != final.get(k) for k in ("status", "gasUsed", "blockHash")):
            yield f"the receipt ended as {final}: {call}"


def shed_sends_add_nothing(hash_: str, calls: list[Json], status: Json) -> Findings:
    """A shed send names its hash, and is never the copy that the log has."""
    errors = [call["error"] for call in calls if is_shed(call)]
    if any((error["code"], error.get("data")) != (-32010, hash_) for error in errors):
        yield f"{hash_} was shed without its hash: {errors}"
    may_have_added = [
        call
        for call in calls
        if not is_shed(call) and ("error" not in call or not is_definite(call))
    ]
    if errors and status and not may_have_added:
        yield f"{hash_} is {status}, though no send can have added it: {calls}"


def sends_tell_the_truth(record: Record) -> Findings:
    """A send that is turned away is not accepted, and a resend is known or gets the refusal."""
    for hash_, every_call in record.sends.items():
        status = record.kestrel["statuses"][hash_]
        yield from shed_sends_add_nothing(hash_, every_call, status)
        calls = [call for call in every_call if not is_shed(call)]
        told = [(c["t0"], c["t"], c["url"], c.get("error", c.get("lost", "ok"))) for c in calls]
        if any(c.get("result", hash_) != hash_ for c in calls):
            yield f"{hash_} was answered with another hash"
        refusals = [c["error"]["data"] for c in calls if reason_of(c) == "refused"]
        if any(data["refusalReason"] != (status or {}).get("reason") for data in refusals):
            yield f"{hash_} ended as {status}: {told}"
        answers = filter(is_definite, calls)
        denials = [c for c in answers if reason_of(c) != "refused" and not is_accepted(c)]
        if any(record.accepted.get(hash_, math.inf) < c["t0"] for c in denials):
            yield f"{hash_} was accepted, then turned away: {told}"
        in_doubt = any(
            c.get("lost", "unsent") != "unsent"
            or (c.get("error", {}).get("code") == -32010 and all(d["t0"] < c["t"] for d in denials))
            for c in calls
        )
        # A resend after -32010 settles the matter. A copy with no answer at all may yet be logged,
        # but a wallet told "no" must never pay.
        ran = status and (not in_doubt or status["status"] == "finalized")
        if denials and hash_ not in record.accepted and not refusals and ran:
            yield f"{hash_} was turned away, yet ended as {status}: {told}"


def a_repeat_is_no_success(record: Record) -> Findings:
    """At most one send of any bytes gets the hash."""
    for calls in record.sends.values():
        if sum("result" in call for call in calls) > 1:
            yield f"two equal payments both looked made: {calls}"


def a_send_gets_a_stated_answer(record: Record) -> Findings:
    """An error is `already known` or `in doubt` with the hash, or a rejection with its reason."""
    for call in (call for call in record.calls["eth_sendRawTransaction"] if "error" in call):
        error = call["error"]
        if error["code"] == -32010:
            is_stated = error["message"].startswith(("already known", "in doubt"))
            good = is_stated and error.get("data") == call["hash"]
        else:
            good = error["code"] == -32003 and reason_of(call)
        if not good:
            yield f"no wallet can act on this: {call}"


def a_nonce_too_low_is_final(record: Record) -> Findings:
    """`nonce_too_low` says that another transaction took the nonce, and was committed by then."""
    took = {(tx["sender"], tx["nonce"]): (number, tx["hash"]) for number, tx in record.included}
    for call in record.calls["eth_sendRawTransaction"]:
        if reason_of(call) == "nonce_too_low":
            tx = record.signed[call["hash"]]
            number, winner = took.get((tx["sender"], tx["nonce"]), (0, tx["hash"]))
            open_until = record.committed_at.get(number, 0) - record.opening["skewMs"]
            if winner == tx["hash"] or 1000 * call["t"] < open_until:
                yield f"the nonce went to {winner}, in block {number}: {call}"


def was_running(record: Record, call: Json) -> bool:
    """Whether the node that answered a send cannot have waited `STANDSTILL_S` for Harrowgate.

    It had just shown the turn of a transaction that was sent less than that before the answer.
    A front may pass the two calls to different nodes, so its word shows nothing.
    """
    if call["url"] in record.own.get("fronts", [call["url"]]):
        return False
    polls = record.answered("kestrel_getTransactionStatus")
    told = [(it["params"][0], it) for it in polls]
    told += [(it["result"]["hash"], it) for it in record.pushes["transactionStatus"]]
    judged = [(hash_, it) for hash_, it in told if it["result"].keys() & {"result", "reason"}]
    judged += [(it["hash"], it) for it in record.lines["refusing"]]
    return any(
        call["t"] - STANDSTILL_S < record.first_sent[hash_]
        for hash_, line in judged
        if line["url"] == call["url"] and line["t"] < call["t0"]
    )


def another_was_waiting(record: Record, call: Json) -> bool:
    """Execution judges a send's funds only if the node cannot, since others have yet to run.

    They wait for Harrowgate, or are the sender's own and deferred, as only heavy calls are.
    """
    opening, head = record.opening, record.ledger_head.before(call["t0"] - SKEW_S)
    open_then = [
        (record.signed[other], num(status["blockNumber"]))
        for other, status in record.kestrel["statuses"].items()
        if status and num(status["blockNumber"]) > head and record.first_sent[other] < call["t"]
        if other != call["hash"]
    ]
    # A deferred one runs after a cut that the node has yet to see.
    last_cut_ms = 1000 * call["t0"] - opening["intervalMs"] - opening["skewMs"]
    may_be_deferred = any(
        tx["authorizations"] or tx["payout"] or len(tx["legs"]) > 1
        for tx, number in open_then
        if tx["sender"] == record.signed[call["hash"]]["sender"]
        if last_cut_ms <= record.ends_ms[number]
    )
    return may_be_deferred or (bool(open_then) and not was_running(record, call))


def the_door_names_each_flaw(record: Record) -> Findings:
    """An invalid transaction is turned away by name, and the log never has it."""
    for hash_, calls in record.sends.items():
        if flaw := record.signed[hash_]["flaw"]:
            reasons = {reason_of(call) for call in calls if is_definite(call)}
            status = record.kestrel["statuses"][hash_]
            is_logged_poor = flaw == "insufficient_funds" and status
            if is_logged_poor and any(another_was_waiting(record, call) for call in calls):
                good = status["status"] == "refused"
            else:
                good = reasons == {flaw} and not status
            if not good:
                yield f"{hash_} is {flaw}, and has {status}: {calls}"


def outages_read_unknown(record: Record) -> Findings:
    """P4: while Harrowgate is away, an open transaction reads `unknown`."""
    spans = zip(record.notes("outage noticed"), record.notes("harrowgate back"), strict=True)
    url = record.lines["cluster"][0]["rpc"][0]
    for start, end in spans:
        for call in record.answered("kestrel_getTransactionStatus"):
            during = call["url"] == url and start["t"] < call["t0"] and call["t"] < end["t"]
            if during and call["result"]["status"] in ("accepted", "proposed"):
                yield f"not unknown: {call}"


def refusals_give_the_next_nonce(record: Record) -> Findings:
    """A refusal's `nextNonce` is one that its sender had during that block."""
    for hash_, status in record.kestrel["statuses"].items():
        if status and status["status"] == "refused":
            sender, number = record.signed[hash_]["sender"], num(status["blockNumber"])
            least, most = (record.nonce_after(sender, n) for n in (number - 1, number))
            if not least <= num(status["nextNonce"]) <= most:
                yield f"the nonce went from {least} to {most} in that block: {hash_}, {status}"


def early_nonces_wait(record: Record) -> Findings:
    """A parked transaction is given its 30 s, unless enough was sent to fill the room for them."""
    sent = sorted(
        (t, max(record.signed[h]["size"], LEAST_PARKED_BYTES)) for h, t in record.first_sent.items()
    )
    totals = list(accumulate((size for _, size in sent), initial=0))
    for line in record.lines["refusing"]:
        waited_s = line["t"] - record.first_sent[line["hash"]]
        if line["reason"] == "nonce_gap" and waited_s < CARRY_S - SKEW_S:
            first, end = (bisect_left(sent, (line["t"] - s,)) for s in (2 * CARRY_S, 0))
            if totals[end] - totals[first] < PARKED_BYTES:
                yield f"refused after {waited_s:.1f} s: {line}"


def order_is_arrival_order(record: Record) -> Findings:
    """P7: a transaction that was accepted and could run precedes any that was sent later.

    One that keeps a late place from a lost block can run only from that place on.
    """
    latest_sent, latest = 0.0, ""
    times = record.ready_after(
        {hash_: time for hash_, (_, time) in record.late_places.kept.items()}
    )
    for (_, tx), ready in zip(record.included, times, strict=True):
        hash_ = tx["hash"]
        if ready < latest_sent:
            yield f"{hash_} could run before {latest} was sent, and ran after it"
        latest_sent, latest = max((latest_sent, latest), (record.first_sent[hash_], hash_))


def outcomes_are_gap_free(record: Record) -> Findings:
    """The `outcomes` subscription gives every block once, in order, with what it decided."""
    blocks = {block["number"]: block for block in record.kestrel["blocks"]}
    refused = defaultdict(set)
    for hash_, status in record.kestrel["statuses"].items():
        if status and status["status"] == "refused":
            refused[status["blockNumber"]].add((hash_, status["reason"]))
    pushes = [push["result"] for push in record.pushes["outcomes"]]
    for number, push in enumerate(pushes, record.opening["head"] + 1):
        hashes = blocks.get(hex(number), {}).get("transactions", [])
        wanted = (hex(number), "0x" + "".join(h[2:] for h in hashes), refused[hex(number)])
        told = {(refusal["hash"], refusal["reason"]) for refusal in push["refused"]}
        if (push["number"], push["included"], told) != wanted:
            yield f"block {number} was pushed as {push}"
        receipts = [record.kestrel["receipts"][hash_] for hash_ in hashes]
        gas = (num(r["gasUsed"]) | (r["status"] == "0x0") << 31 for r in receipts)
        if push["gasUsed"] != "0x" + "".join(f"{used:08x}" for used in gas):
            yield f"block {number} was pushed with other gas than its receipts: {push}"
