"""What a call can raise."""

from enum import IntEnum
from typing import Any

from web3.exceptions import Web3Exception

from kestrel_client.reasons import Reason


class Code(IntEnum):
    """The codes of Kestrel's JSON-RPC on which this package acts."""

    REVERTED = 3
    NOT_FINAL_YET = 4
    FAILED = -32000
    NOT_FOUND = -32001
    CANNOT_TELL = -32002
    REJECTED = -32003
    BUSY_OR_LIMIT = -32005
    DENIED = -32007
    DOUBT_OR_REPEAT = -32010
    BAD_PARAMETER = -32602
    DISK_FAULT = -32603


class KestrelError(Web3Exception):
    """The base of this package's errors."""

    def __reduce__(self) -> tuple[Any, ...]:
        """A pool of processes hangs on a result that it cannot unpickle by calling `__init__`."""
        return blank, (type(self),), {**vars(self), "args": self.args}


def blank(kind: type[KestrelError]) -> KestrelError:
    return kind.__new__(kind)


class CallersError(KestrelError):
    """It is no use to repeat the call until the caller has put something right."""


class NodeError(KestrelError):
    """A definite error of JSON-RPC. For a send, the code -32003 means that it is not accepted."""

    def __init__(self, code: int, message: str, data: Any = None) -> None:
        super().__init__(message)
        self.code, self.message, self.data = int(code), message, data

    @property
    def reason(self) -> Reason | None:
        """Why a send was rejected, such as `nonce_pending`."""
        return self.data.get("reason") if isinstance(self.data, dict) else None

    def to_json(self) -> dict[str, Any]:
        data = {} if self.data is None else {"data": self.data}
        return {"code": self.code, "message": self.message, **data}


class NoAnswer(KestrelError, OSError):
    """No node gave a clear answer in time. Nothing follows from that: ask again."""


class OlderHistory(KestrelError):
    """The nodes that answer have an older history than one which this connection has seen.

    Either they have missed a recovery, or a restore that no witness survived has lowered the
    number for good.
    """


class InDoubt(KestrelError):
    """The transaction may or may not be accepted."""

    def __init__(self, tx_hash: str, signed: str, why: str) -> None:
        advice = "Send the same bytes again, and do not move the payment to another nonce"
        super().__init__(f"in doubt: {tx_hash} may be accepted. {advice}. ({why})")
        self.hash, self.signed = tx_hash, signed


class AlreadyAccepted(KestrelError):
    """The bytes are accepted and run once, but this call may not be what sent them."""

    def __init__(self, tx_hash: str) -> None:
        super().__init__(
            f"{tx_hash} was accepted before, and runs only once. Unless another payment of yours "
            "has this hash, a proxy has repeated this one: do not pay again, but wait for its "
            "receipt."
        )
        self.hash = tx_hash


class NotAccepted(KestrelError):
    """The chain has no such transaction: it never arrived, or a recovery has lost it."""

    def __init__(self, tx_hash: str) -> None:
        super().__init__(f"the chain does not have {tx_hash}. Send the same bytes again.")
        self.hash = tx_hash
