//! Transactions that wait: for an earlier nonce, for room in a block, or because they are heavy.
//!
//! A sender has a turn exactly while a deferred transaction has its next nonce. Its later ones wait
//! in the same queue, and run in that turn.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_protocol::{Position, Reason};

use super::transactions::Decision;
use super::{Answers, Execution, Stop};
use crate::budgets::Funding;
use crate::cross_block::{Edit, line_for};
use crate::meter::{Work, weights};
use crate::{Executor, Fork, Step, Tx};

impl<E: Executor> Execution<E> {
    /// Runs the queued transactions whose nonce has been reached, and what a cut allows of the
    /// deferred ones.
    pub(super) fn run_waiting(&mut self, answers: &mut Answers) -> Result<(), Stop> {
        while let Some((tx, funding)) = self.next_waiting() {
            if self.is_full() {
                return Ok(());
            }
            self.pause_if_due()?;
            let decision = self.judge(&tx, funding, answers)?;
            let line =
                self.cross_block.turns.line(tx.sender).filter(|_| funding == Funding::Deferred);
            let was_turn_begun = self.progress.budgets.is_turn_begun;
            self.progress.budgets.is_turn_begun |= line == Some(0);
            let (before, is_given_up) =
                (self.progress.work, matches!(decision, Decision::Defer { .. }));
            if funding != Funding::KeptPlace && decision.work_of_run().is_some() {
                self.note_late_run(&tx);
            }
            self.dequeue(tx.position);
            self.carry_out(&tx, funding, decision);
            if funding == Funding::KeptPlace || (line.is_some() && self.has_filled_gap(&tx)) {
                self.release_from_turn(&tx);
            }
            if let Some(line) = line.filter(|_| self.env.has(Fork::DeferredLines)) {
                let work = self.progress.work - before;
                self.edit(Edit::Served(self.cross_block.turns.after_serving(
                    line,
                    work,
                    was_turn_begun,
                )));
                self.settle_try(&tx, work, is_given_up);
                self.pass_turn_if_due(tx.sender, line);
            }
        }
        // What is deferred from here on waits for the next cut.
        self.progress.budgets.deferred = 0;
        Ok(())
    }

    /// Whether the sender's next transaction had been waiting for `tx` to arrive.
    fn has_filled_gap(&self, tx: &Tx) -> bool {
        self.env.has(Fork::FilledGapsWait)
            && self.queued_at_next_nonce(tx.sender).is_some_and(|next| next.position < tx.position)
    }

    /// If `tx` has spent its nonce, this lets its sender's next transaction run without a turn.
    fn release_from_turn(&mut self, tx: &Tx) {
        if self.cross_block.turns.has(tx.sender) && self.nonce(tx.sender) > tx.nonce {
            self.end_turn(tx.sender);
            self.release(tx.sender, tx.nonce);
        }
    }

    /// Counts the `work` that the deferred `tx` has just had against its sender, unless it paid. If
    /// it did, tries that were given up are refunded, so that they take no room from calls that pay.
    fn settle_try(&mut self, tx: &Tx, work: Work, is_given_up: bool) {
        let mut served = self.cross_block.turns.served;
        if is_given_up {
            served.give_up(work);
        }
        if self.nonce(tx.sender) == tx.nonce {
            self.cross_block.add_unpaid(tx.sender, work, &mut self.cross_block_undo);
        } else {
            let refund = served.take_refund(work);
            self.progress.budgets.refund(&self.env.params, refund, served.since_cut);
        }
        self.edit(Edit::Served(served));
    }

    /// Only in the first line does a sender keep its turn.
    fn pass_turn_if_due(&mut self, sender: Address, line: usize) {
        let turns = &self.cross_block.turns;
        let stays = line == 0 && line_for(self.cross_block.unpaid(sender)) == 0;
        if turns.has(sender) && (!stays || turns.is_turn_over()) {
            self.progress.budgets.is_turn_begun &= line > 0;
            self.send_to_back(sender);
        }
    }

    fn next_waiting(&mut self) -> Option<(Arc<Tx>, Funding)> {
        if let Some(tx) = self.next_in_kept_order() {
            return Some((tx, Funding::KeptPlace));
        }
        let has_no_place = |tx: &&Arc<Tx>| !self.waits_for_its_place(tx);
        let budgets = &self.progress.budgets;
        if let Some(tx) = self.cross_block.queue.first_ready() {
            let funding = budgets.funding_after_waiting(&self.env.params, tx.timestamp_ms);
            return Some((tx.clone(), funding));
        }
        let sender = (budgets.deferred > 0).then(|| self.cross_block.turns.next())??;
        Some((self.queued_at_next_nonce(sender).filter(has_no_place)?.clone(), Funding::Deferred))
    }

    pub(super) fn queued_at_next_nonce(&self, sender: Address) -> Option<&Arc<Tx>> {
        let nonce = self.nonce(sender);
        self.cross_block.queue.of_sender(sender, nonce).next().filter(|tx| tx.nonce == nonce)
    }

    /// Does what the time of `step` brings.
    pub(super) fn move_clock(&mut self, step: &Step) {
        if self.env.has(Fork::OutagesAreExcused) {
            self.excuse_outage(step.timestamp_ms());
        }
        self.progress.budgets.take_income_until(&self.env.params, step.timestamp_ms());
        let is_cut = matches!(step, Step::Cut { .. });
        while is_cut && let Some((&sender, _)) = self.cross_block.blocked.first_key_value() {
            self.edit(Edit::Blocked(sender, None));
        }
        self.funded_by(Funding::Debt, |this| {
            this.refuse_expired_queue(is_cut);
            this.expire(is_cut);
        });
        if is_cut {
            self.progress.budgets.refill_at_cut();
            let served = self.cross_block.turns.after_cut();
            if served != self.cross_block.turns.served {
                self.edit(Edit::Served(served));
            }
            // The sender that the last budget ended on goes to the back.
            if std::mem::take(&mut self.progress.budgets.is_turn_begun) {
                self.cross_block.turns.first(0).into_iter().for_each(|it| self.send_to_back(it));
            }
        }
    }

    /// A log that is up cuts in every interval, so a longer silence before `now_ms` was an outage.
    fn excuse_outage(&mut self, now_ms: u64) {
        let Some(newest) = self.cross_block.queued().next_back() else { return };
        // What version 1 left queued is newer than the budgets' clock.
        let last_ms = self.progress.budgets.clock_ms.max(newest.timestamp_ms);
        let excused_ms = now_ms.saturating_sub(last_ms + self.env.params.block_interval_ms);
        if excused_ms > 0 {
            self.edit(Edit::Outage { end_ms: now_ms, excused_ms: Some(excused_ms) });
        }
    }

    fn forget_old_outages(&mut self) {
        let since_ms = self.cross_block.queue.oldest().map_or(u64::MAX, |tx| tx.timestamp_ms);
        while let Some(end_ms) = self.cross_block.outages.first_over_by(since_ms) {
            self.edit(Edit::Outage { end_ms, excused_ms: None });
        }
    }

    /// The first queued transaction from `position` on, if it has waited too long while the log was up.
    fn first_overdue(&self, position: Position) -> Option<&Arc<Tx>> {
        self.cross_block.queue.first_from(position).filter(|tx| self.is_long_past(tx.timestamp_ms))
    }

    fn is_long_past(&self, time_ms: u64) -> bool {
        let since_ms = time_ms + self.cross_block.outages.excused_since(time_ms);
        self.progress.now_ms.saturating_sub(since_ms) >= self.env.params.longest_wait_ms()
    }

    /// Whether `tx` waits only for room in a block, or for a deferred one that came later than itself
    /// or has not had a whole wait since it left the queue.
    fn had_its_gap_filled(&self, tx: &Tx) -> bool {
        let is_filler = |next: &Arc<Tx>| next.position > tx.position;
        self.env.has(Fork::FilledGapsWait)
            && (!self.cross_block.turns.has(tx.sender)
                || self.queued_at_next_nonce(tx.sender).is_some_and(is_filler)
                || (self.cross_block.deferred_late.get(&tx.sender))
                    .is_some_and(|ms| !self.is_long_past(*ms)))
            && self.missing_nonce(tx).is_none()
    }

    /// Only a cut looks past a transaction that may wait on, since there can be very many.
    fn expire(&mut self, is_cut: bool) {
        let (now_ms, carry_ms) = (self.progress.now_ms, self.env.params.carry_ms);
        let mut from = Position(0);
        self.forget_old_outages();
        while let Some(tx) = self.first_overdue(from) {
            from = tx.position.next();
            if !self.had_its_gap_filled(tx)
                && !self.waits_for_its_place(tx)
                && !self.waits_to_run_again(tx)
            {
                self.give_up(tx.position);
                self.forget_old_outages();
            } else if !is_cut {
                break;
            }
        }
        while let Some(sender) = self.cross_block.v1_limits.first_forgiven(now_ms, carry_ms) {
            self.edit(Edit::SenderLimit(sender, None));
        }
    }

    /// Refuses a transaction that has waited too long, or for which the queue has no room.
    fn give_up(&mut self, position: Position) {
        let tx = self.dequeue(position);
        if self.cross_block.turns.has(tx.sender) && tx.nonce == self.nonce(tx.sender) {
            self.drop_with_later(&tx, Reason::DeferredTooLong, 0);
            self.end_turn_if_done(tx.sender);
        } else {
            self.refuse(&tx, self.why_it_never_ran(&tx));
        }
    }

    fn why_it_never_ran(&self, tx: &Tx) -> Reason {
        let was_refused = |nonce| {
            self.env.has(Fork::RefusalIsNoGap) && self.cross_block.has_refused(tx.sender, nonce)
        };
        match self.missing_nonce(tx) {
            None if self.env.has(Fork::GapNeedsMissingNonce) => Reason::DeferredTooLong,
            Some(nonce) if was_refused(nonce) => Reason::EarlierTransactionRefused,
            _ => Reason::NonceGap,
        }
    }

    /// Readies the queued transactions that `sender`'s nonce has reached since it was `old_nonce`.
    /// A deferred sender's next one waits for its turn instead.
    pub(super) fn release(&mut self, sender: Address, old_nonce: u64) {
        let Self { cross_block, executor, .. } = &*self;
        let (queue, turns) = (&cross_block.queue, &cross_block.turns);
        let is_reached = |tx: &&Arc<Tx>| {
            let next_nonce = executor.account(sender).nonce;
            tx.nonce < next_nonce || (tx.nonce == next_nonce && !turns.has(sender))
        };
        let due = queue.of_sender(sender, old_nonce).take_while(is_reached);
        let due = due.map(|tx| tx.position).filter(|position| !queue.is_ready(*position));
        for position in Vec::from_iter(due) {
            let tx = self.dequeue(position);
            self.edit(Edit::Enqueue { tx, ready: true });
        }
        self.end_turn_if_done(sender);
    }

    pub(super) fn defer(&mut self, tx: &Arc<Tx>) {
        if !self.cross_block.turns.has(tx.sender) {
            self.send_to_back(tx.sender);
            if self.env.has(Fork::FilledGapsWait) && tx.position < self.end() {
                self.edit(Edit::DeferredLate(tx.sender, Some(self.progress.now_ms)));
            }
        }
        self.enqueue(tx, false);
    }

    fn send_to_back(&mut self, sender: Address) {
        let (line, turns) = (line_for(self.cross_block.unpaid(sender)), &self.cross_block.turns);
        let ticket = match self.env.has(Fork::NewSendersAlternate) {
            true => turns.next_ticket_of_kind(sender, line, self.nonce(sender) > 0),
            false => turns.next_ticket(line),
        };
        self.edit(Edit::Turn(sender, Some(ticket)));
    }

    pub(super) fn end_turn_if_done(&mut self, sender: Address) {
        if self.cross_block.turns.has(sender) && self.queued_at_next_nonce(sender).is_none() {
            self.end_turn(sender);
        }
    }

    fn end_turn(&mut self, sender: Address) {
        self.progress.budgets.is_turn_begun &= self.cross_block.turns.first(0) != Some(sender);
        self.edit(Edit::Turn(sender, None));
        if self.cross_block.deferred_late.contains_key(&sender) {
            self.edit(Edit::DeferredLate(sender, None));
        }
    }

    pub(super) fn enqueue(&mut self, tx: &Arc<Tx>, ready: bool) {
        self.progress.work += weights::QUEUEING;
        self.edit(Edit::Enqueue { tx: tx.clone(), ready });
        while let Some(position) = self.cross_block.queue.first_excess() {
            self.give_up(position);
        }
    }

    pub(super) fn dequeue(&mut self, position: Position) -> Arc<Tx> {
        let tx = self.cross_block.queue.at(position).expect("it is queued").clone();
        self.edit(Edit::Dequeue(position));
        tx
    }

    /// Charges `funding` for all the work that `act` does.
    pub(super) fn funded_by(&mut self, funding: Funding, act: impl FnOnce(&mut Self)) {
        let before = self.progress.work;
        act(self);
        let work = self.progress.work - before;
        if work > 0 {
            self.progress.budgets.spend(&self.env.params, funding, work);
        }
    }

    /// The first nonce of `sender` that no transaction has used, or waits to use without a gap.
    pub fn first_free_nonce(&self, sender: Address) -> u64 {
        self.cross_block.first_gap(sender, self.nonce(sender))
    }
}
