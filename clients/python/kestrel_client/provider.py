"""The adapter for web3.py."""

import json
from typing import Any, cast

from web3.providers import JSONBaseProvider
from web3.types import RPCEndpoint, RPCResponse

from kestrel_client.connection import Connection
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
