//! Running the draft: extending it over the log, rewinding it, and sealing it.

use std::ops::Range;
use std::sync::Arc;

use kestrel_protocol::log::Cover;
use kestrel_protocol::{Position, TxLegs};

use super::{Chain, Mode};
use crate::pending::STEPS_AHEAD;
use crate::{Block, Draft};

/// The most steps that one [`Chain::advance`] executes into the draft, so that a commit or a
/// denial never waits long behind a backlog.
const STEPS_PER_ADVANCE: usize = 2048;

impl Chain {
    /// The block being executed. It stays empty in [`Mode::Verify`].
    pub fn draft(&self) -> &Draft {
        &self.draft
    }

    /// The position before which there is nothing left to execute. A full draft takes no more, and
    /// a verifier has none.
    pub fn executed_to(&self) -> Position {
        let is_stopped = self.mode == Mode::Verify || self.draft.is_full();
        let is_done = is_stopped && !self.has_work() && !self.is_behind_ledger();
        if is_done { self.log_end() } else { self.draft.end() }
    }

    /// The legs that the draft has executed since the last call, including any executed again.
    pub fn fresh_legs(&mut self) -> &[TxLegs] {
        let from = std::mem::replace(&mut self.legs_taken, self.draft.legs().len());
        &self.draft.legs()[from..]
    }

    /// The [foreseen legs](crate::Tx::foreseen_legs) of a range of the log.
    pub fn foreseen_legs(&self, range: Range<Position>) -> impl Iterator<Item = TxLegs> {
        self.window.gateway_calls(range).filter_map(|tx| tx.foreseen_legs(self.params.chain_id))
    }

    /// Whether so much arrives, or waits to be executed, that rewinds are worth avoiding.
    pub fn is_load_heavy(&self) -> bool {
        self.pace.is_load_heavy(self.draft.end())
    }

    /// Scales every threshold of the pace, from its usual 2,000 records in 200 ms.
    #[cfg(feature = "test-utils")]
    pub fn set_rush_records(&mut self, records: u64) {
        self.pace.rush_records = records;
    }

    /// Has the draft run as far as `end` and no further, or with `None`, at its own pace.
    pub fn stop_draft_at(&mut self, end: Option<Position>) {
        self.pace.stop = end;
    }

    /// Seals the draft at `end`, a cut or the place where it is full, and makes it the tip.
    pub fn seal(&mut self, end: Position, builder: &str, cover: Cover) -> Arc<Block> {
        let block = self.seal_draft(end);
        self.forks.insert(block.clone(), builder, cover).is_own = true;
        self.choose_branch();
        block
    }

    pub(super) fn advance_draft(&mut self) {
        self.extend_draft(self.limit(), STEPS_PER_ADVANCE);
        if !self.draft_is_behind() && !self.pace.is_resting() {
            self.refusals.settle(&mut self.events);
        }
    }

    pub(super) fn draft_is_behind(&self) -> bool {
        self.mode == Mode::Speculate && self.draft.end() < self.limit() && !self.draft.is_full()
    }

    /// How far the draft should run for now.
    fn limit(&self) -> Position {
        let may_end = |end: &Position| *end > self.draft.end() || self.draft.has_work_before(*end);
        self.pace.limit(self.draft.end(), self.cut_ends().filter(may_end))
    }

    pub(super) fn extend_draft(&mut self, to: Position, most_steps: usize) {
        let (from, refused) = (self.draft.end(), self.draft.refusals().len());
        let count = (to.0.saturating_sub(from.0) as usize).min(most_steps);
        if count == 0 {
            return;
        }
        let steps: Vec<_> = self.window.steps_from(from).take(count + STEPS_AHEAD).collect();
        // A full draft stops where it is.
        self.draft.push_first(count.min(steps.len()), &steps, &self.denials).ok();
        self.pace.on_executed(self.draft.end());
        self.refusals.raise(&self.draft.refusals()[refused..], &mut self.events);
    }

    pub(super) fn rewind_draft(&mut self, to: Position) {
        let refusals = self.draft.refusals();
        self.refusals.undo(&refusals[refusals.partition_point(|r| r.position < to)..]);
        metrics::counter!("kestrel_records_rewound_total").increment(self.draft.end().0 - to.0);
        self.draft.rewind(to);
        self.legs_taken = self.legs_taken.min(self.draft.legs().len());
    }

    pub(super) fn seal_draft(&mut self, end: Position) -> Arc<Block> {
        if end < self.draft.end() {
            self.rewind_draft(end);
        }
        Arc::new(self.replace_draft().seal())
    }

    /// Starts an empty draft on the tip, and returns the old one.
    pub(super) fn replace_draft(&mut self) -> Draft {
        let empty = Draft::new(self.params.clone(), self.tip().clone());
        self.refusals.undo(self.draft.refusals());
        self.legs_taken = 0;
        std::mem::replace(&mut self.draft, empty)
    }
}
