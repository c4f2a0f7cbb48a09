"""`web3_building.py URL KEY PAYEE` builds each kind of transaction twice, and settles two equal ones."""

import sys
import time
from typing import Any

from eth_account import Account
from kestrel_client import Connection, accept_before, kestrel_wallet, with_deadline
from web3 import Web3

url, key, payee = sys.argv[1:]
account, connection = Account.from_key(key), Connection(url)
w3 = kestrel_wallet(account, connection)
payable = {"outputs": [], "stateMutability": "payable"}
abi: Any = [
    {"type": "function", "name": "pay", "inputs": [], **payable},
    {"type": "function", "name": "pay", "inputs": [{"name": "n", "type": "uint8"}], **payable},
    {"type": "fallback", **payable},
    {"type": "receive", **payable},
]
kind = w3.eth.contract(abi=abi, bytecode="0x00")
till = kind(to := Web3.to_checksum_address(payee))
fields: Any = {"nonce": 0, "maxPriorityFeePerGas": 10**9, "maxFeePerGas": 2 * 10**9}


def sign(call: Any, **more: Any) -> bytes:
    return bytes(account.sign_transaction(call.build_transaction(fields | more)).raw_transaction)


named = [till.functions.pay(), till.functions.pay(1), till.get_function_by_signature("pay()")()]
for call in [*named, till.fallback, till.receive, kind.constructor()]:
    assert sign(call) != sign(call), call
assert sign(kind.functions.pay(), to=to) != sign(kind.functions.pay(), to=to)
# The caller's own time and a new ID take the place of the wallet's, and only of those.
built = till.functions.pay().build_transaction(fields)
(limit, first), (_, second) = (with_deadline(built, 3600)["accessList"] for _ in range(2))
assert int(limit["address"][-12:], 16) / 1000 > time.time() + 1800
assert first != second
assert with_deadline(built, 3600)["gas"] == built["gas"]
own = till.functions.pay().build_transaction(fields | {"accessList": accept_before(2**32)})
assert with_deadline(own, 3600) == own
# This gas is enough only if that for the entries is added.
both = [sign(till.functions.pay(), value=100, gas=21_200) for _ in range(2)]
print(",".join(connection.settle(signed).verdict for signed in both))
