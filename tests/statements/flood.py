"""One bank's flood of large statements keeps a replica's memory near the budget for replies."""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import devnet
import requests
from house import Commands
from million import DAY, fill, resident_mib
from rounding import SMALL

CONNECTIONS = 16
PAGES_PER_BATCH = 4
# A token's share of the replies, and as much again for pages that are being made or have been freed.
MOST_GROWTH_MIB = 2 * 256
# With one reader: its batch, the 32 MiB of pages since memory was last given back, and their drafts.
MOST_KEPT_MIB = 160


def peak_mib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def read(net: devnet.Devnet, mib: int) -> None:
    token = net.cluster["banks"][1]["token"]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    call = {"jsonrpc": "2.0", "id": 0, "method": "harrowgate_getStatement"}
    body = json.dumps([call | {"params": [{"day": DAY, "format": "camt.053"}]}] * PAGES_PER_BATCH)
    served = 0
    while served >> 20 < mib:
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
            list(pool.map(lambda _: read(net, 32), range(CONNECTIONS)))
        growth = peak_mib(ledger) - before
        # How far freed memory piles up depends on the machine. That it goes back as pages are made does not.
        kept = []
        for _ in range(10):
            read(net, 1)
            kept.append(resident_mib(ledger) - before)
        print(f"The replica grew by {growth} MiB, and then kept {kept}.")
        assert growth <= MOST_GROWTH_MIB
        assert min(kept) <= MOST_KEPT_MIB


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as home:
        main(Path(home, "net"))
