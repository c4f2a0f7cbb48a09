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
    /// Whether a limit of the lost period could expire a record past the head. The ledger may have none now.
    pub had_deadlines: bool,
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
    /// Whether the end of this review refuses all that `grant` does not spare.
    pub fn needs_fence(&self, grant: &Grant) -> bool {
        self.deadlines.is_some_and(|it| it.limit.within_ms.is_some()) || grant.had_deadlines
    }

    /// The grant replaces any earlier one, whose positions may be those of another log.
    pub(crate) fn fence(&mut self, grant: &Grant, tables: &mut dyn Tables) {
        if !self.has(Fork::Grants) || !self.needs_fence(grant) {
            return;
        }
        let fits = self.lost_refusal_count() + grant.postponed.len() <= Amendment::MAX_REFUSED;
        let spared = grant.spared.filter(|it| fits && it.end > self.head.end);
        if spared.is_some() {
            let hashes = grant.postponed.clone();
            self.keep_refused(&KeepRefused { after: grant.after, hashes }, tables);
        }
        // What came during the review may have been called expired since.
        let latest_ms = self.spared_in_review().before_ms;
        let spared = spared.map(|it| Spared { before_ms: it.before_ms.min(latest_ms), ..it });
        // No block is in flight during a review.
        let mut state =
            DeadlineState { spared, is_in_force: true, ..self.deadlines.unwrap_or_default() };
        // With no limit the rpc nodes take sends during the review, and nothing has expired those.
        let fence_ms = state.limit.within_ms.map_or(latest_ms.min(self.now_ms), |_| self.now_ms);
        state.limit.least_mark_ms = state.limit.least_mark_ms.max(fence_ms);
        state.spared_until_ms = Some(self.now_ms.saturating_add(self.params().longest_wait_ms()));
        state.missed_from.get_or_insert(0);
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
