use std::{
    hash::{BuildHasher, RandomState},
    ops::Range,
};

use kestrel_net::CallError;
use kestrel_protocol::{
    BlockHash, NodeTag, Proof, Role,
    batch::PackedTxs,
    log::{
        Appended::{At, Busy},
        ControlRecord, FenceMark, MAX_FORGED, REMEMBERED_MS, Repeats, SignedTx,
    },
};
use proptest::{
    prelude::*,
    test_runner::{RngSeed, TestRunner},
};

use super::*;
use crate::fixtures::{InMemory, RPC, no_repeats_from, order, params, tx};

#[test]
fn every_copy_is_taken_and_names_the_node_that_really_appended_it() {
    let mut log = InMemory::before_the_first_cut(params());
    let disguised = SignedTx { origin: NodeTag::of("another node"), ..tx(1, 9) };
    assert_eq!(
        log.append(10, vec![tx(1, 9), disguised], 0),
        At(Position(0), Repeats { searched_from: Position(0), found: vec![1] })
    );
    assert_eq!(log.log.end(), Position(2));
    assert!(log.records(0).iter().all(|record| record.entry == Entry::Transaction(tx(1, 9))));
}

/// Whether the log takes an append that carries `heard`. The log's clock stands still.
fn takes(log: &mut InMemory, heard: FenceMark) -> bool {
    let (append, end) = (Append::new(PackedTxs::pack(&[tx(1, 9)]), Position(0)), log.log.end());
    let answer = log.apply(1, Command::append(RPC, Append { heard, ..append }).unwrap());
    assert_eq!(answer.is_some(), log.log.end() > end);
    answer.is_some()
}

fn mark(log: &mut InMemory, recovery: u64) -> FenceMark {
    log.apply(1, Command::V2(Request::Mark { recovery }));
    log.log.fence.mark
}

#[test]
fn a_barrier_voids_the_appends_of_earlier_marks_for_good_and_a_mark_alone_voids_none() {
    let mut log = InMemory::before_the_first_cut(params());
    let marks = [FenceMark::default(), mark(&mut log, 0), mark(&mut log, 0), mark(&mut log, 0)];
    assert_eq!(marks.map(|heard| takes(&mut log, heard)), [true; 4]);
    // Barriers can overtake one another.
    for barrier in [marks[2], marks[1]] {
        log.apply(1, Command::V2(Request::Barrier(barrier)));
        log.restart();
        assert_eq!(marks.map(|heard| takes(&mut log, heard)), [false, false, true, true]);
    }
}

#[test]
fn a_mark_that_a_recovery_lost_never_passes_a_later_barrier() {
    let [mut lost, mut log] = [(); 2].map(|()| InMemory::before_the_first_cut(params()));
    let [.., heard] = [(); 3].map(|()| mark(&mut lost, 0));
    for _ in 0..5 {
        let barrier = mark(&mut log, 7);
        log.apply(1, Command::V2(Request::Barrier(barrier)));
        assert!(!takes(&mut log, heard) && takes(&mut log, barrier));
    }
}

#[test]
fn an_append_that_release_0_3_wrote_still_keeps_its_deadline() {
    // The variants V2 and Append, the origin, `by_ms`, `settled`, `id`, `since_ms` and the batch.
    let txs = PackedTxs::pack(&[tx(1, 9)]).compressed().unwrap();
    let entry = encode(&(4u8, 0u8, NodeTag::of(RPC), 9u64, Position(0), 5u32, 3u64, txs));
    let mut log = InMemory::before_the_first_cut(params());
    assert_eq!(log.apply(9, decode(&entry)), Some(At(Position(0), no_repeats_from(Position(0)))));
    assert_eq!(log.apply(10, decode(&entry)), None);
    assert_eq!(log.records(0), [Record { timestamp_ms: 9, entry: Entry::Transaction(tx(1, 9)) }]);
    let stored = history::find(&log.tables, Position(0)).first().unwrap().decode();
    assert!(matches!(stored, Batch::Transactions { id: 5, .. }));
}

#[test]
fn an_append_learns_its_repeats_from_any_node_and_through_a_restart() {
    for restarts in [false, true] {
        let mut log = InMemory::new(params());
        let mut repeats = |now_ms, (node, id), ids: &[u64], unread_from| {
            if restarts {
                log.restart();
            }
            let txs = PackedTxs::pack(&Vec::from_iter(ids.iter().map(|id| tx(*id, 110))));
            let unread_from = Position(unread_from);
            let append = Append { id, unread_from, ..Append::new(txs, Position(0)) };
            let command = Command::append(node, append).unwrap();
            let Some(At(_, repeats)) = log.apply(now_ms, command) else { panic!("it has room") };
            (repeats.searched_from.0, repeats.found)
        };
        assert_eq!(repeats(1_900, ("rpc-1", 7), &[1, 2, 1], 0), (1, vec![2]));
        assert_eq!(repeats(1_950, ("rpc-1", 8), &[3, 2], 0), (1, vec![1]));
        assert_eq!(repeats(2_100, ("rpc-2", 7), &[1, 4], 0), (1, vec![0]));
        // These are the first two calls again.
        assert_eq!(repeats(2_200, ("rpc-1", 7), &[1, 2, 1], 0), (1, vec![2]));
        assert_eq!(repeats(6_900, ("rpc-1", 8), &[3, 2], 0), (1, vec![1]));
        // This node has read the first copy, at position 8, and the log does not look there.
        assert_eq!(repeats(6_950, ("rpc-2", 8), &[4], 13), (13, vec![]));
        assert_eq!(repeats(3_000 + REMEMBERED_MS, ("rpc-2", 9), &[1, 2], 0), (13, vec![1]));
    }
}

fn append(txs: PackedTxs) -> Result<Command, CallError> {
    Command::append(RPC, Append::new(txs, Position(0)))
}

#[test]
fn an_append_that_would_cost_more_than_it_says_is_refused() {
    let honest = PackedTxs::pack(&[tx(1, 900)]);
    for (count, raw_bytes) in [(0, 900), (4_097, 900), (1, 9), (1, u32::MAX)] {
        let call = append(PackedTxs { count, raw_bytes, ..honest.clone() });
        assert!(matches!(call, Err(CallError::Invalid(_))), "{count} of {raw_bytes}");
    }
}

#[test]
fn a_malformed_append_takes_its_positions_and_leaves_its_neighbours_whole() {
    let mut log = InMemory::before_the_first_cut(params());
    let malformed = PackedTxs { count: 3, raw_bytes: 300, bytes: vec![0xff; 200].into() };
    log.append(1, vec![tx(1, 9)], 0);
    log.apply(1, append(malformed).unwrap());
    assert_eq!(log.append(1, vec![tx(2, 9)], 0), At(Position(4), no_repeats_from(Position(0))));
    let (hash, sender, key, raw) = Default::default();
    let void = SignedTx { hash, sender, key, raw, origin: NodeTag::of(RPC) };
    let expected = [tx(1, 9), void.clone(), void.clone(), void, tx(2, 9)].map(Entry::Transaction);
    assert!(log.records(0).into_iter().map(|record| record.entry).eq(expected));
}

#[test]
fn an_idle_log_cuts_at_every_grid_point() {
    let mut log = InMemory::new(params());
    log.apply(10_500, Command::TICK);
    for _ in 0..100 {
        log.apply(log.log.next_cut_ms(), Command::TICK);
        log.restart();
    }
    assert_eq!(log.cuts(), (10_000..=210_000).step_by(2_000).collect::<Vec<_>>());
}

#[test]
fn a_due_cut_comes_before_the_entry_that_brought_the_time() {
    let mut log = InMemory::before_the_first_cut(params());
    log.append(1_999, vec![tx(1, 9)], 0);
    assert_eq!(log.append(2_000, vec![tx(2, 9)], 0), At(Position(2), no_repeats_from(Position(2))));
    assert_eq!(log.records(1)[0], Record { timestamp_ms: 2_000, entry: Entry::Cut });
}

#[test]
fn a_stall_ends_in_one_cut_at_the_latest_grid_point() {
    let mut log = InMemory::new(params());
    log.append(100, vec![tx(1, 9)], 0);
    log.apply(3_600_700, Command::TICK);
    assert_eq!((log.cuts(), log.log.next_cut_ms()), (vec![0, 3_600_000], 3_602_000));
}

#[test]
fn a_backlog_of_control_records_is_followed_by_a_cut_and_ends_when_the_head_passes_it() {
    let mut params = params();
    params.limits.backlog_records = 10;
    let mut log = InMemory::before_the_first_cut(params);
    (0..50).for_each(|_| log.publish(1, order()));
    assert_eq!((log.append(2, vec![tx(1, 9)], 0), log.log.end()), (Busy, Position(50)));
    log.apply(log.log.next_cut_ms(), Command::TICK);
    assert_eq!(log.records(50)[0].entry, Entry::Cut);
    assert_eq!(
        log.append(2_001, vec![tx(1, 9)], 50),
        At(Position(51), no_repeats_from(Position(51)))
    );
}

#[test]
fn an_amended_limit_on_the_backlog_holds_at_once_and_through_a_restart() {
    let mut log = InMemory::before_the_first_cut(params());
    (0..50).for_each(|_| log.publish(1, order()));
    for backlog_records in [10, 100] {
        let terms = LogTerms { backlog_records, ..params().log_terms() };
        log.apply(2, Command::V2(Request::SetTerms(terms.into())));
        for _ in 0..2 {
            assert_eq!(log.append(2, vec![tx(1, 9)], 0) == Busy, backlog_records == 10);
            log.restart();
        }
    }
}

#[test]
fn large_transactions_fill_only_a_part_of_the_backlog_and_ordinary_ones_then_go_on() {
    let mut log = InMemory::before_the_first_cut(params());
    let mut is_taken = |raw_bytes, settled| {
        // The log goes by what a batch states.
        let txs = PackedTxs { count: 64, raw_bytes, bytes: Default::default() };
        let call = Append::new(txs, Position(settled));
        log.apply(1, Command::append(RPC, call).unwrap()) != Some(Busy)
    };
    assert_eq!((0..).take_while(|_| is_taken(8 << 20, 0)).count(), 129);
    assert!(is_taken(64 * 200, 0) && !is_taken(64 * 300, 0) && is_taken(8 << 20, 128));
}

#[test]
fn large_transactions_leave_room_in_a_small_backlog_too() {
    let mut params = params();
    params.limits.backlog_bytes = 64 << 20;
    let mut log = InMemory::before_the_first_cut(params);
    log.log.activate(KnownVersion::NEWEST, &mut log.tables);
    let mut is_taken = |raw_bytes| {
        let txs = PackedTxs { count: 64, raw_bytes, bytes: Default::default() };
        log.apply(1, Command::append(RPC, Append::new(txs, Position(0))).unwrap()) != Some(Busy)
    };
    while is_taken(1 << 20) {}
    assert!(is_taken(64 * 200));
}

#[test]
fn a_stored_batch_ends_as_its_command_does_so_its_bytes_are_written_once() {
    let mut log = InMemory::before_the_first_cut(params());
    let txs = PackedTxs::pack(&[tx(1, 110)]);
    let command = append(txs.clone()).unwrap();
    assert!(encode(&command).ends_with(&txs.bytes));
    log.apply(1, command);
    assert!(history::find(&log.tables, Position(0)).first().unwrap().row.ends_with(&txs.bytes));
}

#[test]
fn the_log_compresses_an_append_and_takes_no_frame_from_its_caller() {
    let txs = PackedTxs::pack(&[SignedTx { raw: vec![0; 9_000].into(), ..tx(1, 9) }]);
    assert!(encode(&append(txs.clone()).unwrap()).len() < 300);
    assert!(matches!(append(txs.compressed().unwrap()), Err(CallError::Invalid(_))));
}

#[test]
fn each_role_publishes_only_its_own_kinds_of_record() {
    let proof = ControlRecord::Proof { block: BlockHash::ZERO, proof: Proof(Default::default()) };
    let forged = |count| ControlRecord::Forged(vec![Position(0); count]);
    let records = [order(), proof, forged(MAX_FORGED), ControlRecord::Retired];
    let may = |name, role| {
        records.clone().map(|record| Command::publish(name, role, vec![record]).is_ok())
    };
    assert_eq!(may("prover-1", Role::Prover), [true, true, false, false]);
    assert_eq!(may("prover-2", Role::Prover), [false, true, false, false]);
    assert_eq!(may("verifier-1", Role::Verifier), [false, false, true, false]);
    assert_eq!(may("prover-1", Role::Builder), [false; 4]);
    let (block, job, prover) = (BlockHash::ZERO, BlockHash::ZERO, "prover-1".into());
    let with = vec![ControlRecord::OrderWith { block, job, prover }];
    assert!(Command::publish("prover-1", Role::Prover, with.clone()).is_ok());
    assert!(Command::publish("prover-2", Role::Prover, with).is_err());
    let too_long = Command::publish("verifier-1", Role::Verifier, vec![forged(MAX_FORGED + 1)]);
    assert!(matches!(too_long, Err(CallError::Invalid(_))));
}

#[test]
fn a_batch_is_bounded() {
    let mut log = InMemory::before_the_first_cut(params());
    // These compress to almost nothing, and a follower has to unpack them.
    let zeros = |id| SignedTx { raw: vec![0; 1_000].into(), ..tx(id, 0) };
    for _ in 0..50 {
        log.append(1, (0..100).map(zeros).collect(), 0);
    }
    let batch = log.log.read(Position(17), &log.tables);
    assert_eq!((batch.first, batch.end), (Position(0), Position(5_000)));
    assert!((900..1_200).contains(&batch.records.len()));
}

#[derive(Clone, Debug)]
enum Step {
    /// Transaction ids, and a `settled` that may be stale or past the end.
    Append(Vec<u64>, u64),
    Control,
    Tick,
    Restart,
}

fn steps() -> impl Strategy<Value = Vec<(u64, Step)>> {
    let append = (prop::collection::vec(0..150u64, 1..12), 0..120u64);
    let step = prop_oneof![
        6 => append.prop_map(|(ids, settled)| Step::Append(ids, settled)),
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

#[test]
fn any_history_keeps_the_invariants() {
    try_histories(1, ProptestConfig::default().cases);
}

/// Each run draws another seed, unless `PROPTEST_RNG_SEED` gives one.
#[test]
fn any_history_of_a_new_seed_keeps_the_invariants() {
    let seed = match ProptestConfig::default().rng_seed {
        RngSeed::Fixed(seed) => seed,
        RngSeed::Random => RandomState::new().hash_one(()),
    };
    println!("PROPTEST_RNG_SEED={seed} repeats this run.");
    try_histories(seed, 16);
}

fn try_histories(seed: u64, cases: u32) {
    let rng_seed = RngSeed::Fixed(seed);
    let config =
        ProptestConfig { rng_seed, cases, failure_persistence: None, ..Default::default() };
    let check = |(steps, from)| check_history(steps, from);
    TestRunner::new(config).run(&(steps(), 0..100u64), check).unwrap();
}

fn check_history(steps: Vec<(u64, Step)>, from: u64) -> Result<(), TestCaseError> {
    let mut params = params();
    (params.limits.backlog_records, params.limits.backlog_bytes) = (20, 600_000);
    let mut log = InMemory::new(params);
    let (mut now_ms, mut head, mut appends) = (0, 0, Vec::new());
    for (wait_ms, step) in steps {
        now_ms += wait_ms;
        match step {
            Step::Append(ids, settled) => {
                let txs: Vec<_> = ids.iter().map(|&id| tx(id, id as usize * 500)).collect();
                let answer = log.append(now_ms, txs.clone(), settled);
                let records = log.records(0);
                let end = if let At(first, _) = answer { first.0 } else { log.log.end().0 };
                head = settled.min(end).max(head);
                let split = appends.iter().find(|append: &&Range<u64>| append.contains(&head));
                let unsettled =
                    &records[split.map_or(head, |append| append.start) as usize..end as usize];
                prop_assert_eq!(answer == Busy, end - head >= 20 || tx_bytes(unsettled) >= 600_000);
                if answer != Busy {
                    appends.push(end..end + txs.len() as u64);
                    let record =
                        |tx| Record { timestamp_ms: now_ms, entry: Entry::Transaction(tx) };
                    prop_assert_eq!(
                        &records[end as usize..],
                        Vec::from_iter(txs.into_iter().map(record))
                    );
                }
            }
            Step::Control => log.publish(now_ms, order()),
            Step::Tick => drop(log.apply(now_ms, Command::TICK)),
            Step::Restart => log.restart(),
        }
    }

    let records = log.records(0);
    prop_assert_eq!(records.len() as u64, log.log.end().0);
    prop_assert_eq!(&log.records(from)[..], records.get(from as usize..).unwrap_or_default());
    prop_assert!(records.is_sorted_by_key(|record| record.timestamp_ms));
    prop_assert!(log.cuts().is_sorted_by(|a, b| a < b));
    let mut last_cut_ms = None;
    for Record { timestamp_ms, entry } in records {
        if entry == Entry::Cut {
            last_cut_ms = Some(timestamp_ms);
        }
        prop_assert_eq!(last_cut_ms, Some(timestamp_ms - timestamp_ms % 2_000));
    }
    Ok(())
}
