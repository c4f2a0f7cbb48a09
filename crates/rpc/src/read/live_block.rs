//! A block held in memory: uncommitted, or finalized lately.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use alloy_rlp::Encodable;
use kestrel_chain::{Block, Refusal, Tx};
use parking_lot::Mutex;

use crate::{
    history::{Ending, Executed, Outcome, Summary, Times},
    status::{BlockRef, Grounds},
};

pub struct LiveBlock {
    pub block: Arc<Block>,
    pub proving: Mutex<BlockStage>,
    pub times: Mutex<Times>,
    /// When its proof was seen, on a clock that cannot leap.
    pub proved_at: OnceLock<Instant>,
    /// Worked out on first use, which keeps it off the thread that drives the chain.
    layout: OnceLock<Layout>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockStage {
    /// No prover has started.
    Proposed,
    Proving,
    Proved,
}

struct Layout {
    size_bytes: u64,
    /// For each included transaction, the index of its first log.
    first_logs: Vec<u32>,
}

impl LiveBlock {
    pub fn new(block: Arc<Block>, proving: BlockStage, times: Times) -> Arc<Self> {
        let proved_at = times.proved_ms.map_or_else(OnceLock::new, |_| Instant::now().into());
        let (proving, times) = (Mutex::new(proving), Mutex::new(times));
        Arc::new(Self { block, proving, times, proved_at, layout: OnceLock::new() })
    }

    pub fn id(&self) -> BlockRef {
        BlockRef { number: self.block.header.number, hash: self.block.header.hash() }
    }

    /// The transactions that this block ends, by their index among its outcomes.
    pub fn txs(&self) -> impl Iterator<Item = &Arc<Tx>> {
        self.block.txs.iter().chain(self.block.refusals.iter().map(|refusal| &refusal.tx))
    }

    pub fn outcome_count(&self) -> usize {
        self.block.txs.len() + self.block.refusals.len()
    }

    /// The refusal at this index among the outcomes, or `None` for an included transaction.
    pub fn refusal(&self, index: u32) -> Option<&Refusal> {
        (index as usize).checked_sub(self.block.txs.len()).map(|at| &self.block.refusals[at])
    }

    pub fn outcome(&self, index: u32) -> Outcome {
        let (tx, ending) = match self.refusal(index) {
            Some(refusal) => (&refusal.tx, Ending::Refused(Grounds::from(refusal))),
            None => {
                let receipt = &self.block.receipts[index as usize];
                let executed = Executed {
                    success: receipt.success,
                    gas_used: receipt.gas_used,
                    cumulative_gas_used: receipt.cumulative_gas_used,
                    first_log: self.layout().first_logs[index as usize],
                    logs: receipt.logs.to_vec(),
                };
                (&self.block.txs[index as usize], Ending::Included(executed))
            }
        };
        Outcome { hash: tx.hash, sender: tx.sender, raw: tx.raw.clone(), ending }
    }

    pub fn summary(&self) -> Summary {
        Summary {
            header: self.block.header.clone(),
            end: self.block.manifest.end,
            included: self.block.txs.len() as u32,
            refused: self.block.refusals.len() as u32,
            size_bytes: self.layout().size_bytes,
            times: *self.times.lock(),
        }
    }

    fn layout(&self) -> &Layout {
        self.layout.get_or_init(|| {
            let first_logs = self.block.receipts.iter().scan(0, |next, receipt| {
                Some(std::mem::replace(next, *next + receipt.logs.len() as u32))
            });
            Layout { size_bytes: rlp_length(&self.block) as u64, first_logs: first_logs.collect() }
        })
    }
}

/// The length of `[header, transactions, ommers, withdrawals]`, whose last two lists are empty.
fn rlp_length(block: &Block) -> usize {
    let list =
        |payload_length| alloy_rlp::Header { list: true, payload_length }.length_with_payload();
    // In a block, a typed transaction is wrapped in a string; a legacy one is already a list.
    let wrapped = |tx: &Arc<Tx>| if tx.raw[0] < 0x80 { tx.raw.length() } else { tx.raw.len() };
    list(block.header.length() + list(block.txs.iter().map(wrapped).sum()) + 2 * list(0))
}

impl From<&Refusal> for Grounds {
    fn from(refusal: &Refusal) -> Self {
        Self { reason: refusal.reason, next_nonce: refusal.next_nonce }
    }
}
