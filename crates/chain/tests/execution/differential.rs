//! The fast executor against the reference, on random contracts and traffic full of conflicts.
//!
//! A failure names its seed. `KESTREL_SEEDS=FIRST..END` runs others, or more.

mod history;

use std::ops::Range;
use std::task::Waker;

use kestrel_chain::testing::{self, Log, Traffic, hold_all};
use kestrel_chain::{
    Chain, ChainOptions, Decoded, Event, ExecutorKind, Mode, PendingBlock, Predictor, StateView,
    Step, Tuning, receipts_root, transactions_root,
};
use kestrel_protocol::holds::{HoldEntry, HoldUpdate};
use kestrel_protocol::ledger::LedgerUpdate;
use kestrel_protocol::log::{Entry, Record, SignedTx};
use kestrel_protocol::{Answer, Denial, Position, Question, Reason};
use rand::prelude::*;

pub use history::History;
pub use kestrel_chain::testing::{CONTRACTS, contract};

use crate::harness::assert_same;

pub fn seeds() -> Range<u64> {
    let seeds = std::env::var("KESTREL_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("KESTREL_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Small enough that a short block fills many layers, or else so large that every wave has room.
pub fn tuned(rng: &mut StdRng) -> ExecutorKind {
    let batch_steps = *[1, 3, 16, 64].choose(rng).unwrap();
    ExecutorKind::Tuned(Tuning {
        layer_entries: *[1, 60, 400, 100_000].choose(rng).unwrap(),
        batch_steps,
        steps_ahead: batch_steps * rng.random_range(2..8),
        always_speculates: rng.random_bool(0.7),
        price_of_learning: 0,
    })
}

/// Knows the hold list, and is wrong about this share of it.
struct Guesses<'a> {
    entries: &'a [HoldEntry],
    rng: StdRng,
    wrong: f64,
}

impl Guesses<'_> {
    /// Also says whether the answer is the list's.
    fn guess(&mut self, index: u64, question: &Question) -> Option<(Answer, bool)> {
        let listed = self.entries.get(index as usize).filter(|it| it.question == question.digest());
        let Some(listed) = listed else {
            return matches!(question, Question::Legs { .. }).then_some((Answer::Held, false));
        };
        let wrong = match listed.answer.clone() {
            right if !self.rng.random_bool(self.wrong) => return Some((right, true)),
            Answer::End { end_ms, amendment } => Answer::End { end_ms: end_ms + 2000, amendment },
            Answer::Held => Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen }),
            Answer::Denied(_) => Answer::Held,
            right @ (Answer::Closed
            | Answer::TimedEnd { .. }
            | Answer::Keep(_)
            | Answer::KeepPart(..)
            | Answer::Lost(_)) => {
                return Some((right, true));
            }
        };
        Some((wrong, false))
    }
}

impl Predictor for Guesses<'_> {
    fn predict(&mut self, index: u64, question: &Question) -> Option<Answer> {
        self.guess(index, question).map(|(answer, _)| answer)
    }

    fn on_answer(&mut self, _: u64, _: &Question, _: &Answer) {}
}

/// Builds each block in random strides, with wrong answers, needless rewinds and early hashing.
fn build_erratically(history: &History, rng: &mut StdRng) {
    let mut guesses = Guesses { entries: &history.entries, rng: StdRng::from_rng(rng), wrong: 0.1 };
    for [parent, expected] in history.blocks.array_windows() {
        let mut pending = PendingBlock::on(tuned(rng), parent.clone());
        let (mut first_wrong, mut whims) = (None, 3);
        while !pending.has_ended() || first_wrong.is_some() {
            let steps = Vec::from_iter(history.log.from(pending.end()).iter().take(600));
            pending.run(&steps, *[1, 7, 40, 300].choose(rng).unwrap(), &mut |index, question| {
                let (answer, is_right) = guesses.guess(index, question)?;
                first_wrong = first_wrong.or((!is_right).then_some(index));
                Some(answer)
            });
            if rng.random_ratio(1, 4) {
                pending.hash_state_ahead();
            }
            if let Some(index) = first_wrong.take_if(|_| rng.random()) {
                pending.rewind_to_entry(index);
            } else if first_wrong.is_none() && whims > 0 && rng.random_ratio(1, 8) {
                whims -= 1;
                pending.rewind(Position(rng.random_range(parent.end().0..=pending.end().0)));
            }
        }
        let snapshot = pending.snapshot();
        let mut senders =
            expected.txs.iter().map(|tx| tx.sender).filter(|it| *it != parent.params.operator);
        assert!(senders.all(|sender| snapshot.account(sender) == expected.account(sender)));
        assert_same(&pending.seal(), expected);
    }
}

/// Has a chain hear the log, the hold list and the commits at random times, and guess meanwhile.
fn follow_erratically(history: &History, rng: &mut StdRng) {
    let options = ChainOptions { executor: tuned(rng), ..ChainOptions::default() };
    let mut chain = Chain::with(history.blocks[0].clone(), options);
    if rng.random() {
        chain.wake_when_sealed(Waker::noop().clone());
    }
    let mut guesses =
        Guesses { entries: &history.entries, rng: StdRng::from_rng(rng), wrong: 0.05 };
    while (chain.head().header.number as usize) < history.blocks.len() - 1 {
        let (first, count) = (chain.log_end(), *[0, 3, 80, 700].choose(rng).unwrap());
        let records = history.log.from(first).iter().take(count).map(record).collect();
        chain.on_log(first, Decoded::batch(first, records, Mode::Speculate));
        let (epoch, after) = chain.holds();
        let entries = history.entries[after.len as usize..].iter().take(rng.random_range(0..8));
        let holds = HoldUpdate { epoch, after, entries: entries.cloned().collect() };
        let next = chain.branch().first().filter(|_| rng.random_ratio(1, 4));
        let commits = Vec::from_iter(next.map(|next| next.block.proposal()));
        chain.on_ledger(LedgerUpdate { commits, holds, heartbeat: *chain.ledger() });
        for event in chain.advance_with(&mut guesses).unwrap() {
            if let Event::Proposed(block) = event {
                assert_same(&block, &history.blocks[block.header.number as usize]);
            }
        }
    }
}

pub fn record(step: &Step) -> Record {
    let entry = step.tx().map_or(Entry::Cut, |tx| {
        let (hash, sender, raw, (key, origin)) =
            (tx.hash, tx.sender, tx.raw.clone(), <_>::default());
        Entry::Transaction(SignedTx { hash, sender, key, raw, origin })
    });
    Record { timestamp_ms: step.timestamp_ms(), entry }
}

/// Panics unless the fast executor makes the reference's blocks.
pub fn compare(seed: u64, history: &History) {
    println!("seed {seed}");
    let rng = &mut StdRng::seed_from_u64(seed);
    build_erratically(history, rng);
    follow_erratically(history, rng);
}

#[test]
fn the_fast_executor_makes_the_reference_executors_blocks() {
    let (mut txs, mut reverted, mut legs, mut refusals) = (0, 0, 0, 0);
    for seed in seeds() {
        // A long chain takes `BLOCKHASH` to its limit.
        let (cuts, per_cut) = if seed % 12 == 0 { (270, 8) } else { (12, 250) };
        let history = History::new(seed, cuts, per_cut);
        compare(seed, &history);
        for block in &history.blocks {
            txs += block.txs.len();
            reverted += block.receipts.iter().filter(|receipt| !receipt.success).count();
            (legs, refusals) = (legs + block.legs.len(), refusals + block.refusals.len());
        }
    }
    println!(
        "{txs} included, {reverted} of them reverted and {legs} with legs; {refusals} refused"
    );
    assert!([reverted, legs, refusals].iter().all(|count| (txs / 100..txs).contains(count)));
}

#[test]
fn it_does_so_too_when_many_records_share_a_timestamp() {
    seeds().for_each(|seed| compare(seed, &History::in_batches(seed + 1_000, 8, 250, 25)));
}

#[test]
fn a_deployment_that_is_taken_back_after_hashing_leaves_nothing_in_the_states_image() {
    let (wallet, mut log) = (testing::Wallet::new(0), Log::default());
    let (_, genesis) = testing::genesis(testing::params(), &[wallet.address]);
    // It deploys the byte 0x2a.
    let input = alloy_primitives::hex!("602a5f5360015ff3").to_vec();
    log.append(wallet.withdraw(0, Default::default(), Default::default(), "bank", 1));
    log.append(wallet.sign(testing::unsigned(1, alloy_primitives::TxKind::Create, 0, input)));
    log.cut(2_000);
    let hold = |_, question: &Question| Some(hold_all(&genesis.params, question));
    let deny = |index, question: &Question| match question {
        Question::Legs { .. } => {
            Some(Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen }))
        }
        _ => hold(index, question),
    };
    let (mut pending, steps) = (PendingBlock::new(genesis.clone()), Vec::from_iter(&log.steps));
    pending.run(&steps, steps.len(), &mut { hold });
    assert_eq!(pending.txs().len(), 2);
    pending.hash_state_ahead();
    pending.rewind(genesis.end());
    pending.run(&steps, steps.len(), &mut { deny });

    let image = |block: &kestrel_chain::Block| {
        let mut bytes = Vec::new();
        block.state.write_image(&mut bytes).map(|()| bytes).unwrap()
    };
    let expected = testing::serial_child(&genesis, &log.steps, &mut { deny });
    assert!(expected.txs.is_empty() && image(&pending.seal()) == image(&expected));
}

#[test]
fn a_large_block_has_the_same_roots_however_much_was_hashed_before_a_rewind() {
    let (mut traffic, mut log) = (Traffic::among(3_000), Log::default());
    let (_, genesis) = testing::genesis(testing::params(), &traffic.addresses);
    (0..14_000).for_each(|_| drop(log.append(traffic.next_tx())));
    log.cut(2_000);
    let right = |_, question: &Question| Some(hold_all(&genesis.params, question));
    let mut pending = PendingBlock::new(genesis.clone());
    for (count, is_wrong) in [(7_000, false), (5_000, true), (5_000, false), (3_000, false)] {
        let (from, steps) = (pending.end(), Vec::from_iter(log.from(pending.end())));
        let denied = Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen });
        pending.run(&steps, count, &mut |index, question| match is_wrong && index % 100 == 0 {
            true => Some(denied.clone()),
            false => right(index, question),
        });
        pending.hash_lists_ahead();
        pending.hash_state_ahead();
        if is_wrong {
            pending.rewind(from);
        }
    }
    let block = pending.seal();
    assert_same(&block, &testing::serial_child(&genesis, &log.steps, &mut { right }));
    let (header, receipts) = (&block.header, receipts_root(&block.txs, &block.receipts));
    assert_eq!(
        (block.txs.len(), header.transactions_root),
        (14_000, transactions_root(&block.txs))
    );
    assert_eq!((header.receipts_root, header.logs_bloom), receipts);
}
