"""Plays steps of rising load on one machine, and says which were held and where the CPU went.

    python3 scripts/highest_rate.py 50000 70000 90000
    python3 scripts/highest_rate.py --kestrel old/kestrel --seconds 300 40000
    python3 scripts/highest_rate.py --transfers --anvil anvil 10000 20000 30000

A step is held if nobody is turned away, and the p99 wait of its worst 10 s is within a second of
the floor. Its last 17 s become final under the next step's load, so confirm a rate by itself.
The script reads /proc, so it needs Linux, and works with any release's binary.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from timeline import Timeline

BLOCK_INTERVAL_S = 2
SLACK_S = 1
TROUBLED_ROWS = 24
REFERENCE_MIX = "[population]\nwallets = {wallets}\n[load]\nedits_per_s = {edits}\n"
TRANSFERS = (
    "[population]\nallocations = 0\n[load]\n"
    "leg_share = 0\nerc20_share = 0\nsender_zipf = 0\npolls_per_s = 0\nedits_per_s = 0\n"
)
ANVIL_FLAGS = (
    f"--block-time {BLOCK_INTERVAL_S} --gas-limit 100000000000 --order fifo --prune-history "
    "--transaction-block-keeper 4 --silent"
)
# Milliseconds of CPU by role and thread name. A role's total, with its ended threads, has no name.
Spent = Counter[tuple[str, str]]


def workload(args: argparse.Namespace) -> str:
    mix = TRANSFERS if args.transfers else REFERENCE_MIX.format(**vars(args))
    steps = (f"[[phase]]\nduration_s = {args.seconds}\ntx_per_s = {rate}\n" for rate in args.rates)
    system = f"[system]\nconfirmers = {args.confirmers}\n"
    # Once anvil has fallen behind it may never catch up.
    drain_s = 10 if args.anvil else 120
    return f"seed = {args.seed}\ndrain_s = {drain_s}\n{system}{mix}{''.join(steps)}"


def family(process: Path) -> Iterator[Path]:
    yield process
    for children in process.glob("task/*/children"):
        with suppress(OSError):
            for child in children.read_text().split():
                yield from family(Path("/proc", child))


def cpu_seconds(task: Path) -> float:
    user, system = (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def spent(bench: int) -> Spent:
    ms: Spent = Counter()
    for process in family(Path("/proc", str(bench))):
        with suppress(OSError, ValueError):
            _, command, *rest = (process / "cmdline").read_text().rstrip("\0").split("\0")
            role = Path(rest[-1]).parent.name.split("-")[0] if command == "node" else command
            ms[role, ""] += round(1e3 * cpu_seconds(process))
            for task in process.glob("task/*"):
                with suppress(OSError):
                    name = (task / "comm").read_text().rstrip("0123456789-\n")
                    ms[role, name] += round(1e3 * cpu_seconds(task))
    return ms


def play(command: list[str], chain: Path, steps: int, seconds: int) -> tuple[list[Spent], Timeline]:
    """Runs the bench, and returns what each step spent, and what happened in each second."""
    playing = threading.Event()
    with subprocess.Popen(command, stdout=sys.stderr, stderr=subprocess.PIPE, text=True) as bench:

        def echo() -> None:
            for line in bench.stderr or []:
                print(time.strftime("%X"), line, end="", file=sys.stderr)
                if line.startswith("Playing for"):
                    playing.set()
            playing.set()

        echoing = threading.Thread(target=echo)
        echoing.start()
        playing.wait()
        start, readings, timeline = time.monotonic(), [spent(bench.pid)], Timeline(chain)
        for step in range(1, steps + 1):
            echoing.join(start + step * seconds - time.monotonic())
            readings.append(spent(bench.pid))
        timeline.stop()
        echoing.join()
    return [readings[step + 1] - readings[step] for step in range(steps)], timeline


@contextmanager
def target(args: argparse.Namespace, folder: Path) -> Iterator[list[str]]:
    """Gives the bench's flags for the node under test."""
    if not args.anvil:
        archive = (folder / "archive").as_uri()
        yield ["--dir", str(folder / "chain"), "--archive", archive, *args.cluster.split()]
        return
    with socket.create_server(("127.0.0.1", args.anvil_port)) as free:
        port = free.getsockname()[1]
    with subprocess.Popen([args.anvil, "--port", str(port), *ANVIL_FLAGS.split()]) as anvil:
        try:
            yield ["--ethereum", f"http://127.0.0.1:{port}"]
        finally:
            anvil.kill()


def verdict(rate: int, step: dict[str, Any], floor_s: float) -> str:
    over_s = step["worstWindowP99S"] - floor_s
    failed = step["notAccepted"] + step["unexplainedRefusals"] + step["open"]
    is_held = over_s <= SLACK_S and failed == 0
    wait = f"{step['open']} never final" if step["open"] else f"{over_s:+.2f} s"
    return (
        f"{rate}/s {'held' if is_held else 'NOT held'}: {wait}, "
        f"committed {step['committedPerS']:.0f}/s, turned away {step['notAccepted']}, "
        f"unexplained {step['unexplainedRefusals']}, accepted in {1e3 * step['acceptP99S']:.0f} ms"
    )


def roles(step: dict[str, Any], ms: Spent) -> str:
    totals = {role: it for (role, name), it in ms.most_common() if not name}
    each = (f"{role} {1e3 * it / step['offered']:.1f}" for role, it in totals.items())
    cores = sum(totals.values()) / 1e3 / step["durationS"]
    return f"  {cores:.1f} cores; µs a send: {', '.join(each)}"


def threads(offered: int, ms: Spent) -> str:
    by_role: dict[str, list[str]] = {}
    for (role, name), it in ms.most_common():
        if name and 1e3 * it >= offered:
            by_role.setdefault(role, []).append(f"{name} {1e3 * it / offered:.1f}")
    return "\n".join(f"  {role}: {', '.join(names)}" for role, names in by_role.items())


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("rates", type=int, nargs="+", help="transactions a second in each step")
    add("--seconds", type=int, default=30, help="the length of a step")
    add("--kestrel", default="target/release/kestrel")
    add("--seed", type=int, default=1)
    add("--confirmers", type=int, default=3)
    add("--wallets", type=int, default=4_000_000, help="in the reference mix")
    add("--edits", type=int, default=12_000, help="a second, in the reference mix")
    add("--transfers", action="store_true", help="play native transfers from 400,000 wallets")
    add("--cluster", default="--verifiers 1", help="the bench's flags for its cluster")
    add("--anvil", metavar="PROGRAM", help="play the transfers at anvil instead")
    add("--anvil-port", type=int, default=0)
    add("--json", type=Path, help="keep the bench's report")
    add("--timeline", type=Path, help="keep a row for each second, with a key to its columns")
    return parser.parse_args()


def main() -> None:
    args = arguments()
    with tempfile.TemporaryDirectory() as name, target(args, Path(name)) as flags:
        file, saved = Path(name, "steps.toml"), args.json or Path(name, "report.json")
        file.write_text(workload(args))
        saved.unlink(missing_ok=True)
        command = [args.kestrel, "bench", str(file), "--json", str(saved), *flags]
        costs, timeline = play(command, Path(name, "chain"), len(args.rates), args.seconds)
        if args.timeline:
            args.timeline.write_text(timeline.table())
        if not saved.exists():
            sys.exit("The bench made no report.")
        report = json.loads(saved.read_text())
    floor_s = BLOCK_INTERVAL_S if args.anvil else report["floorS"]
    for rate, step, ms in zip(args.rates, report["phases"], costs, strict=True):
        print(verdict(rate, step, floor_s))
        if not args.anvil:
            print(roles(step, ms))
    if args.anvil:
        return
    print(threads(report["phases"][-1]["offered"], costs[-1]))
    memory = report["peakRssMibByRole"]
    print("Peak MiB:", ", ".join(f"{role} {mib:.0f}" for role, mib in memory.items()))
    if pss := report.get("peakPssMibByRole"):
        print("PSS:", ", ".join(f"{role} {mib:.0f}" for role, mib in pss.items()))
    print("Stages' p99:", *(f"{stage['p99S']:.2f}" for stage in report["waitBreakdown"]))
    print(timeline.troubles(TROUBLED_ROWS))
    if report["violations"] or report["invalid"]:
        sys.exit(f"No step counts: {(report['violations'] + report['invalid'])[0]}")
    if report.get("late"):
        sys.exit(f"No step counts: {report['late']} ended only after the drain")


if __name__ == "__main__":
    main()
