"""Times receipts, and searches for unknown hashes, in blocks that an rpc node has dropped.

Usage: python3 scripts/time_old_receipts.py CLUSTER_JSON

The hashes come from the second rpc node, so that the first has none of their pages in its cache.
"""

import json
import random
import re
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

SAMPLES = 1000
BLOCKS = 100


def call(url: str, method: str, *params: object) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    request = urllib.request.Request(url, body, {"content-type": "application/json"})
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)["result"]


def metric(node: dict[str, str], name: str) -> float:
    with urllib.request.urlopen(f"{node['ops']}/metrics") as reply:
        found = re.search(rf"^{name}\S* (\S+)", reply.read().decode(), re.MULTILINE)
    return float(found[1]) if found else 0


def report(name: str, node: dict[str, str], hashes: list[str], exists: bool) -> None:
    reads, times = metric(node, "kestrel_rpc_archive_reads_total"), []
    for tx in hashes:
        began = time.perf_counter()
        receipt = call(node["url"], "eth_getTransactionReceipt", tx)
        times.append(1e3 * (time.perf_counter() - began))
        if (receipt and receipt["transactionHash"]) != (tx if exists else None):
            sys.exit(f"wrong receipt for {tx}: {receipt}")
    reads = (metric(node, "kestrel_rpc_archive_reads_total") - reads) / len(times)
    times.sort()
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    print(f"{name}: p50 {p50:.1f} ms, p99 {p99:.1f} ms, {reads:.1f} reads of the archive each")


def main() -> None:
    nodes = json.loads(Path(sys.argv[1]).read_text())["nodes"]
    timed, other = [node for node in nodes if node["role"] == "rpc"][:2]
    dropped = int(metric(timed, "kestrel_rpc_history_dropped_blocks"))
    hashes: list[str] = []
    for number in random.sample(range(dropped), min(dropped, BLOCKS)):
        hashes += call(other["url"], "eth_getBlockByNumber", hex(number), False)["transactions"]
    if len(hashes) < SAMPLES:
        sys.exit("the node has dropped too few transactions")
    print(f"{dropped} blocks dropped, {metric(timed, 'kestrel_rpc_history_parts'):.0f} parts")
    report("old", timed, random.sample(hashes, SAMPLES), exists=True)
    unknown = [f"0x{random.randbytes(32).hex()}" for _ in range(SAMPLES)]
    report("unknown", timed, unknown, exists=False)


if __name__ == "__main__":
    main()
