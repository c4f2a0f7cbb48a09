//! What becomes of one transaction: it is included, refused, queued, deferred or skipped.

use std::sync::Arc;

use alloy_consensus::Transaction;
use alloy_primitives::Address;
use kestrel_protocol::{Answer, Leg, Position, Question, Reason, TxLegs};

use super::order::Place;
use super::{Answers, Execution, Stop};
use crate::budgets::Funding;
use crate::cross_block::Edit;
use crate::meter::{LARGE, Work, weights};
use crate::validate::{self, ValidationError};
use crate::{Executed, Executor, Fork, NotExecuted, Refusal, Tx, legs, repeats};

/// A transaction that ran, and stays if Harrowgate holds its legs.
pub(super) struct Ran {
    executed: Executed,
    question: Question,
}

/// Reaching a decision changes nothing but the hold list, so execution can stop between any two.
#[allow(clippy::large_enum_variant, reason = "nearly every decision is the large one")]
pub(super) enum Decision {
    Include(Executed, Option<TxLegs>),
    Queue {
        ready: bool,
    },
    /// It is too heavy to run now, or its sender is deferred already.
    Defer {
        wasted_work: Work,
    },
    Refuse(Reason),
    /// A refusal at the sender's next nonce, which takes its later transactions with it.
    /// `wasted_gas` was executed, and nobody pays for it.
    Drop {
        reason: Reason,
        wasted_gas: u64,
        wasted_work: Work,
    },
}

impl Decision {
    fn unrun(reason: Reason) -> Self {
        Self::Drop { reason, wasted_gas: 0, wasted_work: 0 }
    }

    fn wasting(reason: Reason, executed: &Executed) -> Self {
        Self::Drop { reason, wasted_gas: executed.gas_used, wasted_work: executed.work }
    }

    /// The transaction's work, if it ran to its end.
    pub fn work_of_run(&self) -> Option<Work> {
        match self {
            Self::Include(executed, _) => Some(executed.work),
            Self::Drop { wasted_gas: 1.., wasted_work, .. } => Some(*wasted_work),
            _ => None,
        }
    }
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
                self.funded_by(Funding::Own, |this| {
                    this.progress.work += weights::transaction(tx.raw.len());
                    this.record_refusal(tx, Reason::PriceFloor);
                });
                return Ok(());
            }
        }
        if let Some(decision) = self.judge_arrival_by_deadlines(tx) {
            self.carry_out(tx, Funding::Own, decision);
            return Ok(());
        }
        let place = self.place_of_arrival(tx);
        let funding =
            if place == Some(Place::OnArrival) { Funding::KeptPlace } else { Funding::Own };
        let decision = self.judge(tx, funding, answers)?;
        match (place, &decision) {
            (None, _) if decision.work_of_run().is_none() => self.body.unrun.push(tx.position),
            (Some(Place::OnArrival), Decision::Queue { .. }) => self.keep_place_for_child(tx),
            _ => {}
        }
        self.carry_out(tx, funding, decision);
        Ok(())
    }

    pub(super) fn judge(
        &mut self,
        tx: &Tx,
        funding: Funding,
        answers: &mut Answers,
    ) -> Result<Decision, Stop> {
        if let Some(ran) = self.unanswered.take() {
            return self.ask(ran, answers);
        }
        if let Some(decision) = self.judge_without_running(tx, funding) {
            let is_valid = tx.validated(&self.env).is_ok();
            return Ok(if is_valid { decision } else { self.judge_malformed(tx) });
        }
        // Its bytes do not count against the limit, since deferring it would only read them twice.
        let limit = self.limit(tx.sender, funding);
        let may_be_long = matches!(funding, Funding::Deferred | Funding::KeptPlace);
        let too_heavy = || match funding {
            Funding::KeptPlace => Decision::Drop {
                reason: Reason::TooHeavyToRebuild,
                wasted_gas: 0,
                wasted_work: limit,
            },
            _ => Decision::Defer { wasted_work: limit },
        };
        let result = if may_be_long && self.pause_at < Work::MAX {
            self.executor.execute_long(tx, limit).ok_or(Stop::Running)?
        } else {
            self.executor.execute(tx, limit)
        };
        let mut executed = match result {
            Ok(executed) => executed,
            Err(NotExecuted::Malformed) => return Ok(self.judge_malformed(tx)),
            Err(NotExecuted::Unfunded) => return Ok(Decision::unrun(Reason::InsufficientFunds)),
            Err(NotExecuted::Rejected) => return Ok(Decision::unrun(Reason::InvalidTransaction)),
            Err(NotExecuted::OverLimit) => return Ok(too_heavy()),
        };
        if executed.work > limit {
            return Ok(too_heavy());
        }
        if self.env.has(Fork::RevertsAreKept) && self.env.blocked.forbids(tx, &executed) {
            executed = self.execute_stand_in(tx, executed.work);
        }
        let legs = legs::from_logs(&executed.logs);
        executed.work += legs.len() as Work * weights::LEG;
        if executed.parties.iter().any(|party| self.env.blocked.has(party)) {
            Ok(Decision::wasting(Reason::WalletBlocked, &executed))
        } else if let Err(reason) = executed.check(&self.env.params, self.env.base_fee(), &legs) {
            Ok(Decision::wasting(reason, &executed))
        } else if legs.is_empty() {
            Ok(Decision::Include(executed, None))
        } else {
            self.ask(Ran { executed, question: self.question(tx, legs) }, answers)
        }
    }

    /// `tx` has just run, at the cost of `work`, and what it did is dropped.
    fn execute_stand_in(&mut self, tx: &Tx, work: Work) -> Executed {
        let raw = repeats::stand_in(&tx.raw).expect("it has run");
        // An executor finds what it has planned for `tx` by these.
        let stand_in = Tx { hash: !tx.hash, position: Position(!tx.position.0), raw, ..tx.clone() };
        let executed = self.executor.execute(&stand_in, Work::MAX);
        let mut executed = executed.expect("it needs no more gas or coin than `tx` did");
        executed.work += work;
        executed
    }

    fn judge_malformed(&self, tx: &Tx) -> Decision {
        let flaw = validate::check(self.env.version, &self.env.params, &tx.raw).err();
        let reason = match flaw.filter(|_| self.env.has(Fork::LimitsHaveReasons)) {
            Some(ValidationError::Underpriced { .. }) => Reason::Underpriced,
            Some(ValidationError::Oversized { .. }) => Reason::Oversized,
            Some(ValidationError::GasCap { .. }) => Reason::GasCap,
            _ => return Decision::Refuse(Reason::InvalidTransaction),
        };
        // It may be a copy of one that ran under the old limit.
        match tx.nonce < self.nonce(tx.sender) {
            true => Decision::Refuse(Reason::NonceUsed),
            false => self.refusal_unrun(tx, reason),
        }
    }

    /// Its sender's later transactions fall with it at once, unless another waits to take its nonce.
    pub(super) fn refusal_unrun(&self, tx: &Tx, reason: Reason) -> Decision {
        let has_rival = self.first_free_nonce(tx.sender) > tx.nonce
            && !self.cross_block.queue.has(tx.sender, tx.hash);
        let is_next = tx.nonce == self.nonce(tx.sender);
        if is_next && !has_rival { Decision::unrun(reason) } else { Decision::Refuse(reason) }
    }

    fn limit(&self, sender: Address, funding: Funding) -> Work {
        match funding {
            Funding::Deferred if self.env.has(Fork::DeferredLines) => {
                self.cross_block.turns.limit(sender)
            }
            _ => self.progress.budgets.limit(&self.env.params, funding),
        }
    }

    /// The decision on a valid transaction that cannot run now.
    fn judge_without_running(&self, tx: &Tx, funding: Funding) -> Option<Decision> {
        let next_nonce = self.executor.next_nonce(tx);
        if tx.nonce < next_nonce {
            Some(Decision::Refuse(Reason::NonceUsed))
        } else if self.has_expired(tx) {
            Some(self.refusal_unrun(tx, Reason::Expired))
        } else if self.env.blocked.was_refused(&tx.hash) {
            // Anybody can send it, so it must not disturb the sender's others.
            Some(Decision::Refuse(Reason::RefusedBefore))
        } else if self.env.blocked.has(&tx.sender) {
            Some(self.refusal_unrun(tx, Reason::WalletBlocked))
        } else if funding != Funding::KeptPlace && self.has_lost_its_place(tx) {
            Some(self.refusal_unrun(tx, Reason::PlaceLost))
        } else if tx.nonce > next_nonce
            && (self.is_behind_refusal(tx, next_nonce) || self.has_outlived_nonce_before(tx))
        {
            Some(Decision::Refuse(Reason::EarlierTransactionRefused))
        } else if tx.nonce > next_nonce && funding == Funding::KeptPlace && !self.is_full() {
            // In a full block, what comes before it may be waiting for room.
            Some(Decision::Refuse(match self.cross_block.has_refused(tx.sender, next_nonce) {
                true => Reason::EarlierTransactionRefused,
                false => Reason::NonceGap,
            }))
        } else if tx.nonce > next_nonce {
            Some(Decision::Queue { ready: false })
        } else if !matches!(funding, Funding::Deferred | Funding::KeptPlace)
            && (self.cross_block.turns.has(tx.sender) || self.is_nonce_placed_later(tx))
        {
            Some(Decision::Defer { wasted_work: 0 })
        } else if self.is_full() {
            Some(Decision::Queue { ready: true })
        } else {
            None
        }
    }

    fn question(&self, tx: &Tx, legs: Vec<Leg>) -> Question {
        let legs = TxLegs { tx: tx.hash, position: self.end(), legs };
        Question::Legs { legs, timestamp_ms: tx.timestamp_ms }
    }

    fn ask(&mut self, ran: Ran, answers: &mut Answers) -> Result<Decision, Stop> {
        let Some(answer @ (Answer::Held | Answer::Denied(_))) = self.answer(&ran.question, answers)
        else {
            self.unanswered = Some(ran);
            return Err(Stop::Unanswered);
        };
        let Ran { executed, question } = ran;
        let Question::Legs { legs, .. } = &question else { unreachable!("it asked about legs") };
        let count = legs.legs.len() as u32;
        let (decision, callers) = match answer {
            Answer::Denied(denial) => {
                (Decision::wasting(denial.reason, &executed), legs::callers(&executed.logs))
            }
            _ => (Decision::Include(executed, Some(legs.clone())), Vec::new()),
        };
        self.add_entry(question, answer, callers);
        self.progress.used.legs += count;
        Ok(decision)
    }

    pub(super) fn carry_out(&mut self, tx: &Arc<Tx>, funding: Funding, decision: Decision) {
        let funding = match funding {
            Funding::KeptPlace
                if decision.work_of_run() > Some(LARGE)
                    || self.cross_block.turns.has(tx.sender) =>
            {
                Funding::Deferred
            }
            Funding::KeptPlace => Funding::Own,
            other => other,
        };
        self.funded_by(funding, |this| {
            this.progress.work += weights::transaction(tx.raw.len());
            match decision {
                Decision::Include(executed, legs) => this.include(tx, executed, legs),
                Decision::Queue { ready } => this.enqueue(tx, ready),
                Decision::Defer { wasted_work } => {
                    this.progress.work += wasted_work;
                    this.defer(tx);
                }
                Decision::Refuse(reason) => this.refuse(tx, reason),
                Decision::Drop { reason, wasted_gas, wasted_work } => {
                    this.progress.work += wasted_work;
                    this.drop_with_later(tx, reason, wasted_gas);
                }
            }
        });
        self.end_turn_if_done(tx.sender);
    }

    fn include(&mut self, tx: &Arc<Tx>, mut executed: Executed, legs: Option<TxLegs>) {
        self.executor.commit();
        self.note_age(tx);
        self.progress.work += executed.work;
        self.progress.budgets.earn(&self.env.params, executed.gas_used);
        self.progress.used.gas += executed.gas_used;
        self.progress.used.bytes += tx.raw.len() as u64;
        let authorities = std::mem::take(&mut executed.authorities);
        let own = executed.spent_further_nonces.then_some(tx.sender);
        let (raised, index) = (authorities.iter().map(|it| it.0).chain(own), self.body.txs.len());
        self.body.raised_nonces.extend(raised.map(|address| (index, address)));
        self.body.include(tx, executed, legs);
        self.after_nonce_rose(tx.sender, tx.nonce);
        for (authority, old_nonce) in authorities {
            self.after_nonce_rose(authority, old_nonce);
        }
    }

    /// Drops the tombstones that `sender`'s nonce has passed since it was `old_nonce`, and readies
    /// the queued transactions that it has reached.
    fn after_nonce_rose(&mut self, sender: Address, old_nonce: u64) {
        if self.cross_block.tombstones.has_any(sender) {
            let next_nonce = self.nonce(sender);
            self.cross_block.drop_spent(&self.env, sender, next_nonce, &mut self.cross_block_undo);
        }
        self.release(sender, old_nonce);
    }

    pub(super) fn drop_with_later(&mut self, tx: &Arc<Tx>, reason: Reason, wasted_gas: u64) {
        // Nobody pays for this gas, so it must not make a block end. Its work has been counted.
        if !self.env.has(Fork::RefusedGasIsFree) {
            self.progress.used.gas += wasted_gas;
        }
        self.refuse(tx, reason);
        self.edit(Edit::Blocked(tx.sender, Some(tx.nonce)));
        self.refuse_later(tx);
    }

    pub(super) fn refuse_later(&mut self, tx: &Tx) {
        for position in self.cross_block.queue.positions_after(tx) {
            let later = self.dequeue(position);
            self.refuse(&later, Reason::EarlierTransactionRefused);
        }
    }

    pub(super) fn refuse(&mut self, tx: &Arc<Tx>, reason: Reason) {
        let next_nonce = self.record_refusal(tx, reason);
        if tx.nonce >= next_nonce {
            self.progress.work += weights::TOMBSTONE;
            let nonce_of = |sender| self.executor.account(sender).nonce;
            self.cross_block.add_tombstone(&self.env, tx, nonce_of, &mut self.cross_block_undo);
        }
    }

    /// Returns the sender's next nonce.
    fn record_refusal(&mut self, tx: &Arc<Tx>, reason: Reason) -> u64 {
        self.progress.work += weights::REFUSAL;
        self.progress.used.bytes += tx.raw.len() as u64;
        let (next_nonce, position, denied) =
            (self.nonce(tx.sender), self.end(), self.just_denied());
        let (tx, included_before) =
            (tx.clone(), self.env.has(Fork::RefusalPlaces).then(|| self.body.txs.len() as u32));
        let refusal = Refusal { tx, reason, next_nonce, position, denied, included_before };
        self.body.refusals.push(refusal);
        next_nonce
    }

    /// Whether the sender was refused at `next_nonce`, and nothing has taken that nonce since.
    fn is_behind_refusal(&self, tx: &Tx, next_nonce: u64) -> bool {
        // A transaction that waits for its turn, or for room in a block, has taken its nonce.
        self.cross_block.blocked.get(&tx.sender) == Some(&next_nonce)
            && !(self.env.has(Fork::WaitingRetryUnblocks)
                && self.queued_at_next_nonce(tx.sender).is_some())
    }

    fn is_under_price_floor(&self, tx: &Tx) -> bool {
        let Some(floor) = self.cross_block.price_floor(tx.sender) else { return false };
        let price = tx.envelope().map(|envelope| envelope.priority_fee_or_price());
        tx.nonce >= self.nonce(tx.sender) && price.is_some_and(|it| floor.covers(tx.nonce, it))
    }

    pub(super) fn edit(&mut self, edit: Edit) {
        self.cross_block_undo.push(self.cross_block.apply(edit));
    }
}
