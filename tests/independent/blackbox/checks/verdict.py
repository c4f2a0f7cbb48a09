"""Runs every check on a record."""

from collections import Counter
from pathlib import Path

from blackbox.checks import (
    amendments,
    banks,
    batches,
    blocks,
    business,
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
)
from blackbox.checks.record import Check, Findings, Record, load
from blackbox.load.stock import SYNC
from blackbox.recorder import is_shed


def the_cluster_recovers(record: Record) -> Findings:
    """Nothing stalls for good, and only a node with a damaged disk stops by itself."""
    yield from (str(note) for note in record.notes("stall") + record.notes("crash"))
    if len(record.closing) < 2:
        yield "the books were never closed, so nothing else was checked"


CHECKS: list[Check] = [
    the_cluster_recovers,
    chain.legs_commit_with_their_block,
    chain.legs_settle_once,
    chain.only_a_used_id_reverts,
    chain.head_advances_by_one,
    chain.nodes_agree,
    chain.finalized_is_committed,
    chain.finalized_never_runs_ahead,
    chain.finalized_never_goes_back,
    chain.unmarked_reads_never_go_back,
    chain.forgeries_are_rejected,
    chain.forged_next_blocks_are_rejected,
    chain.a_participant_stops_the_chain,
    blocks.blocks_are_well_formed,
    blocks.the_gateway_shows_the_settled_legs,
    blocks.heads_and_logs_are_pushed_once,
    blocks.statuses_are_pushed,
    readers.subscriptions_start_in_time,
    readers.arrivals_are_pushed_in_order,
    readers.finalized_is_pushed_in_order,
    readers.a_cut_off_node_gives_no_old_answer,
    readers.an_accepted_transaction_is_never_null,
    transactions.accepted_has_an_outcome,
    transactions.a_hash_has_one_outcome,
    transactions.sends_tell_the_truth,
    transactions.the_door_names_each_flaw,
    transactions.outages_read_unknown,
    refusals.refusals_have_a_cause,
    refusals.a_refused_nonce_is_no_gap,
    losses.each_loss_has_a_cause,
    holds.refusing_changes_only_with_a_lost_block,
    results.only_what_has_run_has_a_result,
    results.a_result_changes_only_with_a_lost_block,
    results.a_node_takes_no_progress_back,
    results.a_synchronous_send_names_its_transaction,
    results.a_filled_transfer_can_be_sent,
    holds.every_hold_has_a_transaction,
    holds.no_leg_is_held_too_late,
    times.timestamps_keep_their_rules,
    times.the_ledgers_time_never_leaps,
    transactions.a_repeat_is_no_success,
    transactions.a_send_gets_a_stated_answer,
    transactions.a_nonce_too_low_is_final,
    transactions.refusals_give_the_next_nonce,
    transactions.early_nonces_wait,
    transactions.order_is_arrival_order,
    transactions.outcomes_are_gap_free,
    pending.pending_counts_what_is_accepted,
    pending.pending_counts_nothing_else,
    pending.pending_state_has_what_is_accepted,
    state.past_state_is_proven,
    state.delegations_follow_the_chain,
    state.transactions_read_back_as_signed,
    probes.limits_give_their_errors,
    probes.rules_decide_as_stated,
    batches.batch_replies_keep_their_order,
    batches.batches_answer_as_single_calls,
    drafts.storage_is_written_in_order,
    drafts.each_lost_block_lies_in_a_loss,
    drafts.lost_blocks_keep_their_order,
    cash.wallets_reconcile,
    cash.burnt_fees_reach_the_operator,
    cash.only_the_poor_are_refused,
    cash.backing_matches_the_coin,
    cash.statements_reconcile,
    cash.legs_settle_only_on_live_cash,
    cash.legs_keep_to_their_terms,
    banks.commands_are_idempotent,
    banks.commands_apply_once,
    banks.allocations_are_never_lost,
    banks.allocations_are_linearizable,
    banks.balances_are_linearizable,
    banks.heads_are_linearizable,
    banks.updates_are_gap_free,
    banks.banks_see_only_their_own,
    banks.a_banks_wait_is_bounded,
    operator.a_rotated_token_stops_at_once,
    operator.commands_report_the_truth,
    *business.CHECKS,
    *amendments.CHECKS,
    *history.CHECKS,
    *participants.CHECKS,
    *permanence.CHECKS,
]


def describe(record: Record) -> None:
    """Says what the run covered, since a record in which nothing happened passes every check."""
    statuses = [status for status in record.kestrel["statuses"].values() if status]
    commits = [commit for commit in record.harrowgate["commits"] if commit]
    print(
        f"{len(record.lines['call'])} calls, {len(record.applied)} commands applied,"
        f" {len(commits)} blocks, {sum(len(commit['legs']) for commit in commits)} legs"
    )
    per_second = Counter(int(time) for time in record.accepted.values())
    print(
        f"At most {max(per_second.values())} transactions accepted in a second,"
        f" {len(drafts.lost_blocks(record))} lost blocks seen"
    )
    print(
        f"{len(record.lines['revived'])} provisional refusals seen to end,"
        f" {len(pending.low_reads(record))} pending nonces that needed one,"
        f" {sum(nonce for nonce, _ in record.kestrel['delegates'].values())} delegations"
    )
    told = [excused for _, _, excused in holds.provisional(record)]
    payouts = record.payout_counts[-1] - record.payout_counts[0]
    print(
        f"{told.count(False)} of {len(told)} `refusing` replies had to stand,"
        f" {payouts} legs of the payout contract,"
        f" {sum(bool(call.get('stale')) for call in record.lines['call'])} replies marked stale"
    )
    early = [excused for _, _, excused in results.early_results(record)]
    held = [call for call in record.answered("eth_getTransactionReceipt") if "path" in call]
    print(
        f"{early.count(False)} of {len(early)} early results had to stand,"
        f" {len(held)} held receipts, {len(record.calls[SYNC])} synchronous sends"
    )
    print(f"{len(record.changes)} amendments, changes of blocked wallets and rotations of keys")
    sheds = [list(map(is_shed, calls)) for calls in record.sends.values()]
    joined = {line["books"]["bank"] for line in record.lines["newcomer"]}
    print(
        f"{sum(map(sum, sheds))} sends shed, {sum(map(all, sheds))} transactions only shed,"
        f" {len(list(participants.absences(record)))} blocks under a mandate,"
        f" {sum('leg' in u for bank in joined for u in record.harrowgate['updates'][bank])}"
        " entries for new banks' legs"
    )
    polled = record.answered("kestrel_getTransactionStatus")
    for title, words in (
        ("Outcomes", (status.get("reason", status["status"]) for status in statuses)),
        ("Polled", (call["result"]["status"] for call in polled)),
        ("Pushed", (push["topic"] for push in record.lines["push"])),
        ("Faults", (note["what"] for note in record.lines["note"])),
    ):
        print(f"{title}:", ", ".join(f"{n} {word}" for word, n in Counter(words).most_common()))


def findings_of(check: Check, record: Record) -> list[str]:
    """Books with holes can break a check. That fails it, and the others still have their say."""
    try:
        return list(check(record))
    except (LookupError, TypeError) as error:
        return [f"the record lacks something that must be there: {error!r}"]


def report(path: Path) -> bool:
    record = Record(load(path))
    closed = len(record.closing) == 2
    if closed:
        describe(record)
    failed = 0
    for check in CHECKS if closed else [the_cluster_recovers]:
        if findings := findings_of(check, record):
            failed += 1
            print(f"VIOLATED {check.__name__}, {len(findings)} times:")
            for finding in findings[:3]:
                print(f"  {finding[:4000]}")
    print(f"{failed} checks failed: see {path}" if failed else f"All {len(CHECKS)} checks pass.")
    return not failed
