"""Any call of JSON-RPC, and the two steps of a payment."""

import math
import secrets
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import count
from typing import Any

from kestrel_client.endpoints import Call, Endpoints
from kestrel_client.entries import has_payment_id
from kestrel_client.errors import Code, NodeError
from kestrel_client.filters import Filter
from kestrel_client.incoming import Batch, incoming
from kestrel_client.machine import State, settling
from kestrel_client.outcomes import Outcome, outcome
from kestrel_client.sends import Sends, hash_of
from kestrel_client.tokens import Tokens, Viewer
from kestrel_client.verdicts import Clerk, Run, Settlement

MOST_FILTERS = 10_000
# A receipt is final. The others say for themselves that the node cannot tell, with `unknown` and
# with `stale`. So only a stale `None` could mislead.
TRUE_EVEN_IF_STALE = (
    "eth_getTransactionReceipt",
    "kestrel_getTransactionStatus",
    "kestrel_getWithdrawalStatus",
    "kestrel_getBlockStatus",
    "kestrel_checkHead",
)


def as_hex(value: bytes | str) -> str:
    return value if isinstance(value, str) else f"0x{bytes(value).hex()}"


def is_part_fill(fill: Any) -> bool:
    """At `/wallet`, a node with no room gives the prices alone."""
    return bool(fill and fill.get("overloaded"))


class Connection:
    """Calls a chain's rpc nodes, and repeats each call whose reply is lost, stale or in doubt.

    Share one between all the threads of a program, so that it can tell their payments apart. It is
    safe to fork.

    :param urls: With several of one chain, a call that fails moves on to the next.
    :param patience_s: No new attempt at a call starts after this long.
    :param timeout_s: How long an attempt may stay silent. The default outlasts a held receipt.
    :param accept_stale: Take replies marked stale, so that calls go on while Harrowgate is away.
    :param headers: Sent with every request.
    :param viewer: Signs the tokens for a private chain, once a node asks for one.
    :param chain_id: The only chain for which tokens are signed. By default a node names it.
    :param token_life_s: How long each token lasts.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        patience_s: float = 120,
        timeout_s: float = 35,
        accept_stale: bool = False,
        headers: Mapping[str, str] | None = None,
        viewer: Viewer | None = None,
        chain_id: int | None = None,
        token_life_s: float = 3_600,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        tokens = Tokens(viewer, token_life_s) if viewer else None
        self._endpoints = Endpoints(
            urls, patience_s, timeout_s, accept_stale, headers or {}, tokens, chain_id
        )
        self._sends = Sends(self._endpoints)
        self._filters: dict[str, Filter] = {}

    def deliver(self, signed: bytes | str, *, timeout_s: float = math.inf) -> str:
        """Sends a transaction until it is accepted, by this call or before, and gives its hash.

        So it is safe to repeat, after a crash too, if no other payment has these bytes: see
        `payment_id`. Raises `InDoubt` with no clear answer, and `NodeError` if it is rejected,
        which is no verdict: a repeat may pass.
        """
        return self._sends.deliver(as_hex(signed), time.monotonic() + timeout_s)

    def outcome(self, tx_hash: bytes | str, *, timeout_s: float = math.inf) -> Outcome:
        """Waits until a transaction is final. Giving up settles nothing, so by default it never does.

        Raises `NotAccepted` if the chain does not have it, and `TimeoutError` after `timeout_s`.
        """
        return outcome(self._endpoints, as_hex(tx_hash), time.monotonic() + timeout_s)

    def settle(
        self,
        signed: bytes | str,
        *,
        timeout_s: float = 120,
        is_unique: bool = False,
        is_resumed: bool = False,
    ) -> Settlement:
        """Delivers a payment, and waits until it is `paid` or `not paid`, or else says `unknown`.

        It is safe to repeat. A rejection that may pass, such as `insufficient_funds`, is `unknown`
        until `accept_before`.

        Bytes with no `payment_id` raise `TypeError`, unless `is_unique` gives your word that no other
        payment has them. `is_resumed` means only that, and release 0.7.0 removes it.
        """
        first = settling({"signed": as_hex(signed), "hash": hash_of(as_hex(signed))})
        if not (has_payment_id(as_hex(signed)) or is_unique or is_resumed):
            raise TypeError(
                "these bytes have no payment ID, so an equal payment would be `paid` too, and this "
                "call has sent nothing: sign new payments with `payment_id()`, and give `is_unique` "
                "for saved ones"
            )
        return self._run(first, time.monotonic() + timeout_s, lambda _: None)

    @property
    def _recovery(self) -> int:
        return self._endpoints.recovery

    def _run(self, first: State, until: float, clerk: Clerk) -> Settlement:
        return Run(self._sends, until).verdict(first, clerk)

    def incoming(
        self,
        *,
        address: str | None = None,
        bank: str | None = None,
        cursor: str | None = None,
        from_block: int | None = None,
        tokens: Iterable[str] = (),
    ) -> Iterator[Batch]:
        """Gives each final payment to a wallet, or to a bank's wallets, once and in order.

        It goes on after the batch that had `cursor`, so after any error start again from the last.
        Any contract can log a transfer, so only `tokens` count, besides the coin. Raises `NodeError`
        if a restore has undone what the cursor follows.
        """
        query = {"address": address, "bank": bank, "cursor": cursor, "fromBlock": from_block}
        given = {name: it for name, it in query.items() if it is not None}
        return incoming(self._endpoints, given, tokens)

    def token(self) -> str:
        """The `viewer`'s token, with at least half of its life left, as for a WebSocket."""
        return self._endpoints.token(math.inf)

    def request(self, method: str, params: Any = (), *, timeout_s: float = math.inf) -> Any:
        """Makes any call of JSON-RPC. `params` and the result are plain JSON."""
        call = Call(method, params, until=time.monotonic() + timeout_s)
        first, second, *_ = (
            (*params, None, None) if isinstance(params, list | tuple) else [None] * 2
        )
        own = self._filters.get(first) if isinstance(first, str) else None
        match method:
            case "eth_sendRawTransaction":
                return self._sends.send(call, first)
            case "eth_sendRawTransactionSync":
                return self._sends.send_and_wait(call, first, second)
            case "eth_fillTransaction":
                call = replace(call, is_turned_away=is_part_fill)
            case "eth_newFilter":
                return self._install(dict(first or {}))
            case "eth_newBlockFilter":
                return self._install(None)
            case "eth_getFilterChanges" if own:
                return own.changes()
            case "eth_getFilterChanges":
                # A filter of pending transactions has no cursor to keep, so it lives at the node.
                call = replace(call, is_once=True, may_be_stale=lambda _: True)
            case "eth_getFilterLogs" if own and own.criteria is not None:
                call = replace(call, method="eth_getLogs", params=[own.criteria])
            case "eth_uninstallFilter" if own:
                return self._filters.pop(str(first), None) is not None
            case "eth_uninstallFilter":
                call = replace(call, is_once=True)
            case "eth_blockNumber":
                # A watcher that starts from it must not wait until an outage's blocks have passed.
                stale, urls = count(1), len(self._endpoints.urls)
                call = replace(call, may_be_stale=lambda head: bool(head) and next(stale) >= urls)
            case "eth_getHeaderByNumber" if first == "0x0":
                # Block 0 is the same however stale the node is.
                call = replace(call, may_be_stale=bool)
            case _ if method in TRUE_EVEN_IF_STALE:
                call = replace(call, may_be_stale=bool)
        return self._endpoints.ask(call).result

    def _install(self, criteria: dict[str, Any] | None) -> str:
        installed = Filter(self._endpoints, criteria)
        if len(self._filters) >= MOST_FILTERS:
            message = f"limit exceeded: a connection has {MOST_FILTERS} filters; uninstall some"
            raise NodeError(Code.BUSY_OR_LIMIT, message)
        filter_id = f"0x{secrets.token_hex(16)}"
        self._filters[filter_id] = installed
        return filter_id
