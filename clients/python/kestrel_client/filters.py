"""Filters of logs and of blocks whose cursors are here. One moves only with the reply in hand."""

import re
import threading
from typing import Any, NamedTuple

from kestrel_client.endpoints import Call, Endpoints
from kestrel_client.errors import Code, KestrelError, NodeError
from kestrel_client.forks import PerProcess

# The most that a node searches in one call.
SEARCH_BLOCKS = 10_000
# A poll ends once it has this many changes or has made this many calls. The next goes on.
POLL_CHANGES, POLL_CALLS = 20_000, 256
HEAD_TAGS = (None, "latest", "safe", "finalized", "pending")


class Head(NamedTuple):
    number: int
    hash: str
    recovery: int


def block_in(criteria: dict[str, Any], field: str) -> int | None:
    block = criteria.get(field)
    if block in HEAD_TAGS:
        return None
    if block == "earliest":
        return 0
    if re.fullmatch("0x[0-9a-fA-F]{1,13}", str(block)):
        return int(str(block), 16)
    message = f'invalid {field}: it must be a hex number, or a tag such as "latest"'
    raise NodeError(Code.BAD_PARAMETER, message)


def header_of(endpoints: Endpoints, block: str) -> Head | None:
    # A stale head is merely lower. A filter that waited for a fresh one would start too late.
    answer = endpoints.ask(Call("eth_getHeaderByNumber", [block], may_be_stale=bool))
    header = answer.result
    return Head(int(header["number"], 16), header["hash"], answer.recovery) if header else None


def existing_header(endpoints: Endpoints, block: str) -> Head:
    if header := header_of(endpoints, block):
        return header
    raise NodeError(Code.NOT_FOUND, f"block {block} not found")


class Filter:
    """With no `criteria`, it gives the hashes of blocks."""

    def __init__(self, endpoints: Endpoints, criteria: dict[str, Any] | None) -> None:
        if criteria and criteria.get("blockHash"):
            message = "invalid blockHash: a filter takes a range, so use eth_getLogs"
            raise NodeError(Code.BAD_PARAMETER, message)
        first, self.last = (block_in(criteria or {}, field) for field in ("fromBlock", "toBlock"))
        self.endpoints, self.criteria, self.turn = endpoints, criteria, PerProcess(threading.Lock)
        # The newest block that it has seen. All that it has given lies at or below this one.
        self.head = existing_header(endpoints, "latest")
        self.next = self.head.number + 1 if first is None else first
        # How many blocks to search at once.
        self.span = SEARCH_BLOCKS

    def changes(self) -> list[Any]:
        """While one poll is under way, another gets nothing."""
        found: list[Any] = []
        if not (turn := self.turn.get()).acquire(blocking=False):
            return found
        try:
            self.follow_head()
            end = self.head.number if self.last is None else min(self.head.number, self.last)
            for _ in range(POLL_CALLS):
                if self.next > end or len(found) >= POLL_CHANGES:
                    break
                found += self.advance(end)
        except KestrelError:
            # The cursor is past these, so they must be given. The next poll meets the error again.
            if not found:
                raise
        finally:
            turn.release()
        return found

    def follow_head(self) -> None:
        head = existing_header(self.endpoints, "latest")
        if head.recovery != self.head.recovery:
            seen = header_of(self.endpoints, hex(self.head.number))
            if not seen or seen.hash != self.head.hash:
                raise NodeError(
                    Code.NOT_FOUND,
                    "this filter has ended, since a restore or a forced recovery has undone blocks "
                    "that it had seen; read the logs again",
                )
        # A stale reply may name a lower one.
        if head.number >= self.head.number:
            self.head = head

    def advance(self, end: int) -> list[Any]:
        if self.criteria is None:
            header = existing_header(self.endpoints, hex(self.next))
            self.next += 1
            return [header.hash]
        span = min(self.span, end - self.next + 1)
        blocks = {"fromBlock": hex(self.next), "toBlock": hex(self.next + span - 1)}
        answer = self.endpoints.exchange(Call("eth_getLogs", [self.criteria | blocks]))
        if answer.error and answer.error.code == Code.BUSY_OR_LIMIT and span > 1:
            self.span = span // 2
            return []
        if answer.error:
            raise answer.error
        self.next += span
        self.span = min(self.span + (self.span + 3) // 4, SEARCH_BLOCKS)
        return list(answer.result)
