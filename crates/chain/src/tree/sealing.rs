//! Sealing on another thread, while the child block executes.

use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::thread::JoinHandle;

use kestrel_protocol::{BlockHash, TxLegs};

use super::{Chain, Event, UncommittedBlock};
use crate::Block;

/// The lead builder hashes a block's state before its cut only this many transactions at a time.
/// Fewer are sealed in about 10 ms.
const LEAST_TO_HASH_AHEAD: usize = 8_192;

/// The block between the tip and the pending block.
pub(super) struct Sealing {
    thread: JoinHandle<Block>,
    /// The thread ends just after it has set this.
    hash: Arc<OnceLock<BlockHash>>,
    /// Sealing does not need them, and readers do.
    legs: Vec<TxLegs>,
}

impl Chain {
    /// Makes [`Chain::advance`] wait neither for a seal nor for a long transaction, and has `waker`
    /// woken when a seal has ended. The blocks stay the same, but which call reports them then
    /// depends on timing.
    pub fn wake_when_sealed(&mut self, waker: Waker) {
        self.waker = Some(waker);
    }

    /// Whether a block that is not yet the tip lies before the pending block.
    pub fn is_sealing(&self) -> bool {
        self.sealing.is_some()
    }

    /// The legs past the tip, in order.
    pub fn unsealed_legs(&self) -> impl Iterator<Item = &TxLegs> {
        self.sealing.iter().flat_map(|sealing| &sealing.legs).chain(self.pending.legs())
    }

    pub(super) fn seal_is_due(&self) -> bool {
        self.sealing.as_ref().is_some_and(|it| self.waker.is_none() || it.hash.get().is_some())
    }

    /// Starts to seal the pending block, which has ended, and starts its child.
    pub(super) fn start_seal(&mut self) {
        let (end_ms, number) = (self.pending.end_ms(), self.tip().header.number + 1);
        tracing::debug!(target: "kestrel::blocks", number, end_ms, "executed");
        let (mut unsealed, parent) = (self.pending.pass_to_child(), self.tip().clone());
        let (hash, legs) = (unsealed.hash.clone(), std::mem::take(&mut unsealed.outcome.body.legs));
        let (keeps_receipts, waker) = (self.options.keeps_receipts, self.waker.clone());
        let thread = std::thread::Builder::new().name("seal".into()).spawn(move || {
            let block = unsealed.seal(&parent, keeps_receipts);
            waker.into_iter().for_each(Waker::wake);
            block
        });
        let thread = thread.expect("the system has room for one more thread");
        self.sealing = Some(Sealing { thread, hash, legs });
        self.results.seal();
        self.refusals.seal_pending();
        (self.question, self.is_waiting) = (None, false);
    }

    /// Waits for the block that is being sealed, if there is one, and makes it the tip.
    pub(super) fn finish_seal(&mut self) {
        let Some(Sealing { thread, legs, .. }) = self.sealing.take() else { return };
        let block = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let block = Arc::new(Block { legs, ..block });
        let (number, hash, txs) = (block.header.number, block.hash(), block.txs.len());
        tracing::debug!(target: "kestrel::blocks", number, %hash, txs, "sealed");
        self.pending.set_parent(block.clone());
        self.refusals.reopen_included(&block, &mut self.events);
        self.events.push(Event::Proposed(block.clone()));
        self.branch.push(UncommittedBlock { block, proof: None });
        self.is_waiting = false;
        self.take_logged_proofs();
    }

    /// The time from a cut to the lead builder's seal is on every wallet's path. So it hashes the
    /// state whenever twice as long has passed as is left: at 2/3 of the block, 8/9, 26/27 and so on.
    /// That hashes the upper branches several times, so a node that is late does not. The rest is hashed
    /// while Harrowgate answers the block's last legs.
    pub(super) fn hash_state_ahead(&mut self) {
        if self.pending.has_ended() && self.answered < self.next_index() {
            return self.pending.hash_state_ahead();
        }
        let Some(end_ms) = self.pending.end_ms().filter(|end_ms| self.log_time_ms() < *end_ms)
        else {
            return;
        };
        let txs = self.pending.txs();
        let unhashed = self.pending.hashed_txs()..txs.len();
        let (Some(first), Some(last)) = (txs.get(unhashed.start), txs.last()) else { return };
        let passed_ms = last.timestamp_ms.saturating_sub(first.timestamp_ms);
        let left_ms = end_ms.saturating_sub(last.timestamp_ms);
        if unhashed.len() >= LEAST_TO_HASH_AHEAD && passed_ms >= 2 * left_ms {
            self.pending.hash_state_ahead();
        }
    }
}
