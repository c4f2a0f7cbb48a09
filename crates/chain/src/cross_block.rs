//! What passes from block to block besides the state: queued transactions and sender limits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256, Keccak256, map::AddressMap};
use kestrel_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::Tx;
use crate::sender_limits::SenderLimit;

/// The most that all queued transactions weigh. Past it, the sender with the most weight queued
/// loses its highest nonce, so a flood pushes out only itself.
const QUEUED_BYTES: usize = 32 << 20;
/// The least that a queued transaction weighs, which bounds their number at 131,072.
const MIN_WEIGHT_BYTES: usize = 256;
/// The most senders with a [`SenderLimit`]. Past it, the oldest is forgotten.
const MAX_SENDER_LIMITS: usize = 65_536;

/// One change to [`CrossBlockState`]. Applying it gives the edit that takes it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Edit {
    Enqueue { tx: Arc<Tx>, ready: bool },
    Dequeue(Position),
    SenderLimit(Address, Option<SenderLimit>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Queue {
    by_nonce: BTreeSet<(u64, Position)>,
    weight: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CrossBlockState {
    /// In log order, which is also the order of expiry.
    queued: BTreeMap<Position, Arc<Tx>>,
    /// The queued transactions whose turn has come. Only a full block leaves any.
    ready: BTreeSet<Position>,
    queues: AddressMap<Queue>,
    queues_by_weight: BTreeSet<(usize, Address)>,
    weight: usize,
    sender_limits: AddressMap<SenderLimit>,
    sender_limits_by_age: BTreeSet<(u64, Address)>,
}

impl CrossBlockState {
    pub fn apply(&mut self, edit: Edit) -> Edit {
        match edit {
            Edit::Enqueue { tx, ready } => {
                let position = tx.position;
                if ready {
                    self.ready.insert(position);
                }
                self.edit_queue(tx.sender, |queue| {
                    queue.by_nonce.insert((tx.nonce, position));
                    queue.weight += weight(&tx);
                });
                self.queued.insert(position, tx);
                Edit::Dequeue(position)
            }
            Edit::Dequeue(position) => {
                let tx = self.queued.remove(&position).expect("only what is parked is unparked");
                self.edit_queue(tx.sender, |queue| {
                    queue.by_nonce.remove(&(tx.nonce, position));
                    queue.weight -= weight(&tx);
                });
                Edit::Enqueue { tx, ready: self.ready.remove(&position) }
            }
            Edit::SenderLimit(sender, new) => {
                let old = self.sender_limits.remove(&sender);
                if let Some(old) = old {
                    self.sender_limits_by_age.remove(&(old.at_ms, sender));
                }
                if let Some(new) = new {
                    self.sender_limits.insert(sender, new);
                    self.sender_limits_by_age.insert((new.at_ms, sender));
                }
                Edit::SenderLimit(sender, old)
            }
        }
    }

    fn edit_queue(&mut self, sender: Address, edit: impl FnOnce(&mut Queue)) {
        let mut queue = self.queues.remove(&sender).unwrap_or_default();
        self.queues_by_weight.remove(&(queue.weight, sender));
        self.weight -= queue.weight;
        edit(&mut queue);
        self.weight += queue.weight;
        if !queue.by_nonce.is_empty() {
            self.queues_by_weight.insert((queue.weight, sender));
            self.queues.insert(sender, queue);
        }
    }

    pub fn queued(&self) -> impl Iterator<Item = &Arc<Tx>> {
        self.queued.values()
    }

    pub fn queued_at(&self, position: Position) -> &Arc<Tx> {
        &self.queued[&position]
    }

    pub fn is_queued(&self, position: Position) -> bool {
        self.queued.contains_key(&position)
    }

    /// One sender's queued transactions with a nonce from `nonce` up.
    pub fn queued_from(&self, sender: Address, nonce: u64) -> impl Iterator<Item = &Arc<Tx>> {
        let queue = self.queues.get(&sender).into_iter();
        let keys = queue.flat_map(move |queue| queue.by_nonce.range((nonce, Position(0))..));
        keys.map(|(_, position)| &self.queued[position])
    }

    pub fn first_ready(&self) -> Option<Position> {
        self.ready.first().copied()
    }

    /// The oldest queued transaction, if it has waited `carry_ms`.
    pub fn first_expired(&self, now_ms: u64, carry_ms: u64) -> Option<Position> {
        let (position, tx) = self.queued.first_key_value()?;
        (tx.timestamp_ms.saturating_add(carry_ms) <= now_ms).then_some(*position)
    }

    /// The queued transaction that has to go, if there are too many.
    pub fn first_excess(&self) -> Option<Position> {
        let (_, heaviest) = self.queues_by_weight.last().filter(|_| self.weight > QUEUED_BYTES)?;
        self.queues[heaviest].by_nonce.last().map(|(_, position)| *position)
    }

    /// The sender whose limit has to go, because it is `carry_ms` old or there are too many.
    pub fn first_forgiven(&self, now_ms: u64, carry_ms: u64) -> Option<Address> {
        let (at_ms, sender) = self.sender_limits_by_age.first()?;
        let over = at_ms.saturating_add(carry_ms) <= now_ms
            || self.sender_limits.len() > MAX_SENDER_LIMITS;
        over.then_some(*sender)
    }

    /// `sender`'s limit as of `now_ms`.
    pub fn sender_limit(&self, sender: Address, now_ms: u64) -> SenderLimit {
        self.sender_limits.get(&sender).copied().unwrap_or_default().at(now_ms)
    }

    /// The edits that build this from nothing, in a fixed order.
    pub fn edits(&self) -> impl Iterator<Item = Edit> {
        let queued = self
            .queued()
            .map(|tx| Edit::Enqueue { tx: tx.clone(), ready: self.ready.contains(&tx.position) });
        let sender_limits = self
            .sender_limits_by_age
            .iter()
            .map(|&(_, sender)| Edit::SenderLimit(sender, Some(self.sender_limits[&sender])));
        queued.chain(sender_limits)
    }

    /// What the manifest commits to. It covers the hashes that `BLOCKHASH` can reach as well, so
    /// that one header vouches for a whole checkpoint.
    pub fn digest(&self, ancestors: &[B256]) -> B256 {
        let mut hasher = Keccak256::new();
        for count in [ancestors.len(), self.queued.len(), self.sender_limits.len()] {
            hasher.update((count as u64).to_be_bytes());
        }
        ancestors.iter().for_each(|hash| hasher.update(hash));
        for (position, tx) in &self.queued {
            hasher.update(tx.hash);
            hasher.update(tx.sender);
            hasher.update(
                [position.0, tx.timestamp_ms, tx.nonce].map(u64::to_be_bytes).as_flattened(),
            );
            hasher.update([self.ready.contains(position).into()]);
        }
        for (_, sender) in &self.sender_limits_by_age {
            hasher.update(sender);
            hasher.update(self.sender_limits[sender].words().map(u64::to_be_bytes).as_flattened());
        }
        hasher.finalize()
    }
}

fn weight(tx: &Tx) -> usize {
    tx.raw.len().max(MIN_WEIGHT_BYTES)
}
