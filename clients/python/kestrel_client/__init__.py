"""A node cannot tell a retry from a second payment, or from the next poll of a filter.

Its client can, so this package keeps the bytes and the cursors. It mirrors the TypeScript package
file for file, and one table of cases tests both.
"""

from kestrel_client.connection import Connection
from kestrel_client.entries import (
    ACCEPT_BEFORE_GAS,
    PAYMENT_ID_GAS,
    accept_before,
    payment_id,
    with_deadline,
)
from kestrel_client.errors import (
    AlreadyAccepted,
    InDoubt,
    KestrelError,
    NoAnswer,
    NodeError,
    NotAccepted,
    OlderHistory,
)
from kestrel_client.folder import FolderStore
from kestrel_client.incoming import Batch, Received
from kestrel_client.nonces import StoreIsBehind
from kestrel_client.outcomes import Outcome
from kestrel_client.payer import IdReused, Payer
from kestrel_client.provider import KestrelProvider, kestrel_wallet
from kestrel_client.reasons import Reason, RefusalReason, RejectionReason
from kestrel_client.store import Store, WrongStore
from kestrel_client.tokens import Viewer
from kestrel_client.verdicts import Settlement

__all__ = [
    "ACCEPT_BEFORE_GAS",
    "PAYMENT_ID_GAS",
    "AlreadyAccepted",
    "Batch",
    "Connection",
    "FolderStore",
    "IdReused",
    "InDoubt",
    "KestrelError",
    "KestrelProvider",
    "NoAnswer",
    "NodeError",
    "NotAccepted",
    "OlderHistory",
    "Outcome",
    "Payer",
    "Reason",
    "Received",
    "RefusalReason",
    "RejectionReason",
    "Settlement",
    "Store",
    "StoreIsBehind",
    "Viewer",
    "WrongStore",
    "accept_before",
    "kestrel_wallet",
    "payment_id",
    "with_deadline",
]
