//! Legs, drops and cash.

use alloy_primitives::{B256, U256, keccak256};
use alloy_trie::{Nibbles, proof::verify_proof};
use kestrel_chain::StateView;
use kestrel_chain::testing::{BALANCE, OPERATOR, ledger_key};
use kestrel_protocol::{Denial, Leg, LegKind, Reason, gateway};

use crate::harness::*;
use crate::probe;

#[test]
fn a_withdrawal_and_a_claim_make_legs_and_fees_go_to_the_operator() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let (reference, deposit) = (B256::with_last_byte(1), B256::with_last_byte(2));
    chain.send(alice.withdraw(0, reference, LIVE, "bank-02", 700));
    chain.send(bob.claim(0, deposit, 30));
    let block = chain.block();

    let withdrawal = Leg {
        kind: LegKind::Withdrawal,
        id: gateway::withdrawal_id(7447, alice.address, reference),
        sender: alice.address,
        allocation: LIVE,
        recipient: "bank-02".into(),
        amount: 700,
    };
    let claim = Leg {
        kind: LegKind::Deposit,
        id: deposit,
        sender: bob.address,
        allocation: B256::ZERO,
        recipient: String::new(),
        amount: 30,
    };
    assert_eq!(
        block.legs.iter().map(|tx| &tx.legs[..]).collect::<Vec<_>>(),
        [[withdrawal], [claim]]
    );
    let foreseen = block.txs.iter().filter_map(|tx| tx.foreseen_legs(7447));
    assert_eq!(foreseen.collect::<Vec<_>>(), block.legs, "the calldata shows the same legs");
    let fee =
        |index: usize| u128::from(block.receipts[index].gas_used * chain.params.min_gas_price);
    assert_eq!(balance(&block, alice), U256::from(BALANCE - 700 - fee(0)));
    assert_eq!(balance(&block, bob), U256::from(BALANCE + 30 - fee(1)));
    assert_eq!(block.account(OPERATOR).balance, U256::from(fee(0) + fee(1)));
}

#[test]
fn the_gateway_proof_leads_from_the_state_root_to_the_running_hash() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    chain.send(withdraw(alice, 0, LIVE));
    let block = chain.block();
    let (proof, account) = (block.gateway_proof(), block.state.account(&gateway::ADDRESS).unwrap());
    let (address, slot) = (keccak256(gateway::ADDRESS), keccak256(B256::ZERO));
    let value = alloy_rlp::encode(U256::from_be_bytes(running_hash(&block).0));
    let leaf = alloy_rlp::encode(account);
    verify_proof(
        block.header.state_root,
        Nibbles::unpack(address),
        Some(leaf),
        &proof.account_proof,
    )
    .unwrap();
    verify_proof(account.storage_root, Nibbles::unpack(slot), Some(value), &proof.storage_proof)
        .unwrap();
}

#[test]
fn a_denied_leg_drops_its_transaction_and_the_senders_later_ones_and_no_others() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let queued = chain.send(alice.pay(2, bob.address, 1));
    let bad = chain.send(withdraw(alice, 0, REVOKED));
    let later = chain.send(alice.pay(1, bob.address, 1));
    let other = chain.send(withdraw(bob, 0, LIVE));
    let block = chain.block();

    assert_eq!(included(&block), [other.hash]);
    let behind = Reason::EarlierTransactionRefused;
    let expected =
        [(bad.hash, Reason::AllocationRevoked), (queued.hash, behind), (later.hash, behind)];
    assert_eq!(refused(&block), expected);
    assert!(block.refusals.iter().all(|refusal| refusal.next_nonce == 0));
    assert_eq!(balance(&block, alice), U256::from(BALANCE));

    let again = [0, 1].map(|nonce| chain.send(alice.pay(nonce, bob.address, 2)).hash);
    assert_eq!(included(&chain.block()), again);
}

#[test]
fn a_denial_of_other_terms_drops_nothing() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    let tx = chain.send(withdraw(alice, 0, LIVE));
    let mut other = chain.build().legs()[0].clone();
    other.legs[0].amount += 1;
    chain.denials.insert(Denial::sign(7447, &other, Reason::AllocationInsufficient, &ledger_key()));
    assert_eq!(included(&chain.block()), [tx.hash]);
}

#[test]
fn a_contracts_legs_stand_or_fall_together_and_a_reverted_call_leaves_none() {
    let (mut chain, (alice, _)) =
        (Harness::with(|params| params.limits.tx_legs = 2), alice_and_bob());
    let contract = alice.address.create(0);
    chain.send(alice.sign(probe::deploy(0)));
    let mut run = |nonce, calls: &[(u8, B256, bool)]| {
        let calls = calls
            .iter()
            .map(|&(id, allocation, may_fail)| probe::withdrawal(id, allocation, may_fail));
        chain.send(alice.sign(probe::run(nonce, contract, calls.collect()))).hash
    };
    let caught = run(1, &[(1, LIVE, false), (1, LIVE, true), (2, LIVE, false)]);
    run(2, &[(3, LIVE, false), (1, LIVE, false)]);
    let mixed = run(3, &[(4, LIVE, false), (5, REVOKED, false)]);
    let many = run(3, &[(6, LIVE, false), (7, LIVE, false), (8, LIVE, false)]);
    let block = chain.block();

    assert_eq!(
        block.receipts.iter().map(|receipt| receipt.success).collect::<Vec<_>>(),
        [true, true, false]
    );
    let [made] = &block.legs[..] else { panic!("{:?}", block.legs) };
    assert_eq!((made.tx, made.legs.len(), made.legs[0].sender), (caught, 2, contract));
    assert_eq!(refused(&block), [(mixed, Reason::AllocationRevoked), (many, Reason::TooManyLegs)]);
}

#[test]
fn a_self_destruct_may_move_cash_but_not_burn_it_or_force_it_on_the_gateway() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let burn = chain.send(alice.sign(probe::self_destruct(0, 5, None)));
    let force = chain.send(alice.sign(probe::self_destruct(0, 5, Some(gateway::ADDRESS))));
    let gift = chain.send(alice.sign(probe::self_destruct(0, 5, Some(bob.address))));
    let block = chain.block();
    assert_eq!(refused(&block), [(burn.hash, Reason::CashBurnt), (force.hash, Reason::CashBurnt)]);
    assert_eq!(included(&block), [gift.hash]);
    assert_eq!(balance(&block, bob), U256::from(BALANCE + 5));
}

#[test]
fn a_flood_of_bad_legs_spends_its_senders_budget_for_a_while() {
    let (mut chain, (mallory, bob)) = (Harness::new(), alice_and_bob());
    for attempt in 0..200 {
        chain.send(mallory.withdraw(0, B256::with_last_byte(attempt), REVOKED, "bank-02", 1));
    }
    let honest = chain.send(withdraw(bob, 0, LIVE));
    let block = chain.block();
    assert_eq!(included(&block), [honest.hash]);
    assert_eq!(block.manifest.denials.len(), 48);
    assert!(block.refusals[48..].iter().all(|refusal| refusal.reason == Reason::DropBudgetSpent));

    let reformed = chain.send(withdraw(mallory, 0, LIVE));
    assert_eq!(included(&chain.block()), [reformed.hash]);
}

#[test]
fn eight_drops_a_second_never_spend_the_budget() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    for nonce in 0..240 {
        chain.send(withdraw(alice, nonce, REVOKED));
        chain.send(withdraw(alice, nonce, LIVE));
        chain.log.now_ms += 125;
        if nonce % 80 == 79 {
            let block = chain.block();
            assert_eq!((block.txs.len(), block.manifest.denials.len()), (80, 80));
        }
    }
}
