"""Prints a few lines for each of the bench's JSON reports, so that runs can be compared.

python3 scripts/summarize_report.py old.json new.json
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any


def phase(figures: dict[str, Any], floor_s: float) -> str:
    slow = figures["slowPayment"] or {"stagesS": []}
    stages = " ".join(f"{seconds:.2f}" for seconds in slow["stagesS"])
    return (
        f"  {figures['finalizedPerS']:.0f}/{figures['offeredPerS']:.0f} a second, "
        f"{figures['notAccepted']} turned away, {figures['worstWindowP99S'] - floor_s:+.2f} s "
        f"({stages}), edits {figures['editAnswerP99S']:.2f} s"
    )


def lines(report: dict[str, Any]) -> Iterator[str]:
    problems = report["violations"] + report["invalid"]
    if report.get("late"):
        problems.append(f"{report['late']} ended only after the drain")
    yield (
        f"{report['open']} open, {report['unexplainedRefusals']} unexplained, "
        f"{report['wrongPredictions']} wrong predictions, elections {report['elections']}, "
        f"{sum(report['cpuSecondsByRole'].values()):.0f} s of CPU, "
        f"{str(problems[0])[:200] if problems else 'no promise broken'}"
    )
    yield from (phase(figures, report["floorS"]) for figures in report["phases"])
    if report.get("misses") is not None:
        heard, expired = report["expired"], report["refusals"].get("expired", {"count": 0})
        yield (
            f"  {report['misses']} misses, {expired['count']} expired; {heard['count']} heard so "
            f"after {heard['p50S']:.2f}, {heard['p99S']:.2f} and at most {heard['maxS']:.2f} s"
        )
    if moved := [it.get("headMovedAfterS") or 0 for it in report["faults"]]:
        yield f"  the head moved {moved[-1]:.1f} s after the last fault, and {max(moved):.1f} at most"
    memory = report["largestRssMibByRole"].items()
    yield "  MiB: " + ", ".join(f"{role} {mib:.0f}" for role, mib in memory)


if __name__ == "__main__":
    for name in sys.argv[1:]:
        print(Path(name).stem, "\n".join(lines(json.loads(Path(name).read_text()))), sep=": ")
