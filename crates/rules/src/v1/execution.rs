//! Executing one committed block of version 1. Every answer is known in advance, so nothing here
//! pauses or rewinds.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_protocol::{Position, Reason, TxLegs};

use super::sender_limits::{SenderLimit, heavy_gas};
use crate::execution::Used;
use crate::meter::{Work, weights};
use crate::{
    BlockEnv, Body, Boundary, CrossBlockState, Executed, Executor, NotExecuted, Outcome, Parent,
    Refusal, Step, Tx, legs,
};

/// Gives the reason for which the block's manifest denies these legs, if it does.
type Denials<'a> = dyn FnMut(&TxLegs) -> Option<Reason> + 'a;

/// Executes as many of `steps` as fit in the child of `parent`, and returns the executor with their
/// writes. `executor` makes one that holds the parent's state.
pub fn execute<E: Executor>(
    parent: Parent,
    executor: impl FnOnce(BlockEnv) -> E,
    steps: &[&Step],
    denials: &mut Denials,
) -> (Outcome, E) {
    let env = parent.child_env(super::VERSION);
    let mut run = Run {
        executor: executor(env.clone()),
        env,
        denials,
        cross_block: parent.cross_block.clone(),
        body: Body::default(),
        used: Used::default(),
        position: parent.end.position,
        now_ms: 0,
    };
    for (index, step) in steps.iter().enumerate() {
        if index > 0 && run.is_full() {
            break;
        }
        if !matches!(step, Step::Control { .. }) {
            run.set_time(step.timestamp_ms(), parent.env.timestamp);
            run.executor.hint(run.position, &steps[index..]);
            run.step(step);
        }
        run.position = run.position.next();
    }
    let Run { env, executor, cross_block, body, position, .. } = run;
    let end = Boundary { position, timestamp: env.timestamp, ..parent.end };
    let start = parent.end.position;
    (Outcome { env, start, end, body, withdrawal: None, cross_block }, executor)
}

struct Run<'a, E> {
    env: BlockEnv,
    executor: E,
    denials: &'a mut Denials<'a>,
    cross_block: CrossBlockState,
    body: Body,
    used: Used,
    /// Of the present step.
    position: Position,
    now_ms: u64,
}

/// Why a transaction at its sender's next nonce is not included.
struct Dropped {
    reason: Reason,
    /// Gas that was executed, and that nobody pays for.
    wasted_gas: u64,
}

impl From<Reason> for Dropped {
    fn from(reason: Reason) -> Self {
        Self { reason, wasted_gas: 0 }
    }
}

impl<E: Executor> Run<'_, E> {
    /// A block's timestamp was the time of its first included transaction, or else of its last step.
    fn set_time(&mut self, now_ms: u64, parent_timestamp: u64) {
        self.now_ms = now_ms;
        let timestamp = (now_ms / 1000).max(parent_timestamp);
        if self.body.txs.is_empty() && timestamp != self.env.timestamp {
            self.env.timestamp = timestamp;
            self.executor.enter(&self.env);
        }
    }

    fn step(&mut self, step: &Step) {
        // What a full parent left over comes first.
        self.run_ready();
        self.expire();
        if let Step::Tx(tx) = step {
            self.take(tx);
            self.run_ready();
        }
    }

    fn run_ready(&mut self) {
        while !self.is_full()
            && let Some(tx) = self.cross_block.queue.first_ready().cloned()
        {
            self.cross_block.queue.remove(tx.position);
            self.take(&tx);
        }
    }

    fn expire(&mut self) {
        let (now_ms, carry_ms) = (self.now_ms, self.env.params.carry_ms);
        while let Some(tx) = self.cross_block.queue.oldest()
            && tx.timestamp_ms.saturating_add(carry_ms) <= now_ms
        {
            self.refuse_queued(tx.position, Reason::NonceGap);
        }
        let limits = &mut self.cross_block.v1_limits;
        while let Some(sender) = limits.first_forgiven(now_ms, carry_ms) {
            limits.set(sender, None);
        }
    }

    /// Includes, refuses or queues one transaction.
    fn take(&mut self, tx: &Arc<Tx>) {
        let next_nonce = self.executor.account(tx.sender).nonce;
        if tx.validated(&self.env).is_err() {
            self.refuse(tx, Reason::InvalidTransaction);
        } else if tx.nonce < next_nonce {
            self.refuse(tx, Reason::NonceUsed);
        } else if tx.nonce > next_nonce && self.limit(tx).blocks_after(next_nonce) {
            self.refuse(tx, Reason::EarlierTransactionRefused);
        } else if tx.nonce > next_nonce || self.is_full() {
            self.enqueue(tx, tx.nonce == next_nonce);
        } else {
            match self.try_out(tx) {
                Ok((executed, legs)) => self.include(tx, executed, legs),
                Err(dropped) => self.drop_with_later(tx, dropped),
            }
        }
    }

    fn try_out(&mut self, tx: &Tx) -> Result<(Executed, Option<TxLegs>), Dropped> {
        self.limit(tx).check_budgets()?;
        let mut executed = self.executor.execute(tx, Work::MAX).map_err(|error| match error {
            NotExecuted::Unfunded => Reason::InsufficientFunds,
            _ => Reason::InvalidTransaction,
        })?;
        let (legs, wasted_gas) = (legs::from_logs(&executed.logs), executed.gas_used);
        executed.work += legs.len() as Work * weights::LEG;
        self.used.gas += executed.gas_used;
        let checked = executed.check(&self.env.params, self.env.base_fee(), &legs);
        checked.map_err(|reason| Dropped { reason, wasted_gas })?;
        if legs.is_empty() {
            return Ok((executed, None));
        }
        self.used.legs += legs.len() as u32;
        let legs = TxLegs { tx: tx.hash, position: self.position, legs };
        match (self.denials)(&legs) {
            Some(reason) => Err(Dropped { reason, wasted_gas }),
            None => Ok((executed, Some(legs))),
        }
    }

    fn include(&mut self, tx: &Arc<Tx>, mut executed: Executed, legs: Option<TxLegs>) {
        self.executor.commit();
        if let heavy @ 1.. = heavy_gas(executed.gas_used, executed.storage_gas, &executed.logs) {
            self.set_limit(tx, self.limit(tx).after_heavy(heavy));
        }
        self.used.bytes += tx.raw.len() as u64;
        self.release(tx.sender, tx.nonce);
        for (authority, old_nonce) in std::mem::take(&mut executed.authorities) {
            self.release(authority, old_nonce);
        }
        self.body.include(tx, executed, legs);
    }

    /// Readies the queued transactions that `sender`'s nonce has reached since it was `old_nonce`.
    fn release(&mut self, sender: Address, old_nonce: u64) {
        let (queue, next_nonce) =
            (&mut self.cross_block.queue, self.executor.account(sender).nonce);
        let due = queue.of_sender(sender, old_nonce + 1).take_while(|tx| tx.nonce <= next_nonce);
        for position in Vec::from_iter(due.map(|tx| tx.position)) {
            let (tx, _) = queue.remove(position);
            queue.insert(tx, true);
        }
    }

    fn drop_with_later(&mut self, tx: &Arc<Tx>, dropped: Dropped) {
        self.refuse(tx, dropped.reason);
        self.set_limit(tx, self.limit(tx).after_refusal(tx.nonce, dropped.wasted_gas));
        for position in self.cross_block.queue.positions_after(tx) {
            self.refuse_queued(position, Reason::EarlierTransactionRefused);
        }
    }

    fn enqueue(&mut self, tx: &Arc<Tx>, ready: bool) {
        self.cross_block.queue.insert(tx.clone(), ready);
        while let Some(position) = self.cross_block.queue.first_excess() {
            self.refuse_queued(position, Reason::NonceGap);
        }
    }

    fn refuse_queued(&mut self, position: Position, reason: Reason) {
        let (tx, _) = self.cross_block.queue.remove(position);
        self.refuse(&tx, reason);
    }

    fn refuse(&mut self, tx: &Arc<Tx>, reason: Reason) {
        self.used.bytes += tx.raw.len() as u64;
        self.body.refusals.push(Refusal {
            tx: tx.clone(),
            reason,
            next_nonce: self.executor.account(tx.sender).nonce,
            position: self.position,
            denied: None,
            included_before: None,
        });
    }

    fn is_full(&self) -> bool {
        self.used.fills(&self.env.params.limits)
    }

    fn limit(&self, tx: &Tx) -> SenderLimit {
        self.cross_block.v1_limits.get(tx.sender, self.now_ms)
    }

    fn set_limit(&mut self, tx: &Tx, limit: SenderLimit) {
        self.cross_block.v1_limits.set(tx.sender, Some(limit));
    }
}
