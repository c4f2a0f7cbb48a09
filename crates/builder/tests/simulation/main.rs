//! The real log, ledger, builders, provers, verifiers and a wallet's view of the chain, in one
//! process, driven from a seed.
//!
//! Each Raft group is one linearizable machine here, which can be away, reload itself from its
//! tables and have its clock go wrong. Replication has its own model and tests.
//!
//! `KESTREL_SEEDS=0..10000 cargo test -p kestrel-builder --test simulation seeds` runs a range.

mod amendments;
mod business;
mod clients;
mod coalition;
mod deadlines;
mod faults;
mod hostile_banks;
mod lies;
mod nodes;
mod payouts;
mod promises;
mod restoring;
mod rogue;
mod scenarios;
mod stores;
mod world;

use std::panic::catch_unwind;

use rayon::prelude::*;

use promises::Count;
use strum::{EnumCount, VariantArray};
use world::{Shape, World};

const QUICK_SEEDS: &str = "0..60";

fn run(seed: u64) -> World {
    run_shape(seed, Shape::drawn(seed))
}

/// Runs load under random faults, heals everything, and waits for every outcome.
fn run_shape(seed: u64, shape: Shape) -> World {
    let mut world = World::new(seed, shape);
    world.is_chaotic = true;
    world.run_with_load(30_000);
    world.heal();
    world.drain();
    world
}

/// The result of each seed, and whether the caller chose them.
fn run_seeds<T: Send + 'static>(run: fn(u64) -> T) -> (Vec<T>, bool) {
    run_seeds_or(QUICK_SEEDS, run)
}

fn run_seeds_or<T: Send + 'static>(usual: &str, run: fn(u64) -> T) -> (Vec<T>, bool) {
    let chosen = std::env::var("KESTREL_SEEDS");
    let (is_chosen, seeds) = (chosen.is_ok(), chosen.unwrap_or(usual.into()));
    let (first, end) = seeds.split_once("..").expect("KESTREL_SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    // Execution has rayon's global pool to itself.
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let runs: Vec<_> = pool.install(|| {
        let run_alone = |seed| {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn(move || run(seed)).unwrap().join()
        };
        seeds.into_par_iter().map(|seed| run_alone(seed).map_err(|_| seed)).collect()
    });
    let failed: Vec<_> = runs.iter().filter_map(|run| run.as_ref().err()).collect();
    assert!(failed.is_empty(), "failing seeds: {failed:?}");
    (runs.into_iter().flatten().collect(), is_chosen)
}

#[test]
fn seeds_keep_every_promise_and_finish_once_faults_stop() {
    let (runs, is_chosen) = run_seeds(|seed| run(seed).promises.counts());
    let total: promises::Counts = runs.into_iter().sum();
    println!("{total:?}");
    let is_covered = total.0.values().filter(|count| **count > 0).count() == Count::COUNT;
    assert!(is_covered || is_chosen, "some kind of event never happened");
}

/// These have more verifiers to run, so only every fourth seed is played.
#[test]
fn seeds_keep_every_promise_while_participants_with_mandates_come_and_go() {
    let (runs, is_chosen) = run_seeds(|seed| {
        let shape = Shape { participants: 4 + seed as usize / 4 % 4, ..Shape::drawn(seed) };
        seed.is_multiple_of(4).then(|| run_shape(seed, shape).promises.stood_in)
    });
    let stood_in: usize = runs.into_iter().flatten().sum();
    println!("{stood_in} blocks committed without some participant");
    assert!(stood_in > 0 || is_chosen, "no mandate was ever used");
}

/// Only every third seed is played.
#[test]
fn seeds_keep_every_promise_and_every_statement_while_a_clearing_house_does_its_business() {
    let (runs, is_chosen) = run_seeds(|seed| seed.is_multiple_of(3).then(|| business::run(seed)));
    let seen = std::collections::BTreeSet::from_iter(runs.into_iter().flatten().flatten());
    let missing = Vec::from_iter(business::KINDS.into_iter().filter(|kind| !seen.contains(kind)));
    assert!(missing.is_empty() || is_chosen, "no party was ever told {missing:?}");
}

/// Only every fourth seed is played.
#[test]
fn seeds_keep_every_promise_while_the_operator_amends_the_rules() {
    let (runs, is_chosen) = run_seeds(|seed| seed.is_multiple_of(4).then(|| amendments::run(seed)));
    let seen = std::collections::BTreeSet::from_iter(runs.into_iter().flatten().flatten());
    assert!(amendments::REASONS.iter().all(|it| seen.contains(it)) || is_chosen, "only {seen:?}");
}

#[test]
fn seeds_make_nothing_final_past_its_deadline_and_pay_again_once_faults_stop() {
    let (runs, is_chosen) = run_seeds_or("0..30", deadlines::run);
    let (longer, _) = run_seeds_or("0..4", deadlines::run_past_the_hold_time);
    let seen = std::collections::BTreeSet::from_iter(runs.into_iter().chain(longer).flatten());
    assert!(seen.iter().eq(deadlines::Seen::VARIANTS) || is_chosen, "only {seen:?}");
}

#[test]
fn seeds_pay_nothing_that_had_failed_whichever_records_and_proofs_a_restore_lacks() {
    let (runs, is_chosen) = run_seeds_or("0..12", deadlines::run_with_lost_evidence);
    assert!(runs.contains(&(true, true)) || is_chosen, "only {runs:?}");
}

#[test]
fn seeds_with_no_deadlines_pay_nothing_that_had_failed_whatever_a_restore_lacks() {
    let (runs, is_chosen) = run_seeds_or("0..12", deadlines::run_with_lost_evidence_and_no_limit);
    assert!(runs.contains(&(true, true)) || is_chosen, "only {runs:?}");
}

#[test]
fn seeds_keep_every_promise_and_predict_rightly_while_banks_aim_their_edits_at_legs() {
    let (runs, is_chosen) = run_seeds_or("0..48", |seed| {
        let promises = hostile_banks::run(seed).promises;
        let legs = promises.count(Count::Legs) + promises.count(Count::Denials);
        (promises.notices, legs)
    });
    let mut excused = std::collections::BTreeMap::<_, usize>::new();
    for (excuse, count) in runs.iter().flat_map(|(it, _)| &it.excused) {
        *excused.entry(*excuse).or_default() += count;
    }
    let sum = |of: fn(&(promises::Notices, usize)) -> usize| runs.iter().map(of).sum::<usize>();
    let (legs, waited, again) =
        (sum(|it| it.1), sum(|it| it.0.waited), sum(|it| it.0.second_looks));
    println!("{legs} legs, {waited} notices, {again} second looks, and wrong for {excused:?}");
    let is_covered = again > 0 && hostile_banks::EXCUSES.iter().all(|it| excused.contains_key(it));
    assert!(is_covered || is_chosen, "some cause of a wrong prediction never arose");
}

#[test]
fn seeds_keep_every_promise_when_a_deadline_is_missed_while_notices_wait() {
    let (runs, is_chosen) = run_seeds_or("0..16", hostile_banks::run_with_misses);
    assert!(runs.iter().sum::<usize>() > 0 || is_chosen, "no miss came while a notice waited");
}

/// Only every second seed is played.
#[test]
fn seeds_finish_with_every_parameter_at_either_end_of_its_range() {
    run_seeds(|seed| seed.is_multiple_of(2).then(|| amendments::run_at_extremes(seed)));
}

/// Each of these once failed. A seed tells another story whenever a node sends one message more.
#[test]
fn seeds_that_once_failed_finish() {
    for seed in [124, 295, 474, 477, 2269, 6889] {
        assert_eq!(run(seed).promises.open(), 0);
    }
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| catch_unwind(|| run(seed).trace.finalize()).unwrap();
    assert_eq!(trace(7), trace(7));
    assert_ne!(trace(7), trace(8));
}
