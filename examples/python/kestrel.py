"""What a web3.py wallet needs for Kestrel: the gateway, and paying once."""

import json
import os
import sys
from pathlib import Path

from eth_account import Account
from hexbytes import HexBytes
from kestrel_client import Connection, KestrelProvider, with_deadline
from web3 import Web3
from web3.contract import Contract
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.providers import BaseProvider
from web3.types import TxParams, TxReceipt

GATEWAY = Web3.to_checksum_address("0x0000000000000000000000000000000000007447")
GATEWAY_ABI = Path(__file__).parents[2] / "contracts/compiled/Gateway.abi.json"

# The first Anvil and Hardhat account, which a devnet funds.
DEV_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
ACCOUNT = Account.from_key(os.environ.get("PRIVATE_KEY", DEV_KEY))
URL = os.environ.get("ETH_RPC_URL", "http://127.0.0.1:8545")
CONNECTION = Connection(URL, viewer=ACCOUNT)


def connect(provider: BaseProvider | None = None) -> Web3:
    """Asks for the pending nonce at each send, since a refused transaction takes none."""
    w3 = Web3(provider or KestrelProvider(CONNECTION))
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(ACCOUNT), layer=0)
    w3.eth.default_account = ACCOUNT.address
    return w3


def gateway(w3: Web3) -> Contract:
    return w3.eth.contract(GATEWAY, abi=json.loads(GATEWAY_ABI.read_text()))


def pay(w3: Web3, transaction: TxParams) -> TxReceipt:
    """Signs once, and gives the final receipt. Exits if it can never pay.

    A run that is killed may still pay. The gateway takes no ID twice, so running that again is
    safe. A plain transfer has no such guard, and needs a `Payer`, which saves what it signs.
    """
    nonce = w3.eth.get_transaction_count(ACCOUNT.address, "pending")
    signed = ACCOUNT.sign_transaction(with_deadline({**transaction, "nonce": nonce}))
    while (end := CONNECTION.settle(signed.raw_transaction)).verdict == "unknown":
        print(f"{end.hash} may yet pay: {end.cause}", file=sys.stderr)
    if end.verdict == "not paid":
        sys.exit(f"not paid: {end.rejection or end.reason}")
    return w3.eth.get_transaction_receipt(HexBytes(signed.hash))
