"""Accounts with no cash, which type 4 transactions delegate to the tally contract and back."""

from coincurve import PrivateKey
from eth_utils.crypto import keccak

from blackbox.load import ethereum
from blackbox.load.world import World
from blackbox.recorder import Json

DELEGATES = 6


def create(world: World) -> None:
    for index in range(DELEGATES):
        key = PrivateKey(keccak(text=f"delegate {world.run} {index}"))
        world.delegates[ethereum.address_of(key)] = {"key": key, "nonce": 0}


def authorize(world: World) -> tuple[Json, list[Json]]:
    """An authorization's terms and its signed form. Its nonce is a guess, so many are void."""
    authority, own = world.random.choice(list(world.delegates)), world.recorder.cluster["chainId"]
    delegate = world.delegates[authority]
    chain = world.random.choice([own, own, own, 0, 1])
    target = world.tally if world.chance(0.7) else ethereum.ZERO
    terms = {"authority": authority, "target": target, "nonce": delegate["nonce"]}
    delegate["nonce"] += chain != 1
    signed = ethereum.authorization(delegate["key"], chain, target, terms["nonce"])
    return terms | {"forThisChain": chain != 1}, signed


async def read_nonce(world: World) -> None:
    address = world.random.choice(list(world.delegates))
    call = await world.recorder.call("eth_getTransactionCount", address, "pending")
    if "result" in call:
        world.delegates[address]["nonce"] = int(call["result"], 16)
