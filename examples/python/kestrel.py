"""What a web3.py wallet needs for Kestrel: the gateway, sending once, and waiting for an outcome."""

import json
import os
import time
from pathlib import Path
from typing import Any

from eth_account import Account
from hexbytes import HexBytes
from web3 import Web3
from web3.contract import Contract
from web3.exceptions import TimeExhausted, Web3RPCError
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.types import TxParams, TxReceipt

GATEWAY = Web3.to_checksum_address("0x0000000000000000000000000000000000007447")
GATEWAY_ABI = Path(__file__).parents[2] / "contracts/compiled/Gateway.abi.json"

# The first Anvil and Hardhat account, which a devnet funds.
DEV_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
ACCOUNT = Account.from_key(os.environ.get("PRIVATE_KEY", DEV_KEY))
REJECTED = -32003


class Refused(Exception):
    """The transaction is in no block. It paid no fee, and its nonce is free again."""


def connect() -> Web3:
    """Asks for the pending nonce at each send, since a refused transaction takes none."""
    w3 = Web3(Web3.HTTPProvider(os.environ.get("ETH_RPC_URL", "http://127.0.0.1:8545")))
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(ACCOUNT), layer=0)
    w3.eth.default_account = ACCOUNT.address
    return w3


def gateway(w3: Web3) -> Contract:
    return w3.eth.contract(GATEWAY, abi=json.loads(GATEWAY_ABI.read_text()))


def send(w3: Web3, transaction: TxParams) -> HexBytes:
    """Signs once, and sends those bytes until the answer is clear."""
    nonce = w3.eth.get_transaction_count(ACCOUNT.address, "pending")
    signed = ACCOUNT.sign_transaction({**transaction, "nonce": nonce})
    while True:
        try:
            return w3.eth.send_raw_transaction(signed.raw_transaction)
        except Web3RPCError as failure:
            error: Any = (failure.rpc_response or {})["error"]
            is_rejected = error["code"] == REJECTED
            # web3.py and proxies repeat requests unseen, so even the first try can be a resend.
            if error["message"].startswith("already known") or (
                is_rejected and error["data"]["reason"] == "refused"
            ):
                return HexBytes(signed.hash)
            if is_rejected:
                raise RuntimeError(f"rejected; keep nonce {nonce} for another try") from failure
        except OSError:
            pass  # With no answer, it may have been accepted.
        time.sleep(1)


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
