//! The stretches that Harrowgate's time has jumped over, because no command came in them.
//!
//! A head that Harrowgate signed has the time of a command. If that lies inside such a stretch, this
//! history lacks the command. So a majority on old disks can be shown a loss that took no block.
//!
//! They are no part of the replicated state: a replica knows only those that it has applied since it
//! loaded its tables, which include the jump from an old disk's time to the present.

use std::collections::VecDeque;

/// An idle leader ticks more often than this.
const SHORTEST_MS: u64 = 250;
/// Beyond this many, the oldest is forgotten.
const MOST: usize = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct Skipped(VecDeque<(u64, u64)>);

impl Skipped {
    pub fn note(&mut self, from_ms: u64, to_ms: u64) {
        if to_ms.saturating_sub(from_ms) >= SHORTEST_MS {
            self.0.push_front((from_ms, to_ms));
            self.0.truncate(MOST);
        }
    }

    pub fn contains(&self, time_ms: u64) -> bool {
        self.0.iter().any(|&(from_ms, to_ms)| from_ms < time_ms && time_ms < to_ms)
    }
}

/// Replicas with the same state may know different stretches.
impl PartialEq for Skipped {
    fn eq(&self, _: &Self) -> bool {
        true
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
