"""Legs that contracts make, arranged so that a wrong denial or a stray hold would show.

Each case has allocations of its own, which fit its good legs exactly. It only sends: the checks
judge these transactions as they do any others.
"""

import asyncio

from blackbox.load import ethereum
from blackbox.load.banks import Banks
from blackbox.load.ethereum import BLOCK_NUMBER, CALLER, CALLER_IF_EVEN, COUNTER, PAYOUT
from blackbox.load.spendthrifts import SPENDTHRIFTS
from blackbox.load.wallets import WALLETS, Intent, Wallet
from blackbox.load.world import UNIT, World
from blackbox.recorder import Json

CUSTOMERS = 24


class Aimed:
    def __init__(self, world: World, banks: Banks) -> None:
        self.world, self.banks, self.lock = world, banks, asyncio.Lock()
        self.wallets = [Wallet(world, WALLETS + SPENDTHRIFTS + n) for n in range(CUSTOMERS)]
        # The last two banks are never frozen.
        self.owner, self.recipient = world.banks[-2:]
        self.cases = [
            self.terms_from_a_counter,
            self.refs_from_the_block_number,
            self.behind_a_bad_leg,
            self.false_claims,
            self.room_for_the_first,
            self.repeated_ids,
            self.revoked_in_flight,
            self.expired_in_flight,
        ]

    async def step(self) -> None:
        async with self.lock:
            await self.world.random.choice(self.cases)()

    async def each_case(self) -> None:
        async with self.lock:
            for case in self.cases:
                await case()

    async def allocate(self, amount: int, **terms: Json) -> Json:
        terms |= {"recipient": self.recipient, "amount": hex(amount), "drawer": "any"}
        allocation = await self.banks.command(self.owner, "createAllocation", **terms)
        await self.banks.command(self.recipient, "acceptAllocation", id=allocation["id"])
        return allocation

    async def revoke(self, allocation: Json) -> Json:
        await self.banks.command(self.owner, "revokeAllocation", id=allocation["id"])
        return allocation

    async def revoked(self) -> Json:
        return await self.revoke(await self.allocate(UNIT))

    async def read_held(self, allocation: Json) -> None:
        params = {"id": allocation["id"]}
        await self.world.recorder.call("harrowgate_getAllocation", params, party=self.owner)

    def customers(self, count: int) -> list[Wallet]:
        return self.world.random.sample(self.wallets, count)

    async def terms_from_a_counter(self) -> None:
        """Each denial changes the ID, the allocation and the amount of every later leg."""
        good, small, bad = await asyncio.gather(
            self.allocate(8 * UNIT), self.allocate(2 * UNIT), self.revoked()
        )
        choose, pools = self.world.random.choice, [[good], [bad], [good, bad], [good, small, bad]]
        await asyncio.gather(
            *(
                w.submit(w.pay_out(choose([COUNTER, CALLER_IF_EVEN]), choose(pools), UNIT, 4))
                for w in self.wallets
            )
        )
        await self.read_held(good)

    async def refs_from_the_block_number(self) -> None:
        """Sent across a cut, so that one executed again in the next block gets another ID."""

        async def pay(wallet: Wallet) -> None:
            own = await self.allocate(UNIT)
            await asyncio.sleep(self.world.random.random())
            await wallet.submit(wallet.pay_out(BLOCK_NUMBER, [own], UNIT))

        await asyncio.gather(*map(pay, self.customers(12)))

    async def behind_a_bad_leg(self) -> None:
        """A leg that is refused with its sender's earlier one must hold nothing."""
        (stranger, honest), bad = self.customers(2), await self.revoked()
        good = await self.allocate(UNIT)
        for _ in range(2):
            await stranger.submit(stranger.withdraw(bad), stranger.pay_out(CALLER, [good], UNIT))
            await self.read_held(good)
        await honest.submit(honest.withdraw(good, UNIT))

    def claim_and_withdraw(self, wallet: Wallet, deposit: str, allocation: Json) -> Intent:
        """The forwarder claims a deposit, and withdraws the cash that it got."""
        forwarder, ref = self.world.forwarder, self.world.new_ref()
        claim = {"kind": "deposit", "id": deposit, "sender": forwarder, "amount": hex(UNIT)}
        leg, withdrawal = wallet.withdrawal(forwarder, allocation, UNIT, ref)
        data = ethereum.forwarded(0, ethereum.claim_data(deposit, UNIT))
        return Intent(forwarder, 0, data + ethereum.forwarded(UNIT, withdrawal), [claim, leg])

    async def false_claims(self) -> None:
        """Cash from a false claim must hold nothing, in that transaction or in the next."""
        (first, second, third, honest), world = self.customers(4), self.world
        terms = {"wallet": world.forwarder, "amount": hex(UNIT)}
        true = await self.banks.command(self.owner, "createDeposit", **terms)
        false = {"id": "0x" + world.new_ref().hex(), "amount": hex(10 * world.wallet_cash)}
        good, bad = await asyncio.gather(self.allocate(UNIT), self.revoked())
        await asyncio.gather(
            first.submit(first.pay_out(COUNTER, [bad], UNIT)),
            second.submit(self.claim_and_withdraw(second, false["id"], good)),
            third.submit(third.claim(false), third.pay_out(COUNTER, [good], UNIT)),
        )
        await self.read_held(good)
        await honest.submit(self.claim_and_withdraw(honest, true["id"], good))

    async def room_for_the_first(self) -> None:
        """A stranger's bad leg, just ahead, must not let the second overtake the first."""
        stranger, first, second = self.customers(3)
        good, bad = await asyncio.gather(self.allocate(UNIT), self.revoked())
        await stranger.submit(stranger.pay_out(COUNTER, [bad], UNIT))
        await first.submit(first.pay_out(COUNTER, [good], UNIT))
        await second.submit(second.withdraw(good, UNIT))

    async def repeated_ids(self) -> None:
        """One repeat while the gateway remembers the ID, and one after another took its slot."""
        chain, slots = self.world.recorder.cluster["chainId"], dict[str, bytes]()
        while True:
            ref = self.world.new_ref()
            if (
                rival := slots.setdefault(ethereum.withdrawal_id(chain, PAYOUT, ref)[-4:], ref)
            ) != ref:
                break
        good, hash_ = await self.allocate(4 * UNIT), ""
        for wallet, own in zip(self.customers(4), (ref, ref, rival, ref), strict=True):
            hash_ = await wallet.submit(wallet.pay_out(CALLER, [good], UNIT, ref=own))
        # And one more once the ID has settled, and is no longer only held.
        if hash_ in self.world.accepted[-5000:]:
            await wallet.receipt(hash_)
        await wallet.submit(wallet.pay_out(CALLER, [good], UNIT, ref=ref))

    async def stream(self, allocation: Json, over_s: float) -> None:
        async def pay(wallet: Wallet) -> None:
            await asyncio.sleep(self.world.random.uniform(0, over_s))
            await wallet.submit(wallet.pay_out(self.world.random.randrange(4), [allocation], UNIT))
            await self.read_held(allocation)

        await asyncio.gather(*map(pay, self.customers(16)))

    async def revoked_in_flight(self) -> None:
        allocation = await self.allocate(100 * UNIT)

        async def revoke_midway() -> None:
            await asyncio.sleep(0.5)
            await self.revoke(allocation)

        await asyncio.gather(self.stream(allocation, 1), revoke_midway())

    async def expired_in_flight(self) -> None:
        await self.stream(await self.allocate(100 * UNIT, expiresIn=hex(1000)), 2)
