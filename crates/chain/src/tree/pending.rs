//! Running the pending block: extending it over the log, rewinding it, and sealing it.

use std::ops::Range;
use std::sync::Arc;

use kestrel_protocol::log::Cover;
use kestrel_protocol::{Position, TxLegs};

use super::{Chain, Mode};
use crate::pending::STEPS_AHEAD;
use crate::{Block, PendingBlock};

/// The most steps that one [`Chain::advance`] executes into the pending block, so that a commit or a
/// denial never waits long behind a backlog.
const STEPS_PER_ADVANCE: usize = 2048;

impl Chain {
    /// The block being executed. It stays empty in [`Mode::Verify`].
    pub fn pending(&self) -> &PendingBlock {
        &self.pending
    }

    /// The position before which there is nothing left to execute. A full pending block takes no
    /// more, and a verifier has none.
    pub fn executed_to(&self) -> Position {
        let is_stopped = self.mode == Mode::Verify || self.pending.is_full();
        let is_done = is_stopped && !self.has_work() && !self.is_behind_ledger();
        if is_done { self.log_end() } else { self.pending.end() }
    }

    /// The legs that the pending block has executed since the last call, including any executed
    /// again.
    pub fn fresh_legs(&mut self) -> &[TxLegs] {
        let from = std::mem::replace(&mut self.legs_taken, self.pending.legs().len());
        &self.pending.legs()[from..]
    }

    /// The [foreseen legs](crate::Tx::foreseen_legs) of a range of the log.
    pub fn foreseen_legs(&self, range: Range<Position>) -> impl Iterator<Item = TxLegs> {
        self.window.gateway_calls(range).filter_map(|tx| tx.foreseen_legs(self.params.chain_id))
    }

    /// Whether so much arrives, or waits to be executed, that rewinds are worth avoiding.
    pub fn is_load_heavy(&self) -> bool {
        self.pace.is_load_heavy(self.pending.end())
    }

    /// Scales every threshold of the pace, from its usual 2,000 records in 200 ms.
    #[cfg(feature = "test-utils")]
    pub fn set_rush_records(&mut self, records: u64) {
        self.pace.rush_records = records;
    }

    /// Has the pending block run as far as `end` and no further, or with `None`, at its own pace.
    pub fn stop_pending_at(&mut self, end: Option<Position>) {
        self.pace.stop = end;
    }

    /// Seals the pending block at `end`, a cut or the place where it is full, and makes it the tip.
    pub fn seal(&mut self, end: Position, builder: &str, cover: Cover) -> Arc<Block> {
        let block = self.seal_pending(end);
        self.uncommitted_blocks.insert(block.clone(), builder, cover).is_own = true;
        self.choose_branch();
        block
    }

    pub(super) fn advance_pending(&mut self) {
        self.extend_pending(self.limit(), STEPS_PER_ADVANCE);
        if !self.pending_is_behind() && !self.pace.is_resting() {
            self.refusals.settle(&mut self.events);
        }
    }

    pub(super) fn pending_is_behind(&self) -> bool {
        self.mode == Mode::Speculate && self.pending.end() < self.limit() && !self.pending.is_full()
    }

    /// How far the pending block should run for now.
    fn limit(&self) -> Position {
        let may_end =
            |end: &Position| *end > self.pending.end() || self.pending.has_work_before(*end);
        self.pace.limit(self.pending.end(), self.cut_ends().filter(may_end))
    }

    pub(super) fn extend_pending(&mut self, to: Position, most_steps: usize) {
        let (from, refused) = (self.pending.end(), self.pending.refusals().len());
        let count = (to.0.saturating_sub(from.0) as usize).min(most_steps);
        if count == 0 {
            return;
        }
        let steps: Vec<_> = self.window.steps_from(from).take(count + STEPS_AHEAD).collect();
        // A full pending block stops where it is.
        self.pending.push_first(count.min(steps.len()), &steps, &self.denials).ok();
        self.pace.on_executed(self.pending.end());
        self.refusals.raise(&self.pending.refusals()[refused..], &mut self.events);
    }

    pub(super) fn rewind_pending(&mut self, to: Position) {
        let refusals = self.pending.refusals();
        self.refusals.undo(&refusals[refusals.partition_point(|r| r.position < to)..]);
        metrics::counter!("kestrel_records_rewound_total").increment(self.pending.end().0 - to.0);
        self.pending.rewind(to);
        self.legs_taken = self.legs_taken.min(self.pending.legs().len());
    }

    pub(super) fn seal_pending(&mut self, end: Position) -> Arc<Block> {
        if end < self.pending.end() {
            self.rewind_pending(end);
        }
        Arc::new(self.replace_pending().seal())
    }

    /// Starts an empty pending block on the tip, and returns the old one.
    pub(super) fn replace_pending(&mut self) -> PendingBlock {
        let empty = PendingBlock::new(self.params.clone(), self.tip().clone());
        self.refusals.undo(self.pending.refusals());
        self.legs_taken = 0;
        std::mem::replace(&mut self.pending, empty)
    }
}
