"""A ring of wallets that pay each other most of what they have, several times at once."""

import asyncio

from blackbox.load.wallets import WALLETS, Intent, Wallet, send_together
from blackbox.load.world import World

SPENDTHRIFTS = 6


class Spendthrifts:
    def __init__(self, world: World) -> None:
        self.world = world
        self.wallets = [Wallet(world, WALLETS + index) for index in range(SPENDTHRIFTS)]
        self.addresses = [wallet.address for wallet in self.wallets]

    async def race(self) -> None:
        """The door sees each payment alone, so only its turn shows whether it can be afforded."""
        random, batch = self.world.random, []
        await asyncio.gather(*(wallet.read_nonce() for wallet in self.wallets))
        for wallet in random.choices(self.wallets, k=2 * SPENDTHRIFTS):
            value = self.world.wallet_cash * random.randint(20, 90) // 100
            batch.append(wallet.sign(Intent(random.choice(self.addresses), value), wallet.nonce))
            wallet.nonce += 1
        await send_together(self.world, batch)
