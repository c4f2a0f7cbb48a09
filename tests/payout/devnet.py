"""A devnet with two rpc nodes, and plain JSON-RPC calls to it."""

import json
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import requests

KESTREL = os.environ.get("KESTREL", "target/debug/kestrel")
PATIENCE_S = 300


def wait_for(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.05)


def post(url: str, method: str, *params: Any, token: str = "") -> Any:
    body: Any = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    return requests.post(url, json=body, headers=headers, timeout=60).json()


def call(url: str, method: str, *params: Any, token: str = "") -> Any:
    """Repeats a call while the node is away, busy or in doubt."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with suppress(requests.RequestException):
            reply = post(url, method, *params, token=token)
            if "result" in reply:
                return reply["result"]
            if reply["error"]["message"].startswith("already known"):
                return reply["error"]["data"]
            if reply["error"]["code"] not in (-32002, -32005, -32010):
                raise RuntimeError(f"{method}: {reply['error']}")
        time.sleep(0.2)
    raise TimeoutError(f"{url} never answered {method}")


class RpcNode:
    """It is held by descriptor, so a signal cannot reach another process that took its ID."""

    def __init__(self, entry: Any) -> None:
        self.config = Path(entry["config"])
        self.process = os.pidfd_open(entry["pid"])
        self.child: subprocess.Popen[bytes] | None = None

    def signal(self, number: int) -> None:
        signal.pidfd_send_signal(self.process, number)

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            self.signal(signal.SIGKILL)
        select.select([self.process], [], [])
        os.close(self.process)
        if self.child:
            self.child.wait()

    def restart(self) -> None:
        self.kill()
        with self.config.with_name("node.log").open("a") as log:
            command = [KESTREL, "node", "--config", str(self.config)]
            self.child = subprocess.Popen(command, stdout=log, stderr=log)
        self.process = os.pidfd_open(self.child.pid)


class Devnet:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.cluster = json.loads((folder / "cluster.json").read_text())
        self.urls: list[str] = self.cluster["rpc"]
        self.nodes = [RpcNode(n) for n in self.cluster["nodes"] if n["role"] == "rpc"]

    def rpc(self, method: str, *params: Any) -> Any:
        return call(self.urls[0], method, *params)

    def bank(self, name: str, method: str, **fields: Any) -> Any:
        (token,) = [bank["token"] for bank in self.cluster["banks"] if bank["name"] == name]
        return call(self.cluster["ledger"][0], f"harrowgate_{method}", fields, token=token)

    def statement(self, name: str) -> Path:
        path = self.folder / f"{name}.csv"
        with path.open("w") as file:
            command = [KESTREL, "bank", "--cluster", str(self.folder), "--as", name, "statement"]
            subprocess.run(command, stdout=file, check=True)
        return path


@contextmanager
def start(folder: Path, flags: list[str]) -> Iterator[Devnet]:
    command = [KESTREL, "devnet", "--dir", str(folder), "--base-port", "0", "--rpcs", "2", *flags]
    with ExitStack() as stack:
        log = stack.enter_context(folder.with_suffix(".log").open("w"))
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(process.terminate)
        ready = folder / "cluster.json"
        wait_for("the devnet", lambda: ready.exists() or process.poll() is not None)
        devnet = Devnet(folder)
        for node in devnet.nodes:
            stack.callback(node.kill)
        yield devnet
