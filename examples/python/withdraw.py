"""Pays a bank on Harrowgate, out of an allocation that it has accepted."""

import argparse
from decimal import Decimal

from kestrel import connect, gateway, pay
from web3 import Web3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("allocation")
parser.add_argument("recipient")
parser.add_argument("coins", type=Decimal)
parser.add_argument("invoice")
args = parser.parse_args()

w3 = connect()
# A reference settles once, so running this again cannot pay the same invoice twice.
reference = w3.keccak(text=args.invoice)
call = gateway(w3).functions.withdraw(reference, args.allocation, args.recipient)
receipt = pay(w3, call.build_transaction({"value": Web3.to_wei(args.coins, "ether")}))
(event,) = gateway(w3).events.Withdrawal().process_receipt(receipt)
print(f"withdrawal 0x{event['args']['id'].hex()} settled in block {receipt['blockNumber']}")
