//! Transactions that use contracts: `contracts/Probe.sol`, and creations that destroy themselves.

use alloy_consensus::{TxEip1559, TxEip7702};
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, B256, TxKind, U256, hex};
use alloy_sol_types::{SolCall, sol};
use kestrel_chain::testing::{Wallet, unsigned, withdraw_input};
use kestrel_protocol::{Amount, gateway};

sol! {
    struct Call { address to; uint256 value; bytes data; bool mayFail; }
    function run(Call[] calls) payable;
    function observe();
    function forget();
}

pub fn deploy(nonce: u64) -> TxEip1559 {
    let code = hex::decode(include_str!("../../../../contracts/compiled/Probe.hex")).unwrap();
    // Returns everything after its own ten bytes.
    let length = (code.len() as u16).to_be_bytes();
    let init = [&[0x61][..], &length, &hex!("80600a5f395ff3"), &code].concat();
    TxEip1559 { gas_limit: 1_000_000, ..unsigned(nonce, TxKind::Create, 0, init) }
}

pub fn run(nonce: u64, probe: Address, calls: Vec<Call>) -> TxEip1559 {
    let value = calls.iter().map(|call| call.value.to::<Amount>()).sum();
    unsigned(nonce, probe.into(), value, runCall { calls }.abi_encode())
}

/// A withdrawal of 100.
pub fn withdrawal(reference: u8, allocation: B256, may_fail: bool) -> Call {
    let data = withdraw_input(B256::with_last_byte(reference), allocation, "bank-02").into();
    Call { to: gateway::ADDRESS, value: U256::from(100), data, mayFail: may_fail }
}

/// Creates a contract with `value` that at once self-destructs to `heir`, or to itself.
pub fn self_destruct(nonce: u64, value: Amount, heir: Option<Address>) -> TxEip1559 {
    let push_heir = heir.map_or(vec![0x30], |heir| [&[0x73], &heir[..]].concat());
    unsigned(nonce, TxKind::Create, value, [push_heir, vec![0xff]].concat())
}

/// Has `authority`, at `authority_nonce`, delegate to `code`, and then calls it.
pub fn delegate(nonce: u64, authority: Wallet, authority_nonce: u64, code: Address) -> TxEip7702 {
    let grant = Authorization { chain_id: U256::ZERO, address: code, nonce: authority_nonce };
    let signature = authority.sign_hash(grant.signature_hash());
    let base = unsigned(nonce, authority.address.into(), 0, observeCall {}.abi_encode());
    TxEip7702 {
        chain_id: base.chain_id,
        nonce,
        gas_limit: base.gas_limit,
        max_fee_per_gas: base.max_fee_per_gas,
        max_priority_fee_per_gas: base.max_priority_fee_per_gas,
        to: authority.address,
        input: base.input,
        authorization_list: vec![grant.into_signed(signature)],
        ..TxEip7702::default()
    }
}
