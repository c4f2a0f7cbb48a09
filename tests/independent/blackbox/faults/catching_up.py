"""Nodes that are too far behind to replay, and must fetch tables or a snapshot from a peer."""

import asyncio
import signal

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.recorder import PATIENCE_S, StallError, now

# The Raft log is kept to 64 MiB, and a follower replays up to 300,000 records.
LEDGER_FILLS = 132
LOG_BYTES = 100 * 2**20
SNAPSHOT_RECORDS = 320_000
COPY_FAULTS = ("source dies", "source stalls", "leader dies", "copier restarts")


async def begins_copy(node: Node, peers: list[Node], seen: int) -> Node:
    """Waits for the log's line about a copy, past its first `seen` characters, for the source."""
    deadline = now() + PATIENCE_S
    while not (lines := [row for row in node.log()[seen:].splitlines() if "copying tables" in row]):
        if now() > deadline:
            raise StallError(f"{node.name} copied no tables, so this scenario tests nothing")
        await asyncio.sleep(0.002)
    return next(peer for peer in peers if peer.name in lines[-1])


async def disturbed_copy(stage: Stage, node: Node, faults: list[str]) -> None:
    """Starts a replica, holds it still as its copy begins, and does the faults meanwhile."""
    peers = [peer for peer in stage.devnet.of_role(node.role) if peer is not node]
    seen = len(node.log())
    node.start()
    source = await begins_copy(node, peers, seen)
    await asyncio.sleep(stage.random.uniform(0, 0.03))
    node.signal(signal.SIGSTOP)
    midway = "copied the tables" not in node.log()[seen:]
    leaders = [peer for peer in peers if (await peer.status()).get("leader")]
    dead = {source} if "source dies" in faults else set()
    dead |= set(leaders if "leader dies" in faults else [])
    dead |= {node} if "copier restarts" in faults else set()
    if "source stalls" in faults:
        source.signal(signal.SIGSTOP)
    await kill(list(dead))
    node.signal(signal.SIGCONT)
    for fault in faults:
        stage.note(f"{fault} {'during' if midway else 'after'} a copy")
    await asyncio.sleep(stage.random.choice([0, 1, 5]))
    source.signal(signal.SIGCONT)
    await start(list(dead))
    await asyncio.gather(*(member.ready() for member in [node, *peers]))


async def copies_in(stage: Stage, role: str, old: Node) -> None:
    await old.kill()
    old.restore("outgrown")
    await disturbed_copy(stage, old, stage.random.sample(COPY_FAULTS, 2))
    end = now() + stage.duration_s
    while now() < end:
        node = stage.random.choice(stage.devnet.of_role(role))
        await node.kill()
        node.wipe()
        await disturbed_copy(stage, node, stage.random.sample(COPY_FAULTS, 2))
        await stage.head_moves()


async def copies(stage: Stage) -> None:
    """Both groups outgrow their Raft logs. Then replicas return on old and empty disks."""
    old = {role: stage.random.choice(stage.devnet.of_role(role)) for role in ("ledger", "log")}
    for node in old.values():
        await node.save("outgrown")
    world = stage.session.world
    usual, world.bulky_share = world.bulky_share, 1
    for _ in range(LEDGER_FILLS // 4):
        await asyncio.gather(*(stage.fill_ledger() for _ in range(4)))
    while await old["log"].metric("kestrel_raft_tables_bytes") < LOG_BYTES:
        await stage.head_moves()
    world.bulky_share = usual
    await asyncio.gather(*(copies_in(stage, role, node) for role, node in old.items()))


async def snapshots(stage: Stage) -> None:
    """After a crowd's long run, one follower of each role is wiped, and later all are restarted."""
    if not stage.session.crowd:
        raise StallError("this scenario needs --crowd")
    while len(stage.session.world.accepted) < SNAPSHOT_RECORDS:
        await stage.head_moves()
    roles = [stage.devnet.of_role(role) for role in ("rpc", "builder", "verifier")]
    followers = [node for nodes in roles for node in nodes]
    wiped = [stage.random.choice(nodes) for nodes in roles]
    await kill(wiped)
    for node in wiped:
        node.wipe()
    await start(wiped)
    if not any([await node.metric("kestrel_snapshot_sent_bytes_total") for node in followers]):
        raise StallError("no snapshot was sent, so this scenario tests nothing")
    stage.note("started from snapshots")
    await stage.head_moves()
    await kill(followers)
    stage.note("restarted from checkpoints")
    await start(followers)
    await stage.head_moves()
