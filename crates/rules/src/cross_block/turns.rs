//! The senders that have deferred transactions, in the order in which they are served.
//!
//! From version 3 on a sender stands in one of four lines, by the work that it has had since it last
//! paid for a transaction. So work that nobody pays for soon stands in the way only of its own kind.
//! From version 7 on, senders that have never paid take turns in each line with those that have, since
//! only the first can be had in any number for free.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;
use alloy_primitives::map::AddressMap;
use serde::{Deserialize, Serialize};

use crate::budgets::deferred_cost;
use crate::meter::Work;

/// The unpaid work from which a sender stands in each line after the first.
const UNPAID: [Work; LAST] = [4_000_000, 40_000_000, 400_000_000];
/// This line is served only while the others are empty.
const LAST: usize = 3;
/// While no more senders than this wait, each transaction runs to its end at the first try, and a
/// turn in the first line has no limit.
const FEW: usize = 3;
/// A ticket is its line, and then this many bits for its place there.
const PLACE_BITS: u32 = 56;

/// What deferred work has lately gone to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Served {
    /// How much more each line but the last has had than the one that was served last had then.
    lines: [Work; LAST],
    /// What the last sender that was served in the first line has had in that turn.
    turn: Work,
    /// What all have cost the budget since the last cut, before any refund.
    pub since_cut: Work,
    /// What tries that were given up have cost the budget, and no call has yet made good.
    given_up: Work,
}

impl Served {
    /// Notes a try that was given up after this much work.
    pub fn give_up(&mut self, work: Work) {
        self.given_up = self.given_up.saturating_add(deferred_cost(work));
    }

    /// What the budget gets back for a call that has paid after this much work: as much as it cost,
    /// or as its own tries can have. Those may be anybody's, since no call can run until the ones
    /// before it have been tried.
    pub fn take_refund(&mut self, work: Work) -> Work {
        let own_tries = UNPAID[..LAST - 1].iter().filter(|limit| **limit < work).sum();
        let refund = self.given_up.min(deferred_cost(work.max(own_tries)));
        self.given_up -= refund;
        refund
    }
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
    /// The even tickets, and the odd ones.
    by_parity: [BTreeSet<u64>; 2],
    pub served: Served,
}

impl Turns {
    /// Returns the ticket that `sender` had.
    pub fn set(&mut self, sender: Address, ticket: Option<u64>) -> Option<u64> {
        let old = self.tickets.remove(&sender);
        if let Some(old) = old {
            self.by_ticket.remove(&old);
            self.by_parity[old as usize % 2].remove(&old);
        }
        if let Some(ticket) = ticket {
            self.tickets.insert(sender, ticket);
            self.by_ticket.insert(ticket, sender);
            self.by_parity[ticket as usize % 2].insert(ticket);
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
    pub fn after_serving(&self, line: usize, work: Work, is_turn_begun: bool) -> Served {
        let Served { mut lines, mut turn, since_cut, given_up } = self.served;
        if let Some(&least) = lines.get(line) {
            lines = lines.map(|it| it.saturating_sub(least));
            lines[line] = work;
        }
        if line == 0 {
            turn = if is_turn_begun { turn + work } else { work };
        }
        Served { lines, turn, since_cut: since_cut + deferred_cost(work), given_up }
    }

    /// What `served` becomes at a cut. Tries are made good only while somebody waits.
    pub fn after_cut(&self) -> Served {
        let given_up = if self.tickets.is_empty() { 0 } else { self.served.given_up };
        Served { since_cut: 0, given_up, ..self.served }
    }

    /// Whether the sender that was just served in the first line has had as much as one try may use.
    pub fn is_turn_over(&self) -> bool {
        self.are_many() && self.served.turn >= UNPAID[0]
    }

    fn are_many(&self) -> bool {
        self.tickets.len() > FEW
    }

    /// The most work that `sender`'s next try may do. One that needs more moves on to the next line,
    /// so that a short call does not wait for many long ones.
    pub fn limit(&self, sender: Address) -> Work {
        let line = self.line(sender).filter(|line| line + 1 < LAST && self.are_many());
        line.map_or(Work::MAX, |line| UNPAID[line])
    }

    /// A ticket behind all the others of a line.
    pub fn next_ticket(&self, line: usize) -> u64 {
        self.in_line(line).next_back().map_or((line as u64) << PLACE_BITS, |(last, _)| last + 1)
    }

    /// A ticket behind the first of a line and all of the sender's kind there, or behind everybody if it
    /// has just had its turn in that line. Senders that have paid have the odd ones, so the kinds alternate.
    pub fn next_ticket_of_kind(&self, sender: Address, line: usize, has_paid: bool) -> u64 {
        let [start, end] = [line, line + 1].map(|it| (it as u64) << PLACE_BITS);
        let mut all = self.in_line(line).map(|(ticket, _)| ticket);
        let ahead = if self.line(sender) == Some(line) { all.next_back() } else { all.next() };
        let last = self.by_parity[usize::from(has_paid)].range(start..end).next_back();
        let least = ahead.max(last).map_or(start, |ticket| ticket + 1);
        least + u64::from((least % 2 == 1) != has_paid)
    }
}
