//! What the deadlines become when a review ends.
//!
//! Wallets may have been told anything about the records that the log has past the restored head. So the
//! mark moves past them all, which is the **fence**, and a [`Grant`] spares only those that are proved to
//! have been final. Evidence that is missing can then refuse a payment, and can never make one.

use std::collections::BTreeSet;

use kestrel_machine::Tables;
use kestrel_protocol::{
    Amendment, Fork, Position, TxHash, deadline::Spared, ledger::Recovery, undone::KeepRefused,
};
use serde::{Deserialize, Serialize};

use super::DeadlineState;
use crate::Ledger;

/// Ends a review, with what its search has proved of the lost history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub after: Recovery,
    /// How far the log's clock is ahead of Harrowgate's.
    pub log_ahead_ms: i64,
    /// The records of an unbroken run of committed blocks from the head, whose refusals are all listed.
    pub spared: Option<Spared>,
    /// What the last of those blocks had left waiting. It lies among the spared records, but was not final.
    pub postponed: BTreeSet<TxHash>,
}

/// What a search had found so far, before [`Fork::Grants`]. No leader proposes it any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostDeadlines {
    pub after: Recovery,
    /// Where in the log the last block ends that is known to have committed.
    pub committed_end: Position,
    /// The highest mark that a survivor had heard, or 0.
    pub mark_ms: u64,
}

impl Ledger {
    /// The grant replaces any earlier one, whose positions may be those of another log.
    pub(crate) fn fence(&mut self, grant: &Grant, tables: &mut dyn Tables) {
        if !self.has(Fork::Grants) {
            return;
        }
        let fits = self.lost_refusal_count() + grant.postponed.len() <= Amendment::MAX_REFUSED;
        let spared = grant.spared.filter(|it| fits && it.end > self.head.end);
        if spared.is_some() {
            let hashes = grant.postponed.clone();
            self.keep_refused(&KeepRefused { after: grant.after, hashes }, tables);
        }
        // No block is in flight during a review.
        let mut state = DeadlineState { is_in_force: true, ..self.deadlines.unwrap_or_default() };
        // Only a limit keeps Harrowgate's clock near the log's, which stamps the records.
        let log_ahead_ms = if state.limit.within_ms.is_some() { 0 } else { grant.log_ahead_ms };
        let [began_ms, now_ms] = [self.spared_in_review().before_ms.min(self.now_ms), self.now_ms]
            .map(|ms| ms.saturating_add_signed(log_ahead_ms));
        // What came during the review may have been called expired since.
        let spared = spared.map(|it| Spared { before_ms: it.before_ms.min(began_ms), ..it });
        // Even an empty one shows when blocks have passed the fence.
        state.spared = Some(spared.unwrap_or(Spared { end: Position(0), before_ms: 0 }));
        state.limit.least_mark_ms = state.limit.least_mark_ms.max(now_ms);
        state.spared_until_ms = Some(now_ms.saturating_add(self.params().longest_wait_ms()));
        state.last_miss.get_or_insert_default();
        self.store_deadlines(state, tables);
    }

    pub(super) fn spared_in_review(&self) -> Spared {
        let before_ms = self.restores.review_began_ms.unwrap_or(u64::MAX);
        Spared { end: Spared::UNKNOWN_END, before_ms }
    }

    /// The rule of version 6, which its entries need.
    pub(crate) fn carry_deadlines_over(&mut self, lost: &LostDeadlines, tables: &mut dyn Tables) {
        let applies =
            self.is_closed() && self.has(Fork::Deadlines) && lost.after == self.recovery();
        if !applies || (self.deadlines.is_none() && lost.mark_ms == 0) {
            return;
        }
        let mut state = DeadlineState { is_in_force: true, ..self.deadlines.unwrap_or_default() };
        state.limit.least_mark_ms = state.limit.least_mark_ms.max(lost.mark_ms.min(self.now_ms));
        let end = state.spared.map_or(lost.committed_end, |it| it.end.max(lost.committed_end));
        state.spared = (end > self.head.end).then(|| Spared { end, ..self.spared_in_review() });
        self.store_deadlines(state, tables);
    }
}
