"""One recording: open the books, run every client, wait for every outcome, close the books."""

import asyncio
import random
import secrets
from collections.abc import Awaitable, Callable
from functools import partial

from blackbox.load import batches, books, delegates, ethereum, forger, limits, rules, watchers
from blackbox.load.aimed import Aimed
from blackbox.load.amendments import Amendments
from blackbox.load.banks import Banks
from blackbox.load.crowd import Crowd
from blackbox.load.refusals import Refusals
from blackbox.load.spendthrifts import Spendthrifts
from blackbox.load.stock import StockWallet
from blackbox.load.tokens import Tokens
from blackbox.load.wallets import WALLETS, Intent, Wallet
from blackbox.load.world import World
from blackbox.recorder import PATIENCE_S, Json, Recorder, now

BANKS = 6
LONGEST_LIFETIME_S = 9
WATCHED_WALLETS = 16

Client = tuple[Callable[[], Awaitable[None]], float]


class Session:
    def __init__(self, recorder: Recorder, seed: int, times: Json) -> None:
        names = [bank["name"] for bank in recorder.cluster["banks"][:BANKS]]
        self.world = World(recorder, random.Random(seed), names, secrets.token_hex(4))
        self.wallets = [Wallet(self.world, index) for index in range(WALLETS)]
        self.addresses = [wallet.address for wallet in self.wallets]
        # It sends only when a scenario says so.
        self.spare = self.wallets.pop()
        self.spendthrifts = Spendthrifts(self.world)
        self.banks = Banks(self.world, self.addresses)
        self.aimed = Aimed(self.world, self.banks)
        self.amendments = Amendments(self.world, self.banks)
        self.times = times
        self.opening: Json = None
        self.stopped = asyncio.Event()
        self.crowd: Crowd | None = None
        self.more_clients: list[Client] = []

    def rotate_tokens_of(self, bank: str) -> None:
        """This leaves `cluster.json` with a dead token, so it is only for a devnet of our own."""
        tokens = Tokens(self.world, bank)
        self.more_clients += [(tokens.rotate, 1.0), *[(tokens.try_recent, 2.0)] * 3]

    def add_crowd(self, per_s: int) -> None:
        self.crowd = Crowd(self.world, per_s)
        self.more_clients.append((self.crowd.burst, 1.0))

    async def prepare(self) -> None:
        world, cluster = self.world, self.world.recorder.cluster
        accounts = [*self.addresses, *self.spendthrifts.addresses]
        accounts += self.crowd.addresses if self.crowd else []
        accounts += [wallet.address for wallet in self.aimed.wallets]
        accounts += [cluster["gateway"], cluster["operator"], *self.amendments.addresses]
        self.opening = await books.opening(world, accounts)
        world.wallet_cash = self.opening["accounts"][self.addresses[0]][0]
        self.opening["watched"] = self.addresses[:WATCHED_WALLETS]
        world.recorder.write("opening", **self.times, **self.opening)
        await self.banks.open_steady()
        world.forwarder = await self.deploy(ethereum.FORWARDER)
        world.witness = await self.deploy(ethereum.WITNESS)
        world.tally = await self.deploy(ethereum.TALLY)
        delegates.create(world)

    async def deploy(self, code: bytes) -> str:
        receipt = await self.wallets[0].finalize(Intent(None, 0, ethereum.deployment(code)))
        return str(receipt["contractAddress"].lower())

    def first_withdrawals(self) -> Intent:
        """Two good legs in one transaction."""
        wallet, intent = self.wallets[0], Intent(self.world.forwarder, 0)
        for allocation in self.world.steady[:2]:
            leg, data = wallet.withdrawal(self.world.forwarder, allocation)
            wallet.refs.clear()
            intent.value += int(leg["amount"], 16)
            intent.data += ethereum.forwarded(int(leg["amount"], 16), data)
            intent.legs.append(leg)
        return intent

    async def client(self, step: Callable[[], Awaitable[None]], per_s: float) -> None:
        while not self.stopped.is_set():
            await step()
            await asyncio.sleep(min(self.world.random.expovariate(per_s), 10))

    async def play(self, until: Awaitable[None], pace: float) -> None:
        """Runs the clients until `until` is done. A pace of 1 is about 500 calls a second."""
        world, first = self.world, self.opening
        cursors = {bank: first["banks"][bank]["seq"] for bank in world.banks}
        clients: list[Client] = [
            *[(partial(wallet.step, self.addresses), 0.8) for wallet in self.wallets],
            *[(StockWallet(wallet, self.addresses).step, 2.0) for wallet in self.wallets[12:20]],
            *[(self.banks.step, 4.0)] * 32,
            *[(partial(watchers.read_heads, world), 2.0)] * 12,
            *[(partial(watchers.read_outcome, world), 5.0)] * 16,
            *[(partial(watchers.read_outcomes, world), 2.0)] * 2,
            *[(partial(watchers.read_tally, world), 5.0)] * 4,
            *[(partial(watchers.read_transaction, world), 5.0)] * 2,
            *[(partial(watchers.read_past, world), 5.0)] * 2,
            (partial(delegates.read_nonce, world), 8.0),
            (partial(watchers.read_proposal, world), 6.0),
            *[(partial(watchers.read_cash, world), 2.0)] * 4,
            *[(partial(watchers.page_updates, world, cursors), 4.0)] * 2,
            *[(partial(forger.resubmit, world), 2.0)] * 2,
            *[(partial(watchers.read_committed_nonce, world), 2.0)] * 4,
            *[(wallet.send_invalid, 0.5) for wallet in self.wallets[:4]],
            (self.spendthrifts.race, 1.0),
            (self.aimed.step, 2.0),
            (self.banks.freeze, 0.2),
            *self.more_clients,
        ]
        async with asyncio.TaskGroup() as group:
            feeds = [watchers.follow_updates(world, b, cursors[b]) for b in world.banks[::3]]
            feeds.append(watchers.follow_outcomes(world, first["head"]))
            follow = partial(watchers.follow_from_now, world)
            poll = partial(watchers.poll_filter, world)
            past = {"address": first["gateway"], "fromBlock": hex(first["head"] + 1)}
            feeds += [
                follow("kestrel_subscribe", "transactionStatus", {"senders": first["watched"]}),
                follow("eth_subscribe", "newHeads"),
                follow("eth_subscribe", "logs", {"address": first["gateway"]}),
                poll("logs", "eth_newFilter", {"address": first["gateway"]}),
                poll("blockHashes", "eth_newBlockFilter"),
                watchers.follow_logs_from_the_past(world, first["gateway"], first["head"] + 1),
                poll("logs", "eth_newFilter", past),
            ]
            # One process could not record a crowd's arrivals as well.
            if not self.crowd:
                feeds.append(follow("eth_subscribe", "newPendingTransactions"))
            for refusals in (Refusals(world, url) for url in world.recorder.cluster["rpc"]):
                feeds += [refusals.follow(), refusals.ask_often(), refusals.note_blind_spells()]
            followers = [group.create_task(feed) for feed in feeds]
            running = [group.create_task(self.client(s, per_s * pace)) for s, per_s in clients]
            await until
            self.stopped.set()
            # The last reads may need a refusal that has yet to be pushed.
            await asyncio.wait(running)
            await asyncio.sleep(1)
            for follower in followers:
                follower.cancel()

    async def finish(self) -> None:
        """Waits for outcomes and expiries. The checker finds what is still open after that."""
        recorder = self.world.recorder
        await asyncio.sleep(LONGEST_LIFETIME_S)
        deadline = now() + PATIENCE_S
        for url in recorder.cluster["rpc"]:
            while now() < deadline:
                pipeline = (await recorder.settle("kestrel_getPipeline", url=url))["result"]
                if not int(pipeline["openTransactions"], 16):
                    break
                await asyncio.sleep(0.5)
        for bank in self.world.banks:
            query = partial(recorder.ask, "harrowgate_listAllocations", party=bank)
            while now() < deadline and (await query({"state": "closing"}))["allocations"]:
                await asyncio.sleep(0.5)
        await books.closing(self.world, self.opening)
        await batches.compare(self.world)
        await limits.try_all(self.world)
        await rules.try_all(self.world)
