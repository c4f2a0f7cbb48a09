//! Missing evidence is neither a breach nor a pass, and slow or moving evidence hides no breach.

use kestrel_protocol::{Leg, Reason};

use super::{
    Promise::{P2, P3, P4, P8},
    tests::{BEHIND, at, caught, honest, report_of, skipped},
};
use crate::history::{AllocationState as State, *};

const NONE: [&str; 0] = [];

#[test]
fn each_reading_that_fails_is_named_and_stops_only_the_checks_that_need_it() {
    use Reading::*;
    let without = |reading| skipped(|h| _ = h.unread.insert(reading, "it was busy".into()));
    for reading in [Outcomes, Statuses, Receipts, Statements, Commits, Books, Allocations] {
        assert!(!without(reading).is_empty(), "{reading:?}");
    }
    let expected = ["allocations reconcile", "statements lead to the banks' balances"];
    assert_eq!(without(Statements), expected);
    caught(P8, "wallet", |h| {
        h.unread.insert(Statements, String::new());
        h.closing.wallets[0].native += 1;
    });
}

#[test]
fn the_report_counts_the_cases_of_each_rule() {
    let checks = report_of(&honest()).checks;
    let covered = |words| checks.iter().find(|it| it.rule.contains(words)).unwrap().covered;
    assert_eq!(["nonces run", "wallet's balances", "only after"].map(covered), [4, 2, 4]);
}

#[test]
fn a_transaction_is_lost_only_if_the_generator_waited_until_nothing_more_came() {
    let open = |h: &mut History| h.blocks[1].refused.truncate(1);
    caught(P4, "has an outcome", open);
    let rules = skipped(|h| {
        open(h);
        h.gave_up_early = true;
    });
    assert_eq!(rules, ["an accepted transaction has an outcome"]);
}

#[test]
fn an_outcome_after_the_drain_fails_the_run_unless_it_had_to_wait_for_a_nonce() {
    let mut history = honest();
    history.drain_end = Some(at(1_500));
    history.blocks[1].refused[1] = (BEHIND, Some(Reason::NonceGap));
    let report = report_of(&history);
    assert_eq!((report.late, report.violations.len(), report.passed()), (1, 0, false));
    history.blocks[1].seen = at(60_000);
    assert_eq!(report_of(&history).late, 2, "no nonce is waited for so long");
}

#[test]
fn legs_that_another_generator_settles_after_the_closing_books_are_left_out() {
    let settle_another = |h: &mut History| {
        h.setting.other_banks = vec!["c".into()];
        let leg =
            Leg { id: Default::default(), recipient: "c".into(), ..h.commits[0].legs[0].clone() };
        let parent_hash = h.commits[1].hash;
        h.commits.push(Commit {
            number: 3,
            hash: Default::default(),
            parent_hash,
            legs: vec![leg],
        });
    };
    assert_eq!(skipped(settle_another), NONE);
    caught(P8, "backing account reconciles", |h| {
        settle_another(h);
        h.closing.number = 3;
    });
}

/// Adds empty blocks that are heard of at these times, and moves the last read of the head after them.
fn unread_until(history: &mut History, seen_ms: &[u64]) {
    for (number, &ms) in (3..).zip(seen_ms) {
        history.blocks.push(Block {
            number,
            seen: at(ms),
            refused: vec![],
            ..history.blocks[1].clone()
        });
    }
    let (last, read) = (seen_ms[seen_ms.len() - 1], &mut history.heads[3]);
    (read.asked, read.answered) = (at(last + 1), at(last + 2));
}

#[test]
fn a_time_with_no_read_of_the_head_is_skipped_only_if_the_chain_went_on() {
    let steady = Vec::from_iter((5..26).map(|half| half * 500));
    assert_eq!(
        skipped(|h| unread_until(h, &steady)),
        ["a block is finalized only after its commit"]
    );
    // A stall, after which the blocks that were on their way arrive together.
    assert_eq!(skipped(|h| unread_until(h, &[60_000, 60_001, 60_002, 90_000])), NONE);
}

#[test]
fn a_slow_read_of_the_head_may_overlap_others_and_still_counts() {
    let slow = |asked| {
        move |h: &mut History| {
            h.heads.push(HeadRead { asked: at(asked), answered: at(5_000), ..h.heads[0].clone() })
        }
    };
    assert_eq!(skipped(slow(900)), NONE);
    caught(P3, "only after", slow(1_011));
    caught(P2, "goes back", slow(1_100));
}

/// The revocation is told of this deadline. It is closing from 300 ms to 500 ms.
fn delay(history: &mut History, closes_by: LedgerMs) {
    history.edits[2].answer = Some((at(1205), EditAnswer::Delayed(closes_by)));
    history.statements[0][2..4].iter_mut().for_each(|it| it.owned = Some((0, State::Closing)));
}

#[test]
fn an_edit_is_late_though_harrowgate_wrote_nothing_between_its_deadline_and_its_end() {
    assert_eq!(skipped(|h| delay(h, 500)), NONE);
    for closes_by in [399, 400, 499] {
        caught(P8, "closesBy", |h| delay(h, closes_by));
    }
}

#[test]
fn an_edit_is_not_excused_by_the_end_of_an_earlier_wait() {
    let second_wait = |closes_by| {
        move |h: &mut History| {
            delay(h, closes_by);
            h.statements[0][0].owned = Some((0, State::Closing));
            let answer = Some((at(110), EditAnswer::Delayed(60_000)));
            h.edits.push(Edit { answer, ..h.edits[1].clone() });
        }
    };
    assert_eq!(skipped(second_wait(500)), NONE);
    caught(P8, "closesBy", second_wait(350));
}

#[test]
fn an_edit_with_no_end_is_late_only_once_its_own_statement_is_read_past_the_deadline() {
    let half_read = |h: &mut History, closes_by| {
        delay(h, closes_by);
        h.statements[0].truncate(4);
        h.statements[1][1].time = 9_000;
        h.unread.insert(Reading::Statements, String::new());
    };
    assert!(skipped(|h| half_read(h, 450)).contains(&"an edit that waits ends by its closesBy"));
    caught(P8, "closesBy", |h| half_read(h, 399));
    caught(P8, "closesBy", |h| {
        half_read(h, 450);
        h.statements_reach = Some(at(9_000));
    });
}
