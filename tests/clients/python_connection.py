"""Lets connection.test.ts drive the Python package. Each line is a call, and runs in a thread."""

import json
import sys
import threading
from typing import Any

from eth_account import Account
from kestrel_client import Connection

connections: dict[int, Connection] = {}
printing = threading.Lock()


def run(number: int, verb: str, args: list[Any]) -> Any:
    match verb, args:
        case "new", [urls, patience_ms, timeout_ms, accept_stale, headers, of_tokens]:
            key = of_tokens.get("viewerKey")
            connections[number] = Connection(
                urls,
                patience_s=patience_ms / 1000,
                timeout_s=timeout_ms / 1000,
                accept_stale=accept_stale,
                headers=headers,
                viewer=key and Account.from_key(key),
                chain_id=of_tokens.get("chainId"),
                token_life_s=of_tokens.get("tokenLifeMs", 3_600_000) / 1000,
            )
            return None
        case "outcome", [tx_hash]:
            end = connections[number].outcome(tx_hash)
            reason = {"reason": end.reason} if end.reason else {}
            return {"status": end.status, "blockNumber": end.block_number, **reason}
        case "settle", [signed, timeout_ms, is_unique]:
            connection = connections[number]
            fate = connection.settle(signed, timeout_s=timeout_ms / 1000, is_unique=is_unique)
            return f"{fate.verdict} {fate.block_number or fate.reason or ''}".strip()
    return getattr(connections[number], verb)(*args)


def answer(line: str) -> None:
    call_id, *call = json.loads(line)
    try:
        reply = {"result": run(*call)}
    except Exception as error:  # noqa: BLE001 (The test judges it.)
        reply = {"error": vars(error) | {"name": type(error).__name__, "message": str(error)}}
    with printing:
        print(json.dumps({"id": call_id, **reply}), flush=True)


for each in sys.stdin:
    threading.Thread(target=answer, args=[each], daemon=True).start()
