//! Blocked wallets, and limits that an amendment has tightened.

use std::{collections::BTreeMap, sync::Arc};

use alloy_consensus::{Transaction, TxEip1559};
use alloy_primitives::{Address, U256};
use kestrel_chain::testing::{serial_child, unsigned};
use kestrel_chain::{
    Block, CallError, CallRequest, StateView, blocked::is_blocked, call, estimate_gas,
};
use kestrel_protocol::{Amendment, Answer, Params, Reason, VERSION, log::SignedTx, tx::decode};

use crate::harness::*;
use crate::probe::{self, Call};

/// Commits a block that opens with `amendment`, and has the reference executor make it too.
pub fn block_with(chain: &mut Harness, amendment: Option<Amendment>) -> Arc<Block> {
    chain.cut();
    let mut answer = |_, question: &_| match chain.answer(question) {
        Answer::End { end_ms, .. } => Some(Answer::End { end_ms, amendment: amendment.clone() }),
        other => Some(other),
    };
    let mut pending = chain.pending();
    chain.run(&mut pending, usize::MAX, answer);
    pending.rewind_to_entry(0);
    chain.run(&mut pending, usize::MAX, answer);
    let (block, steps) = (pending.seal(), chain.log.from(chain.head.end()));
    assert_same(&serial_child(&chain.head, steps, &mut answer), &block);
    chain.commit(block)
}

fn set_blocked(chain: &mut Harness, wallets: &[(Address, bool)]) -> Arc<Block> {
    let wallets = BTreeMap::from_iter(wallets.iter().copied()).into();
    block_with(chain, Some(Amendment { wallets, ..Amendment::new(VERSION, chain.params.clone()) }))
}

fn pay(to: Address, value: u64) -> Call {
    Call { to, value: U256::from(value), data: Default::default(), mayFail: false }
}

/// Has the probe at `through` pass `value` on with `calls`.
fn via(through: Address, value: u64, calls: Vec<Call>, may_fail: bool) -> Call {
    Call { data: probe::run(0, through, calls).input, mayFail: may_fail, ..pay(through, value) }
}

/// Alice's first two nonces have made two probes, and Bob and the second probe are blocked.
fn with_bob_blocked() -> (Harness, [Address; 2]) {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let probes = [0, 1].map(|nonce| {
        chain.send(alice.sign(probe::deploy(nonce)));
        while chain.block().account(alice.address).nonce <= nonce {}
        alice.address.create(nonce)
    });
    set_blocked(&mut chain, &[(bob.address, true), (probes[1], true)]);
    (chain, probes)
}

fn request(tx: &SignedTx) -> CallRequest {
    let signed = decode(&tx.raw).unwrap();
    CallRequest {
        from: tx.sender,
        to: signed.to(),
        value: signed.value(),
        data: signed.input().clone(),
        authorizations: signed.authorization_list().unwrap_or_default().to_vec(),
        ..CallRequest::default()
    }
}

/// How `tx` ends, once an estimate has said the same.
fn refusal_of(chain: &mut Harness, tx: SignedTx) -> Option<Reason> {
    let estimate = estimate_gas(&chain.params, &*chain.head, &request(&tx));
    let hash = chain.send(tx).hash;
    let has_ended = |it: &Arc<Block>| it.queued().all(|queued| queued.hash != hash);
    let block = std::iter::repeat_with(|| block_with(chain, None)).find(has_ended).unwrap();
    let reason = refused(&block).pop().map(|(_, reason)| reason);
    assert_eq!(estimate.err(), reason.map(CallError::Refused));
    reason
}

#[test]
fn no_path_moves_a_blocked_wallets_coin_or_uses_its_key() {
    let ((alice, bob), (_, [free, blocked])) = (alice_and_bob(), with_bob_blocked());
    let carol = WALLETS[2].address;
    let attempts = [
        bob.pay(0, carol, 1),
        bob.pay(0, carol, 0),
        bob.pay(7, carol, 1),
        bob.pay_token(0, carol, 1),
        withdraw(bob, 0, LIVE),
        alice.pay(2, bob.address, 1),
        alice.sign(probe::run(2, free, vec![pay(carol, 1), pay(bob.address, 1)])),
        alice.sign(probe::run(2, free, vec![via(blocked, 1, vec![pay(carol, 1)], false)])),
        alice.sign(probe::self_destruct(2, 5, Some(bob.address))),
        alice.sign(probe::delegate(2, bob, 0, free)),
        alice.sign(probe::delegate(2, bob, 9, free)),
    ];
    for (index, tx) in attempts.into_iter().enumerate() {
        let mut chain = with_bob_blocked().0;
        let before = chain.head.header.state_root;
        assert_eq!(refusal_of(&mut chain, tx), Some(Reason::WalletBlocked), "{index}");
        assert_eq!(chain.head.header.state_root, before);
    }
}

#[test]
fn a_creation_cannot_fund_an_address_that_was_blocked_in_advance() {
    let (mut chain, alice) = (Harness::new(), WALLETS[0]);
    set_blocked(&mut chain, &[(alice.address.create(0), true)]);
    let tx = alice.sign(probe::self_destruct(0, 5, Some(alice.address)));
    assert_eq!(refusal_of(&mut chain, tx), Some(Reason::WalletBlocked));
}

#[test]
fn whatever_moves_none_of_its_coin_goes_through() {
    let ((alice, bob), (mut chain, [free, blocked])) = (alice_and_bob(), with_bob_blocked());
    let reverted = via(free, 1, vec![pay(bob.address, 1), pay(alice.address, 100)], true);
    let allowed = [
        alice.pay(2, bob.address, 0),
        alice.pay_token(3, bob.address, 1),
        alice.sign(probe::run(4, blocked, vec![pay(bob.address, 0)])),
        alice.sign(probe::run(5, free, vec![reverted])),
        alice.sign(probe::self_destruct(6, 0, Some(bob.address))),
    ];
    for (index, tx) in allowed.into_iter().enumerate() {
        assert_eq!(refusal_of(&mut chain, tx), None, "{index}");
    }
    let read = request(&bob.sign(probe::run(0, free, Vec::new())));
    assert!(call(&chain.params, &*chain.head, &read).is_ok());
}

#[test]
fn blocking_holds_from_its_own_block_through_a_checkpoint_and_until_it_is_undone() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let first = bob.pay(0, alice.address, 1);
    chain.send(first.clone());
    let block = set_blocked(&mut chain, &[(bob.address, true), (Address::ZERO, true)]);
    assert_eq!(refused(&block), [(first.hash, Reason::WalletBlocked)]);
    for (nonce, is_bob_blocked) in [(0, false), (1, true), (1, false)] {
        let block = set_blocked(&mut chain, &[(bob.address, is_bob_blocked)]);
        let restored =
            Block::from_checkpoint(&chain.params, block.checkpoint(), block.state.clone());
        chain.head = Arc::new(restored.unwrap());
        assert_eq!(chain.head.env().blocked, block.env().blocked);
        assert_eq!(is_blocked(&*block, bob.address), is_bob_blocked);
        // What was refused stays refused.
        chain.send(first.clone());
        assert_eq!(included(&block_with(&mut chain, None)), [first.hash; 0]);
        let tx = bob.pay(nonce, alice.address, 2 + u128::from(is_bob_blocked));
        assert_eq!(refusal_of(&mut chain, tx), is_bob_blocked.then_some(Reason::WalletBlocked));
    }
    assert!(chain.head.env().blocked.has(&Address::ZERO));
}

#[test]
fn a_tightened_limit_is_named_and_leaves_no_later_nonce_waiting() {
    let (alice, bob) = alice_and_bob();
    let within = |nonce| TxEip1559 {
        gas_limit: 250_000,
        max_fee_per_gas: 2_000_000_000,
        max_priority_fee_per_gas: 2_000_000_000,
        ..unsigned(nonce, bob.address.into(), 1, Vec::new())
    };
    let outside = [
        (Reason::Underpriced, TxEip1559 { max_priority_fee_per_gas: 1_000_000_000, ..within(0) }),
        (Reason::GasCap, TxEip1559 { gas_limit: 250_001, ..within(0) }),
        (Reason::Oversized, TxEip1559 { input: vec![0; 1024].into(), ..within(0) }),
    ];
    for (reason, tx) in outside {
        let mut chain = Harness::new();
        let mut params = Params { min_gas_price: 2_000_000_000, ..(*chain.params).clone() };
        (params.limits.tx_gas, params.limits.tx_bytes) = (250_000, 1024);
        let [later, first] = [within(1), tx].map(|tx| chain.send(alice.sign(tx)).hash);
        let block = block_with(&mut chain, Some(Amendment::new(VERSION, params)));
        assert_eq!(refused(&block), [(first, reason), (later, Reason::EarlierTransactionRefused)]);
    }
}

#[test]
fn what_an_undone_block_refused_never_runs_and_leaves_its_nonce_free() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let [queued, late, instead] =
        [(1, 1), (0, 2), (0, 3)].map(|it| alice.pay(it.0, bob.address, it.1));
    chain.send(queued.clone());
    block_with(&mut chain, None);
    let listed = Arc::new([queued.hash, late.hash].into());
    let amendment = Amendment { refused: listed, ..Amendment::new(VERSION, chain.params.clone()) };
    let block = block_with(&mut chain, Some(amendment));
    let restored = Block::from_checkpoint(&chain.params, block.checkpoint(), block.state.clone());
    chain.head = Arc::new(restored.unwrap());
    for tx in [&late, &late, &instead] {
        chain.send(tx.clone());
    }
    let block = block_with(&mut chain, None);
    assert_eq!(refused(&block), [late.hash, queued.hash].map(|it| (it, Reason::RefusedBefore)));
    assert_eq!(included(&block), [instead.hash]);
}
