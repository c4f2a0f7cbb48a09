"""Wallets: payments and legs, sent in order, out of order, twice, and on used nonces."""

import asyncio
from dataclasses import dataclass, field

from eth_utils.crypto import keccak

from blackbox.load import delegates, ethereum, watchers
from blackbox.load.world import HOT_SLOTS, UNIT, World
from blackbox.recorder import PATIENCE_S, Json, StallError, is_accepted, is_definite, now

WALLETS = 64
PRICE = 10**9
BULKY_BYTES = 100_000
NOBODY = "0x0"
# The types, as often as each is sent.
TYPES = [0] * 7 + [1] * 3 + [2] * 8 + [4] * 2
# What to change in a good payment, for each reason that the door must give.
FLAWS: dict[str, Json] = {
    "underpriced": {"price": PRICE - 1},
    "wrong_chain": {"chainId": 1},
    "unprotected": {"chainId": None, "type": 0},
    "intrinsic_gas": {"gas": 20_999},
    "bad_signature": {"highS": True},
    "undecodable": {"trailingBytes": 1},
    "oversized": {"data": bytes(128 * 1024), "gas": 2**24},
    "blob": {"type": 3},
    "unknown_type": {"type": 5},
    "tip_above_max_fee": {"type": 2, "highestPrice": PRICE - 1},
    "initcode_size": {"type": 1, "to": None, "data": bytes(48 * 1024 + 1), "gas": 2**24},
    "no_authorization": {"type": 4, "authorizations": []},
    "max_nonce": {"nonce": 2**64 - 1},
    "gas_cap": {"gas": 2**24 + 1},
    "insufficient_funds": {"value": 2**126},
}


@dataclass
class Intent:
    to: str | None
    value: int
    data: bytes = b""
    legs: list[Json] = field(default_factory=list)
    # The address that the witness contract is asked about.
    watches: str = ""
    # The slot that the tally contract counts in.
    slot: int | None = None
    # The arguments of a call of the payout contract, whose leg depends on its turn.
    payout: Json = None
    # 0 draws one.
    price: int = 0


async def send_together(world: World, signed: list[tuple[str, str]]) -> None:
    """Sends one batch, and then again whatever has no definite answer."""
    deadline = now() + PATIENCE_S
    while True:
        requests = [{"params": [raw], "hash": hash_} for hash_, raw in signed]
        calls = await world.recorder.batch("eth_sendRawTransaction", requests)
        world.accepted += [call["hash"] for call in calls if is_accepted(call)]
        signed = [tx for tx, call in zip(signed, calls, strict=True) if not is_definite(call)]
        if not signed:
            return
        if now() > deadline:
            raise StallError(f"no definite answer for {signed[0][0]}")
        await asyncio.sleep(world.random.uniform(0.1, 1))


class Wallet:
    def __init__(self, world: World, index: int) -> None:
        self.world = world
        self.key, self.address = ethereum.dev_wallet(index)
        self.nonce = 0
        self.refs: list[bytes] = []

    def sign(self, intent: Intent, nonce: int, flaw: str = "") -> tuple[str, str]:
        world = self.world
        price = intent.price or PRICE + 1 + world.random.randrange(10**6)
        tx: Json = {
            "chainId": world.recorder.cluster["chainId"],
            "nonce": nonce,
            "gas": 150_000
            + 100_000 * (len(intent.legs) + bool(intent.payout))
            + 40 * len(intent.data),
            "value": intent.value,
            "data": intent.data,
            "to": intent.to,
            "price": price,
            "type": world.random.choice(TYPES) if intent.to else 2,
        }
        if intent.to and world.chance(0.3):
            tx["accessList"] = [[bytes.fromhex(intent.to[2:]), [bytes(32)]]]
        count = world.random.randint(1, 2) if tx["type"] == 4 else 0
        authorizations = [delegates.authorize(world) for _ in range(count)]
        tx["authorizations"] = [signed for _, signed in authorizations]
        tx |= FLAWS.get(flaw, {})
        raw = ethereum.sign(self.key, tx)
        hash_ = "0x" + keccak(raw).hex()
        line = {"hash": hash_, "sender": self.address, "nonce": nonce, "price": price}
        line |= {"to": intent.to, "value": tx["value"], "legs": intent.legs, "flaw": flaw}
        line |= {"watches": intent.watches, "slot": intent.slot, "gas": tx["gas"]}
        line["cost"] = tx["value"] + tx["gas"] * price * (1 if tx["type"] < 2 else 2)
        line |= {"type": tx["type"], "size": len(raw), "payout": intent.payout}
        line["authorizations"] = [terms for terms, _ in authorizations]
        world.recorder.write("signed", **line)
        world.signed.append(line)
        if len(raw) < 1000 and (flaw or world.chance(0.02)):
            world.samples[hash_] = "0x" + raw.hex()
        return hash_, "0x" + raw.hex()

    async def send(self, signed: tuple[str, str], delay_s: float = 0) -> bool:
        hash_, raw = signed
        await asyncio.sleep(delay_s)
        call = await self.world.recorder.settle("eth_sendRawTransaction", raw, hash=hash_)
        if is_accepted(call):
            self.world.accepted.append(hash_)
        return is_accepted(call)

    async def send_invalid(self) -> None:
        """The nonce is far ahead, so that it is never what is wrong."""
        flaw = self.world.random.choice(list(FLAWS))
        await self.send(self.sign(Intent(self.address, 1), self.nonce + 10**6, flaw))

    async def read_nonce(self) -> None:
        call = await self.world.recorder.settle("eth_getTransactionCount", self.address, "pending")
        self.nonce = int(call.get("result", hex(self.nonce)), 16)

    async def submit(self, *intents: Intent) -> str:
        """Sends these together, from the pending nonce on, and returns the first one's hash."""
        await self.read_nonce()
        signed = [self.sign(intent, nonce) for nonce, intent in enumerate(intents, self.nonce)]
        await send_together(self.world, signed)
        return signed[0][0]

    async def finalize(self, intent: Intent) -> Json:
        return await self.receipt(await self.submit(intent))

    async def receipt(self, hash_: str) -> Json:
        deadline = now() + PATIENCE_S
        while not (receipt := await self.world.recorder.ask("eth_getTransactionReceipt", hash_)):
            if now() > deadline:
                raise StallError(f"no receipt for {hash_}")
            await asyncio.sleep(0.1)
        return receipt

    def withdrawal(
        self, sender: str, allocation: Json, amount: int = 0, ref: bytes = b""
    ) -> tuple[Json, bytes]:
        """The amount and the `ref` are drawn unless they are given."""
        world = self.world
        reuse = bool(self.refs) and world.chance(0.06)
        ref = ref or (world.recent(self.refs, 4) if reuse else world.new_ref())
        self.refs.append(ref)
        leg = {
            "kind": "withdrawal",
            "id": ethereum.withdrawal_id(world.recorder.cluster["chainId"], sender, ref),
            "sender": sender,
            "allocation": allocation["id"],
            "recipient": allocation["recipient"],
            "amount": hex(amount or world.random.randint(UNIT, 3 * UNIT)),
        }
        world.in_flight.append(allocation["id"])
        return leg, ethereum.withdraw_data(ref, allocation["id"], allocation["recipient"])

    def pick_allocation(self) -> Json:
        world = self.world
        known = list(world.allocations.values())
        live = [a for a in known if a["state"] == "live"]
        if world.chance(0.2) or not live:
            return world.random.choice(world.steady)
        if world.chance(0.92):
            return world.random.choice(live)
        allocation = world.random.choice(known)
        missing = {"id": "0x" + world.random.randbytes(32).hex()}
        other_bank = {"recipient": world.random.choice(world.banks)}
        return allocation | world.random.choice([{}, missing, other_bank])

    def withdraw(self, allocation: Json, amount: int = 0, ref: bytes = b"") -> Intent:
        leg, data = self.withdrawal(self.address, allocation, amount, ref)
        return Intent(self.world.recorder.cluster["gateway"], int(leg["amount"], 16), data, [leg])

    def forward(self) -> Intent:
        world = self.world
        intent = Intent(world.forwarder, 0)
        for _ in range(world.random.randint(2, 4)):
            leg, data = self.withdrawal(world.forwarder, self.pick_allocation())
            if world.chance(0.03):
                leg["amount"] = "0x0"  # The gateway reverts, which must undo the earlier legs.
            amount = int(leg["amount"], 16)
            intent.value += amount
            intent.data += ethereum.forwarded(amount, data)
            intent.legs.append(leg)
        return intent

    def pay_out(
        self, ref_from: int, allocations: list[Json], value: int, spread: int = 0, ref: bytes = b""
    ) -> Intent:
        ids, ref = [allocation["id"] for allocation in allocations], ref or self.world.new_ref()
        terms = {"from": ref_from, "ref": ref.hex(), "allocations": ids, "spread": spread}
        terms["recipient"] = allocations[0]["recipient"]
        self.world.in_flight += ids
        return Intent(ethereum.PAYOUT, value, ethereum.payout_data(terms), payout=terms)

    def claim(self, deposit: Json) -> Intent:
        amount = int(deposit["amount"], 16) + self.world.chance(0.05)
        leg = {
            "kind": "deposit",
            "id": deposit["id"],
            "sender": self.address,
            "amount": hex(amount),
        }
        data = ethereum.claim_data(deposit["id"], amount)
        return Intent(self.world.recorder.cluster["gateway"], 0, data, [leg])

    def witness(self) -> Intent:
        """Reads what others' transactions in flight change, so that a faulty rewind shows."""
        world, cluster = self.world, self.world.recorder.cluster
        peer = world.recent(world.signed, 10)
        choices = [peer["sender"], peer["to"] or NOBODY, self.address, NOBODY]
        address = world.random.choice([*choices, cluster["gateway"], cluster["operator"]])
        return Intent(world.witness, 0, int(address, 16).to_bytes(32, "big"), watches=address)

    def tally(self) -> Intent:
        """Pays 1 to the tally contract, which counts in a hot slot or a cool one."""
        rng = self.world.random
        return self.tally_in(rng.randrange(rng.choice([HOT_SLOTS, 5000])))

    def tally_in(self, slot: int) -> Intent:
        return Intent(self.world.tally, 1, slot.to_bytes(32, "big"), slot=slot)

    def call_delegate(self) -> Intent:
        """Counts in that account's own slot 0, if it is delegated at this transaction's turn."""
        return Intent(self.world.random.choice(list(self.world.delegates)), 0, bytes(32))

    def next_intent(self, peers: list[str]) -> Intent:
        world = self.world
        deposits = [d for d in world.deposits[-40:] if d["wallet"].lower() == self.address]
        if deposits and world.chance(0.25):
            return self.claim(deposits[-1])
        if world.chance(0.35):
            return self.withdraw(self.pick_allocation())
        if world.chance(0.12):
            return self.forward()
        if world.chance(0.12):
            return self.pay_out(world.random.randrange(4), [self.pick_allocation()], 2 * UNIT, 6)
        if world.chance(0.25):
            return self.witness()
        if world.chance(0.25):
            return self.tally()
        if world.chance(0.25):
            return self.call_delegate()
        data = world.random.randbytes(BULKY_BYTES if world.chance(world.bulky_share) else 0)
        return Intent(world.random.choice(peers), world.random.randint(1, UNIT), data)

    async def step(self, peers: list[str]) -> None:
        world = self.world
        if world.chance(0.6):
            await self.read_nonce()
        count = world.random.randint(2, 5) if world.chance(0.15) else 1
        nonces = list(range(self.nonce, self.nonce + count))
        self.nonce += count
        if world.chance(0.04):
            nonces.append(nonces[0])
        if world.chance(0.01):
            nonces.append(self.nonce + world.random.choice([1, 3, 1000]))
        batch = [self.sign(self.next_intent(peers), nonce) for nonce in nonces]
        if world.chance(0.1):
            batch.append(batch[0])
        spread_s = 0.2 if len(batch) > 1 else 0
        if world.chance(0.3):
            await send_together(world, batch)
        else:
            await asyncio.gather(*(self.send(s, world.random.uniform(0, spread_s)) for s in batch))
        if world.chance(0.3):
            await watchers.read_tally(world)
        if world.chance(0.03):
            await self.send(batch[0], world.random.uniform(0, 4))
