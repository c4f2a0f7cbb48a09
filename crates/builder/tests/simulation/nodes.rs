//! The nodes that keep nothing irreplaceable.

use std::sync::Arc;

use kestrel_builder::{Builder, Prover};
use kestrel_chain::{Block, Chain, Decoded, Mode};
use kestrel_protocol::ledger::CommitBatch;
use kestrel_protocol::log::LogBatch;
use kestrel_protocol::{BlockHeader, Position};
use kestrel_verifier::Verifier;

pub enum Process {
    Builder(Box<Builder>),
    Verifier(Box<Chain>, Box<Verifier>),
    /// Follows the chain as an rpc node does.
    Observer(Box<Chain>),
    /// With the block that it works on, and when that is done.
    Prover(Prover, Option<(BlockHeader, u64)>),
}

pub struct Node {
    pub name: String,
    /// `None` while it is dead.
    pub process: Option<Process>,
    /// Rises at each start. A reply to an earlier life finds no socket.
    pub life: u32,
    /// Every head that it has had; an old disk holds any of them.
    pub heads: Vec<Arc<Block>>,
    pub restarts_at_ms: u64,
    pub paused_until_ms: u64,
    /// It is executing, so it takes no step, but it still answers.
    pub slow_until_ms: u64,
    pub cut_off_until_ms: u64,
    /// A builder's link to the provers alone.
    pub no_provers_until_ms: u64,
    pub competes_until_ms: u64,
    pub garbage_until_ms: u64,
}

impl Node {
    pub fn new(name: String, genesis: Arc<Block>) -> Self {
        Self {
            name,
            process: None,
            life: 0,
            heads: vec![genesis],
            restarts_at_ms: 0,
            paused_until_ms: 0,
            slow_until_ms: 0,
            cut_off_until_ms: 0,
            no_provers_until_ms: 0,
            competes_until_ms: 0,
            garbage_until_ms: 0,
        }
    }

    pub fn chain(&self) -> Option<&Chain> {
        match self.process.as_ref()? {
            Process::Builder(builder) => Some(builder.chain()),
            Process::Verifier(chain, _) | Process::Observer(chain) => Some(chain),
            Process::Prover(..) => None,
        }
    }

    pub fn is_reachable(&self, now_ms: u64) -> bool {
        self.process.is_some() && now_ms >= self.paused_until_ms.max(self.cut_off_until_ms)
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
            Some(Process::Verifier(chain, _) | Process::Observer(chain)) => {
                chain.on_log(batch.first, records);
            }
            Some(Process::Prover(..)) | None => {}
        }
    }

    pub fn feed_commits(&mut self, batch: CommitBatch) {
        match &mut self.process {
            Some(Process::Builder(builder)) => builder.on_commits(batch),
            Some(Process::Verifier(chain, _) | Process::Observer(chain)) => chain.on_commits(batch),
            Some(Process::Prover(..)) | None => {}
        }
    }
}
