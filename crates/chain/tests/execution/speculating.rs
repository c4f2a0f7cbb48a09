//! A long run of steps is executed speculatively on other threads, and so is what a rewind undoes.
//! Neither may ever show in a block.

use alloy_primitives::{Address, U256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{OPERATOR, Wallet, unsigned};
use kestrel_protocol::{Position, Reason};

use crate::harness::{Harness, REVOKED, WALLETS, assert_same, refused};
use crate::probe;
use crate::traffic::Traffic;

/// Commits the rest of the log, after executing it both in one run and a step at a time.
fn commit_both_ways(chain: &mut Harness, rewind_by: u64) {
    let singly = chain.build().seal();
    let mut pending = chain.pending();
    for rewind_by in [rewind_by, 0] {
        pending.push_all(&Vec::from_iter(chain.log.from(pending.end())), &chain.denials).unwrap();
        pending.rewind(Position(pending.end().0.saturating_sub(rewind_by)));
    }
    assert_same(&pending.seal(), &singly);
    chain.commit(singly);
}

/// Sends what makes a run long enough to be executed speculatively, and is refused without being
/// executed.
fn pad(chain: &mut Harness) {
    for amount in 0..100 {
        chain.send(WALLETS[0].pay(0, Address::ZERO, chain.log.end().0 as u128 + amount));
    }
}

#[test]
fn a_block_executed_speculatively_equals_one_executed_a_step_at_a_time() {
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
fn a_speculation_does_not_stand_once_a_balance_that_it_read_has_changed() {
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
fn a_speculation_does_not_stand_in_a_block_of_another_time() {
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

#[test]
fn after_a_denial_what_read_the_denied_writes_is_executed_again() {
    let mut chain = Harness::new();
    let [owner, first, second, toucher, payer, holder, bystander, _] = *WALLETS;
    let (probe, payee, fresh) = (owner.address.create(0), Wallet::new(50), Wallet::new(51));
    let observe = || probe::observeCall {}.abi_encode();
    let call = |to, value: u128, data: Vec<u8>| probe::Call {
        to,
        value: U256::from(value),
        data: data.into(),
        mayFail: false,
    };
    chain.send(owner.sign(probe::deploy(0)));
    chain.block();

    // One of the denied sets a slot, and the other pays an account into being.
    let writes = [call(probe, 0, observe()), call(payee.address, 10u128.pow(18), Vec::new())];
    let denied = [first, second].into_iter().zip(writes).map(|(wallet, write)| {
        let calls = vec![write, probe::withdrawal(wallet.address[0], REVOKED, false)];
        chain.send(wallet.sign(probe::run(0, probe, calls))).hash
    });
    let mut expected: Vec<_> = denied.map(|hash| (hash, Reason::AllocationRevoked)).collect();
    // This one differs by the slot alone, which it finds set or has to set.
    chain.send(toucher.sign(unsigned(0, probe.into(), 0, observe())));
    chain.send(holder.pay_token(0, bystander.address, 5));
    // These differ by an account alone: one that was paid, and one that it paid in turn.
    expected.push((chain.send(payee.pay(0, fresh.address, 7)).hash, Reason::InsufficientFunds));
    chain.send(payer.pay(0, fresh.address, 9));
    // These read only what the token transfer and each other wrote, so they stand both times.
    chain.send(bystander.pay_token(0, holder.address, 3));
    chain.send(bystander.pay(1, holder.address, 2));
    chain.log.cut(2000);

    let rewound_twice = chain.build().seal();
    let mut never_rewound = chain.pending();
    chain.fill(&mut never_rewound);
    assert_same(&rewound_twice, &never_rewound.seal());
    assert_eq!((refused(&rewound_twice), rewound_twice.txs.len()), (expected, 5));
}
