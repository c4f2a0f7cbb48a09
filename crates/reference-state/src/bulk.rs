//! Gives millions of accounts or slots one value, as a development genesis does.
//!
//! [`State::apply`] would take three times the state's own memory for that, and touching fresh
//! memory is half the cost of a start. This takes 32 bytes for each.

use std::sync::Arc;

use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256, keccak256};
use kestrel_crypto::keccak_each;
use rayon::prelude::*;

use crate::account::{AccountLeaf, Storage, storage_of};
use crate::node::Value;
use crate::state::{State, Version};
use crate::trie::{PARALLEL_CHANGES, Trie, order};

const KEYS_PER_UPDATE: usize = 1 << 13;

impl State {
    /// The state in which each of `wallets` is a new account holding `balance`.
    #[must_use]
    pub fn with_wallets(&self, wallets: &[Address], balance: U256) -> Self {
        let wallet = AccountLeaf::new(0, balance, KECCAK256_EMPTY, Storage::default());
        let keys = sorted_keys(wallets, |some| keccak_each(some));
        let accounts = filled(&self.0.accounts, &keys, Some(wallet));
        Self(Arc::new(Version { accounts, code: self.0.code.clone() }))
    }

    /// The state in which `contract`, if it exists, has `value` in one more slot for each of `owners`.
    /// `slots_of` gives the slots of some of them.
    #[must_use]
    pub fn with_slots(
        &self,
        contract: &Address,
        owners: &[Address],
        slots_of: impl Fn(&[Address]) -> Vec<B256> + Sync,
        value: U256,
    ) -> Self {
        let keys = sorted_keys(owners, |some| keccak_each(slots_of(some)));
        let accounts = self.0.accounts.update(&[(keccak256(contract), ())], |old, ()| {
            let value = Some(value).filter(|value| !value.is_zero());
            let storage = Storage(filled(&storage_of(old).0, &keys, value));
            old.map(|old| AccountLeaf::new(old.nonce, old.balance, old.code_hash(), storage))
        });
        Self(Arc::new(Version { accounts, code: self.0.code.clone() }))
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

/// Each run of keys goes into its own copy of `trie`, and the copies are spliced together.
fn filled<V: Value>(trie: &Trie<V>, keys: &[B256], value: Option<V>) -> Trie<V> {
    let copies = keys.par_chunks(KEYS_PER_UPDATE).map(|keys| {
        let changes = Vec::from_iter(keys.iter().map(|key| (*key, ())));
        (&keys[0], trie.update(&changes, |_, ()| value.clone()))
    });
    let spliced = copies.reduce_with(|(first, low), (key, high)| (first, low.spliced(key, &high)));
    spliced.map_or_else(|| trie.clone(), |(_, all)| all)
}
