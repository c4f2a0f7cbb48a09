//! Reports how the pending block's transactions ran, before that block is sealed.

use kestrel_protocol::Position;

use super::Event;
use crate::PendingBlock;

#[derive(Default)]
pub(super) struct Results {
    is_wanted: bool,
    /// Where each of the pending block's reported transactions was accepted, in the block's order.
    reported: Vec<Position>,
}

impl Results {
    pub fn turn_on(&mut self) {
        self.is_wanted = true;
    }

    pub fn is_on(&self) -> bool {
        self.is_wanted
    }

    /// Reports those of the pending block's transactions that are new.
    pub fn raise(&mut self, pending: &PendingBlock, events: &mut Vec<Event>) {
        if self.is_wanted && self.reported.len() < pending.txs().len() {
            let new = Vec::from_iter(pending.results_from(self.reported.len()));
            self.reported.extend(new.iter().map(|(position, _)| position));
            events.push(Event::Ran(new));
        }
    }

    /// The pending block kept only its first `kept` transactions.
    pub fn rewind(&mut self, kept: usize, events: &mut Vec<Event>) {
        if kept < self.reported.len() {
            events.push(Event::Undone(self.reported.split_off(kept)));
        }
    }

    /// The pending block's transactions stand, and are now a sealed block's.
    pub fn seal(&mut self) {
        self.reported.clear();
    }
}
