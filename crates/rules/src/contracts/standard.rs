//! The contracts that Ethereum's tools expect at the same address on every chain.
//!
//! Elsewhere most of them are deployed by transactions that are signed for no chain, which Kestrel
//! does not take. So the rules install them. Their bytecode is part of the protocol, and
//! `contracts/THIRD-PARTY.md` says where each comes from.

use alloy_primitives::{Address, Bytes, TxKind, address};
use kestrel_protocol::Changes;
use revm::ExecuteCommitEvm;
use revm::context::TxEnv;
use revm::database::InMemoryDB;
use revm::state::AccountInfo;
use tempo_contracts::contracts::ARACHNID_CREATE2_FACTORY_BYTECODE;
use tempo_contracts::{
    ARACHNID_CREATE2_FACTORY_ADDRESS as CREATE2_DEPLOYER, CreateX, MULTICALL3_ADDRESS, Multicall3,
    SAFE_DEPLOYER_ADDRESS, SafeDeployer,
};

use super::from_hex;
use crate::{AccountView, evm};

/// CreateX has the address of this account's first contract.
const CREATEX_CREATOR: Address = address!("0xeD456e05CaAb11d66C4c797dD6c1D6f9A7F352b5");
/// The calls of the CREATE2 deployer that make ERC-4337's entry points 0.7 and 0.8.
const ENTRY_POINTS: [&str; 2] = [
    include_str!("../../../../contracts/compiled/EntryPoint07.deploy.hex"),
    include_str!("../../../../contracts/compiled/EntryPoint08.deploy.hex"),
];

/// What installs them in a state whose accounts `account` gives. An address keeps its coins, and
/// one that is in use already is left alone, as a creation would leave it.
pub fn standard_contracts(chain_id: u64, account: impl Fn(Address) -> AccountView) -> Changes {
    let (deployed, mut changes) = (deploy(chain_id).cache, Changes::default());
    for (address, made) in deployed.accounts {
        let old = account(address);
        let new = AccountView { nonce: made.info.nonce, code_hash: made.info.code_hash, ..old };
        if new.has_code() && old.nonce == 0 && !old.has_code() {
            changes.accounts.push((address, new.as_change(made.storage.into_iter().collect())));
            changes.code.push(deployed.contracts[&new.code_hash].original_bytes());
        }
    }
    changes
}

/// Deploys them on an empty chain, since constructors build addresses and the chain's ID into code.
fn deploy(chain_id: u64) -> InMemoryDB {
    let mut state = InMemoryDB::default();
    for (address, code) in [
        (CREATE2_DEPLOYER, ARACHNID_CREATE2_FACTORY_BYTECODE),
        (SAFE_DEPLOYER_ADDRESS, SafeDeployer::DEPLOYED_BYTECODE.clone()),
        (MULTICALL3_ADDRESS, Multicall3::DEPLOYED_BYTECODE.clone()),
    ] {
        state.insert_account_info(address, AccountInfo::from_bytecode(evm::analyse(code)));
    }
    let mut evm = evm::new(state);
    evm.ctx.cfg.chain_id = chain_id;
    let createx: (TxKind, Bytes) = (TxKind::Create, CreateX::BYTECODE.clone());
    let entry_points = ENTRY_POINTS.map(|call| (CREATE2_DEPLOYER.into(), from_hex(call)));
    for (nonce, (kind, data)) in (0..).zip([createx].into_iter().chain(entry_points)) {
        let caller = CREATEX_CREATOR;
        let tx = TxEnv { caller, nonce, kind, data, chain_id: None, ..TxEnv::default() };
        let result = evm.transact_commit(tx).expect("the deployment is a valid transaction");
        assert!(result.is_success(), "a standard contract's constructor failed");
    }
    evm.ctx.journaled_state.database
}
