"""Records what one machine of a test cluster does, as JSON lines, until it is stopped.

    python3 scripts/hosts/watch.py >watch.jsonl

Each line has the kernel's counters for the machine, and for every thread name of each Kestrel or
SeaweedFS process. `where_time_goes.py` reads the lines.
"""

import argparse
import json
import os
import time
import tomllib
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


def machine() -> dict[str, float]:
    """Seconds by the state of the cores, seconds of waiting for a disk, and bytes moved."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    seconds = (int(it) / os.sysconf("SC_CLK_TCK") for it in ticks)
    counters = defaultdict(float, zip(CPU_STATES, seconds, strict=True))
    for disk in Path("/sys/block").glob("*/device"):
        fields = (disk.parent / "stat").read_text().split()
        counters["written"] += SECTOR_BYTES * int(fields[6])
        counters["disk_busy"] += int(fields[9]) / 1e3
    for link in Path("/sys/class/net").glob("*/device"):
        counters["sent"] += int((link.parent / "statistics/tx_bytes").read_text())
    return counters


def threads(process: Path) -> dict[str, list[int]]:
    """For each name: the ms on a core, the ms in line for one, and how many threads have it."""
    by_name: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    for task in process.glob("task/*"):
        with suppress(OSError):
            running, queued, _ = map(int, (task / "schedstat").read_text().split())
            sums = by_name[(task / "comm").read_text().rstrip("0123456789-\n")]
            for at, value in enumerate((running // 10**6, queued // 10**6, 1)):
                sums[at] += value
    return by_name


def metrics(config: Path) -> dict[str, float]:
    """A node's metrics, without its histograms' buckets and quantiles."""
    url = f"http://{tomllib.loads(config.read_text())['ops_listen']}/metrics"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=1) as reply:
        lines = reply.read().decode().splitlines()
    pairs = (it.rsplit(" ", 1) for it in lines if it.startswith("kestrel_"))
    return {name: float(it) for name, it in pairs if 'le="' not in name and "quantile" not in name}


def processes(folder: Path) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            program, command, *rest = (process / "cmdline").read_text().rstrip("\0").split("\0")
            if not Path(program).name.startswith(("kestrel", "weed")):
                continue
            paths = [(process / "cwd").resolve() / it for it in (".", *rest)]
            if not any(it.is_relative_to(folder) for it in paths):
                continue
            config = paths[-1] if command == "node" else None
            fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
            entry = found[config.parent.name if config else command] = {
                "cpu": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                "resident": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
                "threads": threads(process),
            }
            if config:
                entry["metrics"] = metrics(config)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--every", type=float, default=5, help="seconds between lines")
    parser.add_argument(
        "--under", type=Path, default=Path("/"), help="watch only processes that use this folder"
    )
    args = parser.parse_args()
    while True:
        line = {"at": time.time(), "cores": os.cpu_count(), "machine": machine()}
        print(json.dumps({**line, "processes": processes(args.under)}), flush=True)
        time.sleep(args.every - time.time() % args.every)


if __name__ == "__main__":
    main()
