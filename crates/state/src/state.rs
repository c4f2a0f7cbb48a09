//! The world state on the trie that is updated in place. [`crate::State`] describes its methods.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use imbl::OrdMap;
use kestrel_crypto::keccak_each;

use crate::account::{self, Account, Storage};
use crate::reaper;
use crate::trie::{Kind, Mode, Trie};

#[derive(Clone, Default)]
pub struct State(pub(crate) Arc<Version>);

#[derive(Clone, Default)]
pub(crate) struct Version {
    pub accounts: Trie,
    /// By the [order](crate::trie::order) of each account's key. None is empty.
    pub storages: OrdMap<[u128; 2], Storage>,
    /// By hash.
    pub code: OrdMap<B256, Bytes>,
    /// How its descendants are written.
    pub mode: Mode,
}

impl Drop for Version {
    fn drop(&mut self) {
        if !self.accounts.is_empty() {
            reaper::free_later((
                std::mem::take(&mut self.accounts),
                std::mem::take(&mut self.storages),
            ));
        }
    }
}

impl Version {
    pub fn storage(&self, key: &B256) -> Option<&Storage> {
        self.storages.get(&crate::trie::order(key))
    }
}

impl State {
    pub fn root(&self) -> B256 {
        if self.0.mode == Mode::Unhashed { B256::ZERO } else { self.0.accounts.root() }
    }

    pub fn account(&self, address: &Address) -> Option<Account> {
        self.0.accounts.get(&keccak256(address), account::unpack)
    }

    pub fn wallets(&self, addresses: &[Address]) -> Vec<Option<(u64, U256, B256)>> {
        let read =
            |packed: &[u8]| account::unpack(packed).map(|it| (it.nonce, it.balance, it.code_hash));
        self.0.accounts.get_each(&keccak_each(addresses), read)
    }

    pub fn storage(&self, address: &Address, slot: &U256) -> U256 {
        self.0.storage(&keccak256(address)).map_or(U256::ZERO, |storage| storage.get(slot))
    }

    pub fn storage_of(&self, address: &Address) -> Storage {
        self.0.storage(&keccak256(address)).cloned().unwrap_or_default()
    }

    pub fn code(&self, hash: &B256) -> Option<Bytes> {
        if *hash == KECCAK256_EMPTY { Some(Bytes::new()) } else { self.0.code.get(hash).cloned() }
    }

    pub fn account_proof(&self, address: &Address) -> Vec<Bytes> {
        self.0.accounts.proof(Kind::Accounts, &keccak256(address))
    }
}
