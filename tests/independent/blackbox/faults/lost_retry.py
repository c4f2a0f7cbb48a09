"""A payment waits for a retry in a block that is lost, and the rebuild lifts the first denial."""

import asyncio
import signal

from blackbox.faults.stage import Stage
from blackbox.load.wallets import Intent, Wallet, send_together
from blackbox.load.world import UNIT
from blackbox.recorder import StallError

ATTEMPTS = 6


async def attempt(stage: Stage, wallet: Wallet, ends_denied: bool) -> bool:
    """A freeze loses the blocks from other wallets' held legs on, after the offer was accepted."""
    world, banks, good = wallet.world, stage.session.banks, wallet.world.steady[0]
    owner, recipient, *_ = (b for b in world.banks if b != good["owner"])
    terms = {"recipient": recipient, "amount": hex(UNIT), "drawer": wallet.address}
    offer = await banks.command(owner, "createAllocation", **terms)
    if not offer:
        return False
    await wallet.read_nonce()
    n, payment = wallet.nonce, Intent(wallet.address, 1)
    first = wallet.sign(wallet.withdraw(offer, UNIT, world.new_ref()), n)
    waiting = wallet.withdraw(offer, UNIT, world.new_ref()) if ends_denied else payment
    verifiers = stage.verifiers_of(stage.recorder.cluster["confirmers"][0])
    for node in verifiers:
        node.signal(signal.SIGSTOP)
    two_blocks_s = stage.session.times["intervalMs"] / 500
    for signed in (first, wallet.sign(waiting, n + 1), wallet.sign(payment, n)):
        await asyncio.sleep(two_blocks_s)
        await send_together(world, [signed])
    await asyncio.sleep(two_blocks_s)
    await banks.command(recipient, "acceptAllocation", id=offer["id"])
    await banks.command("operator", "freezeBank", bank=good["owner"])
    for node in verifiers:
        node.signal(signal.SIGCONT)
    await stage.head_moves()
    await banks.command("operator", "unfreezeBank", bank=good["owner"])
    return bool((await wallet.receipt(first[0]))["status"] == "0x1")


async def lost_retries(stage: Stage) -> None:
    """Other freezes can spoil an attempt."""
    lifted = 0
    for index in range(ATTEMPTS):
        await stage.head_moves()
        lifted += await attempt(stage, stage.session.spare, ends_denied=index % 2 == 1)
    if not lifted:
        raise StallError("no denial was lifted, so this scenario tests nothing")
    stage.note("a denial that was lifted after its retry")
