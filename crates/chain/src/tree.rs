//! The chain as one follower sees it: the committed head, the sealed blocks after it, and a pending
//! block that runs as far as the log goes and the hold list answers.
//!
//! [`Chain`] is deterministic. It is fed the log and Harrowgate's feed, and reports [`Event`]s.
//!
//! - A block is sealed on another thread while its child executes. The next advance waits for that,
//!   unless a node has asked to be [woken](Chain::wake_when_sealed) instead.
//! - Only a commit moves the head, and the head only moves by one.
//! - A block is sealed only when the hold list has all its entries, so every node seals the same.
//! - Blocks are lost only when the list is cut back, or a record proves to be forged. Their
//!   transactions are still in the log, so they flow back in order.
//! - A committed block that was not sealed here is derived from its manifest.

mod commits;
mod control_records;
mod event;
mod forecasting;
mod hold_list;
mod pending;
mod refusals;
mod results;
mod sealing;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use kestrel_protocol::holds::{HoldUpdate, latest_end_ms};
use kestrel_protocol::ledger::{Heartbeat, LedgerUpdate};
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::{BlockHash, HoldPoint, Params, Position, Proof, Proposal, Question};

pub use event::{Diverged, Event};
pub use pending::Predictor;
pub use window::{Decoded, Mode};

use crate::{Block, ExecutorKind, PendingBlock, Step};
use hold_list::HoldList;
use refusals::Refusals;
use results::Results;
use sealing::Sealing;
use window::Window;

/// The most sealed blocks past the head. Execution then waits for a commit.
pub const MAX_DEPTH: usize = 128;
/// The most commits that wait for their range of the log.
const MAX_WAITING_COMMITS: usize = 4096;

/// A sealed block that Harrowgate has yet to commit.
pub struct UncommittedBlock {
    pub block: Arc<Block>,
    pub proof: Option<Proof>,
}

impl UncommittedBlock {
    pub fn hash(&self) -> BlockHash {
        self.block.hash()
    }
}

/// How one node runs its chain. None of it changes a block's hash.
#[derive(Clone, Copy, Debug)]
pub struct ChainOptions {
    pub executor: ExecutorKind,
    /// Without them, a block in flight takes about a third less memory.
    pub keeps_receipts: bool,
}

impl Default for ChainOptions {
    fn default() -> Self {
        Self { executor: ExecutorKind::Fast, keeps_receipts: true }
    }
}

pub struct Chain {
    options: ChainOptions,
    head: Arc<Block>,
    /// From the head's child to the tip.
    branch: Vec<UncommittedBlock>,
    /// The child of the tip, while another thread seals it.
    sealing: Option<Sealing>,
    waker: Option<Waker>,
    /// The child of that block, or else of the tip.
    pending: PendingBlock,
    /// The pending block's entries from this index on are predictions.
    answered: u64,
    /// The question at which execution waits.
    question: Option<Question>,
    /// Whether execution can go no further without new input.
    is_waiting: bool,
    window: Window,
    list: HoldList,
    /// Control records not yet acted on, with their positions.
    control_records: VecDeque<(Position, ControlRecord)>,
    /// The proofs in the log past the head. A node that is behind reads them before it seals.
    logged_proofs: VecDeque<(Position, BlockHash, Proof)>,
    /// Commits not yet applied, from the head's child on.
    commits: VecDeque<Proposal>,
    /// The latest committed block in which this node saw a void record.
    last_void_block: Option<u64>,
    ledger: Heartbeat,
    /// How far it has read records that were known to be uncommitted.
    uncommitted_end: Position,
    refusals: Refusals,
    results: Results,
    events: Vec<Event>,
}

impl Chain {
    pub fn new(head: Arc<Block>) -> Self {
        Self::with(head, ChainOptions::default())
    }

    pub fn with(head: Arc<Block>, options: ChainOptions) -> Self {
        let mut chain = Self {
            options,
            branch: Vec::new(),
            sealing: None,
            waker: None,
            pending: PendingBlock::on(options.executor, head.clone()),
            answered: head.holds().len,
            question: None,
            is_waiting: false,
            window: Window::new(head.manifest.end()),
            list: HoldList::new(head.holds()),
            control_records: VecDeque::new(),
            logged_proofs: VecDeque::new(),
            commits: VecDeque::new(),
            last_void_block: None,
            ledger: Heartbeat::default(),
            uncommitted_end: Position(0),
            refusals: Refusals::default(),
            results: Results::default(),
            events: Vec::new(),
            head,
        };
        chain.note_voids_of_head();
        chain
    }

    /// Has it report [`Event::Ran`] and [`Event::Undone`], which only a node with clients needs.
    ///
    /// Such a node must show nothing that can no longer commit. So it undoes blocks as soon as the
    /// list marks them as lost, where a verifier goes on through them to report their order.
    pub fn report_results(&mut self) {
        self.results.turn_on();
    }

    /// Takes records that start at `first`. Those that it already has are skipped.
    ///
    /// # Panics
    /// If `first` is past [`Chain::log_end`]: a feed resumes by position and leaves no gap.
    pub fn on_log(&mut self, first: Position, records: Vec<Decoded>) {
        assert!(first <= self.log_end(), "gap in the log: got {first}, at {}", self.log_end());
        let known = (self.log_end().0 - first.0) as usize;
        for record in records.into_iter().skip(known) {
            let Decoded { step, origin, control, is_forged, .. } = record;
            let position = self.log_end();
            self.control_records.extend(control.map(|control| (position, *control)));
            self.window.push(step, origin);
            if is_forged {
                self.void(position);
                self.window.unannounced.insert(position);
            }
            self.is_waiting = false;
        }
        if self.is_all_uncommitted() {
            self.uncommitted_end = self.log_end();
        }
    }

    /// Takes an update whose signature has been checked. What it already has is skipped.
    pub fn on_ledger(&mut self, update: LedgerUpdate) {
        for commit in update.commits {
            if commit.header.number == self.next_commit() {
                self.commits.push_back(commit);
            }
        }
        let (new, old) = (update.heartbeat, self.ledger);
        if (new.time_ms, new.number) >= (old.time_ms, old.number) {
            self.ledger = new;
        }
        self.on_holds(update.holds);
    }

    /// Takes entries of the hold list, which a builder also gets in the reply to its own call.
    pub fn on_holds(&mut self, update: HoldUpdate) {
        let before = self.list.end();
        if let Some(first_removed) = self.list.apply(update) {
            // A list that commits have taken past this copy undoes none of the blocks in those commits,
            // and one of them may be the block that is being sealed.
            if self.commits.len() > self.branch.len() {
                self.finish_seal();
            }
            let sealed = self.branch.iter().map(|sealed| &sealed.block).zip(&self.commits);
            let committed =
                sealed.take_while(|(block, commit)| block.hash() == commit.header.hash());
            let kept = committed.last().map_or(0, |(block, _)| block.holds().len);
            self.undo_entries_from(first_removed.max(kept));
        }
        if let Some(from) = self.list.lost_from().filter(|_| self.results.is_on())
            && from.max(self.head.holds().len) < self.next_index()
        {
            self.undo_entries_from(from);
        }
        self.check_predictions();
        self.is_waiting &= self.list.end() == before;
    }

    /// Does a bounded amount of work, and reports what changed since the last call.
    /// Call it again at once while [`Chain::has_work`].
    pub fn advance(&mut self) -> Result<Vec<Event>, Diverged> {
        self.advance_with(&mut pending::NoPredictions)
    }

    /// The same, but past the end of the hold list it goes on with `predictor`'s answers. It asks
    /// at most one block's questions.
    pub fn advance_with(&mut self, predictor: &mut dyn Predictor) -> Result<Vec<Event>, Diverged> {
        while let Some((position, control)) = self.control_records.pop_front() {
            self.take_control(position, control);
        }
        if self.waker.is_some() && self.seal_is_due() {
            // The proof is ordered only once the caller has heard of the block.
            self.finish_seal();
        } else if self.commit_is_ready() && !self.is_executing_next_commit() {
            self.finalize_next_commit()?;
        } else {
            self.execute(predictor)?;
        }
        Ok(std::mem::take(&mut self.events))
    }

    /// Whether [`Chain::advance`] has more to do without new input.
    pub fn has_work(&self) -> bool {
        let has_input = !self.events.is_empty() || !self.control_records.is_empty();
        has_input || self.commit_is_ready() || self.seal_is_due() || !self.is_waiting
    }

    /// Whether it will get further without new input, now or once a block is sealed.
    pub fn is_busy(&self) -> bool {
        self.has_work() || self.is_sealing()
    }

    /// Whether to read more of the log. While replaying, the log waits for execution.
    ///
    /// The limit on the backlog only bounds how far a node reads on a guess. The log may have taken
    /// its records under another limit, and a restore may have undone the blocks that covered them.
    /// So a node always reads the next committed block, and all that is known to be uncommitted.
    pub fn has_capacity(&self) -> bool {
        let is_needed = match self.commits.front() {
            Some(commit) => self.log_end() < commit.manifest.end(),
            None => self.is_all_uncommitted(),
        };
        // The log takes an amended limit before its block opens.
        let newest = self.ledger.terms.map_or(0, |terms| terms.log.backlog_records);
        let limit = self.params().limits.backlog_records.max(newest);
        // The log may hold a full backlog past a head that this node has yet to hear of.
        let has_room = self.window.len() < 3 * limit
            // A backlog that is over a lowered limit still gains cuts and control records.
            || self.log_end().0 < self.uncommitted_end.0 + limit;
        !self.commit_is_ready() && (has_room || is_needed)
    }

    /// Whether Harrowgate is known to have committed none of the records past the head. Its time
    /// stands still for a node that hears nothing from it.
    fn is_all_uncommitted(&self) -> bool {
        !self.is_behind_ledger()
            && self.log_time_ms() <= latest_end_ms(self.params(), self.ledger.time_ms)
    }

    /// Whether to read more of Harrowgate's feed.
    pub fn has_capacity_for_commits(&self) -> bool {
        self.commits.len() < MAX_WAITING_COMMITS
    }

    /// The rules under which the tip's child starts.
    pub fn params(&self) -> &Arc<Params> {
        &self.tip().params
    }

    /// The last committed block that this node has derived.
    pub fn head(&self) -> &Arc<Block> {
        &self.head
    }

    /// The sealed blocks past the head, oldest first.
    pub fn branch(&self) -> &[UncommittedBlock] {
        &self.branch
    }

    /// The last sealed block. It is the pending block's parent, unless that [is being sealed](Chain::is_sealing).
    pub fn tip(&self) -> &Arc<Block> {
        self.branch.last().map_or(&self.head, |uncommitted| &uncommitted.block)
    }

    pub fn uncommitted_block(&self, hash: BlockHash) -> Option<&UncommittedBlock> {
        self.branch.iter().find(|uncommitted| uncommitted.hash() == hash)
    }

    /// The hold list's epoch and end, as far as this node knows.
    pub fn holds(&self) -> (u64, HoldPoint) {
        (self.list.epoch(), self.list.end())
    }

    /// The next log position that this node needs.
    pub fn log_end(&self) -> Position {
        self.window.end()
    }

    /// The timestamp of the last record that this node has, or 0 if it has none past the head.
    pub fn log_time_ms(&self) -> u64 {
        self.steps_from(self.head.manifest.end()).next_back().map_or(0, Step::timestamp_ms)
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

    /// Whether the first transaction that no committed block covers has had all the time to settle
    /// that a new one would get.
    ///
    /// Refusing a transaction costs more than paying it, so such a backlog could grow faster than it
    /// is refused. It is sure to end only if nothing is accepted behind it: the mark then passes all
    /// of it, and a block that includes nothing is never late.
    pub fn has_expired_backlog(&self) -> bool {
        let Heartbeat { deadlines, time_ms, end, .. } = self.ledger;
        let Some((deadlines, within_ms)) = deadlines.and_then(|it| Some((it, it.limit.within_ms?)))
        else {
            return false;
        };
        let from = end.clamp(self.head.manifest.end(), self.log_end());
        let is_old = |step: &&Step| step.timestamp_ms().saturating_add(within_ms) < time_ms;
        let first = self.steps_from(from).take_while(is_old).find_map(Step::tx);
        first.is_some_and(|tx| deadlines.has_expired(tx.position, tx.timestamp_ms))
    }

    /// The log from `from`, which is not before the head's end, as far as this node has it.
    pub fn steps_from(&self, from: Position) -> impl DoubleEndedIterator<Item = &Step> {
        self.window.steps_from(from)
    }

    /// The position after each cut past the tip, in order.
    pub fn cut_ends(&self) -> impl DoubleEndedIterator<Item = Position> {
        self.window.cut_ends_after(self.tip().manifest.end())
    }
}
