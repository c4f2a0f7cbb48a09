"""Readers of heads, statuses, receipts and feeds."""

import asyncio
from contextlib import suppress
from functools import partial

from blackbox.load.world import HOT_SLOTS, World
from blackbox.recorder import ATTEMPT_S, TRANSPORT_ERRORS, Json, first_block, now, request

TALLY_WAYS = ("balance", "storage", "call")


async def read_heads(world: World) -> None:
    """Asks Kestrel and then Harrowgate, so that running ahead shows."""
    recorder = world.recorder
    tag = world.random.choice(["finalized", "latest", "safe"])
    await recorder.call("eth_getBlockByNumber", tag, False)
    await recorder.call("eth_blockNumber")
    call = await recorder.call("harrowgate_getHead", {}, party="operator")
    if "result" in call:
        world.head = int(call["result"]["number"], 16)


async def read_committed_nonce(world: World) -> None:
    """Asks about a recent sender, whose newest transactions are not committed yet."""
    recorder, tag = world.recorder, world.random.choice(["finalized", "latest", "safe"])
    await recorder.call("eth_getTransactionCount", world.recent(world.signed, 50)["sender"], tag)
    await recorder.call("harrowgate_getHead", {}, party="operator")


async def read_outcome(world: World) -> None:
    hash_ = world.recent(world.accepted, world.random.choice([2, 100, 300, 100_000]))
    method = "kestrel_getTransactionStatus" if world.chance(0.8) else "eth_getTransactionReceipt"
    status = (await world.recorder.call(method, hash_)).get("result") or {}
    if "blockHash" in status and world.chance(0.3):
        await world.recorder.call("kestrel_getBlockStatus", status["blockHash"])


async def read_transaction(world: World) -> None:
    hash_ = world.recent(world.accepted, world.random.choice([2, 300, 100_000]))
    await world.recorder.call("eth_getTransactionByHash", hash_)


async def read_past(world: World) -> None:
    """A block that the node lacks, or no longer has the state of, gives an error."""
    number = max(0, world.head - world.random.choice([0, 1, 3, 20, 120]))
    await world.recorder.call(
        "eth_getProof", world.recent(world.signed, 500)["sender"], [], hex(number)
    )


async def read_outcomes(world: World) -> None:
    """A batch of only status queries, about hashes that are new, old or not yet sent."""
    hashes = [world.recent(world.accepted, window) for window in (2, 100, 100, 5000, 100_000)]
    hashes.append(world.recent(world.signed, 20)["hash"])
    await world.recorder.batch("kestrel_getTransactionStatus", [{"params": [h]} for h in hashes])


async def read_tally(world: World) -> None:
    """Asks the pending state, in one of three ways, how often the tally contract was called."""
    slot = world.random.randrange(HOT_SLOTS)
    await read_tally_at(world, "", world.random.choice(TALLY_WAYS), slot)


async def read_tally_at(world: World, url: str, way: str, slot: int) -> None:
    call = partial(world.recorder.call, url=url)
    if way == "balance":
        await call("eth_getBalance", world.tally, "pending", tally=None)
    elif way == "storage":
        await call("eth_getStorageAt", world.tally, hex(slot), "pending", tally=slot)
    else:
        await call("eth_call", {"to": world.tally, "data": f"0x{slot:064x}"}, "pending", tally=slot)


async def read_proposal(world: World) -> None:
    await world.recorder.call("eth_getBlockByNumber", "pending", False, proposal=True)


async def read_cash(world: World) -> None:
    method = world.random.choice(["harrowgate_getBacking", "harrowgate_listBanks"])
    await world.recorder.call(method, {}, party="operator")
    await world.recorder.call("harrowgate_getBalance", {}, party=world.random.choice(world.banks))


async def page_updates(world: World, cursors: dict[str, int]) -> None:
    bank = world.random.choice(world.banks)
    params = {"after": hex(cursors.get(bank, 0)), "limit": "0x64"}
    call = await world.recorder.call("harrowgate_getUpdates", params, party=bank)
    if updates := call.get("result", {}).get("updates"):
        cursors[bank] = int(updates[-1]["seq"], 16)


async def follow_from_now(world: World, method: str, *params: Json) -> None:
    async for _ in world.recorder.follow(method, list(params)):
        pass


async def poll_filter(world: World, topic: str, method: str, *params: Json) -> None:
    """Records a filter's changes as pushes. A lost poll may have taken some, and ends it."""
    recorder = world.recorder
    while True:
        made = await recorder.settle(method, *params)
        tags = {"url": made["url"], "party": None, "topic": topic, "since": now()}
        tags["from"] = first_block(params)
        poll = request("eth_getFilterChanges", made.get("result"))
        with suppress(*TRANSPORT_ERRORS):
            while "result" in (reply := await recorder.post(made["url"], None, poll, ATTEMPT_S)):
                for change in reply["result"]:
                    recorder.write("push", **tags, result=change)
                await asyncio.sleep(world.random.uniform(0, 2))
        await asyncio.sleep(0.2)


async def follow_logs_from_the_past(world: World, address: str, start: int) -> None:
    """Each new subscription starts a few blocks before the last log that was seen."""
    terms = {"address": address, "fromBlock": hex(start)}
    async for log in world.recorder.follow("kestrel_subscribe", ["logs", terms]):
        terms["fromBlock"] = hex(max(start, int(log["blockNumber"], 16) - 3))


async def follow_updates(world: World, bank: str, after: int) -> None:
    start = {"after": hex(after)}
    async for updates in world.recorder.follow("harrowgate_subscribeUpdates", [start], bank):
        start["after"] = updates[-1]["seq"]


async def follow_outcomes(world: World, after: int) -> None:
    start = {"from": hex(after + 1)}
    async for block in world.recorder.follow("kestrel_subscribe", ["outcomes", start]):
        start["from"] = hex(int(block["number"], 16) + 1)
