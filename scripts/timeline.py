"""Records, second by second, what a cluster on this machine and the machine itself are doing."""

import os
import re
import threading
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

SECTOR_BYTES = 512
# A second is troubled if a send is shed, or if either queue is as long as the gate lets it stand.
LATE_APPEND_MS = 200
LATE_EXECUTION_MS = 500
BUCKET = re.compile(r'(\w+)_bucket\{le="([^"]+)"\}')
COLUMNS = """\
s: since the load began. log: thousands of records appended. shed, copy: sends that were answered
`overloaded` and `already_known`. In ms: the mean append (app), the rpc nodes' lag in executing
(lag), the log's mean check of signatures (chk), and the buckets of its longest sync (sync) and of
the ledger's longest applying (apply). Cores that were idle, in the kernel, and taken
by the host. MB written to the disk, of which followers' checkpoints (ckpt) and the archive (arch),
and MB discarded. A send is shed because appends are late, or else because execution lags."""
HEADER = "s log shed copy app lag chk sync apply idle kern steal disk ckpt arch trim"
SUMMED = ("shed", "copy", "steal", "disk", "ckpt", "arch", "trim")
# Counters and gauges, by role and name. The machine's have the role "".
Reading = dict[tuple[str, str], list[float]]
Row = dict[str, float]


def machine() -> dict[str, float]:
    ticks = (
        int(it) / os.sysconf("SC_CLK_TCK") for it in Path("/proc/stat").read_text().split()[1:9]
    )
    _, _, system, idle, iowait, irq, softirq, steal = ticks
    disks = [(it.parent / "stat").read_text().split() for it in Path("/sys/block").glob("*/device")]
    return {
        "at": time.monotonic(),
        "idle": idle + iowait,
        "kern": system + irq + softirq,
        "steal": steal,
        "disk": sum(int(it[6]) for it in disks) * SECTOR_BYTES / 1e6,
        "trim": sum(int(it[13]) for it in disks) * SECTOR_BYTES / 1e6,
    }


class Timeline:
    """Reads every replica's and follower's metrics once a second, until it is stopped."""

    def __init__(self, chain: Path) -> None:
        configs = (tomllib.loads(it.read_text()) for it in chain.glob("nodes/*/config.toml"))
        self.nodes = [(it["role"], it["ops_listen"]) for it in configs if it["role"] != "prover"]
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.last: dict[str, dict[str, float]] = defaultdict(dict)
        self.rows: list[Row] = []
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.record)
        self.thread.start()

    def stop(self) -> None:
        self.stopped.set()
        self.thread.join()

    def read(self) -> Reading:
        """A node that does not answer keeps its last values."""
        reading: Reading = defaultdict(list, {("", name): [it] for name, it in machine().items()})
        for role, address in self.nodes:
            with (
                suppress(OSError),
                self.opener.open(f"http://{address}/metrics", timeout=2) as reply,
            ):
                lines = reply.read().decode().splitlines()
                pairs = (it[8:].rsplit(" ", 1) for it in lines if it.startswith("kestrel_"))
                self.last[address] = {name: float(value) for name, value in pairs}
            for name, value in self.last[address].items():
                reading[role, name].append(value)
        return reading

    def record(self) -> None:
        before = self.read()
        start = before["", "at"][0]
        while not self.stopped.wait(1 - (time.monotonic() - start) % 1):
            after = self.read()
            self.rows.append({"s": after["", "at"][0] - start, **row(before, after)})
            before = after

    def table(self) -> str:
        return "\n".join([COLUMNS, HEADER, *map(line, self.rows)]) + "\n"

    def troubles(self, most_rows: int) -> str:
        """The median second, and how each troubled spell began."""
        is_bad = [
            it["shed"] > 0 or it["app"] > LATE_APPEND_MS or it["lag"] > LATE_EXECUTION_MS
            for it in self.rows
        ]
        starts = [at for at, it in enumerate(is_bad) if it and not any(is_bad[max(at - 3, 0) : at])]
        shown = sorted({at + by for at in starts for by in (-1, 0, 1)} & {*range(len(self.rows))})
        median = {
            it: sorted(row[it] for row in self.rows)[len(is_bad) // 2] for it in HEADER.split()
        }
        totals = ", ".join(f"{it} {sum(row[it] for row in self.rows):.0f}" for it in SUMMED)
        return "\n".join(
            [
                f"{sum(is_bad)} troubled seconds in {len(starts)} spells. In all: {totals}",
                HEADER,
                "median " + line(median).split(" ", 1)[1],
                *(line(self.rows[at]) for at in shown[:most_rows]),
            ]
        )


def row(before: Reading, after: Reading) -> Row:
    grown = Counter({key: sum(it) - sum(before.get(key, [])) for key, it in after.items()})

    def total(prefix: str) -> float:
        return sum(it for (_, name), it in grown.items() if name.startswith(prefix))

    def longest(role: str, histogram: str) -> float:
        buckets = ((BUCKET.fullmatch(name), it) for (of, name), it in grown.items() if of == role)
        counts = {float(at[2]): it for at, it in buckets if at and at[1] == histogram}
        all_counted = (bound for bound, it in counts.items() if it == max(counts.values()))
        return 1e3 * min(all_counted, default=0)

    def mean(role: str, histogram: str) -> float:
        return 1e3 * grown[role, f"{histogram}_sum"] / max(grown[role, f"{histogram}_count"], 1)

    records = [max(it.get(("log", "log_records_total"), [0])) for it in (before, after)]
    return {
        "log": (records[1] - records[0]) / 1e3,
        "shed": total('rpc_sends_failed_total{reason="overloaded"'),
        "copy": total('rpc_sends_failed_total{reason="already_known"'),
        "app": mean("rpc", "rpc_append_seconds"),
        "lag": 1e3 * max(after.get(("rpc", "rpc_lag_seconds"), [0])),
        "chk": mean("log", "log_append_check_seconds"),
        "sync": longest("log", "raft_sync_seconds"),
        "apply": longest("ledger", "raft_apply_seconds"),
        "ckpt": total("checkpoint_bytes_total") / 1e6,
        "arch": total("archive_stored_bytes_total") / 1e6,
        **{name: grown["", name] / grown["", "at"] for name in ("idle", "kern", "steal")},
        **{name: grown["", name] for name in ("disk", "trim")},
    }


def line(row: Row) -> str:
    return " ".join(f"{row[name]:.0f}" for name in HEADER.split())
