//! What keeps a refused transaction from running when a copy of it comes later.
//!
//! A refusal leaves a tombstone until its nonce is spent. None ever expires, since its sender may
//! have paid by another transaction. So there can be many, and nothing here costs more for that
//! than a logarithm: copies share their maps, and the digest is kept up to date with each edit.

use std::collections::BTreeSet;
use std::sync::Arc;

use alloy_primitives::{Address, B256, map::FbBuildHasher};
use imbl::{GenericHashMap, OrdMap, OrdSet, ordmap::DiffItem, shared_ptr::DefaultSharedPtr};
use kestrel_protocol::TxHash;
use serde::{Deserialize, Serialize};

use super::Edit;
use crate::meter::Work;

/// All senders together may keep as many tombstones, beyond their own few, as this many may have open.
const CROWDED_SENDERS: usize = 4;
/// What a sender may then keep for nothing, and for each transaction that it has paid for.
const FREE: u64 = 8;
const EARNED: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub sender: Address,
    pub nonce: u64,
    pub hash: TxHash,
    /// Its `gasPrice` or `maxPriorityFeePerGas`.
    pub price: u128,
}

/// Stands for the tombstones that one sender has past its cap. It refuses each of that sender's
/// transactions whose nonce and price are both at most these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriceFloor {
    pub nonce: u64,
    /// A `gasPrice` or `maxPriorityFeePerGas`.
    pub price: u128,
}

impl PriceFloor {
    pub fn covers(&self, nonce: u64, price: u128) -> bool {
        nonce <= self.nonce && price <= self.price
    }
}

/// What version 3 knows of a sender whose refusals have cost something. Most have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The deferred work that it has had since its nonce last rose.
    pub unpaid: Work,
    /// Its nonce, when it last had more tombstones than the one before allowed.
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Sender {
    count: u32,
    floor: Option<PriceFloor>,
    standing: Standing,
}

/// The tombstones that a sender with this nonce keeps, whatever others do.
fn own_few(next_nonce: u64) -> u64 {
    EARNED.saturating_mul(next_nonce).saturating_add(FREE)
}

impl Sender {
    /// How many of its tombstones take room that all senders share.
    fn shared(&self) -> usize {
        u64::from(self.count).saturating_sub(own_few(self.standing.nonce)) as usize
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Tombstones {
    by_nonce: OrdMap<(Address, u64, TxHash), u128>,
    by_price: OrdSet<(Address, u128, u64, TxHash)>,
    /// Only those that have a tombstone, a floor or a standing.
    senders: GenericHashMap<Address, Sender, FbBuildHasher<20>, DefaultSharedPtr>,
    /// How many of `senders` fall in each cell, or nothing before the first. Every transaction asks
    /// about its sender, and this spares nearly all of them the map. A full cell stays full.
    cells: Arc<Vec<u8>>,
    /// The senders that take shared room, by how much, and its total.
    by_shared: OrdSet<(usize, Address)>,
    shared: usize,
    sum: LatticeHash,
}

const CELLS: usize = 1 << 17;

fn cell(sender: Address) -> usize {
    u32::from_le_bytes(sender.as_chunks().0[4]) as usize % CELLS
}

impl Tombstones {
    pub fn insert(&mut self, tombstone: Tombstone) {
        let Tombstone { sender, nonce, hash, price } = tombstone;
        self.by_nonce.insert((sender, nonce, hash), price);
        self.by_price.insert((sender, price, nonce, hash));
        self.edit_sender(sender, |sender| sender.count += 1);
        self.sum.fold(&("tombstone", tombstone), u16::wrapping_add);
    }

    pub fn remove(&mut self, tombstone: Tombstone) {
        let Tombstone { sender, nonce, hash, price } = tombstone;
        self.by_nonce.remove(&(sender, nonce, hash)).expect("only what is there is removed");
        self.by_price.remove(&(sender, price, nonce, hash));
        self.edit_sender(sender, |sender| sender.count -= 1);
        self.sum.fold(&("tombstone", tombstone), u16::wrapping_sub);
    }

    /// Returns the floor that it replaces.
    pub fn set_floor(&mut self, sender: Address, new: Option<PriceFloor>) -> Option<PriceFloor> {
        let old = self.floor(sender);
        self.edit_sender(sender, |sender| sender.floor = new);
        if let Some(old) = old {
            self.sum.fold(&("floor", sender, old), u16::wrapping_sub);
        }
        if let Some(new) = new {
            self.sum.fold(&("floor", sender, new), u16::wrapping_add);
        }
        old
    }

    /// Returns the standing that it replaces.
    pub fn set_standing(&mut self, sender: Address, new: Standing) -> Standing {
        let old = self.standing(sender);
        self.edit_sender(sender, |sender| sender.standing = new);
        if old != Standing::default() {
            self.sum.fold(&("standing", sender, old), u16::wrapping_sub);
        }
        if new != Standing::default() {
            self.sum.fold(&("standing", sender, new), u16::wrapping_add);
        }
        old
    }

    fn edit_sender(&mut self, address: Address, edit: impl FnOnce(&mut Sender)) {
        let sender = self.senders.entry(address).or_default();
        let (was_listed, was_shared) = (*sender != Sender::default(), sender.shared());
        edit(sender);
        let (is_listed, shared) = (*sender != Sender::default(), sender.shared());
        if shared != was_shared {
            self.shared = self.shared + shared - was_shared;
            self.by_shared.remove(&(was_shared, address));
            self.by_shared.extend((shared > 0).then_some((shared, address)));
        }
        if !is_listed {
            self.senders.remove(&address);
        }
        if is_listed != was_listed {
            let cells = Arc::make_mut(&mut self.cells);
            cells.resize(CELLS, 0);
            let count = &mut cells[cell(address)];
            if *count < u8::MAX {
                *count = if is_listed { *count + 1 } else { *count - 1 };
            }
        }
    }

    /// Asks the processor for what [`Self::has_any`] reads first.
    #[inline]
    pub fn prefetch(&self, sender: Address) {
        self.cells.get(cell(sender)).into_iter().for_each(kestrel_crypto::prefetch);
    }

    #[inline]
    fn sender(&self, address: Address) -> Option<&Sender> {
        self.cells.get(cell(address)).filter(|count| **count > 0)?;
        self.senders.get(&address)
    }

    #[inline]
    pub fn has_any(&self, sender: Address) -> bool {
        self.sender(sender).is_some()
    }

    pub fn has(&self, sender: Address, nonce: u64, hash: TxHash) -> bool {
        self.has_any(sender) && self.by_nonce.contains_key(&(sender, nonce, hash))
    }

    pub fn has_nonce(&self, sender: Address, nonce: u64) -> bool {
        let next = self.by_nonce.get_next(&(sender, nonce, B256::ZERO));
        next.is_some_and(|(found, _)| (found.0, found.1) == (sender, nonce))
    }

    /// How many the sender has at this nonce. Nobody pays for the count, so it stops at 16.
    pub fn count_at(&self, sender: Address, nonce: u64) -> usize {
        let hashes = (sender, nonce, B256::ZERO)..=(sender, nonce, B256::repeat_byte(u8::MAX));
        if self.has_any(sender) { self.by_nonce.range(hashes).take(16).count() } else { 0 }
    }

    pub fn has_exactly(&self, Tombstone { sender, nonce, hash, price }: &Tombstone) -> bool {
        self.by_nonce.get(&(*sender, *nonce, *hash)) == Some(price)
    }

    /// Those that only `base` has, and those that only this has. What they share in memory is skipped.
    pub fn diff(&self, base: &Self) -> (Vec<Tombstone>, Vec<Tombstone>) {
        let whole =
            |&(sender, nonce, hash): &_, &price: &_| Tombstone { sender, nonce, hash, price };
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        for item in base.by_nonce.diff(&self.by_nonce) {
            match item {
                DiffItem::Remove(key, price) => removed.push(whole(key, price)),
                DiffItem::Add(key, price) => added.push(whole(key, price)),
                DiffItem::Update { old, new } => {
                    removed.push(whole(old.0, old.1));
                    added.push(whole(new.0, new.1));
                }
            }
        }
        (removed, added)
    }

    pub fn floor(&self, sender: Address) -> Option<PriceFloor> {
        self.sender(sender)?.floor
    }

    pub fn standing(&self, sender: Address) -> Standing {
        self.sender(sender).map(|it| it.standing).unwrap_or_default()
    }

    pub fn count(&self, sender: Address) -> u32 {
        self.sender(sender).map_or(0, |it| it.count)
    }

    pub fn takes_shared_room(&self, sender: Address) -> bool {
        self.sender(sender).is_some_and(|it| it.shared() > 0)
    }

    /// The sender that takes most of the shared room, if that is overfull.
    pub fn greediest(&self, sender_open: u32) -> Option<Address> {
        let is_overfull = self.shared > CROWDED_SENDERS * sender_open as usize;
        self.by_shared.get_max().filter(|_| is_overfull).map(|(_, sender)| *sender)
    }

    /// The one of `sender`'s with the lowest nonce, if that is below `next_nonce`.
    pub fn first_spent(&self, sender: Address, next_nonce: u64) -> Option<Tombstone> {
        let (&(found, nonce, hash), &price) = self.by_nonce.get_next(&(sender, 0, B256::ZERO))?;
        (found == sender && nonce < next_nonce).then_some(Tombstone { sender, nonce, hash, price })
    }

    /// The most that a sender with this nonce may keep before version 3.
    pub fn cap_in_v2(&self, sender_open: u32, next_nonce: u64) -> u32 {
        if self.len() <= CROWDED_SENDERS * sender_open as usize {
            return sender_open;
        }
        own_few(next_nonce).min(sender_open.into()) as u32
    }

    /// The one of `sender`'s with the lowest price.
    pub fn cheapest(&self, sender: Address) -> Option<Tombstone> {
        let &(found, price, nonce, hash) = self.by_price.get_next(&(sender, 0, 0, B256::ZERO))?;
        (found == sender).then_some(Tombstone { sender, nonce, hash, price })
    }

    pub fn len(&self) -> usize {
        self.by_nonce.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Tombstone> {
        let all = self.by_nonce.iter();
        all.map(|(&(sender, nonce, hash), &price)| Tombstone { sender, nonce, hash, price })
    }

    /// The edits that turn the floors and standings of `base` into these, in order of address.
    pub fn sender_edits(&self, base: &Self) -> Vec<Edit> {
        let is_marked = |(_, it): &(&Address, &Sender)| {
            it.floor.is_some() || it.standing != Standing::default()
        };
        let marked = self.senders.iter().chain(&base.senders).filter(is_marked);
        let edits = BTreeSet::from_iter(marked.map(|(at, _)| *at)).into_iter().flat_map(|at| {
            let (floor, standing) = (self.floor(at), self.standing(at));
            [
                (floor != base.floor(at)).then_some(Edit::PriceFloor(at, floor)),
                (standing != base.standing(at)).then_some(Edit::Standing(at, standing)),
            ]
        });
        edits.flatten().collect()
    }

    pub fn digest(&self) -> B256 {
        blake3::hash(self.sum.0.map(u16::to_le_bytes).as_flattened()).as_bytes().into()
    }
}

/// LtHash16: the hash of a set is the sum of its members' hashes, each taken as 1,024 numbers of
/// 16 bits. With XOR in its place, Gaussian elimination would find two sets with one hash.
#[derive(Clone)]
struct LatticeHash([u16; LatticeHash::NUMBERS]);

impl LatticeHash {
    const NUMBERS: usize = 1024;

    fn fold(&mut self, member: &impl Serialize, operation: impl Fn(u16, u16) -> u16) {
        let (mut encoded, mut hash) = ([0; 128], [[0; 2]; Self::NUMBERS]);
        let encoded = postcard::to_slice(member, &mut encoded).expect("a member is small");
        blake3::Hasher::new().update(encoded).finalize_xof().fill(hash.as_flattened_mut());
        for (sum, number) in self.0.iter_mut().zip(hash) {
            *sum = operation(*sum, u16::from_le_bytes(number));
        }
    }
}

impl Default for LatticeHash {
    fn default() -> Self {
        Self([0; Self::NUMBERS])
    }
}

impl std::fmt::Debug for LatticeHash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("LatticeHash").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_that_overfill_one_cell_are_all_found_until_they_go() {
        let tombstone = |index: u16| {
            let sender = Address::right_padding_from(&index.to_be_bytes());
            Tombstone { sender, nonce: 0, hash: TxHash::ZERO, price: 1 }
        };
        let mut all = Tombstones::default();
        (0..300).for_each(|index| all.insert(tombstone(index)));
        for gone in 0..300 {
            all.remove(tombstone(gone));
            assert!((0..300).all(|index| all.has_any(tombstone(index).sender) == (index > gone)));
        }
    }
}
