//! Reports provisional refusals without flapping.
//!
//! A lost block undoes refusals that the rebuild usually brings straight back. A wallet hears only
//! the difference.

use std::collections::BTreeMap;

use kestrel_protocol::Position;

use super::Event;
use crate::{Block, Refusal};

#[derive(Default)]
pub(super) struct Refusals {
    /// The pending block's, as they were reported.
    pending: Vec<Refusal>,
    /// Reported, then undone, and not yet executed again; by where the transaction was accepted.
    undone: BTreeMap<Position, Refusal>,
}

impl Refusals {
    /// Reports those of the pending block's refusals that are new.
    pub fn raise_pending(&mut self, refusals: &[Refusal], events: &mut Vec<Event>) {
        let new = &refusals[self.pending.len()..];
        self.raise(new, events);
        self.pending.extend_from_slice(new);
    }

    /// The pending block kept only its first `kept` refusals.
    pub fn rewind_pending(&mut self, kept: usize) {
        let undone = self.pending.split_off(kept);
        self.undo(&undone);
    }

    /// The pending block's refusals stand, and are now a sealed block's.
    pub fn seal_pending(&mut self) {
        self.pending.clear();
    }

    pub fn undo(&mut self, refusals: &[Refusal]) {
        self.undone.extend(refusals.iter().map(|refusal| (refusal.tx.position, refusal.clone())));
    }

    /// Takes the outcomes of a block that was derived from its manifest.
    pub fn adopt(&mut self, block: &Block, events: &mut Vec<Event>) {
        self.raise(&block.refusals, events);
        self.reopen_included(block, events);
    }

    /// A rebuilt block may include a transaction long before the place where it had been refused,
    /// and may be final before execution gets there.
    pub fn reopen_included(&mut self, block: &Block, events: &mut Vec<Event>) {
        if !self.undone.is_empty() {
            let included = block.txs.iter().filter_map(|tx| self.undone.remove(&tx.position));
            events.extend(included.map(|refusal| Event::Reopened(refusal.tx)));
        }
    }

    /// Execution has reached `end` again, so what was refused before it has not come back.
    pub fn settle_before(&mut self, end: Position, events: &mut Vec<Event>) {
        let passed = self.undone.extract_if(..end, |_, refusal| refusal.position < end);
        events.extend(passed.map(|(_, refusal)| Event::Reopened(refusal.tx)));
    }

    /// The record at `position` is void, so there is nothing to reopen.
    pub fn forget(&mut self, position: Position) {
        self.undone.remove(&position);
    }

    fn raise(&mut self, refusals: &[Refusal], events: &mut Vec<Event>) {
        for refusal in refusals {
            let reported = self.undone.remove(&refusal.tx.position);
            if reported.is_none_or(|reported| reported.reason != refusal.reason) {
                events.push(Event::Refusing(refusal.clone()));
            }
        }
    }
}
