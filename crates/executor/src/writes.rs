//! A block's writes. The executing thread makes them in a small layer, and then freezes that.
//!
//! So it never touches a large table, and other threads read all but the last few writes with no
//! lock. Those threads also merge the frozen layers, and hash them into the trie.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use alloy_primitives::{Address, B256, U256, keccak256};
use kestrel_protocol::Changes;
use kestrel_rules::{AccountView, Ancestors, Chunked};

use crate::layer::{Key, Layer, Slot, latest};
use crate::overlay::{Access, Overlay, Trace};
use crate::table::Hashed;
use crate::view::{Unhashed, View};
use crate::{Tuning, ahead};

/// This many layers of one level are merged into one of the next.
const MERGED_LAYERS: usize = 8;
/// A merge of larger layers would take so long that small ones piled up meanwhile.
const TOP_LEVEL: u8 = 2;

/// What takes one write back.
#[derive(Clone)]
enum Undo {
    Account(Address, AccountView),
    Slot(Slot, U256),
    Code(B256),
}

type Merged = Arc<OnceLock<Arc<Layer>>>;

pub(crate) struct Writes {
    pub overlay: Box<Overlay>,
    undo: Chunked<Undo>,
    /// How many layers have been frozen, and the last of them, as they were before any merge.
    frozen: usize,
    recent: Vec<Arc<Layer>>,
    /// The first of the view's layers, while another thread hashes them.
    hashing: Option<Arc<Unhashed>>,
    /// Some of the later ones, while another thread merges them.
    merging: Option<(Range<usize>, Merged)>,
}

impl Writes {
    pub fn new(parent: Arc<Unhashed>, ancestors: Ancestors) -> Self {
        let overlay = Box::new(Overlay::new(Arc::new(parent.view.clone()), ancestors));
        let (undo, frozen, recent, merging) = Default::default();
        let mut writes = Self { overlay, undo, frozen, recent, hashing: Some(parent), merging };
        writes.take_results();
        writes
    }

    /// The frozen writes, and a number for [`Writes::compare_with`].
    pub fn frozen(&self) -> (&Arc<View>, usize) {
        (self.overlay.view(), self.frozen)
    }

    /// Makes [`Writes::since`] start at that view. The numbers must not fall.
    pub fn compare_with(&mut self, frozen: usize) {
        self.recent.drain(..self.recent.len() - (self.frozen - frozen));
    }

    /// The value under `key`, if that has been written since the view that is compared with.
    #[inline]
    pub fn since<K: Key>(&self, key: &Hashed<K>) -> Option<K::Value> {
        K::table(&self.overlay.top).get(key).or_else(|| latest(&self.recent, key)).copied()
    }

    /// Starts the present transaction with accesses that were made on the view that is compared
    /// with, and says whether they would all find the same now.
    #[inline]
    pub fn take_on(&mut self, accounts: &[Access<Address>], slots: &[Access<Slot>]) -> bool {
        let mut trace = std::mem::take(&mut self.overlay.trace);
        let is_same = self.refresh(accounts, &mut trace.accounts);
        let is_same = self.refresh(slots, &mut trace.slots) && is_same;
        self.overlay.trace = trace;
        is_same
    }

    #[inline]
    fn refresh<K: Key>(&self, accesses: &[Access<K>], own: &mut Vec<Access<K>>) -> bool {
        let mut is_same = true;
        own.extend_from_slice(accesses);
        for access in own {
            if let Some(now) = self.since(&access.key) {
                is_same &= std::mem::replace(&mut access.found, now) == now;
            }
        }
        is_same
    }

    /// Makes the present transaction's writes.
    pub fn commit(&mut self) {
        let Overlay { trace: Trace { accounts, slots, .. }, top, .. } = &mut *self.overlay;
        for access in accounts {
            let Some(written) = access.written else { continue };
            top.accounts.insert(access.key, written);
            self.undo.push(Undo::Account(access.key.key, access.found));
        }
        for access in slots {
            let Some(written) = access.written else { continue };
            top.slots.insert(access.key, written);
            self.undo.push(Undo::Slot(access.key.key, access.found));
        }
        while let Some((hash, code)) = self.overlay.trace.code.pop() {
            if self.overlay.peek_code(hash).is_none() {
                self.overlay.top.code.insert(hash, Some(code));
                self.undo.push(Undo::Code(hash));
            }
        }
        self.overlay.trace.clear();
    }

    pub fn credit(&mut self, address: Hashed<Address>, amount: U256) {
        let before = self.overlay.peek_account(&address);
        let after = AccountView { balance: before.balance + amount, ..before };
        self.overlay.top.accounts.insert(address, after);
        self.undo.push(Undo::Account(address.key, before));
    }

    /// Makes `changes` as if they were a transaction's writes.
    pub fn install(&mut self, changes: Changes) {
        let overlay = &mut self.overlay;
        overlay.trace.clear();
        for (address, change) in changes.accounts {
            let (change, at) =
                (change.expect("no account is deleted"), overlay.read_account(address));
            overlay.trace.accounts[at].written = Some((&change).into());
            for (slot, value) in change.storage {
                let key = (address, slot).into();
                let found = overlay.peek_slot(&key);
                overlay.trace.slots.push(Access { key, found, written: Some(value) });
            }
        }
        overlay.trace.code.extend(changes.code.into_iter().map(|code| (keccak256(&code), code)));
        self.commit();
    }

    pub fn savepoint(&self) -> usize {
        self.undo.len()
    }

    /// Writes the old values again, so it does not matter where the new ones have gone since.
    pub fn rollback(&mut self, to: usize) {
        let top = &mut self.overlay.top;
        while self.undo.len() > to {
            match self.undo.pop().expect("it is not empty") {
                Undo::Account(address, before) => top.accounts.insert(address.into(), before),
                Undo::Slot(slot, before) => top.slots.insert(slot.into(), before),
                Undo::Code(hash) => drop(top.code.insert(hash, None)),
            }
        }
    }

    pub fn snapshot(&self) -> View {
        let mut view = View::clone(self.overlay.view());
        view.layers.push(Arc::new(self.overlay.top.clone()));
        view
    }

    #[inline]
    pub fn freeze_if_full(&mut self, tuning: &Tuning) {
        if self.overlay.top.len() >= tuning.layer_entries {
            self.freeze(tuning.layer_entries);
            self.start_merge();
        }
    }

    fn freeze(&mut self, room: usize) {
        self.take_results();
        let next = self.overlay.top.next(room);
        let layer = Arc::new(std::mem::replace(&mut self.overlay.top, next));
        let mut view = View::clone(self.overlay.view());
        view.layers.push(layer.clone());
        self.overlay.set_view(view);
        self.recent.push(layer);
        self.frozen += 1;
    }

    /// Puts what other threads have finished in place of the layers that they started from.
    pub fn take_results(&mut self) {
        if let Some((layers, merged)) = self.merging.take_if(|(_, merged)| merged.get().is_some()) {
            let mut view = View::clone(self.overlay.view());
            view.layers.splice(layers, merged.get().cloned());
            self.overlay.set_view(view);
        }
        if let Some(done) = self.hashing.take_if(|hashing| hashing.hashed.get().is_some()) {
            let count = done.view.layers.len();
            let layers = self.overlay.view().layers[count..].to_vec();
            self.overlay.set_view(View { trie: done.state().clone(), layers });
            if let Some((layers, _)) = &mut self.merging {
                *layers = layers.start - count..layers.end - count;
            }
        }
    }

    fn start_merge(&mut self) {
        if self.merging.is_some() {
            return;
        }
        let first = self.hashing.as_ref().map_or(0, |hashing| hashing.view.layers.len());
        let layers = &self.overlay.view().layers;
        let is_due = |some: &[Arc<Layer>]| {
            some[0].level < TOP_LEVEL && some.iter().all(|layer| layer.level == some[0].level)
        };
        let Some(at) = layers[first..].windows(MERGED_LAYERS).position(is_due) else { return };
        let (range, merged) = (first + at..first + at + MERGED_LAYERS, Arc::new(OnceLock::new()));
        let parts = layers[range.clone()].to_vec();
        self.merging = Some((range, merged.clone()));
        ahead::POOL.spawn(move || _ = merged.set(Arc::new(Layer::merged(&parts))));
    }

    pub fn is_hashing(&self) -> bool {
        self.hashing.is_some()
    }

    /// All the writes so far. Their trie replaces them here once somebody has made it.
    pub fn unhashed(&mut self) -> Arc<Unhashed> {
        self.freeze(0);
        self.merging = None;
        let all = Unhashed::new(View::clone(self.overlay.view()), self.hashing.take());
        self.hashing.insert(Arc::new(all)).clone()
    }
}
