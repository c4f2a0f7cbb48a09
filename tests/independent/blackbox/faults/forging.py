"""Winds Harrowgate back, alone, so that a known submission is its next block.

No outsider can get a proof before its block commits, so only here can a forgery reach the checks
that come after the block's number. These calls are marked, as they are another history.
"""

import asyncio
import signal

from blackbox.faults.stage import Stage, kill
from blackbox.load.forger import forgeries
from blackbox.recorder import PATIENCE_S, Json, StallError, now


async def save_ledgers(stage: Stage) -> tuple[int, int]:
    """Copies the disks while a block's legs are held. Returns an earlier head, and that block."""
    wallet, head = stage.session.wallets[0], await stage.head()
    verifiers = stage.verifiers_of(stage.recorder.cluster["confirmers"][0])
    for node in verifiers:
        node.signal(signal.SIGSTOP)
    hash_, deadline = await wallet.submit(stage.session.first_withdrawals()), now() + PATIENCE_S
    while (await stage.recorder.ask("kestrel_getTransactionStatus", hash_))["status"] != "proposed":
        if now() > deadline:
            raise StallError(f"{hash_} was never proposed")
        await asyncio.sleep(0.1)
    for node in stage.devnet.of_role("ledger"):
        await node.save("early")
    for node in verifiers:
        node.signal(signal.SIGCONT)
    return head, int((await wallet.receipt(hash_))["blockNumber"], 16)


async def commits_to_replay(stage: Stage, first: int, number: int) -> list[Json]:
    """Those after `first`, up to the first with legs after `number`."""
    commits: list[Json] = []
    while first + len(commits) <= number or not commits[-1]["legs"]:
        params = [[{"number": hex(first + len(commits) + 1)}]]
        url = stage.recorder.cluster["ledger"][0]
        commits += await stage.recorder.bulk(url, "harrowgate_getCommit", params, "builder")
    return commits


async def forge_on_early_ledgers(stage: Stage, first: int, number: int) -> None:
    commits, ledgers = await commits_to_replay(stage, first, number), stage.devnet.of_role("ledger")
    await kill(stage.devnet.nodes)
    stage.note("wound back")
    # Without a reboot, the replicas would know that their disks are old, and halt.
    for node in ledgers:
        node.restore("early")
        node.cut_power()
    # The archive's later entries would tell them too, and they would drop their holds.
    (stage.devnet.folder / "archive").rename(stage.devnet.folder / "archive-of-the-run")
    await stage.start_without_archive(ledgers)

    async def expect(wanted: str | None, method: str, params: Json) -> None:
        await stage.recorder.settle(f"harrowgate_{method}", params, party="builder", expect=wanted)

    *earlier, held = (commit["submission"] for commit in commits[: number - first])
    for submission in earlier:
        await expect(None, "commit", submission)
    for reason, submission in [*forgeries(held), (None, held)]:
        await expect(reason, "commit", submission)
        await expect(hex(number - (reason is not None)), "getHead", {})
    # Later blocks are true too, but this hold list ends before the next legs.
    for commit in commits[number - first :]:
        url, params = stage.recorder.cluster["ledger"][0], [[commit["submission"]]]
        [answer] = await stage.recorder.bulk(url, "harrowgate_commit", params, "builder")
        if answer["outcome"] == "rejected":
            break
    await expect("not_held", "commit", commit["submission"])
