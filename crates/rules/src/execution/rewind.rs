//! Taking back steps and answers: after a wrong prediction, a cut in the hold list or a void record.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_protocol::result::DeniedLegs;
use kestrel_protocol::{Answer, Denial, Position, Question};

use super::{Execution, Phase, Progress};
use crate::Executor;

/// An execution as it was between two transactions.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    progress: Progress,
    state: usize,
    cross_block_undo: usize,
    steps: usize,
    plain_steps: usize,
    txs: usize,
    legs: usize,
    refusals: usize,
    entries: usize,
    unrun: usize,
    late: usize,
    kept_orders: usize,
}

/// Where a question was asked. If its legs were denied, their refusal is the first after `mark`.
pub(super) struct Asked {
    mark: Mark,
    /// Who called the gateway for each leg, if they were denied.
    callers: Vec<Address>,
}

impl<E: Executor> Execution<E> {
    pub(super) fn mark(&self) -> Mark {
        Mark {
            progress: self.progress,
            state: self.executor.savepoint(),
            cross_block_undo: self.cross_block_undo.len(),
            steps: self.step_marks.len(),
            plain_steps: self.plain_savepoints.len(),
            txs: self.body.txs.len(),
            legs: self.body.legs.len(),
            refusals: self.body.refusals.len(),
            entries: self.body.entries.len(),
            unrun: self.body.unrun.len(),
            late: self.body.late.len(),
            kept_orders: self.kept_orders.len(),
        }
    }

    /// Whether the block has had a step, and the last has changed no cross-block state and kept no order.
    pub(super) fn has_last_step_left_all_waiting(&self) -> bool {
        self.step_marks.last().is_some_and(|mark| {
            mark.cross_block_undo == self.cross_block_undo.len()
                && mark.kept_orders == self.kept_orders.len()
        })
    }

    /// Adds to the hold list, before anything is done about the answer.
    pub(super) fn add_entry(&mut self, question: Question, answer: Answer, callers: Vec<Address>) {
        self.asked.push(Asked { mark: self.mark(), callers });
        self.body.entries.push((question, answer));
    }

    /// The legs that the next refusal names, if the last entry is a denial that has no refusal yet.
    pub(super) fn just_denied(&self) -> Option<Arc<DeniedLegs>> {
        let is_next = self.asked.last()?.mark.refusals == self.body.refusals.len();
        is_next.then(|| self.denied_legs(self.asked.len() - 1))?
    }

    fn denied_legs(&self, entry: usize) -> Option<Arc<DeniedLegs>> {
        let (Question::Legs { legs, .. }, Answer::Denied(denial)) = &self.body.entries[entry]
        else {
            return None;
        };
        let caller = *self.asked[entry].callers.get(denial.leg as usize)?;
        Some(Arc::new(DeniedLegs { legs: legs.legs.clone(), index: denial.leg, caller }))
    }

    /// Gives the denied entry at `index` of the hold list another reason or leg.
    ///
    /// # Panics
    /// If that is not a denied entry of this block.
    pub fn correct_denial(&mut self, index: u64, denial: Denial) {
        let own = index.checked_sub(self.start.entries).expect("an entry of this block") as usize;
        let (_, Answer::Denied(predicted)) = &mut self.body.entries[own] else {
            panic!("entry {index} of the hold list is not a denial");
        };
        *predicted = denial;
        let denied = self.denied_legs(own);
        let refusal = &mut self.body.refusals[self.asked[own].mark.refusals];
        (refusal.reason, refusal.denied) = (denial.reason, denied);
    }

    /// Goes back to just before the question at `index` of the hold list was asked. An index before
    /// the block's entries counts as its first, and one past them changes nothing.
    pub fn rewind_to_entry(&mut self, index: u64) {
        if let Some(asked) = self.asked.get(index.saturating_sub(self.start.entries) as usize) {
            self.restore(asked.mark);
        }
    }

    /// Undoes every step from `to` on, and from the block's start, its first question too.
    pub fn rewind(&mut self, to: Position) {
        if to <= self.start.position {
            self.rewind_to_entry(0);
        } else if let Some(mark) = self.mark_before(to) {
            self.restore(mark);
        } else if to == self.end() && self.progress.phase == Phase::PastEnd {
            if self.has_reported_order() {
                self.rewind_to_entry(self.next_entry() - 1);
            }
            self.progress.phase = Phase::NotBegun;
        }
    }

    /// The execution just before the step at `to`, if that has begun. It must then be restored.
    fn mark_before(&mut self, to: Position) -> Option<Mark> {
        let earlier = self.step_marks.partition_point(|mark| mark.progress.end <= to);
        let mark = *self.step_marks.get(earlier.checked_sub(1)?)?;
        if mark.progress.end == to || to >= self.end() {
            return (mark.progress.end == to).then_some(mark);
        }
        let count = (to.0 - mark.progress.end.0) as usize;
        self.progress = mark.progress;
        for index in mark.txs..mark.txs + count {
            let both = self.body.txs.get(index).cloned().zip(self.body.receipts.get(index));
            let (tx, receipt) = both.expect("each plain step has included its transaction");
            self.count_plain(&tx, receipt.gas_used, receipt.work);
        }
        let (txs, plain_steps) = (mark.txs + count, mark.plain_steps + count);
        let state = *self.plain_savepoints.get(plain_steps).expect("that step was plain too");
        Some(Mark { progress: self.progress, state, steps: earlier, plain_steps, txs, ..mark })
    }

    fn restore(&mut self, mark: Mark) {
        (self.progress, self.unanswered) = (mark.progress, None);
        self.executor.rollback(mark.state);
        for edit in self.cross_block_undo.drain(mark.cross_block_undo..).rev() {
            self.cross_block.apply(edit);
        }
        self.step_marks.truncate(mark.steps);
        self.plain_savepoints.truncate(mark.plain_steps);
        self.asked.truncate(mark.entries);
        self.kept_orders.truncate(mark.kept_orders);
        let (body, end) = (&mut self.body, mark.progress.end);
        body.txs.truncate(mark.txs);
        body.receipts.truncate(mark.txs);
        body.legs.truncate(mark.legs);
        body.refusals.truncate(mark.refusals);
        body.entries.truncate(mark.entries);
        body.unrun.truncate(mark.unrun);
        body.late.truncate(mark.late);
        body.voids.retain(|position| *position < end);
        body.raised_nonces.retain(|(index, _)| *index < mark.txs);
        body.records.truncate((end.0 - self.start.position.0) as usize);
        if mark.progress.end_ms.is_none() {
            (self.env, self.cutoff) = (self.start_env.clone(), None);
        }
    }
}
