"""Thousands of wallets that send in bursts, fast enough for the rules of heavy load to apply."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from blackbox.load.aimed import CUSTOMERS
from blackbox.load.amendments import RACERS
from blackbox.load.spendthrifts import SPENDTHRIFTS
from blackbox.load.wallets import WALLETS, Intent, Wallet, send_together
from blackbox.load.world import UNIT, World
from blackbox.recorder import is_accepted, is_definite, is_shed, now

FIRST = WALLETS + SPENDTHRIFTS + CUSTOMERS + RACERS
CROWD = 4000
HOT_SENDERS = 4
BATCH = 400
BATCHES_IN_FLIGHT = 40
SURGE_S, SURGE_TRIES = 3, 3
Batch = list[tuple[str, str]]


class Crowd:
    def __init__(self, world: World, per_s: int) -> None:
        self.world, self.per_s = world, per_s
        self.wallets = [Wallet(world, FIRST + index) for index in range(CROWD)]
        self.addresses = [wallet.address for wallet in self.wallets]
        # While it rests, it sends only the surges that a scenario asks for.
        self.resting = False
        self.given_up = 0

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

    async def sign_burst(self, seconds: float) -> list[Batch]:
        """Each burst has its own share of legs, share from hot senders and bad nonces."""
        world, random = self.world, self.world.random
        await self.read_nonces()
        leg_share, hot_share = random.choice([0, 0.02, 0.08, 0.3]), random.choice([0, 0.1, 0.5])
        slips = random.choice([0, 0.002, 0.02])
        hot = random.sample(self.wallets, HOT_SENDERS)
        batches = []
        for _ in range(int(self.per_s * seconds / BATCH) + 1):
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
        if not self.resting:
            batches = await self.sign_burst(self.world.random.uniform(0.5, 4))
            await self.at_its_rate(batches, partial(send_together, self.world), BATCHES_IN_FLIGHT)

    async def press(self, url: str, batch: Batch) -> None:
        """Insists at one node, and gives up on some sends that were shed, which must never run."""
        for attempt in range(SURGE_TRIES):
            requests = [{"params": [raw], "hash": hash_} for hash_, raw in batch]
            calls = await self.world.recorder.batch("eth_sendRawTransaction", requests, url)
            self.world.accepted += [call["hash"] for call in calls if is_accepted(call)]
            gives_up = attempt == 0 and self.world.chance(0.5)
            self.given_up += gives_up * sum(map(is_shed, calls))
            ended = (is_definite(call) or (gives_up and is_shed(call)) for call in calls)
            if not (batch := [tx for tx, end in zip(batch, ended, strict=True) if not end]):
                return
            await asyncio.sleep(0.3)
        await send_together(self.world, batch)

    async def at_its_rate(
        self, batches: list[Batch], deliver: Callable[[Batch], Awaitable[None]], in_flight: int
    ) -> None:
        room, start = asyncio.Semaphore(in_flight), now()

        async def send(number: int) -> None:
            await asyncio.sleep(start + number * BATCH / self.per_s - now())
            async with room:
                await deliver(batches[number])

        await asyncio.gather(*map(send, range(len(batches))))
