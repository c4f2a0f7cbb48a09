//! One sender's tombstones.
//!
//! Most senders have one, so a few are a plain list. A list of thousands would make each edit and each
//! block's copy slow, so those are two persistent trees.

use imbl::{OrdMap, OrdSet, ordmap::DiffItem};
use kestrel_protocol::TxHash;

/// The most that a list holds.
const FEW: usize = 32;

/// A tombstone's nonce and hash.
pub(super) type Key = (u64, TxHash);
/// The same with its price.
pub(super) type Entry = (Key, u128);

#[derive(Clone, Debug)]
pub(super) enum Own {
    /// In the order of their keys.
    Few(Vec<Entry>),
    Many {
        by_nonce: OrdMap<Key, u128>,
        by_price: OrdSet<(u128, Key)>,
    },
}

impl Default for Own {
    fn default() -> Self {
        Self::Few(Vec::new())
    }
}

impl Own {
    /// It must not have that key yet.
    pub fn insert(&mut self, (key, price): Entry) {
        match self {
            Self::Few(all) if all.len() < FEW => {
                all.reserve_exact(1);
                all.insert(all.partition_point(|it| it.0 < key), (key, price));
            }
            Self::Few(all) => {
                let all = all.iter().copied().chain([(key, price)]);
                let by_price = all.clone().map(|(key, price)| (price, key)).collect();
                *self = Self::Many { by_nonce: all.collect(), by_price };
            }
            Self::Many { by_nonce, by_price } => {
                by_nonce.insert(key, price);
                by_price.insert((price, key));
            }
        }
    }

    pub fn remove(&mut self, key: Key) {
        const ABSENT: &str = "only what is there is removed";
        match self {
            Self::Few(all) => _ = all.remove(all.iter().position(|it| it.0 == key).expect(ABSENT)),
            Self::Many { by_nonce, by_price } => {
                by_price.remove(&(by_nonce.remove(&key).expect(ABSENT), key));
            }
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Few(all) => all.len(),
            Self::Many { by_nonce, .. } => by_nonce.len(),
        }
    }

    /// The one with the lowest key that is not below `key`.
    pub fn first_from(&self, key: Key) -> Option<Entry> {
        match self {
            Self::Few(all) => all.get(all.partition_point(|it| it.0 < key)).copied(),
            Self::Many { by_nonce, .. } => {
                by_nonce.get_next(&key).map(|(key, price)| (*key, *price))
            }
        }
    }

    pub fn price_of(&self, key: Key) -> Option<u128> {
        self.first_from(key).filter(|found| found.0 == key).map(|found| found.1)
    }

    pub fn count_at(&self, nonce: u64, most: usize) -> usize {
        let keys = (nonce, TxHash::ZERO)..=(nonce, TxHash::repeat_byte(u8::MAX));
        match self {
            Self::Few(all) => all.iter().filter(|it| it.0.0 == nonce).take(most).count(),
            Self::Many { by_nonce, .. } => by_nonce.range(keys).take(most).count(),
        }
    }

    /// Of those with the lowest price, the one with the lowest key.
    pub fn cheapest(&self) -> Option<Entry> {
        match self {
            Self::Few(all) => all.iter().copied().min_by_key(|(_, price)| *price),
            Self::Many { by_price, .. } => by_price.get_min().map(|&(price, key)| (key, price)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Entry> {
        let (few, many) = match self {
            Self::Few(all) => (&all[..], None),
            Self::Many { by_nonce, .. } => (&[][..], Some(by_nonce)),
        };
        few.iter().copied().chain(many.into_iter().flatten().map(|(key, price)| (*key, *price)))
    }

    /// Those that `other` lacks, in order. What the two share in memory is skipped.
    pub fn without(&self, other: &Self) -> Vec<Entry> {
        let (Self::Many { by_nonce: own, .. }, Self::Many { by_nonce: theirs, .. }) = (self, other)
        else {
            return self
                .iter()
                .filter(|(key, price)| other.price_of(*key) != Some(*price))
                .collect();
        };
        let added = theirs.diff(own).filter_map(|item| match item {
            DiffItem::Add(key, price) | DiffItem::Update { new: (key, price), .. } => {
                Some((*key, *price))
            }
            DiffItem::Remove(..) => None,
        });
        added.collect()
    }
}
