"""What the operator's methods and commands promise."""

from blackbox.checks.record import Findings, HighWater, Record
from blackbox.recorder import is_definite, reason_of


def a_rotated_token_stops_at_once(record: Record) -> Findings:
    """On every replica, a token works from its approval until the next, and never again."""
    rotations = [call for call in record.calls["harrowgate_approve"] if "rotation" in call]
    done = HighWater((c["t"], c["rotation"]) for c in rotations if "result" in c)
    begun = HighWater((c["t0"], c["rotation"]) for c in rotations)
    for call in filter(is_definite, record.calls["harrowgate_getParty"]):
        oldest, newest = (max(0, n) for n in (done.before(call["t0"]), begun.before(call["t"])))
        if "result" in call:
            good = oldest <= call["token"] <= newest
        else:
            good = reason_of(call) == "unauthenticated" and not oldest == call["token"] == newest
        if not good:
            yield f"the current token was from {oldest} to {newest}: {call}"


def commands_report_the_truth(record: Record) -> Findings:
    """`kestrel status` names each stall and exits with 1, and `kestrel audit` finds nothing."""
    for run in record.lines["command"]:
        if run["code"] != run["wanted"] or run["naming"] not in run["output"]:
            yield f"it should exit with {run['wanted']}, naming {run['naming']!r}: {run}"
