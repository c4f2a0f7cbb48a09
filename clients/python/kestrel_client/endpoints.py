"""Repeats one call until some node gives a clear answer."""

import random
import secrets
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, Literal
from urllib.parse import urlsplit

import requests
from urllib3.exceptions import ConnectTimeoutError

from kestrel_client.errors import Code, NoAnswer, NodeError, OlderHistory
from kestrel_client.forks import PerProcess
from kestrel_client.tokens import TOKEN_HEADER, Tokens

FIRST_PAUSE_S = 0.1
LONGEST_PAUSE_S = 2.0
# After these, no call of the request has run.
TURNED_AWAY = (408, 429)
# It needs no token.
CHAIN_ID = "eth_chainId"
# A node gives these for a whole request, with no ID.
OF_A_REQUEST = (-32700, -32600, Code.BUSY_OR_LIMIT, Code.DENIED)


def pause_s(failures: int) -> float:
    """The jitter keeps wallets that failed together from returning together."""
    longest_s = min(FIRST_PAUSE_S * 2.0 ** min(failures - 1, 16), LONGEST_PAUSE_S)
    return random.uniform(longest_s / 2, longest_s)


@dataclass(frozen=True)
class Call:
    method: str
    params: Any = ()
    # How much longer than usual the node may take.
    held_s: float = 0
    # The caller gives up at this time of `time.monotonic`.
    until: float = float("inf")
    # Makes one attempt, as when the answer moves a node's cursor, and a second would hide a gap.
    is_once: bool = False
    # Whether the result is of use even if it is true only of an earlier block.
    may_be_stale: Callable[[Any], bool] = lambda _: False
    # Whether the result only says that the node has no room for the call.
    is_turned_away: Callable[[Any], bool] = lambda _: False
    # Hears of each attempt that has left, and that no node has answered.
    on_unanswered: Callable[[], object] = lambda: None


@dataclass(frozen=True)
class Answer:
    result: Any
    error: NodeError | None
    # The chain's recovery number, as this answer's node had it.
    recovery: int = 0
    # Whether an earlier attempt at this call may have run.
    may_have_run: bool = False


@dataclass(frozen=True)
class Failure:
    """Why an attempt gave no answer."""

    why: str
    # `unanswered` may even be on its way to a node still.
    fate: Literal["not run", "may have run", "unanswered"] = "may have run"
    can_pass: bool = True
    raises: type[NoAnswer | OlderHistory] = NoAnswer
    # The node took no token of this call's. Another node's clock may be right, or another token's.
    unauthenticated: NodeError | None = None


class Endpoints:
    def __init__(
        self,
        urls: Sequence[str],
        patience_s: float,
        timeout_s: float,
        accept_stale: bool,
        headers: Mapping[str, str],
        tokens: Tokens | None,
        chain_id: int | None,
    ) -> None:
        if not urls:
            raise ValueError("give at least one URL")
        for url in map(urlsplit, urls):
            if url.scheme not in ("http", "https") or not url.hostname:
                raise ValueError("a URL must start with http or https")
            if url.username:
                raise ValueError("give credentials in `headers`, and not in the URL")
        if not (patience_s >= 0 and timeout_s > 0):
            raise ValueError("patience_s must be 0 or more, and timeout_s more than 0")
        # Like HTTP itself, this drops the line break that ends a token which was read from a file.
        self.headers = {name: value.strip() for name, value in headers.items()}
        self.urls, self.patience_s, self.timeout_s = tuple(urls), patience_s, timeout_s
        self.accept_stale = accept_stale
        self.tokens, self.chain_id, self.is_private = tokens, chain_id, False
        # Calls stay at one URL until it fails.
        self.current = 0
        # The highest seen. A node with a lower one may give what was undone.
        self.recovery = 0
        self.lock, self.own = PerProcess(threading.Lock), PerProcess(threading.local)

    def token(self, until: float) -> str:
        if not self.tokens:
            raise TypeError("this connection has no `viewer` to sign a token")
        if self.chain_id is None:
            self.chain_id = int(self.ask(Call(CHAIN_ID, until=until)).result, 16)
        return self.tokens.current(self.chain_id)

    def exchange(self, call: Call) -> Answer:
        """Gives a result or a definite error. Raises `NoAnswer` once its patience is spent."""
        deadline = min(call.until, time.monotonic() + (0 if call.is_once else self.patience_s))
        may_have_run, may_renew, attempts = False, True, 0
        while True:
            index = self.current
            token = self.token(call.until) if self.is_private and call.method != CHAIN_ID else None
            reply = self.attempt(self.urls[index], call, token)
            if isinstance(reply, Answer):
                return replace(reply, may_have_run=may_have_run)
            if reply.unauthenticated and self.tokens and may_renew:
                self.tokens.drop(token)
                self.is_private, may_renew = True, False
                continue
            if reply.fate == "unanswered":
                call.on_unanswered()
            may_have_run, attempts = may_have_run or reply.fate != "not run", attempts + 1
            self.current = (index + 1) % len(self.urls)
            left_s = deadline - time.monotonic()
            if left_s <= 0 or (not reply.can_pass and attempts >= len(self.urls)):
                if reply.unauthenticated:
                    return Answer(None, reply.unauthenticated, self.recovery, may_have_run)
                # The rest of a URL may hold a key.
                last = f"{urlsplit(self.urls[index]).netloc}: {reply.why}"
                raise reply.raises(
                    f"no clear answer to {call.method} after attempt {attempts}, at {last}"
                )
            time.sleep(min(pause_s(attempts), left_s))

    def ask(self, call: Call) -> Answer:
        """The same, but it raises a definite error too."""
        answer = self.exchange(call)
        if answer.error:
            raise answer.error
        return answer

    def attempt(self, url: str, call: Call, token: str | None) -> Answer | Failure:
        # A session is not safe to share between threads.
        if not hasattr(own := self.own.get(), "session"):
            own.session = requests.Session()
        own_id = secrets.randbits(52)
        body = {"jsonrpc": "2.0", "id": own_id, "method": call.method, "params": call.params}
        timeout_s = min(self.timeout_s + call.held_s, max(call.until - time.monotonic(), 0.001))
        headers = self.headers | ({TOKEN_HEADER: token} if token else {})
        try:
            response = own.session.post(url, json=body, headers=headers, timeout=timeout_s)
        except requests.RequestException as error:
            why = (
                "no reply in time" if isinstance(error, requests.Timeout) else type(error).__name__
            )
            return Failure(why, "not run" if had_no_connection(error) else "unanswered")
        reply, status = parse(response, own_id), response.status_code
        if reply and reply.error and reply.error.reason == "unauthenticated":
            return Failure(reply.error.message, "not run", False, unauthenticated=reply.error)
        if not response.ok:
            is_turned_away = status in TURNED_AWAY
            why = f"HTTP {status} {(reply and reply.error) or ''}".strip()
            can_pass = is_turned_away or status >= 500
            return Failure(why, "not run" if is_turned_away else "unanswered", can_pass)
        if not reply:
            return Failure("the reply is not JSON-RPC for this request", "unanswered")
        if reply.error and (unclear := failure_of(reply.error)):
            return unclear
        if call.is_turned_away(reply.result):
            return Failure("it is overloaded", "not run")

        with self.lock.get():
            recovery = int(response.headers.get("Kestrel-Recovery", self.recovery))
            if recovery < self.recovery:
                advice = "if the chain was restored, check your payments and make a new connection"
                fall = f"its recovery number is {recovery}, and {self.recovery} was seen"
                return Failure(f"{fall}; {advice}", raises=OlderHistory)
            self.recovery = recovery
        is_stale = "Kestrel-Stale" in response.headers and not self.accept_stale
        if is_stale and not call.may_be_stale(reply.result):
            return Failure("its reply is stale: it is behind, or cannot reach Harrowgate")
        return replace(reply, recovery=recovery)


def had_no_connection(error: requests.RequestException) -> bool:
    """urllib3 counts a refused connection and an unknown name as kinds of this error."""
    return any(isinstance(getattr(it, "reason", None), ConnectTimeoutError) for it in error.args)


def parse(response: requests.Response, own_id: int) -> Answer | None:
    """A proxy or a shared socket can bring another request's reply, which is no answer."""
    with suppress(ValueError):
        match reply := response.json():
            case {"id": to, "error": {"code": int(code), "message": str(message)} as error}:
                if to == own_id or (to is None and code in OF_A_REQUEST):
                    return Answer(None, NodeError(code, message, error.get("data")))
            case {"id": to, "result": result} if to == own_id and not reply.get("error"):
                return Answer(result, None)
    return None


def failure_of(error: NodeError) -> Failure | None:
    """The API tells the kinds of two codes apart only by these words, which it documents."""
    words = error.message
    match error.code:
        case Code.CANNOT_TELL | Code.DISK_FAULT:
            return Failure(words)
        case Code.BUSY_OR_LIMIT if words.endswith("again shortly"):
            return Failure(words, "not run" if words.startswith("busy") else "may have run")
        case Code.DOUBT_OR_REPEAT if not words.startswith("already known"):
            is_shed = words.startswith("in doubt: overloaded")
            return Failure(words, "not run" if is_shed else "may have run")
    return None
