"""Rpc nodes that fall behind in each way, under their readers and subscribers."""

import asyncio
import signal

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.load.books import reach

# Long enough for the node to notice, and then to be asked.
CUT_S = 8


async def cut_from_each_group(stage: Stage, node: Node) -> None:
    url = node.entry["url"]
    for role in ("ledger", "log"):
        await node.cut_from(stage.devnet.of_role(role))
        stage.recorder.write("note", what="one rpc node cut off", url=url)
        await asyncio.sleep(CUT_S)
        stage.recorder.write("note", what="that cut mended", url=url)
        await node.set_fault(None)
        await reach(stage.session.world, url, await stage.head())


async def pause_and_restart(stage: Stage, paused: Node, restarted: Node) -> None:
    """The pause is too short for a subscriber to give up, so the node must make it good."""
    paused.signal(signal.SIGSTOP)
    stage.note("rpc node paused")
    await asyncio.sleep(2.5)
    paused.signal(signal.SIGCONT)
    await stage.head_moves()
    await kill([restarted])
    stage.note("rpc node restarts")
    await start([restarted])
    await stage.head_moves()


async def lagging_readers(stage: Stage) -> None:
    first, *_, last = stage.devnet.of_role("rpc")
    await stage.head_moves()
    await cut_from_each_group(stage, last)
    await pause_and_restart(stage, first, last)
    with stage.archive_away():
        await pause_and_restart(stage, last, first)
    await stage.head_moves()
