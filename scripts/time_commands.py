"""Times Harrowgate's methods and the `kestrel` commands on a small chain and on one ten times it.

Usage: python3 scripts/time_commands.py target/release/kestrel
"""

import http.client
import json
import secrets
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CALLS = 31
RUNS = 5
WALLET = "0x" + "11" * 20
OFFER = {"recipient": "bank-02", "amount": "0xde0b6b3a7640000", "drawer": "any"}


class Chain:
    """A devnet in `home`, and the median times taken on it so far, in seconds."""

    def __init__(self, kestrel: Path, home: Path) -> None:
        self.kestrel, self.home = kestrel, home
        self.times: dict[str, float] = {}
        self.tokens: dict[str, str] = {}
        self.ledger: http.client.HTTPConnection

    def time(self, name: str, work: Callable[[], Any], count: int = 1) -> list[Any]:
        results, taken = [], []
        for _ in range(count):
            start = time.perf_counter()
            results.append(work())
            taken.append(time.perf_counter() - start)
        self.times[name] = statistics.median(taken)
        return results

    def run(self, command: str) -> str:
        argv = [str(self.kestrel), *command.split()]
        return subprocess.check_output(argv, cwd=self.home, text=True)

    def command(self, name: str, rest: str = "", count: int = RUNS) -> None:
        bank = " --as bank-01" if name.startswith("bank") else ""
        self.time(f"kestrel {name}", lambda: self.run(f"{name}{bank} {rest}"), count)

    def call(self, party: str, method: str, params: dict[str, Any]) -> Any:
        body = {"jsonrpc": "2.0", "id": 1, "method": f"harrowgate_{method}", "params": [params]}
        token = f"Bearer {self.tokens[party]}"
        headers = {"Authorization": token, "Content-Type": "application/json"}
        self.ledger.request("POST", "/", json.dumps(body).encode(), headers)
        return self.ledger.getresponse().read()

    def ask(self, party: str, method: str, **params: Any) -> Any:
        return json.loads(self.call(party, method, params))["result"]

    def method(self, party: str, name: str, each: list[dict[str, Any]]) -> list[Any]:
        """`name` is the method's, and then anything that tells this row from another."""
        calls = iter(each)
        replies = self.time(name, lambda: self.call(party, name.split()[0], next(calls)), len(each))
        return [json.loads(reply)["result"] for reply in replies]

    def read(self, party: str, name: str, **params: Any) -> Any:
        return self.method(party, name, [params] * CALLS)[0]

    def write(self, party: str, name: str, each: list[dict[str, Any]]) -> list[Any]:
        return self.method(party, name, [{**p, "commandId": secrets.token_hex(8)} for p in each])

    @contextmanager
    def running(self, name: str, flags: str) -> Iterator[None]:
        listing = self.home / ".kestrel/cluster.json"
        listing.unlink(missing_ok=True)
        argv = [str(self.kestrel), "devnet", *flags.split()]
        start = time.perf_counter()
        with subprocess.Popen(argv, cwd=self.home, stdout=subprocess.DEVNULL) as devnet:
            try:
                while not listing.exists() and devnet.poll() is None:
                    time.sleep(0.01)
                self.times[name] = time.perf_counter() - start
                cluster = json.loads(listing.read_text())
                self.tokens = {bank["name"]: bank["token"] for bank in cluster["banks"]}
                self.tokens |= {role: cluster[f"{role}Token"] for role in ("operator", "builder")}
                self.ledger = http.client.HTTPConnection(urlsplit(cluster["ledger"][0]).netloc)
                yield
            finally:
                devnet.terminate()


def fill(chain: Chain, scale: int) -> None:
    workload = f"""
        system = {{ confirmers = 3, proof_s = [1, 1] }}
        population = {{ wallets = {10_000 * scale}, allocations = {20_000 * scale} }}
        load = {{ tx_per_s = {300 * scale}, leg_share = 0.5, edits_per_s = {300 * scale} }}
        phase = [{{ duration_s = 60 }}]
    """
    (chain.home / "fill.toml").write_text(workload)
    chain.run("bench fill.toml --cluster .kestrel/cluster.json")


def time_reads(chain: Chain) -> str:
    """Returns the ID of a settled withdrawal."""
    head = int(chain.read("bank-01", "getHead")["number"], 16)
    commits = (chain.ask("operator", "getCommit", number=hex(n)) for n in range(1, head + 1))
    commit = max(commits, key=lambda commit: len(commit["legs"]))
    leg = next(leg for leg in commit["legs"] if leg["recipient"] == "bank-01")
    print(f"{head} blocks; the largest has {len(commit['legs'])} legs", file=sys.stderr)
    for name in ("getParty", "getBacking", "getConfirmers", "listBanks"):
        chain.read("operator", name)
    chain.read("bank-01", "getBalance")
    chain.read("bank-01", "getAllocation", id=leg["allocation"])
    chain.read("bank-01", "getWithdrawal", id=leg["id"])
    chain.read("bank-01", "getUpdates (1,000)")
    chain.read("bank-01", "listAllocations (100)")
    chain.read("bank-01", "listAllocations (1,000)", limit=hex(1000))
    chain.read("bank-01", "listAllocations (a filter that none pass)", state="closing")
    chain.read("operator", "getCommit (the largest)", number=commit["number"])
    chain.read("builder", "commit (a copy of the largest)", **commit["submission"])
    return str(leg["id"])


def time_writes(chain: Chain) -> None:
    made = chain.write("bank-01", "createAllocation", [OFFER] * CALLS)
    ids = [{"id": allocation["id"]} for allocation in made]
    for name in ("acceptAllocation", "withdrawAcceptance"):
        chain.write("bank-02", name, ids)
    for name in ("topUpAllocation", "reduceAllocation"):
        chain.write("bank-01", name, [{**one, "amount": "0x1"} for one in ids])
    chain.write("bank-01", "revokeAllocation", ids)
    made = chain.write("bank-01", "createDeposit", [{"wallet": WALLET, "amount": "0x1"}] * CALLS)
    chain.read("bank-01", "getDeposit", id=made[0]["id"])
    chain.write("bank-01", "cancelDeposit", [{"id": deposit["id"]} for deposit in made])

    banks = [{"bank": f"bank-{number:02}"} for number in range(1, CALLS + 1)]
    for name in ("freezeBank", "unfreezeBank"):
        chain.write("operator", name, banks)
    key = next(iter(chain.ask("operator", "getConfirmers")["confirmers"].values()))
    extra = [{"participant": f"extra-{number}"} for number in range(CALLS)]
    chain.write("operator", "setConfirmer", [{**one, "key": key} for one in extra])
    chain.write("operator", "removeConfirmer", extra)
    hashes = [{"party": "bank-40", "tokenHash": "0x" + secrets.token_hex(32)} for _ in extra]
    chain.write("operator", "rotateToken", hashes)


def time_commands(chain: Chain, withdrawal: str) -> None:
    def new(method: str, **params: Any) -> str:
        return str(chain.ask("bank-01", method, commandId=secrets.token_hex(8), **params)["id"])

    own = new("createAllocation", **{**OFFER, "recipient": "bank-01"})
    deposit = new("createDeposit", wallet=WALLET, amount="0x1")
    key = next(iter(chain.ask("operator", "getConfirmers")["confirmers"].values()))
    for name, rest in [
        ("status", ""),
        ("replica list", ""),
        ("bank balance", ""),
        ("bank allocate", "1 --to bank-02 --drawer any"),
        ("bank accept", own),
        ("bank withdraw-acceptance", own),
        ("bank top-up", f"{own} 1"),
        ("bank reduce", f"{own} 1"),
        ("bank allocation", own),
        ("bank allocations", ""),
        ("bank deposit", f"1 --wallet {WALLET}"),
        ("bank show-deposit", deposit),
        ("bank withdrawal", withdrawal),
        ("bank updates", ""),
        ("bank statement", ""),
        *((f"operator {name}", "") for name in ("banks", "backing", "confirmers", "updates")),
        *((f"operator {name}", "bank-07") for name in ("freeze", "unfreeze")),
    ]:
        chain.command(name, rest)
    for name, rest in [
        ("bank revoke", own),
        ("bank cancel-deposit", deposit),
        ("operator set-confirmer", f"extra {key} --unchecked"),
        ("operator remove-confirmer", "extra"),
        ("operator rotate-token", "bank-39 --new-token-file new.token"),
        ("audit", ""),
        ("backup", "copy"),
    ]:
        chain.command(name, rest, count=1)


def time_offline(chain: Chain, scale: int) -> None:
    chain.command("replica recover", "--config .kestrel/nodes/ledger-1/config.toml", count=1)
    for role in ("log", "ledger"):
        node = chain.home / f".kestrel/nodes/{role}-1"
        shutil.rmtree(node / "data")
        restore = partial(chain.run, f"restore copy --config {node}/config.toml")
        chain.time(f"kestrel restore (the {role})", restore)
    hosts = (
        f"[[host]]\nname = 'host-{n}'\nledgers = {int(n < 5)}\nlogs = {int(n < 5)}\n"
        f"builders = 1\nprovers = 5\nrpcs = 3\nverifiers = ['bank-{n % 5}']\n"
        for n in range(10 * scale)
    )
    (chain.home / "hosts.toml").write_text("chain.dev_accounts = true\n" + "".join(hosts))
    chain.command("init", "hosts.toml", count=1)


def measure(kestrel: Path, scale: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as home:
        chain = Chain(kestrel, Path(home))
        flags = f"--base-port 0 --confirmers 3 --proof-latency 1s --wallets {10_000 * scale}"
        with chain.running("kestrel devnet (new)", flags):
            fill(chain, scale)
            withdrawal = time_reads(chain)
            time_writes(chain)
            time_commands(chain, withdrawal)
        with chain.running("kestrel devnet (resumed)", ""):
            pass
        time_offline(chain, scale)
        return chain.times


def main() -> None:
    small, large = (measure(Path(sys.argv[1]).resolve(), scale) for scale in (1, 10))
    print("| | Small, ms | Ten times, ms |\n| --- | --- | --- |")
    for name, seconds in small.items():
        print(f"| {name} | {seconds * 1e3:,.1f} | {large[name] * 1e3:,.1f} |")


if __name__ == "__main__":
    main()
