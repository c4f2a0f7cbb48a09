//! Undoing steps, in a way that makes it cheap to take them again.

use std::ops::Range;

use alloy_primitives::U256;
use kestrel_protocol::Position;

use super::{BlockTotals, PendingBlock};
use crate::Receipt;
use crate::evm::{CashFlow, Executed};
use crate::overlay::Point;
use crate::speculation::Run;

/// The pending block as it was before one step.
pub(super) struct Mark {
    totals: BlockTotals,
    state: Point,
    cross_block_undo: usize,
    txs: usize,
    legs: usize,
    refusals: usize,
    denials: usize,
}

/// An included transaction, with what its receipt lacks to be a [speculation](crate::speculation).
pub(super) struct Repeatable {
    /// Its place among the pending block's transactions.
    index: usize,
    execution: Range<Point>,
    storage_gas: u64,
    fee: U256,
}

impl PendingBlock {
    pub(super) fn mark(&mut self) {
        self.marks.push(Mark {
            totals: self.totals,
            state: self.state.point(),
            cross_block_undo: self.cross_block_undo.len(),
            txs: self.txs.len(),
            legs: self.legs.len(),
            refusals: self.refusals.len(),
            denials: self.denials.len(),
        });
    }

    /// Notes the transaction that is about to be included. It must be the present step's own, since
    /// speculations lie in log order, and have neither legs nor authorities.
    pub(super) fn keep_repeatable(&mut self, execution: Range<Point>, executed: &Executed) {
        let Executed { storage_gas, fee, .. } = *executed;
        self.repeatable.push(Repeatable { index: self.txs.len(), execution, storage_gas, fee });
    }

    /// Undoes every step from `to` on. A position outside the pending block counts as its nearer
    /// end.
    pub fn rewind(&mut self, to: Position) {
        let to = to.clamp(self.parent.manifest.end, self.end());
        let kept = self.marks.partition_point(|mark| mark.totals.end < to);
        let first_undone = self.marks.drain(kept..).next();
        if let Some(mark) = first_undone {
            self.speculate_undoing(mark.txs);
            self.totals = mark.totals;
            self.state.rewind(mark.state);
            for edit in self.cross_block_undo.drain(mark.cross_block_undo..).rev() {
                self.cross_block.apply(edit);
            }
            self.txs.truncate(mark.txs);
            self.receipts.truncate(mark.txs);
            self.legs.truncate(mark.legs);
            self.refusals.truncate(mark.refusals);
            self.denials.truncate(mark.denials);
        }
        self.totals.end = to;
    }

    /// Turns the repeatable transactions from index `first` on into speculations, the last one
    /// first.
    fn speculate_undoing(&mut self, first: usize) {
        let kept = self.repeatable.partition_point(|tx| tx.index < first);
        let mut run = Run::new(self.timestamp(), self.repeatable.len() - kept);
        for Repeatable { index, execution, storage_gas, fee } in self.repeatable.drain(kept..).rev()
        {
            let Receipt { success, gas_used, ref mut logs, .. } = self.receipts[index];
            let executed = Executed {
                success,
                gas_used,
                storage_gas,
                logs: std::mem::take(logs),
                fee,
                // Without legs, no other flow is included.
                flow: CashFlow::default(),
                authorities: Vec::new(),
            };
            self.state.rewind(execution.end);
            run.take_back(&mut self.state, execution.start, self.txs[index].position, executed);
        }
        self.speculations.put_first(run);
    }
}
