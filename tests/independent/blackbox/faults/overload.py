"""Rpc nodes with no room. They shed sends, and so do fronts that have no other to ask."""

import asyncio
from pathlib import Path

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.recorder import PATIENCE_S, StallError, now

SHED = 'kestrel_rpc_sends_failed_total{reason="overloaded"}'
ENOUGH = 200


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
