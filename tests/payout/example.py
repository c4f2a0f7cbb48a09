"""Runs the example's commands and workers, as its user would."""

import csv
import os
import subprocess
import sys
from pathlib import Path

from eth_account import Account
from web3 import Web3

SCRIPT = Path(__file__).parents[2] / "examples/payout/payout.py"


class Example:
    """It pays from one of the devnet's funded wallets."""

    def __init__(self, folder: Path, url: str, wallet: int = 0) -> None:
        key = Web3.keccak(b"kestrel-dev-wallet" + wallet.to_bytes(8, "big")).to_0x_hex()
        self.account = Account.from_key(key)
        self.db = folder / f"payout-{wallet}.db"
        self.command = [sys.executable, str(SCRIPT), "--db", str(self.db), "--url", url]
        self.environment = os.environ | {"PRIVATE_KEY": key}
        self.workers: list[subprocess.Popen[bytes]] = []

    def run(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [*self.command, *arguments]
        return subprocess.run(
            command, check=False, env=self.environment, capture_output=True, text=True, timeout=300
        )

    def output(self, *arguments: str | Path) -> str:
        result = self.run(*arguments)
        assert result.returncode == 0, result.stderr[:4000]
        return result.stdout

    def outcomes(self) -> dict[str, dict[str, str]]:
        return {row["id"]: row for row in csv.DictReader(self.output("list").splitlines())}

    def start_worker(self) -> None:
        with self.db.with_suffix(".log").open("a") as log:
            command = [*self.command, "work"]
            self.workers.append(subprocess.Popen(command, env=self.environment, stderr=log))

    def kill_worker(self, index: int) -> None:
        worker = self.workers.pop(index)
        assert worker.poll() is None, self.db.with_suffix(".log").read_text()[-4000:]
        worker.kill()
        worker.wait()

    def stop(self) -> None:
        for worker in self.workers:
            worker.kill()
            worker.wait()
