"""Front nodes that are killed, cut off, stale and overloaded. They need `--fronts 2` or more."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from blackbox.faults import overload
from blackbox.faults.devnet import Node
from blackbox.faults.readers import CUT_S, let_run, pause_and_restart
from blackbox.faults.stage import Stage, kill, start
from blackbox.load.books import reach


@asynccontextmanager
async def cut(stage: Stage, node: Node, peers: list[Node]) -> AsyncIterator[None]:
    await node.cut_from(peers)
    stage.note(f"{node.role} cut from {' and '.join(sorted({peer.role for peer in peers}))}")
    yield
    await node.set_fault(None)
    await reach(stage.session.world, node.entry["url"], await stage.head())


async def must_give_no_old_answer(stage: Stage, front: Node) -> None:
    """It is held to the same time as an rpc node that alone is cut off."""
    stage.recorder.write("note", what="one rpc node cut off", url=front.entry["url"])
    await let_run(stage, CUT_S)
    stage.recorder.write("note", what="that cut mended", url=front.entry["url"])


async def cut_off(stage: Stage, front: Node) -> None:
    async with cut(stage, front, stage.devnet.of_role("rpc")):
        await must_give_no_old_answer(stage, front)
    async with cut(stage, front, stage.devnet.of_role("log")):
        await let_run(stage, CUT_S)


async def stale(stage: Stage, front: Node) -> None:
    """It is left with an rpc node that lacks blocks which it has already shown."""
    (*others, lagging), ledgers = stage.devnet.of_role("rpc"), stage.devnet.of_role("ledger")
    async with cut(stage, lagging, ledgers):
        await asyncio.sleep(0.7)
        async with cut(stage, front, others):
            await must_give_no_old_answer(stage, front)
    # With Harrowgate away, each rpc node may take its own head for the newest.
    async with cut(stage, lagging, ledgers):
        await asyncio.sleep(0.7)
        await kill(ledgers)
        await let_run(stage, 3)
        await start(ledgers)


async def overloaded(stage: Stage, front: Node) -> None:
    """It sheds sends, while the other fronts take the same wallets' resends."""
    *others, full = stage.devnet.of_role("rpc")
    async with cut(stage, front, others):
        await overload.fill(stage, full, shedding=front)


async def all_faults(stage: Stage) -> None:
    (first, *_, last), rpcs = stage.devnet.of_role("front"), stage.devnet.of_role("rpc")
    await stage.head_moves()
    await pause_and_restart(stage, first, last)
    await pause_and_restart(stage, rpcs[0], rpcs[-1])
    await cut_off(stage, first)
    await stale(stage, last)
    await overloaded(stage, first)
    await stage.head_moves()
