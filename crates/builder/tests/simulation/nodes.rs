//! The nodes that keep nothing irreplaceable.

use std::sync::Arc;

use kestrel_builder::{Builder, Prover};
use kestrel_chain::{Block, Chain, Decoded, Mode, Step};
use kestrel_ledger::rules::SourceFeed;
use kestrel_protocol::Position;
use kestrel_protocol::jobs::Job;
use kestrel_protocol::judge::FollowSources;
use kestrel_protocol::ledger::{FollowLedger, LedgerUpdate};
use kestrel_protocol::log::LogBatch;
use kestrel_verifier::{Reporter, SealRecorder, Verifier};

pub enum Process {
    Builder(Box<Builder>),
    Verifier(Box<Chain>, Box<Verifier>, Reporter, SealRecorder),
    /// Follows the chain as an rpc node does.
    Observer(Box<Chain>),
    /// With the job that it works on, and when that is done.
    Prover(Box<Prover>, Option<(Job, u64)>),
}

/// A builder's stream of sources. It delivers in order, until it breaks.
#[derive(Default)]
pub struct SourceStream {
    pub feed: Option<SourceFeed>,
    /// Rises with each connection. What an earlier one still carried is lost.
    pub connection: u32,
    pub last_arrival_ms: u64,
    pub resume: FollowSources,
}

/// When each of a node's faults ends.
#[derive(Default)]
pub struct Until {
    pub dead_ms: u64,
    pub paused_ms: u64,
    /// It is executing, so it takes no step, but it still answers.
    pub slow_ms: u64,
    pub cut_off_ms: u64,
    /// A builder's links to the provers and to the table of their jobs.
    pub no_provers_ms: u64,
    /// A builder's feed of sources alone.
    pub no_sources_ms: u64,
    /// A builder's calls name no version.
    pub withholding_ms: u64,
    /// A builder's calls to Harrowgate, and its feed of commits and holds.
    pub no_ledger_ms: u64,
    pub competing_ms: u64,
    pub garbage_ms: u64,
}

/// What executing one transaction takes.
#[derive(Clone, Copy)]
pub struct Costs {
    pub payment_ms: u64,
    pub expiry_ms: u64,
}

impl Costs {
    /// For what `chain` has executed since it was at `from`.
    pub fn since(self, from: Position, chain: &Chain) -> u64 {
        let (from, ledger) = (from.max(chain.head().end()), chain.ledger());
        let cutoff_ms = ledger.deadlines.map_or(0, |it| it.cutoff(0, 0, ledger.time_ms).before_ms);
        let count = chain.executed_to().0.saturating_sub(from.0) as usize;
        let txs = chain.steps_from(from).take(count).filter_map(Step::tx);
        txs.map(|tx| if tx.timestamp_ms < cutoff_ms { self.expiry_ms } else { self.payment_ms })
            .sum()
    }
}

pub struct Node {
    pub name: String,
    /// `None` while it is dead.
    pub process: Option<Process>,
    /// Rises at each start. A reply to an earlier life finds no socket.
    pub life: u32,
    /// Every head that it has had; an old disk holds any of them.
    pub heads: Vec<Arc<Block>>,
    pub ledger_cursor: FollowLedger,
    pub sources: SourceStream,
    pub competes: bool,
    /// If set, it executes at most 2,048 records in a tick, so that undone work costs it time.
    pub takes_single_steps: bool,
    /// If set, it takes single steps, and each keeps it busy for what it has executed.
    pub costs: Option<Costs>,
    /// What its link adds to each message, and what a prover takes beyond the usual time.
    pub link_ms: u64,
    pub extra_proof_ms: u64,
    /// What each of a builder's submissions takes beyond that.
    pub extra_commit_ms: u64,
    /// How many requests it has made.
    pub requests: usize,
    /// Those of them that asked Harrowgate to extend the hold list, and arrived.
    pub hold_calls: usize,
    /// The legs in those calls.
    pub legs_sent: usize,
    pub until: Until,
}

impl Node {
    pub fn new(name: String, genesis: Arc<Block>) -> Self {
        Self {
            name,
            process: None,
            life: 0,
            ledger_cursor: FollowLedger::after(&genesis.proposal()),
            heads: vec![genesis],
            sources: SourceStream::default(),
            competes: false,
            takes_single_steps: false,
            costs: None,
            link_ms: 0,
            extra_proof_ms: 0,
            extra_commit_ms: 0,
            requests: 0,
            hold_calls: 0,
            legs_sent: 0,
            until: Until::default(),
        }
    }

    pub fn chain(&self) -> Option<&Chain> {
        match self.process.as_ref()? {
            Process::Builder(builder) => Some(builder.chain()),
            Process::Verifier(chain, ..) | Process::Observer(chain) => Some(chain),
            Process::Prover(..) => None,
        }
    }

    pub fn builder(&self) -> Option<&Builder> {
        let Some(Process::Builder(builder)) = &self.process else { return None };
        Some(builder)
    }

    pub fn is_reachable(&self, now_ms: u64) -> bool {
        self.process.is_some() && now_ms >= self.until.paused_ms.max(self.until.cut_off_ms)
    }

    /// A batch that would leave a gap is dropped, as a feed that resumes by position would.
    pub fn feed_log(&mut self, batch: LogBatch) {
        let Some(next) = self.chain().map(Chain::log_end).filter(|end| batch.first <= *end) else {
            return;
        };
        let is_verifier = matches!(self.process, Some(Process::Verifier(..)));
        let decode = |(position, record)| {
            // Checking a repeated record's signature again would only slow the simulation.
            let is_checked = is_verifier && position >= next.0;
            let mode = if is_checked { Mode::Verify } else { Mode::Speculate };
            Decoded::new(Position(position), record, mode)
        };
        let records = (batch.first.0..).zip(batch.records).map(decode).collect();
        match &mut self.process {
            Some(Process::Builder(builder)) => builder.on_log(batch.first, records, batch.end),
            Some(Process::Verifier(chain, ..) | Process::Observer(chain)) => {
                chain.on_log(batch.first, records);
            }
            Some(Process::Prover(..)) | None => {}
        }
    }

    /// Takes an update if the real feed would: an old or a repeated one, but none that leaves a gap.
    pub fn feed_ledger(&mut self, update: LedgerUpdate) {
        if !self.ledger_cursor.advance(&update) {
            return;
        }
        match &mut self.process {
            Some(Process::Builder(builder)) => builder.chain_mut().on_ledger(update),
            Some(Process::Verifier(chain, ..) | Process::Observer(chain)) => {
                chain.on_ledger(update)
            }
            Some(Process::Prover(..)) | None => {}
        }
    }
}
