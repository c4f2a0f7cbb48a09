"""Keys, signatures, call data and IDs, as the interface defines them."""

from coincurve import PrivateKey
from eth_abi.abi import encode
from eth_utils.crypto import keccak

from blackbox.recorder import Json

ZERO = "0x" + "00" * 20
PAYOUT = "0x" + "7021".zfill(40)
# Where the payout contract takes a `ref` from.
CALLER, COUNTER, BLOCK_NUMBER, CALLER_IF_EVEN = range(4)
CURVE_ORDER = 2**256 - 0x14551231950B75FC4402DA1732FC9BEBF
# Calls the gateway once for each 196 bytes of its input: a value, then a `withdraw` call.
# It reverts if any of them does.
FORWARDER = bytes.fromhex(
    "5f"  # offset = 0
    "5b80361160095700"  # 0x01: stop unless size > offset
    "5b60a4816020015f37"  # 0x09: copy the call
    "5f5f60a45f84356174475af1"  # call the gateway with the value
    "6024575f5ffd"  # revert if it failed
    "5b60c401600156"  # 0x24: offset += 196, and again
)
# Logs the balance of the address in its input or, for address 0, the block's number and time.
WITNESS = bytes.fromhex(
    "5f358015600b57"  # jump if the address is 0
    "31601356"  # its balance
    "5b50424360401b17"  # 0x0b: number << 64 | timestamp
    "5b5f5260205fa000"  # 0x13: log it
)
# Adds one to the slot in its input, then logs and returns the new count.
TALLY = bytes.fromhex(
    "5f358054600101"  # slot, count + 1
    "805f529055"  # keep the count in memory, and store it
    "60205fa060205ff3"  # log it and return it
)


def deployment(code: bytes) -> bytes:
    return bytes([0x60, len(code)]) + bytes.fromhex("8060095f395ff3") + code


def address_of(key: PrivateKey) -> str:
    return "0x" + keccak(key.public_key.format(compressed=False)[1:])[12:].hex()


def dev_wallet(index: int) -> tuple[PrivateKey, str]:
    key = PrivateKey(keccak(b"kestrel-dev-wallet" + index.to_bytes(8, "big")))
    return key, address_of(key)


def rlp(item: Json) -> bytes:
    if isinstance(item, int):
        item = item.to_bytes((item.bit_length() + 7) // 8, "big")
    base, body = (0xC0, b"".join(map(rlp, item))) if isinstance(item, list) else (0x80, item)
    if base == 0x80 and len(body) == 1 and body[0] < 0x80:
        return body
    if len(body) < 56:
        return bytes([base + len(body)]) + body
    size = len(body).to_bytes((len(body).bit_length() + 7) // 8, "big")
    return bytes([base + 55 + len(size)]) + size + body


def unrlp(data: bytes) -> Json:
    """The first item in `data`, as bytes or a list."""
    return split_rlp(data)[0]


def split_rlp(data: bytes) -> tuple[Json, bytes]:
    if data[0] < 0x80:
        return data[:1], data[1:]
    start, size = 1, data[0] & 0x3F
    if size > 55:
        start += size - 55
        size = int.from_bytes(data[1:start])
    body, rest = data[start : start + size], data[start + size :]
    if data[0] < 0xC0:
        return body, rest
    items = []
    while body:
        item, body = split_rlp(body)
        items.append(item)
    return items, rest


def signature(key: PrivateKey, message: bytes) -> tuple[int, int, int]:
    signed = key.sign_recoverable(keccak(message), hasher=None)
    return signed[64], int.from_bytes(signed[:32]), int.from_bytes(signed[32:64])


def authorization(key: PrivateKey, chain: int, target: str, nonce: int) -> list[Json]:
    terms = [chain, bytes.fromhex(target[2:]), nonce]
    return [*terms, *signature(key, b"\x05" + rlp(terms))]


def sign(key: PrivateKey, tx: Json) -> bytes:
    """A transaction of any type. The usual library is too slow to feed a crowd."""
    chain, price, kind = tx["chainId"], tx["price"], tx["type"]
    call = [tx["gas"], bytes.fromhex((tx["to"] or "0x")[2:]), tx["value"], tx["data"]]
    if kind == 0:
        prefix, fields = b"", [tx["nonce"], price, *call]
        signed, v = ([*fields, chain, 0, 0], 35 + 2 * chain) if chain else (fields, 27)
    else:
        prices = [price] if kind == 1 else [price, tx.get("highestPrice", 2 * price)]
        last = {3: [price, [b"\x01" + bytes(31)]], 4: [tx.get("authorizations", [])]}.get(kind, [])
        fields = [chain, tx["nonce"], *prices, *call, tx.get("accessList", []), *last]
        prefix, signed, v = bytes([kind]), fields, 0
    parity, r, s = signature(key, prefix + rlp(signed))
    if tx.get("highS"):
        parity, s = 1 - parity, CURVE_ORDER - s
    return prefix + rlp([*fields, v + parity, r, s]) + bytes(tx.get("trailingBytes", 0))


def withdrawal_id(chain: int, sender: str, ref: bytes) -> str:
    return "0x" + keccak(encode(["uint256", "address", "bytes32"], [chain, sender, ref])).hex()


def withdraw_data(ref: bytes, allocation: str, recipient: str) -> bytes:
    terms = [ref, bytes.fromhex(allocation[2:]), recipient]
    selector = keccak(b"withdraw(bytes32,bytes32,string)")[:4]
    return selector + encode(["bytes32", "bytes32", "string"], terms)


def claim_data(deposit: str, amount: int) -> bytes:
    selector = keccak(b"claim(bytes32,uint256)")[:4]
    return selector + encode(["bytes32", "uint256"], [bytes.fromhex(deposit[2:]), amount])


def payout_data(terms: Json) -> bytes:
    types = ["uint8", "bytes32", "bytes32[]", "string", "uint256"]
    allocations = [bytes.fromhex(id_[2:]) for id_ in terms["allocations"]]
    values = [terms["from"], bytes.fromhex(terms["ref"]), allocations, terms["recipient"]]
    selector = keccak(text=f"pay({','.join(types)})")[:4]
    return selector + encode(types, [*values, terms["spread"]])


def forwarded(value: int, call: bytes) -> bytes:
    """One step of the forwarder's input."""
    return value.to_bytes(32) + call.ljust(164, b"\0")
