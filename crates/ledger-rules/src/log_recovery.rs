//! Keeping blocks from committing over records that a recovery of the log has lost.
//!
//! Builders and verifiers that are cut off from the log may hold a proof and every confirmation for
//! such a block. So when the log reports a recovery, the whole list is lost, and the next block opens with
//! an amendment that names the recovery. The list's hash covers that, so no earlier block is ever on
//! it again. Followers read the new list only once they have checked their records against the
//! recovered log.
//!
//! Protocol version 3 instead gives every later block an end that no earlier one can have had.

use kestrel_machine::Tables;
use kestrel_protocol::{Fork, ledger::LogRecovery};

use super::Ledger;

/// What keeps abandoned blocks from committing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fencing {
    /// See [`Ledger::log_forced_s`].
    pub log_forced_s: Option<u64>,
    /// Under protocol version 3, no block that opens from now on ends before this.
    pub earliest_end_ms: u64,
}

impl Fencing {
    pub const OPENING: Self = Self { log_forced_s: Some(0), earliest_end_ms: 0 };
}

impl Ledger {
    /// The history of the log that the list is for, unless the log has yet to report it.
    pub fn log_forced_s(&self) -> Option<u64> {
        self.fencing.log_forced_s
    }

    /// No block of protocol version 3 that ends before this can commit any more.
    pub fn earliest_end_ms(&self) -> u64 {
        self.fencing.earliest_end_ms
    }

    /// Whether a later end, and not an amendment, sets new blocks apart from abandoned ones.
    pub(super) fn fences_by_time(&self) -> bool {
        self.has(Fork::LogRecoveries) && !self.has(Fork::AmendmentsNameRecoveries)
    }

    pub(super) fn note_log_recovery(&mut self, log: Option<LogRecovery>, tables: &mut dyn Tables) {
        let forced_s = log.map(|log| log.forced_s);
        self.versions.raise_to(Fork::LogRecoveries);
        if std::mem::replace(&mut self.fencing.log_forced_s, forced_s) != forced_s {
            self.abandon_blocks(log.map_or(0, |log| log.now_ms), tables);
        }
    }

    /// Loses the list. Under version 3, later blocks end after those that it had, and after `past_ms`.
    pub(super) fn abandon_blocks(&mut self, past_ms: u64, tables: &mut dyn Tables) {
        let last_ms = self.holds.ends_ms().fold(past_ms, u64::max);
        if self.fences_by_time() {
            let next_ms = (last_ms + 1).next_multiple_of(self.params().block_interval_ms);
            self.fencing.earliest_end_ms = self.fencing.earliest_end_ms.max(next_ms);
        }
        self.abandon_list(tables);
        self.bring_changes_forward(tables);
    }

    pub(super) fn bring_changes_forward(&mut self, tables: &mut dyn Tables) {
        self.schedule.bring_forward(self.next_block(), self.wallets_per_block());
        if self.has(Fork::ReviewHoldsAtOnce) {
            self.renumber_blockings(tables);
        }
    }
}
