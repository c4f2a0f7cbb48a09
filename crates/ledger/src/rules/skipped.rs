//! The stretches that Harrowgate's time has jumped over, because no command came in them.
//!
//! A head that Harrowgate signed has the time of a command. If that lies inside such a stretch, this
//! history lacks the command. So a majority on old disks can be shown a loss that took no block.
//!
//! They are no part of the replicated state: the machine knows only those that it has applied since it
//! loaded its tables, which include the jump from an old disk's time to the present. The node keeps
//! the earlier ones in a file.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::Ledger;

/// An idle leader ticks more often than this.
const SHORTEST_MS: u64 = 250;
/// Beyond this many, the oldest is forgotten.
const MOST: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Skipped(VecDeque<(u64, u64)>);

impl Ledger {
    pub fn skipped(&self) -> &Skipped {
        &self.seen.skipped
    }
}

impl Skipped {
    pub fn note(&mut self, from_ms: u64, to_ms: u64) {
        if to_ms.saturating_sub(from_ms) >= SHORTEST_MS {
            self.0.push_front((from_ms, to_ms));
            self.0.truncate(MOST);
        }
    }

    /// Adds the stretches of `other` that are later than all of these, and says if there were any.
    pub fn add_later(&mut self, other: &Self) -> bool {
        let last = self.0.front().copied();
        let later = Vec::from_iter(other.0.iter().take_while(|it| Some(**it) > last));
        later.iter().rev().for_each(|(from_ms, to_ms)| self.note(*from_ms, *to_ms));
        !later.is_empty()
    }

    pub fn contains(&self, time_ms: u64) -> bool {
        self.0.iter().any(|&(from_ms, to_ms)| from_ms < time_ms && time_ms < to_ms)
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
