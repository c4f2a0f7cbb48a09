"""Leaders that are slow or deposed, and clients that ask at just the wrong node."""

import asyncio
import signal

from blackbox.faults.devnet import Node
from blackbox.faults.missed_records import accept_a_tally_call, read_pending
from blackbox.faults.nemesis import GROUPS, SLOW, slow_down
from blackbox.faults.stage import Stage
from blackbox.load.world import UNIT
from blackbox.recorder import Json, now

SLOW_FOR_S = 8


async def slow_machines(stage: Stage) -> None:
    """Both leaders, and one node of every other role, are slow together in each way."""
    others = sorted({node.role for node in stage.devnet.nodes} - set(GROUPS))
    for way in SLOW:
        nodes = [await stage.leader(role) for role in GROUPS]
        nodes += [stage.random.choice(stage.devnet.of_role(role)) for role in others]
        stage.note(f"{way} in every role")
        await asyncio.gather(*(slow_down(node, way, SLOW_FOR_S, stage.random) for node in nodes))
        await stage.head_moves()


async def top_up(stage: Stage, url: str) -> Json:
    world = stage.session.world
    allocation = world.steady[-1]
    params = {"commandId": world.new_ref().hex(), "id": allocation["id"], "amount": hex(UNIT)}
    method, owner = "harrowgate_topUpAllocation", allocation["owner"]
    await stage.recorder.settle(method, params, party=owner, url=url)
    return allocation


async def read_ledger(stage: Stage, url: str, allocation: Json) -> None:
    queries: Json = {"getAllocation": {"id": allocation["id"]}, "getUpdates": {"limit": "0x1"}}
    await asyncio.gather(
        *(
            stage.recorder.call(f"harrowgate_{method}", params, party=allocation["owner"], url=url)
            for method, params in (queries | {"getBalance": {}, "getHead": {}}).items()
        )
    )


async def depose(stage: Stage, role: str, asleep: bool) -> None:
    """The leader is left with a minority and one rpc node, while the other side goes on.

    If it is `asleep` meanwhile, no timer of its own has run when it finds the reads waiting.
    """
    leader, rpcs = await stage.leader(role), stage.devnet.of_role("rpc")
    others = [node for node in stage.devnet.of_role(role) if node is not leader]
    minority: list[Node] = [leader, *others[: len(others) // 2 - 1]]
    majority = [node for node in others if node not in minority]
    left, right = stage.random.sample(rpcs, 2)
    beyond = [node for node in stage.devnet.nodes if node not in (*minority, left)]
    await asyncio.gather(left.cut_from(majority), *(node.cut_from(beyond) for node in minority))
    if asleep:
        leader.signal(signal.SIGSTOP)
    stage.note(f"the {role}'s leader deposed")
    ledger = majority[0].entry["url"] if role == "ledger" else stage.recorder.cluster["ledger"][0]
    allocation, _ = await asyncio.gather(
        top_up(stage, ledger), accept_a_tally_call(stage, right.entry["url"])
    )
    if asleep:
        await stage.head_moves(ledger)
    await stage.recorder.settle("eth_blockNumber", url=right.entry["url"])
    async with asyncio.TaskGroup() as group:
        group.create_task(read_pending(stage, left.entry["url"]))
        group.create_task(stage.recorder.call("eth_blockNumber", url=left.entry["url"]))
        for node in minority if role == "ledger" else []:
            group.create_task(read_ledger(stage, node.entry["url"], allocation))
        await asyncio.sleep(0.2)
        leader.signal(signal.SIGCONT)
    await asyncio.gather(*(node.set_fault(None) for node in (*minority, left)))
    await asyncio.gather(*(node.ready() for node in (*minority, left)))


async def deposed_leaders(stage: Stage) -> None:
    for role in GROUPS:
        for asleep in (False, True):
            await depose(stage, role, asleep)
    await stage.head_moves()


async def equal_sends(stage: Stage) -> None:
    """The same bytes go to every rpc node at once, while they and the log's leader fail."""
    wallet, end = stage.session.spare, now() + stage.duration_s

    async def send_everywhere() -> None:
        while now() < end:
            await wallet.read_nonce()
            hash_, raw = wallet.sign(wallet.tally_in(0), wallet.nonce)
            method, urls = "eth_sendRawTransaction", stage.recorder.cluster["rpc"] * 2
            await asyncio.gather(
                *(stage.recorder.call(method, raw, url=url, hash=hash_) for url in urls)
            )
            await wallet.send((hash_, raw))

    actions = SLOW | {"kill": 3, "pause": 3, "cut off": 3}
    await asyncio.gather(
        send_everywhere(),
        *(stage.nemesis.lane(role, actions, stage.random, end) for role in ("log", "rpc")),
    )
    await stage.head_moves()
