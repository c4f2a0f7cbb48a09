"""Asks a quiet node the same odd calls alone, in a batch of one method, and in a mixed batch."""

import json

from blackbox.load.world import World
from blackbox.recorder import Json, is_definite

SEND, STATUS = "eth_sendRawTransaction", "kestrel_getTransactionStatus"
OTHER_CALL = {"jsonrpc": "2.0", "id": "other", "method": "eth_chainId", "params": []}
UNKNOWN_HASH = "0x" + "00" * 32
TRIES = 3
ODD_IDS = [None, 0, 0, -1, 1.5, 2**64 - 1, 2**64, "", 'a "b" \\ \n \u00e9', True, [1]]


def oddities(good: Json) -> list[Json]:
    """Variants of a good call. Each goes in a batch of its own, so that none hides another."""
    [text] = good["params"]
    texts = ["0x" + text[2:].upper(), text[2:], "0X" + text[2:], text[:-1], text[:-1] + "g"]
    texts += ["0x", "", "0x" + "00" * 32]
    params = [[], [None], [7], [[text]], [text, None], [text, text], {"hash": text}, None, text]
    return [
        *(good | {"id": id_} for id_ in ODD_IDS),
        *(good | {"params": p} for p in [*params, *([t] for t in texts)]),
        *({k: v for k, v in good.items() if k != key} for key in ("id", "params", "jsonrpc")),
        good | {"jsonrpc": "1.0"},
        good | {"extra": 1},
        dict(reversed(good.items())),
    ]


async def compare_at(world: World, url: str, calls: list[Json]) -> None:
    async def post(body: Json) -> Json:
        async with world.recorder.session.post(url, json=body) as reply:
            return json.loads(await reply.text() or "null")

    # The three are asked at different moments, and an election makes a node unsure for one of them.
    for tries_left in reversed(range(TRIES)):
        alone = [await post(call) for call in calls]
        pure, mixed = await post(calls), await post([*calls, OTHER_CALL])
        is_last = not tries_left or all(map(is_definite, filter(None, [*alone, *pure, *mixed])))
        kind = "comparison" if is_last else "doubted_comparison"
        world.recorder.write(kind, url=url, calls=calls, alone=alone, pure=pure, mixed=mixed)
        if is_last:
            return
        await world.recorder.settle(STATUS, UNKNOWN_HASH, url=url)


async def compare(world: World) -> None:
    """Only bytes that are in the log, or can never be, are sent again, so nothing changes."""
    settled = {*world.accepted, *(tx["hash"] for tx in world.signed if tx["flaw"])}
    hashes = [hash_ for hash_ in world.samples if hash_ in settled]
    hashes = world.random.sample(hashes, min(len(hashes), 100))
    for method, texts in ((SEND, [world.samples[h] for h in hashes]), (STATUS, hashes)):
        calls = [
            {"jsonrpc": "2.0", "id": id_, "method": method, "params": [text]}
            for id_, text in enumerate(texts + texts[:3])
        ]
        url = world.random.choice(world.recorder.cluster["rpc"])
        await compare_at(world, url, calls)
        for odd in oddities(calls[0]):
            await compare_at(world, url, [calls[1], odd, calls[2]])
