//! The wallets that the operator has blocked, and the transactions that undone blocks had refused,
//! or that [may only repeat themselves](repeats).
//!
//! They are the storage of one account, so the state root covers them, and checkpoints, rewinds and
//! past state need nothing new. Only an amendment writes there, before its block's first transaction.
//!
//! | Slot | Value |
//! | --- | --- |
//! | A wallet's address | 1 while it is blocked, and 2 once it has been unblocked |
//! | 2^160 | How many wallets have such a value |
//! | 2^160 + n | The nth of them, counted from 1 |
//! | 2^161 | How many transactions are listed |
//! | 2^161 + n | The hash of the nth, counted from 1 |

use std::sync::Arc;

use alloy_primitives::{
    Address, U256, address,
    map::{AddressMap, B256Set, FbMap},
};
use kestrel_protocol::{
    Amendment, Changes, TxHash,
    undone::{Effects, as_reverted, call_id, effects_in},
};
use revm::context::JournalEntry;
use smallvec::SmallVec;

use crate::{AccountView, Executed, StateView, Tx, repeats};

pub const ADDRESS: Address = address!("0xb10cced000000000000000000000000000007447");
const COUNT_SLOT: U256 = U256::from_limbs([0, 0, 1 << 32, 0]);
const REFUSED_COUNT_SLOT: U256 = U256::from_limbs([0, 0, 1 << 33, 0]);
const BLOCKED: U256 = U256::ONE;
const UNBLOCKED: U256 = U256::from_limbs([2, 0, 0, 0]);

fn word(wallet: Address) -> U256 {
    wallet.into_word().into()
}

/// Reads the storage, so it is right for past states and for overrides too.
pub fn is_blocked(view: &dyn StateView, wallet: Address) -> bool {
    view.storage(ADDRESS, word(wallet)) == BLOCKED
}

/// A copy of that storage, which spares execution two hashes and two walks of a trie for each payment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Index {
    wallets: Arc<AddressMap<bool>>,
    refused: Arc<B256Set>,
    /// The calls among those. One that is listed with two results has `None`, which no run matches.
    effects: Arc<FbMap<16, Option<Effects>>>,
}

impl Index {
    /// `storage` reads a slot of [`ADDRESS`].
    pub fn read(storage: impl Fn(&U256) -> U256) -> Self {
        let entry = |nth: u64| {
            let wallet = storage(&(COUNT_SLOT + U256::from(nth)));
            (Address::from_word(wallet.into()), storage(&wallet) == BLOCKED)
        };
        let hash = |nth: u64| TxHash::from(storage(&(REFUSED_COUNT_SLOT + U256::from(nth))));
        let wallets = Arc::new((1..=storage(&COUNT_SLOT).to()).map(entry).collect());
        let mut this = Self { wallets, ..Self::default() };
        (1..=storage(&REFUSED_COUNT_SLOT).to()).for_each(|nth| _ = this.list(hash(nth)));
        this
    }

    /// It says whether the hash is new.
    fn list(&mut self, hash: TxHash) -> bool {
        let is_new = Arc::make_mut(&mut self.refused).insert(hash);
        if let Some((call, effects)) = effects_in(&hash).filter(|_| is_new) {
            let entry = Arc::make_mut(&mut self.effects).entry(call);
            entry.and_modify(|it| *it = None).or_insert(Some(effects));
        }
        is_new
    }

    #[inline]
    pub fn has(&self, wallet: &Address) -> bool {
        self.wallets.get(wallet) == Some(&true)
    }

    #[inline]
    pub fn was_refused(&self, hash: &TxHash) -> bool {
        self.refused.contains(hash)
    }

    /// Whether an undone block limits what it may do.
    #[inline]
    pub fn has_run_before(&self, hash: &TxHash) -> bool {
        self.refused.contains(&as_reverted(*hash)) || self.effects.contains_key(&call_id(hash))
    }

    /// Whether this run would succeed in a way that its first did not.
    pub(crate) fn forbids(&self, tx: &Tx, executed: &Executed) -> bool {
        let effects = || {
            repeats::effects(
                &executed.logs,
                repeats::sum_of_coin(tx.sender, &executed.parties, executed.payouts),
            )
        };
        let differ = |first: &Option<Effects>| *first != Some(effects());
        executed.success
            && (self.refused.contains(&as_reverted(tx.hash))
                || self.effects.get(&call_id(&tx.hash)).is_some_and(differ))
    }

    /// Takes an amendment's lists, and returns the writes that keep the storage the same.
    /// `account` is that of [`ADDRESS`].
    pub fn amend(
        &mut self,
        Amendment { wallets, refused, .. }: &Amendment,
        account: AccountView,
    ) -> Option<Changes> {
        if wallets.is_empty() && refused.is_empty() {
            return None;
        }
        let (all, mut storage) = (Arc::make_mut(&mut self.wallets), Vec::new());
        for (&wallet, &is_blocked) in wallets.iter() {
            storage.push((word(wallet), if is_blocked { BLOCKED } else { UNBLOCKED }));
            if all.insert(wallet, is_blocked).is_none() {
                storage.push((COUNT_SLOT + U256::from(all.len()), word(wallet)));
            }
        }
        storage.push((COUNT_SLOT, U256::from(all.len())));
        for &hash in refused.iter() {
            if self.list(hash) {
                storage.push((REFUSED_COUNT_SLOT + U256::from(self.refused.len()), hash.into()));
            }
        }
        if !refused.is_empty() {
            storage.push((REFUSED_COUNT_SLOT, U256::from(self.refused.len())));
        }
        // Ethereum deletes an account that has no nonce, balance or code.
        let change = AccountView { nonce: 1, ..account }.as_change(storage);
        Some(Changes { accounts: vec![(ADDRESS, change)], code: Vec::new() })
    }
}

/// Those besides its sender whose authorization a transaction carries, or whose coin it moves.
pub(crate) type Parties = SmallVec<[Address; 1]>;

/// Who paid whom how much. Balances would not show coin that only passed through an account.
/// revm's journal does, and has dropped whatever was reverted.
pub(crate) fn payments(journal: &[JournalEntry]) -> impl Iterator<Item = ([Address; 2], U256)> {
    journal.iter().filter_map(|entry| match *entry {
        JournalEntry::BalanceTransfer { from, to, balance }
        | JournalEntry::AccountDestroyed {
            address: from, target: to, had_balance: balance, ..
        } => (!balance.is_zero() && from != to).then_some(([from, to], balance)),
        _ => None,
    })
}

pub(crate) fn payers_and_payees(journal: &[JournalEntry]) -> impl Iterator<Item = Address> {
    payments(journal).flat_map(|(parties, _)| parties)
}
