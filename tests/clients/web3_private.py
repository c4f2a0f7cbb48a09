"""`web3_private.py URL KEY CALLS COUNT` makes the calls, and prints its first COUNT incomes."""

import json
import sys

from eth_account import Account
from kestrel_client import KestrelProvider, Received, kestrel_wallet
from web3 import Web3

url, key, calls, count = sys.argv[1:]
account = Account.from_key(key)
w3 = kestrel_wallet(account, url)
for index, call in enumerate(json.loads(calls)):
    call |= {"to": Web3.to_checksum_address(call["to"]), "value": int(call.get("value", "0"), 0)}
    # Every other call has a limit of its own, with no room for `accept_before`.
    call |= {} if index % 2 else {"gas": w3.eth.estimate_gas(call)}
    tx_hash = w3.eth.send_transaction(call)
    assert w3.eth.wait_for_transaction_receipt(tx_hash)["status"] == 1
    limit, own_id = w3.eth.get_transaction(tx_hash)["accessList"]
    assert limit["address"].lower().startswith("0xacce97ed") and own_id["storageKeys"]

assert isinstance(w3.provider, KestrelProvider)
heard: list[Received] = []
cursor = None
while len(heard) < int(count):
    payments, cursor = next(w3.provider.connection.incoming(address=account.address, cursor=cursor))
    heard += payments
for payment in heard:
    print(payment.amount, payment.reference or payment.deposit_id)
