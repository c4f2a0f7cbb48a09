"""Disks that forget, at the moments when that is most likely to lose something: P9."""

import asyncio
import contextlib
import signal

from blackbox.faults.devnet import Node
from blackbox.faults.nemesis import GROUPS, fail_syncs
from blackbox.faults.stage import Stage, kill, start
from blackbox.recorder import PATIENCE_S, StallError

SLOW_SYNCS = {"fault": "slow_sync", "delay_ms": 400, "only": {"path": "/wal/"}}


async def lose_disks(stage: Stage, bad: list[Node], disks: list[str]) -> None:
    await kill(bad)
    for node, disk in zip(bad, disks, strict=True):
        if disk == "old":
            node.restore("old")
        else:
            node.wipe()
        # After a reboot, a replica cannot know that its disk is old.
        if stage.random.random() < 0.5:
            node.cut_power()
        node.start()


async def outvote_the_keeper(stage: Stage, role: str, keeper_leads: bool) -> None:
    """Leaves one replica with every entry, and lets the others try to go on without it.

    A minority lags, and another returns on bad disks. If the keeper leads, it is cut off during
    the refills. Otherwise the leader's is an old disk, and the keeper is away from the start.
    """
    rng, leader = stage.random, await stage.leader(role)
    others = [node for node in stage.devnet.of_role(role) if node is not leader]
    rng.shuffle(others)
    lagging, current = others[: len(others) // 2], others[len(others) // 2 :]
    keeper, *bad = [leader, *current] if keeper_leads else [current[0], leader, *current[1:]]
    disks = ["empty" if keeper_leads else rng.choice(["old", "empty"]) for _ in bad]
    disks[0] = disks[0] if keeper_leads else "old"
    await asyncio.gather(*(n.save("old") for n, d in zip(bad, disks, strict=True) if d == "old"))
    # A paused replica's sockets go on receiving, so a dead one lags further.
    paused = [node for node in lagging if rng.random() < 0.5]
    dead = [node for node in lagging if node not in paused]
    for node in paused:
        node.signal(signal.SIGSTOP)
    await kill(dead)
    await stage.head_moves(keeper.entry["url"] if role == "ledger" else "")
    stage.note(f"{' and '.join(disks)} disks in the {role}, with {len(lagging)} lagging")
    cut = {"fault": "cut", "peers": [node.name for node in lagging + bad]}
    if keeper_leads:
        # The refill would otherwise be over before the cut.
        await asyncio.gather(*(node.set_fault(SLOW_SYNCS) for node in bad))
    else:
        await keeper.set_fault(cut)
    await lose_disks(stage, bad, disks)
    if keeper_leads:
        await refill_begins(bad[0])
        await keeper.set_fault(cut)
        await asyncio.gather(*(node.set_fault(None) for node in bad))
    for node in paused:
        node.signal(signal.SIGCONT)
    for node in dead:
        node.start()
    await asyncio.sleep(rng.uniform(3, 5))
    await keeper.set_fault(None)
    await asyncio.gather(*(node.ready() for node in stage.devnet.of_role(role)))
    await stage.head_moves()


async def refill_begins(node: Node) -> None:
    """Waits until its Raft log has a header, a vote and some entries, or for about 5 s."""
    sizes = {0}
    for _ in range(500):
        with contextlib.suppress(FileNotFoundError):
            sizes.add(sum(file.stat().st_size for file in node.data.glob("raft/wal/*.wal")))
        if len(sizes) > 3:
            return
        await asyncio.sleep(0.01)


async def bad_disks(stage: Stage) -> None:
    """As many bad disks as are tolerated, in both ways and both groups."""
    # A short Raft log is refilled by one message, and so is never half there.
    world = stage.session.world
    usual, world.bulky_share = world.bulky_share, 1
    await asyncio.gather(stage.head_moves(), *(stage.fill_ledger() for _ in range(3)))
    world.bulky_share = usual
    for role in GROUPS:
        for keeper_leads in (True, False):
            await outvote_the_keeper(stage, role, keeper_leads)


async def fail_each(stage: Stage, role: str) -> None:
    for node in stage.devnet.of_role(role):
        only = {"path": "/wal/" if stage.random.random() < 0.7 else "/", "after": 2}
        stopped = await fail_syncs(node, only, PATIENCE_S if role in GROUPS else 2)
        if role in GROUPS and not stopped:
            raise StallError(f"{node.name} went on after a failed sync")
        stage.note("failed sync")
        await start([node])


async def failed_syncs(stage: Stage) -> None:
    """A sync fails on every replica and rpc node in turn. Later the power fails everywhere."""
    await asyncio.gather(*(fail_each(stage, role) for role in (*GROUPS, "rpc")))
    await stage.head_moves()
    await kill(stage.devnet.nodes)
    stage.note("power cut together")
    for node in stage.devnet.nodes:
        node.cut_power()
    await start(stage.devnet.nodes)
    await stage.head_moves()
