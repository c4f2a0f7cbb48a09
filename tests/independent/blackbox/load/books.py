"""Reads everything from every node of a quiet cluster, before the load and after it."""

import asyncio
from functools import partial

from blackbox.load import ethereum, expiries
from blackbox.load.world import World
from blackbox.recorder import PATIENCE_S, Json, StallError, now


async def balances(world: World, url: str, addresses: list[str], head: int) -> Json:
    params: list[list[Json]] = [[address, hex(head)] for address in addresses]
    cash = await world.recorder.bulk(url, "eth_getBalance", params)
    nonces = await world.recorder.bulk(url, "eth_getTransactionCount", params)
    return {a: [int(c, 16), int(n, 16)] for a, c, n in zip(addresses, cash, nonces, strict=True)}


async def running_hash(world: World, url: str, head: int) -> Json:
    params = [world.recorder.cluster["gateway"], "0x0", hex(head)]
    return (await world.recorder.bulk(url, "eth_getStorageAt", [params]))[0]


async def reach(world: World, url: str, head: int) -> None:
    deadline = now() + PATIENCE_S
    while int((await world.recorder.settle("eth_blockNumber", url=url))["result"], 16) < head:
        if now() > deadline:
            raise StallError(f"{url} never reached block {head}")
        await asyncio.sleep(0.2)


async def read_head(world: World) -> int:
    return int((await world.recorder.ask("harrowgate_getHead", {}, party="operator"))["number"], 16)


async def opening(world: World, addresses: list[str]) -> Json:
    recorder = world.recorder
    # Read before the head, so that no later commit is missed.
    events = await recorder.ask("harrowgate_getUpdates", {"limit": "0x1"}, party="operator")
    head = await read_head(world)
    url = recorder.cluster["rpc"][0]
    await reach(world, url, head)
    banks = {}
    for bank in world.banks:
        page = await recorder.ask("harrowgate_getUpdates", {"limit": "0x1"}, party=bank)
        balance = await recorder.ask("harrowgate_getBalance", {}, party=bank)
        banks[bank] = balance | {"seq": int(page["last"], 16)}
    [block] = await recorder.bulk(url, "eth_getBlockByNumber", [[hex(head), False]])
    [count] = await recorder.bulk(url, "eth_getStorageAt", [[ethereum.PAYOUT, "0x0", hex(head)]])
    commit = await recorder.ask("harrowgate_getCommit", {"number": hex(head)}, party="operator")
    return {
        "head": head,
        "hash": block["hash"],
        "chainId": recorder.cluster["chainId"],
        "payouts": int(count, 16),
        "unpaidFees": commit["submission"]["manifest"]["unpaidFees"] if commit else "0x0",
        "operatorSeq": int(events["last"], 16),
        "accounts": await balances(world, url, addresses, head),
        "banks": banks,
        "backing": (await recorder.ask("harrowgate_getBacking", {}, party="operator"))["balance"],
        "allBanks": (await recorder.ask("harrowgate_listBanks", {}, party="operator"))["banks"],
        "runningHash": await running_hash(world, url, head),
        "gateway": recorder.cluster["gateway"],
        "operator": recorder.cluster["operator"],
    }


async def kestrel_state(world: World, url: str, first: Json, head: int) -> Json:
    await reach(world, url, head)
    delegates = await balances(world, url, list(world.delegates), head)
    codes = await world.recorder.bulk(url, "eth_getCode", [[a, hex(head)] for a in delegates])
    addresses = [*first["accounts"], world.forwarder, world.tally]
    return {
        "delegates": {a: [delegates[a][1], c] for a, c in zip(delegates, codes, strict=True)},
        "accounts": await balances(world, url, addresses, head),
        "runningHash": await running_hash(world, url, head),
    }


async def kestrel_books(world: World, url: str, first: Json, head: int) -> Json:
    """Empty blocks go on, so the state is read first, while the node still has it."""
    recorder, state = world.recorder, await kestrel_state(world, url, first, head)
    numbers = range(first["head"] + 1, head + 1)
    blocks = await recorder.bulk(url, "eth_getBlockByNumber", [[hex(n), False] for n in numbers])
    hashes = [tx["hash"] for tx in world.signed]
    statuses = await recorder.bulk(url, "kestrel_getTransactionStatus", [[h] for h in hashes])
    receipts = await recorder.bulk(url, "eth_getTransactionReceipt", [[h] for h in hashes])
    for receipt in filter(None, receipts):
        receipt["logs"] = [log["data"] for log in receipt["logs"]]
        del receipt["logsBloom"]
    # A search of one block is served however many logs it has.
    searches = [
        [{"address": first["gateway"], "fromBlock": hex(n), "toBlock": hex(n)}] for n in numbers
    ]
    logs = await recorder.bulk(url, "eth_getLogs", searches)
    return {
        **state,
        "blocks": blocks,
        "logs": [log for found in logs for log in found],
        "statuses": dict(zip(hashes, statuses, strict=True)),
        "receipts": dict(zip(hashes, receipts, strict=True)),
    }


async def read_all(world: World, url: str, method: str, params: list[Json]) -> list[Json]:
    return await world.recorder.bulk(url, f"harrowgate_{method}", [[p] for p in params], "operator")


async def statements(world: World, url: str, first: Json) -> dict[str, list[Json]]:
    read = partial(read_all, world, url)
    updates: dict[str, list[Json]] = {bank: [] for bank in world.banks}
    for bank, statement in updates.items():
        after = hex(first["banks"][bank]["seq"])
        while page := (await read("getUpdates", [{"bank": bank, "after": after}]))[0]["updates"]:
            statement += page
            after = page[-1]["seq"]
    return updates


async def operator_events(world: World, url: str, first: Json, head: int) -> list[Json]:
    """The operator's updates, up to the commit of `head`."""
    events, after = [], hex(first["operatorSeq"])
    while page := (await read_all(world, url, "getUpdates", [{"after": after}]))[0]["updates"]:
        for update in page:
            events.append(update)
            if update["kind"] == "committed" and int(update["blockNumber"], 16) == head:
                return events
        after = page[-1]["seq"]
    return events


async def harrowgate_books(world: World, url: str, first: Json, head: int) -> Json:
    read = partial(read_all, world, url)
    updates = await statements(world, url, first)
    allocations: list[Json] = []
    for bank in world.banks:
        query: Json = {"bank": bank, "role": "owner", "limit": hex(1000)}
        while query.get("cursor", True):
            [listed] = await read("listAllocations", [query])
            allocations += listed["allocations"]
            query["cursor"] = listed["cursor"]
    numbers = range(first["head"] + 1, head + 1)
    commits = await read("getCommit", [{"number": hex(n)} for n in numbers])
    legs = [leg for holder in world.signed + commits for leg in holder["legs"]]
    ids = sorted({leg["id"] for leg in legs if leg["kind"] == "withdrawal"})
    withdrawals = await read("getWithdrawal", [{"id": id_} for id_ in ids])
    return {
        "events": await operator_events(world, url, first, head),
        "allocations": allocations,
        "commits": commits,
        "updates": updates,
        "withdrawals": dict(zip(ids, withdrawals, strict=True)),
        "banks": {b["bank"]: b for b in await read("getBalance", [{"bank": b} for b in updates])},
        "backing": (await read("getBacking", [{}]))[0]["balance"],
    }


async def acts(world: World) -> list[Json]:
    found: list[Json] = []
    cursor = "0x0"
    while cursor:
        page = await world.recorder.ask("harrowgate_listActs", {"cursor": cursor}, party="operator")
        found, cursor = found + page["acts"], page["cursor"]
    return found


async def closing(world: World, first: Json) -> None:
    """Records the first node's books, and another's only where they differ."""
    head = await read_head(world)
    world.recorder.write("acts", acts=await acts(world))
    for side, read in (("rpc", kestrel_books), ("ledger", harrowgate_books)):
        urls = world.recorder.cluster[side]
        books = await asyncio.gather(*(read(world, url, first, head) for url in urls))
        if side == "ledger":
            last = await statements(world, urls[0], first)
            for replica in books:
                expiries.bring_forward(replica, last)
        dissent = {url: other for url, other in zip(urls, books, strict=True) if other != books[0]}
        world.recorder.write("closing", side=side, books=books[0], dissent=dissent)
