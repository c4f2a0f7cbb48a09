"""Outages that stop the chain on purpose. Each ends with every node running again."""

import asyncio
import os
import random
import signal
from collections.abc import Awaitable, Callable

from blackbox.faults import catching_up, disks, fronts, leaders, overload, rolling
from blackbox.faults.blobs import damaged_blobs
from blackbox.faults.lost_retry import lost_retries
from blackbox.faults.mandates import mandates
from blackbox.faults.missed_records import missed_records
from blackbox.faults.nemesis import GROUPS, INJECTED, LEAPS_MS, MILD, RIVALRY
from blackbox.faults.readers import lagging_readers
from blackbox.faults.second_chance import second_chance
from blackbox.faults.stage import Stage, kill, start
from blackbox.faults.standbys import standbys
from blackbox.faults.together import together
from blackbox.faults.window import past_the_window
from blackbox.load.world import UNIT
from blackbox.recorder import PATIENCE_S, Json, StallError, now


async def calm(stage: Stage) -> None:
    await asyncio.sleep(stage.duration_s)


async def random_faults(stage: Stage) -> None:
    await stage.nemesis.run(stage.duration_s)
    await stage.head_moves()


async def one_by_one(stage: Stage) -> None:
    """One fault at a time, so that the door stays open and a crowd keeps up its rate."""
    end, roles = (
        now() + stage.duration_s,
        ["builder", "builder", "ledger", "log", "rpc", "verifier"],
    )
    while now() < end:
        await stage.nemesis.strike(stage.random.choice(roles), MILD, stage.random)
        await asyncio.sleep(stage.random.uniform(0, 2))
    await stage.head_moves()


async def rivals(stage: Stage) -> None:
    """Every builder races for each head, and fails over, while replies to submissions are lost."""
    builders, end = stage.devnet.of_role("builder"), now() + stage.duration_s
    await asyncio.gather(*(node.set_fault(INJECTED["rival"], "rival") for node in builders))
    stage.note("every builder competes")
    await asyncio.gather(
        *(
            stage.nemesis.lane(role, actions | MILD, random.Random(stage.random.random()), end)
            for role, actions in RIVALRY.items()
            if stage.devnet.of_role(role)
        )
    )
    await asyncio.gather(*(node.set_fault(None, "rival") for node in builders))
    await stage.head_moves()


async def harrowgate_away(stage: Stage) -> None:
    """Every ledger is dead or paused for longer than a hold, while other nodes restart."""
    ledgers, paused = stage.devnet.of_role("ledger"), stage.random.random() < 0.5
    await stage.head_moves()
    for node in ledgers:
        node.signal(signal.SIGSTOP)
    if not paused:
        await kill(ledgers)
    stage.note("harrowgate away")
    for role in ("rpc", "builder", "verifier", "log"):
        await asyncio.sleep(stage.hold_s / 4 + 1)
        await stage.bounce(role)
    url, deadline = stage.recorder.cluster["rpc"][0], now() + PATIENCE_S
    while (await stage.recorder.settle("kestrel_getPipeline", url=url))["result"][
        "harrowgateReachable"
    ]:
        if now() > deadline:
            raise StallError("the rpc node never noticed the outage")
        await asyncio.sleep(0.2)
    stage.note("outage noticed")
    await asyncio.gather(asyncio.sleep(4), stage.status_says(1, "a quorum of Harrowgate"))
    stage.note("harrowgate back")
    for node in ledgers:
        node.signal(signal.SIGCONT)
    if not paused:
        await start(ledgers)
    await stage.head_moves()


async def provers_down(stage: Stage) -> None:
    """No proof is made for longer than a hold, so holds lapse under editing banks."""
    provers = stage.devnet.of_role("prover")
    await stage.head_moves()
    await kill(provers)
    await asyncio.sleep(stage.hold_s + 3)
    await stage.status_says(1, "a prover")
    await stage.bounce("builder")
    await start(provers)
    await stage.head_moves()


async def builders_down(stage: Stage) -> None:
    """The hold list stands still while both groups answer, so `pending` reads cannot be whole."""
    builders = stage.devnet.of_role("builder")
    await kill(builders)
    stage.note("builders down")
    await asyncio.sleep(4)
    await start(builders)
    await stage.head_moves()


async def participant_down(stage: Stage) -> None:
    """One participant is wholly down for longer than a hold, until the operator removes it."""
    participant = stage.recorder.cluster["confirmers"][-1]
    verifiers = stage.verifiers_of(participant)
    await stage.head_moves()
    await kill(verifiers)
    # What it has confirmed was accepted before this, so nothing accepted later may commit.
    stage.note("participant down")
    await asyncio.sleep(stage.hold_s + 3)
    await stage.status_says(1, f"a verifier of {participant}")
    stage.note("ending the absence")
    removal = {"commandId": "remove", "participant": participant}
    await stage.recorder.ask("harrowgate_removeConfirmer", removal, party="operator")
    await stage.head_moves()
    await start(verifiers)


async def blocks_in_flight(stage: Stage, count: int) -> list[Json]:
    deadline = now() + PATIENCE_S
    while len(blocks := (await stage.recorder.ask("kestrel_getPipeline"))["blocks"]) < count:
        if now() > deadline:
            raise StallError(f"never {count} blocks in flight: {blocks}")
        await asyncio.sleep(0.1)
    return list(blocks)


async def freeze_in_flight(stage: Stage) -> None:
    """Banks are frozen under blocks in flight, as often as it takes to lose five at once."""
    verifiers = stage.verifiers_of(stage.recorder.cluster["confirmers"][0])
    banks, ask = stage.session.banks, stage.recorder.ask
    for _ in range(20):
        for node in verifiers:
            node.signal(signal.SIGSTOP)
        blocks = await blocks_in_flight(stage, 6)
        for bank in banks.freezable:
            await banks.command("operator", "freezeBank", bank=bank)
        for node in verifiers:
            node.signal(signal.SIGCONT)
        await stage.head_moves()
        for bank in banks.freezable:
            await banks.command("operator", "unfreezeBank", bank=bank)
        numbers = [{"number": block["number"]} for block in blocks]
        while await stage.head() < int(blocks[-1]["number"], 16):
            await stage.head_moves()
        commits = [await ask("harrowgate_getCommit", n, party="operator") for n in numbers]
        if len({b["hash"] for b in blocks} - {commit["hash"] for commit in commits}) >= 5:
            stage.note("five blocks lost to a freeze")
            return
    raise StallError("no freeze cost five blocks, so this scenario tests nothing")


async def resends(stage: Stage) -> None:
    """Harrowgate's leader loses its quorum, while banks send each top-up to every replica."""
    recorder, world = stage.recorder, stage.session.world
    ledgers = stage.devnet.of_role("ledger")
    leads = {node: bool((await node.status()).get("leader")) for node in ledgers}
    away = sorted(ledgers, key=leads.__getitem__)[: len(ledgers) // 2 + 1]
    end = now() + stage.duration_s

    async def insist(number: int) -> None:
        allocation, method = stage.random.choice(world.steady), "harrowgate_topUpAllocation"
        params = {"commandId": f"insist-{end}-{number}", "id": allocation["id"]}
        params["amount"] = hex(UNIT + number)
        async with asyncio.TaskGroup() as group:
            while now() < end + 3:
                url = stage.random.choice(recorder.cluster["ledger"])
                group.create_task(recorder.call(method, params, party=allocation["owner"], url=url))
                await asyncio.sleep(stage.random.uniform(0, 6))
        await recorder.settle(method, params, party=allocation["owner"])

    for node in away:
        node.signal(signal.SIGSTOP)
    stage.note("no quorum of Harrowgate")
    async with asyncio.TaskGroup() as group:
        for number in range(200):
            group.create_task(insist(number))
        await asyncio.sleep(stage.duration_s)
        for node in away:
            node.signal(signal.SIGCONT)
        await asyncio.sleep(stage.random.uniform(0, 1))
        await stage.bounce("ledger")
    await stage.head_moves()


async def old_journal(stage: Stage) -> None:
    """Cuts short a ledger's journal that has a newer one after it, which is no torn last write."""
    node = stage.devnet.of_role("ledger")[0]
    # Allocations write so little that a bank reaches its share before a journal is full.
    deposit = {"wallet": "0x" + "11" * 20, "amount": "0x1", "reference": "x" * 128}
    for _ in range(200):
        if len(journals := sorted(node.data.rglob("*.jnl"))) > 1:
            break
        await stage.fill_ledger("createDeposit", deposit)
    else:
        raise StallError("the ledger never kept two journals, so this scenario tests nothing")
    await asyncio.sleep(2)
    await node.kill()
    os.truncate(journals[0], journals[0].stat().st_size // 3)
    node.damaged = True
    stage.note("old journal truncated")
    node.start()
    await node.ready()
    await stage.head_moves()


async def contract_legs(stage: Stage) -> None:
    """Every aimed case in turn, with no freeze to excuse a refusal that changes or a stray hold."""
    stage.session.banks.freezing = False
    await stage.head_moves()
    await stage.session.aimed.each_case()
    await stage.head_moves()
    stage.session.banks.freezing = True


async def clock_leaps(stage: Stage) -> None:
    """Every wall clock leaps at once, each way in turn, and each group's leader restarts."""
    for offset_ms in (max(LEAPS_MS), min(LEAPS_MS)):
        for node in stage.devnet.nodes:
            await node.set_fault({"fault": "clock", "offset_ms": offset_ms})
        stage.note("every clock leaps")
        restarted = [await stage.leader(role) for role in GROUPS]
        await kill(restarted)
        for node in restarted:
            node.start()
        # A leap that lasts for a minute is rightly followed, so this waits for nothing.
        await asyncio.sleep(5)
        for node in stage.devnet.nodes:
            await node.set_fault(None)
        await asyncio.gather(*(node.ready() for node in restarted))
        await stage.head_moves()


async def outages(stage: Stage) -> None:
    for scenario in (builders_down, provers_down, harrowgate_away, participant_down):
        await scenario(stage)


SCENARIOS: dict[str, Callable[[Stage], Awaitable[None]]] = {
    "calm": calm,
    "random": random_faults,
    "together": together,
    "rivals": rivals,
    "one-by-one": one_by_one,
    "harrowgate-away": harrowgate_away,
    "builders-down": builders_down,
    "provers-down": provers_down,
    "participant-down": participant_down,
    "mandates": mandates,
    "outages": outages,
    "past-the-window": past_the_window,
    "slow-machines": leaders.slow_machines,
    "deposed-leaders": leaders.deposed_leaders,
    "equal-sends": leaders.equal_sends,
    "full-node": overload.full_node,
    "fronts": fronts.all_faults,
    "standbys": standbys,
    "rolling-restart": rolling.rolling_restart,
    "rolling-upgrade": rolling.rolling_upgrade,
    "release-upgrade": rolling.release_upgrade,
    "freeze-in-flight": freeze_in_flight,
    "second-chance": second_chance,
    "lost-retries": lost_retries,
    "missed-records": missed_records,
    "lagging-readers": lagging_readers,
    "contract-legs": contract_legs,
    "bad-disks": disks.bad_disks,
    "failed-syncs": disks.failed_syncs,
    "clock-leaps": clock_leaps,
    "resends": resends,
    "old-journal": old_journal,
    "damaged-blobs": damaged_blobs,
    "copies": catching_up.copies,
    "snapshots": catching_up.snapshots,
}
