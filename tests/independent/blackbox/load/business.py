"""A clearing house's business: members, cash, returns, read-only tokens and days.

Much of it cannot be undone, so it is only for a devnet of our own.
"""

import datetime
import itertools
import secrets
from functools import partial

from eth_utils.crypto import keccak

from blackbox.load.banks import Banks
from blackbox.load.world import UNIT, World
from blackbox.recorder import Json, reason_of

FIRST_DAY = datetime.date(2001, 1, 1)
REFERENCE = '="Jürgen" <Müller>'


def token_hash(token: str) -> str:
    return "0x" + keccak(text=token).hex()


class Business:
    def __init__(self, world: World, banks: Banks) -> None:
        self.world, self.banks = world, banks
        self.serials = itertools.count()
        self.days: list[str] = []
        # Withdrawals that a statement has shown, with their recipients.
        self.received: list[tuple[str, str]] = []
        banks.counters["approver"] = itertools.count()

    def new_token(self, holder: str) -> str:
        token = self.world.recorder.tokens[holder] = secrets.token_hex(16)
        return token_hash(token)

    def amount(self) -> str:
        return hex(self.world.random.randint(1, UNIT))

    async def once(self, party: str, method: str, **params: Json) -> Json:
        """A command that is never sent again later, since its token may have ended by then."""
        params["commandId"] = f"{self.world.run}-business-{next(self.serials)}"
        return await self.world.recorder.settle(
            f"harrowgate_{method}", params, party=party, token=party
        )

    async def move(self, method: str, bank: str, amount: str, ending: str = "approve") -> None:
        terms = {"bank": bank, "amount": amount, "reference": REFERENCE}
        if request := await self.banks.command("operator", method, **terms):
            alone = {"commandId": f"alone {request['id']}", "id": request["id"]}
            await self.expect("operator", "forbidden", "approve", alone)
            await self.banks.command("approver", ending, id=request["id"])

    async def pay_in_or_out(self) -> None:
        random = self.world.random
        ending = "approve" if self.world.chance(0.8) else "cancelRequest"
        method, bank = random.choice(["payIn", "payOut"]), random.choice(self.world.banks)
        await self.move(method, bank, self.amount(), ending)

    async def transfer(self) -> None:
        payer, recipient = self.world.random.sample(self.world.banks, 2)
        terms = {"recipient": recipient, "amount": self.amount(), "reference": REFERENCE}
        await self.banks.command(payer, "transfer", **terms)

    async def admit_and_retire(self) -> None:
        """A bank's whole life. It ends with nothing, so the other banks' cash still adds up."""
        name, amount = f"newcomer {next(self.serials)}", self.amount()
        await self.banks.command("operator", "addBank", bank=name, tokenHash=self.new_token(name))
        await self.move("payIn", name, amount)
        later = f"{name}, later"
        reader = f"{name}'s auditor"
        await self.once(name, "addReadToken", name="auditor", tokenHash=self.new_token(reader))
        await self.once(name, "rotateOwnToken", tokenHash=self.new_token(later))
        await self.expect(name, "unauthenticated")
        await self.expect(reader, "unauthenticated")
        await self.expect(later, None)
        await self.move("payOut", name, amount)
        retired = await self.banks.command("operator", "retireBank", bank=name)
        self.world.recorder.write("expected", got=retired, wanted={"bank": name})
        late = {"commandId": later, "recipient": self.world.banks[0], "amount": "0x1"}
        await self.expect(later, "bank_retired", "transfer", late)

    async def read_only_token(self) -> None:
        """A bank can make only 24 a day, and none while it is frozen."""
        bank, name = self.world.random.choice(self.world.banks), f"reader {next(self.serials)}"
        made = await self.once(bank, "addReadToken", name=name, tokenHash=self.new_token(name))
        if "result" not in made:
            return
        await self.expect(name, None)
        terms = {"commandId": name, "wallet": self.banks.wallets[0], "amount": "0x1"}
        await self.expect(name, "forbidden", "createDeposit", terms)
        await self.once(bank, "removeReadToken", name=name)
        await self.expect(name, "unauthenticated")

    async def expect(
        self, holder: str, refusal: str | None, method: str = "listDays", params: Json = None
    ) -> None:
        recorder = self.world.recorder
        call = await recorder.settle(
            f"harrowgate_{method}", params or {}, party=holder, token=holder
        )
        recorder.write("expected", holder=holder, got=reason_of(call), wanted=refusal)

    async def return_one(self) -> None:
        """Often it has been returned already."""
        if not self.received:
            return
        bank, withdrawal = self.world.recent(self.received, 5)
        deposit = await self.banks.command(bank, "returnWithdrawal", id=withdrawal, reason="AC04")
        if deposit:
            self.world.deposits.append(deposit)
            if self.world.chance(0.3):
                await self.banks.command(bank, "cancelDeposit", id=deposit["id"])

    async def close_day(self) -> None:
        day = (FIRST_DAY + datetime.timedelta(days=len(self.days))).isoformat()
        closed = await self.banks.command("operator", "closeDay", day=day)
        self.world.recorder.write("expected", got=closed and closed["day"], wanted=day)
        self.days.append(day)

    async def name_the_currency(self) -> None:
        """The first one stands."""
        await self.banks.command("operator", "setCurrency", currency="EUR")
        other = {"commandId": f"currency {next(self.serials)}", "currency": "CHF"}
        await self.expect("operator", "currency_fixed", "setCurrency", other)

    async def cap_the_hold_time(self) -> None:
        """No cap here is over the default, which the check of banks' waits goes by."""
        times = await self.world.recorder.ask("harrowgate_getHoldTime", {}, party="operator")
        cap = hex(self.world.random.randint(7, 8) * int(times["usualMs"], 16))
        await self.banks.command("operator", "setHoldTime", capMs=cap)
        times = await self.world.recorder.ask("harrowgate_getHoldTime", {}, party="operator")
        self.world.recorder.write("expected", got=times["capMs"], wanted=cap)

    async def was_a_member(self, bank: str, day: str) -> bool:
        if any(bank == first["name"] for first in self.world.recorder.cluster["banks"]):
            return True
        listed = await self.world.recorder.ask("harrowgate_listDays", {"limit": "0x1"}, party=bank)
        return any(first["day"] <= day for first in listed["days"])

    async def read_statement(self) -> None:
        """Each page may come from another replica."""
        if not self.days:
            return
        world = self.world
        bank, day = world.random.choice(world.banks), world.recent(self.days, 3)
        ask = partial(world.recorder.ask, "harrowgate_getStatement", party=bank)
        params = {"day": day, "limit": hex(world.random.choice([20, 1000]))}
        other = world.banks[world.banks.index(bank) - 1]
        await self.expect(other, "forbidden", "getStatement", params | {"bank": bank})
        if not await self.was_a_member(bank, day):
            return
        page = await ask(params)
        entries = page["entries"]
        while page["cursor"]:
            page = await ask(params | {"cursor": page["cursor"]})
            entries = entries + page["entries"]
        world.recorder.write("statement", **page | {"entries": entries})
        self.received += [(bank, e["id"]) for e in entries if e["kind"] == "withdrawal_received"]

    def clients(self) -> list[tuple[Json, float]]:
        return [
            (self.pay_in_or_out, 2.0),
            (self.transfer, 3.0),
            (self.admit_and_retire, 0.5),
            (self.read_only_token, 0.5),
            (self.return_one, 2.0),
            (self.close_day, 0.5),
            (self.read_statement, 2.0),
            (self.name_the_currency, 0.2),
            (self.cap_the_hold_time, 0.3),
        ]
