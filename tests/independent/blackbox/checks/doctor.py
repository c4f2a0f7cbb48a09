"""Shows that each check can fail, by changing one value of a record that passes."""

import math
import traceback
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from types import TracebackType
from typing import ClassVar

from blackbox.checks import (
    amendments,
    banks,
    batches,
    blocks,
    business_lies,
    cash,
    chain,
    drafts,
    history,
    holds,
    losses,
    operator,
    participants,
    pending,
    permanence,
    probes,
    readers,
    refusals,
    results,
    state,
    times,
    transactions,
    verdict,
)
from blackbox.checks.record import OTHER, Lie, Record, load, num
from blackbox.load.stock import SYNC, TIMED_OUT
from blackbox.recorder import Json

# A record that lacks more of the cases is too thin to show that the checks can fail.
MOST_LACKING = 6
ABSENT = object()


class NoCaseError(Exception):
    pass


def case(cases: Iterable[Json]) -> Json:
    """The first of them. Only within `IfPresent` may there be none."""
    for found in cases:
        return found
    raise NoCaseError


class IfPresent:
    """Skips the lies about a case that this record, being random, happens to lack."""

    lacking: ClassVar[list[str]] = []

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, trace: TracebackType | None) -> bool:
        is_absent = isinstance(error, NoCaseError)
        if is_absent:
            frame = traceback.extract_tb(trace)[0]
            self.lacking.append(f"{frame.name}, line {frame.lineno}")
        return is_absent


def lies_about_the_chain(record: Record) -> Iterator[Lie]:
    commit = next(commit for commit in record.harrowgate["commits"] if len(commit["legs"]) > 1)
    legs, heads = commit["legs"], record.answered("harrowgate_getHead")
    block = record.answered("eth_getBlockByNumber")[-1]["result"]
    first = record.answered("eth_getBlockByNumber")[0]["result"]
    yield verdict.the_cluster_recovers, record.lines["note"][0], "what", "crash"
    yield chain.legs_commit_with_their_block, commit, "legs", legs[1:]
    yield chain.legs_commit_with_their_block, commit, "legs", legs[::-1]
    yield chain.legs_settle_once, commit, "legs", legs + legs[:1]
    yield chain.legs_settle_once, record.harrowgate["withdrawals"], legs[0]["id"], None
    receipt = record.kestrel["receipts"][record.included[1][1]["hash"]]
    yield chain.only_a_used_id_reverts, receipt, "status", "0x0"
    yield chain.head_advances_by_one, commit, "parentHash", OTHER
    yield chain.head_advances_by_one, heads[-1]["result"], "hash", OTHER
    yield chain.nodes_agree, record.lines["closing"][0], "dissent", {"a node": {"blocks": []}}
    yield chain.finalized_is_committed, block, "hash", OTHER
    yield chain.finalized_never_runs_ahead, first, "number", hex(max(record.hashes))
    yield chain.finalized_never_goes_back, block, "number", "0x0"
    nonce = record.nonces("latest", "safe", "finalized")[0]
    last_nonce = record.kestrel["accounts"][nonce["params"][0]][1]
    yield chain.finalized_never_runs_ahead, nonce, "result", hex(last_nonce)
    nonce = record.nonces("latest", "safe", "finalized")[-1]
    yield chain.finalized_never_goes_back, nonce, "result", "0x0"
    with IfPresent():
        forged = case(call for call in record.answered("harrowgate_commit") if call["doctored"])
        yield chain.forgeries_are_rejected, forged["result"], "outcome", "committed"
    with IfPresent():
        forged = case(
            c for c in record.wound_back if c["expect"] == "leg_mismatch" and "result" in c
        )
        yield chain.forged_next_blocks_are_rejected, forged["result"], "outcome", "committed"
    yield chain.a_participant_stops_the_chain, record.notes("participant down")[0], "t", 0


def lies_about_blocks(record: Record) -> Iterator[Lie]:
    books = record.kestrel
    yield blocks.blocks_are_well_formed, books["blocks"][0], "gasUsed", "0x1"
    yield times.timestamps_keep_their_rules, books["blocks"][-1], "timestamp", "0x1"
    yield blocks.the_gateway_shows_the_settled_legs, books, "logs", books["logs"][1:]
    yield blocks.the_gateway_shows_the_settled_legs, books, "runningHash", OTHER
    heads = max(blocks.subscriptions(record, "newHeads"), key=len)
    yield blocks.heads_and_logs_are_pushed_once, heads[1], "result", heads[0]["result"]
    yield blocks.heads_and_logs_are_pushed_once, record.pushes["logs"][0]["result"], "data", "0x"
    yield blocks.heads_and_logs_are_pushed_once, record.pushes["blockHashes"][0], "result", OTHER
    finals = [
        [
            push["result"]
            for push in pushes
            if push["result"]["status"] == "finalized"
            and record.first_sent[push["result"]["hash"]] > push["since"]
        ]
        for pushes in blocks.subscriptions(record, "transactionStatus")
    ]
    with IfPresent():
        final = case(f for f in max(finals, key=len) if f["hash"] in record.accepted)
        yield blocks.statuses_are_pushed, final, "blockHash", OTHER
        yield blocks.statuses_are_pushed, final, "status", "proposed"


def lies_about_readers(record: Record) -> Iterator[Lie]:
    opening = hex(record.opening["head"] + 1)
    with IfPresent():
        late = case(p for p in record.pushes["logs"] if p["result"] != record.kestrel["logs"][0])
        yield readers.subscriptions_start_in_time, late, None, {"since": 0, "from": opening}
    yield readers.subscriptions_start_in_time, record.pushes["newHeads"][-1], "since", 0
    ran = {tx["hash"] for _, tx in record.included if tx["hash"] in record.accepted}
    arrivals = max(blocks.subscriptions(record, "newPendingTransactions"), key=len)
    with IfPresent():
        owed = [
            p
            for p in arrivals
            if p["result"] in ran and record.first_sent[p["result"]] > p["since"]
        ]
        first, last = case(owed), case(reversed(owed[1:]))
        yield readers.arrivals_are_pushed_in_order, first, "result", OTHER
        yield readers.arrivals_are_pushed_in_order, first, "result", last["result"]
    statuses = max(blocks.subscriptions(record, "transactionStatus"), key=len)
    first, *_, last = (push for push in statuses if push["result"]["status"] == "finalized")
    yield readers.finalized_is_pushed_in_order, first, "result", last["result"]
    cut, head = record.notes("one rpc node cut off")[0], record.answered("eth_blockNumber")[-1]
    old = {"url": cut["url"], "t0": cut["t"] + readers.NOTICE_S, "result": "0x0"}
    yield readers.a_cut_off_node_gives_no_old_answer, head, None, old
    found = record.answered("eth_getTransactionByHash")[-1]
    yield readers.an_accepted_transaction_is_never_null, found, "result", None


def lies_about_the_operator(record: Record) -> Iterator[Lie]:
    call = record.answered("harrowgate_getParty")[-1]
    yield operator.a_rotated_token_stops_at_once, call, "token", 0
    yield operator.commands_report_the_truth, record.lines["command"][0], "code", 3
    yield operator.commands_report_the_truth, record.lines["command"][0], "naming", OTHER


def lies_about_transactions(record: Record) -> Iterator[Lie]:
    statuses, payment = record.kestrel["statuses"], record.included[0][1]["hash"]
    polls = record.answered("kestrel_getTransactionStatus")
    final = next(call for call in polls if call["result"]["status"] == "finalized")
    yield transactions.accepted_has_an_outcome, statuses, payment, {"status": "accepted"}
    yield transactions.accepted_has_an_outcome, statuses, payment, None
    yield transactions.a_hash_has_one_outcome, final, "result", None
    yield transactions.a_hash_has_one_outcome, final["result"], "status", "refused"
    turned_away = next(hash_ for hash_, status in statuses.items() if status is None)
    yield transactions.sends_tell_the_truth, statuses, turned_away, statuses[payment]
    yield transactions.outages_read_unknown, record.notes("outage noticed")[0], "t", 0
    for reason in (
        "allocation_revoked",
        "nonce_gap",
        "earlier_transaction_refused",
        "deferred_too_long",
    ):
        refusal = statuses[payment] | {"status": "refused", "reason": reason, "nextNonce": "0x0"}
        yield refusals.refusals_have_a_cause, statuses, payment, refusal
    yield transactions.order_is_arrival_order, record.sends[payment][0], "t0", math.inf
    yield transactions.the_door_names_each_flaw, record.signed[payment], "flaw", "underpriced"
    push = record.pushes["outcomes"][0]
    yield transactions.outcomes_are_gap_free, push["result"], "included", OTHER
    yield transactions.outcomes_are_gap_free, push["result"], "gasUsed", OTHER
    with IfPresent():
        refusal = case(status for status in statuses.values() if status and "nextNonce" in status)
        yield transactions.refusals_give_the_next_nonce, refusal, "nextNonce", OTHER
        yield transactions.early_nonces_wait, case(record.lines["refusing"]), "reason", "nonce_gap"


def lies_about_holds(record: Record) -> Iterator[Lie]:
    statuses, check = record.kestrel["statuses"], refusals.refusals_have_a_cause
    # A leg that found no room was really sent just before the one that took it all.
    takers = {
        tx["legs"][0]["allocation"]: tx
        for _, tx in record.included
        if tx["payout"] and record.succeeded(tx)
        if record.terms[tx["legs"][0]["allocation"]]["amount"] == hex(tx["value"])
    }
    races = [
        (takers[tx["legs"][0]["allocation"]]["hash"], tx["hash"])
        for tx, status in record.refused
        if status["reason"] == "allocation_insufficient" and len(record.sends[tx["hash"]]) == 1
        if tx["legs"] and tx["legs"][0].get("allocation") in takers
    ]
    with IfPresent():
        races.sort(key=lambda race: len({statuses[h]["blockHash"] for h in race}))
        first, second = case(races)
        just_before = record.first_sent[first] - 1e-4
        yield check, record.sends[second][0], None, {"t0": just_before, "t": just_before}
        for reason in ("already_settled", "allocation_expired", "bank_frozen"):
            yield check, statuses[second], "reason", reason
    with IfPresent():
        yield check, case(s["leg"] for _, s in record.refused if "leg" in s), "caller", OTHER
    with IfPresent():
        told = case(status for _, status, excused in holds.provisional(record) if not excused)
        yield holds.refusing_changes_only_with_a_lost_block, told, "reason", "another reason"
    read = record.answered("harrowgate_getAllocation")[0]["result"]
    yield holds.every_hold_has_a_transaction, read, "held", OTHER
    yield holds.every_hold_has_a_transaction, record.harrowgate["allocations"][0], "held", "0x1"
    legs = (leg for commit in record.harrowgate["commits"] for leg in commit["legs"])
    drawn = (record.terms[leg["allocation"]] for leg in legs if leg["kind"] == "withdrawal")
    with IfPresent():
        expiring = case(terms for terms in drawn if "expiresAt" in terms)
        yield holds.no_leg_is_held_too_late, expiring, "expiresAt", "0x1"


def lies_about_results(record: Record) -> Iterator[Lie]:
    final = record.kestrel["statuses"][record.included[0][1]["hash"]]
    yield results.only_what_has_run_has_a_result, final, "result", "reverted"
    yield results.only_what_has_run_has_a_result, final, "result", None
    check = results.a_result_changes_only_with_a_lost_block
    standing = [status for status, _, excused in results.early_results(record) if not excused]
    with IfPresent():
        yield check, case(standing), "result", "another result"
    with IfPresent():
        hashes = {status.get("hash") for status in standing}
        earlier, later = case(
            (earlier, later)
            for pushes in blocks.subscriptions(record, "transactionStatus")
            for earlier, later in pairwise(pushes)
            if earlier["result"]["hash"] in hashes and "result" in earlier["result"]
        )
        yield check, later, "result", {"hash": earlier["result"]["hash"], "status": "accepted"}
    for call, _ in list(results.polls_after_progress(record))[:1]:
        yield results.a_node_takes_no_progress_back, call, "result", {"status": "accepted"}
    check = results.a_synchronous_send_names_its_transaction
    with IfPresent():
        yield check, case(record.answered(SYNC)), "result", None
    with IfPresent():
        errors = (call["error"] for call in record.calls[SYNC] if "error" in call)
        yield check, case(error for error in errors if error["code"] == TIMED_OUT), "data", OTHER
    filled = record.answered("eth_fillTransaction")[0]["result"]["tx"]
    yield results.a_filled_transfer_can_be_sent, filled, "gas", "0x1"
    yield results.a_filled_transfer_can_be_sent, filled, "maxFeePerGas", "0x1"


def lies_about_time_and_sends(record: Record) -> Iterator[Lie]:
    head, payment = record.answered("harrowgate_getHead")[5], record.included[0][1]["hash"]
    yield times.the_ledgers_time_never_leaps, head["result"], "time", OTHER
    yield times.the_ledgers_time_never_leaps, head["result"], "time", "0x1"
    # The last read is then a second behind a command that was answered before it.
    command = next(first for first, *_ in record.commands.values() if "result" in first)
    last_read = record.answered("harrowgate_getHead")[-1]
    yield times.the_ledgers_time_never_leaps, command, "t0", last_read["t"] + 1
    yield times.timestamps_keep_their_rules, record.sends[payment][0], "t0", head["t"] + 1000
    block = record.kestrel["blocks"][0]
    yield cash.burnt_fees_reach_the_operator, block, "gasUsed", hex(num(block["gasUsed"]) + 1)
    read = next(c for c in reversed(record.answered("eth_blockNumber")) if not c["stale"])
    yield chain.unmarked_reads_never_go_back, read, "result", "0x0"
    sends = record.calls["eth_sendRawTransaction"]
    with IfPresent():
        low = case(c for c in sends if "error" in c and record.signed[c["hash"]]["flaw"])
        yield (
            transactions.a_nonce_too_low_is_final,
            low["error"],
            "data",
            {"reason": "nonce_too_low"},
        )
    answers = record.answered("eth_sendRawTransaction")
    with IfPresent():
        sent = case(c for c in answers if c["t"] < record.first_sent[c["hash"]] + 0.4)
        copy = case(c for c in answers if c["hash"] != sent["hash"])
        yield (
            transactions.a_repeat_is_no_success,
            copy,
            None,
            {k: sent[k] for k in ("hash", "t0", "t")},
        )


def lies_about_sends(record: Record) -> Iterator[Lie]:
    statuses = record.kestrel["statuses"]
    sole = [calls[0] for calls in record.sends.values() if len(calls) == 1 and "result" in calls[0]]
    low = next(call for call in record.calls["eth_sendRawTransaction"] if "error" in call)
    yield transactions.a_send_gets_a_stated_answer, low["error"], "code", -32603
    # The hash's only send is then one that was shed.
    shed = {"code": -32010, "message": "in doubt: overloaded", "data": sole[0]["hash"]}
    yield transactions.sends_tell_the_truth, sole[0], "error", shed
    with IfPresent():
        first = case(call for call in sole if statuses[call["hash"]]["status"] == "refused")
        yield transactions.a_repeat_is_no_success, sole[-1], "hash", first["hash"]
    for status in [status for _, status in refusals.behind_a_refusal(record)][:1]:
        yield refusals.a_refused_nonce_is_no_gap, status, "reason", "nonce_gap"


def false_nonces(record: Record) -> Iterator[tuple[Json, int]]:
    """Pending reads, each with a lower nonce whose transaction was accepted and not being refused.

    Reads that a refusal made low come first, and their nearest nonces first, as the hardest to see.
    """
    refusals = pending.provisional_refusals(record)
    for read in [read for read, _ in pending.low_reads(record)] + record.nonces("pending"):
        for _, tx in reversed(record.included):
            if (
                tx["sender"] == read["params"][0]
                and tx["nonce"] < num(read["result"])
                and record.accepted.get(tx["hash"], math.inf) < read["t0"]
                and not any(r.meets(read) for r in refusals[read["url"]].get(tx["hash"], []))
            ):
                yield read, tx["nonce"]


def lies_about_pending(record: Record) -> Iterator[Lie]:
    counts = record.nonces("pending")
    second = [call for call in counts if call["params"] == counts[0]["params"]][1]
    yield pending.pending_counts_what_is_accepted, second, "result", counts[0]["result"]
    yield pending.pending_counts_nothing_else, second, "result", hex(num(second["result"]) + 1)
    for count in ("0x0", OTHER):
        read = record.answered("eth_getBalance")[-1]
        yield pending.pending_state_has_what_is_accepted, read, "result", count
    # A refusal excuses a low nonce only if it is of that transaction, at that node, at that time.
    check = pending.pending_counts_what_is_accepted
    with IfPresent():
        read, nonce = case(false_nonces(record))
        yield check, read, "result", hex(nonce)
    with IfPresent():
        read, hash_ = case(pending.low_reads(record))
        yield check, read, "url", "another node"
        yield check, read, "t", record.opening["t"]
        # Nor does one that had no cause.
        pushes = [
            x for x in record.lines["refusing"] if (x["url"], x["hash"]) == (read["url"], hash_)
        ]
        excuses = [push for push in pushes if push["reason"] != "nonce_used"]
        if len(excuses) == 1:
            yield check, excuses[0], "reason", "allocation_missing"
        same = [c for c in counts if (c["url"], c["params"]) == (read["url"], read["params"])]
        yield check, same[-1], "result", read["result"]


def lies_about_state(record: Record) -> Iterator[Lie]:
    reads = record.answered("eth_getProof")
    told = next(c["result"] for c in reads if num(c["params"][2]) > record.opening["head"])
    yield state.past_state_is_proven, told, "balance", "0x1"
    yield state.past_state_is_proven, told, "accountProof", told["accountProof"][1:]
    yield (
        state.delegations_follow_the_chain,
        next(iter(record.kestrel["delegates"].values())),
        1,
        OTHER,
    )
    with IfPresent():
        called = case(
            tx["hash"] for _, tx in record.included if tx["to"] in record.kestrel["delegates"]
        )
        yield (
            state.delegations_follow_the_chain,
            record.kestrel["receipts"][called],
            "logs",
            [OTHER],
        )
    told = record.answered("eth_getTransactionByHash")[0]["result"]
    yield state.transactions_read_back_as_signed, told, "type", "0x3"
    yield state.transactions_read_back_as_signed, told, "blockHash", OTHER
    yield probes.limits_give_their_errors, record.lines["limit"][1]["got"], "code", None
    yield probes.rules_decide_as_stated, record.lines["rule"][0]["got"], "ends", ["ran"] * 2


def lies_about_batches(record: Record) -> Iterator[Lie]:
    batch = next(batch for batch in record.lines["batch"] if len(batch["asked"]) > 1)
    yield batches.batch_replies_keep_their_order, batch, "answered", batch["asked"][::-1]
    yield batches.batches_answer_as_single_calls, record.lines["comparison"][0], "pure", []


def lies_about_drafts(record: Record) -> Iterator[Lie]:
    counted = next(tx["hash"] for _, tx in record.included if tx["slot"] is not None)
    yield drafts.storage_is_written_in_order, record.kestrel["receipts"][counted], "logs", ["0x2"]
    with IfPresent():
        ran = set(record.ready)
        by_size = sorted(
            drafts.lost_blocks(record), key=lambda it: -len(ran & {*it["transactions"]})
        )
        lost = case(by_size)
        yield drafts.lost_blocks_keep_their_order, lost, "transactions", lost["transactions"][::-1]
        others = [it for it in record.harrowgate["events"] if it["kind"] != "blocks_lost"]
        yield drafts.each_lost_block_lies_in_a_loss, record.harrowgate, "events", others
    with IfPresent():
        _, loss = case(losses.with_heads(record, "blocks_lost"))
        yield losses.each_loss_has_a_cause, loss, "cause", "objection"
        yield losses.each_loss_has_a_cause, loss, "blockNumber", "0x0"


def lies_about_cash(record: Record) -> Iterator[Lie]:
    books = record.harrowgate
    wallet = record.kestrel["accounts"][record.included[0][1]["sender"]]
    bank, statement = next(iter(books["updates"].items()))
    leg = next(leg for commit in books["commits"] for leg in commit["legs"])
    accepted = record.stories[leg["allocation"]][1]
    yield cash.wallets_reconcile, wallet, 0, wallet[0] + 1
    payment = record.included[1][1]
    refusal = record.kestrel["statuses"][payment["hash"]] | {"reason": "insufficient_funds"}
    yield cash.only_the_poor_are_refused, payment, "cost", cash.SUPPLY
    yield cash.only_the_poor_are_refused, record.kestrel["statuses"], payment["hash"], refusal
    with IfPresent():
        witnessed = case(tx["hash"] for _, tx in record.included if tx["watches"])
        yield cash.wallets_reconcile, record.kestrel["receipts"][witnessed], "logs", [OTHER]
    yield cash.backing_matches_the_coin, books, "backing", hex(num(books["backing"]) + 1)
    listed = record.answered("harrowgate_listBanks")[0]["result"]["banks"][0]
    yield cash.backing_matches_the_coin, listed, "free", "0x1"
    yield cash.statements_reconcile, books["updates"], bank, statement[:1] + statement[2:]
    yield cash.statements_reconcile, books["banks"][bank], "free", "0x1"
    for ended in ("revoked", "expired", "offered"):
        yield cash.legs_settle_only_on_live_cash, accepted, "state", ended
    yield cash.legs_keep_to_their_terms, leg, "recipient", "another bank"
    yield cash.legs_keep_to_their_terms, statement[1], "kind", "frozen"


def lies_about_banks(record: Record) -> Iterator[Lie]:
    bank, statement = next(iter(record.harrowgate["updates"].items()))
    repeats = ([c for c in calls if "result" in c] for calls in record.commands.values())
    with IfPresent():
        yield banks.commands_are_idempotent, case(r for r in repeats if len(r) > 1)[1], "result", {}
    answers = (c for (_, id_), calls in record.commands.items() if id_[0] == "@" for c in calls[:1])
    expired = {"code": -32000, "data": {"reason": "command_expired"}}
    with IfPresent():
        yield (
            banks.commands_are_idempotent,
            case(c for c in answers if "error" in c),
            "error",
            expired,
        )
    pages = (c for c in record.answered("harrowgate_getUpdates") if "after" in c["params"][0])
    page = next(call["result"] for call in pages if call["result"]["updates"])
    yield banks.updates_are_gap_free, page, "updates", []
    yield banks.commands_apply_once, record.harrowgate["updates"], bank, statement + statement[:1]
    yield banks.commands_apply_once, record.harrowgate["updates"], bank, statement[1:]
    yield banks.allocations_are_never_lost, record.harrowgate, "allocations", []
    acceptance = record.answered("harrowgate_acceptAllocation")[0]
    yield banks.allocations_are_linearizable, acceptance["result"], "amount", "0x1"
    ended = {c["result"]["id"]: c["t"] for c in record.answered("harrowgate_revokeAllocation")}
    reads = record.answered("harrowgate_getAllocation")
    with IfPresent():
        read = case(
            call for call in reads if call["t0"] > ended.get(call["result"]["id"], math.inf)
        )
        created = record.stories[read["result"]["id"]][0]
        yield (
            banks.allocations_are_linearizable,
            read,
            "result",
            read["result"] | {"state": "offered", "amount": created["amount"]},
        )
    balance = record.answered("harrowgate_getBalance")[-1]
    stale = record.opening["banks"][balance["result"]["bank"]]
    yield banks.balances_are_linearizable, balance, "result", stale
    yield (
        banks.heads_are_linearizable,
        record.answered("harrowgate_getHead")[-1]["result"],
        "number",
        "0x0",
    )
    push = next(push for push in record.lines["push"] if push["party"] == bank)
    yield banks.updates_are_gap_free, push, "result", push["result"][1:]
    yield banks.banks_see_only_their_own, balance, "party", "another bank"
    yield banks.banks_see_only_their_own, balance, "party", None
    yield banks.a_banks_wait_is_bounded, record.opening, "holdMs", 0


def write(thing: Json, changes: Json) -> None:
    for key, value in changes.items():
        if value is ABSENT:
            del thing[key]
        else:
            thing[key] = value


def report(path: Path) -> bool:
    """Needs a record of the scenarios that `run` gives it by default."""
    lines = load(path)
    sources = [lies_about_the_chain, lies_about_blocks, lies_about_transactions]
    sources += [lies_about_cash, lies_about_banks, lies_about_the_operator]
    sources += [lies_about_batches, lies_about_drafts, lies_about_pending, lies_about_state]
    sources += [lies_about_holds, lies_about_time_and_sends, lies_about_readers, lies_about_results]
    sources += [business_lies.lies, amendments.lies, history.lies, participants.lies]
    sources += [lies_about_sends, permanence.lies]
    lies = [lie for source in sources for lie in source(Record(lines))]
    # Some lie must name each check, whether or not this record has its case.
    named = {name for source in sources for name in source.__code__.co_names}
    missed = [check.__name__ for check in verdict.CHECKS if check.__name__ not in named]
    if IfPresent.lacking:
        print(f"The record lacks the cases of {IfPresent.lacking}, so those lies were not tried.")
    if untried := [c.__name__ for c in verdict.CHECKS if c not in {lie[0] for lie in lies}]:
        print(f"No lie was tried on {untried}.")
    if max(len(IfPresent.lacking), len(untried)) > MOST_LACKING:
        missed.append("too many cases")
    for check, thing, key, value in lies:
        changes = value if key is None else {key: value}
        is_list = isinstance(thing, list)
        truth = {name: thing[name] if is_list or name in thing else ABSENT for name in changes}
        write(thing, changes)
        if next(check(Record(lines)), None) is None:
            missed.append(f"{check.__name__} ({key})")
        write(thing, truth)
    print(f"MISSED: {missed}" if missed else f"All {len(lies)} doctored records are caught.")
    return not missed
