"""Makes and renews the token with which a private chain knows who asks."""

import math
import struct
import threading
import time
from typing import Any, Protocol

from web3 import Web3

from kestrel_client.forks import PerProcess

TOKEN_HEADER = "X-Authorization-Token"
DOMAIN = b"TempoZoneRPC".ljust(32, b"\0")
# A node takes no token from its future, so this allows for a wallet's clock that is fast.
BACKDATED_S = 600
LONGEST_LIFE_S = 23 * 3_600


class Viewer(Protocol):
    """An account of `eth_account`'s is one."""

    def unsafe_sign_hash(self, message_hash: Any) -> Any: ...


class Tokens:
    def __init__(self, viewer: Viewer, life_s: float) -> None:
        if not 0 < life_s <= LONGEST_LIFE_S:
            raise ValueError("token_life_s must be more than 0, and at most 23 hours")
        self.viewer, self.life_s, self.lock = viewer, life_s, PerProcess(threading.Lock)
        self.held, self.renew_at = "", 0.0

    def current(self, chain_id: int) -> str:
        """One with at least half of its life left."""
        with self.lock.get():
            if (now := time.time()) >= self.renew_at:
                times = int(now) - BACKDATED_S, math.ceil(now + self.life_s)
                # The version and the zone are 0.
                fields = struct.pack(">5xQQQ", chain_id, *times)
                signature = self.viewer.unsafe_sign_hash(Web3.keccak(DOMAIN + fields)).signature
                self.held, self.renew_at = (bytes(signature) + fields).hex(), now + self.life_s / 2
            return self.held

    def drop(self, token: str | None) -> None:
        """A node has refused it, as it does once the wallet's clock has been corrected."""
        with self.lock.get():
            if token == self.held:
                self.renew_at = 0
