"""Signs a payment to the first argument, to be accepted within the second, and prints its fate."""

import sys

from kestrel import ACCOUNT, CONNECTION, connect
from kestrel_client import with_deadline
from web3 import Web3

w3, (payee, within_ms) = connect(), sys.argv[1:]
payment = {
    "to": Web3.to_checksum_address(payee),
    "value": 1,
    "gas": 21_000,
    "gasPrice": w3.eth.gas_price,
    "chainId": w3.eth.chain_id,
    "nonce": w3.eth.get_transaction_count(ACCOUNT.address, "pending"),
}
signed = ACCOUNT.sign_transaction(with_deadline(payment, int(within_ms) / 1000))
fate = CONNECTION.settle(signed.raw_transaction)
print(fate.verdict, fate.reason or "")
