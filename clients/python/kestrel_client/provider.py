"""The adapter for web3.py."""

import json
from typing import Any, cast

from eth_account.signers.local import LocalAccount
from web3 import Web3
from web3.middleware import SignAndSendRawMiddlewareBuilder, Web3Middleware
from web3.providers import JSONBaseProvider
from web3.types import RPCEndpoint, RPCResponse

from kestrel_client.connection import Connection
from kestrel_client.contracts import WalletContract
from kestrel_client.entries import with_deadline
from kestrel_client.errors import NodeError


class KestrelProvider(JSONBaseProvider):
    """A provider in place of `HTTPProvider`, from a connection or else a URL.

    A node's definite error becomes web3.py's usual exception. The other errors of this package
    reach the caller as they are.
    """

    def __init__(self, target: Connection | str) -> None:
        super().__init__()
        self.connection = Connection(target) if isinstance(target, str) else target

    def make_request(self, method: RPCEndpoint, params: Any) -> RPCResponse:
        call = json.loads(self.encode_rpc_request(method, params))
        try:
            reply = {"result": self.connection.request(method, call["params"])}
        except NodeError as error:
            reply = {"error": error.to_json()}
        return cast(RPCResponse, {"jsonrpc": "2.0", "id": call["id"], **reply})

    def make_batch_request(self, requests: list[tuple[RPCEndpoint, Any]]) -> list[RPCResponse]:
        """Each call has its own attempts, so they go one after another."""
        return [self.make_request(method, params) for method, params in requests]


class Deadlines(Web3Middleware):
    def request_processor(self, method: RPCEndpoint, params: Any) -> Any:
        return method, [with_deadline(params[0])] if method == "eth_sendTransaction" else params


def kestrel_wallet(account: LocalAccount, target: Connection | str) -> Web3:
    """A client that signs for `account`, with all that this package adds.

    That is its provider, `accept_before` in each transaction that it sends or builds and, if it is
    given a URL, the account's tokens for a private chain.
    """
    connection = Connection(target, viewer=account) if isinstance(target, str) else target
    w3 = Web3(KestrelProvider(connection))
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)
    w3.middleware_onion.add(Deadlines)
    w3.eth.set_contract_factory(WalletContract)
    w3.eth.default_account = account.address
    return w3
