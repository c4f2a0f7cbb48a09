"""Rpc nodes that fall behind in each way, under their readers and subscribers."""

import asyncio
import signal

from blackbox.checks.readers import LONGEST_STEP_S, NOTICE_S
from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.load.books import reach
from blackbox.recorder import now

# Long enough for the node to notice, and then to be asked.
CUT_S = NOTICE_S + 3


async def let_run(stage: Stage, seconds: float) -> None:
    """Waits for that much time, not counting any in which the machine stalls."""
    while seconds > 0:
        began = now()
        await asyncio.sleep(0.1)
        stage.note("the machine ran")
        seconds -= min(now() - began, LONGEST_STEP_S)


async def cut_from_each_group(stage: Stage, node: Node) -> None:
    url, of_role = node.entry["url"], stage.devnet.of_role
    all_but_log = [n for n in stage.devnet.nodes if n is not node and n not in of_role("log")]
    for peers in (of_role("ledger"), of_role("log"), all_but_log):
        await node.cut_from(peers)
        stage.recorder.write("note", what="one rpc node cut off", url=url)
        await let_run(stage, CUT_S)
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
