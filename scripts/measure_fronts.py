"""Measures what front nodes hold and serve, for docs/deployment.md#front-nodes.

Build with `cargo build --release --workspace --bin kestrel --example load_front`. Then run one of:

    python3 scripts/measure_fronts.py waiting --fronts 10 --connections 10000
    python3 scripts/measure_fronts.py scaling --fronts 4 --connections 1000

`scaling` gives each front one of the first cores to itself, so it needs many more than that.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Node = dict[str, Any]
SMALL = "--ledgers 3 --logs 3 --confirmers 1 --verifiers 1 --reference-participants 0"
LEAN = "--past-state false --wallet-index false --provers-per-block 1 --provers 10"


@contextmanager
def devnet(args: argparse.Namespace, wallets: int) -> Iterator[list[Node]]:
    """Gives its fronts."""
    with tempfile.TemporaryDirectory() as folder:
        flags = f"{SMALL} {LEAN} --fronts {args.fronts} --wallets {wallets} --base-port {args.port}"
        line = [args.build / "kestrel", "devnet", "--dir", folder, *flags.split()]
        with subprocess.Popen(line, stdout=subprocess.DEVNULL) as process:
            try:
                while not (file := Path(folder, "cluster.json")).exists():
                    if process.poll() is not None:
                        raise SystemExit("the devnet did not start")
                    time.sleep(0.2)
                nodes = json.loads(file.read_text())["nodes"]
                yield [node for node in nodes if node["role"] == "front"]
            finally:
                process.terminate()


def load(
    args: argparse.Namespace, fronts: list[Node], first: int, mode: str
) -> list[subprocess.Popen[bytes]]:
    def start(index: int, front: Node) -> subprocess.Popen[bytes]:
        numbers = map(str, (first + index * args.connections, args.connections))
        line = [args.build / "examples/load_front", front["url"].split("/")[2], *numbers, mode]
        return subprocess.Popen(line, stdout=subprocess.PIPE)

    return [start(index, front) for index, front in enumerate(fronts)]


def counts(loads: list[subprocess.Popen[bytes]]) -> tuple[int, int, int]:
    """What was served, what failed, and in how many seconds."""
    all_ = [json.loads(process.communicate()[0]) for process in loads]
    return sum(it["served"] for it in all_), sum(it["failed"] for it in all_), all_[0]["seconds"]


def held(fronts: list[Node]) -> tuple[int, int]:
    """Their descriptors, and their resident memory in KiB."""
    folders = [Path(f"/proc/{front['pid']}") for front in fronts]
    pages = sum(int((folder / "statm").read_text().split()[1]) for folder in folders)
    descriptors = sum(len(list((folder / "fd").iterdir())) for folder in folders)
    return descriptors, pages * os.sysconf("SC_PAGE_SIZE") // 1024


def waiting(args: argparse.Namespace) -> None:
    with devnet(args, args.fronts * args.connections) as fronts:
        idle = most = held(fronts)
        loads = load(args, fronts, 0, "wait")
        while any(process.poll() is None for process in loads):
            most = max(most, held(fronts))
            time.sleep(0.5)
        (paid, failed, _), connections = counts(loads), most[0] - idle[0]
        each_kib = (most[1] - idle[1]) / connections
        print(f"{connections} connections at once; {paid} paid and {failed} did not")
        print(f"{idle[1] // 1024} MiB idle, {most[1] // 1024} then: {each_kib:.1f} KiB each")


def scaling(args: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    # Two neighbours may be the threads of one core, so each front's neighbour stays idle.
    os.sched_setaffinity(0, cores[2 * args.fronts :])
    with devnet(args, (args.fronts + 1) * args.connections) as fronts:
        for front, core in zip(fronts, cores[::2], strict=False):
            pin = ["taskset", "--all-tasks", "--cpu-list", "--pid", str(core), str(front["pid"])]
            subprocess.run(pin, check=True, stdout=subprocess.DEVNULL)
        for used, first in ((fronts[:1], 0), (fronts, args.connections)):
            served, failed, seconds = counts(load(args, used, first, "loop"))
            print(f"{len(used)} fronts: {served // seconds} calls a second, and {failed} failed")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["waiting", "scaling"])
    parser.add_argument("--fronts", type=int, required=True)
    parser.add_argument("--connections", type=int, required=True, help="to each front")
    parser.add_argument("--build", type=Path, default=Path("target/release"))
    parser.add_argument("--port", type=int, default=0, help="the devnet's base port")
    arguments = parser.parse_args()
    {"waiting": waiting, "scaling": scaling}[arguments.measure](arguments)
