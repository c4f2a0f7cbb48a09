"""What is final reads the same, in every field, during the faults and after them: P3."""

from collections.abc import Iterator

from blackbox.checks.record import OTHER, Check, Findings, Lie, Record
from blackbox.load.ethereum import unrlp
from blackbox.recorder import Json

HEADER = ["parentHash", "sha3Uncles", "miner", "stateRoot", "transactionsRoot", "receiptsRoot"]
HEADER += ["logsBloom", "difficulty", "number", "gasLimit", "gasUsed", "timestamp", "extraData"]
TERMS = ["owner", "recipient", "drawer", "refill", "expiresAt"]
TERMS += ["bank", "wallet", "reference", "returnOf", "reason"]


def without(thing: Json, *keys: str) -> Json:
    return {key: value for key, value in thing.items() if key not in keys}


def then_and_now(record: Record) -> Iterator[tuple[Json, Json, Json]]:
    """Each reply about a final thing, with its lasting fields, and those in the closing books."""
    blocks = {block["number"]: block for block in record.kestrel["blocks"]}
    commits = {commit["number"]: commit for commit in record.harrowgate["commits"]}
    for method, books in (("eth_getBlockByNumber", blocks), ("harrowgate_getCommit", commits)):
        for call in record.answered(method):
            if final := books.get(call["result"]["number"]):
                yield call, call["result"], final
    for push in record.pushes["newHeads"]:
        if final := blocks.get(push["result"]["number"]):
            yield push, [push["result"][key] for key in HEADER], [final[key] for key in HEADER]
    for call in record.answered("eth_getTransactionReceipt"):
        told = without(call["result"], "logsBloom")
        told["logs"] = [log["data"] for log in told["logs"]]
        yield call, told, record.kestrel["receipts"][call["params"][0]]
    for call in record.answered("harrowgate_getWithdrawal"):
        final = record.harrowgate["withdrawals"][call["params"][0]["id"]] or {}
        yield call, without(call["result"], "returnedBy"), without(final, "returnedBy")
    for method in ("harrowgate_getAllocation", "harrowgate_getDeposit"):
        for call in record.answered(method):
            told, first = call["result"], record.terms[call["result"]["id"]]
            keys = [*TERMS, "amount"] if "wallet" in first else TERMS
            yield call, [told.get(key) for key in keys], [first.get(key) for key in keys]


def what_is_final_never_changes(record: Record) -> Findings:
    """Blocks, commits, receipts, withdrawals and terms were always given as they are at the end."""
    for line, then, final in then_and_now(record):
        if then != final:
            yield f"at {line['t']}, {line['url']} gave {then}, and it is {final}"


def a_block_shows_its_committed_header(record: Record) -> Findings:
    """Its roots and its other fields are those of the header that Harrowgate holds."""
    for block, commit in zip(record.kestrel["blocks"], record.harrowgate["commits"], strict=True):
        fields = unrlp(bytes.fromhex(commit["submission"]["header"][2:]))
        for key, field in zip(HEADER, fields, strict=False):
            if int(block[key], 16) != int.from_bytes(field):
                yield f"block {block['number']} has the {key} {block[key]}, not {field.hex()}"


CHECKS: list[Check] = [what_is_final_never_changes, a_block_shows_its_committed_header]


def lies(record: Record) -> Iterator[Lie]:
    yield a_block_shows_its_committed_header, record.kestrel["blocks"][0], "stateRoot", OTHER
    for method, key in [
        ("eth_getBlockByNumber", "stateRoot"),
        ("eth_getTransactionReceipt", "from"),
        ("harrowgate_getAllocation", "drawer"),
    ]:
        yield what_is_final_never_changes, record.answered(method)[-1]["result"], key, OTHER
