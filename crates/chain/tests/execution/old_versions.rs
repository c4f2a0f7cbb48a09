//! Each released protocol version still makes the blocks that it made in release 0.3.0.
//!
//! The hashes were recorded by running this file on that release (`a38c0d9`). If the traffic changes,
//! record them there again, and never from today's code.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::{B256, Keccak256, b256};
use kestrel_chain::Step;
use kestrel_chain::testing::v1_child_with;

use crate::harness::{Harness, WALLETS};
use crate::traffic::Traffic;

const SEEDS: u64 = 12;

/// Odd seeds have blocks that fill up, and every third has price floors.
fn start(version: u32, seed: u64) -> Harness {
    Harness::under(version, WALLETS.to_vec(), |params| {
        (params.limits.tx_legs, params.block_interval_ms, params.carry_ms) = (2, 100, 1_000);
        if seed.is_multiple_of(3) {
            params.limits.sender_open = 2;
        }
        if seed % 2 == 1 {
            (params.limits.tx_gas, params.limits.block_gas) = (1_000_000, 1_050_000);
        }
    })
}

/// Seeded traffic, with an outage of the log now and then.
fn play(version: u32, seed: u64) -> Harness {
    let mut chain = start(version, seed);
    let mut traffic = Traffic::new(seed, &mut chain);
    for round in 1..=20 {
        traffic.play(&mut chain, 20);
        if round % 5 == 0 {
            chain.log.cut(chain.params.carry_ms);
        }
        while let pending = chain.build()
            && pending.has_ended()
        {
            chain.head = Arc::new(pending.seal());
        }
    }
    chain
}

fn hash_of_heads(head: impl Fn(u64) -> B256) -> B256 {
    let mut hasher = Keccak256::new();
    (0..SEEDS).for_each(|seed| hasher.update(head(seed)));
    hasher.finalize()
}

#[test]
fn version_1_is_unchanged() {
    let found = hash_of_heads(|seed| {
        // That version's log had no copies and no void records.
        let (mut steps, mut seen) = (play(2, seed).log.steps, BTreeSet::new());
        for step in steps.iter_mut().filter(|step| !matches!(step, Step::Cut { .. })) {
            if !step.tx().is_some_and(|tx| seen.insert(tx.hash)) {
                *step = Step::Control { timestamp_ms: step.timestamp_ms() };
            }
        }
        let blocks = steps.chunks(if seed % 2 == 1 { 1 } else { 25 });
        blocks.fold(start(1, seed).head, |head, steps| v1_child_with(&head, steps).into()).hash()
    });
    assert_eq!(found, b256!("e6571d75268f84b352c5fea8db8e1c5f47302170630310da04ec26614d3e436e"));
}

#[test]
fn version_2_is_unchanged() {
    let found = hash_of_heads(|seed| play(2, seed).head.hash());
    assert_eq!(found, b256!("df36853ef26e0fb5557455032f0672ed362ebb363cdfd6359e1bf817085c5525"));
}

#[test]
fn version_3_is_unchanged() {
    let found = hash_of_heads(|seed| play(3, seed).head.hash());
    assert_eq!(found, b256!("9bf65313c0d172781573d51cce76a68704a2ad73c22e12638ebd5bf83ff2e09b"));
}
