//! Gives millions of accounts or slots one value, as a development genesis does.
//!
//! [`State::apply`] would take three times the state's own memory for that, and touching fresh
//! memory is half the cost of a start. This takes 32 bytes for each.

use std::sync::Arc;

use alloy_primitives::{Address, B256, U256, keccak256};
use kestrel_crypto::keccak_each;
use rayon::prelude::*;

use crate::account::{self, Account};
use crate::state::{State, Version};
use crate::trie::{Kind, PARALLEL_CHANGES, order};

impl State {
    #[must_use]
    pub fn with_wallets(&self, wallets: &[Address], balance: U256) -> Self {
        let (keys, mut next) =
            (sorted_keys(wallets, |some| keccak_each(some)), Version::clone(&self.0));
        self.0.storage_roots(&keys).iter().for_each(|(key, _)| _ = next.storages.remove(key));
        next.accounts = next.accounts.update((Kind::Accounts, next.mode), &keys, |_, out| {
            account::pack_wallet(0, &balance, out)
        });
        Self(Arc::new(next))
    }

    #[must_use]
    pub fn with_slots(
        &self,
        contract: &Address,
        owners: &[Address],
        slots_of: impl Fn(&[Address]) -> Vec<B256> + Sync,
        value: U256,
    ) -> Self {
        let Some(old) = self.account(contract) else { return self.clone() };
        let keys = sorted_keys(owners, |some| keccak_each(slots_of(some)));
        let storage = self.storage_of(contract).write(self.0.mode, &keys, |_| value);
        let (key, new) = (keccak256(contract), Account { storage_root: storage.root(), ..old });
        let mut next = Version::clone(&self.0);
        next.set_storage(&key, storage);
        next.accounts = next
            .accounts
            .update((Kind::Accounts, next.mode), &[key], |_, out| account::pack(&new, out));
        Self(Arc::new(next))
    }
}

fn sorted_keys(
    addresses: &[Address],
    keys_of: impl Fn(&[Address]) -> Vec<B256> + Sync,
) -> Vec<B256> {
    let mut keys = Vec::from_par_iter(rayon::iter::repeat_n(B256::ZERO, addresses.len()));
    let pieces = keys.par_chunks_mut(PARALLEL_CHANGES).zip(addresses.par_chunks(PARALLEL_CHANGES));
    pieces.for_each(|(keys, some)| keys.copy_from_slice(&keys_of(some)));
    keys.par_sort_unstable_by_key(order);
    keys.dedup();
    keys
}
