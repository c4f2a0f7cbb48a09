"""Keys, call data and IDs, as the interface defines them."""

from eth_abi.abi import encode
from eth_account import Account
from eth_account.signers.local import LocalAccount
from eth_utils.crypto import keccak

# Calls the gateway once for each 196 bytes of its input: a value, then a `withdraw` call.
# It reverts if any of them does.
FORWARDER = bytes.fromhex(
    "5f"  # offset = 0
    "5b80361160095700"  # 0x01: stop unless size > offset
    "5b60a4816020015f37"  # 0x09: copy the call
    "5f5f60a45f84356174475af1"  # call the gateway with the value
    "6024575f5ffd"  # revert if it failed
    "5b60c401600156"  # 0x24: offset += 196, and again
)
# Logs the balance of the address in its input or, for address 0, the block's number and time.
WITNESS = bytes.fromhex(
    "5f358015600b57"  # jump if the address is 0
    "31601356"  # its balance
    "5b50424360401b17"  # 0x0b: number << 64 | timestamp
    "5b5f5260205fa000"  # 0x13: log it
)


def deployment(code: bytes) -> bytes:
    return bytes([0x60, len(code)]) + bytes.fromhex("8060095f395ff3") + code


def dev_wallet(index: int) -> LocalAccount:
    key = keccak(b"kestrel-dev-wallet" + index.to_bytes(8, "big"))
    account: LocalAccount = Account.from_key(key)
    return account


def withdrawal_id(chain: int, sender: str, ref: bytes) -> str:
    return "0x" + keccak(encode(["uint256", "address", "bytes32"], [chain, sender, ref])).hex()


def withdraw_data(ref: bytes, allocation: str, recipient: str) -> bytes:
    terms = [ref, bytes.fromhex(allocation[2:]), recipient]
    selector = keccak(b"withdraw(bytes32,bytes32,string)")[:4]
    return selector + encode(["bytes32", "bytes32", "string"], terms)


def claim_data(deposit: str, amount: int) -> bytes:
    selector = keccak(b"claim(bytes32,uint256)")[:4]
    return selector + encode(["bytes32", "uint256"], [bytes.fromhex(deposit[2:]), amount])
