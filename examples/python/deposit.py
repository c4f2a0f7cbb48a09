"""Claims a deposit that a bank has made for this wallet on Harrowgate."""

import argparse
from decimal import Decimal

from kestrel import connect, gateway, pay
from web3 import Web3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("deposit")
parser.add_argument("coins", type=Decimal)
args = parser.parse_args()

w3 = connect()
call = gateway(w3).functions.claim(args.deposit, Web3.to_wei(args.coins, "ether"))
receipt = pay(w3, call.build_transaction())
balance = Web3.from_wei(w3.eth.get_balance(receipt["from"]), "ether")
print(f"claimed in block {receipt['blockNumber']}; the balance is {balance}")
