"""Requests at each stated limit and just past it. None changes anything."""

from collections.abc import Iterator

from blackbox.load import ethereum
from blackbox.load.world import World
from blackbox.recorder import PATIENCE_S, Json, request

# What is tried, who asks, the request, and the parts of `summary` that are promised.
Probe = tuple[str, str | None, Json, Json]
SERVED: Json = {"code": None}
PAST_LIMIT: Json = {"code": -32005}
BAD_PARAMETER: Json = {"code": -32602}
NOT_SERVED = ["eth_sendTransaction", "eth_sign", "eth_signTransaction", "txpool_status"]
NOT_SERVED += ["eth_getStorageValues", "eth_getBlockAccessList"]
NOT_SERVED += ["eth_config", "eth_capabilities"]
UNKNOWN = "0x" + "ab" * 32


def summary(reply: Json) -> Json:
    """The first error's code and data. `replies` is absent unless there was a list."""
    replies = reply if isinstance(reply, list) else [reply]
    error: Json = next((r["error"] for r in replies if "error" in r), {})
    data = error["data"] if isinstance(error.get("data"), dict) else {}
    counted = {"replies": len(reply)} if isinstance(reply, list) else {"id": reply.get("id")}
    return data | counted | {"code": error.get("code"), "message": error.get("message")}


def words(count: int, size: int = 32) -> list[str]:
    return [f"0x{number:0{2 * size}x}" for number in range(count)]


def batches(party: str | None, call: Json) -> Iterator[Probe]:
    yield "a batch of 10,000", party, [call] * 10_000, SERVED | {"replies": 10_000}
    yield "a batch of 10,001", party, [call] * 10_001, PAST_LIMIT | {"id": None}


def of_kestrel(world: World) -> Iterator[Probe]:
    gateway, rich = world.recorder.cluster["gateway"], world.signed[0]["sender"]
    yield from batches(None, request("eth_chainId"))
    yield from batches(None, request("kestrel_getTransactionStatus", world.accepted[0]))
    for more, wanted in ((0, SERVED), (1, PAST_LIMIT)):
        calls = {
            "addresses": request("eth_getLogs", {"address": words(1000 + more, 20)}),
            "topics": request("eth_getLogs", {"topics": [words(1000 + more)]}),
            "slots": request("eth_getProof", gateway, words(1024 + more), "latest"),
        }
        yield from ((f"{name}: the limit + {more}", None, c, wanted) for name, c in calls.items())
    for count, wanted in ((100, SERVED), (101, BAD_PARAMETER)):
        yield (
            f"{count} percentiles",
            None,
            request("eth_feeHistory", "0x1", "latest", [50] * count),
            wanted,
        )
    for count, wanted in ((0, BAD_PARAMETER), (256, SERVED), (257, {"code": -38026})):
        simulation = request("eth_simulateV1", {"blockStateCalls": [{}] * count})
        yield f"{count} simulated blocks", None, simulation, wanted
    for method in NOT_SERVED:
        yield method, None, request(method), {"code": -32601}
    yield "an unknown filter", None, request("eth_getFilterChanges", "0x1"), {"code": -32000}
    search = request("eth_getLogs", {"blockHash": UNKNOWN})
    yield "an unknown block's logs", None, search, {"code": -32001}
    bad = request("eth_getBalance", "0x12", "latest")
    yield "a short address", None, bad, BAD_PARAMETER | {"field": "address"}
    terms = {"chainId": world.recorder.cluster["chainId"], "nonce": 10**6, "type": 2, "to": rich}
    terms |= {"value": 2**126, "data": b"", "gas": 21_000, "price": 10**9}
    raw = "0x" + ethereum.sign(ethereum.dev_wallet(0)[0], terms).hex()
    poor = {"code": -32003, "reason": "insufficient_funds"}
    yield "a send beyond its sender's means", None, request("eth_sendRawTransaction", raw), poor
    payment = {"from": rich, "to": gateway, "value": "0x1"}
    yield "paying the gateway", None, request("eth_call", payment), {"code": 3}
    # A recipient that the gateway takes gets as far as the leg, whose allocation is missing.
    taken, reverted = {"code": -32000, "reason": "allocation_missing"}, {"code": 3}
    for recipient, wanted in (("b" * 64, taken), ("b" * 65, reverted), ("b\n", reverted)):
        data = "0x" + ethereum.withdraw_data(bytes(32), UNKNOWN, recipient).hex()
        yield (
            f"recipient {recipient!r}",
            None,
            request("eth_estimateGas", payment | {"data": data}),
            wanted,
        )
    for allocation, reason in ((UNKNOWN, "allocation_missing"), (None, "wrong_recipient")):
        data = (
            "0x"
            + ethereum.withdraw_data(
                bytes(32), allocation or world.steady[0]["id"], world.banks[0]
            ).hex()
        )
        estimate = request("eth_estimateGas", payment | {"data": data})
        yield f"estimating a leg: {reason}", None, estimate, {"code": -32000, "reason": reason}


def of_harrowgate(world: World) -> Iterator[Probe]:
    bank, steady = world.banks[0], world.steady[0]
    yield from batches(bank, request("harrowgate_getParty", {}))
    for method, most in (("getUpdates", 10_000), ("listAllocations", 1000)):
        for limit, wanted in ((most, SERVED), (most + 1, BAD_PARAMETER | {"field": "limit"})):
            call = request(f"harrowgate_{method}", {"limit": hex(limit)})
            yield f"{method} of {limit}", bank, call, wanted
    terms = {"recipient": bank, "amount": "0x1", "drawer": "any"}
    changes: list[tuple[Json, Json]] = [
        ({"commandId": "c" * 129}, BAD_PARAMETER | {"field": "commandId"}),
        ({"colour": "red"}, BAD_PARAMETER | {"field": "colour"}),
        ({"amount": "0x0"}, BAD_PARAMETER | {"field": "amount"}),
        ({"amount": hex(2**125)}, {"code": -32000, "reason": "insufficient_funds"}),
        ({"recipient": "nobody"}, {"code": -32000, "reason": "unknown_bank"}),
        ({"expiresAt": "0x1"}, {"code": -32000, "reason": "expiry_in_past"}),
    ]
    for number, (change, wanted) in enumerate(changes):
        params = terms | {"commandId": f"{world.run}-limit-{number}".ljust(128, ".")} | change
        yield (
            f"creating with {change}",
            bank,
            request("harrowgate_createAllocation", params),
            wanted,
        )
    params = {"commandId": f"{world.run}-limit", "id": steady["id"], "amount": hex(2**125)}
    wanted = {"code": -32000, "reason": "allocation_insufficient"}
    yield "reducing by too much", bank, request("harrowgate_reduceAllocation", params), wanted
    freeze = request("harrowgate_freezeBank", {"commandId": f"{world.run}-ban", "bank": "nobody"})
    yield "a bank that freezes", bank, freeze, {"code": -32003, "reason": "forbidden"}


def of_subscriptions(world: World) -> Iterator[Probe]:
    """Each is a list of requests on one WebSocket. The last one's answer is what is promised."""
    heads = request("eth_subscribe", "newHeads")
    updates = request("harrowgate_subscribeUpdates", {})
    for more, wanted in ((0, SERVED), (1, PAST_LIMIT)):
        watch = request(
            "kestrel_subscribe", "transactionStatus", {"senders": words(10_000 + more, 20)}
        )
        yield f"{10_000 + more} senders", None, [watch], wanted
    for more, wanted in ((0, SERVED), (1, {"code": -32006})):
        yield f"{1024 + more} subscriptions", None, [heads] * (1024 + more), wanted
        yield f"{64 + more} subscriptions", world.banks[0], [updates] * (64 + more), wanted


async def last_answer(world: World, url: str, party: str | None, calls: list[Json]) -> Json:
    """A node that loses its leader refuses or ends subscriptions, so the count starts again."""
    for _ in range(3):
        *earlier, last = await exchange(world, url, party, calls)
        if not any("error" in it or "error" in it.get("params", {}) for it in earlier):
            break
    return last


async def exchange(world: World, url: str, party: str | None, calls: list[Json]) -> list[Json]:
    headers, received = world.recorder.headers(party), []
    async with world.recorder.session.ws_connect(url, headers=headers, max_msg_size=0) as socket:
        for call in calls:
            await socket.send_json(call)
            while "id" not in (reply := await socket.receive_json(timeout=PATIENCE_S)):
                received.append(reply)
            received.append(reply)
    return received


async def try_all(world: World) -> None:
    recorder = world.recorder
    urls = {side: world.random.choice(recorder.cluster[side]) for side in ("rpc", "ledger")}
    for name, party, body, wanted in [*of_kestrel(world), *of_harrowgate(world)]:
        reply = await recorder.post(urls["ledger" if party else "rpc"], party, body, PATIENCE_S)
        recorder.write("limit", name=name, party=party, wanted=wanted, got=summary(reply))
    for name, party, calls, wanted in of_subscriptions(world):
        reply = await last_answer(world, urls["ledger" if party else "rpc"], party, calls)
        recorder.write("limit", name=name, party=party, wanted=wanted, got=summary(reply))
