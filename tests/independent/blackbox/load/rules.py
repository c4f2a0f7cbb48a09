"""Transactions that meet the rules which the ordinary load stays clear of.

They are sent after the books are closed, each case from a new wallet, and only their outcomes
are recorded.
"""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import groupby

from coincurve import PrivateKey
from eth_utils.crypto import keccak

from blackbox.load import ethereum
from blackbox.load.wallets import PRICE
from blackbox.load.world import World
from blackbox.recorder import PATIENCE_S, Json, StallError, is_definite, now, request

TX_GAS, TX_LEGS, TX_BYTES = 2**24, 64, 128 * 1024
# Creation code that ends in `SELFDESTRUCT` to itself, or to the gateway.
BURN, FORCE = bytes.fromhex("30ff"), bytes.fromhex("617447ff")
KZG_PRECOMPILE = "0x" + "0a".zfill(40)
LOOP_FOR_EVER = bytes.fromhex("5b5f56")


class Prober:
    def __init__(self, world: World, key: PrivateKey) -> None:
        self.world, self.key, self.address = world, key, ethereum.address_of(key)
        self.url = world.random.choice(world.recorder.cluster["rpc"])

    def sign(self, nonce: int, **terms: Json) -> bytes:
        tx = {"chainId": self.world.recorder.cluster["chainId"], "nonce": nonce, "type": 2}
        tx |= {"to": self.address, "value": 1, "data": b"", "gas": 200_000, "price": PRICE}
        return ethereum.sign(self.key, tx | terms)

    async def send(self, *raws: bytes) -> list[str]:
        """Sends one batch, and then again whatever has no definite answer."""
        calls = [request("eth_sendRawTransaction", "0x" + raw.hex()) for raw in raws]
        deadline = now() + PATIENCE_S
        while calls and now() < deadline:
            replies = await self.world.recorder.post(self.url, None, calls, PATIENCE_S)
            calls = [c for c, reply in zip(calls, replies, strict=True) if not is_definite(reply)]
            await asyncio.sleep(0.1)
        return ["0x" + keccak(raw).hex() for raw in raws]

    async def outcomes(self, hashes: list[str]) -> list[str]:
        deadline, params = now() + PATIENCE_S, [[hash_] for hash_ in hashes]
        while now() < deadline:
            receipts = await self.world.recorder.bulk(self.url, "eth_getTransactionReceipt", params)
            if all(receipts):
                words = {"0x1": "ran", "0x0": "reverted"}
                return [r.get("refusalReason", words[r["status"]]) for r in receipts]
            await asyncio.sleep(0.2)
        raise StallError(f"not every receipt came for {hashes}")

    async def run(self, *raws: bytes) -> list[str]:
        return await self.outcomes(await self.send(*raws))

    def delegation(self, nonce: int) -> Json:
        signed = ethereum.authorization(self.key, 0, self.world.witness, nonce)
        return {"type": 4, "authorizations": [signed]}

    def withdrawals(self, count: int) -> Json:
        steady, call = self.world.steady[-1], b""
        for _ in range(count):
            ref = self.world.new_ref()
            call += (1).to_bytes(32) + ethereum.withdraw_data(
                ref, steady["id"], steady["recipient"]
            )
        return {"to": self.world.forwarder, "value": count, "data": call, "gas": TX_GAS}


async def burning_cash(wallet: Prober, _: Prober) -> Json:
    burns = [wallet.sign(0, to=None, data=code) for code in (BURN, FORCE)]
    return await wallet.run(*burns), ["cash_burnt"] * 2


async def legs_in_one_transaction(wallet: Prober, _: Prober) -> Json:
    most, more = (wallet.withdrawals(TX_LEGS + n) for n in (0, 1))
    return await wallet.run(wallet.sign(0, **most), wallet.sign(1, **more)), [
        "ran",
        "too_many_legs",
    ]


async def the_largest_transaction(wallet: Prober, _: Prober) -> Json:
    overhead = len(wallet.sign(0, gas=TX_GAS, data=bytes(100_000))) - 100_000
    data = bytes(TX_BYTES - overhead)
    # A signature is now and then a byte shorter.
    sizes = (wallet.sign(0, gas=TX_GAS, data=data[n:], value=v) for v in (1, 2) for n in (0, 1, 2))
    return await wallet.run(next(raw for raw in sizes if len(raw) <= TX_BYTES)), ["ran"]


async def heavy_transactions_all_run(wallet: Prober, _: Prober) -> Json:
    """Each is deferred, and the payment behind them waits with them."""
    heavy = (wallet.sign(n, to=None, data=LOOP_FOR_EVER, gas=1_000_000) for n in range(10))
    return await wallet.run(*heavy, wallet.sign(10)), [*["reverted"] * 10, "ran"]


async def more_heavy_work_than_thirty_seconds_allow(wallet: Prober, _: Prober) -> Json:
    """A failed precompile counts for all its gas, so each of these takes a cut's turn or more."""
    count = 40_000 // wallet.world.recorder.cluster["blockIntervalMs"]
    failing = {"to": KZG_PRECOMPILE, "gas": TX_GAS}
    hashes = await wallet.send(*(wallet.sign(nonce, **failing) for nonce in range(count)))
    status: Json = {"status": "accepted"}
    while status["status"] == "accepted" and status.get("waitingFor") != "capacity":
        [status] = await wallet.world.recorder.bulk(
            wallet.url, "kestrel_getTransactionStatus", [hashes[-1:]]
        )
    ends = [end for end, _ in groupby(await wallet.outcomes(hashes))]
    return [status.get("waitingFor"), *ends], [
        "capacity",
        "reverted",
        "deferred_too_long",
        "earlier_transaction_refused",
    ]


async def parked_behind_its_own_authorization(wallet: Prober, _: Prober) -> Json:
    """The transaction uses nonce 0, and its authorization nonce 1."""
    parked = await wallet.send(wallet.sign(1), wallet.sign(2))
    first = await wallet.send(wallet.sign(0, **wallet.delegation(1)))
    return await wallet.outcomes(first + parked), ["ran", "nonce_used", "ran"]


async def parked_behind_a_sponsored_authorization(wallet: Prober, sponsor: Prober) -> Json:
    parked = await wallet.send(wallet.sign(1))
    first = await sponsor.send(sponsor.sign(0, **wallet.delegation(0)))
    return await wallet.outcomes(first + parked), ["ran", "ran"]


# Each gives what it got, and what the documents promise.
CASES: list[Callable[[Prober, Prober], Awaitable[Json]]] = [
    burning_cash,
    legs_in_one_transaction,
    the_largest_transaction,
    heavy_transactions_all_run,
    more_heavy_work_than_thirty_seconds_allow,
    parked_behind_its_own_authorization,
    parked_behind_a_sponsored_authorization,
]


async def try_all(world: World) -> None:
    keys = [PrivateKey(keccak(text=f"prober {world.run} {n}")) for n in range(2 * len(CASES))]
    wallets, funder = [Prober(world, key) for key in keys], Prober(world, ethereum.dev_wallet(0)[0])
    query = [[funder.address, "pending"]]
    [nonce] = await world.recorder.bulk(funder.url, "eth_getTransactionCount", query)
    nonces = enumerate(wallets, int(nonce, 16))
    await funder.run(*(funder.sign(n, to=wallet.address, value=10**19) for n, wallet in nonces))
    trials = (case(*pair) for case, *pair in zip(CASES, wallets[::2], wallets[1::2], strict=True))
    for case, (got, wanted) in zip(CASES, await asyncio.gather(*trials), strict=True):
        world.recorder.write("rule", name=case.__name__, got={"ends": got}, wanted={"ends": wanted})
