//! What holds for any log. A failure names its seed.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{ReceiptEnvelope, ReceiptWithBloom};
use alloy_primitives::U256;
use kestrel_chain::testing::without_cross_block_state;
use kestrel_chain::{Block, Denials, PendingBlock, StateView, Step, Tx};
use kestrel_protocol::genesis::TOTAL_SUPPLY;
use kestrel_protocol::{LegKind, Position, Reason, gateway};
use rand::Rng;

use crate::harness::{Harness, assert_same};
use crate::traffic::Traffic;

const SEEDS: u64 = 40;

/// Plays each seed to its end, and shows `check` each block before it commits. Odd seeds have
/// blocks that fill up. Returns each seed's log and blocks.
fn for_each_block(
    mut check: impl FnMut(&Harness, &mut Traffic, &Block),
) -> Vec<(Harness, Vec<Arc<Block>>)> {
    let play = |seed| {
        println!("seed {seed}");
        let mut chain = Harness::with(|params| {
            params.limits.tx_legs = 2;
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
            }
            while let pending = chain.build()
                && pending.has_work_before(pending.end())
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
        drops += block.manifest.denials.len();
        let mut fresh =
            PendingBlock::new(chain.params.clone(), without_cross_block_state(&chain.head));
        for tx in &block.txs {
            let timestamp_ms = block.header.timestamp * 1000;
            let tx = Tx { position: fresh.end(), timestamp_ms, ..(**tx).clone() };
            fresh.push(&Step::Tx(Arc::new(tx)), &Denials::default()).unwrap();
        }
        let fresh = fresh.seal();
        assert_eq!(fresh.refusals, []);
        assert_eq!(fresh.header.state_root, block.header.state_root);
        assert_eq!(fresh.header.transactions_root, block.header.transactions_root);
        assert_eq!(fresh.header.receipts_root, block.header.receipts_root);
    });
    assert!(drops > 200, "only {drops} drops were tried");
}

#[test]
fn a_rewound_pending_block_equals_one_that_never_went_further() {
    for_each_block(|chain, traffic, block| {
        let mut pending = chain.pending();
        let mut anywhere = |pending: &PendingBlock| {
            Position(traffic.rng.random_range(block.start.0..=pending.end().0))
        };
        for _ in 0..3 {
            // Down a path where every leg is held, then back to before the first difference.
            let from = pending.end();
            let _ = chain
                .log
                .from(from)
                .iter()
                .try_for_each(|step| pending.push(step, &Denials::default()));
            pending.rewind(from);
            chain.fill(&mut pending);
            pending.rewind(anywhere(&pending));
        }
        let mut straight = chain.pending();
        for step in &chain.log.from(block.start)[..(pending.end().0 - block.start.0) as usize] {
            straight.push(step, &chain.denials).unwrap();
        }
        assert_eq!(pending.is_full(), straight.is_full());
        assert_eq!(pending.has_work_before(pending.end()), straight.has_work_before(pending.end()));
        assert_same(&pending.seal(), &straight.seal());
    });
}

#[test]
fn every_transaction_has_exactly_one_outcome() {
    let mut reasons = BTreeSet::new();
    for (chain, blocks) in for_each_block(|_, _, _| {}) {
        let refusals = blocks.iter().flat_map(|block| &block.refusals);
        reasons.extend(refusals.clone().map(|refusal| refusal.reason));
        let outcomes =
            blocks.iter().flat_map(|block| &block.txs).chain(refusals.map(|refusal| &refusal.tx));
        let mut outcomes: Vec<_> = outcomes.map(|tx| Step::Tx(tx.clone())).collect();
        outcomes.sort_by_key(|step| if let Step::Tx(tx) = step { Some(tx.position) } else { None });
        let accepted = chain.log.steps.into_iter().filter(|step| matches!(step, Step::Tx(_)));
        assert_eq!(outcomes, accepted.collect::<Vec<_>>());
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
    ];
    assert_eq!(reasons, expected.into());
}

#[test]
fn cash_is_conserved_and_the_gateway_moves_only_by_legs() {
    for_each_block(|chain, traffic, block| {
        let total: U256 =
            traffic.payees().into_iter().map(|address| block.account(address).balance).sum();
        assert_eq!(total, U256::from(TOTAL_SUPPLY));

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
