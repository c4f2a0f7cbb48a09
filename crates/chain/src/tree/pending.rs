//! Running the pending block: answering its questions, undoing it, and sealing it.

use kestrel_protocol::holds::{Object, ReportOrder};
use kestrel_protocol::{Answer, Position, Question};
use kestrel_rules::meter::Work;
use kestrel_state::free_later;

use super::hold_list::HoldList;
use super::{Chain, Diverged, Event, MAX_DEPTH, UncommittedBlock};
use crate::{DeriveError, PendingBlock, STEPS_AHEAD, Stop};

/// One [`Chain::advance`] starts no further transaction after this much work, so that a commit or an
/// answer waits for little more than that. A long transaction runs on another thread.
const WORK_PER_ADVANCE: Work = 20_000_000;
/// It also stops after this many steps, since some do no work.
const STEPS_PER_ADVANCE: usize = 2048;

/// Guesses Harrowgate's answers, so that a builder need not wait for each of them.
pub trait Predictor {
    /// Whether this node is the one that will order the pending block's proof.
    fn leads(&self) -> bool {
        false
    }

    /// Answers a question past the end of the hold list, or with `None` makes execution wait.
    fn predict(&mut self, index: u64, question: &Question) -> Option<Answer>;

    /// Execution goes on with this answer, whether it was listed or predicted. Whatever was reported
    /// for this index or a later one has been undone.
    fn on_answer(&mut self, index: u64, question: &Question, answer: &Answer);
}

pub(super) struct NoPredictions;

impl Predictor for NoPredictions {
    fn predict(&mut self, _: u64, _: &Question) -> Option<Answer> {
        None
    }

    fn on_answer(&mut self, _: u64, _: &Question, _: &Answer) {}
}

/// The list's answer, or past its end the predictor's. An entry for another question has none.
fn answer(
    list: &HoldList,
    predictor: &mut dyn Predictor,
    index: u64,
    question: &Question,
) -> Option<Answer> {
    match list.get(index) {
        Some((entry, _)) => entry.answers(question).then(|| entry.answer.clone()),
        None if index >= list.end().len => predictor.predict(index, question),
        None => None,
    }
}

impl Chain {
    /// The block being executed.
    pub fn pending(&self) -> &PendingBlock {
        &self.pending
    }

    /// The first position that has not been executed.
    pub fn executed_to(&self) -> Position {
        self.pending.end()
    }

    /// The question at which execution waits, with its index in the hold list.
    pub fn question(&self) -> Option<(u64, &Question)> {
        self.question.as_ref().map(|question| (self.next_index(), question))
    }

    /// The pending block's entries that follow [the list's end](Chain::holds), in order.
    pub fn predictions(&self) -> &[(Question, Answer)] {
        let is_at_end = self.answered == self.list.end().len;
        let first = (self.answered - self.pending.start().entries) as usize;
        if is_at_end { &self.pending.entries()[first..] } else { &[] }
    }

    /// The entry at which execution waits because it answers another question.
    pub fn objection(&self) -> Option<Object> {
        let (index, question) = self.question()?;
        let (entry, after) = self.list.get(index)?;
        // A builder that took a forged record on trust may have written entries well past it.
        let is_recent = |block: u64| block + MAX_DEPTH as u64 > self.head.header.number;
        let was_misled = self.window.has_void() || self.last_void_block.is_some_and(is_recent);
        let blames_builder = !was_misled && entry.answer.lost_from().is_none();
        (!entry.answers(question) && !self.is_behind_ledger())
            .then_some(Object { entry: *after, blames_builder })
    }

    /// Whether Harrowgate has given up blocks, and waits to hear their order.
    pub fn has_lost_blocks(&self) -> bool {
        self.list.lost_from().is_some()
    }

    /// That order, once execution can get no further in them.
    pub fn lost_order(&self) -> Option<ReportOrder> {
        let from = self.list.lost_from()?;
        // No commit will make room, so no node gets as far as the next question.
        let is_too_deep = self.branch.len() >= MAX_DEPTH && self.branch[0].block.holds().len > from;
        let stopped_at = match is_too_deep || self.has_ended_lost() {
            true => Object { entry: self.list.get(self.next_index())?.1, blames_builder: false },
            false => self.objection()?,
        };
        Some(ReportOrder { stopped_at, order: self.pending.order() })
    }

    /// Whether the pending block has ended, and is the last of those that are lost.
    fn has_ended_lost(&self) -> bool {
        let next = self.list.get(self.next_index());
        self.pending.has_ended()
            && next.is_some_and(|(entry, _)| entry.answer.lost_from().is_some())
    }

    /// How many entries of the hold list execution has gone past, predictions included.
    pub fn next_index(&self) -> u64 {
        self.pending.start().entries + self.pending.entries().len() as u64
    }

    pub(super) fn execute(&mut self, predictor: &mut dyn Predictor) -> Result<(), Diverged> {
        self.is_waiting = true;
        let depth = self.branch.len() + usize::from(self.is_sealing());
        if !self.tip().needs_upgrade() && depth < MAX_DEPTH && !self.pending.has_ended() {
            self.run(predictor)?;
            self.pending.hash_lists_ahead();
            if predictor.leads() {
                self.hash_state_ahead();
            }
        }
        if self.seal_is_due() {
            self.finish_seal();
        } else if !self.is_sealing()
            && self.pending.has_ended()
            && self.answered == self.next_index()
            && !self.has_ended_lost()
        {
            self.start_seal();
        }
        Ok(())
    }

    fn run(&mut self, predictor: &mut dyn Predictor) -> Result<(), Diverged> {
        let (list, mut unanswered) = (&self.list, None);
        let skips_lost = self.results.is_on();
        let mut answers = |index, question: &Question| {
            let is_lost = skips_lost && list.has_lost(index);
            let given = if is_lost { None } else { answer(list, predictor, index, question) };
            match &given {
                Some(given) => predictor.on_answer(index, question, given),
                None => unanswered = Some(question.clone()),
            }
            given
        };
        let steps = self.window.steps_from(self.pending.end());
        let steps: Vec<_> = steps.take(STEPS_PER_ADVANCE + STEPS_AHEAD).collect();
        let most = steps.len().min(STEPS_PER_ADVANCE);
        let first = self.pending.end().0;
        let stop = loop {
            let done = (self.pending.end().0 - first) as usize;
            match self.pending.run_for(WORK_PER_ADVANCE, &steps[done..], most - done, &mut answers)
            {
                Stop::Running if self.waker.is_none() => {}
                stop => break stop,
            }
        };
        if let Stop::UnknownVersion(version) = stop {
            let number = self.tip().header.number + 1 + u64::from(self.is_sealing());
            return Err(Diverged { number, cause: DeriveError::UnknownVersion(version) });
        }
        self.question = unanswered;
        self.answered = self.answered.max(self.next_index().min(self.list.end().len));
        let can_go_on = matches!(stop, Stop::OutOfSteps | Stop::Paused | Stop::Running);
        self.is_waiting = !can_go_on || self.pending.end() == self.log_end();
        self.results.raise(&self.pending, &mut self.events);
        self.refusals.raise_pending(self.pending.refusals(), &mut self.events);
        self.refusals.settle_before(self.pending.end(), &mut self.events);
        Ok(())
    }

    /// Compares the predictions with the entries that the list now has for them.
    pub(super) fn check_predictions(&mut self) {
        let first = self.pending.start().entries;
        while let Some((entry, _)) = self.list.get(self.answered)
            && let Some((question, predicted)) =
                self.pending.entries().get((self.answered - first) as usize)
        {
            if entry.question != question.digest() || !entry.answer.agrees_with(predicted) {
                return self.undo_entries_from(self.answered);
            }
            if let Answer::Denied(denial) = entry.answer {
                self.pending.correct_denial(self.answered, denial);
            }
            self.answered += 1;
        }
    }

    /// Undoes whatever rests on the hold list's entries from `index` on.
    pub(super) fn undo_entries_from(&mut self, index: u64) {
        if index <= self.pending.start().entries {
            self.finish_seal();
        }
        let kept = self.branch.partition_point(|sealed| sealed.block.holds().len <= index);
        if kept < self.branch.len() || index <= self.tip().holds().len {
            self.drop_blocks_from(kept);
        } else if index < self.next_index() {
            self.rewind(|pending| pending.rewind_to_entry(index));
        }
    }

    /// Undoes whatever rests on the log's records from `position` on.
    pub(super) fn undo_records_from(&mut self, position: Position) {
        if position < self.pending.start().position {
            self.finish_seal();
        }
        let kept = self.branch.partition_point(|sealed| sealed.block.manifest.end() <= position);
        if kept < self.branch.len() {
            self.drop_blocks_from(kept);
        } else if position <= self.pending.end() {
            self.rewind(|pending| pending.rewind(position));
        }
    }

    fn rewind(&mut self, rewind: impl FnOnce(&mut PendingBlock)) {
        let before = self.pending.end();
        rewind(&mut self.pending);
        let records = before.0 - self.pending.end().0;
        metrics::counter!("kestrel_records_rewound_total").increment(records);
        self.results.rewind(self.pending.txs().len(), &mut self.events);
        self.refusals.rewind_pending(self.pending.refusals().len());
        self.answered = self.answered.min(self.next_index());
        (self.question, self.is_waiting) = (None, false);
    }

    /// Keeps the branch's first `kept` blocks, and starts the pending block again after them.
    pub(super) fn drop_blocks_from(&mut self, kept: usize) {
        self.finish_seal();
        for UncommittedBlock { block, .. } in self.branch.drain(kept..).rev() {
            self.refusals.undo(&block.refusals);
            self.events.push(Event::Superseded(block));
        }
        self.restart_pending();
    }

    pub(super) fn restart_pending(&mut self) {
        self.results.rewind(0, &mut self.events);
        self.refusals.rewind_pending(0);
        let new = PendingBlock::on(self.options.executor, self.tip().clone());
        free_later(std::mem::replace(&mut self.pending, new));
        self.answered = self.tip().holds().len;
        (self.question, self.is_waiting) = (None, false);
    }
}
