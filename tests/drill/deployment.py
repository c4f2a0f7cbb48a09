"""A deployment on loopback, and the manual's procedures for changing it."""

import json
import re
import shlex
import shutil
import subprocess
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from devnet import wait_for
from house import PROGRAM, House, Wallet

ADDED = [f"{role}-{number}" for number in (4, 5) for role in ("log", "ledger")]


@dataclass
class Shape:
    block_ms: int
    proof_ms: int
    # On each of the first three hosts.
    provers: int
    banks: int
    wallets: int


class Deployment(House):
    def __init__(self, home: Path, shape: Shape, funded: list[Wallet], base_port: int) -> None:
        self.home, self.shape, self.funded, self.base_port = home, shape, funded, base_port
        self.init(hosts=3)
        super().__init__(home / "deployment")
        self.approver = "--token-file approver.token"
        self.use_key: list[str] = []
        # The account for fees and the approver's token, at each backup.
        self.backed_up: dict[str, tuple[str, str]] = {}

    def local(self, *words: str) -> str:
        """Runs a command that names files, and no cluster."""
        return subprocess.check_output([PROGRAM, *words], cwd=self.home, text=True)

    def init(self, hosts: int) -> None:
        shape = self.shape
        lines = ["[chain]", f"banks = {shape.banks}", f"dev_wallets = {shape.wallets}"]
        lines += [f"block_time = '{shape.block_ms}ms'", f"proof_latency = '{shape.proof_ms}ms'"]
        lines += [f"accounts.'{wallet.address}' = '1000'" for wallet in self.funded]
        for index in range(hosts):
            lines += ["[[host]]", f"name = 'host-{index}'", f"base_port = {self.base_port}"]
            lines += ["ledgers = 1", "logs = 1", f"provers = {shape.provers if index < 3 else 0}"]
            if index < 2:
                lines += ["builders = 1", "rpcs = 1", "verifiers = ['alder', 'birch']"]
        (self.home / "hosts.toml").write_text("\n".join(lines))
        self.local("init", "hosts.toml")
        self.cluster = json.loads((self.home / "deployment/cluster.json").read_text())

    def config(self, node: Any) -> Path:
        return self.folder / str(node["config"])

    def approved(self, line: str, approver: str) -> Any:
        done = self.json(f"operator {line}")
        if done.get("state") == "pending":
            return self.json(f"operator approve {done['id']} {approver}")["result"]
        return done

    def fee_account(self) -> str:
        return str(self.rpc("eth_getBlockByNumber", "latest", False)["miner"])

    def amend(self, line: str) -> None:
        first = self.approved(line, self.approver)["blockNumber"]
        wait_for("its block", lambda: self.rpc("eth_getBlockByNumber", first, False))

    def replace_banks_tokens(self) -> Path:
        """Returns a copy of cluster.json that has the new ones."""
        banks = []
        for name in (bank["name"] for bank in self.cluster["banks"]):
            self.run(f"bank --as {name} rotate-token --new-token-file {name}.token")
            token = (self.folder / f"{name}.token").read_text().strip()
            banks.append({"name": name, "token": token})
        listed = json.loads((self.folder / "cluster.json").read_text())
        copy = self.folder / "load.json"
        copy.write_text(json.dumps(listed | {"banks": banks}))
        return copy

    def replace_approvers_token(self) -> None:
        self.run(f"operator rotate-token approver {self.approver} --new-token-file next.token")
        self.approver = "--token-file next.token"

    def insist(self, *words: str) -> None:
        """Repeats a command that refuses until the nodes are ready for it."""
        command = [PROGRAM, *words]
        run = partial(subprocess.call, command, cwd=self.folder, stdout=subprocess.DEVNULL)
        wait_for(" ".join(words), lambda: run() == 0)

    def certificates(self, step: str) -> None:
        self.insist("certificates", step, "--dir", ".")

    def replace_authority(self) -> None:
        """This gives every node and the operator a new key too."""
        self.certificates("use-authority")
        self.certificates("retire-authority")

    def replace_participants_key(self) -> None:
        first, second = (it for it in self.cluster["nodes"] if it.get("participant") == "alder")
        said = self.local("participant", "new-key", "--config", str(self.config(first)))
        shutil.copy(self.config(first).with_name("participant.keys"), self.config(second).parent)
        for node in (second, first):
            self.insist("ok-to-stop", node["name"], "--cluster", ".")
            self.processes[node["name"]].terminate()
            self.processes[node["name"]].wait()
            self.start_node(node)
            self.until_ready()
        key = re.findall(r"0x[0-9a-f]{64}", said)[0]
        self.use_key = ["participant", "use-key", key, "--config", str(self.config(first))]
        self.insist(*self.use_key)

    def grow(self) -> None:
        self.init(hosts=5)
        for node in self.cluster["nodes"]:
            if node["name"] in ADDED:
                self.start_node(node)
        for name in ADDED:
            self.insist("replica", "add", name, "--cluster", ".")

    def shrink(self) -> None:
        for name in ADDED:
            self.insist("replica", "remove", name, "--cluster", ".")
            self.kill(name)
        self.init(hosts=3)

    def back_up(self, name: str) -> str:
        self.run(f"backup {shlex.quote(name)}")
        self.backed_up[name] = (self.fee_account(), self.approver)
        return name

    def restore(self, backup: str) -> None:
        fees, (old_fees, approver) = self.fee_account(), self.backed_up[backup]
        self.kill_all()
        for node in self.cluster["nodes"]:
            if node["role"] in ("log", "ledger"):
                shutil.rmtree(self.folder / node["dataDir"])
            if node["name"] in ("log-1", "ledger-1"):
                self.local("restore", str(self.folder / backup), "--config", str(self.config(node)))
        self.start_all()
        self.insist(*self.use_key)
        if fees != old_fees:
            self.approved(f"rotate-key fees --address {fees}", approver)
        self.insist("operator", "reopen", "--confirm-end", "--without-archive", "--cluster", ".")
