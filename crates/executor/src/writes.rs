//! A block's writes, which the executing thread makes in the cells of the top layer.
//!
//! A layer is frozen when it is full, or is to be hashed. The next one is made large enough for the
//! rest of the block, so most blocks have one.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use kestrel_protocol::Changes;
use kestrel_rules::{Ancestors, Chunked, words};

use crate::cells::{CellId, Value};
use crate::layer::{Hashed, Key, Layer, key_of};
use crate::overlay::{Access, Overlay};
use crate::view::{Unhashed, View};

/// A layer that is full is followed by one this many times as large.
const GROWTH: usize = 4;
/// A little more than an everyday transaction takes.
const CELLS_PER_STEP: usize = 4;

/// What takes one write back.
#[derive(Clone)]
enum Undo {
    /// With the place of its layer among the block's.
    Cell(u32, CellId, Value),
    Code(B256),
}

pub(crate) struct Writes {
    pub overlay: Box<Overlay>,
    /// The last of the overlay's layers.
    pub top: Arc<Layer>,
    /// What the present transaction is to write there, besides what the overlay's trace has.
    pub staged: Vec<(CellId, Value)>,
    undo: Chunked<Undo>,
    /// The block's earlier layers, whose cells the undo list names.
    frozen: Vec<Arc<Layer>>,
    is_top_written: bool,
    /// Rises whenever the top layer is replaced, which makes the numbers of its cells useless.
    top_number: usize,
    /// The account that was credited last, and its cell.
    credited: Option<(Address, CellId)>,
    /// How many more cells the block is likely to take, and the most that one layer should.
    expected_cells: usize,
    most_cells: usize,
    /// The first of the view's layers, while another thread hashes them.
    hashing: Option<Arc<Unhashed>>,
}

impl Writes {
    pub fn new(parent: Arc<Unhashed>, ancestors: Ancestors, most_cells: usize) -> Self {
        let (top, mut view) = (Arc::new(Layer::with_room(0)), parent.view.clone());
        view.layers.push(top.clone());
        let mut writes = Self {
            overlay: Box::new(Overlay::new(Arc::new(view), ancestors)),
            top,
            staged: Vec::new(),
            undo: Chunked::default(),
            frozen: Vec::new(),
            is_top_written: false,
            top_number: 0,
            credited: None,
            expected_cells: parent.cells + parent.cells / 4,
            most_cells,
            hashing: Some(parent),
        };
        writes.take_results();
        writes
    }

    pub fn top_number(&self) -> usize {
        self.top_number
    }

    /// Makes room for the next `planned` steps, of the `known` ones that are still to come.
    pub fn make_room(&mut self, planned: usize, known: usize) {
        self.take_results();
        if self.top.free() < (CELLS_PER_STEP * planned).min(self.most_cells / 2) {
            self.grow(CELLS_PER_STEP * known.max(planned));
        }
    }

    fn grow(&mut self, least: usize) {
        let room = least.max(self.expected_cells).max(GROWTH * self.top.cells.len());
        self.replace_top(room.min(self.most_cells));
    }

    fn replace_top(&mut self, room: usize) {
        // A transaction may have run, and wait for its answer.
        for (cell, value) in std::mem::take(&mut self.staged) {
            self.stage_by_key(&self.top.clone(), cell, &value);
        }
        let mut view = View::clone(self.overlay.view());
        let old = std::mem::replace(&mut self.top, Arc::new(Layer::with_room(room)));
        match std::mem::take(&mut self.is_top_written) {
            true => self.frozen.push(old),
            false => drop(view.layers.pop()),
        }
        view.layers.push(self.top.clone());
        self.overlay.set_view(view);
        (self.top_number, self.credited) = (self.top_number + 1, None);
    }

    /// Adds to the trace a write of `value` to the key of a cell. Both are those of `layer`.
    fn stage_by_key(&mut self, layer: &Layer, cell: CellId, value: &Value) {
        let overlay = &mut self.overlay;
        match key_of(layer.cells.get(cell)) {
            (address, None) => {
                let (key, written) = (address.into(), Some(Address::decode(layer, value)));
                let found = overlay.peek_account(&key);
                overlay.trace.accounts.push(Access { key, found, written });
            }
            (address, Some(slot)) => {
                let key = (address, slot).into();
                let found = overlay.peek_slot(&key);
                overlay.trace.slots.push(Access { key, found, written: Some(value.word) });
            }
        }
    }

    /// The top layer's cell for `key`, whose value is `found`.
    fn cell_of<K: Key>(&mut self, key: &Hashed<K>, found: K::Value) -> CellId {
        loop {
            match self.top.cell_of(key, found) {
                Some(cell) => return cell,
                None => self.grow(0),
            }
        }
    }

    #[inline(always)]
    fn write(&mut self, cell: CellId, value: &Value) {
        self.is_top_written = true;
        self.undo.push(Undo::Cell(self.frozen.len() as u32, cell, self.top.write(cell, value)));
    }

    /// Forgets what the last transaction was to write.
    #[inline]
    pub fn begin(&mut self) {
        self.staged.clear();
        self.overlay.trace.clear();
    }

    /// Makes the present transaction's writes.
    #[inline]
    pub fn commit(&mut self) {
        for index in 0..self.staged.len() {
            let (cell, value) = self.staged[index];
            self.write(cell, &value);
        }
        self.staged.clear();
        // Every transaction writes its sender.
        if !self.overlay.trace.accounts.is_empty() {
            self.commit_trace();
        }
    }

    fn commit_trace(&mut self) {
        let mut trace = std::mem::take(&mut self.overlay.trace);
        // The code comes first, since other threads see an account as soon as it is written.
        for (hash, code) in trace.code.drain(..) {
            if !self.overlay.view().has_code(hash) {
                self.set_code(hash, code, true);
                self.undo.push(Undo::Code(hash));
            }
        }
        trace.accounts.iter().for_each(|access| self.write_access(access));
        trace.slots.iter().for_each(|access| self.write_access(access));
        trace.clear();
        self.overlay.trace = trace;
    }

    fn write_access<K: Key>(&mut self, access: &Access<K>) {
        let Some(written) = access.written else { return };
        let cell = self.cell_of(&access.key, access.found);
        self.write(cell, &K::encode(&self.top, &written, &self.top.cells.get(cell).value()));
    }

    fn set_code(&mut self, hash: B256, code: Bytes, stands: bool) {
        self.is_top_written = true;
        self.top.code.lock().insert(hash, (code, stands));
    }

    #[inline]
    pub fn credit(&mut self, address: Address, amount: U256) {
        let cell = match self.credited {
            Some((known, cell)) if known == address => cell,
            _ => {
                let key = address.into();
                self.cell_of(&key, self.overlay.peek_account(&key))
            }
        };
        self.credited = Some((address, cell));
        let before = self.top.cells.get(cell).value();
        self.write(cell, &Value { word: words::wrapping_add(before.word, amount), ..before });
    }

    /// Makes `changes` as if they were a transaction's writes.
    pub fn install(&mut self, changes: Changes) {
        self.begin();
        let overlay = &mut self.overlay;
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
        self.commit_trace();
    }

    pub fn savepoint(&self) -> usize {
        self.undo.len()
    }

    /// Writes the old values again, so it does not matter where the new ones have gone since.
    pub fn rollback(&mut self, to: usize) {
        self.begin();
        while self.undo.len() > to {
            match self.undo.pop().expect("it is not empty") {
                Undo::Cell(layer, cell, old) => self.write_again(layer as usize, cell, old),
                Undo::Code(hash) => self.set_code(hash, self.overlay.view().code(hash), false),
            }
        }
    }

    fn write_again(&mut self, layer: usize, cell: CellId, old: Value) {
        let Some(layer) = self.frozen.get(layer).cloned() else {
            self.top.write(cell, &old);
            return;
        };
        let kept = self.undo.len();
        self.stage_by_key(&layer, cell, &old);
        self.commit_trace();
        self.undo.truncate(kept);
    }

    pub fn snapshot(&self) -> View {
        View { edition: Some(self.top.end_edition()), ..View::clone(self.overlay.view()) }
    }

    /// Puts the trie that another thread has made in place of the layers that it started from.
    pub fn take_results(&mut self) {
        if let Some(done) = self.hashing.take_if(|hashing| hashing.hashed.get().is_some()) {
            let layers = self.overlay.view().layers[done.view.layers.len()..].to_vec();
            self.overlay.set_view(View { trie: done.state().clone(), layers, edition: None });
            kestrel_state::free_later(done);
        }
    }

    pub fn is_hashing(&self) -> bool {
        self.hashing.is_some()
    }

    /// All the writes so far. Their trie replaces them here once somebody has made it.
    pub fn unhashed(&mut self) -> Arc<Unhashed> {
        self.take_results();
        let taken = self.top.cells.len();
        self.expected_cells = self.expected_cells.saturating_sub(taken).max(taken / 2);
        self.replace_top(0);
        let mut view = View::clone(self.overlay.view());
        view.layers.pop();
        let cells = self.frozen.iter().map(|layer| layer.cells.len()).sum();
        let all = Unhashed::new(view, self.hashing.take(), cells);
        self.hashing.insert(Arc::new(all)).clone()
    }
}
