"""Things done once, and asked for again long after the window has dropped them: P12."""

import asyncio
from dataclasses import dataclass
from itertools import count

from blackbox.faults.devnet import Node
from blackbox.faults.nemesis import GROUPS, MILD
from blackbox.faults.stage import Stage, kill, start
from blackbox.load import ethereum
from blackbox.load.banks import EXPIRY_GRACE_MS, timed_id
from blackbox.load.books import reach
from blackbox.load.wallets import Intent, Wallet
from blackbox.load.world import UNIT
from blackbox.recorder import PATIENCE_S, Json, StallError, is_definite, now, reason_of

LONGEST_WINDOW_MS = 120_000
PAGE = 500
TOP_UP = "harrowgate_topUpAllocation"


@dataclass
class Relics:
    """What was done first, with the answers that must outlast the window."""

    # Each signed transaction, and the `reason` that a resend gets, if not its hash.
    sends: list[tuple[tuple[str, str], str | None]]
    allocation: Json
    ref: bytes
    # Each top-up's parameters, and the `reason` that a copy gets, if not a result.
    commands: list[tuple[Json, str | None]]
    reads: list[tuple[str, list[Json], Json]]
    block: int
    made_at: float


async def outcome(wallet: Wallet, intent: Intent, wanted: str | None) -> tuple[str, str]:
    await wallet.read_nonce()
    await wallet.send(signed := wallet.sign(intent, wallet.nonce))
    receipt = await wallet.receipt(signed[0])
    got = {"refusal": receipt.get("refusalReason")}
    wallet.world.recorder.write("rule", name=signed[0], got=got, wanted={"refusal": wanted})
    return signed


def withdrawal_id(wallet: Wallet, ref: bytes) -> str:
    return ethereum.withdrawal_id(wallet.world.recorder.cluster["chainId"], wallet.address, ref)


def rival_of(wallet: Wallet, ref: bytes) -> bytes:
    """A `ref` whose ID takes the same slot, so that the gateway forgets this one."""
    slot, others = withdrawal_id(wallet, ref)[-4:], (n.to_bytes(8) + ref[:24] for n in count())
    return next(other for other in others if withdrawal_id(wallet, other)[-4:] == slot)


async def make_relics(stage: Stage, url: str) -> Relics:
    """The refusals' cause is then mended, and the last one's nonce stays free."""
    session, recorder = stage.session, stage.recorder
    wallet, aimed, ref = session.spare, session.aimed, session.world.new_ref()
    good = await aimed.allocate(10 * UNIT)
    terms = {"recipient": aimed.recipient, "amount": hex(10 * UNIT), "drawer": "any"}
    offered = await session.banks.command(aimed.owner, "createAllocation", **terms)
    rival, unaccepted = await asyncio.to_thread(rival_of, wallet, ref), "allocation_not_accepted"
    sends = [
        (await outcome(wallet, intent, refusal), refusal and "refused")
        for intent, refusal in (
            (wallet.withdraw(offered, UNIT, session.world.new_ref()), unaccepted),
            (wallet.tally_in(0), None),
            (wallet.withdraw(good, UNIT, ref), None),
            (wallet.withdraw(good, UNIT, rival), None),
            (wallet.withdraw(offered, UNIT, session.world.new_ref()), unaccepted),
        )
    ]
    await session.banks.command(aimed.recipient, "acceptAllocation", id=offered["id"])
    top_up = {"id": good["id"], "amount": hex(UNIT)}
    commands = [
        (top_up | {"commandId": ref.hex()}, None),
        (top_up | {"commandId": rival.hex(), "amount": hex(2**126)}, "insufficient_funds"),
        (top_up | {"commandId": timed_id(ref.hex())}, "command_expired"),
    ]
    for params, _ in commands:
        await recorder.settle(TOP_UP, params, party=aimed.owner)
    queries = [("kestrel_getWithdrawalStatus", withdrawal_id(wallet, ref))]
    for method in ("kestrel_getTransactionStatus", "eth_getTransactionReceipt"):
        queries += [(method, hash_) for (hash_, _), _ in sends]
    reads = [(m, [key], (await recorder.settle(m, key, url=url))["result"]) for m, key in queries]
    return Relics(sends, good, ref, commands, reads, await stage.head(), now())


async def outlast_the_window(stage: Stage, relics: Relics, witness: Node) -> None:
    """Faults go on until the timed command has expired, and every store has dropped history."""
    expiry = relics.made_at + (stage.session.times["retainMs"] + EXPIRY_GRACE_MS) / 1000
    while now() < expiry + 10:
        await stage.nemesis.strike(stage.random.choice([*GROUPS, "builder"]), MILD, stage.random)
    least = {witness: ("kestrel_rpc_history_dropped_blocks", relics.block)}
    for role in GROUPS:
        least |= {n: (f"kestrel_{role}_dropped_records", 0) for n in stage.devnet.of_role(role)}
    for node, (metric, floor) in least.items():
        while await node.metric(metric) <= floor:
            if now() > expiry + PATIENCE_S:
                raise StallError(f"{node.name} dropped too little, so this scenario tests nothing")
            await asyncio.sleep(1)


async def ask_kestrel(stage: Stage, relics: Relics, node: Node, when: str, well: bool) -> None:
    """A node that is not `well` may say that it cannot tell, or answer from its stale head."""
    recorder, url = stage.recorder, node.entry["url"]
    ask = recorder.settle if well else recorder.call

    async def resend(signed: tuple[str, str], reason: str | None) -> None:
        call = await ask("eth_sendRawTransaction", signed[1], url=url, hash=signed[0])
        if is_definite(call):
            stage.rule(f"a resend {when}: {call}", reason_of(call), reason)

    async def reread(method: str, params: list[Json], first: Json) -> None:
        call = await ask(method, *params, url=url)
        if is_definite(call) and (well or not call["stale"]):
            stage.rule(f"{method} {when}: {call}", call.get("result"), first)

    await asyncio.gather(*(resend(*send) for send in relics.sends))
    await asyncio.gather(*(reread(*read) for read in relics.reads))


async def read_statement(stage: Stage, url: str, well: bool) -> Json:
    """Reads from the record's start, and gives the last call. The checks judge the pages."""
    owner, ask = stage.session.aimed.owner, stage.recorder.settle if well else stage.recorder.call
    for after in count(stage.session.opening["banks"][owner]["seq"], PAGE):
        page = {"after": hex(after), "limit": hex(PAGE)}
        call = await ask("harrowgate_getUpdates", page, party=owner, url=url)
        if len(call.get("result", {}).get("updates", [])) < PAGE:
            break
    return call


async def ask_harrowgate(stage: Stage, relics: Relics, when: str, well: bool) -> None:
    """Repeats each command at each replica, and reads a whole statement there."""
    recorder, owner = stage.recorder, stage.session.aimed.owner
    for url in recorder.cluster["ledger"]:
        for params, reason in relics.commands:
            ask = recorder.settle if well or reason == "command_expired" else recorder.call
            if is_definite(call := await ask(TOP_UP, params, party=owner, url=url)):
                stage.rule(f"a repeated command {when}: {call}", reason_of(call), reason)
        await read_statement(stage, url, well)


async def withdraw_again(stage: Stage, relics: Relics) -> None:
    """Only Harrowgate still knows the ID. This takes no nonce, so the refused one's stays free."""
    wallet = stage.session.spare
    await outcome(wallet, wallet.withdraw(relics.allocation, UNIT, relics.ref), "already_settled")


async def through_a_stale_node(stage: Stage, relics: Relics, stale: Node) -> None:
    """It has seen none of them. It gets the log back first, and then Harrowgate."""
    await ask_kestrel(stage, relics, stale, "at a node that is cut off", well=False)
    await stale.cut_from(stage.devnet.of_role("ledger"))
    for _ in range(3):
        await ask_kestrel(stage, relics, stale, "at a node without Harrowgate", well=False)
        await asyncio.sleep(1)
    await stale.set_fault(None)
    await ask_kestrel(stage, relics, stale, "at a node that catches up", well=False)
    await reach(stage.session.world, stale.entry["url"], await stage.head())


async def without_the_archive(stage: Stage, relics: Relics) -> None:
    """Nodes restart, and so forget what they had read from it."""
    rpcs, ledgers = (stage.devnet.of_role(role) for role in ("rpc", "ledger"))
    with stage.archive_away():
        await kill(rpcs[:1])
        await start(rpcs[:1])
        await kill(ledgers)
        await stage.start_without_archive(ledgers)
        [hash_, _], _ = relics.sends[0]
        url = rpcs[0].entry["url"]
        old = await stage.recorder.call("eth_getTransactionReceipt", hash_, url=url)
        stage.rule("an old receipt without the archive", old.get("error", {}).get("code"), -32002)
        old = await read_statement(stage, (await stage.leader("ledger")).entry["url"], well=False)
        stage.rule("an old statement without the archive", reason_of(old), "archive_unavailable")
        for role in ("rpc", "log", "ledger", "builder"):
            await stage.bounce(role)
            await stage.head_moves()
            for node in rpcs:
                await ask_kestrel(stage, relics, node, "without the archive", well=False)
            await ask_harrowgate(stage, relics, "without the archive", well=False)
            await withdraw_again(stage, relics)


async def past_the_window(stage: Stage) -> None:
    if stage.session.times["retainMs"] > LONGEST_WINDOW_MS:
        raise StallError("this scenario needs a short window, such as --retain 30s")
    *_, witness, stale = rpcs = stage.devnet.of_role("rpc")
    await stale.cut_from(stage.devnet.nodes)
    relics = await make_relics(stage, witness.entry["url"])
    await outlast_the_window(stage, relics, witness)
    stage.note("past the window")
    await through_a_stale_node(stage, relics, stale)
    for when in ("past the window", "after the archive's return"):
        for node in rpcs:
            await ask_kestrel(stage, relics, node, when, well=True)
        await ask_harrowgate(stage, relics, when, well=True)
        await withdraw_again(stage, relics)
        if when == "past the window":
            await without_the_archive(stage, relics)
