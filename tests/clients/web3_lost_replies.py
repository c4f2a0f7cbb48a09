"""Pays the token three times with web3.py, and prints the hashes that it sent and that it heard."""

import json
import sys
from pathlib import Path

from kestrel import ACCOUNT, connect
from web3 import Web3

w3, (address,) = connect(), sys.argv[1:]
abi = json.loads(Path("contracts/compiled/DevToken.abi.json").read_text())
token = w3.eth.contract(Web3.to_checksum_address(address), abi=abi)
own = {"from": ACCOUNT.address}
watch = token.events.Transfer.create_filter(from_block="latest", argument_filters=own)
sent, heard = [], []
for _ in range(3):
    sent.append(token.functions.transfer(ACCOUNT.address, 1).transact())
    assert w3.eth.wait_for_transaction_receipt(sent[-1])["status"] == 1
    heard += [log["transactionHash"] for log in watch.get_new_entries()]
with w3.batch_requests() as batch:
    for tx_hash in sent:
        batch.add(w3.eth.get_transaction_receipt(tx_hash))
    assert len(batch.execute()) == len(sent)
print(Web3.to_json({"sent": sent, "heard": heard}))
