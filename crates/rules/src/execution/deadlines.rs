//! Refusing what is past a [deadline](kestrel_protocol::deadline), and reporting the block's age.

use std::{num::NonZeroU64, sync::Arc};

use alloy_primitives::Address;
use kestrel_protocol::{Position, Question, Reason, deadline::Cutoff, order::RunOrder};

use super::{Execution, transactions::Decision};
use crate::{Executor, Fork, Tx};

impl<E: Executor> Execution<E> {
    /// The cut-off, unless a restore has spared `tx`.
    fn cutoff_ms(&self, tx: &Tx) -> Option<u64> {
        self.cutoff.as_ref().filter(|_| !self.is_spared(tx)).map(|it| it.before_ms)
    }

    /// Version 6 spares the present step instead, whatever runs in it.
    fn is_spared(&self, tx: &Tx) -> bool {
        let Some(Cutoff { spared: Some(spared), .. }) = &self.cutoff else { return false };
        match self.env.has(Fork::Grants) {
            true => spared.covers(tx.position, tx.timestamp_ms),
            false => spared.covers(self.end(), self.progress.now_ms),
        }
    }

    /// Whether the queued `tx` was final before a restore. What it waits for may be gone from the log, and
    /// could not be sent again during the review, so it waits for as long as it is spared.
    pub(super) fn waits_to_run_again(&self, tx: &Tx) -> bool {
        self.is_spared(tx) && self.env.has(Fork::Grants) && !self.env.blocked.was_refused(&tx.hash)
    }

    pub(super) fn has_expired(&self, tx: &Tx) -> bool {
        self.cutoff_ms(tx).is_some_and(|cutoff_ms| tx.timestamp_ms < cutoff_ms)
    }

    /// The refusal of a transaction that has expired by the time it arrives.
    ///
    /// It takes no item in the block's order, or a long stall would fill Harrowgate's room for orders.
    /// A rebuilt block thus takes it to have run on arrival, which moves no other transaction.
    pub(super) fn judge_arrival_by_deadlines(&self, tx: &Tx) -> Option<Decision> {
        let is_too_late = tx.is_too_late && self.env.has(Fork::Deadlines);
        if !(is_too_late || self.has_expired(tx))
            || tx.nonce < self.nonce(tx.sender)
            || tx.validated(&self.env).is_err()
        {
            return None;
        }
        // Anybody can send one that has passed its own time, so it must not disturb the sender's others.
        Some(match is_too_late {
            true => Decision::Refuse(Reason::Expired),
            false => self.refusal_unrun(tx, Reason::Expired),
        })
    }

    /// Refuses all that waits behind the cut-off, whatever it waits for. Only a cut looks past those that
    /// are spared, since there can be very many.
    pub(super) fn refuse_expired_queue(&mut self, is_cut: bool) {
        let mut from = Position(0);
        while self.cutoff.is_some()
            && let Some(tx) = self.cross_block.queue.first_from(from)
        {
            from = tx.position.next();
            if is_cut && self.env.has(Fork::Grants) && self.is_spared(tx) {
                continue;
            } else if !self.has_expired(tx) {
                break;
            }
            let tx = self.dequeue(tx.position);
            match self.refusal_unrun(&tx, Reason::Expired) {
                Decision::Drop { .. } => self.drop_with_later(&tx, Reason::Expired, 0),
                _ => {
                    self.refuse(&tx, Reason::Expired);
                    if self.env.has(Fork::RefusedNonceBlocks) && self.is_free(tx.sender, tx.nonce) {
                        self.refuse_later(&tx);
                    }
                }
            }
            self.end_turn_if_done(tx.sender);
        }
    }

    /// Whether `tx`, whose nonce is early, was signed to follow a transaction that has been refused.
    ///
    /// An expiry is executed long after its place in the log, so no cut shows that the wallet has heard of
    /// it. But a wallet that has heard signs again, and its own nonce has then been refused as often.
    pub(super) fn has_outlived_nonce_before(&self, tx: &Tx) -> bool {
        let refusals = |nonce| self.cross_block.tombstones.count_at(tx.sender, nonce);
        self.cutoff.is_some()
            && self.env.has(Fork::RefusedNonceBlocks)
            // Its first run may have had no cut-off, and so not this rule.
            && !self.waits_to_run_again(tx)
            && refusals(tx.nonce - 1) > refusals(tx.nonce)
            && self.is_free(tx.sender, tx.nonce - 1)
    }

    /// Whether no transaction has used this nonce, or waits to.
    fn is_free(&self, sender: Address, nonce: u64) -> bool {
        nonce >= self.nonce(sender) && self.cross_block.queue.first_gap(sender, nonce) == nonce
    }

    /// Notes that the block includes `tx`.
    pub(super) fn note_age(&mut self, tx: &Tx) {
        if self.cutoff_ms(tx).is_some() {
            let accepted_ms = NonZeroU64::new(tx.timestamp_ms).unwrap_or(NonZeroU64::MIN);
            let oldest_ms = &mut self.progress.oldest_ms;
            *oldest_ms = Some(oldest_ms.map_or(accepted_ms, |it| it.min(accepted_ms)));
        }
    }

    pub(super) fn closing_question(&self, order: Arc<RunOrder>) -> Question {
        match self.cutoff {
            None => Question::Close(order),
            Some(_) => Question::TimedClose(order, self.progress.oldest_ms.map(u64::from)),
        }
    }
}
