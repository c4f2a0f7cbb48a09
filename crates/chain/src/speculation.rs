//! Executing transactions ahead of their turn, on other threads.
//!
//! Each is executed alone, ahead of time, on the parent's state, and every account and slot that it
//! reads is recorded. At its turn, if the pending block has the same values and the same timestamp,
//! executing it would give the same result, so its writes are copied in. If not, it is executed as
//! usual. So a speculation changes how soon a block is ready, and never the block.
//!
//! A transaction that a rewind undoes is kept as a speculation too. So a denial has only those
//! transactions executed again that read what the denied one wrote.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use kestrel_protocol::{Params, Position, gateway};

use crate::evm::{self, Executed};
use crate::overlay::{Overlay, Point, Span, Trace};
use crate::read_ahead::Reads;
use crate::sender_limits::heavy_gas;
use crate::{Block, Tx, validate};

/// A shorter run means a light load, which one thread carries for less work in all.
const LEAST_RUN: usize = 64;
/// A transaction may be executed speculatively and then refused, which costs its sender nothing. So
/// none is executed speculatively that names more gas than this, and a run stops once it has used
/// this much heavy gas.
const MOST_GAS: u64 = 500_000;

/// The block in which transactions are executed speculatively.
pub(crate) struct BlockEnv<'a> {
    pub params: &'a Params,
    pub parent: &'a Arc<Block>,
    pub timestamp: u64,
}

/// Those of the transactions that come next, in log order. There is at most one for each.
#[derive(Default)]
pub(crate) struct Speculations(VecDeque<Run>);

/// Speculations that were made together.
pub(crate) struct Run {
    timestamp: u64,
    trace: Trace,
    waiting: VecDeque<Speculation>,
}

pub(crate) struct Speculation {
    position: Position,
    executed: Executed,
    span: Span,
}

impl BlockEnv<'_> {
    /// `txs` have passed the stateless checks, and `reads` are values of the parent's state.
    pub fn speculate(&self, txs: &[(&Tx, TxEnvelope)], reads: &Reads) -> Option<Run> {
        if txs.len() < LEAST_RUN {
            return None;
        }
        let mut state = Overlay::new(self.parent.clone(), txs.len());
        state.warm(reads);
        let (mut run, mut heavy, start) = (Run::new(self.timestamp, txs.len()), 0, state.point());
        for (tx, envelope) in txs.iter().filter(|(_, envelope)| is_worth_speculating(envelope)) {
            let sender = state.account(tx.sender);
            if sender.nonce == tx.nonce
                && sender.balance >= validate::max_cost(envelope)
                && let Some(executed) =
                    evm::execute(self.params, self.timestamp, &mut state, tx.sender, envelope)
            {
                heavy += heavy_gas(executed.gas_used, executed.storage_gas, &executed.logs);
                run.take_back(&mut state, start, tx.position, executed);
            }
            state.rewind(start);
            if heavy >= MOST_GAS {
                break;
            }
        }
        Some(run)
    }
}

/// Every leg moves the gateway's running hash, so no speculation of a call to it would stand.
fn is_worth_speculating(tx: &TxEnvelope) -> bool {
    tx.gas_limit() <= MOST_GAS && tx.to().is_some_and(|to| to != gateway::ADDRESS)
}

impl Run {
    pub fn new(timestamp: u64, txs: usize) -> Self {
        Self { timestamp, trace: Trace::with_capacity(txs), waiting: VecDeque::with_capacity(txs) }
    }

    /// Undoes the transaction that `state` executed last, which began at `since`, and keeps it as a
    /// speculation. It must come before or after all that the run has.
    pub fn take_back(
        &mut self,
        state: &mut Overlay,
        since: Point,
        position: Position,
        executed: Executed,
    ) {
        let Some(span) = state.unwind(since, &mut self.trace) else { return };
        let speculation = Speculation { position, executed, span };
        match self.waiting.front() {
            Some(first) if position < first.position => self.waiting.push_front(speculation),
            _ => self.waiting.push_back(speculation),
        }
    }
}

impl Speculations {
    pub fn put_first(&mut self, run: Run) {
        self.0.push_front(run);
    }

    pub fn put_last(&mut self, run: Run) {
        self.0.push_back(run);
    }

    /// The speculation of the transaction at `position`, if it is the next one.
    pub fn take(&mut self, position: Position) -> Option<Speculation> {
        while self.0.pop_front_if(|run| run.waiting.is_empty()).is_some() {}
        self.0.front_mut()?.waiting.pop_front_if(|speculation| speculation.position == position)
    }

    /// Does to `state` what [`evm::execute`] would, or nothing if the speculation no longer stands.
    /// It must be the one taken last.
    pub fn replay(
        &self,
        speculation: Speculation,
        timestamp: u64,
        state: &mut Overlay,
    ) -> Option<Executed> {
        let run = self.0.front().expect("a run stays until the next rehearsal is taken");
        let stands = timestamp == run.timestamp && state.replay(&run.trace, speculation.span);
        stands.then_some(speculation.executed)
    }
}
