"""Times each form of a day's statement, from the disk and then from the archive, and shows the most
memory that it took. An argument changes the count of entries. It needs an optimised build."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import devnet
import requests
from house import PROGRAM, Commands
from rounding import SMALL

BATCH = 1_000
FORMS = ("csv", "camt.053", "camt.054")
DAY = "2024-02-28"


def fill(net: devnet.Devnet, count: int) -> None:
    headers = {"Authorization": f"Bearer {net.cluster['banks'][0]['token']}"}
    terms = {"recipient": "bank-02", "amount": hex(10**16), "reference": "Rechnung 1042 <Müller>"}
    call = {"jsonrpc": "2.0", "method": "harrowgate_transfer"}
    for first in range(0, count, BATCH):
        waiting = list(range(first, min(first + BATCH, count)))
        while waiting:
            body: Any = [
                call | {"id": n, "params": [terms | {"commandId": str(n)}]} for n in waiting
            ]
            replies = requests.post(net.cluster["ledger"][0], json=body, headers=headers).json()
            waiting = [reply["id"] for reply in replies if "result" not in reply]


def resident_mib(pid: int) -> int:
    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGESIZE") >> 20


def time_statement(net: devnet.Devnet, form: str) -> None:
    [ledger] = [node["pid"] for node in net.cluster["nodes"] if node["role"] == "ledger"]
    command = [PROGRAM, "bank", "--cluster", str(net.folder), "--as", "bank-02", "statement"]
    command += ["--day", DAY, "--format", form]
    start, before, size, lines = time.monotonic(), resident_mib(ledger), 0, 0
    most = [0, before]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        while process.stdout and (chunk := process.stdout.read(1 << 20)):
            size, lines = size + len(chunk), lines + chunk.count(b"\n")
            most = [max(old, resident_mib(pid)) for old, pid in zip(most, (process.pid, ledger))]
    print(
        f"{form}: exit code {process.returncode}, {lines} lines, {size >> 20} MiB in"
        f" {time.monotonic() - start:.1f} s. The command took {most[0]} MiB, and the replica went"
        f" from {before} to {most[1]} MiB.",
        flush=True,
    )


def segments_mib(net: devnet.Devnet) -> int:
    [data] = [node["dataDir"] for node in net.cluster["nodes"] if node["role"] == "ledger"]
    # It fails if a file goes while it counts.
    command = ["du", "-mc", *map(str, Path(data).rglob("segments"))]
    usage = subprocess.run(command, capture_output=True, check=False)
    return int(usage.stdout.split()[-2])


def main(folder: Path, count: int) -> None:
    with devnet.start(folder, SMALL.split()) as net:
        fill(net, count)
        Commands(folder).run(f"operator close-day {DAY}")
        print(f"From {segments_mib(net)} MiB on the disk:")
        for form in FORMS:
            time_statement(net, form)
    (folder / "cluster.json").unlink(missing_ok=True)
    with devnet.start(folder, ["--retain", "30s"]) as net:
        devnet.wait_for("the day to leave the disk", lambda: segments_mib(net) <= 2)
        print("From the archive:")
        for form in FORMS:
            time_statement(net, form)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as home:
        main(Path(home, "net"), int(sys.argv[1]) if sys.argv[1:] else 1_000_000)
