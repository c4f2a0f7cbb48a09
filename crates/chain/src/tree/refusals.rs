//! Reports provisional refusals without flapping.
//!
//! Every rewind undoes refusals that executing again usually brings straight back. A wallet hears
//! only the difference.

use std::collections::BTreeMap;

use kestrel_protocol::Position;

use super::Event;
use crate::{Block, Refusal};

#[derive(Default)]
pub(super) struct Refusals {
    /// Reported, then undone, and not yet executed again; by where the transaction was accepted.
    undone: BTreeMap<Position, Refusal>,
}

impl Refusals {
    pub fn raise(&mut self, refusals: &[Refusal], events: &mut Vec<Event>) {
        for refusal in refusals {
            let reported = self.undone.remove(&refusal.tx.position);
            if reported.is_none_or(|reported| reported.reason != refusal.reason) {
                events.push(Event::Refusing(refusal.clone()));
            }
        }
    }

    pub fn undo(&mut self, refusals: &[Refusal]) {
        self.undone.extend(refusals.iter().map(|refusal| (refusal.tx.position, refusal.clone())));
    }

    /// Takes the outcomes of a block that joins the preferred branch.
    pub fn adopt(&mut self, block: &Block, events: &mut Vec<Event>) {
        self.raise(&block.refusals, events);
        if !self.undone.is_empty() {
            let included = block.txs.iter().filter_map(|tx| self.undone.remove(&tx.position));
            events.extend(included.map(|refusal| Event::Reopened(refusal.tx)));
        }
    }

    /// Called when the pending block has caught up: what is still undone has not come back.
    pub fn settle(&mut self, events: &mut Vec<Event>) {
        let undone = std::mem::take(&mut self.undone);
        events.extend(undone.into_values().map(|refusal| Event::Reopened(refusal.tx)));
    }
}
