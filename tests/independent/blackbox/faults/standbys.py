"""Each participant's active verifier is lost, while its other one only stands by."""

import asyncio
import signal

from blackbox.faults.devnet import Node
from blackbox.faults.stage import Stage, start
from blackbox.load.wallets import Intent
from blackbox.recorder import PATIENCE_S, StallError, now

WAYS = ("kill", "pause", "cut off", "wipe")


async def twins(stage: Stage, participant: str) -> tuple[Node, Node]:
    """Waits until one stands by, and gives the active one first."""
    deadline, (first, second) = now() + PATIENCE_S, stage.verifiers_of(participant)
    while now() < deadline:
        for active, standby in ((first, second), (second, first)):
            if (await standby.status()).get("standbyFor") == active.name:
                return active, standby
        await asyncio.sleep(0.5)
    raise StallError(f"no verifier of {participant} stood by: this scenario needs --proof 6s")


async def lose(stage: Stage, active: Node, way: str) -> None:
    stage.note(f"{way} {active.name}")
    if way == "pause":
        active.signal(signal.SIGSTOP)
    elif way == "cut off":
        await active.cut_from(stage.devnet.nodes)
    else:
        await active.kill()
        if way == "wipe":
            active.wipe()


async def mend(active: Node, way: str) -> None:
    if way == "pause":
        active.signal(signal.SIGCONT)
    elif way == "cut off":
        await active.set_fault(None)
    else:
        await start([active])


async def standbys(stage: Stage) -> None:
    """Every second time a freeze follows, and so costs blocks whose verdicts a standby holds."""
    banks, wallet = stage.session.banks, stage.session.spare
    participants = stage.recorder.cluster["confirmers"]
    banks.freezing = False
    for turn in range(len(WAYS)):
        pairs = await asyncio.gather(*(twins(stage, name) for name in participants))
        lost = [(active, WAYS[(turn + n) % len(WAYS)]) for n, (active, _) in enumerate(pairs)]
        await asyncio.gather(*(lose(stage, *loss) for loss in lost))
        for method in ("freezeBank", "unfreezeBank") if turn % 2 else ():
            for bank in banks.freezable:
                await banks.command("operator", method, bank=bank)
        # Only the standbys can have verified this payment's block.
        await wallet.finalize(Intent(wallet.address, 1))
        await asyncio.gather(*(mend(*loss) for loss in lost))
    banks.freezing = True
    await stage.head_moves()
