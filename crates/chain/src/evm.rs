//! Running one transaction on revm, under Osaka's rules with a base fee of 0.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::LazyLock;

use alloy_consensus::{Transaction, TxEnvelope, Typed2718};
use alloy_primitives::{Address, B256, Bytes, Log, U256};
use kestrel_protocol::{Leg, LegKind, Params, gateway};
use revm::context::result::{EVMError, HaltReason};
use revm::context::{BlockEnv, Context, TxEnv};
use revm::context_interface::{cfg::GasParams, either::Either};
use revm::handler::{FrameResult, Handler, MainnetContext, MainnetEvm};
use revm::primitives::hardfork::SpecId;
use revm::state::{Account, AccountInfo, Bytecode};
use revm::{Database, MainBuilder};

use crate::AccountView;
use crate::overlay::Overlay;

const FORK: SpecId = SpecId::OSAKA;
pub(crate) const TRANSFER_GAS: u64 = 21_000;

pub(crate) type Evm<DB> = MainnetEvm<MainnetContext<DB>>;

thread_local! {
    /// An EVM is costly to build and cannot move between threads, so a pending block lends its
    /// state to the one of the thread that it is on.
    static EVM: RefCell<Evm<Overlay>> = RefCell::new(new(Overlay::default()));
}

/// What a transaction did.
pub(crate) struct Executed {
    pub success: bool,
    pub gas_used: u64,
    /// The price of writing, once each, the slots that it changed.
    pub storage_gas: u64,
    pub logs: Vec<Log>,
    /// What the operator is still to be paid. `flow` counts it as paid.
    pub fee: U256,
    pub flow: CashFlow,
    /// Accounts other than the sender whose nonce rose, each with its nonce before.
    pub authorities: Vec<(Address, u64)>,
}

/// How a transaction changed balances, modulo 2^256.
#[derive(Default)]
pub(crate) struct CashFlow {
    everyone: U256,
    gateway: U256,
}

impl CashFlow {
    pub fn record(&mut self, address: Address, before: U256, after: U256) {
        let gain = after.wrapping_sub(before);
        self.everyone = self.everyone.wrapping_add(gain);
        if address == gateway::ADDRESS {
            self.gateway = gain;
        }
    }

    /// Whether all the cash is still there, and only `legs` moved it in or out of circulation.
    /// `SELFDESTRUCT` can break both: it burns a new contract's balance, or forces it on the gateway.
    pub fn is_explained_by(&self, legs: &[Leg]) -> bool {
        let by_legs = legs.iter().fold(U256::ZERO, |sum, leg| match leg.kind {
            LegKind::Withdrawal => sum.wrapping_add(U256::from(leg.amount)),
            LegKind::Deposit => sum.wrapping_sub(U256::from(leg.amount)),
        });
        self.everyone.is_zero() && self.gateway == by_legs
    }
}

/// Ethereum's rules, but the caller pays the operator. Otherwise every transaction would read an
/// account that the one before it changed, and no [speculation](crate::speculation) would stand.
struct FeeUnpaid;

impl Handler for FeeUnpaid {
    type Evm = Evm<Overlay>;
    type Error = EVMError<Infallible>;
    type HaltReason = HaltReason;

    fn reward_beneficiary(
        &self,
        _: &mut Self::Evm,
        _: &mut FrameResult,
    ) -> Result<(), Self::Error> {
        Ok(())
    }
}

pub(crate) fn new<DB: Database>(db: DB) -> Evm<DB> {
    Context::<BlockEnv, TxEnv, _, _, _, _>::new(db, FORK).build_mainnet()
}

/// Puts `evm` in one block of this chain.
pub(crate) fn enter<DB: Database>(evm: &mut Evm<DB>, params: &Params, number: u64, timestamp: u64) {
    evm.ctx.cfg.chain_id = params.chain_id;
    let block = &mut evm.ctx.block;
    block.number = U256::from(number);
    block.timestamp = U256::from(timestamp);
    block.beneficiary = params.operator;
    block.gas_limit = params.limits.block_gas;
}

/// Executes a transaction that passed the stateless checks, has its sender's next nonce and is
/// funded, and writes its effects to `state`, all but the [`Executed::fee`]. `None` means that
/// Ethereum would not take it.
pub(crate) fn execute(
    params: &Params,
    timestamp: u64,
    state: &mut Overlay,
    sender: Address,
    tx: &TxEnvelope,
) -> Option<Executed> {
    if let Some(executed) = transfer(state, sender, tx) {
        return Some(executed);
    }
    EVM.with_borrow_mut(|evm| {
        enter(evm, params, state.parent().header.number + 1, timestamp);
        std::mem::swap(&mut evm.ctx.journaled_state.database, state);
        evm.ctx.tx = tx_env(sender, tx);
        let result = FeeUnpaid.run(evm);
        let journal = &mut evm.ctx.journaled_state;
        std::mem::swap(&mut journal.database, state);

        // Draining, where revm's `finalize` would take the map, keeps its memory for the next one.
        let touched = journal.inner.state.drain();
        let executed = result.ok().map(|result| {
            let fee = fee(tx, result.tx_gas_used());
            let mut executed = Executed {
                success: result.is_success(),
                gas_used: result.tx_gas_used(),
                storage_gas: 0,
                logs: if result.is_success() { result.into_logs() } else { Vec::new() },
                fee,
                flow: CashFlow { everyone: fee, gateway: U256::ZERO },
                authorities: Vec::new(),
            };
            for (address, account) in touched.filter(|(_, account)| account.is_touched()) {
                executed.storage_gas += storage_gas(&account);
                let (before, after) = state.commit(address, account);
                executed.flow.record(address, before.balance, after.balance);
                if address != sender && after.nonce > before.nonce {
                    executed.authorities.push((address, before.nonce));
                }
            }
            executed
        });
        journal.inner.transaction_id = Default::default();
        executed
    })
}

fn fee(tx: &TxEnvelope, gas_used: u64) -> U256 {
    U256::from(tx.priority_fee_or_price()) * U256::from(gas_used)
}

fn storage_gas(account: &Account) -> u64 {
    let changed = account.storage.values().filter(|slot| slot.is_changed());
    changed.map(|slot| if slot.original_value.is_zero() { 22_100 } else { 5_000 }).sum()
}

/// A plain payment between accounts with no code, which needs no EVM. `None` for anything else.
fn transfer(state: &mut Overlay, sender: Address, tx: &TxEnvelope) -> Option<Executed> {
    let to = tx.to()?;
    let plain = tx.input().is_empty()
        && tx.access_list().is_none_or(|list| list.is_empty())
        && tx.authorization_list().is_none()
        // Every precompile's address is below 2^16.
        && to[..18] != [0; 18];
    if !plain || state.account(sender).has_code() || state.account(to).has_code() {
        return None;
    }
    let fee = fee(tx, TRANSFER_GAS);
    state.update(sender, |account| {
        account.nonce += 1;
        account.balance -= tx.value() + fee;
    });
    state.update(to, |account| account.balance += tx.value());
    Some(Executed {
        success: true,
        gas_used: TRANSFER_GAS,
        storage_gas: 0,
        logs: Vec::new(),
        fee,
        flow: CashFlow::default(),
        authorities: Vec::new(),
    })
}

fn tx_env(sender: Address, tx: &TxEnvelope) -> TxEnv {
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
    static GAS: LazyLock<GasParams> = LazyLock::new(|| GasParams::new_spec(FORK));
    let access = tx.access_list().map_or(&[][..], |list| list);
    let gas = GAS.initial_tx_gas(
        tx.input(),
        tx.is_create(),
        access.len() as u64,
        access.iter().map(|item| item.storage_keys.len() as u64).sum(),
        tx.authorization_count().unwrap_or(0),
        None,
    );
    gas.initial_total_gas().max(gas.floor_gas())
}

/// An account as revm wants it. No empty account is ever stored, so empty means absent.
pub(crate) fn account_info(account: AccountView) -> Option<AccountInfo> {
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
pub(crate) fn analyse(code: Bytes) -> Bytecode {
    Bytecode::new_raw_checked(code.clone()).unwrap_or_else(|_| Bytecode::new_legacy(code))
}

impl Database for Overlay {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(account_info(self.account(address)))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(self.code(hash))
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(Overlay::storage(self, address, slot))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        Ok(self.parent().hash_at(number))
    }
}
