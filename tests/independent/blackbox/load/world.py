"""What the clients know in common."""

import random
from dataclasses import dataclass, field

from blackbox.recorder import Json, Recorder

UNIT = 10**12
HOT_SLOTS = 2


@dataclass
class World:
    recorder: Recorder
    random: random.Random
    banks: list[str]
    # Makes command IDs and references new, when a cluster is recorded twice.
    run: str
    # Payments that carry much data, so that the Raft log is compacted within a run.
    bulky_share: float = 0
    forwarder: str = ""
    witness: str = ""
    tally: str = ""
    # Large, accepted and never edited.
    steady: list[Json] = field(default_factory=list)
    # The newest allocations, as last seen.
    allocations: dict[str, Json] = field(default_factory=dict)
    deposits: list[Json] = field(default_factory=list)
    # The newest legs' allocations, for edits to aim at.
    in_flight: list[str] = field(default_factory=list)
    # Each delegating account's key, and a guess at its nonce.
    delegates: dict[str, Json] = field(default_factory=dict)
    signed: list[Json] = field(default_factory=list)
    accepted: list[str] = field(default_factory=list)
    # The bytes of some signed transactions, by hash.
    samples: dict[str, str] = field(default_factory=dict)
    # What a development wallet starts with.
    wallet_cash: int = 0
    head: int = 0

    def new_ref(self) -> bytes:
        return self.random.randbytes(24) + self.run.encode()

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def recent(self, items: list[Json], window: int) -> Json:
        return items[-self.random.randint(1, min(window, len(items)))]
