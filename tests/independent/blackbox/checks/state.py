"""Committed state and transactions, as they read back: proofs, delegations and every type."""

from bisect import bisect_left
from collections import Counter

from eth_utils.crypto import keccak

from blackbox.checks.cash import balance_history
from blackbox.checks.record import BASE_FEE, Findings, Record, num, tip_of
from blackbox.load.ethereum import ZERO, unrlp
from blackbox.recorder import Json

STATE_ROOT = 3


def proven_account(root: bytes, address: str, proof: list[str]) -> list[Json] | None:
    """Follows a Merkle-Patricia proof to an account's nonce, balance, storage root and code."""
    nodes = {keccak(hexstr=node): unrlp(bytes.fromhex(node[2:])) for node in proof}
    path, node = keccak(hexstr=address).hex(), nodes.get(root)
    while node:
        if len(node) == 17:
            path, child = path[1:], node[int(path[0], 16)]
        else:
            flag, nibbles = node[0][0] >> 4, node[0].hex()
            part = nibbles[1 if flag & 1 else 2 :]
            if not path.startswith(part):
                return None
            if flag & 2:
                return list(unrlp(node[1]))
            path, child = path[len(part) :], node[1]
        node = nodes.get(child)
    return None


def past_state_is_proven(record: Record) -> Findings:
    """An account at a block is as recomputed, with a proof from the root that Harrowgate holds."""
    history = balance_history(record)
    roots = {
        num(c["number"]): unrlp(bytes.fromhex(c["submission"]["header"][2:]))[STATE_ROOT]
        for c in record.harrowgate["commits"]
    }
    for call in record.answered("eth_getProof"):
        address, number, told = call["params"][0], num(call["params"][2]), call["result"]
        if number > record.opening["head"]:
            changes = history[address]
            cash = changes[bisect_left(changes, (number + 1,)) - 1][1]
            truth = [record.nonce_after(address, number), cash]
            leaf = proven_account(roots[number], address, told["accountProof"]) or []
            proven = [int.from_bytes(field) for field in leaf[:2]]
            if not truth == proven == [num(told["nonce"]), num(told["balance"])]:
                yield f"nonce and balance were {truth}, and the proof gives {proven}: {call}"


def delegations_follow_the_chain(record: Record) -> Findings:
    """Only an included transaction's authorizations apply, each at its turn, even if it reverts."""
    closing = record.kestrel["delegates"]
    nonces, codes = dict.fromkeys(closing, 0), dict.fromkeys(closing, "0x")
    counts: Counter[str] = Counter()
    for _, tx in record.included:
        for terms in tx["authorizations"]:
            authority, target = terms["authority"], terms["target"]
            if terms["forThisChain"] and terms["nonce"] == nonces[authority]:
                nonces[authority] += 1
                codes[authority] = "0x" if target == ZERO else "0xef0100" + target[2:]
        if (callee := tx["to"]) in closing:
            counts[callee] += codes[callee] != "0x"
            wanted = [counts[callee]] if codes[callee] != "0x" else []
            logs = record.kestrel["receipts"][tx["hash"]]["logs"]
            if [num(data) for data in logs] != wanted:
                yield f"{tx} counted {logs}, and should have counted {wanted}"
    for address, found in closing.items():
        if found != [nonces[address], codes[address]]:
            yield f"{address} has {found}, and should have {nonces[address]} and {codes[address]}"


def transactions_read_back_as_signed(record: Record) -> Findings:
    """Each type reads back with its own terms, and in no block but the one that decided it."""
    for call in record.answered("eth_getTransactionByHash"):
        told, tx = call["result"], record.signed[call["params"][0]]
        wanted = {key: hex(tx[key]) for key in ("type", "nonce", "value", "gas")}
        wanted |= {"hash": tx["hash"], "from": tx["sender"], "to": tx["to"]}
        if told["blockHash"]:
            receipt = record.kestrel["receipts"][tx["hash"]]
            wanted |= {k: receipt[k] for k in ("blockHash", "blockNumber", "transactionIndex")}
        listed = len(told.get("authorizationList", []))
        if told | wanted != told or listed != len(tx["authorizations"]):
            yield f"it was {tx}: {call}"
    for _, tx in record.included:
        receipt = record.kestrel["receipts"][tx["hash"]]
        wanted = {"type": hex(tx["type"]), "from": tx["sender"]}
        if receipt | wanted | {"effectiveGasPrice": hex(tip_of(tx) + BASE_FEE)} != receipt:
            yield f"{tx} has the receipt {receipt}"
