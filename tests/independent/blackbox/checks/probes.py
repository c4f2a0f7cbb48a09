"""The stated limits and rules, each tried once on the quiet cluster."""

from blackbox.checks.record import Findings, Record


def surprises(record: Record, kind: str) -> Findings:
    if not record.lines[kind]:
        yield f"no {kind} was tried"
    for line in record.lines[kind]:
        if line["got"] | line["wanted"] != line["got"]:
            yield f"{line['name']} should give {line['wanted']}, and gave {line['got']}"


def limits_give_their_errors(record: Record) -> Findings:
    """A request at a stated limit is served, and one past it gets the stated error."""
    yield from surprises(record, "limit")


def rules_decide_as_stated(record: Record) -> Findings:
    """Each rule that ordinary wallets never meet gives its stated outcome."""
    yield from surprises(record, "rule")
