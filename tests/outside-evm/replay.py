"""Runs a sample of Kestrel's blocks through the Osaka specification, unmodified.

`state_transition` validates each header against its parent, executes the body, and
compares the state, transaction and receipt roots, the bloom and the gas used.
"""

import dataclasses
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from ethereum.crypto.hash import keccak256
from ethereum.exceptions import InvalidBlock
from ethereum.forks.osaka.blocks import Block, Header, Withdrawal
from ethereum.forks.osaka.fork import BlockChain, state_transition
from ethereum.forks.osaka.fork_types import Account, Address
from ethereum.forks.osaka.state import State, set_account, set_storage, state_root
from ethereum.forks.osaka.transactions import LegacyTransaction
from ethereum.utils.hexadecimal import hex_to_bytes, hex_to_bytes32, hex_to_u256
from ethereum_rlp import rlp
from ethereum_types.numeric import U64, Uint

FIRST_LEGACY_BYTE = 0xC0
EMPTY_LIST = "0xc0"
NEARLY_FULL = 0.8


def read_block(header: str, transactions: list[str], withdrawals: str) -> Block:
    body = tuple(
        rlp.decode_to(LegacyTransaction, raw) if raw[0] >= FIRST_LEGACY_BYTE else raw
        for raw in map(hex_to_bytes, transactions)
    )
    paid = rlp.decode_to(tuple[Withdrawal, ...], hex_to_bytes(withdrawals))
    return Block(rlp.decode_to(Header, hex_to_bytes(header)), body, (), paid)


def read_genesis(sample: dict[str, Any]) -> BlockChain:
    state = State()
    for name, account in sample["accounts"].items():
        address = Address(hex_to_bytes(name))
        balance, code = hex_to_u256(account["balance"]), hex_to_bytes(account["code"])
        set_account(state, address, Account(Uint(account["nonce"]), balance, code))
        for slot, value in account["storage"].items():
            set_storage(state, address, hex_to_bytes32(slot), hex_to_u256(value))
    genesis = read_block(sample["genesis"], [], EMPTY_LIST)
    if state_root(state) != genesis.header.state_root:
        sys.exit("the genesis state root differs")
    return BlockChain([genesis], state, U64(sample["chainId"]))


def is_rejected(chain: BlockChain, block: Block) -> bool:
    try:
        state_transition(chain, block)
    except InvalidBlock:
        return True
    return False


def replay(sample: dict[str, Any]) -> float:
    """Checks one chain, and returns the share of the gas target that its fullest block used."""
    chain = read_genesis(sample)
    fullest = 0.0
    for entry in sample["blocks"]:
        block = read_block(entry["header"], entry["transactions"], entry["withdrawals"])
        if keccak256(rlp.encode(block.header)) != hex_to_bytes(entry["hash"]):
            sys.exit(f"the hash of block {block.header.number} differs")
        if block.header.number == Uint(1):
            wrong = dataclasses.replace(block.header, state_root=keccak256(b"wrong"))
            if not is_rejected(read_genesis(sample), dataclasses.replace(block, header=wrong)):
                sys.exit("the specification took a wrong state root")
        state_transition(chain, block)
        fullest = max(fullest, 2 * int(block.header.gas_used) / int(block.header.gas_limit))
    return fullest


def main() -> None:
    chains = json.loads(Path(sys.argv[1]).read_text())
    with ProcessPoolExecutor(len(chains)) as pool:
        fullest = max(pool.map(replay, chains))
    blocks = [entry for chain in chains for entry in chain["blocks"]]
    transactions = sum(len(entry["transactions"]) for entry in blocks)
    legs = sum(entry["legs"] for entry in blocks)
    drops = sum(entry["drops"] for entry in blocks)
    empty = sum(not entry["transactions"] for entry in blocks)
    paying = sum(entry["withdrawals"] != EMPTY_LIST for entry in blocks)
    if not (legs and drops and empty and paying and fullest > NEARLY_FULL):
        sys.exit("the sample lacks legs, drops, a withdrawal, an empty block or a nearly full one")
    print(
        f"the specification agrees on {len(blocks)} blocks of {len(chains)} chains: "
        f"{transactions} transactions, {legs} legs, {drops} drops, {empty} empty blocks, "
        f"{paying} with a withdrawal, and one at {fullest:.0%} of the gas target"
    )


if __name__ == "__main__":
    main()
