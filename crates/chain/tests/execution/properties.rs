//! What holds for any log. A failure names its seed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{ReceiptEnvelope, ReceiptWithBloom};
use alloy_primitives::U256;
use kestrel_chain::testing::{serial_child, without_cross_block_state};
use kestrel_chain::{Block, PendingBlock, StateView, Step, Stop, Tx};
use kestrel_protocol::genesis::TOTAL_SUPPLY;
use kestrel_protocol::{Answer, Denial, LegKind, Position, Question, Reason, gateway};
use rand::Rng;

use crate::harness::{Harness, WALLETS, assert_same, denials};
use crate::traffic::Traffic;

const SEEDS: u64 = 40;

/// Plays each seed to its end, and shows `check` each block before it commits. Odd seeds have
/// blocks that fill up, and every third has price floors. Returns each seed's log and blocks.
fn for_each_block(
    mut check: impl FnMut(&Harness, &mut Traffic, &Block),
) -> Vec<(Harness, Vec<Arc<Block>>)> {
    let play = |seed| {
        println!("seed {seed}");
        let mut chain = Harness::with(|params| {
            params.limits.tx_legs = 2;
            if seed % 3 == 0 {
                params.limits.sender_open = 2;
            }
            if seed % 2 == 1 {
                (params.limits.tx_gas, params.limits.block_gas) = (1_000_000, 1_150_000);
            }
        });
        let mut traffic = Traffic::new(seed, &mut chain);
        let mut blocks = Vec::new();
        for round in 0..40 {
            if round < 30 {
                traffic.play(&mut chain, if seed % 2 == 1 { 4 } else { 12 });
            } else {
                chain.log.cut(chain.params.carry_ms);
                chain.log.outwait_queue(&chain.params);
            }
            while let pending = chain.build()
                && pending.has_ended()
            {
                let block = pending.seal();
                check(&chain, &mut traffic, &block);
                blocks.push(chain.commit(block));
            }
        }
        (chain, blocks)
    };
    (0..SEEDS).map(play).collect()
}

#[test]
fn a_block_with_drops_equals_a_fresh_execution_of_what_it_includes() {
    let mut drops = 0;
    for_each_block(|chain, _, block| {
        drops += denials(block);
        let manifest = block.manifest.v2().unwrap();
        // A cut after each lets a heavy one run before the next arrives.
        let (end_ms, interval_ms) = (manifest.end_ms, chain.params.block_interval_ms);
        let cut = |index: u64| Step::Cut { timestamp_ms: (index + 1) * interval_ms };
        let steps = (0..).zip(&block.txs).flat_map(|(index, tx)| {
            let (position, timestamp_ms) =
                (Position(block.start.0 + 2 * index), index * interval_ms);
            [Step::Tx(Tx { position, timestamp_ms, ..(**tx).clone() }.into()), cut(index)]
        });
        let steps = steps.chain([cut(block.txs.len() as u64)]);
        let parent = without_cross_block_state(&chain.head);
        let fresh =
            serial_child(&parent, &Vec::from_iter(steps), &mut |_, question| match question {
                Question::Open { .. } => Some(Answer::End { end_ms, amendment: None }),
                Question::Legs { .. } => Some(Answer::Held),
                Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => {
                    Some(Answer::Closed)
                }
            });
        assert_eq!(fresh.refusals, []);
        assert_eq!(fresh.header.state_root, block.header.state_root);
        assert_eq!(fresh.header.transactions_root, block.header.transactions_root);
        assert_eq!(fresh.header.receipts_root, block.header.receipts_root);
    });
    assert!(drops > 200, "only {drops} drops were tried");
}

/// Runs with answers that are often wrong, and returns the index of the first that was.
fn run_on_guesses(chain: &Harness, pending: &mut PendingBlock, rng: &mut impl Rng) -> Option<u64> {
    let mut first_wrong = None;
    chain.run(pending, usize::MAX, |index, question| {
        let right = chain.answer(question);
        if rng.random_bool(0.7) {
            return Some(right);
        }
        first_wrong.get_or_insert(index);
        Some(match right {
            Answer::End { end_ms, amendment } => Answer::End { end_ms: end_ms + 4000, amendment },
            Answer::Held => Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen }),
            Answer::Denied(_) => Answer::Held,
            Answer::Closed
            | Answer::TimedEnd { .. }
            | Answer::Keep(_)
            | Answer::KeepPart(..)
            | Answer::Lost(_) => right,
        })
    });
    first_wrong
}

#[test]
fn a_rewound_pending_block_equals_one_that_never_went_further() {
    for_each_block(|chain, Traffic { rng, .. }, block| {
        let mut pending = chain.pending();
        for _ in 0..3 {
            if let Some(index) = run_on_guesses(chain, &mut pending, rng) {
                pending.rewind_to_entry(index);
                let mut straight = chain.pending();
                chain.run(&mut straight, usize::MAX, |at, it| {
                    (at < index).then(|| chain.answer(it))
                });
                assert_same_so_far(&pending, &straight);
            }
            // What waits for an answer must go with the rewind too.
            chain.run(&mut pending, usize::MAX, |_, it| {
                rng.random_bool(0.7).then(|| chain.answer(it))
            });
            let to = rng.random_range(block.start.0..=pending.end().0);
            pending.rewind(Position(to));
            // A full block closes with no further step.
            chain.run(&mut pending, 0, |_, it| Some(chain.answer(it)));
            let mut straight = chain.pending();
            chain.run(&mut straight, (to - block.start.0) as usize, |_, it| Some(chain.answer(it)));
            assert_same_so_far(&pending, &straight);
        }
        chain.fill(&mut pending);
        assert_same(&pending.seal(), block);
    });
}

#[track_caller]
fn assert_same_so_far(a: &PendingBlock, b: &PendingBlock) {
    assert_eq!((a.end(), a.entries(), a.refusals()), (b.end(), b.entries(), b.refusals()));
    assert_eq!((a.txs(), a.legs(), a.is_full()), (b.txs(), b.legs(), b.is_full()));
    assert!(a.queued().eq(b.queued()));
    assert!(WALLETS.iter().all(|wallet| a.account(wallet.address) == b.account(wallet.address)));
}

#[test]
fn any_split_of_the_log_any_pause_and_any_wait_for_an_answer_give_the_same_block() {
    for_each_block(|chain, Traffic { rng, .. }, block| {
        let (mut pending, mut stop) = (chain.pending(), Stop::OutOfSteps);
        while stop != Stop::Ended {
            let steps =
                Vec::from_iter(chain.log.from(pending.end()).iter().take(rng.random_range(0..6)));
            let most = rng.random_range(0..6);
            let work = rng.random_range(1..50_000);
            stop = pending.run_for(work, &steps, most, &mut |_, it| {
                rng.random_bool(0.4).then(|| chain.answer(it))
            });
        }
        assert_same(&pending.seal(), block);
    });
}

#[test]
fn a_corrected_denial_equals_one_that_was_predicted_rightly() {
    for_each_block(|chain, _, block| {
        let mut pending = chain.pending();
        chain.run(&mut pending, usize::MAX, |_, question| match chain.answer(question) {
            Answer::Denied(_) => {
                Some(Answer::Denied(Denial { leg: 0, reason: Reason::BankFrozen }))
            }
            right => Some(right),
        });
        for &(index, denial) in &block.manifest.v2().unwrap().denials {
            pending.correct_denial(index, denial);
        }
        assert_same(&pending.seal(), block);
    });
}

#[test]
fn every_hash_has_an_outcome_and_none_runs_after_a_refusal() {
    let mut reasons = BTreeSet::new();
    for (chain, blocks) in for_each_block(|_, _, _| {}) {
        let included = Vec::from_iter(blocks.iter().flat_map(|block| &block.txs));
        let mut outcomes = BTreeMap::from_iter(included.iter().map(|tx| (tx.hash, tx.position)));
        assert_eq!(outcomes.len(), included.len());
        for refusal in blocks.iter().flat_map(|block| &block.refusals) {
            reasons.insert(refusal.reason);
            // Only a copy that could not run in any case is refused after the first outcome.
            let first = *outcomes.entry(refusal.tx.hash).or_insert(refusal.tx.position);
            let is_hopeless = [Reason::NonceUsed, Reason::PriceFloor].contains(&refusal.reason);
            assert!(first == refusal.tx.position || (first < refusal.tx.position && is_hopeless));
        }
        let mut firsts = BTreeMap::new();
        for tx in chain.log.steps.iter().filter_map(Step::tx) {
            firsts.entry(tx.hash).or_insert(tx.position);
        }
        assert_eq!(outcomes, firsts, "each hash's first copy has its first outcome");
    }
    use Reason::*;
    let expected = [
        AllocationRevoked,
        EarlierTransactionRefused,
        NonceGap,
        NonceUsed,
        InsufficientFunds,
        TooManyLegs,
        CashBurnt,
        PriceFloor,
    ];
    assert_eq!(reasons, expected.into());
}

#[test]
fn cash_is_conserved_and_the_gateway_moves_only_by_legs() {
    for_each_block(|chain, traffic, block| {
        let total: U256 =
            traffic.payees().into_iter().map(|address| block.account(address).balance).sum();
        let unpaid = U256::from(block.manifest.v2().unwrap().unpaid_fees);
        assert_eq!(total + unpaid, U256::from(TOTAL_SUPPLY));

        let mut reserve = chain.head.account(gateway::ADDRESS).balance;
        for leg in block.legs.iter().flat_map(|tx| &tx.legs) {
            match leg.kind {
                LegKind::Withdrawal => reserve += U256::from(leg.amount),
                LegKind::Deposit => reserve -= U256::from(leg.amount),
            }
        }
        assert_eq!(block.account(gateway::ADDRESS).balance, reserve);
    });
}

#[test]
fn roots_agree_with_alloy() {
    for_each_block(|_, _, block| {
        let txs: Vec<_> = block.txs.iter().map(|tx| tx.envelope().unwrap()).collect();
        let receipts = txs.iter().zip(&block.receipts).map(|(tx, receipt)| {
            let receipt = alloy_consensus::Receipt {
                status: receipt.success.into(),
                cumulative_gas_used: receipt.cumulative_gas_used,
                logs: receipt.logs.clone(),
            };
            ReceiptEnvelope::from_typed(tx.tx_type(), ReceiptWithBloom::from(receipt))
        });
        assert_eq!(
            block.header.receipts_root,
            calculate_receipt_root(&receipts.collect::<Vec<_>>())
        );
        assert_eq!(block.header.transactions_root, calculate_transaction_root(&txs));
    });
}
