//! A state that never changes: a trie, under layers of writes that have yet to be hashed into it.

use std::sync::{Arc, OnceLock};

use alloy_primitives::map::{AddressMap, B256Map};
use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_protocol::Changes;
use kestrel_rules::{AccountView, BlockEnv, StateView};
use kestrel_state::{State, Storage};

use crate::layer::{Key, Layer, Slot, latest};
use crate::table::Hashed;

#[derive(Clone, Default)]
pub struct View {
    pub(crate) trie: State,
    /// Oldest first.
    pub(crate) layers: Vec<Arc<Layer>>,
}

impl From<State> for View {
    fn from(trie: State) -> Self {
        Self { trie, layers: Vec::new() }
    }
}

pub fn account_in(state: &State, address: Address) -> AccountView {
    state.account(&address).map_or_else(AccountView::default, |account| AccountView {
        nonce: account.nonce,
        balance: account.balance,
        code_hash: account.code_hash,
    })
}

struct InBlock(View, BlockEnv);

impl StateView for InBlock {
    fn account(&self, address: Address) -> AccountView {
        self.0.account(address)
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        let written = latest(&self.0.layers, &(address, slot).into());
        written.copied().unwrap_or_else(|| self.0.trie.storage(&address, &slot))
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.0.code(hash).expect("a state has the code of its accounts")
    }

    fn env(&self) -> &BlockEnv {
        &self.1
    }
}

impl View {
    pub fn in_block(self, env: BlockEnv) -> impl StateView + Send + Sync + 'static {
        InBlock(self, env)
    }

    fn account(&self, address: Address) -> AccountView {
        let written = latest(&self.layers, &address.into());
        written.copied().unwrap_or_else(|| account_in(&self.trie, address))
    }

    pub(crate) fn code(&self, hash: B256) -> Option<Bytes> {
        let written = self.layers.iter().rev().find_map(|layer| layer.code.get(&hash));
        written.cloned().unwrap_or_else(|| self.trie.code(&hash))
    }

    /// One lookup in a large trie is a chain of cache misses. Many together overlap theirs.
    pub(crate) fn accounts(&self, addresses: &[Hashed<Address>]) -> Vec<AccountView> {
        let view = |(nonce, balance, code_hash)| AccountView { nonce, balance, code_hash };
        self.read_each(addresses, |rest| {
            let found = self.trie.wallets(&Vec::from_iter(rest)).into_iter();
            found.map(|found| found.map(view).unwrap_or_default()).collect()
        })
    }

    /// The same for slots of one contract, whose storage in the trie is `storage`.
    pub(crate) fn slots(&self, storage: &Storage, slots: &[Hashed<Slot>]) -> Vec<U256> {
        self.read_each(slots, |rest| storage.get_each(&Vec::from_iter(rest.map(|(_, slot)| slot))))
    }

    fn read_each<K: Key>(
        &self,
        keys: &[Hashed<K>],
        in_trie: impl FnOnce(&mut dyn Iterator<Item = K>) -> Vec<K::Value>,
    ) -> Vec<K::Value> {
        // Each step is taken for all the keys before the next, so that these misses overlap too.
        let mut depths = vec![0; keys.len()];
        for (depth, table) in (1..).zip(self.layers.iter().map(|layer| K::table(layer))) {
            for (newest, key) in depths.iter_mut().zip(keys) {
                *newest = std::hint::select_unpredictable(table.may_have(key), depth, *newest);
            }
        }
        let layers = || depths.iter().map(|depth| &self.layers[..*depth]).zip(keys);
        let likely = || layers().filter_map(|(layers, key)| Some((K::table(layers.last()?), key)));
        likely().for_each(|(table, key)| table.prefetch_place(key));
        likely().for_each(|(table, key)| table.prefetch_entry(key));
        let written = Vec::from_iter(layers().map(|(layers, key)| latest(layers, key)));
        let rest = keys.iter().zip(&written).filter(|(_, value)| value.is_none());
        let mut rest = in_trie(&mut rest.map(|(key, _)| key.key)).into_iter();
        written.into_iter().filter_map(|value| value.copied().or_else(|| rest.next())).collect()
    }

    /// What the layers from `first` on do.
    fn changes(&self, first: usize) -> Changes {
        let layers = &self.layers[first..];
        let written = layers.iter().map(|layer| layer.accounts.entries());
        let mut accounts = Vec::with_capacity(written.clone().map(<[_]>::len).sum::<usize>() + 64);
        accounts.extend(written.flatten().map(|(at, it)| (at.key, it.as_change(Vec::new()))));
        let mut storage = AddressMap::<Vec<_>>::default();
        for &(Hashed { key, .. }, value) in layers.iter().flat_map(|layer| layer.slots.entries()) {
            storage.entry(key.0).or_default().push((key.1, value));
        }
        // Of two entries for one account or one slot, the later counts.
        let contracts = storage.into_iter();
        accounts.extend(contracts.map(|(at, slots)| (at, self.account(at).as_change(slots))));
        let code = B256Map::from_iter(layers.iter().flat_map(|layer| layer.code.clone()));
        Changes { accounts, code: code.into_values().flatten().collect() }
    }
}

/// A view on its way to becoming a trie. Execution can go on from it at once.
pub struct Unhashed {
    pub(crate) view: View,
    /// Gives the trie with the first of the layers, so that they need not be hashed twice.
    earlier: Option<Arc<Unhashed>>,
    pub(crate) hashed: OnceLock<State>,
}

impl From<State> for Unhashed {
    fn from(trie: State) -> Self {
        Self { view: trie.clone().into(), earlier: None, hashed: trie.into() }
    }
}

impl Unhashed {
    /// `earlier`'s view has the same trie, and the first of the same layers.
    pub(crate) fn new(view: View, earlier: Option<Arc<Self>>) -> Self {
        Self { view, earlier, hashed: OnceLock::new() }
    }

    /// The trie, which the first caller has rayon's threads make. Later callers wait, and so must not
    /// be among those threads.
    pub fn state(&self) -> &State {
        self.hashed.get_or_init(|| {
            let earlier = self.earlier.as_deref();
            let changes = self.view.changes(earlier.map_or(0, |it| it.view.layers.len()));
            let base = earlier.map_or(&self.view.trie, Self::state);
            rayon::scope(|_| base.apply(&changes))
        })
    }
}
