"""Plays the stock wallets' workloads side by side, each on cores of its own, and sums each up.

    python3 scripts/measure_stock.py reads tls overload stall
    python3 scripts/measure_stock.py --nodes old/kestrel --scale 0.5 full-front full-chain

A name stands for workloads/stock-NAME.toml. The script needs Linux, and about eight cores for each.
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SMALL = "--rpcs 1 --verifiers 1 --ledgers 1 --logs 1 --builders 1"
WITH_FRONT = {"reads", "tls", "full-front", "full-rpc"}


def summary(name: str, report: dict[str, Any]) -> Iterator[str]:
    paid = max(report["finalized"], 1)
    cpu = report["cpuSecondsByRole"]
    roles = (role for role in ("front", "rpc", "generator") if role in cpu)
    costs = ", ".join(f"{role} {1e6 * cpu[role] / paid:.0f}" for role in roles)
    broken = sorted({violation["promise"] for violation in report["violations"]})
    broken += [key for key in ("invalid", "late") if report.get(key)]
    yield (
        f"{name}: {costs} µs; {report['notAccepted']} of {report['offered']} turned away, "
        f"{report['open']} open, broken {broken}, {report['wallets']['mostBytes']} bytes at most"
    )
    for phase in report["phases"]:
        yield (
            f" {phase['offeredPerS']:.0f}/s: final {phase['finalizedPerS']:.0f}, "
            f"p99 {phase['p99S']:.1f}, max {phase['maxS']:.1f}, "
            f"told {phase['refusals']['unexplained']['p99S']:.1f}"
        )


def play(args: argparse.Namespace, name: str, cores: list[int]) -> str:
    text = Path(__file__).parents[1].joinpath(f"workloads/stock-{name}.toml").read_text()
    rate = r"(?<=tx_per_s = )[\d_]+"
    text = re.sub(rate, lambda found: str(int(found[0]) * args.scale), text)
    with tempfile.TemporaryDirectory() as folder:
        workload, report = Path(folder, "workload.toml"), Path(folder, "report.json")
        workload.write_text(f"seed = {random.randrange(1 << 31)}\n{text}")
        line = ["taskset", "-c", ",".join(map(str, cores)), args.kestrel, "bench", workload]
        line += ["--binary", args.nodes or args.kestrel, "--json", report, *SMALL.split()]
        line += ["--base-port", str(args.port + 400 * cores[0])]
        line += ["--dir", Path(folder, "chain"), "--fronts", str(int(name in WITH_FRONT))]
        ended = subprocess.run(line, capture_output=True, text=True, check=False)
        if not report.exists():
            return f"{name} gave no report: {ended.stderr[-300:]}"
        return "\n".join(summary(name, json.loads(report.read_text())))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+")
    parser.add_argument("--kestrel", type=Path, default=Path("target/release/kestrel"))
    parser.add_argument("--nodes", type=Path, help="the nodes' binary, if it is another")
    parser.add_argument("--scale", type=float, default=1, help="multiplies every rate")
    parser.add_argument("--port", type=int, default=9000, help="each core adds 400")
    arguments = parser.parse_args()
    own = sorted(os.sched_getaffinity(0))
    each = len(own) // len(arguments.names)
    shares = [own[first : first + each] for first in range(0, len(own), each)]
    with ThreadPoolExecutor(len(arguments.names)) as pool:
        for lines in pool.map(lambda *it: play(arguments, *it), arguments.names, shares):
            print(lines)
