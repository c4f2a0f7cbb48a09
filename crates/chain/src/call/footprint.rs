//! What a block's writes replaced, and what it paid to whom. No block records either, so a node that
//! wants them runs the block again, away from the thread that follows the chain.

use alloy_primitives::{Address, B256, Bytes, Log, U256};
use alloy_sol_types::SolEvent;
use kestrel_executor::View;
use kestrel_protocol::Changes;
use kestrel_rules::{AccountView, StateView, blocked, contracts::installed_by_upgrade, v1};
use kestrel_state::{Side, State};
use revm::context::Transaction;
use revm::state::EvmState;

use super::rerun::{Diverges, Rerun};
use super::transfers::{self, COIN, Transfers};
use crate::Block;

#[derive(Default)]
pub struct Footprint {
    /// Each with the step that replaced it. Step 0 opens the block, transaction `i` is step `i + 1`,
    /// and the step after the last pays the operator.
    pub replaced: Vec<(u32, Replaced)>,
    /// In order, each with its transaction's index.
    pub transfers: Vec<(u32, Transfer)>,
    /// What each transaction's sender paid for gas.
    pub fees: Vec<U256>,
}

/// A value that a write replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Replaced {
    Account(Address, AccountView),
    Slot(Address, U256, U256),
    /// Code that an account had, with its hash. Later states need not hold it.
    Code(B256, Bytes),
}

/// A payment of coin at any depth, or an ERC-20 `Transfer` event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub from: Address,
    pub to: Address,
    pub amount: U256,
    pub token: Option<Address>,
}

impl Transfer {
    /// ERC-721's event has the same signature, with one more topic and no data.
    fn logged(log: &Log) -> Option<Self> {
        let [signature, from, to] = log.topics() else { return None };
        let amount = B256::try_from(&log.data.data[..]).ok()?.into();
        (*signature == transfers::Transfer::SIGNATURE_HASH).then(|| Self {
            from: Address::from_word(*from),
            to: Address::from_word(*to),
            amount,
            token: Some(log.address).filter(|token| *token != COIN),
        })
    }
}

/// The state after what the rules write in `block` before its first transaction, and those writes.
fn open(parent: &Block, block: &Block) -> (State, Vec<Changes>) {
    let (old, new) = (parent.env.version, block.env.version);
    let leaving_v1 = (old == v1::VERSION && new > old).then(|| v1::upgrade_changes(parent));
    let installed = installed_by_upgrade(old, &block.env, |address| parent.account(address));
    let amendment = block.manifest.amendment();
    let wallets = amendment.and_then(|amendment| {
        parent.env.blocked.clone().amend(amendment, parent.account(blocked::ADDRESS))
    });
    let all = Vec::from_iter(leaving_v1.into_iter().chain(installed).chain(wallets));
    (all.iter().fold(parent.state.aside(Side::Draft), |state, changes| state.apply(changes)), all)
}

/// The state on which `block`'s first transaction ran.
pub fn state_at_opening(parent: &Block, block: &Block) -> impl StateView + use<> {
    View::from(open(parent, block).0).in_block(block.env.clone())
}

/// `block` must have its transactions and receipts. The slots that the first block of protocol
/// version 2 wiped from the gateway are not listed, since only their hashes are known.
pub fn footprint(parent: &Block, block: &Block) -> Result<Footprint, Diverges> {
    let (mut found, (state, opened)) = (Footprint::default(), open(parent, block));
    for (address, change) in opened.into_iter().flat_map(|changes| changes.accounts) {
        let after = change.as_ref().map(AccountView::from).unwrap_or_default();
        found.note_account(0, parent, address, after);
        let slots = change.into_iter().flat_map(|change| change.storage);
        let slots = slots.map(|(at, _)| Replaced::Slot(address, at, parent.storage(address, at)));
        found.replaced.extend(slots.map(|slot| (0, slot)));
    }
    let opening = View::from(state.clone()).in_block(block.env.clone());
    let mut rerun = Rerun::<Transfers>::new(&opening);
    for (index, (tx, receipt)) in (0..).zip(block.txs.iter().zip(&block.receipts)) {
        let env = rerun.as_it_ran(tx.sender, &tx.raw, receipt.success)?;
        let price = env.effective_gas_price(block.env.base_fee().into());
        let (done, Transfers { logs, .. }) = rerun.inspect(env, Transfers::default())?;
        Diverges::check_gas(tx.hash, done.result.tx_gas_used(), receipt.gas_used)?;
        found.fees.push(U256::from(price) * U256::from(receipt.gas_used));
        found.transfers.extend(logs.iter().filter_map(Transfer::logged).map(|it| (index, it)));
        found.note_writes(index + 1, rerun.view(), &done.state);
        rerun.overlay().commit(done.state);
    }
    if let Some(payout) = block.withdrawal {
        let before = Replaced::Account(payout.address, rerun.view().account(payout.address));
        found.replaced.push((block.txs.len() as u32 + 1, before));
        rerun.overlay().credit(payout.address, payout.amount_wei());
    }
    // Hashing would cost as much as all the rest, so a release relies on the check of the gas.
    debug_assert_eq!(state.apply(&rerun.overlay().take_changes()).root(), block.header.state_root);
    Ok(found)
}

impl Footprint {
    fn note_writes(&mut self, step: u32, before: &dyn StateView, written: &EvmState) {
        // Only an account that its own transaction made can be destroyed, so it had no storage.
        for (&address, account) in written.iter().filter(|(_, account)| account.is_touched()) {
            let (info, mut after) = (&account.info, AccountView::default());
            if !account.is_selfdestructed() {
                let (nonce, balance, code_hash) = (info.nonce, info.balance, info.code_hash);
                after = AccountView { nonce, balance, code_hash };
                self.replaced.extend(account.changed_storage_slots().map(|(slot, value)| {
                    (step, Replaced::Slot(address, *slot, value.original_value))
                }));
            }
            self.note_account(step, before, address, after);
        }
    }

    fn note_account(&mut self, step: u32, state: &dyn StateView, at: Address, after: AccountView) {
        let before = state.account(at);
        if before != after {
            self.replaced.push((step, Replaced::Account(at, before)));
        }
        if before.has_code() && before.code_hash != after.code_hash {
            let code = state.code_by_hash(before.code_hash);
            self.replaced.push((step, Replaced::Code(before.code_hash, code)));
        }
    }
}
