"""A flipped bit in a block or segment file, which no start reads, and then readers that need it."""

import asyncio
import os
from pathlib import Path

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.load.books import reach
from blackbox.recorder import PATIENCE_S, StallError, now, request

# For each role, its files, and a size that only bulky or whole ones have.
WHOLE = {"rpc": ("history/blocks/*/*[0-9]", 2**18), "log": ("links/*[0-9]", 6 * 2**20)}
# A start checks an rpc node's newest files, and fetches a damaged one again.
CHECKED_BLOCKS = 16
LEAST_WINDOW_MS = 3_600_000


def oldest_blob(node: Node) -> Path | None:
    """A start also reads all of the Raft log, whose files the links share."""
    pattern, least = WHOLE[node.role]
    paths = sorted(node.data.rglob(pattern), key=lambda path: int(path.name))
    unchecked = paths[:-CHECKED_BLOCKS] if node.role == "rpc" else paths
    in_raft_log = {entry.inode() for wal in node.data.glob("raft/wal") for entry in os.scandir(wal)}
    whole = (path for path in unchecked if path.stat().st_size >= least)
    return next((path for path in whole if path.stat().st_ino not in in_raft_log), None)


async def find_a_blob(stage: Stage, node: Node) -> Path:
    world = stage.session.world
    usual, world.bulky_share = world.bulky_share, 1
    deadline = now() + 2 * PATIENCE_S
    while not (blob := oldest_blob(node)):
        if now() > deadline:
            raise StallError(f"{node.name} wrote no blob file, so this scenario tests nothing")
        await asyncio.sleep(1)
    world.bulky_share = usual
    await stage.head_moves()
    return blob


async def flip(stage: Stage, node: Node, blob: Path) -> None:
    await node.kill()
    # A block's file ends with its keys and its state diff, which no reply needs.
    offset = stage.random.randrange(blob.stat().st_size * 3 // 4)
    with blob.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    node.damaged = True
    stage.note(f"flipped blob at {node.role}")
    await start([node])
    if not node.damaged:
        raise StallError(f"{node.name}'s start found the bit, so this scenario tests nothing")


async def unserved_blocks(stage: Stage, node: Node) -> list[int]:
    """Every other block must be what another node gives."""
    recorder, url = stage.recorder, node.entry["url"]
    other = next(other for other in recorder.cluster["rpc"] if other != url)
    head = int((await recorder.settle("eth_blockNumber", url=url))["result"], 16)
    await reach(stage.session.world, other, head)
    wrong, failed = [], []
    for number in range(head + 1):
        params = [hex(number), True]
        [true] = await recorder.bulk(other, "eth_getBlockByNumber", [params])
        reply = await recorder.post(url, None, request("eth_getBlockByNumber", *params), 30)
        failed += [number] if "result" not in reply else []
        wrong += [number] if reply.get("result", true) != true else []
    stage.rule("wrong blocks from a damaged history", wrong, [])
    return failed


async def read_damaged_history(stage: Stage, node: Node) -> None:
    """Without the archive just that block is an error, and with it none is."""
    blob = await find_a_blob(stage, node)
    number = int(blob.name)
    while await node.metric("kestrel_rpc_history_unarchived_blocks") >= CHECKED_BLOCKS:
        await stage.head_moves()
    with stage.archive_away():
        await flip(stage, node, blob)
        stage.rule("blocks with no good copy", await unserved_blocks(stage, node), [number])
    # The node takes a moment to notice that the archive is back.
    await stage.recorder.bulk(node.entry["url"], "eth_getBlockByNumber", [[hex(number), True]])
    stage.rule("blocks that the archive does not make good", await unserved_blocks(stage, node), [])
    await node.kill()
    node.wipe()
    await start([node])


async def replay_damaged_log(stage: Stage, node: Node) -> None:
    """Every follower replays the log from the start, and can read it only from this replica."""
    await flip(stage, node, await find_a_blob(stage, node))
    followers = [n for role in ("rpc", "builder", "verifier") for n in stage.devnet.of_role(role)]
    others = [other for other in stage.devnet.of_role("log") if other is not node]
    await kill(followers)
    await asyncio.gather(*(other.cut_from(followers) for other in others))
    for follower in followers:
        follower.wipe()
        follower.start()
    deadline = now() + PATIENCE_S
    while node.damaged:
        if now() > deadline:
            raise StallError(f"{node.name} never stopped: it served the bit, or nobody read it")
        await asyncio.sleep(0.1)
    await asyncio.gather(*(other.set_fault(None) for other in others))
    await asyncio.gather(*(each.ready() for each in (node, *followers)))


async def damaged_blobs(stage: Stage) -> None:
    if stage.session.times["retainMs"] < LEAST_WINDOW_MS:
        raise StallError("this scenario needs a long window, which drops no damaged file unread")
    for role, read in (("rpc", read_damaged_history), ("log", replay_damaged_log)):
        await read(stage, stage.random.choice(stage.devnet.of_role(role)))
        await stage.head_moves()
