"""Batches of JSON-RPC calls. Each batch may reach a different rpc node."""

import secrets
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import requests
from payment import PayoutError

Call = tuple[str, list[Any]]

# How often in a row a call is made. A round-robin balancer gives each attempt to its next node.
ATTEMPTS = 8
BATCH = 500
# A node that has missed a recovery has a lower number for a while. If this many replies in a row
# have one, for this long, a restore has lowered it for good, and waiting would never end.
FALLEN_REPLIES, FALLEN_FOR_S = 2 * ATTEMPTS, 60
# The node cannot tell, is busy, or cannot read its disk.
ASK_ANOTHER = {-32002, -32005, -32603}


class NoAnswer(Exception):
    """The node did not answer, or could not tell. Nothing follows from it: ask again."""


class Node:
    """With `must_be_fresh`, a reply that may be of an earlier block is no answer."""

    def __init__(self, url: str, timeout_s: float, must_be_fresh: bool = False) -> None:
        self.url, self.timeout_s, self.must_be_fresh = url, timeout_s, must_be_fresh
        self.session = requests.Session()
        # The highest `kestrel_getRecovery` seen. A node with a lower one has an undone history.
        self.recovery = 0
        # How many replies in a row have had a lower one, and when the first came.
        self.lower_replies, self.lower_since = 0, 0.0

    def post(self, calls: Sequence[Call]) -> list[Any]:
        first_id = secrets.randbits(52)
        batch: Any = [
            {"jsonrpc": "2.0", "id": own_id, "method": method, "params": params}
            for own_id, (method, params) in enumerate([*calls, ("kestrel_checkHead", [])], first_id)
        ]
        try:
            response = self.session.post(self.url, json=batch, timeout=self.timeout_s)
            response.raise_for_status()
            body = response.json()
        except requests.RequestException as error:
            raise NoAnswer(error) from error
        # A proxy can bring another request's replies, whose receipts would be of other payments.
        ids = isinstance(body, list) and [isinstance(it, dict) and it.get("id") for it in body]
        if ids != [it["id"] for it in batch]:
            raise NoAnswer(f"this is no reply to the request: {body!s:.200}")
        *replies, check = list(body)
        head = result(check)
        self.note_recovery(int(head["recovery"], 16))
        if self.must_be_fresh and (head["stale"] or "Kestrel-Stale" in response.headers):
            raise NoAnswer("the node's reply is stale: it is behind, or cannot reach Harrowgate")
        return replies

    def note_recovery(self, number: int) -> None:
        if number >= self.recovery:
            self.recovery, self.lower_replies = number, 0
            return
        if not self.lower_replies:
            self.lower_since = time.monotonic()
        self.lower_replies += 1
        has_lasted = time.monotonic() - self.lower_since >= FALLEN_FOR_S
        if has_lasted and self.lower_replies >= FALLEN_REPLIES:
            raise PayoutError(
                f"the chain's recovery number has fallen from {self.recovery} to {number}: either "
                "the chain was restored, which may undo paid payments, or every node at this URL "
                "has missed a recovery"
            )
        raise NoAnswer("the node has not heard of the chain's last recovery")

    def replies(self, calls: Sequence[Call]) -> list[Any]:
        """Each reply has a `result` or an `error`. A call that was answered is not made again."""
        replies: dict[int, Any] = {}
        left = list(range(len(calls)))
        for attempt in range(ATTEMPTS):
            if not left:
                break
            time.sleep(attempt * self.timeout_s / 100)
            try:
                replies.update(zip(left, self.post([calls[i] for i in left]), strict=True))
                left = [i for i in left if is_for_another(replies[i].get("error", {}))]
            except NoAnswer as error:
                failure = error
        if len(replies) < len(calls):
            raise failure
        return [replies[index] for index in range(len(calls))]

    def numbers(self, *calls: Call) -> list[int]:
        return [int(result(reply), 16) for reply in self.replies(calls)]

    def genesis(self) -> str:
        """Its hash names the chain, since many have the same ID."""
        return str(result(*self.replies([("eth_getHeaderByNumber", ["0x0"])]))["hash"])

    def receipts(self, hashes: Sequence[str]) -> dict[str, Any]:
        """`None` means that the chain has no such receipt."""
        replies = []
        for start in range(0, len(hashes), BATCH):
            part = hashes[start : start + BATCH]
            replies += self.replies([("eth_getTransactionReceipt", [each]) for each in part])
        return dict(zip(hashes, map(result, replies), strict=True))

    def news(self, method: str, hashes: Sequence[str]) -> dict[str, Any]:
        """What a node can say of each hash, or `None`, from which nothing follows."""
        found = dict.fromkeys(hashes)
        for start in range(0, len(hashes), BATCH):
            part = hashes[start : start + BATCH]
            with suppress(NoAnswer):
                replies = self.replies([(method, [each]) for each in part])
                found.update(zip(part, (reply.get("result") for reply in replies), strict=True))
        return found


def is_for_another(error: Any) -> bool:
    is_in_doubt = error.get("code") == -32010 and error["message"].startswith("in doubt")
    return is_in_doubt or error.get("code") in ASK_ANOTHER


def result(reply: Any) -> Any:
    if "result" not in reply:
        raise NoAnswer(reply.get("error"))
    return reply["result"]
