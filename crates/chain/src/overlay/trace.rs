//! Recording what a transaction read and wrote in one overlay, and repeating that in another.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use alloy_primitives::{Address, U256};
use indexmap::IndexMap;

use super::{Cached, Overlay, Undo};
use crate::AccountView;

/// The entries that have been read or written, by index, with repeats.
#[derive(Default)]
pub(super) struct Touched {
    pub accounts: Vec<usize>,
    pub slots: Vec<usize>,
}

/// The accesses of a run of transactions, each made on the parent's state.
#[derive(Default)]
pub(crate) struct Trace {
    accounts: Vec<Access<Address, AccountView>>,
    slots: Vec<Access<(Address, U256), U256>>,
}

/// One transaction's part of a [`Trace`].
pub(crate) struct Span {
    accounts: Range<usize>,
    slots: Range<usize>,
}

struct Access<K, V> {
    key: K,
    found: V,
    written: Option<V>,
}

impl Trace {
    pub fn with_room_for(txs: usize) -> Self {
        Self { accounts: Vec::with_capacity(2 * txs), slots: Vec::with_capacity(2 * txs) }
    }
}

impl Overlay {
    /// Does `work`, adds its accesses to `trace`, and undoes it. The overlay must have no writes.
    /// `None` if the work gives none, or makes new code, which a trace does not hold.
    pub fn record<T>(
        &mut self,
        trace: &mut Trace,
        work: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<(T, Span)> {
        self.touched.get_or_insert_default();
        let result = work(self).filter(|_| self.new_code.is_empty());
        let mut touched = self.touched.take().expect("it was just set");
        let span = Span {
            accounts: add_writes(&mut trace.accounts, &self.accounts, &mut touched.accounts),
            slots: add_writes(&mut trace.slots, &self.slots, &mut touched.slots),
        };
        self.rewind(0);
        let accounts = trace.accounts[span.accounts.clone()].iter_mut();
        for (access, index) in accounts.zip(touched.accounts.drain(..)) {
            access.found = self.accounts[index].value;
        }
        for (access, index) in
            trace.slots[span.slots.clone()].iter_mut().zip(touched.slots.drain(..))
        {
            access.found = self.slots[index].value;
        }
        self.touched = Some(touched);
        Some((result?, span))
    }

    /// Makes the writes of `span` if every value that it found is the same here, and otherwise none.
    pub fn replay(&mut self, trace: &Trace, span: Span) -> bool {
        let before = self.undo.len();
        let stands = trace.accounts[span.accounts].iter().all(|access| {
            repeat(access, &mut self.accounts, |index, old| {
                self.undo.push(Undo::Account(index, old))
            })
        }) && trace.slots[span.slots].iter().all(|access| {
            repeat(access, &mut self.slots, |index, old| self.undo.push(Undo::Slot(index, old)))
        });
        if !stands {
            self.rewind(before);
        }
        stands
    }
}

/// Adds an access for each of `touched`, which loses its repeats. Their `found` is yet to be set.
fn add_writes<K: Copy, V: Copy, S>(
    accesses: &mut Vec<Access<K, V>>,
    entries: &IndexMap<K, Cached<V>, S>,
    touched: &mut Vec<usize>,
) -> Range<usize> {
    touched.sort_unstable();
    touched.dedup();
    let first = accesses.len();
    accesses.extend(touched.iter().map(|&index| {
        let (&key, &Cached { value, writes }) = entries.get_index(index).expect("none is removed");
        Access { key, found: value, written: (writes > 0).then_some(value) }
    }));
    first..accesses.len()
}

fn repeat<K: Copy + Eq + Hash, V: Copy + Eq>(
    access: &Access<K, V>,
    entries: &mut IndexMap<K, Cached<V>, impl BuildHasher>,
    mut keep_undo: impl FnMut(usize, V),
) -> bool {
    let entry = entries.entry(access.key);
    let index = entry.index();
    let cached = entry.or_insert(Cached::read(access.found));
    let is_same = cached.value == access.found;
    if let Some(written) = access.written.filter(|_| is_same) {
        keep_undo(index, cached.write(written));
    }
    is_same
}
