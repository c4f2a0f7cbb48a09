//! A block held in memory: uncommitted, or finalized lately.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Instant,
};

use kestrel_admission::jsonrpc::Json;
use kestrel_chain::{Block, Refusal, Tx, prefetch_results};
use kestrel_history::{Summary, Times, rlp_length};
use kestrel_protocol::{
    Fork,
    result::{Ending, Executed, Outcome, Payout},
};
use kestrel_rpc_types::status::{BlockRef, Included, TxResult};
use parking_lot::{Mutex, RwLock};

/// What a transaction and a log take beside their own bytes.
const TX_BYTES: usize = 768;
const LOG_BYTES: usize = 128;
/// A block keeps the leaves of the state that it replaced, and gas bounds how many those are.
const GAS_PER_STATE_BYTE: u64 = 64;
/// Each block has its own copy of the queue's indexes.
const QUEUED_BYTES: usize = 512;
/// It shares the maps of tombstones with its parent, except for the nodes that an outcome replaced.
const TOMBSTONE_BYTES: usize = 320;
const TOMBSTONE_CHANGE_BYTES: usize = 4 << 10;

pub struct LiveBlock {
    pub block: Arc<Block>,
    pub proving: Mutex<BlockStage>,
    pub times: Mutex<Times>,
    /// When its proof was seen, on a clock that cannot leap.
    pub proved_at: OnceLock<Instant>,
    /// The two long fields of its `outcomes` message, once a subscriber has needed them.
    pub outcome_lists: OnceLock<[Json; 2]>,
    /// Worked out on first use, which keeps it off the thread that drives the chain.
    layout: OnceLock<Layout>,
    leg_count: OnceLock<usize>,
    /// By their indices, the outcomes that are not known to be their hash's first.
    standings: RwLock<BTreeMap<u32, Standing>>,
}

/// Whether an outcome is its hash's first, which alone counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    First,
    Repeat,
    /// Only a search of old blocks can tell.
    Doubted,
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
    memory_bytes: usize,
    /// For each included transaction, the index of its first log.
    first_logs: Vec<u32>,
}

impl LiveBlock {
    pub fn new(block: Arc<Block>, proving: BlockStage, times: Times) -> Arc<Self> {
        let proved_at = times.proved_ms.map_or_else(OnceLock::new, |_| Instant::now().into());
        let (proving, times) = (Mutex::new(proving), Mutex::new(times));
        Arc::new(Self {
            block,
            proving,
            times,
            proved_at,
            outcome_lists: OnceLock::new(),
            layout: OnceLock::new(),
            leg_count: OnceLock::new(),
            standings: RwLock::default(),
        })
    }

    pub fn id(&self) -> BlockRef {
        BlockRef { number: self.block.header.number, hash: self.block.header.hash() }
    }

    /// The transactions that this block ends, by their index among its outcomes.
    pub fn txs(&self) -> impl Iterator<Item = &Arc<Tx>> {
        self.block.txs.iter().chain(self.block.refusals.iter().map(|refusal| &refusal.tx))
    }

    pub fn set_standing(&self, index: u32, standing: Standing) {
        match standing {
            Standing::First => self.standings.write().remove(&index),
            _ => self.standings.write().insert(index, standing),
        };
    }

    pub(crate) fn standing(&self, index: usize) -> Standing {
        self.standings.read().get(&(index as u32)).copied().unwrap_or(Standing::First)
    }

    /// The indices of the outcomes that are doubted.
    pub fn doubts(&self) -> Vec<u32> {
        let standings = self.standings.read();
        standings.iter().filter(|(_, it)| **it == Standing::Doubted).map(|(at, _)| *at).collect()
    }

    /// The included transactions, each with how it ran.
    pub fn included(&self) -> impl Iterator<Item = (&Arc<Tx>, Included)> {
        self.block.txs.iter().zip((0..).map(|index| self.inclusion(index)))
    }

    pub fn inclusion(&self, index: u32) -> Included {
        let result = TxResult::new(self.block.receipts[index as usize].success);
        Included { block: self.id(), result }
    }

    /// Until the block is final, an included transaction may be a forged copy. This leaves those out.
    pub fn first_included(&self) -> impl Iterator<Item = (&Arc<Tx>, Included)> {
        let indexed = self.included().enumerate();
        indexed.filter(|(at, _)| self.standing(*at) == Standing::First).map(|(_, it)| it)
    }

    /// The refusals that are not known to be of later copies.
    pub fn refusals(&self) -> impl Iterator<Item = (&Refusal, Standing)> {
        let standings = (self.block.txs.len()..).map(|at| self.standing(at));
        self.block.refusals.iter().zip(standings).filter(|(_, it)| *it != Standing::Repeat)
    }

    /// The refusals that are known not to be. It is complete only once no [doubt](Self::doubts) is left.
    pub fn first_refusals(&self) -> impl Iterator<Item = &Refusal> {
        self.refusals().filter(|(_, it)| *it == Standing::First).map(|(refusal, _)| refusal)
    }

    /// Counted once, since a block may have 100,000 and the page asks for every block in flight.
    pub fn leg_count(&self) -> usize {
        *self.leg_count.get_or_init(|| self.block.legs.iter().map(|tx| tx.legs.len()).sum())
    }

    pub fn first_refusal_count(&self) -> usize {
        self.block.refusals.len()
            - self.standings.read().range(self.block.txs.len() as u32..).count()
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
            Some(refusal) => (&refusal.tx, ending_of(refusal)),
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
        let is_dated = self.block.manifest.has(Fork::AcceptanceIsKept);
        let ending = if is_dated { ending.dated(tx.timestamp_ms) } else { ending };
        Outcome { hash: tx.hash, sender: tx.sender, raw: tx.raw.clone(), ending }
    }

    /// Every outcome, in order.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        const AT_ONCE: usize = 128;
        let mut ahead = self.block.txs.chunks(AT_ONCE).zip(self.block.receipts.chunks(AT_ONCE));
        (0..self.outcome_count()).map(move |index| {
            if index.is_multiple_of(AT_ONCE)
                && let Some((txs, receipts)) = ahead.next()
            {
                prefetch_results(txs, receipts);
            }
            self.outcome(index as u32)
        })
    }

    /// The length of its encoding, transactions included.
    pub fn size_bytes(&self) -> usize {
        self.layout().size_bytes as usize
    }

    pub fn summary(&self) -> Summary {
        Summary {
            header: self.block.header.clone(),
            end: self.block.manifest.end(),
            included: self.block.txs.len() as u32,
            refused: self.block.refusals.len() as u32,
            size_bytes: self.layout().size_bytes,
            times: *self.times.lock(),
            payout: self.payout(),
            is_digested: self.block.manifest.has(Fork::HashesAreDigested),
            has_short_chunks: self.block.manifest.has(Fork::ShortChunks),
        }
    }

    /// About what keeping the block costs.
    pub fn memory_bytes(&self) -> usize {
        self.layout().memory_bytes
    }

    fn estimate_memory(&self) -> usize {
        let txs = self.txs().map(|tx| TX_BYTES + tx.raw.len());
        let logs = self.block.receipts.iter().flat_map(|receipt| receipt.logs.iter());
        let logs = logs.map(|log| LOG_BYTES + size_of_val(log.topics()) + log.data.data.len());
        let state = (self.block.header.gas_used / GAS_PER_STATE_BYTE) as usize;
        let queue = self.block.queued().count() * QUEUED_BYTES;
        let tombstones = (self.block.refusals.len() * TOMBSTONE_CHANGE_BYTES)
            .min(self.block.tombstone_count() * TOMBSTONE_BYTES);
        txs.chain(logs).sum::<usize>() + state + queue + tombstones
    }

    fn payout(&self) -> Option<Payout> {
        self.block.withdrawal.map(Payout::from)
    }

    fn layout(&self) -> &Layout {
        self.layout.get_or_init(|| {
            let first_logs = self.block.receipts.iter().scan(0, |next, receipt| {
                Some(std::mem::replace(next, *next + receipt.logs.len() as u32))
            });
            let raws = self.block.txs.iter().map(|tx| &tx.raw[..]);
            let size_bytes = rlp_length(&self.block.header, raws, self.payout());
            Layout {
                size_bytes,
                memory_bytes: self.estimate_memory(),
                first_logs: first_logs.collect(),
            }
        })
    }
}

pub fn ending_of(refusal: &Refusal) -> Ending {
    match (refusal.denied.as_deref().cloned(), refusal.included_before) {
        (denied, Some(included)) => Ending::RefusedAfter(refusal.grounds(), denied, included),
        (Some(denied), None) => Ending::Denied(refusal.grounds(), denied),
        (None, None) => Ending::Refused(refusal.grounds()),
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::Address;
    use kestrel_chain::testing::{self, Log, Wallet};

    use super::*;

    #[test]
    fn an_empty_block_counts_its_copy_of_the_queue() {
        const QUEUED: usize = 100;
        let (wallet, mut log) = (Wallet::new(0), Log::default());
        let (_, genesis) = testing::genesis(testing::params(), &[wallet.address]);
        (1..=QUEUED as u64).for_each(|nonce| _ = log.append(wallet.pay(nonce, Address::ZERO, 1)));
        let block = testing::child_with(genesis, &log.steps);
        assert_eq!((block.txs.len(), block.queued().count()), (0, QUEUED));

        let live = LiveBlock::new(Arc::new(block), BlockStage::Proved, Times::default());
        let least = QUEUED * size_of::<(Address, kestrel_protocol::TxHash)>();
        assert!(live.memory_bytes() >= least, "the queue is not counted");
    }
}
