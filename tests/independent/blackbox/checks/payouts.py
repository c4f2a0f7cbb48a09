"""What the shared payout contract asks of the gateway, worked out from its source."""

from eth_abi.abi import encode
from eth_utils.crypto import keccak

from blackbox.load import ethereum
from blackbox.recorder import Json


def leg(chain: int, tx: Json, count: int, number: int) -> Json:
    """The leg of `tx` in block `number`, once the contract has made `count` withdrawals."""
    terms = tx["payout"]
    ref, source = bytes.fromhex(terms["ref"]), terms["from"]
    if source == ethereum.BLOCK_NUMBER:
        ref = keccak(encode(["uint256", "address", "bytes32"], [number, tx["sender"], ref]))
    elif source == ethereum.COUNTER or (source == ethereum.CALLER_IF_EVEN and count % 2):
        ref = count.to_bytes(32)
    return {
        "kind": "withdrawal",
        "id": ethereum.withdrawal_id(chain, ethereum.PAYOUT, ref),
        "sender": ethereum.PAYOUT,
        "allocation": terms["allocations"][count % len(terms["allocations"])],
        "recipient": terms["recipient"],
        "amount": hex(tx["value"] - count % (terms["spread"] + 1)),
    }
