"""A rolling upgrade, while nodes fail, sends are shed, participants are away and banks join."""

import asyncio
import os
import random
from collections.abc import Awaitable
from pathlib import Path

from blackbox.faults import mandates, overload, rolling
from blackbox.faults.devnet import Node
from blackbox.faults.nemesis import ANY, RIVALRY
from blackbox.faults.stage import Stage, start
from blackbox.faults.standbys import WAYS, lose, mend
from blackbox.load.newcomers import admit
from blackbox.load.wallets import Intent
from blackbox.recorder import StallError, now

ROUND_S = 8
SURGES = 2


async def faults_beside(stage: Stage, *deeds: Awaitable[object]) -> None:
    """Each role has one lane of faults, on the nodes that the deeds have not set aside."""
    nemesis, end = stage.nemesis, now() + ROUND_S
    roles = sorted({node.role for node in stage.devnet.nodes if node not in nemesis.struck})
    lanes = (
        nemesis.lane(role, ANY | RIVALRY.get(role, {}), random.Random(stage.random.random()), end)
        for role in roles
    )
    await asyncio.gather(*lanes, *deeds)


async def be_away(stage: Stage, participant: str) -> None:
    """A payment must become final without it. It then ends its mandate, and signs another."""
    verifiers, wallet = stage.verifiers_of(participant), stage.session.spare
    losses = [(verifier, stage.random.choice(WAYS)) for verifier in verifiers]
    await asyncio.gather(*(lose(stage, *loss) for loss in losses))
    await mandates.pay_without(stage, participant)
    await mandates.sign(stage, participant, 0)
    unconfirmed = await wallet.submit(Intent(wallet.address, 1))
    await asyncio.sleep(3)
    await asyncio.gather(*(mend(*loss) for loss in losses))
    await wallet.receipt(unconfirmed)
    await sign_any(stage, participant)


async def sign_any(stage: Stage, participant: str) -> None:
    others = [other for other in stage.recorder.cluster["confirmers"] if other != participant]
    deputies = stage.random.sample(others, stage.random.randint(1, len(others)))
    await mandates.sign(stage, participant, stage.random.randint(1, len(deputies)), deputies)


async def reinstall(stage: Stage, nodes: list[Node], binary: Path) -> None:
    await asyncio.sleep(stage.random.uniform(0, ROUND_S / 2))
    await rolling.stop(stage, nodes)
    await start(rolling.install(nodes, binary))


async def turn(stage: Stage, host: str, binary: Path, with_a_surge: bool) -> None:
    """The faults begin just after `ok-to-stop` has said that all is well."""
    await rolling.wait_for_ok(stage, host)
    nodes = rolling.nodes_on(stage, host)
    here = {node.entry.get("participant") for node in nodes}
    away = stage.random.choice([p for p in stage.recorder.cluster["confirmers"] if p not in here])
    aside = {*nodes, *stage.verifiers_of(away)}
    stage.nemesis.struck |= aside
    deeds = [reinstall(stage, nodes, binary), be_away(stage, away)]
    await faults_beside(stage, *deeds, *([overload.surge(stage)] if with_a_surge else []))
    stage.nemesis.struck -= aside


async def together(stage: Stage) -> None:
    devnet, session, crowd = stage.devnet, stage.session, stage.session.crowd
    participants = stage.recorder.cluster["confirmers"]
    shape = len(devnet.of_role("front")), len(participants), len(devnet.of_role("log"))
    if shape != (2, 4, 5) or not crowd:
        raise StallError("this scenario needs --fronts 2 --confirmers 4 --replicas 5 and --crowd")
    old, new = devnet.binary, Path(os.environ["KESTREL_NEXT"]).resolve()
    crowd.resting = True
    for participant in participants:
        await sign_any(stage, participant)
    # A later surge may find its node dead, so the first meets no fault.
    await overload.surge(stage)
    hosts = rolling.hosts(stage)
    # The first host has a node of every role, and goes back once.
    turns = [(host, new) for host in stage.random.sample(hosts, len(hosts))]
    turns += [(hosts[0], old), (hosts[0], new)]
    surges = stage.random.sample(range(len(turns)), SURGES)
    for number, (host, binary) in enumerate(turns):
        joining = [admit(session, "elm")] if number == 1 else []
        await asyncio.gather(turn(stage, host, binary, number in surges), *joining)
        if number == len(hosts) // 2:
            await stage.nemesis.kill_together(list(devnet.nodes), stage.random)
    devnet.binary = new
    await asyncio.gather(
        rolling.activate_while_leaders_die(stage, []), admit(session, "oak"), overload.surge(stage)
    )
    await stage.nemesis.run(stage.duration_s)
    await rolling.next_version_is_in_force(stage, rolling.signs_of_the_stand_in)
    stage.rule("some sends were shed, and never sent again", crowd.given_up > 0, True)
    await stage.head_moves()
