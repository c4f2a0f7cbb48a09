//! The senders that have deferred transactions, in the order in which they are served.
//!
//! From version 3 on a sender stands in one of four lines, by the work that it has had since it last
//! paid for a transaction. So work that nobody pays for soon stands in the way only of its own kind.

use std::collections::BTreeMap;

use alloy_primitives::Address;
use alloy_primitives::map::AddressMap;
use serde::{Deserialize, Serialize};

use crate::meter::Work;

/// The unpaid work from which a sender stands in each line after the first.
const UNPAID: [Work; LAST] = [4_000_000, 40_000_000, 400_000_000];
/// This line is served only while the others are empty.
const LAST: usize = 3;
/// While no more senders than this wait, each transaction runs to its end at the first try.
const FEW: usize = 3;
/// A ticket is its line, and then this many bits for its place there.
const PLACE_BITS: u32 = 56;

/// The most refused work that is remembered.
const MOST_REFUSED: Work = 400_000_000;

/// What deferred work has lately gone to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Served {
    /// How much more each line but the last has had than the one that was served last had then.
    lines: [Work; LAST],
    /// The work of transactions that were refused, less that of the ones that have paid since.
    refused: Work,
}

/// How a deferred transaction's run ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Try {
    Paid,
    Refused,
    GivenUp,
}

/// The line for a sender that has had this much work and not paid for it.
pub(crate) fn line_for(unpaid: Work) -> usize {
    UNPAID.partition_point(|least| *least <= unpaid)
}

/// Each sender has a ticket, and the lowest of a line is served first. The transactions are in the queue.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    pub by_ticket: BTreeMap<u64, Address>,
    tickets: AddressMap<u64>,
    pub served: Served,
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

    pub fn line(&self, sender: Address) -> Option<usize> {
        self.tickets.get(&sender).map(|ticket| (ticket >> PLACE_BITS) as usize)
    }

    fn in_line(&self, line: usize) -> impl DoubleEndedIterator<Item = (&u64, &Address)> {
        let line = line as u64;
        self.by_ticket.range(line << PLACE_BITS..(line + 1) << PLACE_BITS)
    }

    pub fn first(&self, line: usize) -> Option<Address> {
        self.in_line(line).next().map(|(_, sender)| *sender)
    }

    /// Whose turn it is. The lines before the last share the work equally.
    pub fn next(&self) -> Option<Address> {
        let firsts =
            (0..LAST).filter_map(|line| Some((self.served.lines[line], self.first(line)?)));
        firsts.min_by_key(|(served, _)| *served).map(|(_, sender)| sender).or(self.first(LAST))
    }

    /// What `served` becomes when `line` has had `work`. An empty line saves up no claim.
    pub fn after_serving(&self, line: usize, work: Work, end: Try) -> Served {
        let Served { mut lines, refused } = self.served;
        if let Some(&least) = lines.get(line) {
            lines = lines.map(|it| it.saturating_sub(least));
            lines[line] = work;
        }
        let refused = match end {
            Try::Paid => refused.saturating_sub(work),
            Try::Refused => (refused + work).min(MOST_REFUSED),
            Try::GivenUp => refused,
        };
        Served { lines, refused }
    }

    /// The most work that `sender`'s next try may do. One that needs more moves on to the next line,
    /// so that a short call does not wait for a flood of long ones. That wastes work, so it is done
    /// only while refusals waste it too.
    pub fn limit(&self, sender: Address) -> Work {
        let is_flooded = self.tickets.len() > FEW && self.served.refused > 0;
        let line = self.line(sender).filter(|line| line + 1 < LAST && is_flooded);
        line.map_or(Work::MAX, |line| UNPAID[line])
    }

    /// A ticket behind all the others of a line.
    pub fn next_ticket(&self, line: usize) -> u64 {
        self.in_line(line).next_back().map_or((line as u64) << PLACE_BITS, |(last, _)| last + 1)
    }
}
