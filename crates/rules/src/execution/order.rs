//! Reporting the order in which a block ran, and keeping that of lost blocks.
//!
//! A transaction that ran in a lost block has a place, where it runs again or is refused. Until then
//! it is queued or deferred, and no turn runs it. One that did not run follows the usual rules.
//! One whose place Harrowgate had no room to keep is refused.

use std::sync::Arc;

use alloy_primitives::map::HashSet;
use kestrel_protocol::order::{Forfeit, LateRun, MAX_SIZE_IN_BLOCK, RunOrder};
use kestrel_protocol::{Answer, Position, Question};

use super::{Answers, Execution, Phase, Stop};
use crate::{Executor, Fork, Tx};

/// An order that is being followed.
pub(super) struct KeptOrder {
    order: Arc<RunOrder>,
    late: HashSet<Position>,
    forfeit: Option<Forfeit>,
}

impl KeptOrder {
    pub fn new(order: Arc<RunOrder>, forfeit: Option<Forfeit>) -> Self {
        Self { late: order.late.iter().map(|run| run.tx).collect(), order, forfeit }
    }

    fn reaches(&self, position: Position, timestamp_ms: u64) -> bool {
        position < self.order.end && timestamp_ms <= self.order.last_ms
    }
}

/// When a transaction ran in a lost block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    OnArrival,
    Later,
}

impl<E: Executor> Execution<E> {
    fn kept(&self) -> &KeptOrder {
        self.kept_orders.last().expect("it starts with its parent's")
    }

    /// Whether no later step has a place or has lost one, and no place is still to come.
    pub(super) fn is_past_kept_order(&self) -> bool {
        let kept = self.kept();
        !self.is_within_kept_order()
            && self.progress.late_runs_passed >= kept.order.late.len()
            && kept.forfeit.is_none()
    }

    /// The place of the present step's own transaction.
    pub(super) fn place_of_arrival(&self, tx: &Tx) -> Option<Place> {
        let kept = self.kept();
        if self.waits_for_its_place(tx) {
            return Some(Place::Later);
        }
        // Lost blocks from before the activation have reported no order.
        (tx.position >= kept.order.start
            && kept.reaches(tx.position, tx.timestamp_ms)
            && kept.order.unrun.binary_search(&tx.position).is_err())
        .then_some(Place::OnArrival)
    }

    pub(super) fn waits_for_its_place(&self, tx: &Tx) -> bool {
        self.kept().reaches(tx.position, tx.timestamp_ms) && self.kept().late.contains(&tx.position)
    }

    /// Whether `tx`, which is not being run in a kept place, may have had one that was not kept.
    pub(super) fn has_lost_its_place(&self, tx: &Tx) -> bool {
        self.kept().forfeit.is_some_and(|it| it.covers(tx.position, tx.timestamp_ms))
            && !self.waits_for_its_place(tx)
    }

    /// Whether `tx` waits for its place, or an earlier one with its nonce does.
    pub(super) fn is_nonce_placed_later(&self, tx: &Tx) -> bool {
        let rival = || self.queued_at_next_nonce(tx.sender);
        !self.kept().late.is_empty()
            && (self.waits_for_its_place(tx)
                || rival().is_some_and(|it| self.waits_for_its_place(it)))
    }

    /// The first queued transaction whose place has come.
    pub(super) fn next_in_kept_order(&mut self) -> Option<Arc<Tx>> {
        loop {
            let run = *self.kept().order.late.get(self.progress.late_runs_passed)?;
            if run.after > self.last_arrived() && self.is_within_kept_order() {
                return None;
            } else if let Some(tx) = self.cross_block.queue.at(run.tx) {
                return Some(tx.clone());
            }
            self.progress.late_runs_passed += 1;
        }
    }

    pub(super) fn note_if_newer(&mut self) {
        if self.progress.newer_record.is_none() && self.progress.now_ms > self.kept().order.last_ms
        {
            self.progress.newer_record = Some((self.end(), self.progress.now_ms));
        }
    }

    fn is_within_kept_order(&self) -> bool {
        self.kept().reaches(self.end(), self.progress.now_ms)
    }

    fn end_of_arrivals(&self) -> Position {
        if self.progress.phase == Phase::Releasing { self.end().next() } else { self.end() }
    }

    fn last_arrived(&self) -> Position {
        Position(self.end_of_arrivals().0.saturating_sub(1))
    }

    /// Keeps the place of the present step's own transaction, for which this block has no room.
    pub(super) fn keep_place_for_child(&mut self, tx: &Tx) {
        let late = vec![LateRun { tx: tx.position, after: self.last_arrived() }];
        self.follow(&RunOrder { late, ..RunOrder::default() }, None);
    }

    fn follow(&mut self, newer: &RunOrder, forfeit: Option<Forfeit>) {
        let order = RunOrder::join(&[&self.rest_of_kept_order().unwrap_or_default(), newer]);
        let forfeit = Forfeit::join(self.rest_of_forfeit().into_iter().chain(forfeit));
        self.kept_orders.push(KeptOrder::new(order.into(), forfeit));
        self.progress.late_runs_passed = 0;
    }

    /// It is over once no transaction that it covers is queued, or can still arrive.
    pub(super) fn rest_of_forfeit(&self) -> Option<Forfeit> {
        self.kept().forfeit.filter(|it| {
            let queued = self.cross_block.queue.first_from(it.start);
            (self.end() < it.end && self.progress.now_ms <= it.last_ms)
                || queued.is_some_and(|tx| it.covers(tx.position, tx.timestamp_ms))
        })
    }

    pub(super) fn rest_of_kept_order(&self) -> Option<RunOrder> {
        let RunOrder { start, end, last_ms, unrun, late, .. } = &*self.kept().order;
        let start = self.end().max(*start);
        let late = &late[self.progress.late_runs_passed..];
        let end = if self.is_within_kept_order() { *end } else { start };
        (start < end || !late.is_empty()).then(|| {
            let unrun = unrun[unrun.partition_point(|position| *position < start)..].to_vec();
            RunOrder {
                start,
                end,
                last_ms: *last_ms,
                unrun,
                late: late.to_vec(),
                newer_records: Vec::new(),
            }
        })
    }

    /// Asks the hold list. If that has a lost order here, this takes it and gives no answer, since
    /// the order may change what is to be asked.
    pub(super) fn answer(&mut self, question: &Question, answers: &mut Answers) -> Option<Answer> {
        let answer = answers(self.next_entry(), question)?;
        let Some(kept) = answer.kept() else { return Some(answer) };
        self.add_entry(Question::Rebuild, answer, Vec::new());
        self.follow(&kept.order, kept.forfeit);
        None
    }

    /// Notes that `tx`, which had no place, has run after waiting.
    pub(super) fn note_late_run(&mut self, tx: &Tx) {
        self.body.late.push(LateRun { tx: tx.position, after: self.last_arrived() });
    }

    pub(super) fn is_order_full(&self) -> bool {
        self.body.unrun.len() + self.body.late.len() >= MAX_SIZE_IN_BLOCK
            && self.env.has(Fork::OrderIsKept)
    }

    /// Under a cut-off even an empty block reports, so that Harrowgate knows that it cannot be late.
    fn has_order(&self) -> bool {
        self.env.has(Fork::OrderIsKept) && (self.progress.work > 0 || self.cutoff.is_some())
    }

    pub(super) fn owes_its_order(&self) -> bool {
        self.has_order() && !self.has_reported_order()
    }

    pub(super) fn has_reported_order(&self) -> bool {
        self.body.entries.last().is_some_and(|(question, _)| question.closing().is_some())
    }

    /// The order in which the block has run so far.
    pub fn order(&self) -> RunOrder {
        if !self.has_order() {
            return RunOrder::default();
        }
        RunOrder {
            start: self.start.position,
            end: self.end_of_arrivals(),
            last_ms: self.progress.now_ms,
            unrun: self.body.unrun.clone(),
            late: self.body.late.clone(),
            newer_records: Vec::from_iter(self.progress.newer_record),
        }
    }

    pub(super) fn report_order(&mut self, answers: &mut Answers) -> Result<(), Stop> {
        if self.owes_its_order() {
            let question = self.closing_question(Arc::new(self.order()));
            if self.answer(&question, answers) != Some(Answer::Closed) {
                return Err(Stop::Unanswered);
            }
            self.add_entry(question, Answer::Closed, Vec::new());
        }
        Ok(())
    }
}
