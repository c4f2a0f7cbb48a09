"""A run on a chain with a time to settle. It has its own load, since any payment may expire."""

import asyncio
import random
import signal
from collections.abc import Callable
from functools import partial
from pathlib import Path

from eth_utils.crypto import keccak

from blackbox.faults.devnet import Devnet
from blackbox.faults.nemesis import Nemesis
from blackbox.load import ethereum
from blackbox.recorder import PATIENCE_S, Json, Recorder, StallError, is_accepted, now, reason_of

WALLETS, WITHIN_MS = 24, 4000
FLAGS = (
    "--ledgers 3 --logs 3 --builders 2 --rpcs 2 --fronts 1 --provers 4 --confirmers 1 --verifiers 2"
    f" --banks 2 --wallets {WALLETS} --faults --block-time 400ms --proof-latency 300ms..1s"
    f" --settle-within {WITHIN_MS}ms"
).split()
# How far ahead a wallet puts its `acceptBefore`. The near ones race the log.
AHEAD_MS = (-1000, 2, 10, 50, 600_000, 600_000, 600_000, 600_000)
SEND, STATUS = "eth_sendRawTransaction", "kestrel_getTransactionStatus"


class Till:
    def __init__(self, recorder: Recorder, seed: int) -> None:
        self.recorder, self.rng = recorder, random.Random(seed)
        self.payee = "0x" + self.rng.randbytes(20).hex()
        self.hashes: list[str] = []
        self.is_open = True
        # When the latest payment was sent that had each status.
        self.sent: dict[str, float] = {}

    async def wallet(self, index: int) -> None:
        key, address = ethereum.dev_wallet(index)
        chain = int(await self.recorder.ask("eth_chainId"), 16)
        nonce, price = 0, int(await self.recorder.ask("eth_gasPrice"), 16)
        while self.is_open:
            await asyncio.sleep(self.rng.uniform(0, 1))
            # Each price is above any floor that its refusals have set.
            value, price = self.rng.randrange(1, 10**9), price + 1
            before_ms = round(1000 * now()) + self.rng.choice(AHEAD_MS)
            entry = [bytes.fromhex("acce97ed") + before_ms.to_bytes(16), []]
            terms = {"chainId": chain, "nonce": nonce, "price": price, "type": 2, "data": b""}
            terms |= {"to": self.payee, "value": value, "gas": 23_400, "accessList": [entry]}
            raw = ethereum.sign(key, terms)
            self.hashes.append(hash_ := "0x" + keccak(raw).hex())
            self.recorder.write("tx", hash=hash_, by=address, value=value, acceptBefore=before_ms)
            nonce += await self.pay("0x" + raw.hex(), hash_)

    async def pay(self, raw: str, hash_: str) -> bool:
        sent = now()
        answer = await self.recorder.settle(SEND, raw, hash=hash_)
        if not is_accepted(answer) and reason_of(answer) not in ("expired", "refused"):
            return False
        while status := await self.recorder.ask(STATUS, hash_):
            stage = status["status"]
            self.sent[stage] = max(self.sent.get(stage, 0), sent)
            if stage in ("finalized", "refused"):
                return bool(stage == "finalized")
            if self.rng.random() < 0.1:
                await self.recorder.call(SEND, raw, hash=hash_)
            await asyncio.sleep(0.1)
        return False

    async def until_a_new_payment_is(self, stage: str) -> None:
        since = now()
        await until(f"no payment became {stage}", lambda: self.sent.get(stage, 0) > since)


async def until(failure: str, is_done: Callable[[], bool]) -> None:
    deadline = now() + PATIENCE_S
    while not is_done():
        if now() > deadline:
            raise StallError(failure)
        await asyncio.sleep(0.1)


async def stall_each_role(devnet: Devnet, till: Till) -> None:
    for role in ("prover", "verifier", "builder", "ledger"):
        await till.until_a_new_payment_is("finalized")
        since = now()
        for node in devnet.of_role(role):
            node.signal(signal.SIGSTOP)
        # What was open is told within the limit. Wallets that wait for it send nothing new.
        stage, till.sent = "unknown" if role == "ledger" else "expired", {}
        await until(f"no {stage} without any {role}", partial(till.sent.__contains__, stage))
        await asyncio.sleep(since + WITHIN_MS / 1000 + 1 - now())
        for node in devnet.of_role(role):
            node.signal(signal.SIGCONT)


async def commits(recorder: Recorder) -> dict[str, int]:
    times: dict[str, int] = {}
    read = partial(recorder.ask, "harrowgate_getUpdates", party="operator")
    after = "0x0"
    while updates := (page := await read({"after": after}))["updates"]:
        after = updates[-1]["seq"]
        times |= {u["blockNumber"]: int(u["time"], 16) for u in updates if u["kind"] == "committed"}
        if after == page["last"]:
            break
    return times


async def play(devnet: Devnet, recorder: Recorder, seed: int, random_s: float) -> None:
    till = Till(recorder, seed)
    nemesis = Nemesis(devnet, seed, partial(recorder.write, "note"))
    async with asyncio.TaskGroup() as group:
        supervisor = group.create_task(nemesis.supervise())
        wallets = [group.create_task(till.wallet(index)) for index in range(WALLETS)]
        await stall_each_role(devnet, till)
        await nemesis.run(random_s)
        calm_ms = 1000 * now()
        await till.until_a_new_payment_is("finalized")
        till.is_open = False
        await asyncio.wait_for(asyncio.wait(wallets), PATIENCE_S)
        supervisor.cancel()
    ends: Json = {hash_: await recorder.ask(STATUS, hash_) for hash_ in till.hashes}
    paid = int(await recorder.ask("eth_getBalance", till.payee, "latest"), 16)
    times = {"withinMs": WITHIN_MS, "calmMs": calm_ms, "commits": await commits(recorder)}
    recorder.write("end", statuses=ends, paid=paid, **times)


async def record(binary: Path, path: Path, seed: int, random_s: float) -> None:
    devnet = Devnet(binary, path.with_name("devnet"), FLAGS)
    try:
        cluster = await devnet.cluster()
        cluster["rpc"] = [n["url"] for n in cluster["nodes"] if n["role"] in ("rpc", "front")]
        recorder = Recorder(cluster, path, seed)
        try:
            await play(devnet, recorder, seed, random_s)
        finally:
            await recorder.close()
    finally:
        devnet.stop()
