//! The block that is being executed as the log and the hold list arrive.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_protocol::order::RunOrder;
use kestrel_protocol::{Answer, Denial, Params, Position, Question, TxLegs};
use kestrel_rules::meter::Work;
use kestrel_rules::{
    AccountView, Answers, BlockEnv, Body, Boundary, Chunked, Execution, Executor, Gap, Outcome,
    Parent, PriceFloor, Refusal, Step, Stop, Tx,
};
use kestrel_state::free_later;

use crate::executors::AnyExecutor;
use crate::roots::Parts;
use crate::seal::Unsealed;
use crate::{Block, ExecutorKind, PendingState};

/// The child of one block, executed up to [`PendingBlock::end`]. This is [`Execution`], which
/// describes each method, on either executor.
pub struct PendingBlock {
    kind: ExecutorKind,
    /// `None` while it is being sealed.
    parent: Option<Arc<Block>>,
    execution: Execution<AnyExecutor>,
    parts: Parts,
    /// How many of the transactions' writes have been handed out to be hashed.
    hashed_txs: usize,
}

impl PendingBlock {
    /// While `parent` [needs the upgrade](Block::needs_upgrade), its child can be read but not run.
    pub fn new(parent: Arc<Block>) -> Self {
        Self::on(ExecutorKind::Fast, parent)
    }

    pub fn on(kind: ExecutorKind, parent: Arc<Block>) -> Self {
        let execution = parent.begin_child(kind);
        Self { kind, parent: Some(parent), execution, parts: Parts::default(), hashed_txs: 0 }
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
        assert!(
            !self.parent.as_deref().is_some_and(Block::needs_upgrade),
            "upgrade the parent first"
        );
        self.execution.run_for(work, steps, most, answers)
    }

    pub(crate) fn close(&mut self, answers: &mut Answers) {
        self.execution.close(answers);
    }

    pub fn correct_denial(&mut self, index: u64, denial: Denial) {
        self.execution.correct_denial(index, denial);
    }

    pub fn rewind_to_entry(&mut self, index: u64) {
        self.execution.rewind_to_entry(index);
        self.parts.rewind(self.execution.body());
    }

    pub fn rewind(&mut self, to: Position) {
        self.execution.rewind(to);
        self.parts.rewind(self.execution.body());
    }

    /// The block that ends at [`PendingBlock::end`]. It is valid if [`PendingBlock::has_ended`].
    pub fn seal(mut self) -> Block {
        let parent = self.parent.expect("only a chain starts a child before its parent is sealed");
        Unsealed::new(&mut self.execution, self.parts).seal(&parent, true)
    }

    /// Ends this block, whose parent is sealed, and becomes its child.
    pub(crate) fn pass_to_child(&mut self) -> Unsealed {
        let unsealed = Unsealed::new(&mut self.execution, std::mem::take(&mut self.parts));
        let kind = self.kind;
        let Outcome { env, end, cross_block, .. } = &unsealed.outcome;
        let parent = Parent { hash: unsealed.hash.clone(), env, end: *end, cross_block };
        let executor = |env| AnyExecutor::new(kind, unsealed.state.clone(), env);
        free_later(std::mem::replace(
            &mut self.execution,
            Execution::new(env.version, parent, executor),
        ));
        (self.parent, self.hashed_txs) = (None, 0);
        unsealed
    }

    /// The same, but it seals this block first, on the caller's thread, and keeps no receipts.
    pub(crate) fn seal_and_become_child(&mut self) {
        let parent = self.parent.clone().expect("its parent is sealed");
        let block = self.pass_to_child().seal(&parent, false);
        self.set_parent(Arc::new(block));
    }

    pub(crate) fn set_parent(&mut self, parent: Arc<Block>) {
        self.parent = Some(parent);
        // The parent's writes can go, now that a trie has them.
        if let AnyExecutor::Fast(fast) = self.execution.executor_mut() {
            fast.is_hashing();
        }
    }

    /// Has other threads hash the transactions and receipts so far, which leaves less to the seal.
    pub fn hash_lists_ahead(&mut self) {
        if self.kind != ExecutorKind::Reference {
            self.parts.start(self.execution.body());
        }
    }

    /// The same for the state so far, unless earlier writes are still being hashed.
    pub fn hash_state_ahead(&mut self) {
        if let AnyExecutor::Fast(fast) = self.execution.executor_mut()
            && !fast.is_hashing()
        {
            let (state, thread) =
                (fast.unhashed(), std::thread::Builder::new().name("seal".into()));
            // Without a thread, the seal does this too.
            let _ = thread.spawn(move || _ = state.state());
            self.hashed_txs = self.txs().len();
        }
    }

    pub(crate) fn hashed_txs(&self) -> usize {
        self.hashed_txs
    }

    /// Where its parent ends.
    pub fn start(&self) -> &Boundary {
        self.execution.start()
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

    pub fn order(&self) -> RunOrder {
        self.execution.order()
    }

    pub fn is_full(&self) -> bool {
        self.execution.is_full()
    }

    pub fn timestamp_at(&self, now_ms: u64) -> u64 {
        self.execution.timestamp_at(now_ms)
    }

    /// The block's part of the hold list, from the index `start().entries` on.
    pub fn entries(&self) -> &[(Question, Answer)] {
        &self.execution.body().entries
    }

    pub fn txs(&self) -> &Chunked<Arc<Tx>> {
        &self.execution.body().txs
    }

    /// Where each of its transactions from this index on was accepted, and whether it succeeded.
    pub(crate) fn results_from(&self, first: usize) -> impl Iterator<Item = (Position, bool)> {
        let Body { txs, receipts, .. } = self.execution.body();
        (first..).map_while(|at| Some((txs.get(at)?.position, receipts.get(at)?.success)))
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

    pub fn first_gap(&self, sender: Address, nonce: u64) -> u64 {
        self.execution.cross_block().first_gap(sender, nonce)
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

    pub fn gap_at(&self, sender: Address, nonce: u64, head: &Block) -> Option<Gap> {
        self.execution.cross_block().gap_at(sender, nonce, &head.cross_block)
    }

    pub fn is_deferred(&self, sender: Address) -> bool {
        self.execution.cross_block().is_deferred(sender)
    }

    pub(crate) fn deferred_senders(&self) -> impl Iterator<Item = Address> {
        self.execution.cross_block().deferred_senders()
    }

    /// See [`Body::raised_nonces`](kestrel_rules::Body::raised_nonces).
    pub(crate) fn raised_nonces(&self) -> &[(usize, Address)] {
        &self.execution.body().raised_nonces
    }

    pub fn first_deferred(&self) -> Option<Position> {
        self.execution.cross_block().first_deferred()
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
        self.snapshot_at(if self.end_ms().is_some() { 0 } else { self.start().end_ms })
    }

    /// A copy of the state so far, at the time that a transaction sent at `now_ms` would see.
    pub fn snapshot_at(&self, now_ms: u64) -> PendingState {
        let env = BlockEnv { timestamp: self.timestamp_at(now_ms), ..self.execution.env().clone() };
        self.execution.executor().snapshot(env)
    }
}
