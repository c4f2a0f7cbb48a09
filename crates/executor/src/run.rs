//! Running one transaction on an overlay: directly if it is a payment or takes a known path, and
//! otherwise on revm.

use std::cell::RefCell;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, U256};
use kestrel_rules::evm::{self, Evm};
use kestrel_rules::meter::{self, Tip, Work};
use kestrel_rules::{BlockEnv, Executed, NotExecuted};

use crate::coin::{Coin, Payment};
use crate::overlay::Overlay;
use crate::paths::{self, Kind};
use crate::{Tuning, known_hashes};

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
    pub is_on_evm: bool,
}

/// Runs a valid transaction that has its sender's next nonce, and leaves its writes in the trace.
/// That must be empty before.
pub(crate) fn run(
    (env, tuning): (&BlockEnv, &Tuning),
    state: &mut Box<Overlay>,
    sender: Address,
    tx: &TxEnvelope,
    limit: Work,
) -> Result<Ran, NotExecuted> {
    let at = state.read_account(sender);
    state.trace.accounts[at].found.can_pay_for(tx)?;
    tx.to().into_iter().for_each(|to| _ = state.read_account(to));
    let kind = Kind::of(env, tx);
    let direct = match kind {
        Some(kind) => kind.tree().and_then(|tree| paths::run(&tree, env, state, tx)),
        None => pay(env, state, sender, tx),
    };
    if let Some(ran) = direct {
        return Ok(ran);
    }
    let (mut executed, is_tip_burnt) = on_revm(env, state, sender, tx, limit)?;
    if let Some(kind) = kind {
        paths::learn((kind, tuning.price_of_learning), env, state, tx, &executed);
    }
    let tip_per_gas = tx.effective_gas_price(Some(env.base_fee())) - u128::from(env.base_fee());
    let gas = if is_tip_burnt { 0 } else { executed.gas_used };
    let tip = U256::from(tip_per_gas) * U256::from(gas);
    executed.record_balance(env.params.operator, U256::ZERO, tip);
    Ok(Ran { executed, tip, is_on_evm: true })
}

/// `None` for anything but a payment between two accounts with no code, which the payer can afford.
fn pay(env: &BlockEnv, state: &mut Overlay, sender: Address, tx: &TxEnvelope) -> Option<Ran> {
    let (payment, coin) = (Payment::of(sender, tx)?, Coin::of(env, tx)?);
    state.trace.settle([sender, payment.to], |both| payment.settle(env, (sender, &coin), both))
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
