//! The chain as one follower sees it: the committed head, a bounded tree of uncommitted blocks, and
//! a pending block that runs to the end of the log, or under heavy load a little short of it.
//!
//! [`Chain`] is deterministic. It is fed the log and Harrowgate's commits, and reports [`Event`]s.
//!
//! - Only a commit moves the head, and the head only moves by one.
//! - The preferred branch takes, for each parent, the valid proposal that came first in the log.
//! - A denial removes every uncommitted block that holds the denied legs, with its descendants, and
//!   rewinds the pending block. Their transactions are still in the log, so they flow back in order.
//! - A committed block that is not in the tree is derived from its manifest.

mod control_records;
mod event;
mod pace;
mod pending;
mod refusals;
mod uncommitted;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use kestrel_protocol::ledger::{CommitBatch, Heartbeat};
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::{BlockHash, Denial, Params, Position, Proof, Proposal, TxHash};

pub use event::{Diverged, Event, Invalid};
pub use pace::CUT_WAIT_MS;
pub use uncommitted::{MAX_DEPTH, UncommittedBlock};
pub use window::{Decoded, Mode};

use crate::{Block, Denials, PendingBlock, Step, derive};
use pace::Pace;
use refusals::Refusals;
use uncommitted::UncommittedBlocks;
use window::Window;

/// The most commits that wait for their range of the log.
const MAX_WAITING_COMMITS: usize = 4096;

pub struct Chain {
    params: Arc<Params>,
    mode: Mode,
    head: Arc<Block>,
    window: Window,
    /// Control records not yet acted on, with their positions.
    control_records: VecDeque<(Position, ControlRecord)>,
    /// Commits not yet applied, from the head's child on.
    commits: VecDeque<Proposal>,
    ledger: Heartbeat,
    denials: Denials,
    /// Where each denial was last seen. It is forgotten when the head passes that position.
    denied_at: HashMap<(TxHash, B256), Position>,
    uncommitted_blocks: UncommittedBlocks,
    /// The preferred branch, from the head's child to the tip.
    branch: Vec<Arc<Block>>,
    own_blocks_only: bool,
    /// The child of the tip.
    pending: PendingBlock,
    pace: Pace,
    /// How many of the pending block's legs [`Chain::fresh_legs`] has handed out.
    legs_taken: usize,
    refusals: Refusals,
    invalid: VecDeque<(BlockHash, Invalid)>,
    events: Vec<Event>,
}

impl Chain {
    pub fn new(params: Arc<Params>, head: Arc<Block>, mode: Mode) -> Self {
        Self {
            mode,
            window: Window::new(head.manifest.end),
            control_records: VecDeque::new(),
            commits: VecDeque::new(),
            ledger: Heartbeat::default(),
            denials: Denials::default(),
            denied_at: HashMap::default(),
            uncommitted_blocks: UncommittedBlocks::default(),
            branch: Vec::new(),
            own_blocks_only: false,
            pending: PendingBlock::new(params.clone(), head.clone()),
            pace: Pace::new(head.manifest.end),
            legs_taken: 0,
            refusals: Refusals::default(),
            invalid: VecDeque::new(),
            events: Vec::new(),
            params,
            head,
        }
    }

    /// Takes records that start at `first`. Those that it already has are skipped. None at all is
    /// the heartbeat of an idle log.
    ///
    /// # Panics
    /// If `first` is past [`Chain::log_end`]: a feed resumes by position and leaves no gap.
    pub fn on_log(&mut self, first: Position, records: Vec<Decoded>) {
        assert!(first <= self.log_end(), "gap in the log: got {first}, at {}", self.log_end());
        self.pace.is_log_idle = records.is_empty();
        let known = (self.log_end().0 - first.0) as usize;
        for mut record in records.into_iter().skip(known) {
            if let Some(control) = record.control.take() {
                self.control_records.push_back((self.log_end(), *control));
            }
            if let (Mode::Speculate, Step::Tx(tx)) = (self.mode, &record.step) {
                self.events.push(Event::Accepted(tx.clone()));
            }
            self.pace.on_record(record.timestamp_ms);
            self.window.push(record);
        }
    }

    /// Takes commits and a heartbeat. Commits that it already has are skipped.
    pub fn on_commits(&mut self, batch: CommitBatch) {
        for commit in batch.commits {
            if commit.header.number == self.next_commit() {
                self.commits.push_back(commit);
            }
        }
        let (new, old) = (batch.heartbeat, self.ledger);
        if (new.time_ms, new.number) >= (old.time_ms, old.number) {
            self.ledger = new;
        }
    }

    /// Does a bounded amount of work, and reports what changed since the last call.
    /// Call it again at once while [`Chain::has_work`].
    pub fn advance(&mut self) -> Result<Vec<Event>, Diverged> {
        if self.commit_is_ready() {
            let commit = self.commits.pop_front().expect("a commit is ready");
            self.finalize(&commit)?;
        } else if !self.is_behind_ledger() {
            while let Some((position, control)) = self.control_records.pop_front() {
                self.take_control_record(position, control);
            }
            if self.mode == Mode::Speculate {
                self.advance_pending();
            }
        }
        Ok(std::mem::take(&mut self.events))
    }

    /// Whether [`Chain::advance`] has more to do without new input.
    pub fn has_work(&self) -> bool {
        let live_work = !self.control_records.is_empty() || self.pending_is_behind();
        !self.events.is_empty() || self.commit_is_ready() || (live_work && !self.is_behind_ledger())
    }

    /// Whether to read more of the log. While replaying, the log waits for execution.
    pub fn has_capacity(&self) -> bool {
        // The log may hold a full backlog past a head that this node has yet to hear of.
        !self.commit_is_ready() && self.window.len() < 3 * self.params.limits.backlog_records
    }

    /// Whether to read more commits.
    pub fn has_capacity_for_commits(&self) -> bool {
        self.commits.len() < MAX_WAITING_COMMITS
    }

    pub fn params(&self) -> &Arc<Params> {
        &self.params
    }

    /// The last committed block that this node has derived.
    pub fn head(&self) -> &Arc<Block> {
        &self.head
    }

    /// The uncommitted blocks of the preferred branch, oldest first.
    pub fn branch(&self) -> &[Arc<Block>] {
        &self.branch
    }

    /// [`Chain::branch`], with what the log says about each block.
    pub fn uncommitted_on_branch(&self) -> impl Iterator<Item = &UncommittedBlock> {
        self.uncommitted_blocks.along(&self.branch)
    }

    /// The end of the preferred branch, which is the pending block's parent.
    pub fn tip(&self) -> &Arc<Block> {
        self.branch.last().unwrap_or(&self.head)
    }

    /// The head or an uncommitted block.
    pub fn block(&self, hash: BlockHash) -> Option<&Arc<Block>> {
        let uncommitted = self.uncommitted_blocks.get(hash).map(|uncommitted| &uncommitted.block);
        uncommitted.or((hash == self.head.header.hash()).then_some(&self.head))
    }

    /// An uncommitted block, with what the log says about it.
    pub fn uncommitted_block(&self, hash: BlockHash) -> Option<&UncommittedBlock> {
        self.uncommitted_blocks.get(hash)
    }

    /// Every valid uncommitted block, on the preferred branch or not.
    pub fn uncommitted_blocks(&self) -> impl Iterator<Item = &UncommittedBlock> {
        self.uncommitted_blocks.iter()
    }

    /// The latest proposals that could not be derived.
    pub fn invalid(&self) -> impl Iterator<Item = &(BlockHash, Invalid)> {
        self.invalid.iter()
    }

    /// The next log position that this node needs.
    pub fn log_end(&self) -> Position {
        self.window.end()
    }

    /// The next commit that this node needs.
    pub fn next_commit(&self) -> u64 {
        self.head.header.number + 1 + self.commits.len() as u64
    }

    /// Harrowgate's latest heartbeat; all zero before the first.
    pub fn ledger(&self) -> &Heartbeat {
        &self.ledger
    }

    /// Whether Harrowgate is known to have committed a block past [`Chain::head`].
    pub fn is_behind_ledger(&self) -> bool {
        self.ledger.number > self.head.header.number
    }

    /// The position after each cut past the tip, in order: where the tip's child may end.
    pub fn cut_ends(&self) -> impl DoubleEndedIterator<Item = Position> {
        self.window.cut_ends_after(self.tip().manifest.end)
    }

    /// The log from `from`, which is not before the head's end, as far as this node has it.
    pub fn steps_from(&self, from: Position) -> impl Iterator<Item = &Step> {
        self.window.steps_from(from)
    }

    /// Acts on a denial without waiting to see it in the log. Returns whether it was new and signed.
    pub fn deny(&mut self, denial: Denial) -> bool {
        self.take_denial(self.log_end(), denial).is_some()
    }

    /// Records a proof of an uncommitted block. Returns whether the block has a good proof now.
    pub fn prove(&mut self, hash: BlockHash, proof: Proof) -> bool {
        let Some(uncommitted) = self.uncommitted_blocks.get_mut(hash) else { return false };
        let Params { chain_id, prover_key, .. } = &*self.params;
        if uncommitted.proof.is_none()
            && proof.proves(*chain_id, uncommitted.block.header.parent_hash, hash, prover_key)
        {
            uncommitted.proof = Some(proof);
            self.events.push(Event::Proved(hash));
        }
        uncommitted.proof.is_some()
    }

    /// Makes the preferred branch hold only blocks that this node sealed, or lifts that.
    pub fn prefer_own_blocks(&mut self, only: bool) {
        if std::mem::replace(&mut self.own_blocks_only, only) != only {
            self.choose_branch();
        }
    }

    fn commit_is_ready(&self) -> bool {
        self.commits.front().is_some_and(|commit| commit.manifest.end <= self.log_end())
    }

    fn finalize(&mut self, commit: &Proposal) -> Result<(), Diverged> {
        let hash = commit.header.hash();
        let diverged = |cause| Diverged { number: commit.header.number, hash, cause };
        if commit.header.parent_hash != self.head.header.hash() {
            return Err(diverged(Invalid::WrongParent));
        }
        let block = match self.uncommitted_blocks.get(hash) {
            Some(uncommitted) => uncommitted.block.clone(),
            None => self.derive(self.head.clone(), commit).map_err(diverged)?,
        };
        if self.branch.first().is_none_or(|first| first.header.hash() != hash) {
            self.switch_branch(vec![block.clone()]);
        }
        self.branch.remove(0);
        self.uncommitted_blocks.keep_descendants_of(hash);
        self.forget_before(block.manifest.end);
        self.head = block.clone();
        self.events.push(Event::Finalized(block));
        self.choose_branch();
        Ok(())
    }

    fn forget_before(&mut self, end: Position) {
        self.window.forget_before(end);
        self.control_records.retain(|(position, _)| *position >= end);
        self.denied_at.retain(|_, position| *position >= end);
        self.denials.retain(|denial| self.denied_at.contains_key(&(denial.tx, denial.legs)));
    }

    fn derive(&self, parent: Arc<Block>, proposal: &Proposal) -> Result<Arc<Block>, Invalid> {
        let steps = self.window.steps_from(parent.manifest.end);
        let block = derive(self.params.clone(), parent, steps, &proposal.manifest)?;
        if block.header.hash() != proposal.header.hash() {
            return Err(Invalid::WrongHeader { derived: block.header.hash() });
        }
        Ok(Arc::new(block))
    }

    fn choose_branch(&mut self) {
        let branch =
            self.uncommitted_blocks.preferred(self.head.header.hash(), self.own_blocks_only);
        self.switch_branch(branch);
    }

    fn switch_branch(&mut self, branch: Vec<Arc<Block>>) {
        let same = |(old, new): &(&Arc<Block>, &Arc<Block>)| old.header.hash() == new.header.hash();
        let shared = self.branch.iter().zip(&branch).take_while(same).count();
        let old = std::mem::replace(&mut self.branch, branch);
        if self.pending.parent().header.hash() != self.tip().header.hash() {
            self.replace_pending();
        }
        for block in old[shared..].iter().rev() {
            self.refusals.undo(&block.refusals);
            self.events.push(Event::Superseded(block.clone()));
        }
        for block in &self.branch[shared..] {
            self.refusals.adopt(block, &mut self.events);
            self.events.push(Event::Proposed(block.clone()));
        }
    }
}
