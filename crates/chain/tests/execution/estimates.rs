//! With its estimate, a transaction does what it does with ample gas.

use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, TxKind, U256};
use kestrel_chain::testing::{BALANCE, Wallet, unsigned};
use kestrel_chain::{
    CallError, CallRequest, StateView, access_list, call, estimate_gas, estimate_lightly,
};
use revm::bytecode::OpCode;

use crate::harness::*;
use crate::probe;

const PRICE: u128 = 1_000_000_000;
const PAYEE: Address = Address::repeat_byte(0x77);

/// A number is pushed. `:a` marks a place, and `@a` pushes it.
fn assemble(text: &str) -> Vec<u8> {
    let encode = |word: &str, place: usize| match word.as_bytes()[0] {
        b':' => vec![0x5b],
        b'@' => vec![0x61, (place >> 8) as u8, place as u8],
        b'0'..=b'9' => [&[0x7f], &word.parse::<U256>().unwrap().to_be_bytes::<32>()[..]].concat(),
        _ => vec![(0..=255).find(|it| OpCode::name_by_op(*it) == word).expect(word)],
    };
    let words = || text.split_whitespace();
    let place = |word: &str| {
        let before = words().take_while(|it| it.strip_prefix(':') != word.get(1..));
        before.map(|it| encode(it, 0).len()).sum()
    };
    words().flat_map(|word| encode(word, place(word))).collect()
}

fn nonce(chain: &Harness, wallet: Wallet) -> u64 {
    chain.head.account(wallet.address).nonce
}

/// The contract starts with 1 in slots 100 to 105, and has coins.
fn deploy(chain: &mut Harness, text: &str) -> Address {
    let (deployer, code) = (WALLETS[7], assemble(text));
    let fill = String::from_iter((100..106).map(|slot| format!("1 {slot} SSTORE ")));
    let copy = format!("{fill} {0} {0} CODESIZE SUB 0 CODECOPY {0} 0 RETURN", code.len());
    let nonce = nonce(chain, deployer);
    let tx = unsigned(nonce, TxKind::Create, BALANCE / 100, [assemble(&copy), code].concat());
    chain.send(deployer.sign(TxEip1559 { gas_limit: 2_000_000, ..tx }));
    assert!(chain.block().receipts[0].success);
    deployer.address.create(nonce)
}

fn request(to: Address) -> CallRequest {
    CallRequest { from: WALLETS[0].address, to: Some(to), ..CallRequest::default() }
}

fn priced(to: Address) -> CallRequest {
    CallRequest { max_fee: PRICE, tip: PRICE, ..request(to) }
}

fn estimate(chain: &Harness, request: &CallRequest) -> Result<u64, CallError> {
    estimate_gas(&chain.params, &*chain.head, request).map(|it| it.gas)
}

/// Sends `request` with its estimate, which it returns.
fn send(chain: &mut Harness, request: &CallRequest) -> u64 {
    let gas_limit = estimate(chain, request).unwrap();
    let tx = unsigned(nonce(chain, WALLETS[0]), request.to.into(), 0, Vec::new());
    chain.send(WALLETS[0].sign(TxEip1559 { gas_limit, ..tx }));
    assert!(chain.block().receipts[0].success);
    gas_limit
}

fn slot(chain: &Harness, address: Address, key: u64) -> U256 {
    chain.head.storage(address, U256::from(key))
}

/// Gives the first wallet the code `text`, and leaves it `balance`.
fn delegate(chain: &mut Harness, text: &str, balance: u128) -> Address {
    let (alice, bob) = alice_and_bob();
    let code = deploy(chain, text);
    chain.send(alice.pay(0, bob.address, BALANCE - balance - 21_000 * PRICE));
    let mut tx = probe::delegate(0, alice, 1, code);
    tx.to = PAYEE;
    chain.send(bob.sign(tx));
    chain.block();
    assert_eq!(chain.head.account(alice.address).balance, U256::from(balance));
    alice.address
}

fn ten_writes() -> String {
    String::from_iter((0..10).map(|slot| format!("1 {slot} SSTORE ")))
}

#[test]
fn a_delegated_wallet_pays_from_a_balance_that_the_most_gas_would_take() {
    let (balance, amount) = (10_000_000 * PRICE, 9_000_000 * PRICE);
    for ending in ["STOP", "@paid JUMPI 0 0 REVERT :paid"] {
        let mut chain = Harness::new();
        let code = format!("0 0 0 0 {amount} {PAYEE} GAS CALL {ending}");
        let request = priced(delegate(&mut chain, &code, balance));
        assert!(call(&chain.params, &*chain.head, &request).is_ok());
        let accessed = access_list(&chain.params, &*chain.head, &request).unwrap();
        assert!(accessed.result.is_ok());
        assert!(send(&mut chain, &request) < 100_000);
        assert_eq!(chain.head.account(PAYEE).balance, U256::from(amount));
    }
}

#[test]
fn a_delegated_wallet_that_cannot_pay_both_its_payee_and_its_gas_is_told_so() {
    let (mut chain, balance) = (Harness::new(), 10_000_000 * PRICE);
    let code = format!("0 0 0 0 {} {PAYEE} GAS CALL", balance - 30_000 * PRICE);
    let request = priced(delegate(&mut chain, &code, balance));
    let error = estimate(&chain, &request).unwrap_err();
    assert!(error.to_string().starts_with("insufficient funds"), "{error}");
}

#[test]
fn a_delegated_wallet_can_send_all_that_its_gas_leaves() {
    let (mut chain, balance) = (Harness::new(), 10_000_000 * PRICE);
    let code = format!("0 0 0 0 SELFBALANCE {PAYEE} GAS CALL");
    let request = priced(delegate(&mut chain, &code, balance));
    let gas = u128::from(send(&mut chain, &request));
    assert!(gas < 100_000);
    assert_eq!(chain.head.account(PAYEE).balance, U256::from(balance - gas * PRICE));
}

#[test]
fn a_loop_that_watches_its_gas_does_all_its_work() {
    let count = "0 :more 1 ADD DUP1 1000 GT 30000 GAS GT AND @more JUMPI";
    let mut chain = Harness::new();
    for (ending, key) in [("0 SSTORE", 0), ("GAS 1 SSTORE 2 SSTORE", 2)] {
        let to = deploy(&mut chain, &format!("{count} {ending}"));
        assert!(send(&mut chain, &request(to)) < 150_000);
        assert_eq!(slot(&chain, to, key), U256::from(1000));
    }
    let pays = deploy(&mut chain, &format!("0 0 0 0 {count} {PAYEE} 0 CALL"));
    send(&mut chain, &request(pays));
    assert_eq!(chain.head.account(PAYEE).balance, U256::from(1000));
    let logs = deploy(&mut chain, &format!("{count} 0 MSTORE 32 0 LOG0"));
    assert!(estimate(&chain, &request(logs)).unwrap() > 21_000 + 30_000 + 30 * 1000);
}

#[test]
fn a_loop_that_uses_any_gas_is_given_the_most() {
    let mut chain = Harness::with(|params| params.limits.tx_gas = 2_000_000);
    let to = deploy(&mut chain, "0 :more 1 ADD 30000 GAS GT @more JUMPI 0 SSTORE");
    assert_eq!(estimate(&chain, &request(to)), Ok(2_000_000));
}

#[test]
fn a_contract_that_only_notes_its_gas_is_not_given_the_most() {
    let mut chain = Harness::new();
    let to = deploy(&mut chain, "GAS 0 SSTORE GAS 0 MSTORE 32 0 LOG0");
    assert!(send(&mut chain, &request(to)) < 50_000);
}

#[test]
fn a_callee_that_is_chosen_by_the_gas_left_stays_the_same() {
    let mut chain = Harness::new();
    let [rich, poor] = [(); 2].map(|()| deploy(&mut chain, "1 0 SSTORE"));
    let code = format!("0 0 0 0 0 200000 GAS GT {poor} {rich} SUB MUL {poor} ADD GAS CALL");
    let to = deploy(&mut chain, &code);
    send(&mut chain, &request(to));
    assert_eq!([rich, poor].map(|it| slot(&chain, it, 0)), [U256::ONE, U256::ZERO]);
}

#[test]
fn too_little_gas_for_an_inner_call_is_an_error_however_the_caller_hides_it() {
    let mut chain = Harness::with(|params| params.limits.tx_gas = 2_000_000);
    let (writer, endless) = (deploy(&mut chain, &ten_writes()), deploy(&mut chain, ":a @a JUMP"));
    let refund = String::from_iter((100..106).map(|slot| format!("0 {slot} SSTORE ")));
    for (before, gas) in [("", "30000 GAS SUB"), ("", "2 GAS DIV"), (&*refund, "GAS")] {
        let caller = |callee| format!("{before} 0 0 0 0 0 {callee} {gas} CALL");
        let to = deploy(&mut chain, &caller(writer));
        let capped = CallRequest { gas: Some(150_000), ..request(to) };
        assert_eq!(estimate(&chain, &capped), Err(CallError::OutOfGas { gas: 150_000 }));
        assert!(estimate(&chain, &request(to)).unwrap() > 240_000);
        let to = deploy(&mut chain, &caller(endless));
        assert_eq!(estimate(&chain, &request(to)), Err(CallError::OutOfGas { gas: 2_000_000 }));
    }
    // A call that is given a fixed allowance runs out with any limit.
    let to = deploy(&mut chain, &format!("0 0 0 0 0 {endless} 5000 CALL"));
    assert!(send(&mut chain, &request(to)) < 40_000);
}

#[test]
fn the_next_block_has_a_parent_hash() {
    let mut chain = Harness::new();
    let to = deploy(&mut chain, "1 NUMBER SUB DUP1 BLOCKHASH SWAP1 SSTORE");
    chain.send(WALLETS[1].sign(unsigned(0, to.into(), 0, Vec::new())));
    let pending = chain.build().snapshot();
    let gas_limit = estimate_gas(&chain.params, &pending, &request(to)).unwrap().gas;
    let capped = CallRequest { gas: Some(30_000), ..request(to) };
    let error = estimate_gas(&chain.params, &pending, &capped).unwrap_err();
    assert_eq!(error, CallError::OutOfGas { gas: 30_000 });
    chain.block();
    chain.send(WALLETS[0].sign(TxEip1559 { gas_limit, ..unsigned(0, to.into(), 0, Vec::new()) }));
    assert!(chain.block().receipts[0].success);
}

#[test]
fn an_estimate_with_no_price_covers_what_a_contract_does_with_the_price() {
    let mut chain = Harness::new();
    let to = deploy(&mut chain, &format!("0 0 0 0 GASPRICE {PAYEE} 0 CALL"));
    send(&mut chain, &request(to));
    assert_eq!(chain.head.account(PAYEE).balance, U256::from(PRICE));
}

#[test]
fn an_access_list_leaves_out_authorities_and_the_recipients_delegate() {
    let (mut chain, (alice, bob)) = (Harness::new(), alice_and_bob());
    let code = deploy(&mut chain, "STOP");
    let grant = |wallet| probe::delegate(0, wallet, 0, code).authorization_list;
    let authorizations = [grant(bob), grant(WALLETS[2])].concat();
    let request = CallRequest { from: alice.address, authorizations, ..request(bob.address) };
    let accessed = access_list(&chain.params, &*chain.head, &request).unwrap();
    assert_eq!(accessed.list.0, []);
    assert_eq!(accessed.gas_used, call(&chain.params, &*chain.head, &request).unwrap().gas);
}

#[test]
fn a_payment_with_an_id_and_a_deadline_gets_the_light_estimate() {
    let chain = Harness::new();
    let listing = |keys: &[usize]| {
        let entry = |&keys| AccessListItem { address: PAYEE, storage_keys: vec![B256::ZERO; keys] };
        CallRequest { access_list: Vec::from_iter(keys.iter().map(entry)).into(), ..request(PAYEE) }
    };
    let request = listing(&[1, 0]);
    assert!(request.is_plain() && !listing(&[8]).is_plain());
    let light = estimate_lightly(&chain.params, &*chain.head, &request).unwrap();
    assert_eq!(light.gas, estimate_gas(&chain.params, &*chain.head, &request).unwrap().gas);
    assert_eq!(light.gas, 21_000 + 4_300 + 2_400);
}
