//! Accepted transactions, from their arrival in the log until their outcome is in the history.
//!
//! The log may hold several copies of a transaction. An entry follows the first, and what execution
//! does with any other changes nothing here.
//!
//! An entry names the sealed block that ends it. The entry is final once the head reaches that
//! block, so finalizing 100,000 transactions changes nothing here.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use alloy_consensus::Transaction;
use alloy_primitives::{
    Address, U256,
    map::{DefaultHashBuilder, HashSet},
};
use dashmap::DashMap;
use kestrel_chain::{Block, Refusal, Tx, max_cost};
use kestrel_protocol::{Position, TxHash, gateway};
use parking_lot::Mutex;

use crate::{limits::QUOTA_UNIT_BYTES, read::live_block::LiveBlock, status::Status};

/// Enough that growing one shard never holds up the other threads for long.
const SHARDS: usize = 256;

pub struct OpenTxs {
    txs: DashMap<TxHash, OpenTx, DefaultHashBuilder>,
    senders: DashMap<Address, Sender, DefaultHashBuilder>,
    /// Every entry's transaction in log order, and some that have been removed.
    in_order: Mutex<VecDeque<Arc<Tx>>>,
    /// What all entries weigh beyond one each.
    extra_weight: AtomicU64,
}

#[derive(Clone)]
pub struct OpenTx {
    pub tx: Arc<Tx>,
    /// When this node read it from the log.
    pub read_at: Instant,
    pub novelty: Novelty,
    pub calls_gateway: bool,
    /// Whether execution has ever queued it.
    pub was_queued: bool,
    pub refusing: Option<Arc<Refusal>>,
    /// The block that ends it, and its index among that block's outcomes.
    pub place: Option<(Arc<LiveBlock>, u32)>,
}

/// How sure this node is that an entry's hash has no outcome from an earlier copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    Certain,
    /// It has none unless the record is forged, which its signature would show.
    Presumed,
    /// It may have one, in the archive or in a block that this node has yet to fetch.
    Doubted,
}

#[derive(Clone, Copy, Default)]
pub struct Sender {
    /// Its open transactions, a large one counting as several.
    pub open: u32,
    /// Where its latest transaction was accepted.
    pub latest: Position,
    /// No open transaction has a higher nonce.
    pub top_nonce: u64,
    /// No open transaction can cost 2 to this power.
    cost_bits: u16,
}

impl Sender {
    /// At least what its open transactions can cost together.
    pub fn most_spent(&self) -> U256 {
        U256::from(self.open).saturating_shl(self.cost_bits.into())
    }
}

impl OpenTx {
    /// Its place, if the head has reached it. `head_number` must be read before this entry.
    pub fn final_place(&self, head_number: u64) -> Option<&(Arc<LiveBlock>, u32)> {
        self.place.as_ref().filter(|(live, _)| live.block.header.number <= head_number)
    }

    pub fn status(&self, head_number: u64) -> Status {
        let Some((live, index)) = &self.place else {
            return self
                .refusing
                .as_deref()
                .map_or(Status::Accepted, |it| Status::Refusing(it.into()));
        };
        match (self.final_place(head_number), live.refusal(*index)) {
            (None, None) => Status::Proposed(live.id()),
            (None, Some(refusal)) => Status::Refusing(refusal.into()),
            (Some(_), None) => Status::Finalized(live.id()),
            (Some(_), Some(refusal)) => Status::Refused(live.id(), refusal.into()),
        }
    }

    /// Whether it holds these very bytes, from this sender. A forged record shares only the hash.
    pub fn is_copy_of(&self, sender: Address, raw: &[u8]) -> bool {
        self.tx.sender == sender && self.tx.raw == *raw
    }
}

impl OpenTxs {
    pub fn new() -> Self {
        Self {
            txs: DashMap::with_hasher_and_shard_amount(Default::default(), SHARDS),
            senders: DashMap::with_hasher_and_shard_amount(Default::default(), SHARDS),
            in_order: Mutex::default(),
            extra_weight: 0.into(),
        }
    }

    pub fn count(&self) -> usize {
        self.txs.len()
    }

    pub fn extra_weight(&self) -> u64 {
        self.extra_weight.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.in_order.lock().is_empty()
    }

    /// Reads an entry. `read` holds a lock, so it must be brief.
    pub fn read<T>(&self, hash: TxHash, read: impl FnOnce(&OpenTx) -> T) -> Option<T> {
        self.txs.get(&hash).map(|entry| read(&entry))
    }

    pub fn read_all<T>(&self, read: impl Fn(&OpenTx) -> T) -> impl Iterator<Item = T> {
        self.txs.iter().map(move |entry| read(&entry))
    }

    pub fn sender(&self, sender: Address) -> Option<Sender> {
        self.senders.get(&sender).map(|entry| *entry)
    }

    /// Follows `tx`, in place of any other record with its hash. Records come in log order.
    pub fn accept(&self, tx: &Arc<Tx>, novelty: Novelty, read_at: Instant) {
        let envelope = tx.envelope();
        let cost_bits = envelope.as_ref().map_or(0, |it| max_cost(it).bit_len() as u16);
        let calls_gateway = envelope.is_some_and(|it| it.to() == Some(gateway::ADDRESS));
        let mut sender = self.senders.entry(tx.sender).or_default();
        *sender = Sender {
            open: sender.open + weight(tx),
            latest: sender.latest.max(tx.position),
            top_nonce: sender.top_nonce.max(tx.nonce),
            cost_bits: sender.cost_bits.max(cost_bits),
        };
        drop(sender);
        if let extra @ 1.. = weight(tx) - 1 {
            self.extra_weight.fetch_add(extra.into(), Relaxed);
        }
        let (was_queued, refusing, place) = Default::default();
        let entry =
            OpenTx { tx: tx.clone(), read_at, novelty, calls_gateway, was_queued, refusing, place };
        if let Some(replaced) = self.txs.insert(tx.hash, entry) {
            self.discount(&replaced.tx);
        }
        self.in_order.lock().push_back(tx.clone());
    }

    /// Edits the entry that follows this very record. Returns whether there is one that clients may
    /// be told about.
    pub fn edit(&self, tx: &Tx, edit: impl FnOnce(&mut OpenTx)) -> bool {
        let entry = self.txs.get_mut(&tx.hash).filter(|entry| entry.tx.position == tx.position);
        entry.is_some_and(|mut entry| {
            edit(&mut entry);
            entry.novelty != Novelty::Doubted
        })
    }

    /// Also tells `live` which of its outcomes are those of later copies.
    pub fn place_in(&self, live: &Arc<LiveBlock>) {
        for (index, tx) in (0..).zip(live.txs()) {
            let entry = self.txs.get_mut(&tx.hash);
            let Some(mut entry) = entry.filter(|entry| entry.tx.position == tx.position) else {
                live.mark_repeat(index);
                continue;
            };
            entry.place = Some((live.clone(), index));
            match (entry.novelty, live.refusal(index)) {
                // No earlier outcome lets a transaction run.
                (Novelty::Doubted, None) => entry.novelty = Novelty::Presumed,
                (Novelty::Doubted, Some(_)) => live.mark_repeat(index),
                _ => {}
            }
        }
    }

    /// Notes that this very record repeats nothing.
    pub fn mark_certain(&self, tx: &Tx) {
        self.edit(tx, |entry| {
            let was = std::mem::replace(&mut entry.novelty, Novelty::Certain);
            if let Some((live, index)) = entry.place.as_ref().filter(|_| was == Novelty::Doubted) {
                live.mark_first(*index);
            }
        });
    }

    pub fn take_out_of(&self, live: &LiveBlock) {
        for tx in live.txs() {
            self.edit(tx, |entry| entry.place = None);
        }
    }

    /// Forgets this very record.
    pub fn remove(&self, tx: &Tx) {
        if self.txs.remove_if(&tx.hash, |_, entry| entry.tx.position == tx.position).is_some() {
            self.discount(tx);
        }
    }

    /// Forgets all that a finalized block covers and does not leave queued. The history must
    /// already have the block.
    pub fn close(&self, block: &Block) {
        let queued: HashSet<Position> = block.queued().map(|tx| tx.position).collect();
        let covered: Vec<_> = {
            let mut in_order = self.in_order.lock();
            let count = in_order.partition_point(|tx| tx.position < block.manifest.end());
            in_order.drain(..count).collect()
        };
        for tx in covered.into_iter().rev() {
            match queued.contains(&tx.position) {
                true => self.in_order.lock().push_front(tx),
                false => self.remove(&tx),
            }
        }
    }

    fn discount(&self, tx: &Tx) {
        if let extra @ 1.. = weight(tx) - 1 {
            self.extra_weight.fetch_sub(extra.into(), Relaxed);
        }
        self.senders.remove_if_mut(&tx.sender, |_, sender| {
            sender.open -= weight(tx);
            sender.open == 0
        });
    }
}

/// Refused transactions are free, and the log's backlog is also limited in bytes. If each counted
/// once, a single wallet could fill it.
pub fn weight(tx: &Tx) -> u32 {
    tx.raw.len().div_ceil(QUOTA_UNIT_BYTES).max(1) as u32
}
