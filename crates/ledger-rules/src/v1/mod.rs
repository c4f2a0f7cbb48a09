//! Protocol version 1, for the tables and the last entries that release 0.1.0 wrote. Clients have had
//! their answers, so those entries must apply exactly as they did then.
//!
//! Today's rules call in here to load and store such a ledger, to leave version 1 before their first
//! command, and from the leg policies that break holds in the middle of an edit.

mod entries;
mod holds;
mod migration;
mod rows;

pub use entries::{Examined, Hold};
pub(super) use migration::OLD_TABLES;
pub use migration::{Migration, OldRows};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct State {
    /// There are none once version 1 has ended.
    holds: holds::Holds,
    pub holds_granted: u64,
    /// Nothing reads this any more, but it has a place in a frozen row.
    pub holds_epoch: u64,
}

impl State {
    pub fn held_count(&self) -> usize {
        self.holds.len()
    }
}
