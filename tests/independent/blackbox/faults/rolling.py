"""Every host drains and starts again in turn, as the runbook has it, perhaps upgraded."""

import asyncio
import json
import os
import signal
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import pairwise
from pathlib import Path

import aiohttp

from blackbox.faults.devnet import Node
from blackbox.faults.nemesis import GROUPS
from blackbox.faults.stage import Stage, kill, start
from blackbox.recorder import PATIENCE_S, Json, StallError, now

# The rule that tests/upgrade/next_release.py adds gives this account a nonce.
MARKER = "0x" + "55" * 20

# Reads what shows that the next version is in force.
Signs = Callable[[Stage], Awaitable[Json]]


def hosts(stage: Stage) -> list[str]:
    return sorted({node.entry["host"] for node in stage.devnet.nodes})


def nodes_on(stage: Stage, host: str) -> list[Node]:
    return [node for node in stage.devnet.nodes if node.entry["host"] == host]


async def until(what: str, holds: Callable[[], Awaitable[bool]]) -> None:
    deadline = now() + PATIENCE_S
    while not await holds():
        if now() > deadline:
            raise StallError(f"waited in vain for {what}")
        await asyncio.sleep(0.1)


async def exits(nodes: list[Node]) -> None:
    async def have_ended() -> bool:
        return not any(node.is_alive() for node in nodes)

    await until(f"the exit of {[node.name for node in nodes]}", have_ended)


async def wait_for_ok(stage: Stage, host: str) -> None:
    code, output = await stage.devnet.command("ok-to-stop", host, f"--timeout={PATIENCE_S}s")
    stage.recorder.write("command", code=code, output=output, wanted=0, naming=host)


async def stop(stage: Stage, nodes: list[Node]) -> None:
    """Only a process that we started ourselves shows its exit code."""
    stage.note("draining a host")
    for node in nodes:
        node.should_run = False
        node.signal(signal.SIGTERM)
    await exits(nodes)
    for node in nodes:
        if node.child:
            stage.rule(f"{node.name}'s exit code after a drain", node.child.wait(), 0)


async def drain(stage: Stage, host: str) -> list[Node]:
    await wait_for_ok(stage, host)
    await stop(stage, nodes := nodes_on(stage, host))
    return nodes


def install(nodes: list[Node], binary: Path) -> list[Node]:
    for node in nodes:
        node.binary = binary
    return nodes


async def roll(stage: Stage, some_hosts: list[str], binary: Path) -> None:
    for host in some_hosts:
        await start(install(await drain(stage, host), binary))
        await stage.head_moves()


async def rolling_restart(stage: Stage) -> None:
    await roll(stage, hosts(stage), stage.devnet.binary)


async def active_version(stage: Stage) -> int:
    return int((await (await stage.leader("ledger")).status())["activeVersion"])


async def signs_of_a_release(version: int, stage: Stage) -> Json:
    """Whether the head has that version, and at how many of the log's replicas it is active."""
    number = {"number": hex(await stage.head())}
    head = await stage.recorder.ask("harrowgate_getCommit", number, party="operator")
    statuses = [await node.status() for node in stage.devnet.of_role("log")]
    return {
        "rule": head["submission"]["manifest"]["version"] == hex(version),
        "rows": sum(status.get("activeVersion") == version for status in statuses),
    }


async def signs_of_the_stand_in(stage: Stage) -> Json:
    """Whether its rule has run, and which of the log's running replicas have its row."""
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getTransactionCount", "params": [MARKER]}
    async with aiohttp.request("POST", stage.recorder.cluster["rpc"][0], json=call) as reply:
        nonce = (await reply.json()).get("result")
    statuses = [await node.status() for node in stage.devnet.of_role("log")]
    return {"rule": nonce == "0x1", "rows": sum("count" in status for status in statuses)}


async def activate_while_leaders_die(stage: Stage, gone: list[Node]) -> None:
    command = ["operator", "activate", *(f"--gone={node.name}" for node in gone)]
    leaders = [await stage.leader(role) for role in GROUPS]
    first = asyncio.create_task(stage.devnet.command(*command))
    while not first.done() and not (leaders[0].data / "minimum-version.json").exists():
        await asyncio.sleep(0.002)
    stage.note("killing both leaders in an activation")
    await kill(leaders)
    await start(leaders)
    await first

    async def succeeds() -> bool:
        return (await stage.devnet.command(*command))[0] == 0

    await until("the activation", succeeds)


async def refuse_to_run(stage: Stage, nodes: list[Node], how: str) -> None:
    """Each must stop by itself, and say why."""
    stage.note(f"starting the old release {how}")
    for node in nodes:
        node.start()
        node.should_run = False
    await exits(nodes)
    for node in nodes:
        said = node.last_words()
        stage.rule(f"{node.name}, too old {how}", "needs a later release" in said or said, True)
    await stage.head_moves()


async def rolling_upgrade(stage: Stage) -> None:
    await upgrade(stage, signs_of_the_stand_in)


async def release_upgrade(stage: Stage) -> None:
    old = stage.devnet.binary
    await upgrade(stage, partial(signs_of_a_release, await active_version(stage) + 1))
    for node in stage.devnet.of_role("ledger"):
        for binary, (since, until) in zip(node.binaries, pairwise([0, *node.starts]), strict=False):
            if binary == old:
                stage.recorder.write("old release", url=node.entry["url"], since=since, until=until)


async def upgrade(stage: Stage, read_signs: Signs) -> None:
    """One host misses the upgrade, and comes back with the old release."""
    old, new = stage.devnet.binary, Path(os.environ["KESTREL_NEXT"]).resolve()
    before, missed = await active_version(stage), hosts(stage)[1]
    others = [host for host in hosts(stage) if host != missed]

    await roll(stage, hosts(stage), new)
    await stage.status_says(0, f"version {before + 1} waits for `kestrel operator activate`")
    await roll(stage, [others[0], missed], old)
    await stage.devnet.command("operator", "activate")
    await stage.head_moves()
    status = json.loads((await stage.devnet.command("status", "--json"))[1])
    went_back = [node.name for node in stage.devnet.nodes if node.binary == old]
    waits = set(went_back) <= set(status["upgrade"]["waitingFor"])
    stage.rule(
        "activation waits for old nodes", [await active_version(stage), waits], [before, True]
    )
    signs = await read_signs(stage)
    stage.rule("nothing is new before activation", signs, {"rule": False, "rows": 0})

    await roll(stage, others[:1], new)
    left_out = await drain(stage, missed)
    stage.devnet.binary = new
    await activate_while_leaders_die(stage, left_out)

    # A node's status is refreshed by a timer. Nothing repeats the command meanwhile.
    async def shows_a_change() -> bool:
        return await active_version(stage) != before

    await until("the activation to show in the leader's status", shows_a_change)
    stage.rule("the version after activation", await active_version(stage), before + 1)
    await refuse_to_run(stage, left_out, "on its own disk")
    wiped = [node for node in left_out if node.role != "log"]
    for node in wiped:
        node.wipe()
    await refuse_to_run(stage, wiped, "on an empty disk")
    await start(install(left_out, new))
    await next_version_is_in_force(stage, read_signs)
    await roll(stage, others[:1], new)


async def next_version_is_in_force(stage: Stage, read_signs: Signs) -> None:
    async def is_in_force() -> bool:
        wanted = {"rule": True, "rows": len(stage.devnet.of_role("log"))}
        return bool(await read_signs(stage) == wanted)

    await until("the new rule, and the new row at every replica", is_in_force)
