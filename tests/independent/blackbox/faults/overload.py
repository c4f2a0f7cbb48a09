"""Rpc nodes with no room. They shed sends, and so do fronts that have no other to ask."""

import asyncio
from functools import partial
from pathlib import Path

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.load.crowd import SURGE_S
from blackbox.recorder import PATIENCE_S, StallError, now

SHED = 'kestrel_rpc_sends_failed_total{reason="overloaded"}'
ENOUGH = 200
NARROW = {"fault": "capped_link", "kbit_s": 24_000}


async def surge(stage: Stage) -> None:
    """The crowd offers one node more than the chain can take, so that its gate closes.

    One Python process cannot outrun the chain, so the log's links are narrowed meanwhile.
    """
    crowd, logs = stage.session.crowd, stage.devnet.of_role("log")
    if not crowd:
        raise StallError("a surge needs --crowd")
    batches = await crowd.sign_burst(SURGE_S)
    door = stage.random.choice(stage.devnet.of_role("front") + stage.devnet.of_role("rpc"))
    await door.ready()
    await asyncio.gather(*(node.set_fault(NARROW, "surge") for node in logs))
    stage.note(f"surge at {door.role}")
    await crowd.at_its_rate(batches, partial(crowd.press, door.entry["url"]), len(batches))
    await asyncio.gather(*(node.set_fault(None, "surge") for node in logs))


async def full_node(stage: Stage) -> None:
    """One rpc node sheds sends, while the others take the same wallets' resends."""
    node = stage.devnet.of_role("rpc")[-1]
    await fill(stage, node, shedding=node)


async def fill(stage: Stage, node: Node, shedding: Node) -> None:
    """Its backlog holds 512 transactions, and fills while no block can be proved."""
    provers = stage.devnet.of_role("prover")
    config = Path(node.entry["config"])
    usual = config.read_text()

    async def restart_with(text: str) -> None:
        await node.kill()
        config.write_text(text)
        await start([node])

    await restart_with(usual + "\n[public.limits]\nbacklog_mib = 1\n")
    await stage.head_moves()
    await kill(provers)
    deadline = now() + PATIENCE_S
    while await shedding.metric(SHED) < ENOUGH:
        if now() > deadline:
            raise StallError(f"{shedding.name} shed too few sends")
        await asyncio.sleep(0.5)
    stage.note("sends shed")
    await start(provers)
    await stage.head_moves()
    await restart_with(usual)
