//! Recording what a transaction read and wrote, and repeating that later or in another overlay.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use alloy_primitives::{Address, U256};
use indexmap::IndexMap;

use super::{Cached, Overlay, Point, Undo};
use crate::AccountView;

/// The accesses of a run of transactions.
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
    found: Cached<V>,
    left: Cached<V>,
}

impl Trace {
    pub fn with_capacity(txs: usize) -> Self {
        Self { accounts: Vec::with_capacity(2 * txs), slots: Vec::with_capacity(2 * txs) }
    }
}

impl Overlay {
    /// Rewinds to `since`, and adds to `trace` what was read and written from then on.
    /// `None` if that made new code, which a trace does not hold.
    pub fn unwind(&mut self, since: Point, trace: &mut Trace) -> Option<Span> {
        let code = self.new_code.len();
        let accounts = distinct(&mut self.touched_accounts[since.touched_accounts..]);
        let accounts = add_accesses(&mut trace.accounts, &self.accounts, accounts);
        let slots = distinct(&mut self.touched_slots[since.touched_slots..]);
        let slots = add_accesses(&mut trace.slots, &self.slots, slots);
        self.undo_writes(since);
        let touched = distinct(&mut self.touched_accounts[since.touched_accounts..]);
        for (access, index) in trace.accounts[accounts.clone()].iter_mut().zip(touched) {
            access.found = self.accounts[index];
        }
        let touched = distinct(&mut self.touched_slots[since.touched_slots..]);
        for (access, index) in trace.slots[slots.clone()].iter_mut().zip(touched) {
            access.found = self.slots[index];
        }
        self.rewind(since);
        (self.new_code.len() == code).then_some(Span { accounts, slots })
    }

    /// Makes the writes of `span` if every value that it found is the same here, and otherwise none.
    pub fn replay(&mut self, trace: &Trace, span: Span) -> bool {
        let before = self.point();
        let stands = trace.accounts[span.accounts].iter().all(|access| {
            let keep_undo = |index, old| self.undo.push(Undo::Account(index, old));
            repeat(access, &mut self.accounts, &mut self.touched_accounts, keep_undo)
        }) && trace.slots[span.slots].iter().all(|access| {
            let keep_undo = |index, old| self.undo.push(Undo::Slot(index, old));
            repeat(access, &mut self.slots, &mut self.touched_slots, keep_undo)
        });
        if !stands {
            self.rewind(before);
        }
        stands
    }
}

fn distinct(indices: &mut [u32]) -> impl Iterator<Item = usize> {
    indices.sort_unstable();
    indices.chunk_by(u32::eq).map(|same| same[0] as usize)
}

/// Adds an access for each of `touched`. What it `found` is yet to be set.
fn add_accesses<K: Copy, V: Copy, S>(
    accesses: &mut Vec<Access<K, V>>,
    entries: &IndexMap<K, Cached<V>, S>,
    touched: impl Iterator<Item = usize>,
) -> Range<usize> {
    let first = accesses.len();
    accesses.extend(touched.map(|index| {
        let (&key, &left) = entries.get_index(index).expect("none is removed");
        Access { key, found: left, left }
    }));
    first..accesses.len()
}

/// An entry can be missing only if the access was made on the parent's state, in another overlay.
fn repeat<K: Copy + Eq + Hash, V: Copy + Eq>(
    Access { key, found, left }: &Access<K, V>,
    entries: &mut IndexMap<K, Cached<V>, impl BuildHasher>,
    touched: &mut Vec<u32>,
    mut keep_undo: impl FnMut(usize, V),
) -> bool {
    let entry = entries.entry(*key);
    let index = entry.index();
    let cached = entry.or_insert(Cached::read(found.value));
    touched.push(index as u32);
    let is_same = cached.value == found.value;
    if is_same && left.writes > found.writes {
        keep_undo(index, cached.write(left.value));
    }
    is_same
}
