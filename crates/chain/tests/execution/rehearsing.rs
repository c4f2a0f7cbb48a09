//! A long run of steps is rehearsed on other threads, which must never show in a block.

use alloy_primitives::Address;
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{OPERATOR, unsigned};
use kestrel_protocol::Position;

use crate::harness::{Harness, WALLETS, assert_same};
use crate::probe;
use crate::traffic::Traffic;

/// Commits the rest of the log, after executing it both in one run and a step at a time.
fn commit_both_ways(chain: &mut Harness, rewind_by: u64) {
    let singly = chain.build().seal();
    let mut draft = chain.draft();
    for rewind_by in [rewind_by, 0] {
        draft.push_all(&Vec::from_iter(chain.log.from(draft.end())), &chain.denials).unwrap();
        draft.rewind(Position(draft.end().0.saturating_sub(rewind_by)));
    }
    assert_same(&draft.seal(), &singly);
    chain.commit(singly);
}

/// Sends what makes a run long enough to be rehearsed, and is refused without being executed.
fn pad(chain: &mut Harness) {
    for amount in 0..100 {
        chain.send(WALLETS[0].pay(0, Address::ZERO, chain.log.end().0 as u128 + amount));
    }
}

#[test]
fn a_rehearsed_block_equals_one_executed_a_step_at_a_time() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut chain = Harness::new();
        let mut traffic = Traffic::new(seed, &mut chain);
        chain.block();
        for round in 0..20 {
            traffic.play(&mut chain, 16);
            pad(&mut chain);
            chain.log.cut(2000);
            commit_both_ways(&mut chain, [0, 105, 200][round % 3]);
        }
    }
}

#[test]
fn a_rehearsal_does_not_stand_once_a_balance_that_it_read_has_changed() {
    let mut chain = Harness::new();
    chain.send(WALLETS[0].pay(0, Address::ZERO, 1));
    chain.block();
    // Each of these touches what the one before it changed: a token balance, then the operator's.
    chain.send(WALLETS[1].pay_token(0, WALLETS[2].address, 5));
    chain.send(WALLETS[2].pay_token(0, WALLETS[3].address, 7));
    chain.send(WALLETS[4].pay(0, OPERATOR, 9));
    pad(&mut chain);
    chain.log.cut(2000);
    commit_both_ways(&mut chain, 0);
    assert_eq!(chain.head.txs.len(), 3);
}

#[test]
fn a_rehearsal_does_not_stand_in_a_block_of_another_time() {
    let mut chain = Harness::new();
    chain.send(WALLETS[0].sign(probe::deploy(0)));
    chain.block();
    // The first transaction is refused, so the block takes the time of a later one.
    pad(&mut chain);
    chain.log.now_ms += 5000;
    let probe = WALLETS[0].address.create(0);
    chain.send(WALLETS[1].sign(unsigned(0, probe.into(), 0, probe::observeCall {}.abi_encode())));
    chain.log.cut(2000);
    commit_both_ways(&mut chain, 0);
    assert_eq!(chain.head.txs.len(), 1);
}
