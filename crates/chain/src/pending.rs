//! A block being executed as the log arrives, and rewound when a denial does.

mod rewind;
mod rules;
pub(crate) mod seal;

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_protocol::{Denial, Params, Position, TxLegs};

use crate::cross_block::{CrossBlockState, Edit};
use crate::overlay::Overlay;
use crate::read_ahead::ReadAhead;
use crate::speculation::{BlockEnv, Speculations};
use crate::{AccountView, Block, Denials, PendingState, Receipt, Refusal, Step, Tx, read_ahead};
use rewind::{Mark, Repeatable};

/// The most steps to read ahead.
pub(crate) const STEPS_AHEAD: usize = 2048;
/// How many steps early the processor is asked for a transaction.
const PREFETCH_STEPS: usize = 8;

/// The pending block took nothing more. Its block must end at [`PendingBlock::end`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block is full")]
pub struct Full;

/// The child of one block, executed up to [`PendingBlock::end`].
pub struct PendingBlock {
    params: Arc<Params>,
    parent: Arc<Block>,
    state: Overlay,
    cross_block: CrossBlockState,
    cross_block_undo: Vec<Edit>,
    txs: Vec<Arc<Tx>>,
    receipts: Vec<Receipt>,
    legs: Vec<TxLegs>,
    refusals: Vec<Refusal>,
    denials: Vec<Denial>,
    totals: BlockTotals,
    /// One for each transaction and cut pushed.
    marks: Vec<Mark>,
    /// The included transactions that may be repeated after a rewind, in order.
    repeatable: Vec<Repeatable>,
    ahead: ReadAhead,
    speculations: Speculations,
}

/// A pending block's scalars, which a rewind restores by copying.
#[derive(Clone, Copy, Default)]
struct BlockTotals {
    end: Position,
    /// The latest timestamp.
    now_ms: u64,
    /// Fixed by the first included transaction.
    timestamp: Option<u64>,
    first_work: Option<Position>,
    /// Counts towards the block's limits, whether the transaction was included or refused.
    gas: u64,
    bytes: u64,
    legs: u32,
}

impl PendingBlock {
    pub fn new(params: Arc<Params>, parent: Arc<Block>) -> Self {
        // Blocks resemble their parents, and growing a large list stalls execution.
        let expected = parent.txs.len() + parent.txs.len() / 8;
        Self {
            state: Overlay::new(parent.clone(), expected),
            cross_block: parent.cross_block.clone(),
            cross_block_undo: Vec::new(),
            txs: Vec::with_capacity(expected),
            receipts: Vec::with_capacity(expected),
            legs: Vec::new(),
            refusals: Vec::new(),
            denials: Vec::new(),
            totals: BlockTotals { end: parent.manifest.end, ..BlockTotals::default() },
            marks: Vec::with_capacity(expected),
            repeatable: Vec::with_capacity(expected),
            ahead: ReadAhead::default(),
            speculations: Speculations::default(),
            params,
            parent,
        }
    }

    /// The same as a [`PendingBlock::push`] for each of `steps`, but faster.
    pub fn push_all(&mut self, steps: &[&Step], denials: &Denials) -> Result<(), Full> {
        self.push_first(steps.len(), steps, denials)
    }

    /// Pushes `count` of `steps`. Other threads meanwhile read what the following ones will need.
    pub(crate) fn push_first(
        &mut self,
        count: usize,
        steps: &[&Step],
        denials: &Denials,
    ) -> Result<(), Full> {
        let (params, parent) = (self.params.clone(), self.parent.clone());
        let (pushed, following) = steps.split_at(count);
        let mut chunks = pushed.chunks(STEPS_AHEAD).peekable();
        while let Some(chunk) = chunks.next() {
            let env = BlockEnv {
                params: &params,
                parent: &parent,
                timestamp: self.timestamp_with(chunk),
            };
            let unread = self.ahead.take_unread(chunk);
            self.ahead.keep(read_ahead::read(&env, &unread));

            let unread = self.ahead.take_unread(chunks.peek().unwrap_or(&following));
            let mut reads = Vec::new();
            let pushed = rayon::in_place_scope(|scope| {
                if !unread.is_empty() {
                    scope.spawn(|_| reads = read_ahead::read(&env, &unread));
                }
                chunk.iter().enumerate().try_for_each(|(index, step)| {
                    if let Some(Step::Tx(tx)) = chunk.get(index + PREFETCH_STEPS) {
                        prefetch_tx(tx);
                    }
                    self.push(step, denials)
                })
            });
            self.ahead.keep(reads);
            pushed?;
        }
        Ok(())
    }

    /// Executes the record at [`PendingBlock::end`]. Legs are assumed held unless `denials` says
    /// otherwise.
    pub fn push(&mut self, step: &Step, denials: &Denials) -> Result<(), Full> {
        if self.is_full() {
            return Err(Full);
        }
        match step {
            Step::Tx(tx) => {
                assert_eq!(tx.position, self.end(), "steps are pushed in log order");
                if let Some(ahead) = self.ahead.due(tx.position) {
                    self.state.warm(&ahead.reads);
                    ahead.speculations.into_iter().for_each(|run| self.speculations.put_last(run));
                }
                self.mark();
                self.advance(tx.timestamp_ms, Some(tx), denials);
            }
            Step::Cut { timestamp_ms } => {
                self.mark();
                self.advance(*timestamp_ms, None, denials);
            }
            Step::Control => {}
        }
        self.totals.end = self.totals.end.next();
        Ok(())
    }

    /// Whether the largest transaction allowed might not fit. It does not depend on what comes next
    /// in the log, so a block can be checked from its own range.
    pub fn is_full(&self) -> bool {
        let (used, limits) = (&self.totals, &self.params.limits);
        used.gas + limits.tx_gas > limits.block_gas
            || used.bytes + u64::from(limits.tx_bytes) > limits.block_bytes
            || used.legs + limits.tx_legs > limits.block_legs
    }

    pub fn parent(&self) -> &Arc<Block> {
        &self.parent
    }

    /// The position of the next step to push.
    pub fn end(&self) -> Position {
        self.totals.end
    }

    /// Whether a block that ended at `end` would include, refuse or queue anything.
    pub fn has_work_before(&self, end: Position) -> bool {
        self.totals.first_work.is_some_and(|first| first < end)
    }

    /// The included transactions, in order of execution.
    pub fn txs(&self) -> &[Arc<Tx>] {
        &self.txs
    }

    /// The legs of the included transactions, in order of execution. Positions never fall, and
    /// several may share one.
    pub fn legs(&self) -> &[TxLegs] {
        &self.legs
    }

    /// In order of execution.
    pub fn refusals(&self) -> &[Refusal] {
        &self.refusals
    }

    /// The denials used, in order of execution.
    pub fn denials(&self) -> &[Denial] {
        &self.denials
    }

    /// The nonce that `sender`'s next transaction needs.
    pub fn nonce(&self, sender: Address) -> u64 {
        self.account(sender).nonce
    }

    /// Every queued transaction, in log order.
    pub fn queued(&self) -> impl Iterator<Item = &Arc<Tx>> {
        self.cross_block.queued()
    }

    /// One sender's queued transactions, by nonce.
    pub fn queued_by(&self, sender: Address) -> impl Iterator<Item = &Arc<Tx>> {
        self.cross_block.queued_from(sender, 0)
    }

    /// Whether the transaction accepted at `position` is queued.
    pub fn is_queued(&self, position: Position) -> bool {
        self.cross_block.is_queued(position)
    }

    pub fn account(&self, address: Address) -> AccountView {
        self.state.peek_account(address)
    }

    /// A copy of the state so far. It costs a `memcpy` of what the pending block has touched.
    pub fn snapshot(&self) -> PendingState {
        PendingState { state: self.state.snapshot(), timestamp: self.timestamp() }
    }

    /// The time of the first included transaction, or until there is one, of the latest step.
    fn timestamp(&self) -> u64 {
        let latest = (self.totals.now_ms / 1000).max(self.parent.header.timestamp);
        self.totals.timestamp.unwrap_or(latest)
    }

    /// What [`PendingBlock::timestamp`] will probably be once `steps` are pushed.
    fn timestamp_with(&self, steps: &[&Step]) -> u64 {
        let first = steps.iter().find_map(|step| match step {
            Step::Tx(tx) => Some(tx.timestamp_ms / 1000),
            _ => None,
        });
        self.totals.timestamp.unwrap_or(self.timestamp().max(first.unwrap_or(0)))
    }
}

/// Fetches the transaction's fields, and the counts that lie before them.
fn prefetch_tx(tx: &Arc<Tx>) {
    let fields = Arc::as_ptr(tx).cast::<i8>();
    for offset in [-16, 48, size_of::<Tx>() as isize - 1] {
        kestrel_state::prefetch(fields.wrapping_offset(offset));
    }
}
