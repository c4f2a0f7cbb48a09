"""Thousands of wallets that send in bursts, fast enough for the rules of heavy load to apply."""

import asyncio

from blackbox.load.aimed import CUSTOMERS
from blackbox.load.amendments import RACERS
from blackbox.load.spendthrifts import SPENDTHRIFTS
from blackbox.load.wallets import WALLETS, Intent, Wallet, send_together
from blackbox.load.world import UNIT, World
from blackbox.recorder import now

FIRST = WALLETS + SPENDTHRIFTS + CUSTOMERS + RACERS
CROWD = 4000
HOT_SENDERS = 4
BATCH = 400
BATCHES_IN_FLIGHT = 40


class Crowd:
    def __init__(self, world: World, per_s: int) -> None:
        self.world, self.per_s = world, per_s
        self.wallets = [Wallet(world, FIRST + index) for index in range(CROWD)]
        self.addresses = [wallet.address for wallet in self.wallets]

    def intent(self, wallet: Wallet, leg_share: float) -> Intent:
        world = self.world
        if world.chance(leg_share):
            if world.chance(0.1):
                return wallet.forward()
            sound = world.chance(0.6) or not world.allocations
            return wallet.withdraw(
                world.random.choice(world.steady) if sound else wallet.pick_allocation()
            )
        if world.chance(0.12):
            return wallet.witness()
        if world.chance(0.12):
            return wallet.tally()
        if world.chance(0.03):
            return wallet.call_delegate()
        if world.chance(0.03):
            stranger = f"0x{2**100 + world.random.randrange(1 + len(world.signed) // 20):040x}"
            return Intent(stranger, world.random.randint(0, 1))
        # The operator is paid by every transaction, and a recent sender is being charged.
        busy = [world.recorder.cluster["operator"], world.recent(world.signed, 10)["sender"]]
        payee = world.random.choice(busy if world.chance(0.1) else self.addresses)
        return Intent(payee, world.random.randint(0, UNIT))

    async def read_nonces(self) -> None:
        requests = [{"params": [address, "pending"]} for address in self.addresses]
        calls = await self.world.recorder.batch("eth_getTransactionCount", requests)
        for wallet, call in zip(self.wallets, calls, strict=True):
            wallet.nonce = int(call.get("result", hex(wallet.nonce)), 16)

    async def sign_burst(self) -> list[list[tuple[str, str]]]:
        """Each burst has its own length, share of legs, share from hot senders and bad nonces."""
        world, random = self.world, self.world.random
        leg_share, hot_share = random.choice([0, 0.02, 0.08, 0.3]), random.choice([0, 0.1, 0.5])
        slips = random.choice([0, 0.002, 0.02])
        hot = random.sample(self.wallets, HOT_SENDERS)
        batches = []
        for _ in range(int(self.per_s * random.uniform(0.5, 4) / BATCH) + 1):
            batch = []
            for _ in range(BATCH):
                is_hot = world.chance(hot_share)
                wallet = random.choice(hot if is_hot else self.wallets)
                # A slip or a bad leg ends a hot sender's run, so it has far fewer.
                care = 0.005 if is_hot else 1
                if world.chance(slips * care):
                    wallet.nonce = max(0, wallet.nonce + random.choice([-1, 1]))
                batch.append(wallet.sign(self.intent(wallet, leg_share * care), wallet.nonce))
                wallet.nonce += 1
            batches.append(batch)
            await asyncio.sleep(0.005)
        return batches

    async def burst(self) -> None:
        await self.read_nonces()
        batches = await self.sign_burst()
        room, start = asyncio.Semaphore(BATCHES_IN_FLIGHT), now()

        async def send(number: int) -> None:
            await asyncio.sleep(start + number * BATCH / self.per_s - now())
            async with room:
                await send_together(self.world, batches[number])

        await asyncio.gather(*map(send, range(len(batches))))
