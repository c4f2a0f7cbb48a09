//! Running one transaction on an overlay: directly if it is a payment or takes a known path, and
//! otherwise on revm.

use std::cell::RefCell;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, U256};
use kestrel_rules::evm::{self, Evm};
use kestrel_rules::meter::{self, Tip, Work};
use kestrel_rules::{BlockEnv, Executed, NotExecuted};

use crate::coin::{self, Coin};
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

impl Ran {
    pub fn without_evm(env: &BlockEnv, tx: &TxEnvelope, mut executed: Executed) -> Self {
        let tip_per_gas = tx.effective_gas_price(Some(env.base_fee())) - u128::from(env.base_fee());
        let tip = U256::from(tip_per_gas) * U256::from(executed.gas_used);
        executed.record_balance(env.params.operator, U256::ZERO, tip);
        Self { executed, tip, is_on_evm: false }
    }
}

/// Runs a valid transaction that has its sender's next nonce, and leaves its writes in the trace.
/// What the trace has found before must be what the state holds, and start with the sender.
pub(crate) fn run(
    (env, tuning): (&BlockEnv, &Tuning),
    state: &mut Box<Overlay>,
    sender: Address,
    tx: &TxEnvelope,
    limit: Work,
) -> Result<Ran, NotExecuted> {
    state.trace.forget_writes();
    let at = state.read_account(sender);
    state.trace.accounts[at].found.can_pay_for(tx)?;
    tx.to().into_iter().for_each(|to| _ = state.read_account(to));
    let kind = Kind::of(env, tx);
    let direct = match kind {
        Some(kind) => kind.tree().and_then(|tree| paths::run(&tree, env, state, tx)),
        None => pay(env, state, sender, tx),
    };
    if let Some((executed, _)) = direct {
        return Ok(Ran::without_evm(env, tx, executed));
    }
    let (executed, is_tip_burnt) = on_revm(env, state, sender, tx, limit)?;
    if let Some(kind) = kind {
        paths::learn((kind, tuning.price_of_learning), env, state, tx, &executed);
    }
    Ok(match is_tip_burnt {
        true => Ran { executed, tip: U256::ZERO, is_on_evm: true },
        false => Ran { is_on_evm: true, ..Ran::without_evm(env, tx, executed) },
    })
}

/// `None` for anything but a payment between two accounts with no code, which the payer can afford.
pub(crate) fn pay(
    env: &BlockEnv,
    state: &mut Overlay,
    sender: Address,
    tx: &TxEnvelope,
) -> Option<(Executed, Coin)> {
    let payee = coin::payee(sender, tx)?;
    let at = state.read_account(payee);
    let is_new = coin::is_payee_new(&state.trace.accounts[at].found)?;
    let (executed, coin) = coin::payment(env, [sender, payee], tx, is_new);
    coin.settle(&mut state.trace.accounts)?;
    Some((executed, coin))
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
