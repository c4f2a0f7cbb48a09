"""Draws docs/images/leg-policies.png from the CSV file beside it.

Given histories from `kestrel bench --history`, each named after its policy (hold.jsonl), it first
rewrites that CSV file from them.
"""

import csv
import json
import sys
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

DATA = Path(__file__).parent.parent / "docs/images/leg-policies.csv"
COLOURS = {"hold": "#0072b2", "budget": "#009e73", "rebuild": "#d55e00"}
PANELS = {"transactions": "Transactions final", "legs": "Legs settled"}
LOAD_ENDS_S = 120


def blocks_in(history: Path) -> Iterator[tuple[str, float, int, int]]:
    """Yields a row for each final block, timed from the first scheduled send."""
    tables: dict[str, list[Any]] = {"tx": [], "block": [], "commit": []}
    with history.open() as lines:
        for table, _, record in map(json.loads, lines):
            if table in tables:
                tables[table].append(record)
    start_us = min(tx["scheduled"] for tx in tables["tx"])
    legs = {int(commit["number"], 16): commit["legs"] for commit in tables["commit"]}
    for block in tables["block"]:
        seconds = round((block["seen"] - start_us) / 1e6, 1)
        yield history.stem, seconds, len(block["included"]), len(legs[block["number"]])


def record(histories: list[Path]) -> None:
    with DATA.open("w", newline="") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(["policy", "seconds", *PANELS])
        for history in histories:
            out.writerows(blocks_in(history))


def draw() -> None:
    with DATA.open(newline="") as file:
        rows = list(csv.DictReader(file))
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    figure.suptitle("Leg policies at 1,500 transactions and 3,000 edits a second")
    for index, (column, title) in enumerate(PANELS.items(), start=1):
        axes = figure.add_subplot(1, len(PANELS), index)
        axes.axvspan(0, LOAD_ENDS_S, color="0.94", label="shaded: sends and edits")
        for policy, colour in COLOURS.items():
            blocks = [row for row in rows if row["policy"] == policy]
            seconds = [0.0, *(float(row["seconds"]) for row in blocks)]
            totals = list(accumulate((int(row[column]) for row in blocks), initial=0))
            axes.step(seconds, totals, where="post", color=colour, label=policy)
        axes.set(title=title, xlabel="Seconds", xlim=(0, None))
        axes.yaxis.set_major_formatter("{x:,.0f}")
        axes.spines[["top", "right"]].set_visible(False)
    figure.axes[0].legend(loc="upper left", frameon=False)
    figure.savefig(DATA.with_suffix(".png"), dpi=110)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        record([Path(name) for name in sys.argv[1:]])
    draw()
