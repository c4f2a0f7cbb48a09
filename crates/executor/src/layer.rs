//! The writes of a run of transactions, in hash tables.

use std::hash::Hash;
use std::sync::Arc;

use alloy_primitives::map::B256Map;
use alloy_primitives::{Address, Bytes, U256};
use kestrel_rules::AccountView;

use crate::table::{Hashed, Table};

/// A contract, and the number of one of its slots.
pub(crate) type Slot = (Address, U256);

/// Names an account or a slot.
pub(crate) trait Key: Copy + Eq + Hash + 'static {
    type Value: Copy + Eq;

    fn table(layer: &Layer) -> &Table<Self, Self::Value>;
}

impl Key for Address {
    type Value = AccountView;

    fn table(layer: &Layer) -> &Table<Self, Self::Value> {
        &layer.accounts
    }
}

impl Key for Slot {
    type Value = U256;

    fn table(layer: &Layer) -> &Table<Self, Self::Value> {
        &layer.slots
    }
}

fn merged<K: Key>(layers: &[Arc<Layer>]) -> Table<K, K::Value> {
    let tables = layers.iter().map(|layer| K::table(layer).entries());
    let mut all = Table::with_capacity(tables.clone().map(<[_]>::len).sum());
    for entries in tables.flat_map(|entries| entries.chunks(32)) {
        entries.iter().for_each(|(key, _)| all.prefetch_place(key));
        entries.iter().for_each(|&(key, value)| all.insert(key, value));
    }
    all
}

#[derive(Clone, Default)]
pub(crate) struct Layer {
    pub accounts: Table<Address, AccountView>,
    pub slots: Table<Slot, U256>,
    /// New code by its hash. `None` takes back what an older layer added.
    pub code: B256Map<Option<Bytes>>,
    /// How many merges lie behind it.
    pub level: u8,
}

impl Layer {
    pub fn len(&self) -> usize {
        self.accounts.entries().len() + self.slots.entries().len()
    }

    /// An empty layer with room for a little more than this one has, or for `most` of each kind.
    pub fn next(&self, most: usize) -> Self {
        let room = |len: usize| most.min(len + len / 8);
        Self {
            accounts: Table::with_capacity(room(self.accounts.entries().len())),
            slots: Table::with_capacity(room(self.slots.entries().len())),
            ..Self::default()
        }
    }

    /// One layer that reads as `layers` do, which are given oldest first.
    pub fn merged(layers: &[Arc<Self>]) -> Self {
        Self {
            accounts: merged(layers),
            slots: merged(layers),
            code: layers.iter().flat_map(|layer| layer.code.clone()).collect(),
            level: layers[0].level + 1,
        }
    }
}

/// The last value that `layers`, given oldest first, wrote under `key`.
#[inline]
pub(crate) fn latest<'a, K: Key>(
    layers: &'a [Arc<Layer>],
    key: &Hashed<K>,
) -> Option<&'a K::Value> {
    layers.iter().rev().find_map(|layer| K::table(layer).get(key))
}
