"""Batches of JSON-RPC calls, through web3.py. Each batch may reach a different rpc node."""

from collections.abc import Sequence
from typing import Any

from requests import RequestException
from web3 import HTTPProvider
from web3.types import RPCEndpoint

Call = tuple[str, list[Any]]


class NoAnswer(Exception):
    """The node did not answer, or could not tell. Nothing follows from it: ask again."""


class Node:
    def __init__(self, url: str, timeout_s: float) -> None:
        self.provider = HTTPProvider(
            url, request_kwargs={"timeout": timeout_s}, exception_retry_configuration=None
        )

    def replies(self, calls: Sequence[Call]) -> list[Any]:
        """Each reply has a `result` or an `error`."""
        if not calls:
            return []
        batch = [(RPCEndpoint(method), params) for method, params in calls]
        try:
            replies = self.provider.make_batch_request(batch)
        except (RequestException, ValueError) as error:
            raise NoAnswer(error) from error
        if not isinstance(replies, list) or len(replies) != len(calls):
            raise NoAnswer(replies)
        return replies

    def results(self, calls: Sequence[Call]) -> list[Any]:
        replies = self.replies(calls)
        for reply in replies:
            if "error" in reply:
                raise NoAnswer(reply["error"])
        return [reply["result"] for reply in replies]

    def numbers(self, *calls: Call) -> list[int]:
        return [int(result, 16) for result in self.results(calls)]

    def by_hash(self, method: str, hashes: Sequence[str]) -> dict[str, Any]:
        found: dict[str, Any] = {}
        for start in range(0, len(hashes), 500):
            part = hashes[start : start + 500]
            found.update(zip(part, self.results([(method, [each]) for each in part]), strict=True))
        return found
