"""What a web3.py wallet needs for Kestrel: the gateway, and waiting for an outcome."""

import json
import os
import time
from pathlib import Path

from eth_account import Account
from hexbytes import HexBytes
from web3 import Web3
from web3.contract import Contract
from web3.exceptions import TimeExhausted, Web3RPCError
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.types import TxReceipt

GATEWAY = Web3.to_checksum_address("0x0000000000000000000000000000000000007447")
GATEWAY_ABI = Path(__file__).parents[2] / "contracts/compiled/Gateway.abi.json"

# The first Anvil and Hardhat account, which a devnet funds.
DEV_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"


class Refused(Exception):
    """The transaction is in no block. It paid no fee, and its nonce is free again."""


def connect() -> Web3:
    """Asks for the pending nonce at each send, since a refused transaction takes none."""
    w3 = Web3(Web3.HTTPProvider(os.environ.get("ETH_RPC_URL", "http://127.0.0.1:8545")))
    account = Account.from_key(os.environ.get("PRIVATE_KEY", DEV_KEY))
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)
    w3.eth.default_account = account.address
    return w3


def gateway(w3: Web3) -> Contract:
    return w3.eth.contract(GATEWAY, abi=json.loads(GATEWAY_ABI.read_text()))


def until_final(w3: Web3, tx_hash: HexBytes) -> TxReceipt:
    """An accepted transaction always ends, so never give up and sign it again."""
    while True:
        try:
            receipt = w3.eth.wait_for_transaction_receipt(tx_hash)
        except (TimeExhausted, Web3RPCError, OSError):
            # A node that is down, or cannot tell, has said nothing about the transaction.
            time.sleep(1)
            continue
        if reason := receipt.get("refusalReason"):
            raise Refused(reason)
        if receipt["status"] == 0:
            raise RuntimeError("reverted")
        return receipt
