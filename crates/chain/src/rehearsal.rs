//! Executing transactions ahead of their turn, on other threads.
//!
//! Each is rehearsed alone on the parent's state, and every account and slot that it reads is
//! recorded. At its turn, if the draft has the same values and the same timestamp, executing it would
//! give the same result, so its writes are copied in. If not, it is executed as usual. So a rehearsal
//! changes how soon a block is ready, and never the block.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use kestrel_protocol::{Params, Position, gateway};

use crate::evm::{self, Executed};
use crate::overlay::{Overlay, Span, Trace};
use crate::read_ahead::Reads;
use crate::standing::heavy_gas;
use crate::{Block, Tx, door};

/// A shorter run means a light load, which one thread carries for less work in all.
const LEAST_RUN: usize = 64;
/// A transaction may be rehearsed and then refused, which costs its sender nothing. So none is
/// rehearsed that names more gas than this, and a run stops once it has used this much heavy gas.
const MOST_GAS: u64 = 500_000;

/// The block that rehearsals take themselves to be in.
pub(crate) struct Stage<'a> {
    pub params: &'a Params,
    pub parent: &'a Arc<Block>,
    pub timestamp: u64,
}

/// Those of one run of transactions, in log order.
#[derive(Default)]
pub(crate) struct Rehearsals {
    timestamp: u64,
    trace: Trace,
    waiting: VecDeque<Rehearsal>,
}

pub(crate) struct Rehearsal {
    position: Position,
    executed: Executed,
    span: Span,
}

impl Stage<'_> {
    /// `txs` have passed the door's checks, and `reads` are values of the parent's state.
    pub fn rehearse(&self, txs: &[(&Tx, TxEnvelope)], reads: &Reads) -> Rehearsals {
        if txs.len() < LEAST_RUN {
            return Rehearsals::default();
        }
        let mut state = Overlay::new(self.parent.clone(), txs.len());
        state.warm(reads);
        let mut trace = Trace::with_room_for(txs.len());
        let (mut waiting, mut heavy) = (VecDeque::with_capacity(txs.len()), 0);
        for (tx, envelope) in txs.iter().filter(|(_, envelope)| is_worth_rehearsing(envelope)) {
            let run = |state: &mut Overlay| {
                let sender = state.account(tx.sender);
                if sender.nonce != tx.nonce || sender.balance < door::max_cost(envelope) {
                    return None;
                }
                let executed =
                    evm::execute(self.params, self.timestamp, state, tx.sender, envelope)?;
                heavy += heavy_gas(executed.gas_used, executed.storage_gas, &executed.logs);
                Some(executed)
            };
            if let Some((executed, span)) = state.record(&mut trace, run) {
                waiting.push_back(Rehearsal { position: tx.position, executed, span });
            }
            if heavy >= MOST_GAS {
                break;
            }
        }
        Rehearsals { timestamp: self.timestamp, trace, waiting }
    }
}

/// Every leg moves the gateway's running hash, so no rehearsal of a call to it would stand.
fn is_worth_rehearsing(tx: &TxEnvelope) -> bool {
    tx.gas_limit() <= MOST_GAS && tx.to().is_some_and(|to| to != gateway::ADDRESS)
}

impl Rehearsals {
    /// The rehearsal of the transaction at `position`, if it is the next one.
    pub fn take(&mut self, position: Position) -> Option<Rehearsal> {
        self.waiting.pop_front_if(|rehearsal| rehearsal.position == position)
    }

    /// Does to `state` what [`evm::execute`] would, or nothing if the rehearsal no longer stands.
    pub fn replay(
        &self,
        rehearsal: Rehearsal,
        timestamp: u64,
        state: &mut Overlay,
    ) -> Option<Executed> {
        let stands = timestamp == self.timestamp && state.replay(&self.trace, rehearsal.span);
        stands.then_some(rehearsal.executed)
    }
}
