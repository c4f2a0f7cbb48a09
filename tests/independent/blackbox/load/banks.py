"""Banks that edit, repeat commands and pry, and an operator that freezes them."""

import asyncio
import itertools

from blackbox.load.world import UNIT, World
from blackbox.recorder import Json, now

KEPT_ALLOCATIONS = 80
EDITS = {"topUp": 30, "reduce": 20, "revoke": 10, "withdrawAcceptance": 10, "accept": 30}
# A command that states its time is known for this much longer than the window.
EXPIRY_GRACE_MS = 120_000


def timed_id(text: str) -> str:
    return f"@{int(1000 * now())}/{text}"


class Banks:
    def __init__(self, world: World, wallets: list[str]) -> None:
        self.world = world
        self.wallets = wallets
        # Numbered by bank, so that different banks use the same command IDs.
        self.counters = {party: itertools.count() for party in [*world.banks, "operator"]}
        # Half the banks are never frozen, so `bank_frozen` has no excuse there.
        self.freezable = world.banks[: len(world.banks) // 2]
        # A freeze may cost blocks, so refusals and holds are judged most strictly without any.
        self.freezing = True
        self.done: list[tuple[str, str, Json]] = []

    async def command(self, party: str, method: str, **params: Json) -> Json:
        world = self.world
        method = f"harrowgate_{method}"
        text = f"{world.run}-{next(self.counters[party])}"
        params["commandId"] = timed_id(text) if world.chance(0.5) else text
        copies = 2 if world.chance(0.05) else 1
        calls = [world.recorder.settle(method, params, party=party) for _ in range(copies)]
        result = (await asyncio.gather(*calls))[0].get("result")
        self.done.append((party, method, params))
        return result

    async def open_steady(self) -> None:
        for owner, recipient in itertools.pairwise(self.world.banks):
            terms = {"recipient": recipient, "amount": hex(10**6 * UNIT), "drawer": "any"}
            allocation = await self.command(owner, "createAllocation", **terms)
            await self.command(recipient, "acceptAllocation", id=allocation["id"])
            self.world.steady.append(allocation)

    def remember(self, allocation: Json) -> None:
        known = self.world.allocations
        if allocation:
            known[allocation["id"]] = allocation
        if len(known) > KEPT_ALLOCATIONS:
            del known[next(iter(known))]

    async def create(self) -> None:
        world = self.world
        owner, recipient = world.random.choices(world.banks, k=2)
        drawer = world.random.choice(self.wallets) if world.chance(0.03) else "any"
        amount = world.random.randint(2 * UNIT, 30 * UNIT)
        terms = {"recipient": recipient, "amount": hex(amount), "drawer": drawer}
        if world.chance(0.3):
            terms["expiresAt"] = hex(int(1000 * (now() + world.random.uniform(0.3, 8))))
        refill = {"refill": True} if world.chance(0.1) else {}
        allocation = await self.command(owner, "createAllocation", **terms, **refill)
        self.remember(allocation)
        if allocation and world.chance(0.9):
            self.remember(await self.command(recipient, "acceptAllocation", id=allocation["id"]))

    def target(self) -> Json:
        world = self.world
        aimed = world.allocations.get(world.recent(world.in_flight, 10))
        return (
            aimed
            if aimed and world.chance(0.6)
            else world.random.choice([*world.allocations.values()])
        )

    async def edit(self) -> None:
        world = self.world
        allocation = self.target()
        [edit] = world.random.choices(list(EDITS), list(EDITS.values()))
        params = {"id": allocation["id"]}
        if edit in ("topUp", "reduce"):
            left = max(int(allocation["amount"], 16), 1)
            params["amount"] = hex(left if world.chance(0.3) else world.random.randint(1, left))
        party = allocation["recipient" if edit in ("accept", "withdrawAcceptance") else "owner"]
        if world.chance(0.03):
            party = world.random.choice(world.banks)
        method = edit if edit == "withdrawAcceptance" else f"{edit}Allocation"
        self.remember(await self.command(party, method, **params))
        await self.read(allocation)

    async def read(self, allocation: Json = None) -> None:
        world = self.world
        allocation = allocation or self.target()
        readers = [allocation["owner"], allocation["recipient"], "operator"]
        party = world.random.choice([*readers, world.random.choice(world.banks)])
        params = {"id": allocation["id"]}
        call = await world.recorder.call("harrowgate_getAllocation", params, party=party)
        if allocation["id"] in world.allocations:
            self.remember(call.get("result"))

    async def deposit(self) -> None:
        world = self.world
        bank = world.random.choice(world.banks)
        terms = {
            "wallet": world.random.choice(self.wallets),
            "amount": hex(world.random.randint(1, UNIT)),
        }
        if world.chance(0.5):
            terms["reference"] = "Gehalt für März"
        if deposit := await self.command(bank, "createDeposit", **terms):
            world.deposits.append(deposit)
            if world.chance(0.3):
                await asyncio.sleep(world.random.uniform(0, 3))
                await self.command(bank, "cancelDeposit", id=deposit["id"])

    async def repeat(self) -> None:
        """Sends a finished command again, from any time in the run, sometimes altered."""
        party, method, params = self.world.random.choice(self.done)
        if "amount" in params and self.world.chance(0.3):
            params = params | {"amount": hex(int(params["amount"], 16) + 1)}
        await self.world.recorder.call(method, params, party=party)

    async def pry(self) -> None:
        world = self.world
        legs = [leg for tx in world.signed[-400:] for leg in tx["legs"]]
        method, params = world.random.choice(
            [
                ("getBalance", {"bank": world.random.choice(world.banks)}),
                ("getUpdates", {"bank": world.random.choice(world.banks), "limit": "0x1"}),
                ("getWithdrawal", {"id": world.random.choice(legs or world.steady)["id"]}),
                ("getDeposit", {"id": world.recent(world.deposits or world.steady, 20)["id"]}),
                ("listAllocations", {"state": "closing", "limit": "0x5"}),
                ("getCommit", {"number": "0x1"}),
                ("listBanks", {}),
                ("getBacking", {}),
            ]
        )
        party = world.random.choice([*world.banks, None])
        await world.recorder.call(f"harrowgate_{method}", params, party=party)

    async def step(self) -> None:
        if not self.world.allocations:
            await self.create()
            return
        weights = {self.create: 22, self.edit: 30, self.read: 25}
        weights |= {self.deposit: 5, self.repeat: 8, self.pry: 10}
        [action] = self.world.random.choices(list(weights), list(weights.values()))
        await action()

    async def freeze(self) -> None:
        if not self.freezing:
            return
        bank = self.world.random.choice(self.freezable)
        await self.command("operator", "freezeBank", bank=bank)
        await asyncio.sleep(self.world.random.uniform(0.05, 2))
        await self.command("operator", "unfreezeBank", bank=bank)
