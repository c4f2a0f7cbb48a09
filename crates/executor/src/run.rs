//! Running one transaction on an overlay: on revm, or directly if it is a plain payment.

use std::cell::RefCell;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, U256};
use kestrel_rules::evm::{self, Evm, TRANSFER_GAS};
use kestrel_rules::meter::{self, Tip, Work};
use kestrel_rules::{AccountView, BlockEnv, Executed, NotExecuted};

use crate::known_hashes;
use crate::overlay::Overlay;

thread_local! {
    /// An EVM is costly to build and cannot move between threads, so an executor lends its state to
    /// the one of the thread that it is on.
    static EVM: RefCell<Evm<Box<Overlay>>> = {
        let mut evm = evm::new(Box::default());
        known_hashes::install(&mut evm);
        RefCell::new(evm)
    };
}

pub(crate) struct Ran {
    pub executed: Executed,
    /// What the operator is still to be paid. `executed` counts it as paid.
    pub tip: U256,
}

/// Runs a valid transaction that has its sender's next nonce, and leaves its writes in the trace.
/// What the trace has found before must be what the state holds.
pub(crate) fn run(
    env: &BlockEnv,
    state: &mut Box<Overlay>,
    sender: Address,
    tx: &TxEnvelope,
    limit: Work,
) -> Result<Ran, NotExecuted> {
    state.trace.forget_writes();
    let (price, operator) = (tx.effective_gas_price(Some(env.base_fee())), env.params.operator);
    let (mut executed, is_tip_burnt) = match transfer(state, sender, tx, price)? {
        Some(executed) => (executed, false),
        None => on_revm(env, state, sender, tx, limit)?,
    };
    let tip_per_gas = if is_tip_burnt { 0 } else { price - u128::from(env.base_fee()) };
    let tip = U256::from(tip_per_gas) * U256::from(executed.gas_used);
    executed.record_balance(operator, U256::ZERO, tip);
    Ok(Ran { executed, tip })
}

/// Also says whether the transaction destroyed the operator's account, and with it the tip.
fn on_revm(
    env: &BlockEnv,
    state: &mut Box<Overlay>,
    sender: Address,
    tx: &TxEnvelope,
    limit: Work,
) -> Result<(Executed, bool), NotExecuted> {
    EVM.with_borrow_mut(|evm| {
        evm::enter(evm, env);
        std::mem::swap(&mut evm.ctx.journaled_state.database, state);
        evm.ctx.tx = evm::tx_env(sender, tx);
        // If revm paid the operator, every transaction would read an account that the one before it
        // changed, and no speculation would stand.
        let result = meter::run(evm, limit, Tip::PaidByCaller);
        let journal = &mut evm.ctx.journaled_state;
        std::mem::swap(&mut journal.database, state);
        journal.inner.transaction_id = Default::default();

        // Draining, where revm's `finalize` would take the map, keeps its memory for the next one.
        let loaded = journal.inner.state.drain();
        let mut executed = result?;
        // Millions of receipts are kept until their blocks commit.
        executed.logs.shrink_to_fit();
        let mut is_tip_burnt = false;
        for (address, account) in loaded.filter(|(_, account)| account.is_touched()) {
            is_tip_burnt |= account.is_selfdestructed() && address == env.params.operator;
            state.stage(sender, address, account, &mut executed);
        }
        Ok((executed, is_tip_burnt))
    })
}

/// Checks the sender's funds, and then makes a plain payment between two accounts with no code,
/// which needs no EVM. `None` for anything else.
fn transfer(
    state: &mut Overlay,
    sender: Address,
    tx: &TxEnvelope,
    price: u128,
) -> Result<Option<Executed>, NotExecuted> {
    let payer_index = state.read_account(sender);
    let mut payer = state.trace.accounts[payer_index].found;
    payer.can_pay_for(tx)?;
    let is_plain = tx.input().is_empty()
        && tx.access_list().is_none_or(|list| list.is_empty())
        && tx.authorization_list().is_none()
        && !payer.has_code();
    // Every precompile's address is below 2^16.
    let Some(to) = tx.to().filter(|to| is_plain && *to != sender && to[..18] != [0; 18]) else {
        return Ok(None);
    };
    let payee_index = state.read_account(to);
    let mut payee = state.trace.accounts[payee_index].found;
    if payee.has_code() {
        return Ok(None);
    }
    let creates_account = payee == AccountView::default() && !tx.value().is_zero();
    let mut executed = Executed::payment(to, tx.value(), creates_account);
    let fee = U256::from(price) * U256::from(TRANSFER_GAS);
    payer.nonce += 1;
    payer.balance -= tx.value() + fee;
    payee.balance += tx.value();
    state.trace.accounts[payer_index].written = Some(payer);
    state.trace.accounts[payee_index].written = Some(payee);
    executed.record_balance(sender, fee, U256::ZERO);
    Ok(Some(executed))
}
