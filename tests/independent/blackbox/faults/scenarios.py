"""Outages that stop the chain on purpose. Each ends with every node running again."""

import asyncio
import os
import random
import signal
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from blackbox.faults.devnet import Devnet, Node
from blackbox.faults.nemesis import Nemesis
from blackbox.load.forger import forgeries
from blackbox.recorder import PATIENCE_S, Recorder, StallError, now


@dataclass
class Stage:
    devnet: Devnet
    nemesis: Nemesis
    recorder: Recorder
    random: random.Random
    duration_s: float
    hold_s: float

    def note(self, what: str) -> None:
        self.recorder.write("note", what=what)

    async def head(self) -> int:
        return int(
            (await self.recorder.ask("harrowgate_getHead", {}, party="operator"))["number"], 16
        )

    async def head_moves(self) -> None:
        start, deadline = await self.head(), now() + PATIENCE_S
        while await self.head() < start + 3:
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


async def calm(stage: Stage) -> None:
    await asyncio.sleep(stage.duration_s)


async def random_faults(stage: Stage) -> None:
    await stage.nemesis.run(stage.duration_s)
    await stage.head_moves()


async def harrowgate_away(stage: Stage) -> None:
    """Every ledger is dead or paused for longer than a hold, while other nodes restart."""
    ledgers, paused = stage.devnet.of_role("ledger"), stage.random.random() < 0.5
    await stage.head_moves()
    for node in ledgers:
        node.signal(signal.SIGSTOP)
    if not paused:
        await kill(ledgers)
    stage.note("harrowgate away")
    for role in ("rpc", "builder", "verifier", "log"):
        await asyncio.sleep(stage.hold_s / 4 + 1)
        await stage.bounce(role)
    url, deadline = stage.recorder.cluster["rpc"][0], now() + PATIENCE_S
    while (await stage.recorder.settle("kestrel_getPipeline", url=url))["result"][
        "harrowgateReachable"
    ]:
        if now() > deadline:
            raise StallError("the rpc node never noticed the outage")
        await asyncio.sleep(0.2)
    stage.note("outage noticed")
    await asyncio.gather(asyncio.sleep(4), stage.status_says(1, "a quorum of Harrowgate"))
    stage.note("harrowgate back")
    for node in ledgers:
        node.signal(signal.SIGCONT)
    if not paused:
        await start(ledgers)
    await stage.head_moves()


async def provers_down(stage: Stage) -> None:
    """No proof is made for longer than a hold, so holds lapse under editing banks."""
    provers = stage.devnet.of_role("prover")
    await stage.head_moves()
    await kill(provers)
    await asyncio.sleep(stage.hold_s + 3)
    await stage.status_says(1, "a prover")
    await stage.bounce("builder")
    await start(provers)
    await stage.head_moves()


async def participant_down(stage: Stage) -> None:
    """One participant is wholly down for longer than a hold, until the operator removes it."""
    participant = stage.recorder.cluster["confirmers"][-1]
    verifiers = [n for n in stage.devnet.nodes if n.entry.get("participant") == participant]
    await stage.head_moves()
    await kill(verifiers)
    # What it has confirmed was accepted before this, so nothing accepted later may commit.
    stage.note("participant down")
    await asyncio.sleep(stage.hold_s + 3)
    await stage.status_says(1, f"a verifier of {participant}")
    stage.note("removing the participant")
    removal = {"commandId": "remove", "participant": participant}
    await stage.recorder.ask("harrowgate_removeConfirmer", removal, party="operator")
    await stage.head_moves()
    await start(verifiers)


async def old_journal(stage: Stage) -> None:
    """Cuts short a ledger's journal that has a newer one after it, which is no torn last write."""
    node, recorder = stage.devnet.of_role("ledger")[0], stage.recorder
    # The last bank is not in the record, and deals only with itself.
    bank, url = recorder.cluster["banks"][-1]["name"], recorder.cluster["ledger"][0]
    terms = {"recipient": bank, "amount": "0x1", "drawer": "any"}
    for _ in range(200):
        if len(journals := sorted(node.data.rglob("*.jnl"))) > 1:
            break
        filler = [[terms | {"commandId": stage.random.randbytes(60).hex()}] for _ in range(4000)]
        await recorder.bulk(url, "harrowgate_createAllocation", filler, bank)
    else:
        raise StallError("the ledger never kept two journals, so this scenario tests nothing")
    await asyncio.sleep(2)
    await node.kill()
    os.truncate(journals[0], journals[0].stat().st_size // 3)
    node.damaged = True
    stage.note("old journal truncated")
    node.start()
    await node.ready()
    await stage.head_moves()


async def outages(stage: Stage) -> None:
    for scenario in (provers_down, harrowgate_away, participant_down):
        await scenario(stage)


async def save_ledgers(stage: Stage) -> None:
    for node in stage.devnet.of_role("ledger"):
        await node.save("early")


async def forge_on_early_ledgers(stage: Stage, first: int, number: int) -> None:
    """Winds Harrowgate back, alone, so that a known submission is its next block.

    No outsider can get a proof before its block commits, so only here can a forgery reach the
    checks that come after the block's number. These calls are marked, as they are another history.
    """
    numbers = range(first + 1, number + 1)
    ask, ledgers = stage.recorder.ask, stage.devnet.of_role("ledger")
    commits = [
        await ask("harrowgate_getCommit", {"number": hex(n)}, party="builder") for n in numbers
    ]
    await kill(stage.devnet.nodes)
    stage.note("wound back")
    for node in ledgers:
        node.restore("early")
    await start(ledgers)
    for commit in commits:
        attempts = forgeries(commit["submission"]) if commit is commits[-1] else []
        for reason, submission in [*attempts, (None, commit["submission"])]:
            await stage.recorder.settle(
                "harrowgate_commit", submission, party="builder", expect=reason
            )
            head = int(commit["number"], 16) - (reason is not None)
            if commit is commits[-1]:
                await stage.recorder.settle(
                    "harrowgate_getHead", {}, party="builder", expect=hex(head)
                )


SCENARIOS: dict[str, Callable[[Stage], Awaitable[None]]] = {
    "calm": calm,
    "random": random_faults,
    "harrowgate-away": harrowgate_away,
    "provers-down": provers_down,
    "participant-down": participant_down,
    "outages": outages,
    "old-journal": old_journal,
}
