"""One bank's flood of large statements keeps a replica's memory near the budget for replies."""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import devnet
import requests
from house import Commands
from million import DAY, fill
from rounding import SMALL

CONNECTIONS = 32
PAGES_PER_BATCH = 16
SERVED_MIB = 1_024
# A token's share of the replies, and as much again for pages that are being made or have been freed.
MOST_GROWTH_MIB = 2 * 256


def peak_mib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def flood(net: devnet.Devnet) -> None:
    token = net.cluster["banks"][1]["token"]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    call = {"jsonrpc": "2.0", "id": 0, "method": "harrowgate_getStatement"}
    body = json.dumps([call | {"params": [{"day": DAY, "format": "camt.053"}]}] * PAGES_PER_BATCH)
    served = 0
    while served >> 20 < SERVED_MIB // CONNECTIONS:
        reply = requests.post(net.cluster["ledger"][0], data=body, headers=headers).content
        assert b'"result"' in reply or b"-32005" in reply, reply
        served += len(reply)


def main(folder: Path) -> None:
    with devnet.start(folder, SMALL.split()) as net:
        fill(net, 4_096)
        Commands(folder).run(f"operator close-day {DAY}")
        [ledger] = [node["pid"] for node in net.cluster["nodes"] if node["role"] == "ledger"]
        before = peak_mib(ledger)
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            list(pool.map(flood, [net] * CONNECTIONS))
        growth = peak_mib(ledger) - before
        print(f"The replica grew by {growth} MiB.")
        assert growth <= MOST_GROWTH_MIB


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as home:
        main(Path(home, "net"))
