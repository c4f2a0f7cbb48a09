"""Records when each provisional refusal began and ended at one rpc node.

A subscription shows each beginning. Only asking shows an end, since a subscription to every
status would be too much for one Python process under a crowd.
"""

import asyncio
import contextlib
from itertools import islice

from blackbox.load.world import World
from blackbox.recorder import ATTEMPT_S, TRANSPORT_ERRORS, Json, now, request

BATCH = 1000
PIPELINE = request("kestrel_getPipeline")
FINAL = ("finalized", "refused")


class Refusals:
    def __init__(self, world: World, url: str) -> None:
        self.world, self.url = world, url
        # When each was last heard to be refusing, with the longest unasked first.
        self.standing: dict[str, float] = {}
        # When the present subscription was answered, if there is one.
        self.subscribed: float | None = None

    async def statuses(self, hashes: list[str]) -> dict[str, Json]:
        body = [request("kestrel_getTransactionStatus", h) | {"id": h} for h in hashes]
        replies = await self.world.recorder.post(self.url, None, body, ATTEMPT_S)
        return {reply["id"]: reply["result"] for reply in replies if reply.get("result")}

    def begin(self, hash_: str, status: Json, subscribed: float | None) -> None:
        """`subscribed` is when the subscription that pushed it was asked for, if one did."""
        line = {"url": self.url, "hash": hash_, "reason": status["reason"]}
        self.world.recorder.write("refusing", **line, subscribed=subscribed)
        self.standing[hash_] = now()

    async def find_missed(self) -> None:
        """Looks back for refusals that began while no subscription was open."""
        for end in range(len(self.world.signed), 0, -BATCH):
            hashes = [tx["hash"] for tx in self.world.signed[max(0, end - BATCH) : end]]
            statuses = await self.statuses(hashes)
            for hash_, status in statuses.items():
                if status["status"] == "refusing":
                    self.begin(hash_, status, None)
            if statuses and all(status["status"] in FINAL for status in statuses.values()):
                return

    async def follow(self) -> None:
        params = ["transactionStatus", {"statuses": ["refusing"]}]
        while True:
            asked = now()
            with contextlib.suppress(*TRANSPORT_ERRORS, TypeError):
                async with self.world.recorder.subscribe(
                    self.url, "kestrel_subscribe", params
                ) as socket:
                    self.subscribed = now()
                    await self.find_missed()
                    while status := (await socket.receive_json())["params"].get("result"):
                        self.begin(status["hash"], status, asked)
            self.subscribed = None
            await asyncio.sleep(0.05)

    async def shows_refusals(self) -> bool:
        """While Harrowgate is silent, a transaction that is being refused reads `unknown`."""
        with contextlib.suppress(*TRANSPORT_ERRORS):
            reply = await self.world.recorder.post(self.url, None, PIPELINE, ATTEMPT_S)
            return bool(self.subscribed and reply.get("result", {}).get("harrowgateReachable"))
        return False

    async def note_blind_spells(self) -> None:
        last_seen, blind = now(), False
        while True:
            asked = now()
            if await self.shows_refusals():
                if blind or (self.subscribed or asked) > last_seen:
                    self.world.recorder.write("blind", url=self.url, since=last_seen)
                last_seen, blind = asked, False
            else:
                blind = True
            await asyncio.sleep(0.1)

    async def ask_often(self) -> None:
        while True:
            await self.find_ended()
            await asyncio.sleep(0.1)

    async def find_ended(self) -> None:
        hashes, asked, statuses = list(islice(self.standing, BATCH)), now(), {}
        with contextlib.suppress(*TRANSPORT_ERRORS):
            statuses = await self.statuses(hashes) if hashes else {}
        for hash_ in hashes:
            heard, status = self.standing.pop(hash_), statuses.get(hash_, {}).get("status")
            if status in (None, "refusing", "unknown") or heard > asked:
                self.standing[hash_] = heard
            elif status != "refused":
                unbroken = (self.subscribed or asked) < heard
                self.world.recorder.write("revived", url=self.url, hash=hash_, unbroken=unbroken)
