"""The head, finality and the commit: P1, P2, P3 and P5."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from blackbox.checks.record import Findings, HighWater, Record, num
from blackbox.recorder import Json, is_definite

COMMITTED = ("latest", "safe", "finalized")


def legs_commit_with_their_block(record: Record) -> Findings:
    """P1: a commit settles exactly the legs of its block's successful transactions, in order."""
    expected: dict[int, list[Json]] = defaultdict(list)
    for number, tx in record.included:
        if record.succeeded(tx):
            expected[number] += tx["legs"]
    for commit in record.harrowgate["commits"]:
        legs, mine = commit["legs"], expected[num(commit["number"])]
        if len(legs) != len(mine) or any(a | b != a for a, b in zip(legs, mine, strict=True)):
            yield f"block {commit['number']} settled {legs}, but its transactions made {mine}"


def legs_settle_once(record: Record) -> Findings:
    """P1: no ID settles twice, and banks and `getWithdrawal` know of just the committed legs."""
    legs = [(c["number"], leg) for c in record.harrowgate["commits"] for leg in c["legs"]]
    for id_, count in Counter(leg["id"] for _, leg in legs).items():
        if count > 1:
            yield f"{id_} settled {count} times"
    committed = Counter((leg["id"], number, leg["amount"]) for number, leg in legs)
    updates = (u for story in record.stories.values() for u in story if "leg" in u)
    told = Counter((u["leg"], u["blockNumber"], u["amount"]) for u in updates)
    for difference in (committed - told) + (told - committed):
        yield f"commits and statements disagree on {difference}"
    terms = ("sender", "allocation", "recipient", "amount")
    settled = {leg["id"]: (number, *(leg[k] for k in terms)) for number, leg in legs}
    reads = [
        (c["params"][0]["id"], c["result"]) for c in record.answered("harrowgate_getWithdrawal")
    ]
    for id_, found in [*record.harrowgate["withdrawals"].items(), *reads]:
        if (found and (found["blockNumber"], *(found[k] for k in terms))) != settled.get(id_):
            yield f"withdrawal {id_} reads {found}, but the commits say {settled.get(id_)}"


def only_a_used_id_reverts(record: Record) -> Findings:
    """P1: the gateway reverts on an ID that it remembers, or no amount. A refusal uses up no ID."""
    slots: dict[str, str] = {}
    for _, tx in record.included:
        written: dict[str, str] = {}
        good = True
        for leg in tx["legs"]:
            slot = leg["id"][-4:]
            good &= written.get(slot, slots.get(slot)) != leg["id"] and num(leg["amount"]) > 0
            written[slot] = leg["id"]
        if good != record.succeeded(tx):
            yield f"{tx} should have {'succeeded' if good else 'reverted'}"
        if good:
            slots |= written


def head_advances_by_one(record: Record) -> Findings:
    """P2: the commits form one chain, and every head ever read is on it."""
    for number, commit in enumerate(record.harrowgate["commits"], record.opening["head"] + 1):
        if num(commit["number"]) != number or commit["parentHash"] != record.hashes.get(number - 1):
            yield f"commit {number} is not its parent's child"
    for call in record.answered("harrowgate_getHead") + record.answered("harrowgate_getCommit"):
        number = num(call["result"]["number"])
        if number >= record.opening["head"] and record.hashes.get(number) != call["result"]["hash"]:
            yield f"a head that is not on the final chain: {call}"


def nodes_agree(record: Record) -> Findings:
    """P2, P3: at the end, every node of a role gives the same books."""
    for line in record.lines["closing"]:
        for url, books in line["dissent"].items():
            parts = [part for part in books if books[part] != line["books"].get(part)]
            yield f"{url} differs from the first {line['side']} node in {parts}"


def finality_claims(record: Record) -> Iterator[tuple[Json, int, str]]:
    """Every reply or push in which Kestrel called a block final."""
    for call in record.answered("eth_getBlockByNumber"):
        yield call, num(call["result"]["number"]), call["result"]["hash"]
    for call in record.answered("eth_blockNumber"):
        # The books are closed on a chain that goes on making empty blocks.
        if num(call["result"]) in record.hashes:
            yield call, num(call["result"]), record.hashes[num(call["result"])]
    for call in record.answered("eth_getTransactionReceipt") + record.answered(
        "kestrel_getTransactionStatus"
    ):
        if call["result"]["status"] in ("0x0", "0x1", "finalized", "refused"):
            yield call, num(call["result"]["blockNumber"]), call["result"]["blockHash"]
    for call in record.answered("kestrel_getWithdrawalStatus"):
        if call["result"]["status"] in ("settled", "refused", "reverted"):
            yield call, num(call["result"]["blockNumber"]), call["result"]["blockHash"]
    for push in record.pushes["outcomes"] + record.pushes["newHeads"]:
        yield push, num(push["result"]["number"]), push["result"]["hash"]
    for push in record.pushes["logs"] + record.pushes["transactionStatus"]:
        if push["result"].get("status") in (None, "finalized", "refused"):
            yield push, num(push["result"]["blockNumber"]), push["result"]["blockHash"]
    # A committed nonce claims the block that used the one before it.
    used_in = {(tx["sender"], tx["nonce"] + 1): number for number, tx in record.included}
    for call in record.nonces(*COMMITTED):
        sender, nonce = call["params"][0], num(call["result"])
        if nonce != record.opening["accounts"][sender][1]:
            yield call, used_in[sender, nonce], record.hashes[used_in[sender, nonce]]


def heads_claimed(record: Record) -> dict[str, HighWater]:
    """The highest block that each rpc node had called final, at any time."""
    claims = list(finality_claims(record))
    return {
        url: HighWater((call["t"], number) for call, number, _ in claims if call["url"] == url)
        for url in record.lines["cluster"][0]["rpc"]
    }


def finalized_is_committed(record: Record) -> Findings:
    """P3: what Kestrel calls final is Harrowgate's block at that height, for good."""
    for call, number, hash_ in finality_claims(record):
        if record.hashes.get(number) != hash_:
            yield f"not Harrowgate's block: {call}"
    for block in record.kestrel["blocks"]:
        if record.hashes.get(num(block["number"])) != block["hash"]:
            yield f"block {block['number']} is not Harrowgate's"
    committed = set(record.hashes.values())
    for call in record.answered("kestrel_getBlockStatus"):
        if call["result"]["status"] == (
            "superseded" if call["params"][0] in committed else "finalized"
        ):
            yield f"a wrong block status: {call}"


def finalized_never_runs_ahead(record: Record) -> Findings:
    """P3: once Kestrel has called a block final, Harrowgate's head is at least that block."""
    claimed = HighWater((call["t"], number) for call, number, _ in finality_claims(record))
    for call in record.answered("harrowgate_getHead"):
        if num(call["result"]["number"]) < claimed.before(call["t0"]):
            yield f"Kestrel had already finalized {claimed.before(call['t0'])}: {call}"


def reads_behind(record: Record, floor: Callable[[Json], int]) -> Findings:
    """Reads of the head, a nonce or an outcome that lack a block at or below their floor."""
    heads = [(c, c["result"]["number"]) for c in record.answered("eth_getBlockByNumber")]
    for call, number in heads + [(c, c["result"]) for c in record.answered("eth_blockNumber")]:
        if num(number) < floor(call):
            yield f"block {floor(call)} was final already: {call}"
    runs_in = {(tx["sender"], tx["nonce"]): number for number, tx in record.included}
    for call in record.nonces(*COMMITTED):
        number = runs_in.get((call["params"][0], num(call["result"])))
        if number and number <= floor(call):
            yield f"the nonce's block, {number}, was final already: {call}"
    for call in (
        record.calls["kestrel_getTransactionStatus"] + record.calls["eth_getTransactionReceipt"]
    ):
        final = record.kestrel["receipts"][call["params"][0]]
        due = final and num(final["blockNumber"]) <= floor(call)
        shown = (call.get("result") or {}).get("status") in ("0x0", "0x1", "finalized", "refused")
        if due and "result" in call and not shown:
            yield f"its block, {final['blockNumber']}, was final already: {call}"


def finalized_never_goes_back(record: Record) -> Findings:
    """P3: at one node, across restarts, neither the head nor a final outcome is taken back."""
    claimed = heads_claimed(record)
    yield from reads_behind(record, lambda call: claimed[call["url"]].before(call["t0"]))


def unmarked_reads_never_go_back(record: Record) -> Findings:
    """P3: a reply that is not marked stale has every block that any node had called final."""
    claimed = HighWater((call["t"], number) for call, number, _ in finality_claims(record))
    yield from reads_behind(
        record, lambda call: -1 if call.get("stale") else claimed.before(call["t0"])
    )


def forgeries_are_rejected(record: Record) -> Findings:
    """P5: a doctored submission is rejected, and a true copy of a commit is `committed`."""
    for call in filter(is_definite, record.calls["harrowgate_commit"]):
        answer = call.get("result", call.get("error"))
        if (answer.get("outcome") == "committed") == call["doctored"]:
            yield f"at {call['t']}, doctored: {call['doctored']}, answer: {answer}"


def forged_next_blocks_are_rejected(record: Record) -> Findings:
    """P5: a doctored next block is rejected for the documented reason, and changes nothing."""
    for call in filter(is_definite, record.wound_back):
        result, expected = call.get("result", {}), call["expect"]
        wanted = (
            {"outcome": "rejected", "reason": expected} if expected else {"outcome": "committed"}
        )
        if call["method"] == "harrowgate_getHead":
            wanted = {"number": expected}
        if result | wanted != result:
            yield f"at {call['t']}, expected {wanted} and got {result or call['error']}"


def a_participant_stops_the_chain(record: Record) -> Findings:
    """Nothing sent while a participant is wholly down commits before its removal."""
    spans = zip(record.notes("participant down"), record.notes("ending the absence"), strict=True)
    claimed = HighWater((call["t"], number) for call, number, _ in finality_claims(record))
    for down, removal in spans:
        head = max(seen.before(removal["t"]) for seen in (claimed, record.ledger_head))
        for number, tx in record.included:
            if record.first_sent[tx["hash"]] > down["t"] and number <= head:
                yield f"{tx['hash']} committed in block {number} without a participant"
