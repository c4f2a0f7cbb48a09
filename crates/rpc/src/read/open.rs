//! Accepted transactions, from their arrival in the log until their outcome is in the history.
//!
//! An entry names the block of the preferred branch that ends it. The entry is final once the head
//! reaches that block, so finalizing 100,000 transactions changes nothing here.

use std::sync::Arc;

use alloy_primitives::{Address, U256, map::DefaultHashBuilder};
use dashmap::DashMap;
use kestrel_chain::Tx;
use kestrel_protocol::{Position, TxHash};

use crate::{
    limits::QUOTA_UNIT_BYTES,
    read::live_block::LiveBlock,
    status::{Grounds, Status},
};

/// Enough that growing one shard never holds up the publisher for long.
const SHARDS: usize = 256;

pub struct OpenTxs {
    txs: DashMap<TxHash, OpenTx, DefaultHashBuilder>,
    senders: DashMap<Address, Sender, DefaultHashBuilder>,
}

#[derive(Clone)]
pub struct OpenTx {
    pub tx: Arc<Tx>,
    refusing: Option<Grounds>,
    /// The block that ends it, and its index among that block's outcomes.
    place: Option<(Arc<LiveBlock>, u32)>,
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
            return self.refusing.map_or(Status::Accepted, Status::Refusing);
        };
        match (self.final_place(head_number), live.refusal(*index)) {
            (None, None) => Status::Proposed(live.id()),
            (None, Some(refusal)) => Status::Refusing(refusal.into()),
            (Some(_), None) => Status::Finalized(live.id()),
            (Some(_), Some(refusal)) => Status::Refused(live.id(), refusal.into()),
        }
    }
}

impl OpenTxs {
    pub fn new() -> Self {
        Self {
            txs: DashMap::with_hasher_and_shard_amount(Default::default(), SHARDS),
            senders: DashMap::with_hasher_and_shard_amount(Default::default(), SHARDS),
        }
    }

    pub fn count(&self) -> usize {
        self.txs.len()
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

    pub fn accept(&self, tx: &Arc<Tx>) {
        self.txs.insert(tx.hash, OpenTx { tx: tx.clone(), refusing: None, place: None });
        let cost_bits = tx.max_cost().bit_len() as u16;
        let mut sender = self.senders.entry(tx.sender).or_default();
        *sender = Sender {
            open: sender.open + weight(tx),
            latest: sender.latest.max(tx.position),
            top_nonce: sender.top_nonce.max(tx.nonce),
            cost_bits: sender.cost_bits.max(cost_bits),
        };
    }

    pub fn set_refusing(&self, hash: TxHash, grounds: Option<Grounds>) {
        self.edit(hash, |entry| entry.refusing = grounds);
    }

    pub fn place_in(&self, live: &Arc<LiveBlock>) {
        for (index, tx) in (0..).zip(live.txs()) {
            self.edit(tx.hash, |entry| entry.place = Some((live.clone(), index)));
        }
    }

    pub fn take_out_of(&self, live: &LiveBlock) {
        live.txs().for_each(|tx| self.edit(tx.hash, |entry| entry.place = None));
    }

    /// Forgets a finalized block's transactions, which the history must already have.
    pub fn close(&self, live: &LiveBlock) {
        for tx in live.txs() {
            if self.txs.remove(&tx.hash).is_some() {
                self.senders.remove_if_mut(&tx.sender, |_, sender| {
                    sender.open -= weight(tx);
                    sender.open == 0
                });
            }
        }
    }

    fn edit(&self, hash: TxHash, edit: impl FnOnce(&mut OpenTx)) {
        edit(&mut self.txs.get_mut(&hash).expect("a transaction is open until its block is final"));
    }
}

/// Refused transactions are free, and the log's backlog is also limited in bytes. If each counted
/// once, a single wallet could fill it.
fn weight(tx: &Tx) -> u32 {
    tx.raw.len().div_ceil(QUOTA_UNIT_BYTES).max(1) as u32
}
