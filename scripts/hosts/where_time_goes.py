"""Prints, as Markdown, where the time went in a run on many machines.

    python3 scripts/hosts/where_time_goes.py RESULTS --start-at SECOND

RESULTS has a folder for each machine, named as in the list of machines. Each holds the output of
`watch.py` as `watch.jsonl`, its nodes' logs with `kestrel::blocks=debug`, and a generator's
`report.json`. Times on different machines are compared, so their clocks must agree.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import mean, median
from typing import Any

PHASES = ("executed", "sealed", "proved", "confirmed", "final")
NAMED_ROLES = ("ledger", "log", "builder", "rpc", "front", "archive", "generator")
# For each phase and block, how many seconds after the block's end each machine finished it.
Finishes = dict[str, dict[int, dict[str, float]]]


def role_of(machine: str) -> str:
    name = machine.rsplit("-", 1)[0]
    return name if name in NAMED_ROLES else "verifier"


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def json_lines(file: Path) -> list[dict[str, Any]]:
    lines = file.read_text(errors="replace").splitlines()
    return [json.loads(it) for it in lines if it.startswith("{") and it.endswith("}")]


@dataclass
class Machine:
    """What a machine did between two lines of its record, as rates for each second."""

    name: str
    first: dict[str, Any]
    last: dict[str, Any]

    def rate(self, *path: str | int) -> float:
        def find(line: Any) -> float:
            try:
                for key in path:
                    line = line[key]
            except KeyError:
                return 0
            return float(line)

        return (find(self.last) - find(self.first)) / float(self.last["at"] - self.first["at"])

    def cores(self, *states: str) -> float:
        return sum(self.rate("machine", state) for state in states)

    def own_cores(self) -> float:
        return sum(self.rate("processes", name, "cpu") for name in self.last["processes"])

    def threads(self, column: int) -> Counter[str]:
        """Thousandths of a core by thread name: on a core (0), or in line for one (1)."""
        shares: Counter[str] = Counter()
        for process, entry in self.last["processes"].items():
            for name in entry["threads"]:
                shares[name] += round(self.rate("processes", process, "threads", name, column))
        return shares

    def resident_gib(self) -> float:
        return float(sum(it["resident"] for it in self.last["processes"].values()) / 2**30)


def read_machines(results: Path, start: float, end: float) -> dict[str, Machine]:
    machines = {}
    for file in sorted(results.glob("*/watch.jsonl")):
        lines = [it for it in json_lines(file) if start <= it["at"] <= end]
        if len(lines) > 1:
            machines[file.parent.name] = Machine(file.parent.name, lines[0], lines[-1])
    return machines


def read_finishes(results: Path, start: float, end: float) -> Finishes:
    events = [
        (log.parent.name, datetime.fromisoformat(it["timestamp"]).timestamp(), it)
        for log in results.glob("*/*.log")
        for it in json_lines(log)
        if it.get("target") == "kestrel::blocks" and it.get("is_given", True)
    ]
    numbers = {it["hash"]: it["number"] for *_, it in events if it["message"] == "sealed"}
    ends = {it["number"]: it["end_ms"] / 1e3 for *_, it in events if "end_ms" in it}
    finishes: Finishes = {phase: defaultdict(dict) for phase in PHASES}
    for machine, at, event in events:
        number = event.get("number") or numbers.get(event["hash"], 0)
        if start < ends.get(number, 0) <= end:
            times = finishes[event["message"]][number]
            # A block that is built again counts at its last build, and a confirmation at its first.
            if event["message"] != "confirmed" or machine not in times:
                times[machine] = at - ends[number]
    return finishes


def has_passed(report: dict[str, Any]) -> bool:
    return not (report["violations"] or report["invalid"] or report["late"])


def print_requests(reports: list[dict[str, Any]]) -> None:
    def total(key: str) -> float:
        return float(sum(it[key] for it in reports))

    print(
        f"{total('offeredPerS'):,.0f} a second were offered and {total('committedPerS'):,.0f} committed.",
        f"{total('notAccepted'):,.0f} sends were turned away, and {total('open'):,.0f} left open.",
        f"{sum(map(has_passed, reports))} of {len(reports)}",
        f"generators passed every check. The floor is {reports[0]['floorS']:g} s, and the worst",
        f"10 s had a p99 of {max(it['worstWindowP99S'] for it in reports):.2f} s.\n",
    )
    stages = [*zip(*(it["waitBreakdown"] for it in reports), strict=True), reports]
    table(
        ["A payment's stage", "Median, s", "p99 at the worst generator, s"],
        (
            [
                stage[0].get("stage", "**Until final**"),
                f"{median(it['p50S'] for it in stage):.3f}",
                f"{max(it['p99S'] for it in stage):.3f}",
            ]
            for stage in stages
        ),
    )


def print_phases(finishes: Finishes) -> None:
    rows = []
    for phase, blocks in finishes.items():
        if not blocks:
            continue
        ranks = [[rank(it.values(), share) for it in blocks.values()] for share in (0, 0.5, 0.9, 1)]
        lasts = Counter(max(it, key=it.__getitem__) for it in blocks.values())
        times = (f"{median(it):.2f}; {max(it):.2f}" for it in ranks)
        last, count = lasts.most_common(1)[0]
        machines = max(map(len, blocks.values()))
        rows.append([phase, machines, *times, f"{last}, in {count} of {len(blocks)}"])
    print("Seconds after a block's end, for the median block and then the worst:\n")
    table(["Phase", "Machines", "First", "Half", "90%", "Last", "Most often last"], rows)


def machine_row(label: str, machines: list[Machine]) -> list[object]:
    def percent(*states: str) -> str:
        return f"{mean(100 * it.cores(*states) / it.last['cores'] for it in machines):.0f}%"

    def mega(counter: str) -> str:
        return f"{mean(it.rate('machine', counter) for it in machines) / 1e6:.0f}"

    sizes = [it.last["cores"] for it in machines]
    return [
        label,
        f"{mean(it.own_cores() for it in machines):.2f} of {median(sizes):g}",
        percent("user", "nice"),
        percent("system", "irq", "softirq"),
        percent("iowait"),
        percent("steal"),
        percent("idle"),
        f"{mean(it.threads(1).total() for it in machines) / 1e3:.2f}",
        f"{mega('sent')}; {mega('written')}",
        f"{max(it.resident_gib() for it in machines):.1f}",
    ]


def print_machines(machines: dict[str, Machine]) -> None:
    by_role: dict[str, list[Machine]] = defaultdict(list)
    for machine in machines.values():
        by_role[role_of(machine.name)].append(machine)
    rows = []
    for role, group in by_role.items():
        rows.append(machine_row(f"{len(group)} {role}, mean", group))
        busiest = max(group, key=Machine.own_cores)
        rows.append(machine_row(f"The busiest, {busiest.name}", [busiest]))
    head = ["Machines", "Cores of its processes", "Computing", "Kernel and network", "Disk"]
    head += ["Taken by the host", "Idle", "Threads in line for a core"]
    table([*head, "MB/s sent; written", "Most GiB"], rows)

    rows = []
    for group in by_role.values():
        busiest = max(group, key=Machine.own_cores)
        running, queued = busiest.threads(0), busiest.threads(1)
        running["(ended)"] = round(1e3 * busiest.own_cores()) - running.total()
        shares = (
            f"{name} {it / 1e3:.2f} ({queued[name] / 1e3:.2f})"
            for name, it in running.most_common(8)
        )
        rows.append([busiest.name, ", ".join(shares)])
    table(["Machine", "Cores by the threads' name (and their time in line for one)"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("results", type=Path)
    add("--start-at", type=int, required=True, help="the Unix second at which the load began")
    add(
        "--seconds",
        type=int,
        help="how long to count machines and blocks; by default, all the load",
    )
    args = parser.parse_args()
    reports = [json.loads(it.read_text()) for it in sorted(args.results.glob("*/report.json"))]
    if not reports and not args.seconds:
        parser.error("no generator made a report, so give --seconds")
    end = args.start_at + (args.seconds or sum(it["durationS"] for it in reports[0]["phases"]))
    if reports:
        print_requests(reports)
    print_phases(read_finishes(args.results, args.start_at, end))
    print_machines(read_machines(args.results, args.start_at, end))


if __name__ == "__main__":
    main()
