//! Setting revm up for this chain: Osaka's rules, with a base fee that never moves.

use std::convert::Infallible;
use std::sync::LazyLock;

use alloy_consensus::{Transaction, TxEnvelope, Typed2718};
use alloy_primitives::{Address, B256, Bytes, U256};
use revm::context::{Context, TxEnv};
use revm::context_interface::{cfg::GasParams, either::Either};
use revm::handler::{MainnetContext, MainnetEvm};
use revm::interpreter::InitialAndFloorGas;
use revm::primitives::hardfork::SpecId;
use revm::state::{AccountInfo, Bytecode};
use revm::{Database, MainBuilder};

use crate::{AccountView, BlockEnv, StateView};

pub const FORK: SpecId = SpecId::OSAKA;
pub const TRANSFER_GAS: u64 = 21_000;
pub static GAS: LazyLock<GasParams> = LazyLock::new(|| GasParams::new_spec(FORK));

pub type Evm<DB> = MainnetEvm<MainnetContext<DB>>;

pub fn new<DB: Database>(db: DB) -> Evm<DB> {
    Context::<revm::context::BlockEnv, TxEnv, _, _, _, _>::new(db, FORK).build_mainnet()
}

/// Puts `evm` in one block of this chain.
pub fn enter<DB: Database>(evm: &mut Evm<DB>, env: &BlockEnv) {
    evm.ctx.cfg.chain_id = env.params.chain_id;
    evm.ctx.block = block_env(env);
}

pub fn block_env(env: &BlockEnv) -> revm::context::BlockEnv {
    revm::context::BlockEnv {
        number: U256::from(env.number()),
        timestamp: U256::from(env.timestamp),
        beneficiary: env.params.operator,
        gas_limit: env.gas_limit(),
        basefee: env.base_fee(),
        ..Default::default()
    }
}

pub fn tx_env(sender: Address, tx: &TxEnvelope) -> TxEnv {
    let authorizations = tx.authorization_list().unwrap_or_default();
    TxEnv {
        tx_type: tx.ty(),
        caller: sender,
        gas_limit: tx.gas_limit(),
        gas_price: tx.max_fee_per_gas(),
        gas_priority_fee: tx.max_priority_fee_per_gas(),
        kind: tx.kind(),
        value: tx.value(),
        data: tx.input().clone(),
        nonce: tx.nonce(),
        chain_id: tx.chain_id(),
        access_list: tx.access_list().cloned().unwrap_or_default(),
        authorization_list: authorizations.iter().cloned().map(Either::Left).collect(),
        blob_hashes: Vec::new(),
        max_fee_per_blob_gas: 0,
    }
}

/// The least gas that Ethereum lets `tx` name.
pub(crate) fn intrinsic_gas(tx: &TxEnvelope) -> u64 {
    let gas = initial_gas(tx);
    gas.initial_total_gas().max(gas.floor_gas())
}

/// What a transaction with no authorization pays for, if its code spent and earned back so much.
#[inline]
pub fn gas_used(initial: InitialAndFloorGas, spent: u64, refund: u64) -> u64 {
    let spent = initial.initial_total_gas() + spent;
    (spent - refund.min(spent / GAS.max_refund_quotient())).max(initial.floor_gas())
}

/// What `tx` costs before any code runs, and the least that its data costs.
pub fn initial_gas(tx: &TxEnvelope) -> InitialAndFloorGas {
    let access = tx.access_list().map_or(&[][..], |list| list);
    GAS.initial_tx_gas(
        tx.input(),
        tx.is_create(),
        access.len() as u64,
        access.iter().map(|item| item.storage_keys.len() as u64).sum(),
        tx.authorization_count().unwrap_or(0),
        None,
    )
}

/// An account as revm wants it. No empty account is ever stored, so empty means absent.
pub fn account_info(account: AccountView) -> Option<AccountInfo> {
    let AccountView { nonce, balance, code_hash } = account;
    (account != AccountView::default()).then_some(AccountInfo {
        balance,
        nonce,
        code_hash,
        account_id: None,
        code: None,
    })
}

/// Code that starts like an EIP-7702 delegation and is not one can only come from genesis. It halts.
pub fn analyse(code: Bytes) -> Bytecode {
    Bytecode::new_raw_checked(code.clone()).unwrap_or_else(|_| Bytecode::new_legacy(code))
}

/// Lets revm read a view.
pub struct ViewDb<'a>(pub &'a dyn StateView);

impl Database for ViewDb<'_> {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(account_info(self.0.account(address)))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(analyse(self.0.code_by_hash(hash)))
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.0.storage(address, slot))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        Ok(self.0.block_hash(number))
    }
}
