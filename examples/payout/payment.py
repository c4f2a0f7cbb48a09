"""A payment, its checks, and the transaction fields that make it."""

import re
from dataclasses import dataclass

from eth_abi.abi import encode
from web3 import Web3

GATEWAY = "0x0000000000000000000000000000000000007447"
WITHDRAW_FOR = ["bytes32", "bytes32", "string", "string", "string"]
SELECTOR = Web3.keccak(text=f"withdrawFor({','.join(WITHDRAW_FOR)})")[:4]


class PayoutError(Exception):
    """Something that a person must put right. Trying again will not help."""


@dataclass(frozen=True)
class Payment:
    """A withdrawal to the bank `to`, or with no allocation a transfer to the address `to`."""

    id: str
    to: str
    amount: int
    allocation: str = ""
    reference: str = ""
    beneficiary: str = ""

    def check(self) -> None:
        require("id", self.id, r"[A-Za-z0-9][\w./:-]{0,63}", "1 to 64 letters, digits or _./:-")
        if type(self.amount) is not int or not 0 < self.amount < 2**128:
            rule = "an integer from 1 to 2^128 - 1 base units"
            raise PayoutError(f"the amount must be {rule}, not {self.amount!r}")
        if self.allocation:
            require("allocation", self.allocation, "0x[0-9a-fA-F]{64}", "0x and 64 hex digits")
            require("to", self.to, "[ -~]{1,64}", "1 to 64 printable ASCII characters")
            for name, text in ("reference", self.reference), ("beneficiary", self.beneficiary):
                rule = "at most 140 bytes of UTF-8, with no control character"
                require(name, text, r"[^\x00-\x1f\x7f-\x9f\ud800-\udfff\ufffe\uffff]*", rule)
                if len(text.encode()) > 140:
                    raise PayoutError(f"`{name}` must be {rule}, not {text!r}")
            return
        require("to", self.to, "0x[0-9a-fA-F]{40}", "an address, since there is no allocation")
        if self.to != self.to.lower() and not Web3.is_checksum_address(self.to):
            raise PayoutError(f"the address {self.to} has a wrong checksum")
        if self.reference or self.beneficiary:
            raise PayoutError("only a withdrawal can have a reference or a beneficiary")

    def call(self) -> tuple[str, bytes]:
        """The transaction's recipient and data."""
        if not self.allocation:
            return Web3.to_checksum_address(self.to), b""
        allocation = bytes.fromhex(self.allocation[2:])
        arguments = [self.ref(), allocation, self.to, self.reference, self.beneficiary]
        return GATEWAY, bytes(SELECTOR) + encode(WITHDRAW_FOR, arguments)

    def ref(self) -> bytes:
        """Harrowgate settles a wallet's `ref` once, which is a second guard for withdrawals."""
        return Web3.keccak(text=self.id)

    def withdrawal_id(self, chain_id: int, wallet: str) -> str:
        fields = encode(["uint256", "address", "bytes32"], [chain_id, wallet, self.ref()])
        return Web3.keccak(fields).to_0x_hex()


def require(name: str, text: str, pattern: str, rule: str) -> None:
    if not isinstance(text, str) or not re.fullmatch(pattern, text, re.ASCII):
        raise PayoutError(f"`{name}` must be {rule}, not {text!r}")


def base_units(coins: str) -> int:
    rule = "a number such as 1250.5, with no grouping and at most 18 decimals"
    require("coins", coins, r"\d{1,21}(\.\d{1,18})?", rule)
    whole, _, fraction = coins.partition(".")
    return int(whole + fraction.ljust(18, "0"))
