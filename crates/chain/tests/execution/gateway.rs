//! Legs, drops and cash.

use alloy_primitives::{B256, U256, keccak256};
use alloy_sol_types::SolCall;
use alloy_trie::{Nibbles, proof::verify_proof};
use kestrel_chain::testing::{BALANCE, OPERATOR, Wallet, unsigned};
use kestrel_chain::{CallRequest, StateView, Stop, call, leg_asked_for};
use kestrel_protocol::payout::{self, RefFrom};
use kestrel_protocol::{Answer, Denial, Leg, LegKind, PaymentDetails, Reason, gateway};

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
        details: None,
    };
    let claim = Leg {
        kind: LegKind::Deposit,
        id: deposit,
        sender: bob.address,
        allocation: B256::ZERO,
        recipient: String::new(),
        amount: 30,
        details: None,
    };
    assert_eq!(
        block.legs.iter().map(|tx| &tx.legs[..]).collect::<Vec<_>>(),
        [[withdrawal], [claim]]
    );
    let fee =
        |index: usize| u128::from(block.receipts[index].gas_used * chain.params.min_gas_price);
    assert_eq!(balance(&block, alice), U256::from(BALANCE - 700 - fee(0)));
    assert_eq!(balance(&block, bob), U256::from(BALANCE + 30 - fee(1)));
    let unpaid = u128::from(block.manifest.v2().unwrap().unpaid_fees);
    assert_eq!(block.account(OPERATOR).balance, U256::from(fee(0) + fee(1) - unpaid));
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
fn a_leg_that_waits_for_its_answer_shows_nowhere_and_those_before_it_do() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    // The last of these releases the other two, so all three run in one step.
    let [second, third, first] = [1, 2, 0].map(|nonce| chain.send(withdraw(alice, nonce, LIVE)));
    let mut pending = chain.pending();
    let stop = chain.run(&mut pending, 3, |index, it| (index < 3).then(|| chain.answer(it)));
    assert_eq!((stop, pending.end()), (Stop::Unanswered, first.position));
    assert!(pending.txs().iter().eq(&[first, second]));
    assert_eq!(Vec::from_iter(pending.queued()), [&third]);
    assert_eq!(
        (pending.snapshot().account(alice.address).nonce, pending.missing_nonce(&third)),
        (2, None)
    );
    assert_eq!((chain.fill(&mut pending), pending.txs().len()), (Stop::OutOfSteps, 3));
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
    let denied = block.refusals[0].denied.as_ref().unwrap();
    assert_eq!((denied.legs.len(), denied.index, denied.caller), (2, 1, contract));
    assert_eq!(block.refusals[1].denied, None);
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
fn a_hundred_denials_a_second_cost_their_sender_nothing_else() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    chain.cut();
    for nonce in 0..2000 {
        chain.send(withdraw(alice, nonce, REVOKED));
        chain.send(withdraw(alice, nonce, LIVE));
        if nonce % 200 < 199 {
            chain.log.now_ms += 10;
            continue;
        }
        let block = chain.block();
        assert_eq!((block.txs.len(), denials(&block)), (200, 200));
    }
}

#[test]
fn legs_that_depend_on_a_contracts_counter_are_each_asked_about_once() {
    let wallets = Vec::from_iter((0..300).map(Wallet::new));
    let mut chain = Harness::among(wallets.clone(), |_| {});
    for (index, wallet) in wallets.iter().enumerate() {
        let allocation = if index % 3 == 0 { LIVE } else { REVOKED };
        chain.send(wallet.pay_out(0, (RefFrom::Counter, B256::ZERO), &[allocation], "bank-02", 9));
    }
    let block = chain.block();
    assert_eq!((block.holds().len, block.txs.len(), denials(&block)), (302, 100, 200));
    let id = |count: u64| gateway::withdrawal_id(7447, payout::ADDRESS, U256::from(count).into());
    assert!(block.legs.iter().map(|tx| tx.legs[0].id).eq((0..100).map(id)));
    assert!(block.refusals.iter().all(|it| it.denied.as_ref().unwrap().caller == payout::ADDRESS));
}

#[test]
fn the_payout_contract_takes_its_terms_from_shared_state() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    let (reference, other) = (B256::repeat_byte(9), B256::repeat_byte(0xbb));
    let sources = [RefFrom::CallerIfEven, RefFrom::CallerIfEven, RefFrom::BlockNumber];
    for (nonce, from) in (0..).zip(sources) {
        let (allocations, recipient, spread) = (vec![LIVE, other], "bank-02".into(), U256::from(2));
        let call = payout::payCall { from, reference_: reference, allocations, recipient, spread };
        chain.send(alice.sign(unsigned(nonce, payout::ADDRESS.into(), 10, call.abi_encode())));
    }
    let block = chain.block();
    let dated = keccak256([B256::with_last_byte(1), alice.address.into_word(), reference].concat());
    let expected = [(reference, LIVE, 10), (B256::with_last_byte(1), other, 9), (dated, LIVE, 8)]
        .map(|(at, from, amount)| {
            (gateway::withdrawal_id(7447, payout::ADDRESS, at), from, amount)
        });
    let made = block.legs.iter().flat_map(|tx| &tx.legs);
    assert_eq!(Vec::from_iter(made.map(|leg| (leg.id, leg.allocation, leg.amount))), expected);
    assert_eq!(block.account(payout::ADDRESS).balance, U256::ZERO);
}

#[test]
fn a_withdrawal_can_carry_a_reference_and_a_beneficiary() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    let input = withdraw_for_input("bank-02", "invoice 7", "A. Customer");
    let tx = chain.send(alice.sign(unsigned(0, gateway::ADDRESS.into(), 5, input)));
    let leg = &chain.block().legs[0].legs[0].clone();
    let details =
        PaymentDetails { reference: "invoice 7".into(), beneficiary: "A. Customer".into() };
    assert_eq!(leg.details.as_deref(), Some(&details));
    assert_eq!(leg_asked_for(7447, alice.address, &tx.envelope().unwrap()).as_ref(), Some(leg));
}

#[test]
fn anybody_can_pay_the_gas_of_a_new_wallets_deposit() {
    let (mut chain, (sponsor, _)) = (Harness::new(), alice_and_bob());
    let newcomer = Wallet::new(50);
    for (nonce, wallet) in (0..).zip([newcomer.address, payout::ADDRESS]) {
        let (deposit, amount) = (B256::with_last_byte(1 + nonce as u8), U256::from(30));
        let input = gateway::claimForCall { deposit, amount, wallet }.abi_encode();
        chain.send(sponsor.sign(unsigned(nonce, gateway::ADDRESS.into(), 0, input)));
    }
    let mut denying = chain.pending();
    chain.run(&mut denying, 1, |index, question| {
        let denial = Denial { leg: 0, reason: Reason::DepositMissing };
        Some(if index == 0 { chain.answer(question) } else { Answer::Denied(denial) })
    });
    assert_eq!(denying.refusals()[0].denied.as_ref().unwrap().caller, sponsor.address);

    let block = chain.block();
    assert_eq!(Vec::from_iter(block.receipts.iter().map(|it| it.success)), [true, false]);
    assert_eq!(block.legs[0].legs[0].sender, newcomer.address);
    assert_eq!(balance(&block, newcomer), U256::from(30));
}

#[test]
fn the_gateway_never_says_that_an_id_is_unused() {
    let (mut chain, (alice, _)) = (Harness::new(), alice_and_bob());
    let first = B256::repeat_byte(1);
    let same_slot = B256::left_padding_from(&[2, 1, 1]);
    let is_used = |chain: &Harness, id| {
        let (to, data) = (Some(gateway::ADDRESS), gateway::usedCall { id }.abi_encode().into());
        let request = CallRequest { to, data, ..CallRequest::default() };
        let output = call(&chain.params, &*chain.head, &request).ok()?.output;
        gateway::usedCall::abi_decode_returns(&output).ok()
    };
    assert_eq!([first, B256::ZERO].map(|id| is_used(&chain, id)), [None, None]);
    chain.send(alice.claim(0, first, 1));
    chain.block();
    assert_eq!([first, same_slot].map(|id| is_used(&chain, id)), [Some(true), None]);
    chain.send(alice.claim(1, same_slot, 1));
    chain.block();
    assert_eq!([first, same_slot].map(|id| is_used(&chain, id)), [None, Some(true)]);

    // The repeat that it has forgotten becomes a question for Harrowgate.
    chain.send(alice.claim(2, first, 1));
    assert_eq!(chain.build().legs()[0].legs[0].id, first);
}
