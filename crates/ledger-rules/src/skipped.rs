//! The stretches that Harrowgate's time has jumped over, because no command came in them.
//!
//! A head that Harrowgate signed has the time of a command. If that lies inside such a stretch, this
//! history lacks the command. So a majority on old disks can be shown a loss that took no block.
//!
//! They are no part of the replicated state: the machine knows only those that it has applied since it
//! loaded its tables, which include the jump from an old disk's time to the present. The node keeps
//! the earlier ones in a file.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Ledger;

/// An idle leader ticks more often than this.
const SHORTEST_MS: u64 = 250;
/// Beyond this many, the oldest is forgotten.
const MOST: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Skipped {
    stretches: BTreeSet<(u64, u64)>,
    /// The time from which every command has been noted.
    #[serde(skip)]
    since_ms: Option<u64>,
}

impl Ledger {
    pub fn skipped(&self) -> &Skipped {
        &self.seen.skipped
    }
}

impl Skipped {
    pub fn note(&mut self, from_ms: u64, to_ms: u64) {
        self.since_ms.get_or_insert(from_ms);
        if to_ms.saturating_sub(from_ms) >= SHORTEST_MS {
            self.insert((from_ms, to_ms));
        }
    }

    /// Says if the stretch is new, and not too old to keep.
    fn insert(&mut self, stretch: (u64, u64)) -> bool {
        self.stretches.insert(stretch)
            && (self.stretches.len() <= MOST || self.stretches.pop_first() != Some(stretch))
    }

    /// Adds the stretches of `other`, and says if any was new.
    pub fn add(&mut self, other: &Self) -> bool {
        let new = &other.stretches - &self.stretches;
        new.into_iter().filter(|stretch| self.insert(*stretch)).count() > 0
    }

    pub fn contains(&self, time_ms: u64) -> bool {
        self.stretches.iter().any(|&(from_ms, to_ms)| from_ms < time_ms && time_ms < to_ms)
    }

    /// Whether a stretch over this time would have been noted here.
    pub fn reaches_back_to(&self, time_ms: u64) -> bool {
        self.since_ms.is_some_and(|since_ms| since_ms <= time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_commands_on_both_sides_of_an_outage_prove_no_loss() {
        let mut skipped = Skipped::default();
        skipped.note(1_000, 5_000);
        skipped.note(5_000, 2_000);
        let found = [1_000, 1_001, 4_999, 5_000].map(|time_ms| skipped.contains(time_ms));
        assert_eq!(found, [false, true, true, false]);
    }
}
