"""An rpc node that has missed accepted transactions and cannot reach the log, as in a partition."""

import asyncio
import signal

from blackbox.faults.stage import Stage, kill, start
from blackbox.load.watchers import TALLY_WAYS, read_tally_at
from blackbox.recorder import StallError, is_accepted

SLOT = 0


async def accept_a_tally_call(stage: Stage, url: str) -> None:
    """It can be neither refused nor parked, since its wallet sends nothing else."""
    wallet, settle = stage.session.spare, stage.recorder.settle
    nonce = await settle("eth_getTransactionCount", wallet.address, "pending", url=url)
    hash_, raw = wallet.sign(wallet.tally_in(SLOT), int(nonce["result"], 16))
    if not is_accepted(call := await settle("eth_sendRawTransaction", raw, url=url, hash=hash_)):
        raise StallError(f"the call was not accepted, so this scenario tests nothing: {call}")
    wallet.world.accepted.append(hash_)


async def read_pending(stage: Stage, url: str) -> None:
    """Asks once in each way. An error is a right answer, and the checks judge any other."""
    wallet = stage.session.spare
    await asyncio.gather(
        stage.recorder.call("eth_getTransactionCount", wallet.address, "pending", url=url),
        *(read_tally_at(wallet.world, url, way, SLOT) for way in TALLY_WAYS),
    )


async def missed_records(stage: Stage) -> None:
    """A paused node's sockets go on receiving, so the log is restarted to close them."""
    logs, urls = stage.devnet.of_role("log"), stage.recorder.cluster["rpc"]
    for node in stage.devnet.of_role("rpc"):
        url = node.entry["url"]
        await stage.head_moves()
        node.signal(signal.SIGSTOP)
        await kill(logs)
        await start(logs)
        await accept_a_tally_call(stage, next(other for other in urls if other != url))
        await kill(logs)
        node.signal(signal.SIGCONT)
        stage.note("missed records, with the log away")
        # The first reads come before the node has noticed the silence, and the second after.
        for _ in range(2):
            await read_pending(stage, url)
        await start(logs)
        await read_pending(stage, url)
    await stage.head_moves()
