"""Plays each outage against nodes that have little CPU to spare, and says whether the chain recovers.

    python3 scripts/sweep_outages.py --out sweep --jobs 16
    python3 scripts/sweep_outages.py --out sweep --held verifier --away prover --seconds 20

Each cell of the table has a devnet of its own, with one node of each role. The script measures the
CPU that the held role needs, and from then on stops its process whenever it has had 1.5 times that.
`kestrel bench` plays the load and the outage, and checks the promises.

A cell holds if, from 60 s after the outage, new payments are made at 95% of their earlier rate, their
p99 wait is within a block interval of what it was, and the backlog is gone or shrinking.
A miss on cores that were nearly all busy may be the machine's fault, so play it again with fewer jobs.
Cells whose result is in --out are not played again. The script needs Linux.
"""

import argparse
import itertools
import json
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from highest_rate import family

WORKLOADS = Path(__file__).resolve().parent.parent / "workloads" / "outages"
ROLES = ["ledger", "log", "builder", "verifier", "rpc"]
ACTIONS = {
    "prover": "kill",
    "builder": "kill",
    "verifier": "kill",
    "rpc": "kill",
    "ledger": "pause",
    "log": "pause",
}
DEVNET = "--ledgers 1 --logs 1 --builders 1 --verifiers 1 --rpcs 1 --provers 4"
SYSTEM = "[system]\nconfirmers = 1\nproof_s = [5, 5]\n"
DEADLINES = "settle_within_s = 20\n"
BLOCK_INTERVAL_S = 2
PORTS = 250
CORES = 2
# The run is cut into phases of this length. The first warms up, the second measures the CPU, the
# third gives the usual wait under the quota, and the fourth lets those payments end.
PHASE_S = 10
USUAL_PHASE = 2
OUTAGE_AT_S = 4 * PHASE_S
RECOVER_WITHIN_S = 60
WATCH_S = RECOVER_WITHIN_S + 2 * PHASE_S
TICK_S = 0.01
# How much unused time a quota saves up.
BURST_S = 0.2
Result = dict[str, Any]


@dataclass(frozen=True)
class Cell:
    held: str
    away: str
    seconds: int
    deadlines: str
    wallets: str

    @property
    def name(self) -> str:
        return f"{self.held}-{self.away}-{self.seconds}-{self.deadlines}-{self.wallets}"

    @property
    def end_s(self) -> int:
        return OUTAGE_AT_S + self.seconds


class Quota:
    """Holds the process of one node, through restarts, to a share of a core."""

    def __init__(self, config: Path, bench: int) -> None:
        self.config, self.bench = config, bench
        self.pid = self.pidfd = -1
        self.share = float("inf")
        self.used = self.credit = self.stopped_s = 0.0
        self.is_stopped = False

    def find(self) -> None:
        for process in family(Path(f"/proc/{self.bench}")):
            if str(self.config) in (process / "cmdline").read_text():
                self.pid = int(process.name)
                self.pidfd = os.pidfd_open(self.pid)
                return

    def cpu_s(self) -> float:
        # Linux's ID for the CPU clock of a process, as clock_getcpuclockid gives it.
        return time.clock_gettime(~self.pid << 3 | 2)

    def tick(self, elapsed_s: float, is_away: bool) -> None:
        try:
            if self.pidfd < 0:
                if not is_away:
                    self.find()
                return
            used = self.cpu_s()
            earned = elapsed_s * self.share - (used - self.used)
            self.used = used
            is_free = is_away or self.share == float("inf")
            self.credit = 0 if is_free else min(BURST_S * self.share, self.credit + earned)
            self.stopped_s += elapsed_s * self.is_stopped
            if self.is_stopped != (self.credit < 0):
                self.is_stopped = self.credit < 0
                sign = signal.SIGSTOP if self.is_stopped else signal.SIGCONT
                signal.pidfd_send_signal(self.pidfd, sign)
        except OSError:
            self.forget()

    def forget(self) -> None:
        if self.pidfd >= 0:
            with suppress(OSError):
                signal.pidfd_send_signal(self.pidfd, signal.SIGCONT)
            os.close(self.pidfd)
        self.pidfd, self.used, self.credit, self.is_stopped = -1, 0, 0, False


def workload(cell: Cell, scale: float) -> str:
    base = (WORKLOADS / f"{cell.wallets}.toml").read_text()
    rate = round(tomllib.loads(base)["load"]["tx_per_s"] * scale)
    phase = f"[[phase]]\nduration_s = {PHASE_S}\ntx_per_s = {rate}\n"
    fault = (
        f'[[fault]]\nat_s = {OUTAGE_AT_S}\naction = "{ACTIONS[cell.away]}"\n'
        f'role = "{cell.away}"\npick = "all"\nfor_s = {cell.seconds}\n'
    )
    system = SYSTEM + DEADLINES * (cell.deadlines == "on")
    return base + system + phase * ((cell.end_s + WATCH_S) // PHASE_S) + fault


def busy_s(cores: list[int]) -> float:
    """The time that these cores spent on work of ordinary priority, or lost to their host."""
    rows = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    ticks = [[int(count) for count in rows[f"cpu{core}"].split()] for core in cores]
    return sum(it[0] + it[2] + it[5] + it[6] + it[7] for it in ticks) / os.sysconf("SC_CLK_TCK")


def hold(
    cell: Cell, quotas: dict[str, Quota], headroom: float, bench: subprocess.Popen[bytes]
) -> None:
    """Measures the held roles' CPU, and applies their quotas until the load has ended."""
    began = last = time.monotonic()
    measured_from: dict[str, float] = {}
    while last - began < cell.end_s + WATCH_S + PHASE_S and bench.poll() is None:
        time.sleep(TICK_S)
        now = time.monotonic()
        at_s, elapsed_s, last = now - began, now - last, now
        for role, quota in quotas.items():
            if at_s >= PHASE_S:
                measured_from.setdefault(role, quota.used)
            if at_s >= 2 * PHASE_S and quota.share == float("inf"):
                quota.share = headroom * (quota.used - measured_from[role]) / PHASE_S
            # The quota must not wake a process that the bench has paused.
            is_away = role == cell.away and OUTAGE_AT_S - 1 < at_s < cell.end_s
            quota.tick(elapsed_s, is_away)


def play(cell: Cell, args: argparse.Namespace, slot: int) -> Result:
    folder = args.out.resolve() / cell.name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    chain, file, report = folder / "chain", folder / "workload.toml", folder / "report.json"
    progress = folder / "bench.log"
    file.write_text(workload(cell, args.scale))
    ours = sorted(os.sched_getaffinity(0))
    cores = sorted({ours[(CORES * slot + it) % len(ours)] for it in range(CORES)})
    command = ["taskset", "-c", ",".join(map(str, cores)), args.kestrel, "bench", str(file)]
    command += [*DEVNET.split(), "--provers-per-block=1", f"--dir={chain}", f"--json={report}"]
    command += [
        f"--base-port={args.base_port + PORTS * slot}",
        f"--binary={args.binary or args.kestrel}",
    ]
    with ExitStack() as stack:
        stack.callback(clean, chain)
        log = stack.enter_context(progress.open("w"))
        bench = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(bench.kill)
        while "Playing" not in progress.read_text():
            if bench.poll() is not None:
                raise RuntimeError(f"see {progress}")
            time.sleep(0.05)
        quotas = {
            role: Quota(next(chain.glob(f"nodes/{role}-*/config.toml")), bench.pid)
            for role in (ROLES if cell.held == "all" else [cell.held])
        }
        began, busy = time.monotonic(), busy_s(cores)
        try:
            hold(cell, quotas, args.headroom, bench)
        finally:
            for quota in quotas.values():
                quota.forget()
        cores_busy = (busy_s(cores) - busy) / len(cores) / (time.monotonic() - began)
        bench.wait()
    return {
        **judge(cell, json.loads(report.read_text()), progress.read_text()),
        "shares": {role: round(it.share, 3) for role, it in quotas.items()},
        "stoppedS": {role: round(it.stopped_s) for role, it in quotas.items()},
        "coresBusy": cores_busy,
    }


def clean(chain: Path) -> None:
    """Keeps only the nodes' logs."""
    for log in chain.glob("nodes/*/node.log"):
        log.rename(chain.parent / f"{log.parent.name}.log")
    shutil.rmtree(chain, ignore_errors=True)


def judge(cell: Cell, report: dict[str, Any], progress: str) -> Result:
    def paid(phase: dict[str, Any]) -> float:
        return float(phase["finalized"] / max(1, phase["offered"]))

    def is_usual(phase: dict[str, Any]) -> bool:
        is_paid = paid(phase) >= 0.95 * paid(usual)
        return is_paid and phase["p99S"] <= usual["p99S"] + BLOCK_INTERVAL_S

    usual, after = report["phases"][USUAL_PHASE], report["phases"][cell.end_s // PHASE_S :]
    usual_at_the_end = len(list(itertools.takewhile(is_usual, reversed(after))))
    back_after_s = (len(after) - usual_at_the_end) * PHASE_S if usual_at_the_end else None
    lines = re.findall(r"(\d+) s .* open (\d+)", progress)
    backlog = {round(int(at_s) / PHASE_S) * PHASE_S: int(count) for at_s, count in lines}
    first, last = (backlog.get(cell.end_s + it, 0) for it in (RECOVER_WITHIN_S - PHASE_S, WATCH_S))
    is_draining = last < first or last <= usual["offeredPerS"] * (usual["p99S"] + BLOCK_INTERVAL_S)
    judged = after[RECOVER_WITHIN_S // PHASE_S :]
    problems = [*sorted({it["promise"] for it in report["violations"]}), *report["invalid"]]
    if report.get("late"):
        problems.append(f"{report['late']} ended only after the drain")
    return {
        "holds": all(map(is_usual, judged)) and is_draining and not problems,
        "backAfterS": back_after_s,
        "paid": min(map(paid, judged)) / max(paid(usual), 0.01),
        "p99S": max(it["p99S"] for it in judged),
        "usualP99S": usual["p99S"],
        "backlog": [first, last],
        "problems": problems,
    }


def row(cell: Cell, result: Result) -> str:
    columns = [cell.held, cell.away, f"{cell.seconds} s", cell.deadlines, cell.wallets]
    back, (first, last) = result["backAfterS"], result["backlog"]
    columns += [
        "holds" if result["holds"] else " ".join(["MISS", *result["problems"]]),
        "not yet" if back is None else f"{back} s",
        f"{result['paid']:.0%}",
        f"{result['p99S']:.1f} s ({result['usualP99S']:.1f})",
        f"{first:,} to {last:,}",
        f"{result['coresBusy']:.0%}",
    ]
    return f"| {' | '.join(columns)} |"


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--kestrel", default="target/release/kestrel")
    parser.add_argument("--binary", help="start the nodes from this one, as to compare releases")
    parser.add_argument("--out", type=Path, required=True, help="the folder for reports and logs")
    parser.add_argument("--held", nargs="+", choices=[*ROLES, "all"], default=ROLES)
    parser.add_argument("--away", nargs="+", choices=ACTIONS, default=list(ACTIONS))
    parser.add_argument("--seconds", nargs="+", type=int, default=[20, 90])
    parser.add_argument("--deadlines", nargs="+", choices=["on", "off"], default=["on", "off"])
    parser.add_argument(
        "--wallets", nargs="+", choices=["stock", "busy"], default=["stock", "busy"]
    )
    parser.add_argument("--headroom", type=float, default=1.5, help="the quota, over the need")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the workloads' rates")
    parser.add_argument("--jobs", type=int, default=1, help=f"cells at once, on {CORES} cores each")
    parser.add_argument("--base-port", type=int, default=19000, help=f"each job takes {PORTS}")
    parser.add_argument("--share", default="1/1", help="K/N plays every Nth cell, from the Kth")
    args = parser.parse_args()
    part, parts = map(int, args.share.split("/"))
    if any(it <= 0 or it % PHASE_S for it in args.seconds):
        parser.error(f"--seconds takes multiples of {PHASE_S}")
    slots: queue.Queue[int] = queue.Queue()
    for slot in range(args.jobs):
        slots.put(slot)

    def holds(cell: Cell) -> bool:
        saved = args.out / cell.name / "result.json"
        slot = slots.get()
        try:
            if not saved.exists():
                saved.write_text(json.dumps(play(cell, args, slot)))
        except (OSError, RuntimeError) as error:
            print(f"{cell.name} could not be played: {error}", file=sys.stderr, flush=True)
            return False
        finally:
            slots.put(slot)
        result = json.loads(saved.read_text())
        print(row(cell, result), flush=True)
        return bool(result["holds"])

    heads = "Held|Away|For|Deadlines|Wallets|Verdict|Back after|Paid|p99 (usual)|Backlog|Cores busy"
    print(f"| {heads.replace('|', ' | ')} |\n|{' --- |' * len(heads.split('|'))}", flush=True)
    axes = (args.held, args.away, args.seconds, args.deadlines, args.wallets)
    cells = [Cell(*it) for it in itertools.product(*axes)][part - 1 :: parts]
    with ThreadPoolExecutor(args.jobs) as pool:
        verdicts = list(pool.map(holds, cells))
    print(f"\n{sum(verdicts)} of {len(verdicts)} cells hold.")
    return int(not all(verdicts))


if __name__ == "__main__":
    sys.exit(main())
