//! What the ledger does once it has been restored from a backup.
//!
//! Clients may have seen anything that came after the backup, and nobody knows how much that was. So
//! every number that they are given jumps to a range that belongs to the new generation. And since
//! tokens and freezes are back to what they were, nothing that needs a bank's consent can happen until
//! the operator has reviewed them and reopened the ledger.

use kestrel_raft::Tables;
use serde::{Deserialize, Serialize};

use super::{About, Kind, Ledger, Party, sources::Changes};

/// Generation `g` numbers a party's updates from `g` times this, plus one. It lasts 49 years at 64,000
/// updates a second, and the first nine generations fit a spreadsheet's 15 digits.
pub const NUMBERS_PER_GENERATION: u64 = 100_000_000_000_000;
/// More cuts of the hold list, and more changes to the sources, than lost replicas can have made.
const FEED_STEP: u64 = 1 << 40;
/// Leaves each generation room for 256 such steps.
const FEED_STEPS_PER_GENERATION: u64 = FEED_STEP << 8;

/// The restores that this history has been through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Restores {
    /// Each one's generation, and how many updates it kept of each party, by [`Party::index`].
    kept: Vec<(u64, Vec<u64>)>,
    is_closed: bool,
}

/// Maps a party's updates, which are stored at places 1, 2, 3, …, to the numbers that clients see.
#[derive(Clone, Debug)]
pub struct Numbering {
    /// Each generation, from 0, and how many updates came before its first.
    starts: Vec<(u64, u64)>,
}

/// A client has seen an update that a restore undid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undone {
    /// The last number up to which the client's updates are known to stand.
    pub resume_after: u64,
    pub generation: u64,
}

impl Numbering {
    pub fn number(&self, place: u64) -> u64 {
        let start = self.starts.iter().rfind(|(_, before)| *before < place);
        start.map_or(0, |(generation, before)| first_number(*generation) + (place - before))
    }

    /// The place of the update with this number, which may be yet to come.
    pub fn place(&self, number: u64) -> Result<u64, Undone> {
        let (generation, _) = *self.starts.last().expect("generation 0 is always there");
        let theirs = (number / NUMBERS_PER_GENERATION).min(generation);
        // A generation that this history does not descend from may have left it at any point.
        let index = self.starts.iter().position(|(generation, _)| *generation == theirs);
        let index = index.ok_or(Undone { resume_after: 0, generation })?;
        let place = self.starts[index].1.saturating_add(number - first_number(theirs));
        match self.starts.get(index + 1) {
            Some(&(_, kept)) if place > kept => {
                Err(Undone { resume_after: self.number(kept), generation })
            }
            _ => Ok(place),
        }
    }
}

fn first_number(generation: u64) -> u64 {
    generation.saturating_mul(NUMBERS_PER_GENERATION)
}

impl Ledger {
    pub fn numbering(&self, party: Party) -> Numbering {
        let restores =
            self.v2.restores.kept.iter().map(|(generation, kept)| {
                (*generation, kept.get(party.index()).copied().unwrap_or(0))
            });
        Numbering { starts: [(0, 0)].into_iter().chain(restores).collect() }
    }

    /// Whether banks' tokens and legs wait for the operator's review of a restore.
    pub fn is_closed(&self) -> bool {
        self.v2.restores.is_closed
    }

    /// Does nothing unless the operator has reviewed this very generation.
    pub(super) fn reopen(&mut self, generation: u64, tables: &mut dyn Tables) {
        if self.is_closed() && generation == self.v2.generation {
            self.v2.restores.is_closed = false;
            let about = About::Party(Party::Operator);
            self.tell(Party::Operator, Kind::Reopened, 0, about, tables);
        }
    }

    /// Goes on from tables that may lack the end of what followers and clients have seen. That is
    /// after a restore if the generation is new, and otherwise after a forced recovery.
    pub(super) fn go_on_in(&mut self, generation: u64, tables: &mut dyn Tables) {
        if generation > self.v2.generation {
            self.restore(generation, tables);
        }
        // Followers ignore a list of a lower epoch, and builders resume their copy by its version.
        let floor = generation.saturating_mul(FEED_STEPS_PER_GENERATION);
        let beyond = |count: u64| count.max(floor).saturating_add(FEED_STEP);
        self.list.root.epoch = beyond(self.list.root.epoch);
        self.book.changes = Changes::starting_at(beyond(self.book.changes.version()));
    }

    fn restore(&mut self, generation: u64, tables: &mut dyn Tables) {
        // This comes first, so that whatever else the restore causes has the new numbers.
        let parties: Vec<_> = self.genesis_config.parties().collect();
        let kept: Vec<_> = self.feeds.iter().map(|feed| feed.last()).collect();
        for party in parties {
            let previous = self.numbering(party).number(kept[party.index()]);
            let about = About::Restore { generation, previous, block: self.root.record.number };
            self.tell(party, Kind::Restored, 0, about, tables);
        }
        self.v2.restores.kept.push((generation, kept));
        (self.v2.generation, self.v2.restores.is_closed) = (generation, true);
        self.root.allocations_made = self.root.allocations_made.max(first_number(generation));

        if self.v1.is_some() {
            self.leave_v1(tables);
        }
        // A hold may be for a bank that was frozen later. The blocks in flight are made afresh.
        self.cut_back(self.list.root.head.len, tables);
        self.list.root.kept_ends_ms.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::{NUMBERS_PER_GENERATION as STEP, *};

    /// Generation 2 kept five updates, and generation 3 kept three more.
    fn twice_restored() -> Numbering {
        Numbering { starts: vec![(0, 0), (2, 5), (3, 8)] }
    }

    #[test]
    fn every_place_has_one_number_and_each_generation_its_own_range() {
        let numbering = twice_restored();
        let numbers = [0, 5, 6, 8, 9].map(|place| numbering.number(place));
        assert_eq!(numbers, [0, 5, 2 * STEP + 1, 2 * STEP + 3, 3 * STEP + 1]);
        (0..20).for_each(|place| assert_eq!(numbering.place(numbering.number(place)), Ok(place)));
        assert!(numbering.place(u64::MAX).unwrap() > STEP);
    }

    #[test]
    fn a_number_that_was_undone_says_how_far_back_the_client_must_go() {
        let undone = [(6, 5), (STEP - 1, 5), (STEP + 1, 0), (2 * STEP + 4, 2 * STEP + 3)];
        for (number, resume_after) in undone {
            assert_eq!(twice_restored().place(number), Err(Undone { resume_after, generation: 3 }));
        }
    }
}
