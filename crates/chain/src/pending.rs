//! The block that is being executed as the log and the hold list arrive.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_protocol::{Answer, Denial, Params, Position, Question, TxLegs};
use kestrel_rules::meter::Work;
use kestrel_rules::{
    AccountView, Answers, BlockEnv, Execution, Executor, PriceFloor, Refusal, Step, Stop, Tx,
};
use kestrel_state::State;

use crate::executors::AnyExecutor;
use crate::{Block, ExecutorKind, PendingState, seal};

/// The child of one block, executed up to [`PendingBlock::end`]. This is [`Execution`], which
/// describes each method, on either executor.
pub struct PendingBlock {
    parent: Arc<Block>,
    /// The state in which the block starts.
    state: State,
    execution: Execution<AnyExecutor>,
}

impl PendingBlock {
    /// While `parent` [needs the upgrade](Block::needs_upgrade), its child can be read but not run.
    pub fn new(parent: Arc<Block>) -> Self {
        Self::on(ExecutorKind::Fast, parent)
    }

    pub fn on(kind: ExecutorKind, parent: Arc<Block>) -> Self {
        let version = if parent.needs_upgrade() { 1 } else { parent.env.version.max(2) };
        let (state, execution) = parent.begin_child(version, kind);
        Self { parent, state, execution }
    }

    /// # Panics
    /// If the parent needs the upgrade.
    pub fn run(&mut self, steps: &[&Step], most: usize, answers: &mut Answers) -> Stop {
        self.run_for(Work::MAX, steps, most, answers)
    }

    pub fn run_for(
        &mut self,
        work: Work,
        steps: &[&Step],
        most: usize,
        answers: &mut Answers,
    ) -> Stop {
        assert!(!self.parent.needs_upgrade(), "version 2 cannot run before the upgrade");
        self.execution.run_for(work, steps, most, answers)
    }

    pub fn correct_denial(&mut self, index: u64, denial: Denial) {
        self.execution.correct_denial(index, denial);
    }

    pub fn rewind_to_entry(&mut self, index: u64) {
        self.execution.rewind_to_entry(index);
    }

    pub fn rewind(&mut self, to: Position) {
        self.execution.rewind(to);
    }

    /// The block that ends at [`PendingBlock::end`]. It is valid if [`PendingBlock::has_ended`].
    pub fn seal(self) -> Block {
        seal::seal(&self.parent, &self.state, self.execution)
    }

    pub fn parent(&self) -> &Arc<Block> {
        &self.parent
    }

    /// The rules in force: the parent's, unless the hold list amends them for this block.
    pub fn params(&self) -> &Arc<Params> {
        &self.execution.env().params
    }

    pub fn end(&self) -> Position {
        self.execution.end()
    }

    pub fn end_ms(&self) -> Option<u64> {
        self.execution.end_ms()
    }

    pub fn has_ended(&self) -> bool {
        self.execution.has_ended()
    }

    pub fn is_full(&self) -> bool {
        self.execution.is_full()
    }

    pub fn timestamp_at(&self, now_ms: u64) -> u64 {
        self.execution.timestamp_at(now_ms)
    }

    /// The block's part of the hold list, from the index `parent.holds().len` on.
    pub fn entries(&self) -> &[(Question, Answer)] {
        &self.execution.body().entries
    }

    pub fn txs(&self) -> &[Arc<Tx>] {
        &self.execution.body().txs
    }

    pub fn legs(&self) -> &[TxLegs] {
        &self.execution.body().legs
    }

    pub fn refusals(&self) -> &[Refusal] {
        &self.execution.body().refusals
    }

    pub fn queued(&self) -> impl DoubleEndedIterator<Item = &Arc<Tx>> {
        self.execution.cross_block().queued()
    }

    pub fn queued_by(&self, sender: Address) -> impl Iterator<Item = &Arc<Tx>> {
        self.execution.cross_block().queued_by(sender)
    }

    pub fn is_queued(&self, position: Position) -> bool {
        self.execution.cross_block().is_queued(position)
    }

    pub fn missing_nonce(&self, tx: &Tx) -> Option<u64> {
        self.execution.missing_nonce(tx)
    }

    pub fn is_tombstoned(&self, tx: &Tx) -> bool {
        self.execution.cross_block().is_tombstoned(tx.sender, tx.nonce, tx.hash)
    }

    pub fn price_floor(&self, sender: Address) -> Option<PriceFloor> {
        self.execution.cross_block().price_floor(sender)
    }

    pub fn is_deferred(&self, sender: Address) -> bool {
        self.execution.cross_block().is_deferred(sender)
    }

    pub fn first_free_nonce(&self, sender: Address) -> u64 {
        self.execution.first_free_nonce(sender)
    }

    pub fn work(&self) -> Work {
        self.execution.work()
    }

    pub fn account(&self, address: Address) -> AccountView {
        self.execution.executor().account(address)
    }

    pub fn nonce(&self, sender: Address) -> u64 {
        self.execution.nonce(sender)
    }

    /// A copy of the state so far, at the block's own time, or at the earliest that it can have.
    pub fn snapshot(&self) -> PendingState {
        let parent_end_ms = self.parent.manifest.v2().map_or(0, |manifest| manifest.end_ms);
        self.snapshot_at(if self.end_ms().is_some() { 0 } else { parent_end_ms })
    }

    /// A copy of the state so far, at the time that a transaction sent at `now_ms` would see.
    pub fn snapshot_at(&self, now_ms: u64) -> PendingState {
        let env = BlockEnv { timestamp: self.timestamp_at(now_ms), ..self.execution.env().clone() };
        self.execution.executor().snapshot(env)
    }
}
