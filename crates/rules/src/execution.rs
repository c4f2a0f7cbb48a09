//! One block's execution: where it starts and ends, and the order of work inside a step.

mod deadlines;
mod order;
mod plain;
mod rewind;
mod transactions;
mod waiting;

use std::mem::take;
use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};

use alloy_eips::eip4895::{GWEI_TO_WEI, Withdrawal};
use alloy_primitives::Address;
use kestrel_protocol::deadline::Cutoff;
use kestrel_protocol::genesis::Limits;
use kestrel_protocol::{Amendment, Answer, BlockHash, Manifest, Position, Question, VERSION};

use crate::budgets::{Budgets, block_work};
use crate::contracts::installed_by_upgrade;
use crate::cross_block::Edit;
use crate::meter::Work;
use crate::{
    BlockEnv, Body, Chunked, CrossBlockState, Executor, Outcome, Step, Tx, block_timestamp,
    blocked, next_cut_ms,
};
use order::KeptOrder;
use rewind::{Asked, Mark};
use transactions::Ran;

/// How many steps early the processor is asked whether a sender has tombstones.
const PREFETCH_STEPS: usize = 3;

/// Answers the question at an index of the hold list, or does not know yet.
pub type Answers<'a> = dyn FnMut(u64, &Question) -> Option<Answer> + 'a;

/// Why [`Execution::run`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    OutOfSteps,
    /// It has done the work that the caller allowed, and may be in the middle of a step.
    Paused,
    /// A long transaction is running on another thread. Only [`Execution::run_for`] stops for that.
    Running,
    /// The transaction that asked has left no write, and the next run asks again.
    Unanswered,
    /// The block is full, or the next record lies past its end.
    Ended,
    /// The block is to run under a protocol version that this release does not know.
    UnknownVersion(u32),
}

/// What a block's child needs of it, besides its state. It need not be sealed yet.
pub struct Parent<'a> {
    pub hash: Arc<OnceLock<BlockHash>>,
    pub env: &'a BlockEnv,
    pub end: Boundary,
    pub cross_block: &'a CrossBlockState,
}

impl Parent<'_> {
    /// The child's, but with the parent's timestamp and parameters.
    pub(crate) fn child_env(&self, version: u32) -> BlockEnv {
        let ancestors = self.env.ancestors.of_child(self.hash.clone());
        BlockEnv { version, ancestors, ..self.env.clone() }
    }
}

/// Where one block ends and its child starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boundary {
    pub position: Position,
    /// The length of the hold list.
    pub entries: u64,
    /// The end that was named for the block. Block 0 and those of version 1 have 0.
    pub end_ms: u64,
    /// The block's timestamp.
    pub timestamp: u64,
    pub unpaid_fees: u64,
}

impl Boundary {
    pub fn after(manifest: &Manifest, timestamp: u64) -> Self {
        let (end_ms, unpaid_fees) =
            manifest.v2().map(|it| (it.end_ms, it.unpaid_fees)).unwrap_or_default();
        let (position, entries) = (manifest.end(), manifest.holds().len);
        Self { position, entries, end_ms, timestamp, unpaid_fees }
    }
}

/// The child of one block, executed up to [`Execution::end`].
pub struct Execution<E: Executor> {
    start: Boundary,
    /// The block's own, but with the parent's timestamp and parameters.
    start_env: BlockEnv,
    env: BlockEnv,
    executor: E,
    cross_block: CrossBlockState,
    cross_block_undo: Vec<Edit>,
    body: Body,
    progress: Progress,
    /// The transaction that has run, and whose question has no answer yet.
    unanswered: Option<Ran>,
    /// The block's work at which the present run starts no further transaction.
    pause_at: Work,
    /// One for each step begun, but only one for a run of [plain] steps.
    step_marks: Chunked<Mark>,
    /// The executor's, before each plain step.
    plain_savepoints: Chunked<usize>,
    /// One for each of the body's entries.
    asked: Vec<Asked>,
    /// The last is being followed. Those before it are for rewinds.
    kept_orders: Vec<KeptOrder>,
    /// The one that came with the block's end, on a chain with deadlines.
    cutoff: Option<Cutoff>,
}

/// The scalars of an execution, which a rewind restores by copying.
#[derive(Clone, Copy, Default)]
struct Progress {
    end: Position,
    phase: Phase,
    /// The end that the hold list names, once it has.
    end_ms: Option<u64>,
    /// The latest timestamp.
    now_ms: u64,
    used: Used,
    work: Work,
    /// The cross-block state gets these back when the block ends.
    budgets: Budgets,
    /// How many of the kept order's late runs are over.
    late_runs_passed: usize,
    /// The first that was newer than the kept order, with its timestamp.
    newer_record: Option<(Position, u64)>,
    /// When the oldest included transaction was accepted, of those that have a deadline.
    oldest_ms: Option<NonZeroU64>,
}

/// What counts towards a block's limits. Refused transactions count too, except for their gas.
#[derive(Clone, Copy, Default)]
pub(crate) struct Used {
    pub gas: u64,
    pub bytes: u64,
    pub legs: u32,
}

impl Used {
    /// Whether the largest transaction allowed might not fit.
    #[inline]
    pub fn fills(&self, limits: &Limits) -> bool {
        self.gas + limits.tx_gas > limits.block_gas
            || self.bytes + u64::from(limits.tx_bytes) > limits.block_bytes
            || self.legs + limits.tx_legs > limits.block_legs
    }
}

/// How far the step at [`Progress::end`] has come.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    NotBegun,
    /// What a full parent left waiting runs first, as it would have in the parent.
    Leftovers,
    /// The clock has moved, and the step's own transaction comes next.
    Arriving,
    /// Only the waiting transactions that it lets run are left.
    Releasing,
    /// The step lies past the block's named end.
    PastEnd,
}

impl<E: Executor> Execution<E> {
    /// `executor` makes one that holds the state in which the block starts.
    pub fn new(version: u32, parent: Parent, executor: impl FnOnce(BlockEnv) -> E) -> Self {
        let env = parent.child_env(version);
        Self {
            start: parent.end,
            start_env: env.clone(),
            executor: executor(env.clone()),
            cross_block: parent.cross_block.clone(),
            cross_block_undo: Vec::new(),
            body: Body::default(),
            progress: Progress {
                end: parent.end.position,
                budgets: parent.cross_block.budgets,
                ..Progress::default()
            },
            pause_at: Work::MAX,
            unanswered: None,
            step_marks: Chunked::default(),
            plain_savepoints: Chunked::default(),
            asked: Vec::new(),
            kept_orders: vec![KeptOrder::new(
                parent.cross_block.kept_order.clone().unwrap_or_default(),
                parent.cross_block.forfeit,
            )],
            cutoff: None,
            env,
        }
    }

    /// Executes at most `most` of `steps`, which start at [`Execution::end`]. The rest are only
    /// hints. How the log is split among calls changes nothing.
    pub fn run(&mut self, steps: &[&Step], most: usize, answers: &mut Answers) -> Stop {
        self.run_for(Work::MAX, steps, most, answers)
    }

    /// The same, but it starts no further transaction once it has done `work`, which is not zero.
    pub fn run_for(
        &mut self,
        work: Work,
        steps: &[&Step],
        most: usize,
        answers: &mut Answers,
    ) -> Stop {
        self.pause_at = self.progress.work.saturating_add(work);
        let (first, most) = (self.end().0, most.min(steps.len()));
        loop {
            let (done, entries) = ((self.end().0 - first) as usize, self.body.entries.len());
            let stop = match self.run_steps(&steps[done..], most - done, answers) {
                Err(stop) => stop,
                Ok(()) if self.takes_no_more() => {
                    self.report_order(answers).err().unwrap_or(Stop::Ended)
                }
                Ok(()) => Stop::OutOfSteps,
            };
            match (stop, self.body.entries[entries..].last()) {
                (Stop::Unanswered, Some((Question::Rebuild, _))) => self.unanswered = None,
                _ => return stop,
            }
        }
    }

    fn run_steps(
        &mut self,
        steps: &[&Step],
        most: usize,
        answers: &mut Answers,
    ) -> Result<(), Stop> {
        let Some(first) = steps[..most].first() else { return Ok(()) };
        let end_ms = match self.progress.end_ms {
            Some(end_ms) => end_ms,
            None => self.open(first.timestamp_ms(), answers)?,
        };
        // A block always takes its first record.
        let least = usize::from(self.end() == self.start.position);
        let own = steps.partition_point(|step| step.timestamp_ms() < end_ms).max(least);
        let mut is_in_run = false;
        for index in 0..most {
            if index == own {
                self.progress.phase = Phase::PastEnd;
            }
            if self.takes_no_more() {
                break;
            }
            self.pause_if_due()?;
            self.executor.hint(self.progress.end, &steps[index..own]);
            if let Some(Step::Tx(soon)) = steps.get(index + PREFETCH_STEPS) {
                self.cross_block.tombstones.prefetch(soon.sender);
            }
            is_in_run = self.include_if_plain(steps[index], is_in_run);
            if !is_in_run {
                self.step(steps[index], answers)?;
            }
        }
        Ok(())
    }

    /// Asks where the block ends, which fixes its timestamp and its rules.
    fn open(&mut self, timestamp_ms: u64, answers: &mut Answers) -> Result<u64, Stop> {
        let question = Question::Open { position: self.end(), timestamp_ms };
        let answer = self.answer(&question, answers).ok_or(Stop::Unanswered)?;
        let (end_ms, amendment) = (answer.end_ms().ok_or(Stop::Unanswered)?, answer.amendment());
        if let Some(Amendment { version, params, .. }) = amendment.cloned() {
            if !(self.env.version..=VERSION).contains(&version) {
                return Err(Stop::UnknownVersion(version));
            }
            (self.env.version, self.env.params) = (version, params);
        }
        let blocks_wallets = amendment.and_then(|amendment| {
            self.env.blocked.amend(amendment, self.executor.account(blocked::ADDRESS))
        });
        self.cutoff = answer.cutoff();
        self.add_entry(question, answer, Vec::new());
        self.progress.end_ms = Some(end_ms);
        self.env.timestamp = block_timestamp(&self.env.params, self.start.timestamp, end_ms);
        self.executor.enter(&self.env);
        let account = |address| self.executor.account(address);
        let upgrade = installed_by_upgrade(self.start_env.version, &self.env, account);
        upgrade.into_iter().chain(blocks_wallets).for_each(|it| self.executor.install(it));
        Ok(end_ms)
    }

    /// Executes the step at [`Execution::end`], from wherever it stopped before.
    #[inline(never)]
    fn step(&mut self, step: &Step, answers: &mut Answers) -> Result<(), Stop> {
        if self.progress.phase == Phase::NotBegun {
            self.begin(step);
        }
        if self.progress.phase == Phase::Leftovers {
            self.run_waiting(answers)?;
            self.move_clock(step);
            self.progress.phase = Phase::Arriving;
        }
        if self.progress.phase == Phase::Arriving {
            if let Step::Tx(tx) = step {
                self.arrive(tx, answers)?;
            }
            self.progress.phase = Phase::Releasing;
        }
        self.run_waiting(answers)?;
        self.complete(step);
        Ok(())
    }

    fn begin(&mut self, step: &Step) {
        assert!(step.tx().is_none_or(|tx| tx.position == self.end()), "steps come in log order");
        self.step_marks.push(self.mark());
        (self.progress.phase, self.progress.now_ms) = (Phase::Leftovers, step.timestamp_ms());
        self.note_if_newer();
    }

    fn pause_if_due(&self) -> Result<(), Stop> {
        if self.progress.work >= self.pause_at { Err(Stop::Paused) } else { Ok(()) }
    }

    fn complete(&mut self, step: &Step) {
        if let Step::Void { .. } = step {
            self.body.voids.push(self.end());
        }
        self.body.records.push(step.summary());
        (self.progress.phase, self.progress.end) = (Phase::NotBegun, self.end().next());
    }

    /// Ends the block at [`Execution::end`], for a caller that lacks the record after it.
    pub fn close(&mut self, answers: &mut Answers) {
        self.progress.phase = Phase::PastEnd;
        self.run(&[], 0, answers);
    }

    /// Pays the operator what the base fee has burnt, in whole gwei, and ends the block. Only the
    /// executor is of any use afterwards.
    ///
    /// # Panics
    /// If it is in the middle of a step.
    pub fn finish(&mut self) -> Outcome {
        assert!(matches!(self.progress.phase, Phase::NotBegun | Phase::PastEnd));
        self.close(&mut |_, _| Some(Answer::Closed));
        self.cross_block.kept_order = self.rest_of_kept_order().map(Arc::new);
        self.cross_block.forfeit = self.rest_of_forfeit();
        let owed = self.start.unpaid_fees + self.env.base_fee() * self.body.gas_used();
        let withdrawal = (owed >= GWEI_TO_WEI).then(|| Withdrawal {
            index: self.env.number(),
            validator_index: 0,
            address: self.env.params.operator,
            amount: owed / GWEI_TO_WEI,
        });
        if let Some(withdrawal) = withdrawal {
            self.executor.credit(withdrawal.address, withdrawal.amount_wei());
        }
        self.cross_block.budgets = self.progress.budgets;
        let end = Boundary {
            position: self.progress.end,
            entries: self.next_entry(),
            end_ms: self.progress.end_ms.unwrap_or(0),
            timestamp: self.env.timestamp,
            unpaid_fees: owed % GWEI_TO_WEI,
        };
        let (body, cross_block) = (take(&mut self.body), take(&mut self.cross_block));
        let (env, start) = (self.env.clone(), self.start.position);
        Outcome { env, start, end, body, withdrawal, cross_block }
    }

    /// Whether the largest transaction allowed might not fit, or the block has done its work.
    /// It does not depend on what comes next in the log, so a block can be checked from its own range.
    pub fn is_full(&self) -> bool {
        let (Progress { used, work, .. }, params) = (&self.progress, &self.env.params);
        used.fills(&params.limits) || *work >= block_work(params) || self.is_order_full()
    }

    pub fn has_ended(&self) -> bool {
        self.takes_no_more() && !self.owes_its_order()
    }

    fn takes_no_more(&self) -> bool {
        match self.progress.phase {
            Phase::NotBegun => self.is_full() && self.end() > self.start.position,
            Phase::Leftovers | Phase::Arriving | Phase::Releasing => false,
            Phase::PastEnd => true,
        }
    }

    pub fn start(&self) -> &Boundary {
        &self.start
    }

    /// The position of the first step that has not been executed to its end.
    pub fn end(&self) -> Position {
        self.progress.end
    }

    /// The end that the hold list names for the block, once that has been answered.
    pub fn end_ms(&self) -> Option<u64> {
        self.progress.end_ms
    }

    /// Until the block's end is answered, this has its parent's timestamp and parameters.
    pub fn env(&self) -> &BlockEnv {
        &self.env
    }

    /// The timestamp that a transaction would see if the log took it at `now_ms`, supposing that
    /// each block whose end is not yet named ends at the next cut.
    pub fn timestamp_at(&self, now_ms: u64) -> u64 {
        let BlockEnv { params, timestamp, .. } = &self.env;
        match self.progress.end_ms {
            Some(end_ms) if now_ms < end_ms && !self.takes_no_more() => *timestamp,
            _ => block_timestamp(params, *timestamp, next_cut_ms(params, now_ms)),
        }
    }

    pub fn body(&self) -> &Body {
        &self.body
    }

    pub fn cross_block(&self) -> &CrossBlockState {
        &self.cross_block
    }

    pub fn executor(&self) -> &E {
        &self.executor
    }

    /// For what changes no value in the state.
    pub fn executor_mut(&mut self) -> &mut E {
        &mut self.executor
    }

    /// The nonce that `sender`'s next transaction needs.
    pub fn nonce(&self, sender: Address) -> u64 {
        self.executor.account(sender).nonce
    }

    /// The nonce that must be used before the queued `tx` can run, unless it waits only for its turn.
    pub fn missing_nonce(&self, tx: &Tx) -> Option<u64> {
        Some(self.first_free_nonce(tx.sender)).filter(|free| *free < tx.nonce)
    }

    /// The work of all that has been executed, refused and queued.
    pub fn work(&self) -> Work {
        self.progress.work
    }

    /// The index in the hold list of the next question.
    fn next_entry(&self) -> u64 {
        self.start.entries + self.body.entries.len() as u64
    }
}
