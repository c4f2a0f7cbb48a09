"""A transaction that is `refusing` for a while, with the pending nonce at it, and then runs."""

import asyncio
import signal

from blackbox.faults.stage import Stage
from blackbox.load.wallets import Intent, Wallet, send_together
from blackbox.recorder import StallError, now

PATIENCE_FOR_A_DENIAL_S = 10


async def read_everywhere(stage: Stage, wallet: Wallet) -> set[int]:
    ask, nonces = stage.recorder.settle, set()
    for url in stage.recorder.cluster["rpc"]:
        await ask("eth_getBalance", wallet.world.tally, "pending", url=url, tally=None)
        call = await ask("eth_getTransactionCount", wallet.address, "pending", url=url)
        nonces.add(int(call["result"], 16))
    return nonces


async def attempt(stage: Stage, wallet: Wallet) -> bool:
    """The bad leg blocks the tally call only for as long as the good leg has nonce n.

    Once a freeze denies the good leg, the bad one never has its turn, and the other three run.
    """
    good, banks = wallet.world.steady[0], stage.session.banks
    await wallet.read_nonce()
    n, payment = wallet.nonce, Intent(wallet.address, 1)
    wallet.refs.clear()
    first = wallet.sign(wallet.withdraw(good), n)
    wallet.refs.clear()
    bad = wallet.sign(wallet.withdraw(good | {"id": "0x" + "ab" * 32}), n + 1)
    rest = [wallet.sign(*tx) for tx in ((payment, n), (wallet.tally(), n + 2), (payment, n + 1))]
    verifiers = stage.verifiers_of(stage.recorder.cluster["confirmers"][0])
    for node in verifiers:
        node.signal(signal.SIGSTOP)
    # The door turns away a nonce that it has seen used, so the rival goes with the first.
    await send_together(wallet.world, [first, bad, *rest])
    deadline = now() + PATIENCE_FOR_A_DENIAL_S
    while not (held := await read_everywhere(stage, wallet) == {n + 2}) and now() < deadline:
        await asyncio.sleep(0.5)
    await banks.command("operator", "freezeBank", bank=good["owner"])
    for node in verifiers:
        node.signal(signal.SIGCONT)
    await stage.head_moves()
    await banks.command("operator", "unfreezeBank", bank=good["owner"])
    await stage.head_moves()
    return held and await read_everywhere(stage, wallet) == {n + 3}


async def second_chance(stage: Stage) -> None:
    """Other freezes can spoil an attempt."""
    await stage.head_moves()
    for _ in range(10):
        if await attempt(stage, stage.session.spare):
            stage.note("a refusal that was taken back")
            return
    raise StallError("no refusal was taken back, so this scenario tests nothing")
