//! The fast executor reads ahead and speculates on other threads. None of it may show in a block.

use alloy_primitives::{Address, TxKind, U256, hex};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{OPERATOR, Wallet, serial_child, unsigned};
use kestrel_chain::{ExecutorKind, PendingBlock, Step, Tuning};
use kestrel_protocol::{Answer, Position, Question, Reason};
use rand::Rng;

use crate::harness::{Harness, REVOKED, WALLETS, assert_same, refused};
use crate::probe;
use crate::traffic::Traffic;

/// Takes one step, on an executor that speculates on every later one.
fn speculate(chain: &Harness, answer: impl Fn(&Question) -> Answer) -> PendingBlock {
    let tuning = Tuning { always_speculates: true, ..Tuning::default() };
    let mut pending = PendingBlock::on(ExecutorKind::Tuned(tuning), chain.head.clone());
    chain.run(&mut pending, 1, |_, question| Some(answer(question)));
    pending
}

/// Finishes and commits `pending`, which must equal the reference executor's block.
fn commit_against_serial(chain: &mut Harness, mut pending: PendingBlock) {
    chain.fill(&mut pending);
    let steps = chain.log.from(chain.head.end());
    let serial = serial_child(&chain.head, steps, &mut |_, question| Some(chain.answer(question)));
    assert_same(&pending.seal(), &serial);
    chain.commit(serial);
}

/// Records that do nothing. Between two such runs, transactions are speculated on.
fn pad(chain: &mut Harness) {
    let timestamp_ms = chain.log.now_ms;
    chain.log.steps.extend(vec![Step::Control { timestamp_ms }; 128]);
}

#[test]
fn the_fast_executor_agrees_with_the_serial_one_on_traffic_full_of_conflicts() {
    let wallets = Vec::from_iter((0..400).map(Wallet::new));
    for seed in 0..6 {
        println!("seed {seed}");
        let mut chain = Harness::among(wallets.clone(), |params| params.limits.tx_legs = 2);
        let mut traffic = Traffic::new(seed, &mut chain);
        for round in 0..6 {
            traffic.play(&mut chain, 500);
            let mut pending = speculate(&chain, |question| chain.answer(question));
            if round % 2 == 1 {
                chain.run(&mut pending, 300, |_, question| Some(chain.answer(question)));
                pending.rewind(Position(pending.end().0 - traffic.rng.random_range(0..300)));
            }
            commit_against_serial(&mut chain, pending);
        }
    }
}

#[test]
fn a_speculation_does_not_stand_once_a_balance_that_it_read_has_changed() {
    let mut chain = Harness::new();
    pad(&mut chain);
    // Each of these touches what the one before it changed: a token balance, then the operator's.
    chain.send(WALLETS[1].pay_token(0, WALLETS[2].address, 5));
    chain.send(WALLETS[2].pay_token(0, WALLETS[3].address, 7));
    chain.send(WALLETS[4].pay(0, OPERATOR, 9));
    pad(&mut chain);
    let pending = speculate(&chain, |question| chain.answer(question));
    commit_against_serial(&mut chain, pending);
    assert_eq!(chain.head.txs.len(), 3);
}

#[test]
fn a_speculation_does_not_stand_in_a_block_of_another_time() {
    let mut chain = Harness::new();
    chain.send(WALLETS[0].sign(probe::deploy(0)));
    chain.block();
    pad(&mut chain);
    let probe = WALLETS[0].address.create(0);
    chain.send(WALLETS[1].sign(unsigned(0, probe.into(), 0, probe::observeCall {}.abi_encode())));
    pad(&mut chain);
    let later = Answer::End { end_ms: chain.log.now_ms + 10_000, amendment: None };
    let mut pending = speculate(&chain, |_| later.clone());
    pending.rewind_to_entry(chain.head.holds().len);
    commit_against_serial(&mut chain, pending);
    assert_eq!(chain.head.txs.len(), 1);
}

#[test]
fn nothing_sees_what_a_denied_transaction_wrote() {
    let mut chain = Harness::new();
    let [owner, first, second, toucher, payer, ..] = *WALLETS;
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

    pad(&mut chain);
    // One of the denied sets a slot, and the other pays an account into being.
    let writes = [call(probe, 0, observe()), call(payee.address, 10u128.pow(18), Vec::new())];
    let denied = [first, second].into_iter().zip(writes).map(|(wallet, write)| {
        let calls = vec![write, probe::withdrawal(wallet.address[0], REVOKED, false)];
        chain.send(wallet.sign(probe::run(0, probe, calls))).hash
    });
    let mut expected: Vec<_> = denied.map(|hash| (hash, Reason::AllocationRevoked)).collect();
    chain.send(toucher.sign(unsigned(0, probe.into(), 0, observe())));
    expected.push((chain.send(payee.pay(0, fresh.address, 7)).hash, Reason::InsufficientFunds));
    chain.send(payer.pay(0, fresh.address, 9));
    pad(&mut chain);

    let mut pending = speculate(&chain, |question| chain.answer(question));
    chain.run(&mut pending, usize::MAX, |_, _| Some(Answer::Held));
    pending.rewind_to_entry(chain.head.holds().len + 1);
    commit_against_serial(&mut chain, pending);
    assert_eq!((refused(&chain.head), chain.head.txs.len()), (expected, 2));
}

#[test]
fn a_transaction_that_destroys_the_operators_account_burns_its_tip() {
    let (alice, operator) = (WALLETS[0], WALLETS[0].address.create(0));
    let mut chain = Harness::with(|params| params.operator = operator);
    let tx = probe::self_destruct(0, 0, Some(Address::repeat_byte(1)));
    let tx = chain.send(alice.sign(tx));
    let pending = chain.pending();
    commit_against_serial(&mut chain, pending);
    assert_eq!(refused(&chain.head), [(tx.hash, Reason::CashBurnt)]);
}

/// The fast executor knows the hashes of a transfer's two balances before the token asks for them.
#[test]
fn a_token_that_hashes_nearly_what_was_guessed_gets_the_true_hashes_at_the_true_price() {
    // KECCAK256, and LOG1 with the hash as its topic.
    let log_hash = |offset: u8, len: u8| vec![0x60, len, 0x60, offset, 0x20, 0x5f, 0x5f, 0xa1];
    let code = [
        // The caller goes at 0. Its entry first ends past the memory, and then within it.
        hex!("335f52").to_vec(),
        [(0, 64), (0, 64), (0, 63), (0, 65), (1, 64), (0, 0)]
            .map(|(at, len)| log_hash(at, len))
            .concat(),
        // The same for the payee, at 101.
        [hex!("600435606552").to_vec(), log_hash(101, 64), log_hash(101, 64)].concat(),
        // The caller's entry in variable 1.
        [hex!("6001602052").to_vec(), log_hash(0, 64)].concat(),
    ]
    .concat();
    // It gives its creator a balance in variable 0, and returns what follows its own 20 bytes.
    let start =
        [&hex!("335f52600160405f205560")[..], &[code.len() as u8], &hex!("8060145f395ff300")];
    let (mut chain, owner) = (Harness::new(), WALLETS[0]);
    chain.send(owner.sign(unsigned(0, TxKind::Create, 0, [start.concat(), code].concat())));
    chain.block();

    pad(&mut chain);
    for (nonce, payee) in (1..).zip(&WALLETS[..6]) {
        let input = [&hex!("a9059cbb")[..], &payee.address.into_word().0, &[0; 32]].concat();
        chain.send(owner.sign(unsigned(nonce, owner.address.create(0).into(), 0, input)));
    }
    let pending = speculate(&chain, |question| chain.answer(question));
    commit_against_serial(&mut chain, pending);
    let logs = Vec::from_iter(chain.head.receipts.iter().map(|receipt| receipt.logs.len()));
    assert_eq!(logs, [9; 6]);
}
