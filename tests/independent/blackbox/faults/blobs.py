"""A flipped bit in a block or segment file, which no start reads, and then readers that need it."""

import asyncio
import os
from pathlib import Path

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, kill, start
from blackbox.load.books import reach
from blackbox.recorder import PATIENCE_S, TRANSPORT_ERRORS, StallError, now, request

# For each role, its files, and a size that only bulky or whole ones have.
WHOLE = {"rpc": ("history/blocks/*/*[0-9]", 2**18), "log": ("links/*[0-9]", 6 * 2**20)}
# A start checks an rpc node's newest files, and fetches a damaged one again.
CHECKED_BLOCKS = 16


def oldest_blob(node: Node) -> Path | None:
    pattern, least = WHOLE[node.role]
    paths = sorted(node.data.rglob(pattern), key=lambda path: int(path.name))
    unchecked = paths[:-CHECKED_BLOCKS] if node.role == "rpc" else paths
    return next((path for path in unchecked if path.stat().st_size >= least), None)


async def flip_a_blob(stage: Stage, node: Node) -> None:
    world = stage.session.world
    usual, world.bulky_share = world.bulky_share, 1
    deadline = now() + PATIENCE_S
    while not (blob := oldest_blob(node)):
        if now() > deadline:
            raise StallError(f"{node.name} wrote no blob file, so this scenario tests nothing")
        await asyncio.sleep(1)
    world.bulky_share = usual
    await stage.head_moves()
    await node.kill()
    # A block's file ends with its keys and its state diff, which no reply needs.
    offset = stage.random.randrange(blob.stat().st_size // (8 if node.role == "rpc" else 1))
    with blob.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    node.damaged = True
    stage.note(f"flipped blob at {node.role}")
    await start([node])


async def read_damaged_history(stage: Stage, node: Node) -> None:
    """Each block is what another node gives, or an error. Then the disk is replaced."""
    recorder, url = stage.recorder, node.entry["url"]
    other = next(other for other in recorder.cluster["rpc"] if other != url)
    head = int((await recorder.settle("eth_blockNumber", url=url))["result"], 16)
    await reach(stage.session.world, other, head)
    wrong, failed = [], 0
    for number in range(head + 1):
        params = [hex(number), True]
        [true] = await recorder.bulk(other, "eth_getBlockByNumber", [params])
        try:
            reply = await recorder.post(url, None, request("eth_getBlockByNumber", *params), 30)
        except TRANSPORT_ERRORS:
            reply = {}
        failed += "result" not in reply
        wrong += [number] if reply.get("result", true) != true else []
    name = "a damaged history"
    recorder.write("rule", name=name, wanted={"wrong": []}, got={"wrong": wrong, "failed": failed})
    if not failed and not wrong and not await node.metric("kestrel_rpc_archive_reads_total"):
        raise StallError("no read met the flipped bit, so this scenario tests nothing")
    await node.kill()
    node.wipe()
    await start([node])


async def replay_damaged_log(stage: Stage, node: Node) -> None:
    """Every follower replays the log from the start, and some read it from this replica."""
    followers = [n for role in ("rpc", "builder", "verifier") for n in stage.devnet.of_role(role)]
    await kill(followers)
    for follower in followers:
        follower.wipe()
    await start(followers)
    await node.ready()
    if node.damaged:
        raise StallError(f"{node.name} never stopped: it served the bit, or nobody read it")


async def damaged_blobs(stage: Stage) -> None:
    for role, read in (("rpc", read_damaged_history), ("log", replay_damaged_log)):
        node = stage.random.choice(stage.devnet.of_role(role))
        await flip_a_blob(stage, node)
        await read(stage, node)
        await stage.head_moves()
