"""What a wallet hears before a transaction is final, and the calls that wait until it is."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.blocks import subscriptions
from blackbox.checks.losses import Losses
from blackbox.checks.record import BASE_FEE, GWEI, Findings, Record, num
from blackbox.load.stock import SYNC, TIMED_OUT
from blackbox.recorder import Json

TRANSFER_GAS = 21_000


def told(record: Record) -> Iterator[tuple[str, str, Json]]:
    """Each status that was polled or pushed, with its node and its hash."""
    for call in record.answered("kestrel_getTransactionStatus"):
        yield call["url"], call["params"][0], call["result"]
    for push in record.pushes["transactionStatus"]:
        yield push["url"], push["result"]["hash"], push["result"]


def early_results(record: Record) -> Iterator[tuple[Json, Json, bool]]:
    """Each provisional status with a `result`, its final one, and whether a loss lay between."""
    losses = Losses(record)
    for _, hash_, status in told(record):
        if "result" in status and status["status"] != "finalized":
            final = record.kestrel["statuses"][hash_] | {"hash": hash_}
            yield status, final, bool(losses.of(hash_))


def only_what_has_run_has_a_result(record: Record) -> Findings:
    """Whatever is in a block has a `result`, and the final one is that of its receipt."""
    for _, hash_, status in told(record):
        is_in_a_block = status["status"] in ("proposed", "finalized")
        if status["status"] != "accepted" and ("result" in status) != is_in_a_block:
            yield f"{hash_} read {status}"
    for _, tx in record.included:
        status = record.kestrel["statuses"][tx["hash"]]
        if status.get("result") != ("success" if record.succeeded(tx) else "reverted"):
            yield f"{tx['hash']} ended as {status}, which its receipt denies"


def a_result_changes_only_with_a_lost_block(record: Record) -> Findings:
    """A `result` is the final one, and no push takes it back, unless a block is lost."""
    for status, final, excused in early_results(record):
        if not excused and status["result"] != final.get("result"):
            yield f"no block could be lost, yet {status} ended as {final}"
    losses = Losses(record)
    for pushes in subscriptions(record, "transactionStatus"):
        have_run = set()
        for push in pushes:
            status, hash_ = push["result"], push["result"]["hash"]
            if "result" in status:
                have_run.add(hash_)
                continue
            is_taken_back = hash_ in have_run and status["status"] != "unknown"
            if is_taken_back and not losses.of(hash_):
                yield f"no block could be lost, yet its result was taken back: {push}"


def progress(status: Json) -> int | None:
    """How far an open transaction has got: logged, run, or in a block."""
    steps = {"accepted": int("result" in status), "refusing": 1, "proposed": 2}
    return steps.get(status["status"])


def polls_after_progress(record: Record) -> Iterator[tuple[Json, int]]:
    """Polls of open transactions that no loss can touch, with what that process had shown."""
    polls = [(call["params"][0], call) for call in record.answered("kestrel_getTransactionStatus")]
    shown, losses = defaultdict(list), Losses(record)
    for hash_, line in polls + [
        (p["result"]["hash"], p) for p in record.pushes["transactionStatus"]
    ]:
        if step := progress(line["result"]):
            shown[line["url"], hash_].append((line.get("t0", line.get("since")), line["t"], step))
    for hash_, call in polls:
        starts = record.own["starts"].get(call["url"])
        if starts is None or progress(call["result"]) is None:
            continue
        started = max(starts[: bisect_left(starts, call["t"])], default=0)
        steps = [n for t0, t, n in shown[call["url"], hash_] if started < t0 and t < call["t0"]]
        if steps and not losses.of(hash_):
            yield call, max(steps)


def a_node_takes_no_progress_back(record: Record) -> Findings:
    """Until it restarts or a block is lost, a front's or an rpc node's statuses only advance."""
    for call, least in polls_after_progress(record):
        if (progress(call["result"]) or 0) < least:
            yield f"no block could be lost, and it had shown step {least}: {call}"


def a_synchronous_send_names_its_transaction(record: Record) -> Findings:
    """It gives that transaction's receipt, or its hash with error 4, and never `null`."""
    for call in record.calls[SYNC]:
        if "result" in call and (call["result"] or {}).get("transactionHash") != call["hash"]:
            yield f"another receipt, or none: {call}"
        error = call.get("error", {})
        if error.get("code") == TIMED_OUT and error.get("data") != call["hash"]:
            yield f"its time was up, but it named no hash to wait for: {call}"


def a_filled_transfer_can_be_sent(record: Record) -> Findings:
    for call in record.answered("eth_fillTransaction"):
        tx = call["result"]["tx"]
        tip, cap = num(tx["maxPriorityFeePerGas"]), num(tx["maxFeePerGas"])
        terms = (tx["to"], num(tx["chainId"]), num(tx["gas"]))
        asked = (call["params"][0]["to"], record.opening["chainId"], TRANSFER_GAS)
        if terms != asked or tip < GWEI or cap < tip + BASE_FEE:
            yield f"not what was asked for, or underpriced: {call}"
