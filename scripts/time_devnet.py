"""Times a new devnet's start and its payments, and measures what it uses while idle. Linux only.

Usage: time_devnet.py KESTREL [FLAGS OF THE DEVNET...]
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from eth_account import Account

KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
IDLE_S = 10
PAYMENTS = 15


def usage(cluster: dict[str, Any]) -> tuple[Counter[str], Counter[str]]:
    """Each role's nanoseconds of CPU so far, and how often its threads have been woken."""
    cpu_ns, wakings = Counter[str](), Counter[str]()
    for node in cluster["nodes"]:
        cpu_clock = ~node["pid"] << 3 | 2
        cpu_ns[node["role"]] += time.clock_gettime_ns(cpu_clock)
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                wakings[node["role"]] += int((thread / "schedstat").read_text().split()[2])
            except OSError:
                continue  # It has just ended.
    return cpu_ns, wakings


def measure_idle(cluster: dict[str, Any]) -> None:
    time.sleep(3)
    before = usage(cluster)
    time.sleep(IDLE_S)
    cpu_ns, wakings = (now - then for now, then in zip(usage(cluster), before, strict=True))
    print(f"idle: {cpu_ns.total() / IDLE_S / 1e9:.3f} cores")
    for role, used in cpu_ns.items():
        print(f"  {role:9} {used / IDLE_S / 1e9:.3f}, {wakings[role] // IDLE_S} wakings a second")


def time_payments(cluster: dict[str, Any], nonces: range, pause_s: float) -> None:
    node, times_ms = HTTPConnection(cluster["rpc"][0].removeprefix("http://")), []
    payment = {"to": "0x" + "11" * 20, "value": 1, "gas": 21_000, "gasPrice": 10**11}
    for nonce in nonces:
        tx = Account.sign_transaction(payment | {"nonce": nonce, "chainId": 7447}, KEY)
        params = [tx.raw_transaction.to_0x_hex()]
        call = {"jsonrpc": "2.0", "id": 1, "method": "eth_sendRawTransactionSync", "params": params}
        time.sleep(pause_s)
        began = time.monotonic()
        node.request("POST", "/", json.dumps(call), {"content-type": "application/json"})
        reply = json.load(node.getresponse())
        times_ms.append(1000 * (time.monotonic() - began))
        assert reply["result"]["status"] == "0x1", reply
    median, worst = statistics.median(times_ms), max(times_ms)
    print(f"a payment after a pause of {pause_s} s: {median:.0f} ms, at worst {worst:.0f}")


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.argv[1], "devnet", "--dir", folder, "--base-port", "0", *sys.argv[2:]]
        began, file = time.monotonic(), Path(folder, "cluster.json")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as devnet:
            try:
                while not file.exists():
                    assert devnet.poll() is None, "the devnet ended"
                    time.sleep(0.005)
                print(f"ready: {time.monotonic() - began:.2f} s")
                cluster = json.loads(file.read_text())
                measure_idle(cluster)
                time_payments(cluster, range(PAYMENTS), 0)
                time_payments(cluster, range(PAYMENTS, 2 * PAYMENTS), 0.513)
            finally:
                devnet.terminate()


if __name__ == "__main__":
    main()
