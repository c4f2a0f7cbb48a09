"""What a scenario acts on, and the steps that scenarios share."""

import asyncio
import random
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from blackbox.faults.devnet import Devnet, Node
from blackbox.faults.nemesis import Nemesis
from blackbox.load.session import Session
from blackbox.recorder import PATIENCE_S, Json, Recorder, StallError, now


@dataclass
class Stage:
    devnet: Devnet
    nemesis: Nemesis
    recorder: Recorder
    session: Session
    random: random.Random
    duration_s: float
    hold_s: float

    def note(self, what: str) -> None:
        self.recorder.write("note", what=what)

    def rule(self, name: str, got: Json, wanted: Json) -> None:
        self.recorder.write("rule", name=name, got={"answer": got}, wanted={"answer": wanted})

    @contextmanager
    def archive_away(self) -> Iterator[None]:
        archive, away = (self.devnet.folder / name for name in ("archive", "archive-away"))
        archive.rename(away)
        self.note("archive away")
        yield
        away.rename(archive)
        self.note("archive back")

    async def start_without_archive(self, group: list[Node]) -> None:
        """A group that has stopped altogether has no lease, so the operator has to extend it."""
        starting = asyncio.create_task(start(group))
        while not starting.done():
            await self.devnet.command("replica", "confirm-epoch", "--for", "1h")
            await asyncio.wait([starting], timeout=0.2)
        await starting

    def verifiers_of(self, participant: str) -> list[Node]:
        return [n for n in self.devnet.nodes if n.entry.get("participant") == participant]

    async def leader(self, role: str) -> Node:
        deadline = now() + PATIENCE_S
        while now() < deadline:
            for node in self.devnet.of_role(role):
                if (await node.status()).get("leader"):
                    return node
            await asyncio.sleep(0.1)
        raise StallError(f"the {role} group has no leader")

    async def head(self, url: str = "") -> int:
        call = await self.recorder.settle("harrowgate_getHead", {}, party="operator", url=url)
        return int(call["result"]["number"], 16)

    async def head_moves(self, url: str = "") -> None:
        """`url` names a ledger to ask, since one that is paused would cost a timeout."""
        start, deadline = await self.head(url), now() + PATIENCE_S
        while await self.head(url) < start + 3:
            if now() > deadline:
                raise StallError(f"the head stayed near {start}")
            await asyncio.sleep(0.2)

    async def status_says(self, wanted: int, naming: str) -> None:
        """Asks until it does, since restarts elsewhere and a busy machine can stall it too."""
        deadline = now() + PATIENCE_S
        while True:
            code, output = await self.devnet.command("status")
            if (code == wanted and naming in output) or now() > deadline:
                break
            await asyncio.sleep(0.5)
        self.recorder.write("command", code=code, output=output, wanted=wanted, naming=naming)

    async def audit(self) -> None:
        """It exits with 2 if it could not read the records, which is no verdict."""
        deadline = now() + PATIENCE_S
        while (run := await self.devnet.command("audit"))[0] == 2 and now() < deadline:
            await asyncio.sleep(0.5)
        self.recorder.write("command", code=run[0], output=run[1], wanted=0, naming="")

    async def fill_ledger(self, method: str = "createAllocation", terms: Json = None) -> None:
        """The last bank is not in the record, and deals with nobody who is."""
        cluster = self.recorder.cluster
        bank, url = cluster["banks"][-1]["name"], cluster["ledger"][0]
        terms = terms or {"recipient": bank, "amount": "0x1", "drawer": "any"}
        filler = [[terms | {"commandId": self.random.randbytes(60).hex()}] for _ in range(4000)]
        await self.recorder.bulk(url, f"harrowgate_{method}", filler, bank)

    async def bounce(self, role: str) -> None:
        """Restarts a role's last node, perhaps wiped, without waiting for it."""
        node = self.devnet.of_role(role)[-1]
        await node.kill()
        if self.random.random() < 0.5:
            node.wipe()
        node.start()


async def kill(nodes: list[Node]) -> None:
    await asyncio.gather(*(node.kill() for node in nodes))


async def start(nodes: list[Node]) -> None:
    for node in nodes:
        node.start()
    await asyncio.gather(*(node.ready() for node in nodes))
