//! A short way through the rules, for a run of [`Plain`] transactions that share a timestamp.
//!
//! It decides nothing that [`Execution::step`] would not. It only leaves out what can have no effect:
//! the clock does not move, and nothing waits on these senders. A run has one mark, from which a rewind
//! counts its transactions again. The reference executor never comes this way.

use std::sync::Arc;

use kestrel_protocol::{Position, gateway};

use super::{Execution, Phase};
use crate::budgets::Funding;
use crate::meter::{SMALL, Work, weights};
use crate::repeats::sum_of_coin;
use crate::{Executor, Plain, Receipt, Step, Tx};

impl<E: Executor> Execution<E> {
    /// Executes the next step to its end and says so, or else changes nothing. The block must have room.
    /// `is_in_run` says that the step before came this way, in the same call.
    #[inline(always)]
    pub(super) fn include_if_plain(&mut self, step: &Step, is_in_run: bool) -> bool {
        let Step::Tx(tx) = step else { return false };
        let may_be_plain = self.executor.has_plans()
            && tx.timestamp_ms == self.progress.now_ms
            && (is_in_run || self.is_calm())
            && self.needs_only_its_nonce(tx);
        let Some(plain) = may_be_plain.then(|| self.executor.execute_plain(tx)).flatten() else {
            return false;
        };
        let Plain { success, gas_used, work, logs, payee, payouts } = plain;
        if work > SMALL || payee.is_some_and(|payee| self.env.blocked.has(&payee)) {
            return false;
        }
        if !is_in_run {
            self.step_marks.push(self.mark());
        }
        self.plain_savepoints.push(self.executor.savepoint());
        self.executor.commit();
        let work = work + weights::transaction(tx.raw.len());
        self.count_plain(tx, gas_used, work);
        let cumulative_gas_used = self.body.gas_used() + gas_used;
        let coin = sum_of_coin(tx.sender, payee.as_slice(), payouts);
        let receipt = Receipt { success, gas_used, cumulative_gas_used, logs, work, coin };
        self.body.receipts.push(receipt);
        self.body.txs.push(Arc::clone(tx));
        self.body.records.push(step.summary());
        true
    }

    /// Whether a step with the last one's timestamp can do nothing but run its own transaction. The last
    /// one has moved the clock. If it changed nothing that waits, doing so again would not either.
    fn is_calm(&self) -> bool {
        let is_behind_cutoff =
            |tx: &Arc<Tx>| self.cutoff.is_some_and(|it| tx.timestamp_ms < it.before_ms);
        self.progress.phase == Phase::NotBegun
            && self.has_last_step_left_all_waiting()
            && self.is_past_kept_order()
            // A restore may have spared it only up to some position.
            && !self.cross_block.queue.oldest().is_some_and(is_behind_cutoff)
            && self.env.params.operator != gateway::ADDRESS
    }

    /// Whether no rule stands in its way if it has its sender's next nonce, or cares that the nonce rises.
    #[inline(always)]
    fn needs_only_its_nonce(&self, tx: &Tx) -> bool {
        let blocked = &self.env.blocked;
        !(self.cross_block.queue.has_sender(tx.sender)
            || self.cross_block.tombstones.has_any(tx.sender)
            || tx.is_too_late
            || self.has_expired(tx)
            || blocked.was_refused(&tx.hash)
            || blocked.has_run_before(&tx.hash)
            || blocked.has(&tx.sender))
    }

    /// All that a plain step does to the progress.
    #[inline(always)]
    pub(super) fn count_plain(&mut self, tx: &Tx, gas_used: u64, work: Work) {
        self.note_age(tx);
        let progress = &mut self.progress;
        progress.work += work;
        progress.budgets.earn(&self.env.params, gas_used);
        progress.budgets.spend(&self.env.params, Funding::Own, work);
        progress.used.gas += gas_used;
        progress.used.bytes += tx.raw.len() as u64;
        progress.end = Position(progress.end.0 + 1);
    }
}
