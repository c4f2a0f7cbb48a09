"""The operator changes the price, blocks wallets and rotates keys, while payments race each change.

It is only for a devnet of our own.
"""

import asyncio
import itertools
from collections.abc import Awaitable

from blackbox.load.aimed import CUSTOMERS
from blackbox.load.banks import Banks
from blackbox.load.spendthrifts import SPENDTHRIFTS
from blackbox.load.wallets import PRICE, WALLETS, Intent, Wallet
from blackbox.load.world import World
from blackbox.recorder import Json

RACERS = 3
OTHER_FEE_ACCOUNT = "0x" + "fe" * 20


class Amendments:
    def __init__(self, world: World, banks: Banks) -> None:
        self.world, self.banks = world, banks
        first = WALLETS + SPENDTHRIFTS + CUSTOMERS
        wallets = [Wallet(world, first + index) for index in range(RACERS)]
        self.suspect, self.friend, self.miser = wallets
        self.addresses = [wallet.address for wallet in wallets] + [OTHER_FEE_ACCOUNT]
        self.amounts = itertools.count(1)
        self.fee_accounts = itertools.cycle([OTHER_FEE_ACCOUNT, world.recorder.cluster["operator"]])
        self.keys = itertools.cycle(["ledger", "prover", "fees"])
        self.accepted: dict[str, list[tuple[str, str]]] = {it.address: [] for it in wallets}

    async def pay(self, wallet: Wallet, to: Wallet, price: int = 0) -> None:
        """Sends an earlier payment again, and then a new one, which may be turned away."""
        earlier = self.accepted[wallet.address]
        if earlier:
            await wallet.send(self.world.recent(earlier, 3))
        await wallet.read_nonce()
        signed = wallet.sign(Intent(to.address, next(self.amounts), price=price), wallet.nonce)
        if await wallet.send(signed, self.world.random.uniform(0, 0.5)):
            earlier.append(signed)
            await wallet.receipt(signed[0])

    def command(self, method: str, **params: Json) -> Awaitable[Json]:
        return self.banks.command("operator", method, **params)

    async def block_and_unblock(self) -> None:
        def both_ways() -> Awaitable[Json]:
            suspect, friend = self.suspect, self.friend
            return asyncio.gather(self.pay(suspect, friend), self.pay(friend, suspect))

        for method in ("blockWallet", "unblockWallet"):
            await asyncio.gather(self.command(method, wallet=self.suspect.address), both_ways())
            await both_ways()

    async def raise_and_lower_the_price(self) -> None:
        """Every other wallet pays at least one wei over the usual minimum."""
        for price in (PRICE + 1, PRICE):
            change = self.command("amend", minGasPrice=hex(price))
            await asyncio.gather(change, self.pay(self.miser, self.friend, PRICE))
            await self.pay(self.miser, self.friend, PRICE)

    async def rotate_a_key(self) -> None:
        key = next(self.keys)
        terms = {"address": next(self.fee_accounts)} if key == "fees" else {}
        await self.command("rotateKey", key=key, **terms)

    def clients(self) -> list[tuple[Json, float]]:
        return [
            (self.block_and_unblock, 2.0),
            (self.raise_and_lower_the_price, 2.0),
            (self.rotate_a_key, 0.5),
        ]
