"""Readers of a withdrawal's fate, of old state, and of a wallet's list of transactions."""

from functools import partial

from blackbox.load.world import World
from blackbox.recorder import Json

PAGE = 20


async def read_withdrawal(world: World) -> None:
    tx = world.recent(world.signed, world.random.choice([20, 300, 100_000]))
    for leg in tx["legs"][:1]:
        if leg["kind"] == "withdrawal":
            await world.recorder.call("kestrel_getWithdrawalStatus", leg["id"])


async def read_old_account(world: World) -> None:
    """Any block will do, so that most have left the node's memory."""
    method = world.random.choice(["eth_getBalance", "eth_getTransactionCount"])
    sender, number = (
        world.random.choice(world.signed)["sender"],
        world.random.randint(0, world.head),
    )
    await world.recorder.call(method, sender, hex(number), past=True)


async def read_newest_transactions(world: World) -> None:
    sender = world.recent(world.signed, 500)["sender"]
    query = {"sender": sender, "limit": hex(PAGE), "newestFirst": True}
    await world.recorder.call("kestrel_getTransactionsBySender", query)


def clients(world: World) -> list[tuple[Json, float]]:
    rates = {read_withdrawal: 30.0, read_old_account: 4.0, read_newest_transactions: 3.0}
    return [(partial(read, world), per_s) for read, per_s in rates.items()]
