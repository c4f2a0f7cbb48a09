"""Starts `kestrel devnet`, and signals, restarts and damages its nodes."""

import asyncio
import contextlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
from pathlib import Path

import aiohttp

from blackbox.recorder import PATIENCE_S, TRANSPORT_ERRORS, Json, StallError, now


async def copy_folder(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    command = ["cp", "--archive", "--sparse=always", str(source), str(target)]
    await asyncio.to_thread(subprocess.run, command, check=True)


class Node:
    """A process is held by descriptor, so a signal can never reach another that took its ID."""

    def __init__(self, binary: Path, entry: Json) -> None:
        self.binary, self.entry = binary, entry
        self.name: str = entry["name"]
        self.role: str = entry["role"]
        self.data = Path(entry["dataDir"])
        self.faults = Path(entry["config"]).with_name("faults")
        self.process = os.pidfd_open(entry["pid"])
        self.child: subprocess.Popen[bytes] | None = None
        self.should_run = True
        self.damaged = False
        self.starts: list[float] = []
        # What it ran at first, and then from each of those starts.
        self.binaries = [binary]

    def is_alive(self) -> bool:
        poll = select.poll()
        poll.register(self.process, select.POLLIN)
        return not poll.poll(0)

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.process, number)

    async def kill(self) -> None:
        self.should_run = False
        self.signal(signal.SIGKILL)
        while self.is_alive():
            await asyncio.sleep(0.01)

    def start(self) -> None:
        if self.child:
            self.child.wait()
        os.close(self.process)
        self.starts.append(now())
        self.binaries.append(self.binary)
        config = Path(self.entry["config"])
        with (config.parent / "node.log").open("a") as log:
            command = [str(self.binary), "node", "--config", str(config)]
            self.child = subprocess.Popen(command, stdout=log, stderr=log)
        self.process = os.pidfd_open(self.child.pid)
        self.should_run = True

    async def set_fault(self, fault: Json, name: str = "independent") -> None:
        """Starts one of the injector's faults, or with `None` ends the one of that name."""
        file = self.faults / f"{name}.json"
        if fault:
            file.write_text(json.dumps(fault))
        else:
            file.unlink()
        try:
            reader, writer = await asyncio.open_unix_connection(self.faults / "socket")
            with contextlib.closing(writer):
                answer = await reader.read()
        except (ConnectionError, FileNotFoundError):
            return  # A node that is down reads the folder when it starts.
        if answer.startswith(b"error"):
            raise StallError(f"{self.name} did not take {fault}: {answer!r}")

    async def cut_from(self, peers: list["Node"]) -> None:
        await self.set_fault({"fault": "cut", "peers": [n.name for n in peers if n is not self]})

    def cut_power(self) -> None:
        """Its next start finds only what was synced, on a machine that has rebooted."""
        (self.faults / "power-cut").touch()

    def wipe(self) -> None:
        shutil.rmtree(self.data, ignore_errors=True)
        self.damaged = False

    async def save(self, name: str) -> None:
        """Copies the disk as a crash would leave it."""
        self.signal(signal.SIGSTOP)
        await asyncio.sleep(0.2)
        try:
            await copy_folder(self.data, self.data.with_name(name))
        finally:
            self.signal(signal.SIGCONT)

    def restore(self, name: str) -> None:
        self.wipe()
        self.data.with_name(name).rename(self.data)

    def damage(self, rng: random.Random, truncate: bool) -> str:
        """Flips a bit in, or cuts short, the written part of one file."""
        written = {
            p: len(p.read_bytes().rstrip(b"\0")) for p in self.data.rglob("*") if p.is_file()
        }
        files = sorted(path for path, size in written.items() if size)
        [path] = rng.choices(files, [written[path] ** 0.5 for path in files])
        offset = rng.randrange(written[path])
        if truncate and rng.random() < 0.5:
            offset = max(0, written[path] - rng.randint(1, 2000))
        with path.open("r+b") as file:
            if truncate:
                file.truncate(offset)
            else:
                byte = os.pread(file.fileno(), 1, offset)[0] ^ (1 << rng.randrange(8))
                os.pwrite(file.fileno(), bytes([byte]), offset)
        self.damaged = True
        return f"{path.relative_to(self.data)} at {offset} of {written[path]}"

    def log(self) -> str:
        return Path(self.entry["config"]).with_name("node.log").read_text(errors="replace")

    def last_words(self) -> str:
        return self.log()[-600:]

    async def metric(self, name: str) -> float:
        async with aiohttp.request("GET", self.entry["ops"] + "/metrics") as reply:
            rows = (await reply.text()).splitlines()
        return sum(float(row.split()[-1]) for row in rows if row.startswith(name))

    async def status(self) -> Json:
        timeout = aiohttp.ClientTimeout(total=3)
        try:
            async with aiohttp.request(
                "GET", self.entry["ops"] + "/status", timeout=timeout
            ) as reply:
                return await reply.json()
        except TRANSPORT_ERRORS:
            return {}

    async def ready(self) -> None:
        deadline = now() + PATIENCE_S
        while not (status := await self.status()).get("ready"):
            if now() > deadline or status.get("alarm"):
                raise StallError(f"{self.name} never became ready: {status}")
            await asyncio.sleep(0.1)


class Devnet:
    def __init__(self, binary: Path, folder: Path, flags: list[str]) -> None:
        self.binary, self.folder = binary, folder
        self.nodes: list[Node] = []
        with (folder.parent / "devnet.log").open("w") as log:
            command = [str(binary), "devnet", "--dir", str(folder), "--base-port", "0", *flags]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    async def cluster(self) -> Json:
        path = self.folder / "cluster.json"
        deadline = now() + PATIENCE_S
        while not path.exists():
            if self.process.poll() is not None or now() > deadline:
                raise StallError("the devnet did not start: see devnet.log")
            await asyncio.sleep(0.1)
        cluster = json.loads(path.read_text())
        self.nodes = [Node(self.binary, entry) for entry in cluster["nodes"]]
        return cluster

    async def command(self, *words: str) -> tuple[int, str]:
        """Runs one of the operator's commands, for its exit code and output."""
        line = [str(self.binary), *words, "--cluster", str(self.folder)]
        run = await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True)
        return run.returncode, run.stdout + run.stderr

    def of_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def stop(self) -> None:
        for node in self.nodes:
            node.signal(signal.SIGKILL)
            if node.child:
                node.child.wait()
        self.process.terminate()
        self.process.wait()
