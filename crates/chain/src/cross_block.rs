//! What passes from block to block besides the state: parked transactions and senders' standing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256, Keccak256, map::AddressMap};
use kestrel_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::Tx;
use crate::sender_limits::Standing;

/// The most that all parked transactions weigh. Past it, the sender with the most weight parked
/// loses its highest nonce, so a flood pushes out only itself.
const PARKED_BYTES: usize = 32 << 20;
/// The least that a parked transaction weighs, which bounds their number at 131,072.
const MIN_WEIGHT_BYTES: usize = 256;
/// The most senders with a [`Standing`]. Past it, the oldest is forgotten.
const MAX_STANDINGS: usize = 65_536;

/// One change to [`Carried`]. Applying it gives the edit that takes it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Edit {
    Park { tx: Arc<Tx>, ready: bool },
    Unpark(Position),
    Standing(Address, Option<Standing>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Queue {
    by_nonce: BTreeSet<(u64, Position)>,
    weight: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Carried {
    /// In log order, which is also the order of expiry.
    parked: BTreeMap<Position, Arc<Tx>>,
    /// The parked transactions whose turn has come. Only a full block leaves any.
    ready: BTreeSet<Position>,
    queues: AddressMap<Queue>,
    queues_by_weight: BTreeSet<(usize, Address)>,
    weight: usize,
    standings: AddressMap<Standing>,
    standings_by_age: BTreeSet<(u64, Address)>,
}

impl Carried {
    pub fn apply(&mut self, edit: Edit) -> Edit {
        match edit {
            Edit::Park { tx, ready } => {
                let position = tx.position;
                if ready {
                    self.ready.insert(position);
                }
                self.edit_queue(tx.sender, |queue| {
                    queue.by_nonce.insert((tx.nonce, position));
                    queue.weight += weight(&tx);
                });
                self.parked.insert(position, tx);
                Edit::Unpark(position)
            }
            Edit::Unpark(position) => {
                let tx = self.parked.remove(&position).expect("only what is parked is unparked");
                self.edit_queue(tx.sender, |queue| {
                    queue.by_nonce.remove(&(tx.nonce, position));
                    queue.weight -= weight(&tx);
                });
                Edit::Park { tx, ready: self.ready.remove(&position) }
            }
            Edit::Standing(sender, new) => {
                let old = self.standings.remove(&sender);
                if let Some(old) = old {
                    self.standings_by_age.remove(&(old.at_ms, sender));
                }
                if let Some(new) = new {
                    self.standings.insert(sender, new);
                    self.standings_by_age.insert((new.at_ms, sender));
                }
                Edit::Standing(sender, old)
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

    pub fn parked(&self) -> impl Iterator<Item = &Arc<Tx>> {
        self.parked.values()
    }

    pub fn parked_at(&self, position: Position) -> &Arc<Tx> {
        &self.parked[&position]
    }

    pub fn is_parked(&self, position: Position) -> bool {
        self.parked.contains_key(&position)
    }

    /// One sender's parked transactions with a nonce from `nonce` up.
    pub fn parked_from(&self, sender: Address, nonce: u64) -> impl Iterator<Item = &Arc<Tx>> {
        let queue = self.queues.get(&sender).into_iter();
        let keys = queue.flat_map(move |queue| queue.by_nonce.range((nonce, Position(0))..));
        keys.map(|(_, position)| &self.parked[position])
    }

    pub fn first_ready(&self) -> Option<Position> {
        self.ready.first().copied()
    }

    /// The oldest parked transaction, if it has waited `carry_ms`.
    pub fn first_expired(&self, now_ms: u64, carry_ms: u64) -> Option<Position> {
        let (position, tx) = self.parked.first_key_value()?;
        (tx.stamp_ms.saturating_add(carry_ms) <= now_ms).then_some(*position)
    }

    /// The parked transaction that has to go, if there are too many.
    pub fn first_excess(&self) -> Option<Position> {
        let (_, heaviest) = self.queues_by_weight.last().filter(|_| self.weight > PARKED_BYTES)?;
        self.queues[heaviest].by_nonce.last().map(|(_, position)| *position)
    }

    /// The sender whose standing has to go, because it is `carry_ms` old or there are too many.
    pub fn first_forgiven(&self, now_ms: u64, carry_ms: u64) -> Option<Address> {
        let (at_ms, sender) = self.standings_by_age.first()?;
        let over = at_ms.saturating_add(carry_ms) <= now_ms || self.standings.len() > MAX_STANDINGS;
        over.then_some(*sender)
    }

    /// `sender`'s standing as of `now_ms`.
    pub fn standing(&self, sender: Address, now_ms: u64) -> Standing {
        self.standings.get(&sender).copied().unwrap_or_default().at(now_ms)
    }

    /// The edits that build this from nothing, in a fixed order.
    pub fn edits(&self) -> impl Iterator<Item = Edit> {
        let parked = self
            .parked()
            .map(|tx| Edit::Park { tx: tx.clone(), ready: self.ready.contains(&tx.position) });
        let standings = self
            .standings_by_age
            .iter()
            .map(|&(_, sender)| Edit::Standing(sender, Some(self.standings[&sender])));
        parked.chain(standings)
    }

    /// What the manifest commits to. It covers the hashes that `BLOCKHASH` can reach as well, so
    /// that one header vouches for a whole checkpoint.
    pub fn digest(&self, ancestors: &[B256]) -> B256 {
        let mut hasher = Keccak256::new();
        for count in [ancestors.len(), self.parked.len(), self.standings.len()] {
            hasher.update((count as u64).to_be_bytes());
        }
        ancestors.iter().for_each(|hash| hasher.update(hash));
        for (position, tx) in &self.parked {
            hasher.update(tx.hash);
            hasher.update(tx.sender);
            hasher.update([position.0, tx.stamp_ms, tx.nonce].map(u64::to_be_bytes).as_flattened());
            hasher.update([self.ready.contains(position).into()]);
        }
        for (_, sender) in &self.standings_by_age {
            hasher.update(sender);
            hasher.update(self.standings[sender].words().map(u64::to_be_bytes).as_flattened());
        }
        hasher.finalize()
    }
}

fn weight(tx: &Tx) -> usize {
    tx.raw.len().max(MIN_WEIGHT_BYTES)
}
