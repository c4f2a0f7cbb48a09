use std::collections::HashMap;

use kestrel_protocol::log::Appended::{Busy, Known, New};
use proptest::prelude::*;

use super::*;
use crate::fixtures::{InMemory, order, params, proposal, tx};

#[test]
fn a_hash_is_taken_once_even_within_one_append_or_after_a_restart() {
    let mut log = InMemory::new(params());
    let answers = log.append(10, vec![tx(1, 9), tx(2, 9), tx(1, 9)], 0);
    assert_eq!(answers, [New(Position(0)), New(Position(1)), Known(Position(0))]);
    log.restart();
    assert_eq!(log.append(20, vec![tx(2, 9)], 2), [Known(Position(1))]);
    let located = log.log.locate(&[tx(2, 9).hash, tx(3, 9).hash], &log.tables);
    assert_eq!(located, Located { positions: vec![Some(Position(1)), None], end: Position(2) });
}

#[test]
fn cuts_follow_a_transaction_until_its_timers_have_run_out() {
    let mut log = InMemory::new(params());
    log.apply(500, Command::Tick);
    log.publish(2_500, order());
    assert_eq!(log.log.next_cut_ms(), None);
    log.append(10_500, vec![tx(1, 9)], 0);
    log.tick_until_silent();
    assert_eq!(log.cuts(), (12_000..=44_000).step_by(2_000).collect::<Vec<_>>());
}

#[test]
fn a_due_cut_comes_before_the_entry_that_brought_the_time() {
    let mut log = InMemory::new(params());
    log.append(1_999, vec![tx(1, 9)], 0);
    assert_eq!(log.append(2_003, vec![tx(2, 9)], 0), [New(Position(2))]);
    assert_eq!(log.records(1)[0], Record { timestamp_ms: 2_000, entry: Entry::Cut });
}

#[test]
fn an_outage_longer_than_the_carry_time_still_ends_in_a_cut() {
    let mut log = InMemory::new(params());
    log.append(100, vec![tx(1, 9)], 0);
    log.restart();
    log.apply(3_600_700, Command::Tick);
    assert_eq!((log.cuts(), log.log.next_cut_ms()), (vec![3_600_000], None));
}

#[test]
fn a_late_block_earns_a_cut_only_if_it_can_have_left_work() {
    let mut log = InMemory::new(params());
    log.append(100, vec![tx(1, 9)], 0);
    log.tick_until_silent();
    for (timestamp, gas_used, cut) in
        [(0, 0, Some(92_000)), (80, 21_000, Some(94_000)), (90, 0, None)]
    {
        let now_ms = log.cuts().last().unwrap().max(&90_000) + 1;
        log.publish(now_ms, proposal(timestamp, gas_used));
        assert_eq!(log.log.next_cut_ms(), cut);
        log.tick_until_silent();
    }
}

#[test]
fn busy_spares_known_hashes_and_control_records_and_ends_when_the_head_moves() {
    let mut params = params();
    params.limits.backlog_records = 2;
    let mut log = InMemory::new(params);
    let answers = log.append(1, vec![tx(1, 9), tx(2, 9), tx(3, 9), tx(1, 9)], 0);
    assert_eq!(answers, [New(Position(0)), New(Position(1)), Busy, Known(Position(0))]);
    log.publish(2, order());
    assert_eq!(log.log.end(), Position(3));
    assert_eq!(log.append(3, vec![tx(3, 9), tx(4, 9)], 2), [New(Position(3)), Busy]);
}

#[test]
fn a_batch_is_bounded() {
    let mut log = InMemory::new(params());
    log.append(1, (0..5_000).map(|id| tx(id, 1_000)).collect(), 0);
    let batch = log.log.read(Position(17), &log.tables);
    assert_eq!((batch.first, batch.end), (Position(17), Position(5_000)));
    assert!((900..1_200).contains(&batch.records.len()));
}

#[derive(Clone, Debug)]
enum Step {
    /// Transaction ids, and a `settled` that may be stale or past the end.
    Append(Vec<u64>, u64),
    /// The same, screened when the log was this many records shorter.
    Screened(Vec<u64>, u64, u64),
    Control,
    Tick,
    Restart,
}

fn steps() -> impl Strategy<Value = Vec<(u64, Step)>> {
    let append = (prop::collection::vec(0..150u64, 0..12), 0..120u64);
    let step = prop_oneof![
        2 => append.clone().prop_map(|(ids, settled)| Step::Append(ids, settled)),
        4 => (append, 0..30u64).prop_map(|((ids, settled), age)| Step::Screened(ids, settled, age)),
        1 => Just(Step::Control),
        2 => Just(Step::Tick),
        1 => Just(Step::Restart),
    ];
    let wait_ms = prop_oneof![6 => 0..1_500u64, 1 => Just(2_000), 1 => 0..50_000u64];
    prop::collection::vec((wait_ms, step), 1..60)
}

fn tx_bytes(records: &[Record]) -> u64 {
    let size = |record: &Record| match &record.entry {
        Entry::Transaction(tx) => tx.raw.len() as u64,
        _ => 0,
    };
    records.iter().map(size).sum()
}

proptest! {
    #[test]
    fn any_history_keeps_the_invariants(steps in steps(), from in 0..100u64) {
        let mut params = params();
        (params.limits.backlog_records, params.limits.backlog_bytes) = (20, 600_000);
        let mut log = InMemory::new(params);
        let (mut now_ms, mut head, mut taken) = (0, 0, HashMap::new());
        for (wait_ms, step) in steps {
            now_ms += wait_ms;
            match step {
                Step::Append(ref ids, settled) | Step::Screened(ref ids, settled, _) => {
                    head = settled.min(log.log.end().0).max(head);
                    let mut txs: Vec<_> = ids.iter().map(|&id| tx(id, id as usize * 500)).collect();
                    let answers = if let Step::Screened(.., age) = step {
                        let then = Position(log.log.end().0.saturating_sub(age));
                        txs.retain(|tx| taken.get(&tx.hash).is_none_or(|&at| at >= then));
                        let append = Append { txs: txs.clone(), settled: Position(settled) };
                        log.apply(now_ms, Command::Screened(AppendBy { append, by_ms: now_ms }, then))
                    } else {
                        log.append(now_ms, txs.clone(), settled)
                    };
                    let records = log.records(0);
                    let full = |end: u64| {
                        end - head >= 20 || tx_bytes(&records[head as usize..end as usize]) >= 600_000
                    };
                    for (tx, answer) in txs.into_iter().zip(answers) {
                        match answer {
                            Known(at) => prop_assert_eq!(taken.get(&tx.hash), Some(&at)),
                            Busy => prop_assert!(full(log.log.end().0) && !taken.contains_key(&tx.hash)),
                            New(at) => {
                                prop_assert!(!full(at.0) && taken.insert(tx.hash, at).is_none());
                                let record = Record { timestamp_ms: now_ms, entry: Entry::Transaction(tx) };
                                prop_assert_eq!(&records[at.0 as usize], &record);
                            }
                        }
                    }
                }
                Step::Control => log.publish(now_ms, order()),
                Step::Tick => drop(log.apply(now_ms, Command::Tick)),
                Step::Restart => log.restart(),
            }
        }
        log.tick_until_silent();

        let records = log.records(0);
        prop_assert_eq!(records.len() as u64, log.log.end().0);
        prop_assert_eq!(&log.records(from)[..], records.get(from as usize..).unwrap_or_default());
        prop_assert!(records.is_sorted_by_key(|record| record.timestamp_ms));
        let cuts = log.cuts();
        prop_assert!(cuts.iter().all(|ms| ms % 2_000 == 0) && cuts.is_sorted_by(|a, b| a < b));
        for (hash, at) in taken {
            prop_assert_eq!(index::find(&hash, &log.tables), Some(at));
            let after = &records[at.0 as usize..];
            let timestamp_ms = after[0].timestamp_ms;
            prop_assert!(*cuts.last().unwrap() > timestamp_ms + 30_000);
            let mut before_cut = after.iter().take_while(|record| record.entry != Entry::Cut);
            prop_assert!(before_cut.all(|record| record.timestamp_ms / 2_000 == timestamp_ms / 2_000));
        }
    }
}
