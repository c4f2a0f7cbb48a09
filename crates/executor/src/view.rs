//! A state: a trie, under layers that have yet to be hashed into it.

use std::sync::{Arc, OnceLock};

use alloy_primitives::map::{AddressMap, B256Map};
use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_protocol::Changes;
use kestrel_rules::{AccountView, BlockEnv, StateView};
use kestrel_state::{State, Storage};

use crate::cells::CellId;
use crate::layer::{Hashed, Key, Layer, Slot, key_of};

/// One that another crate can get never changes. Within this one, its top layer may still be written.
#[derive(Clone, Default)]
pub struct View {
    pub(crate) trie: State,
    /// Oldest first.
    pub(crate) layers: Vec<Arc<Layer>>,
    /// For a snapshot, the last edition of the top layer that it shows.
    pub(crate) edition: Option<u32>,
}

impl From<State> for View {
    fn from(trie: State) -> Self {
        Self { trie, layers: Vec::new(), edition: None }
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
        let written = self.0.in_layers(&(address, slot).into());
        written.unwrap_or_else(|| self.0.trie.storage(&address, &slot))
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.0.code(hash)
    }

    fn env(&self) -> &BlockEnv {
        &self.1
    }
}

impl View {
    pub fn in_block(self, env: BlockEnv) -> impl StateView + Send + Sync + 'static {
        InBlock(self, env)
    }

    pub(crate) fn top(&self) -> &Arc<Layer> {
        self.layers.last().expect("an executor's view has a top layer")
    }

    /// The value under `key`, unless only the trie has that.
    #[inline]
    pub(crate) fn in_layers<K: Key>(&self, key: &Hashed<K>) -> Option<K::Value> {
        let (top, frozen) = self.layers.split_last()?;
        let in_top = match self.edition {
            None => top.get(key),
            Some(edition) => (top.find(key).and_then(|id| top.cells.value_in(id, edition)))
                .map(|value| K::decode(top, &value)),
        };
        in_top.or_else(|| frozen.iter().rev().find_map(|layer| layer.get(key)))
    }

    fn account(&self, address: Address) -> AccountView {
        self.in_layers(&address.into()).unwrap_or_else(|| account_in(&self.trie, address))
    }

    /// `None` if no layer has added it, and otherwise whether it stands too.
    fn new_code(&self, hash: B256) -> Option<(Bytes, bool)> {
        self.layers.iter().rev().find_map(|layer| layer.code.lock().get(&hash).cloned())
    }

    pub(crate) fn has_code(&self, hash: B256) -> bool {
        self.new_code(hash).map_or_else(|| self.trie.code(&hash).is_some(), |(_, stands)| stands)
    }

    pub(crate) fn code(&self, hash: B256) -> Bytes {
        let code = self.new_code(hash).map(|(code, _)| code).or_else(|| self.trie.code(&hash));
        code.expect("a state has the code of its accounts")
    }

    /// The top layer's cell for each account. `None` if that has no room.
    pub(crate) fn cells_of_accounts(&self, addresses: &[Hashed<Address>]) -> Option<Vec<CellId>> {
        let view = |(nonce, balance, code_hash)| AccountView { nonce, balance, code_hash };
        self.cells_of(addresses, |rest| {
            let found = self.trie.wallets(&rest).into_iter();
            found.map(|found| found.map(view).unwrap_or_default()).collect()
        })
    }

    /// The same for slots of one contract, whose storage in the trie is `storage`.
    pub(crate) fn cells_of_slots(
        &self,
        storage: &Storage,
        slots: &[Hashed<Slot>],
    ) -> Option<Vec<CellId>> {
        self.cells_of(slots, |rest| storage.get_each(&Vec::from_iter(rest.iter().map(|it| it.1))))
    }

    /// One lookup in a large table or trie is a chain of cache misses. So each step is taken for all
    /// the keys before the next.
    fn cells_of<K: Key>(
        &self,
        keys: &[Hashed<K>],
        in_trie: impl FnOnce(Vec<K>) -> Vec<K::Value>,
    ) -> Option<Vec<CellId>> {
        let (top, frozen) = self.layers.split_last()?;
        let mut cells = vec![0; keys.len()];
        let mut missing = Vec::from_iter(keys.iter().zip(0..));
        let mut new = Vec::with_capacity(keys.len());
        for layer in frozen.iter().chain([top]).rev() {
            missing.iter().for_each(|(key, _)| layer.prefetch_place(key));
            missing.iter().for_each(|(key, _)| layer.prefetch_cell(key));
            missing.retain(|&(key, at): &(_, usize)| {
                let Some(id) = layer.find(key) else { return true };
                match Arc::ptr_eq(layer, top) {
                    true => cells[at] = id,
                    false => new.push((key, at, K::decode(layer, &layer.cells.get(id).value()))),
                }
                false
            });
        }
        let values = in_trie(missing.iter().map(|(key, _)| key.key).collect());
        new.extend(missing.into_iter().zip(values).map(|((key, at), value)| (key, at, value)));
        let added = top.add(new.iter().map(|&(key, _, value)| (key, value)))?;
        added.zip(&new).for_each(|(id, (_, at, _))| cells[*at] = id);
        Some(cells)
    }

    /// What the layers from `first` on do, and the hashes of the code that they take back.
    fn changes(&self, first: usize) -> (Changes, Vec<B256>) {
        let layers = &self.layers[first..];
        let mut accounts = Vec::with_capacity(layers.iter().map(|it| it.cells.len()).sum());
        let mut storage = AddressMap::<Vec<_>>::default();
        for layer in layers {
            let chunks = (0..layer.cells.chunks()).filter_map(|chunk| layer.cells.chunk(chunk));
            for cell in chunks.flatten().filter(|cell| cell.is_written()) {
                match (key_of(cell), cell.value()) {
                    ((at, Some(slot)), it) => storage.entry(at).or_default().push((slot, it.word)),
                    ((at, None), it) => {
                        accounts.push((at, Address::decode(layer, &it).as_change(Vec::new())));
                    }
                }
            }
        }
        // Of two entries for one account or one slot, the later counts.
        let contracts = storage.into_iter();
        accounts.extend(contracts.map(|(at, slots)| (at, self.account(at).as_change(slots))));
        let code = B256Map::from_iter(layers.iter().flat_map(|layer| layer.code.lock().clone()));
        let undone =
            code.iter().filter_map(|(hash, (_, stands))| (!stands).then_some(*hash)).collect();
        let code = code.into_values().filter_map(|(code, stands)| stands.then_some(code));
        (Changes { accounts, code: code.collect() }, undone)
    }
}

/// A view on its way to becoming a trie. Execution can go on from it at once.
pub struct Unhashed {
    pub(crate) view: View,
    /// Gives the trie with the first of the layers, so that they need not be hashed twice.
    earlier: Option<Arc<Unhashed>>,
    pub(crate) hashed: OnceLock<State>,
    /// How many cells its block has taken. The next is likely to take as many.
    pub(crate) cells: usize,
}

impl From<State> for Unhashed {
    fn from(trie: State) -> Self {
        Self { view: trie.clone().into(), earlier: None, hashed: trie.into(), cells: 0 }
    }
}

impl Unhashed {
    /// `earlier`'s view has the same trie, and the first of the same layers.
    pub(crate) fn new(view: View, earlier: Option<Arc<Self>>, cells: usize) -> Self {
        Self { view, earlier, hashed: OnceLock::new(), cells }
    }

    /// The trie, which the first caller has rayon's threads make. Later callers wait, and so must not
    /// be among those threads.
    pub fn state(&self) -> &State {
        self.hashed.get_or_init(|| {
            let earlier = self.earlier.as_deref();
            let (changes, undone) = self.view.changes(earlier.map_or(0, |it| it.view.layers.len()));
            let base = earlier.map_or(&self.view.trie, Self::state);
            let state = rayon::scope(|_| base.apply(&changes));
            // It may have reached the trie while the state was hashed ahead.
            if undone.is_empty() { state } else { state.without_code(&undone) }
        })
    }
}
