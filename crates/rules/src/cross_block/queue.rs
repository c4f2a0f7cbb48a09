//! Transactions that wait for an earlier nonce, for room in a block, or for their sender's turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::Address;
use alloy_primitives::map::{AddressMap, HashSet};
use kestrel_protocol::{Position, TxHash};

use crate::Tx;

/// The most that all queued transactions weigh. Past it, the sender with the most weight queued
/// loses its highest nonce, so a flood pushes out only itself.
const QUEUED_BYTES: usize = 32 << 20;
/// The least that a queued transaction weighs, which bounds their number at 131,072.
const MIN_WEIGHT_BYTES: usize = 256;

#[derive(Clone, Debug, Default)]
struct SenderQueue {
    by_nonce: BTreeSet<(u64, Position)>,
    /// Each queued nonce whose successor is not queued, so that no query has to walk a long run.
    run_ends: BTreeSet<u64>,
    weight: usize,
}

impl SenderQueue {
    fn has(&self, nonce: u64) -> bool {
        self.by_nonce.range((nonce, Position(0))..).next().is_some_and(|(next, _)| *next == nonce)
    }

    /// Brings `run_ends` up to date after `nonce` has come or gone.
    fn mend_runs(&mut self, nonce: u64) {
        for nonce in nonce.saturating_sub(1)..=nonce {
            if self.has(nonce) && nonce.checked_add(1).is_none_or(|next| !self.has(next)) {
                self.run_ends.insert(nonce);
            } else {
                self.run_ends.remove(&nonce);
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Queue {
    /// In log order, which is also the order of expiry.
    txs: BTreeMap<Position, Arc<Tx>>,
    /// Those that run next, without waiting for a cut. Only a full block leaves any.
    ready: BTreeSet<Position>,
    hashes: HashSet<(Address, TxHash)>,
    senders: AddressMap<SenderQueue>,
    senders_by_weight: BTreeSet<(usize, Address)>,
    weight: usize,
}

impl Queue {
    pub fn insert(&mut self, tx: Arc<Tx>, ready: bool) {
        if ready {
            self.ready.insert(tx.position);
        }
        self.hashes.insert((tx.sender, tx.hash));
        self.edit_sender(tx.sender, |queue| {
            queue.by_nonce.insert((tx.nonce, tx.position));
            queue.mend_runs(tx.nonce);
            queue.weight += weight(&tx);
        });
        self.txs.insert(tx.position, tx);
    }

    /// Returns the transaction, and whether it was ready.
    pub fn remove(&mut self, position: Position) -> (Arc<Tx>, bool) {
        let tx = self.txs.remove(&position).expect("only what is queued is removed");
        self.hashes.remove(&(tx.sender, tx.hash));
        self.edit_sender(tx.sender, |queue| {
            queue.by_nonce.remove(&(tx.nonce, position));
            queue.mend_runs(tx.nonce);
            queue.weight -= weight(&tx);
        });
        (tx, self.ready.remove(&position))
    }

    fn edit_sender(&mut self, sender: Address, edit: impl FnOnce(&mut SenderQueue)) {
        let mut queue = self.senders.remove(&sender).unwrap_or_default();
        self.senders_by_weight.remove(&(queue.weight, sender));
        self.weight -= queue.weight;
        edit(&mut queue);
        self.weight += queue.weight;
        if !queue.by_nonce.is_empty() {
            self.senders_by_weight.insert((queue.weight, sender));
            self.senders.insert(sender, queue);
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Tx>> + DoubleEndedIterator {
        self.txs.values()
    }

    pub fn at(&self, position: Position) -> Option<&Arc<Tx>> {
        self.txs.get(&position)
    }

    pub fn is_ready(&self, position: Position) -> bool {
        self.ready.contains(&position)
    }

    #[inline]
    pub fn has_sender(&self, sender: Address) -> bool {
        self.senders.contains_key(&sender)
    }

    pub fn has(&self, sender: Address, hash: TxHash) -> bool {
        self.has_sender(sender) && self.hashes.contains(&(sender, hash))
    }

    /// One sender's transactions with a nonce from `nonce` up.
    pub fn of_sender(&self, sender: Address, nonce: u64) -> impl Iterator<Item = &Arc<Tx>> {
        let queue = self.senders.get(&sender).into_iter();
        let keys = queue.flat_map(move |queue| queue.by_nonce.range((nonce, Position(0))..));
        keys.map(|(_, position)| &self.txs[position])
    }

    /// Where those of `tx`'s sender lie that have a higher nonce.
    pub fn positions_after(&self, tx: &Tx) -> Vec<Position> {
        self.of_sender(tx.sender, tx.nonce + 1).map(|tx| tx.position).collect()
    }

    /// The first nonce from `nonce` up that `sender` does not have queued.
    pub fn first_gap(&self, sender: Address, nonce: u64) -> u64 {
        let queue = self.senders.get(&sender).filter(|queue| queue.has(nonce));
        let end = queue.and_then(|queue| queue.run_ends.range(nonce..).next());
        end.map_or(nonce, |end| end.saturating_add(1))
    }

    pub fn has_from(&self, sender: Address, nonce: u64) -> bool {
        self.senders.get(&sender).is_some_and(|it| it.run_ends.range(nonce..).next().is_some())
    }

    pub fn first_ready(&self) -> Option<&Arc<Tx>> {
        self.ready.first().map(|position| &self.txs[position])
    }

    pub fn first_from(&self, position: Position) -> Option<&Arc<Tx>> {
        self.txs.range(position..).next().map(|(_, tx)| tx)
    }

    pub fn oldest(&self) -> Option<&Arc<Tx>> {
        self.txs.values().next()
    }

    /// The transaction that has to go, if there are too many.
    pub fn first_excess(&self) -> Option<Position> {
        let (_, heaviest) = self.senders_by_weight.last().filter(|_| self.weight > QUEUED_BYTES)?;
        self.senders[heaviest].by_nonce.last().map(|(_, position)| *position)
    }
}

fn weight(tx: &Tx) -> usize {
    tx.raw.len().max(MIN_WEIGHT_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_gap_is_the_one_that_a_walk_finds() {
        let (mut queue, sender) = (Queue::default(), Address::ZERO);
        // Each of 24 transactions comes and goes, and two have each nonce.
        for draw in (0..2_000_u64).map(|it| alloy_primitives::keccak256(it.to_be_bytes())[0] % 24) {
            let (position, nonce) = (Position(draw.into()), u64::from(draw / 2));
            if queue.at(position).is_some() {
                queue.remove(position);
            } else {
                let (hash, raw) = (TxHash::with_last_byte(draw), Default::default());
                queue.insert(
                    Tx { hash, sender, nonce, position, timestamp_ms: 0, raw, is_too_late: false }
                        .into(),
                    false,
                );
            }
            for from in 0..13 {
                let walked = (from..).find(|nonce| queue.iter().all(|tx| tx.nonce != *nonce));
                assert_eq!(Some(queue.first_gap(sender, from)), walked);
            }
        }
    }
}
