"""What a web3.py wallet needs for Kestrel: the gateway, sending once, and waiting for an outcome."""

import json
import os
from pathlib import Path

from eth_account import Account
from hexbytes import HexBytes
from kestrel_client import (
    PAYMENT_ID_GAS,
    Connection,
    KestrelError,
    KestrelProvider,
    payment_id,
    with_deadline,
)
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


class Refused(Exception):
    """The transaction is in no block. It paid no fee, and its nonce is free again."""


def connect(provider: BaseProvider | None = None) -> Web3:
    """Asks for the pending nonce at each send, since a refused transaction takes none."""
    w3 = Web3(provider or KestrelProvider(CONNECTION))
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(ACCOUNT), layer=0)
    w3.eth.default_account = ACCOUNT.address
    return w3


def gateway(w3: Web3) -> Contract:
    return w3.eth.contract(GATEWAY, abi=json.loads(GATEWAY_ABI.read_text()))


def send(w3: Web3, transaction: TxParams) -> HexBytes:
    """Signs once, and sends those bytes until they are accepted or rejected."""
    nonce = w3.eth.get_transaction_count(ACCOUNT.address, "pending")
    # Without an ID of its own, an equal payment with the same nonce would be taken for this one.
    own = {
        "accessList": [*transaction.get("accessList", []), *payment_id()],
        "gas": transaction["gas"] + PAYMENT_ID_GAS,
    }
    signed = ACCOUNT.sign_transaction(with_deadline({**transaction, **own, "nonce": nonce}))
    try:
        return HexBytes(CONNECTION.deliver(signed.raw_transaction))
    except KestrelError as failure:
        raise RuntimeError(f"keep nonce {nonce} for another try") from failure


def until_final(w3: Web3, tx_hash: HexBytes) -> TxReceipt:
    """An accepted transaction always ends, so never give up and sign it again."""
    outcome = CONNECTION.outcome(tx_hash)
    if outcome.status == "refused":
        raise Refused(outcome.reason)
    if outcome.status == "reverted":
        raise RuntimeError("reverted")
    return w3.eth.get_transaction_receipt(tx_hash)
