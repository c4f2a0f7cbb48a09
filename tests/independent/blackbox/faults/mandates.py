"""A participant gives a mandate, is away in each way, and ends the mandate while it is away."""

import asyncio
import subprocess
from collections.abc import Sequence

from blackbox.faults.stage import Stage, kill, start
from blackbox.faults.standbys import WAYS, lose, mend
from blackbox.load.wallets import Intent
from blackbox.recorder import PATIENCE_S, StallError, now

FEWEST_PARTICIPANTS = 4


async def sign(stage: Stage, participant: str, count: int, deputies: Sequence[str] = ()) -> None:
    """With a count of 0 it ends the mandate. The change falls between the two recorded heads."""
    before, terms = await stage.head(), ["--any", str(count)]
    terms += ["--of", ",".join(deputies)] if deputies else []
    config = stage.verifiers_of(participant)[0].entry["config"]
    line = [str(stage.devnet.binary), "participant", "deputies", "--config", config, *terms]
    deadline = now() + PATIENCE_S
    while (run := await asyncio.to_thread(subprocess.run, line, capture_output=True)).returncode:
        if now() > deadline:
            raise StallError(f"{participant} could not sign: {run.stderr!r}")
        await asyncio.sleep(0.5)
    heads = {"headBefore": before, "headAfter": await stage.head()}
    stage.recorder.write("mandate", participant=participant, any=count, of=deputies, **heads)


async def pay_without(stage: Stage, participant: str) -> None:
    """The payment's block must say that the participant was stood in for."""
    wallet = stage.session.spare
    receipt = await wallet.finalize(Intent(wallet.address, 1))
    block = {"blockNumber": receipt["blockNumber"]}
    shown = await stage.recorder.ask("harrowgate_getConfirmers", block, party="operator")
    stage.rule("a commit names who was stood in for", shown.get("stoodInFor"), [participant])


async def stall_without(stage: Stage, participant: str) -> None:
    """Nothing that is sent from now on may commit until this dead participant is back."""
    stage.note("participant down")
    await asyncio.sleep(4)
    await stage.status_says(1, participant)
    stage.note("ending the absence")
    await start(stage.verifiers_of(participant))
    await stage.head_moves()


async def mandates(stage: Stage) -> None:
    participants = stage.recorder.cluster["confirmers"]
    if len(participants) != FEWEST_PARTICIPANTS:
        raise StallError(f"this scenario needs --confirmers {FEWEST_PARTICIPANTS}")
    *deputies, second, first = participants
    for participant in (first, second):
        await sign(stage, participant, 2, deputies)
    verifiers = stage.verifiers_of(first)
    for way in WAYS:
        await asyncio.gather(*(lose(stage, verifier, way) for verifier in verifiers))
        await pay_without(stage, first)
        await asyncio.gather(*(mend(verifier, way) for verifier in verifiers))
    # Both mandates are met, but too few are left to confirm for themselves.
    await kill(verifiers + stage.verifiers_of(second))
    await stall_without(stage, second)
    await sign(stage, first, 0)
    await stall_without(stage, first)
    await sign(stage, second, 0)
