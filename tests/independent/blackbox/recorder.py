"""A JSON-RPC client that writes every request and reply, with times, as one JSON line."""

import asyncio
import json
import random
import ssl
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import aiohttp

Json = Any

WALL_OFFSET_S = time.time() - time.monotonic()
ATTEMPT_S = 6.0
PATIENCE_S = 180.0
# Codes that leave a request open: busy, cannot tell, in doubt.
OPEN_CODES = (-32005, -32002, -32010)
TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError, OSError)


class StallError(Exception):
    """The cluster made no progress for longer than any fault explains."""


def now() -> float:
    """Unix seconds that never go back."""
    return time.monotonic() + WALL_OFFSET_S


def request(method: str, *params: Json) -> Json:
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}


def first_block(params: Sequence[Json]) -> str | None:
    """The `fromBlock` of a filter or a subscription."""
    return next((p.get("fromBlock") for p in params if isinstance(p, dict)), None)


def is_accepted(send: Json) -> bool:
    return "result" in send or send.get("error", {}).get("message", "").startswith("already known")


def is_shed(send: Json) -> bool:
    """The call added nothing, which says nothing about other copies."""
    return bool(send.get("error", {}).get("message", "").startswith("in doubt: overloaded"))


def is_definite(call: Json) -> bool:
    return is_accepted(call) or ("error" in call and call["error"]["code"] not in OPEN_CODES)


def reason_of(call: Json) -> str | None:
    data = call.get("error", {}).get("data")
    return data.get("reason") if isinstance(data, dict) else None


class Recorder:
    def __init__(self, cluster: Json, path: Path, seed: int) -> None:
        self.cluster = cluster
        self.file = path.open("w")
        self.random = random.Random(seed)
        self.tokens = {bank["name"]: bank["token"] for bank in cluster["banks"]}
        self.tokens |= {"operator": cluster["operatorToken"], "builder": cluster["builderToken"]}
        trust = ssl.create_default_context(cadata=cluster.get("authority"))
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=trust))
        self.write("cluster", rpc=cluster["rpc"], ledger=cluster["ledger"], seed=seed)

    async def close(self) -> None:
        await self.session.close()
        self.file.close()

    def write(self, kind: str, /, **fields: Json) -> None:
        line = {"line": kind, "t": now(), **fields}
        self.file.write(json.dumps(line, separators=(",", ":")) + "\n")

    def headers(self, party: str | None) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[party]}"} if party else {}

    def endpoints(self, method: str) -> list[str]:
        return list(self.cluster["ledger" if method.startswith("harrowgate_") else "rpc"])

    async def post(self, url: str, party: str | None, body: Json, limit_s: float) -> Json:
        return (await self.exchange(url, party, body, limit_s))[0]

    async def exchange(
        self, url: str, party: str | None, body: Json, limit_s: float
    ) -> tuple[Json, bool]:
        """The reply, and whether it is marked stale."""
        timeout = aiohttp.ClientTimeout(total=limit_s)
        sent = self.session.post(url, json=body, headers=self.headers(party), timeout=timeout)
        async with sent as reply:
            if reply.content_type != "application/json":
                raise aiohttp.ClientError(f"HTTP {reply.status}")
            return await reply.json(), reply.headers.get("Kestrel-Stale") == "true"

    async def call(
        self, method: str, *params: Json, party: str | None = None, url: str = "", **tags: Json
    ) -> Json:
        """One attempt. The line has `result`, `error`, or `lost` if there was no reply.

        A tag `path` is added to the node's URL.
        """
        url = url or self.random.choice(self.endpoints(method))
        call = {"t0": now(), "url": url, "party": party, "method": method, "params": params, **tags}
        try:
            body = request(method, *params)
            target = url + tags.get("path", "")
            reply, call["stale"] = await self.exchange(target, party, body, ATTEMPT_S)
            call |= {key: reply[key] for key in ("result", "error") if key in reply}
        except aiohttp.ClientConnectorError:
            call["lost"] = "unsent"
        except TRANSPORT_ERRORS as error:
            call["lost"] = type(error).__name__
        except asyncio.CancelledError:
            call["lost"] = "cancelled"
            raise
        finally:
            self.write_call(call)
        return call

    async def batch(self, method: str, requests: list[Json], url: str = "") -> list[Json]:
        """One attempt at calls of one method. Each has its own line, and the IDs have another."""
        url = url or self.random.choice(self.endpoints(method))
        common = {"t0": now(), "url": url, "party": None, "method": method}
        numbers = self.random.sample(range(10 * len(requests)), len(requests))
        ids = [n if n % 3 else f"call {n}" for n in numbers]
        body = [
            {"jsonrpc": "2.0", "id": id_, "method": method, "params": request["params"]}
            for id_, request in zip(ids, requests, strict=True)
        ]
        answers, lost = {}, "no reply with its ID"
        try:
            replies, common["stale"] = await self.exchange(url, None, body, ATTEMPT_S)
            self.write("batch", url=url, asked=ids, answered=[reply["id"] for reply in replies])
            answers = {reply.pop("id"): reply for reply in replies}
        except aiohttp.ClientConnectorError:
            return [{"lost": "unsent"} for _ in requests]
        except TRANSPORT_ERRORS as error:
            lost = type(error).__name__
        calls = [
            common | request | answers.get(id_, {"lost": lost})
            for id_, request in zip(ids, requests, strict=True)
        ]
        for call in calls:
            self.write_call(call)
        return calls

    def write_call(self, call: Json) -> None:
        """A transaction's terms are in its own line, so its bytes are left out."""
        self.write("call", **call | ({"params": [call["hash"]]} if "hash" in call else {}))

    async def settle(
        self, method: str, *params: Json, party: str | None = None, url: str = "", **tags: Json
    ) -> Json:
        """Repeats a request unchanged until its answer is definite."""
        deadline = now() + PATIENCE_S
        pause_s = 0.05
        while now() < deadline:
            call = await self.call(method, *params, party=party, url=url, **tags)
            if is_definite(call):
                return call
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, 1.0)
        raise StallError(f"no definite answer: {call}")

    async def ask(self, method: str, *params: Json, party: str | None = None) -> Json:
        """The result of a request that has no reason to fail."""
        call = await self.settle(method, *params, party=party)
        if "error" in call:
            raise StallError(f"unexpected error: {call}")
        return call["result"]

    async def bulk(
        self, url: str, method: str, params: list[list[Json]], party: str | None = None
    ) -> list[Json]:
        """Many calls at one node, in batches. The caller records the results."""
        results: list[Json] = []
        deadline = now() + PATIENCE_S
        while rest := params[len(results) : len(results) + 200]:
            body = [
                {"jsonrpc": "2.0", "id": i, "method": method, "params": p}
                for i, p in enumerate(rest)
            ]
            try:
                replies = sorted(await self.post(url, party, body, 30), key=lambda r: r["id"])
                trouble = next((reply for reply in replies if "result" not in reply), None)
            except TRANSPORT_ERRORS as error:
                trouble = repr(error)
            if trouble is None:
                results += [reply["result"] for reply in replies]
            elif now() > deadline:
                raise StallError(f"{method} at {url}: {trouble}")
            else:
                await asyncio.sleep(0.5)
        return results

    @asynccontextmanager
    async def subscribe(
        self, url: str, method: str, params: list[Json], party: str | None = None
    ) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
        """A socket with one subscription. Reading JSON from it once it closes is a `TypeError`."""
        async with asyncio.timeout(ATTEMPT_S):
            socket = await self.session.ws_connect(
                url, headers=self.headers(party), max_msg_size=0, heartbeat=ATTEMPT_S
            )
        async with socket:
            await socket.send_json(request(method, *params))
            if "result" not in (answer := await socket.receive_json(timeout=ATTEMPT_S)):
                raise aiohttp.ClientError(answer)
            yield socket

    async def follow(
        self, method: str, params: list[Json], party: str | None = None
    ) -> AsyncIterator[Json]:
        """Records a subscription, and opens it again at any node when it ends or is silent.

        The caller keeps its position up to date in `params`. Pushes of one subscription share
        `since`, the time of its answer.
        """
        topic = params[0] if isinstance(params[0], str) else "updates"
        while True:
            url = self.random.choice(self.endpoints(method))
            with suppress(*TRANSPORT_ERRORS, TypeError):
                async with self.subscribe(url, method, params, party) as socket:
                    tags = {"url": url, "party": party, "topic": topic, "since": now()}
                    tags["from"] = first_block(params)
                    while True:
                        async with asyncio.timeout(ATTEMPT_S):
                            pushed = (await socket.receive_json())["params"]
                        if "result" not in pushed:
                            break
                        self.write("push", **tags, **pushed)
                        yield pushed["result"]
            await asyncio.sleep(0.2)
