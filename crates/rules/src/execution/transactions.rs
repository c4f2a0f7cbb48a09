//! What becomes of one transaction: it is included, refused, queued or skipped.

use std::sync::Arc;

use alloy_consensus::Transaction;
use alloy_primitives::Address;
use kestrel_protocol::{Answer, Leg, Position, Question, Reason, TxLegs};

use super::{Answers, Execution, Stop};
use crate::cross_block::Edit;
use crate::sender_limits::{SenderLimit, heavy_gas};
use crate::{Executed, Executor, NotExecuted, Receipt, Refusal, Tx, legs};

/// A transaction that ran, and stays if Harrowgate holds its legs.
pub(super) struct Ran {
    executed: Executed,
    question: Question,
}

/// Reaching a verdict changes nothing but the hold list, so execution can stop between any two.
enum Verdict {
    Include(Executed, Option<TxLegs>),
    Queue {
        ready: bool,
    },
    Refuse(Reason),
    /// A refusal at the sender's next nonce, which takes its later transactions with it.
    /// `wasted_gas` was executed, and nobody pays for it.
    Drop {
        reason: Reason,
        wasted_gas: u64,
    },
}

impl<E: Executor> Execution<E> {
    /// Takes the present step's own transaction.
    pub(super) fn arrive(&mut self, tx: &Arc<Tx>, answers: &mut Answers) -> Result<(), Stop> {
        if self.cross_block.queue.has(tx.sender, tx.hash) {
            return Ok(());
        }
        if self.cross_block.tombstones.has_any(tx.sender) {
            if self.cross_block.is_tombstoned(tx.sender, tx.nonce, tx.hash) {
                return Ok(());
            }
            // It may be a copy, which anybody can send, so it must not disturb the sender's others.
            if self.is_under_price_floor(tx) {
                self.record_refusal(tx, Reason::PriceFloor);
                return Ok(());
            }
        }
        let verdict = self.judge(tx, answers)?;
        self.carry_out(tx, verdict);
        Ok(())
    }

    pub(super) fn run_ready(&mut self, answers: &mut Answers) -> Result<(), Stop> {
        while let Some(tx) = self.cross_block.queue.first_ready().filter(|_| !self.is_full()) {
            let tx = tx.clone();
            let verdict = self.judge(&tx, answers)?;
            self.dequeue(tx.position);
            self.carry_out(&tx, verdict);
        }
        Ok(())
    }

    pub(super) fn expire(&mut self) {
        let (now_ms, carry_ms) = (self.progress.now_ms, self.env.params.carry_ms);
        while let Some(position) = self.cross_block.queue.first_expired(now_ms, carry_ms) {
            self.refuse_queued(position, Reason::NonceGap);
        }
        while let Some(sender) = self.cross_block.first_forgiven(now_ms, carry_ms) {
            self.edit(Edit::SenderLimit(sender, None));
        }
    }

    pub(super) fn unblock_all(&mut self) {
        while let Some((&sender, _)) = self.cross_block.blocked.first_key_value() {
            self.edit(Edit::Blocked(sender, None));
        }
    }

    fn judge(&mut self, tx: &Tx, answers: &mut Answers) -> Result<Verdict, Stop> {
        if let Some(ran) = self.unanswered.take() {
            return self.ask(ran, answers);
        }
        if let Some(verdict) = self.judge_without_running(tx) {
            let is_valid = tx.validated(&self.env).is_ok();
            return Ok(if is_valid {
                verdict
            } else {
                Verdict::Refuse(Reason::InvalidTransaction)
            });
        }
        let drop = |reason, wasted_gas| Ok(Verdict::Drop { reason, wasted_gas });
        let executed = match self.executor.execute(tx, u64::MAX) {
            Ok(executed) => executed,
            Err(NotExecuted::Malformed) => return Ok(Verdict::Refuse(Reason::InvalidTransaction)),
            Err(NotExecuted::OverLimit) => unreachable!("it had no limit"),
            Err(NotExecuted::Unfunded) => return drop(Reason::InsufficientFunds, 0),
            Err(NotExecuted::Rejected) => return drop(Reason::InvalidTransaction, 0),
        };
        let legs = legs::from_logs(&executed.logs);
        if let Err(reason) = executed.check(&self.env.params, self.env.base_fee(), &legs) {
            drop(reason, executed.gas_used)
        } else if legs.is_empty() {
            Ok(Verdict::Include(executed, None))
        } else {
            self.ask(Ran { executed, question: self.question(tx, legs) }, answers)
        }
    }

    /// The verdict on a valid transaction that cannot run now.
    fn judge_without_running(&self, tx: &Tx) -> Option<Verdict> {
        let next_nonce = self.nonce(tx.sender);
        if tx.nonce < next_nonce {
            Some(Verdict::Refuse(Reason::NonceUsed))
        } else if tx.nonce > next_nonce && self.is_blocked(tx, next_nonce) {
            Some(Verdict::Refuse(Reason::EarlierTransactionRefused))
        } else if tx.nonce > next_nonce || self.is_full() {
            Some(Verdict::Queue { ready: tx.nonce == next_nonce })
        } else {
            let reason = self.check_budgets(tx.sender).err()?;
            Some(Verdict::Drop { reason, wasted_gas: 0 })
        }
    }

    /// Fails if `sender`'s next transaction would now be refused without running.
    pub fn check_budgets(&self, sender: Address) -> Result<(), Reason> {
        self.cross_block.sender_limit(sender, self.progress.now_ms).check_budgets()
    }

    fn question(&self, tx: &Tx, legs: Vec<Leg>) -> Question {
        let legs = TxLegs { tx: tx.hash, position: self.end(), legs };
        Question::Legs { legs, timestamp_ms: tx.timestamp_ms }
    }

    fn ask(&mut self, ran: Ran, answers: &mut Answers) -> Result<Verdict, Stop> {
        let Some(answer @ (Answer::Held | Answer::Denied(_))) =
            answers(self.next_entry(), &ran.question)
        else {
            self.unanswered = Some(ran);
            return Err(Stop::Unanswered);
        };
        let Ran { executed, question } = ran;
        let Question::Legs { legs, .. } = &question else { unreachable!("it asked about legs") };
        let count = legs.legs.len() as u32;
        let (verdict, callers) = match answer {
            Answer::Denied(denial) => {
                let verdict =
                    Verdict::Drop { reason: denial.reason, wasted_gas: executed.gas_used };
                (verdict, legs::callers(&executed.logs))
            }
            _ => (Verdict::Include(executed, Some(legs.clone())), Vec::new()),
        };
        self.add_entry(question, answer, callers);
        self.progress.legs += count;
        Ok(verdict)
    }

    fn carry_out(&mut self, tx: &Arc<Tx>, verdict: Verdict) {
        match verdict {
            Verdict::Include(executed, legs) => self.include(tx, executed, legs),
            Verdict::Queue { ready } => self.enqueue(tx, ready),
            Verdict::Refuse(reason) => self.refuse(tx, reason),
            Verdict::Drop { reason, wasted_gas } => self.drop_with_later(tx, reason, wasted_gas),
        }
    }

    fn include(&mut self, tx: &Arc<Tx>, executed: Executed, legs: Option<TxLegs>) {
        let Executed { success, gas_used, storage_gas, logs, authorities, work, .. } = executed;
        self.executor.commit();
        let heavy = heavy_gas(gas_used, storage_gas, &logs);
        if heavy > 0 {
            self.edit(Edit::SenderLimit(tx.sender, Some(self.sender_limit(tx).after_heavy(heavy))));
        }
        let cumulative_gas_used = self.body.gas_used() + gas_used;
        self.body.receipts.push(Receipt { success, gas_used, cumulative_gas_used, logs, work });
        self.body.txs.push(tx.clone());
        self.body.legs.extend(legs);
        self.progress.gas += gas_used;
        self.progress.bytes += tx.raw.len() as u64;
        self.after_nonce_rose(tx.sender, tx.nonce);
        for (authority, old_nonce) in authorities {
            self.after_nonce_rose(authority, old_nonce);
        }
    }

    /// Drops the tombstones that `sender`'s nonce has passed since it was `old_nonce`, and readies
    /// the queued transactions that it has reached.
    fn after_nonce_rose(&mut self, sender: Address, old_nonce: u64) {
        if self.cross_block.tombstones.has_any(sender) {
            self.cross_block.drop_spent(sender, self.nonce(sender), &mut self.cross_block_undo);
        }
        let due = self.cross_block.queue.of_sender(sender, old_nonce + 1);
        let due = due.take_while(|tx| tx.nonce <= self.nonce(sender)).map(|tx| tx.position);
        for position in due.collect::<Vec<_>>() {
            let tx = self.dequeue(position);
            self.edit(Edit::Enqueue { tx, ready: true });
        }
    }

    fn drop_with_later(&mut self, tx: &Arc<Tx>, reason: Reason, wasted_gas: u64) {
        self.progress.gas += wasted_gas;
        self.refuse(tx, reason);
        let limit = self.sender_limit(tx);
        if self.env.is_v1() {
            let limit = limit.after_refusal_in_v1(tx.nonce, wasted_gas);
            self.edit(Edit::SenderLimit(tx.sender, Some(limit)));
        } else {
            self.edit(Edit::Blocked(tx.sender, Some(tx.nonce)));
            if wasted_gas > 0 {
                self.edit(Edit::SenderLimit(tx.sender, Some(limit.after_drop(wasted_gas))));
            }
        }
        let later = self.cross_block.queue.of_sender(tx.sender, tx.nonce + 1);
        for position in Vec::from_iter(later.map(|tx| tx.position)) {
            self.refuse_queued(position, Reason::EarlierTransactionRefused);
        }
    }

    fn refuse(&mut self, tx: &Arc<Tx>, reason: Reason) {
        let next_nonce = self.record_refusal(tx, reason);
        if tx.nonce >= next_nonce && !self.env.is_v1() {
            self.cross_block.add_tombstone(&self.env.params, tx, &mut self.cross_block_undo);
        }
    }

    /// Returns the sender's next nonce.
    fn record_refusal(&mut self, tx: &Arc<Tx>, reason: Reason) -> u64 {
        self.progress.bytes += tx.raw.len() as u64;
        let (next_nonce, position, denied) =
            (self.nonce(tx.sender), self.end(), self.just_denied());
        self.body.refusals.push(Refusal { tx: tx.clone(), reason, next_nonce, position, denied });
        next_nonce
    }

    fn refuse_queued(&mut self, position: Position, reason: Reason) {
        let tx = self.dequeue(position);
        self.refuse(&tx, reason);
    }

    fn enqueue(&mut self, tx: &Arc<Tx>, ready: bool) {
        self.edit(Edit::Enqueue { tx: tx.clone(), ready });
        while let Some(position) = self.cross_block.queue.first_excess() {
            self.refuse_queued(position, Reason::NonceGap);
        }
    }

    fn dequeue(&mut self, position: Position) -> Arc<Tx> {
        let tx = self.cross_block.queue.at(position).expect("it is queued").clone();
        self.edit(Edit::Dequeue(position));
        tx
    }

    /// Whether the sender was refused at `next_nonce`, and nothing has taken that nonce since.
    fn is_blocked(&self, tx: &Tx, next_nonce: u64) -> bool {
        if self.env.is_v1() {
            return self.sender_limit(tx).blocks_in_v1(next_nonce);
        }
        self.cross_block.blocked.get(&tx.sender) == Some(&next_nonce)
    }

    fn is_under_price_floor(&self, tx: &Tx) -> bool {
        let Some(floor) = self.cross_block.price_floor(tx.sender) else { return false };
        let price = tx.envelope().map(|envelope| envelope.priority_fee_or_price());
        tx.nonce >= self.nonce(tx.sender) && price.is_some_and(|it| floor.covers(tx.nonce, it))
    }

    fn sender_limit(&self, tx: &Tx) -> SenderLimit {
        self.cross_block.sender_limit(tx.sender, self.progress.now_ms)
    }

    fn edit(&mut self, edit: Edit) {
        self.cross_block_undo.push(self.cross_block.apply(edit));
    }
}
