"""The example deployment on loopback, with its commands and its wallets."""

import json
import re
import shlex
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from decimal import Decimal
from pathlib import Path
from typing import Any

import requests
from devnet import KESTREL, PATIENCE_S, call, wait_for
from eth_account import Account
from web3 import Web3

GATEWAY = Web3.to_checksum_address("0x0000000000000000000000000000000000007447")
ABI = json.loads(Path("contracts/compiled/Gateway.abi.json").read_text())
CONTRACT = Web3().eth.contract(GATEWAY, abi=ABI)
PROGRAM = str(Path(KESTREL).resolve())
# What a command says when it has to be run again.
PASSING = ("may or may not", "no endpoint answered", "did not answer", "(busy)")


def wei(coins: str) -> int:
    return int(Decimal(coins) * 10**18)


class Commands:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def start(self, line: str) -> subprocess.Popen[str]:
        command = [PROGRAM, *shlex.split(line), "--cluster", "."]
        pipe = subprocess.PIPE
        return subprocess.Popen(command, cwd=self.folder, stdout=pipe, stderr=pipe, text=True)

    def attempt(self, line: str) -> tuple[int, str, str]:
        """Runs a command again while it is in doubt, as a careful user would."""
        if line.startswith(("bank", "operator")) and "--command-id" not in line:
            line += f" --command-id {uuid.uuid4()}"
        deadline = time.monotonic() + PATIENCE_S
        while True:
            process = self.start(line)
            output, errors = process.communicate()
            if not any(words in errors for words in PASSING) or time.monotonic() > deadline:
                return process.returncode, output, errors
            time.sleep(0.2)

    def run(self, line: str) -> str:
        code, output, errors = self.attempt(line)
        if code != 0:
            raise AssertionError(f"`{line}` exited with {code}: {output}{errors}")
        return output

    def json(self, line: str) -> Any:
        return json.loads(self.run(f"{line} --json"))

    def refuses(self, line: str, reason: str) -> None:
        code, _, errors = self.attempt(line)
        if code == 0 or reason not in errors:
            raise AssertionError(f"`{line}` should fail with {reason}: {errors}")


class House(Commands):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.cluster = json.loads((folder / "cluster.json").read_text())
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_node(self, node: Any) -> None:
        config = self.folder / node["config"]
        with config.with_name("node.log").open("a") as log:
            command = [PROGRAM, "node", "--config", str(config)]
            self.processes[node["name"]] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def kill_all(self) -> None:
        for name in list(self.processes):
            self.kill(name)

    def start_all(self) -> None:
        for node in self.cluster["nodes"]:
            self.start_node(node)
        self.run("bootstrap")
        self.until_ready()

    def until_ready(self) -> None:
        nodes = self.cluster["nodes"]
        wait_for("every node", lambda: all(self.status(node).get("ready") for node in nodes))

    def status(self, node: Any) -> Any:
        with suppress(requests.RequestException):
            return requests.get(f"{node['ops']}/status", timeout=10).json()
        return {}

    def ledger_leader(self) -> Any:
        ledgers = [node for node in self.cluster["nodes"] if node["role"] == "ledger"]
        leaders: list[Any] = []

        def look() -> bool:
            statuses = [(node, self.status(node)) for node in ledgers]
            leaders[:] = [node for node, status in statuses if status.get("leader")]
            return bool(leaders) and all(status.get("ready") for _, status in statuses)

        wait_for("a whole ledger with a leader", look)
        return leaders[0]

    def rpc(self, method: str, *params: Any) -> Any:
        return call(self.cluster["rpc"][0], method, *params)


class Wallet:
    def __init__(self) -> None:
        self.account = Account.create()
        self.address: str = self.account.address

    def send(self, house: House, coins: str, function: str, *args: Any) -> str:
        """Calls the gateway, and returns the transaction's hash."""
        nonce = house.rpc("eth_getTransactionCount", self.address, "pending")
        fields = {"to": GATEWAY, "value": wei(coins), "data": CONTRACT.encode_abi(function, args)}
        fields |= {"chainId": house.cluster["chainId"], "nonce": int(nonce, 16), "gas": 400_000}
        signed = self.account.sign_transaction(fields | {"gasPrice": 2 * 10**9})
        hash_: str = signed.hash.to_0x_hex()
        try:
            house.rpc("eth_sendRawTransaction", signed.raw_transaction.to_0x_hex())
        except RuntimeError:
            # An attempt that was in doubt may have been taken.
            if not house.rpc("kestrel_getTransactionStatus", hash_):
                raise
        return hash_

    def rejection(self, house: House, coins: str, function: str, *args: Any) -> str:
        """Why the transaction was not accepted."""
        try:
            self.send(house, coins, function, *args)
        except RuntimeError as error:
            return "".join(re.findall(r"'reason': '(\w+)'", str(error)))
        return "accepted"

    def outcome(self, house: House, coins: str, function: str, *args: Any) -> tuple[str, str]:
        """The hash, and `finalized` or why the transaction was refused."""
        hash_ = self.send(house, coins, function, *args)

        def status() -> Any:
            return house.rpc("kestrel_getTransactionStatus", hash_) or {}

        wait_for(hash_, lambda: status().get("status") in ("finalized", "refused"))
        return hash_, status().get("reason", "finalized")


def audit(house: House) -> None:
    """It exits with 2 while it cannot read some node's records, which is no verdict."""
    runs: list[tuple[int, str, str]] = []

    def has_verdict() -> bool:
        runs.append(house.attempt("audit"))
        return runs[-1][0] != 2

    wait_for("an audit", has_verdict)
    if runs[-1][0]:
        raise AssertionError(runs[-1][1])


def on_loopback(example: str, archive: Path, funded: list[Wallet]) -> str:
    """The example with a currency and quick blocks, and one prover for each host."""
    accounts = "".join(f'"{wallet.address}" = "100000"\n' for wallet in funded)
    for pattern, replacement in [
        (r"^address = .*", "base_port = 7400"),
        (r'^url = "s3:.*', f'url = "{archive.as_uri()}"'),
        (r"^provers = 4", "provers = 1"),
        (r"^# (currency|decimals) =", r"\1 ="),
        (r'^# (block_time|proof_latency) = "\w+"', r'\1 = "500ms"'),
        (r"^# banks = 40", "banks = 3"),
        (r"^\[chain.accounts\]\n", f"[chain.accounts]\n{accounts}"),
    ]:
        example, count = re.subn(pattern, replacement, example, flags=re.MULTILINE)
        if not count:
            raise AssertionError(f"the example has nothing like {pattern}")
    return example


@contextmanager
def deploy(home: Path, funded: list[Wallet]) -> Iterator[House]:
    example = subprocess.check_output([PROGRAM, "init", "--example"], text=True)
    (home / "archive").mkdir()
    (home / "hosts.toml").write_text(on_loopback(example, home / "archive", funded))
    subprocess.run([PROGRAM, "init", "hosts.toml"], cwd=home, check=True)
    house = House(home / "deployment")
    try:
        house.start_all()
        yield house
    finally:
        house.kill_all()
