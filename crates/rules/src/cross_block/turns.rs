//! The senders that have deferred transactions, in the order in which they are served.

use std::collections::BTreeMap;

use alloy_primitives::Address;
use alloy_primitives::map::AddressMap;

/// Each sender has a ticket, and the lowest is served first. The transactions are in the queue.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    pub by_ticket: BTreeMap<u64, Address>,
    tickets: AddressMap<u64>,
}

impl Turns {
    /// Returns the ticket that `sender` had.
    pub fn set(&mut self, sender: Address, ticket: Option<u64>) -> Option<u64> {
        let old = self.tickets.remove(&sender);
        if let Some(old) = old {
            self.by_ticket.remove(&old);
        }
        if let Some(ticket) = ticket {
            self.tickets.insert(sender, ticket);
            self.by_ticket.insert(ticket, sender);
        }
        old
    }

    pub fn has(&self, sender: Address) -> bool {
        self.tickets.contains_key(&sender)
    }

    pub fn first(&self) -> Option<Address> {
        self.by_ticket.values().next().copied()
    }

    /// A ticket behind all the others.
    pub fn next_ticket(&self) -> u64 {
        self.by_ticket.keys().next_back().map_or(0, |last| last + 1)
    }
}
