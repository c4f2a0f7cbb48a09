//! What keeps a refused transaction from running when a copy of it comes later.
//!
//! A refusal leaves a tombstone until its nonce is spent. None ever expires, since its sender may
//! have paid by another transaction. So there can be many, and nothing here costs more for that
//! than a logarithm: copies share their maps, and the digest is kept up to date with each edit.
//!
//! A stall can expire a payment of every sender, and each block in flight then has its own copy of the
//! nodes that it changed. So the tree of senders holds only pointers. `journal/a-cheaper-expiry.md` has
//! the figures.

mod own;

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use imbl::{OrdMap, OrdSet, ordmap::DiffItem};
use kestrel_protocol::TxHash;
use serde::{Deserialize, Serialize};

use self::own::{Entry, Own};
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

#[derive(Clone, Debug, Default)]
struct Sender {
    own: Own,
    /// The XOR of four bytes of each of their hashes. It is no part of any rule.
    fingerprint: u32,
    floor: Option<PriceFloor>,
    standing: Standing,
}

/// Two are equal only if they share their memory, which lets a diff pass over them.
#[derive(Clone, Debug, Default)]
struct Shared(Arc<Sender>);

impl PartialEq for Shared {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// An address, in the same order. Numbers compare much faster than bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct SenderKey([u32; 5]);

impl From<Address> for SenderKey {
    fn from(address: Address) -> Self {
        Self(std::array::from_fn(|at| u32::from_be_bytes(address.as_chunks().0[at])))
    }
}

impl From<SenderKey> for Address {
    fn from(key: SenderKey) -> Self {
        Self::from_slice(key.0.map(u32::to_be_bytes).as_flattened())
    }
}

fn whole(sender: Address, ((nonce, hash), price): Entry) -> Tombstone {
    Tombstone { sender, nonce, hash, price }
}

/// The tombstones that a sender with this nonce keeps, whatever others do.
fn own_few(next_nonce: u64) -> u64 {
    EARNED.saturating_mul(next_nonce).saturating_add(FREE)
}

impl Sender {
    fn toggle(&mut self, hash: TxHash) {
        self.fingerprint ^= u32::from_be_bytes(hash.as_chunks().0[0]);
    }

    /// How many of its tombstones take room that all senders share.
    fn shared(&self) -> usize {
        (self.own.len() as u64).saturating_sub(own_few(self.standing.nonce)) as usize
    }

    fn is_empty(&self) -> bool {
        self.own.len() == 0 && self.floor.is_none() && self.standing == Standing::default()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Tombstones {
    /// Only those that have a tombstone, a floor or a standing.
    senders: OrdMap<SenderKey, Shared>,
    len: usize,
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
        self.edit_sender(sender, |sender| {
            sender.own.insert(((nonce, hash), price));
            sender.toggle(hash);
        });
        self.len += 1;
        self.sum.fold(&("tombstone", tombstone), u16::wrapping_add);
    }

    pub fn remove(&mut self, tombstone: Tombstone) {
        let Tombstone { sender, nonce, hash, .. } = tombstone;
        self.edit_sender(sender, |sender| {
            sender.own.remove((nonce, hash));
            sender.toggle(hash);
        });
        self.len -= 1;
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
        let sender = Arc::make_mut(&mut self.senders.entry(address.into()).or_default().0);
        let (was_listed, was_shared) = (!sender.is_empty(), sender.shared());
        edit(sender);
        let (is_listed, shared) = (!sender.is_empty(), sender.shared());
        if shared != was_shared {
            self.shared = self.shared + shared - was_shared;
            self.by_shared.remove(&(was_shared, address));
            self.by_shared.extend((shared > 0).then_some((shared, address)));
        }
        if !is_listed {
            self.senders.remove(&SenderKey::from(address));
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
        self.senders.get(&SenderKey::from(address)).map(|it| &*it.0)
    }

    #[inline]
    pub fn has_any(&self, sender: Address) -> bool {
        self.sender(sender).is_some()
    }

    pub fn has(&self, sender: Address, nonce: u64, hash: TxHash) -> bool {
        self.sender(sender).is_some_and(|it| it.own.price_of((nonce, hash)).is_some())
    }

    pub fn has_nonce(&self, sender: Address, nonce: u64) -> bool {
        self.first_from(sender, nonce).is_some_and(|found| found.nonce == nonce)
    }

    fn first_from(&self, sender: Address, nonce: u64) -> Option<Tombstone> {
        Some(whole(sender, self.sender(sender)?.own.first_from((nonce, B256::ZERO))?))
    }

    /// How many the sender has at this nonce. Nobody pays for the count, so it stops at 16.
    pub fn count_at(&self, sender: Address, nonce: u64) -> usize {
        self.sender(sender).map_or(0, |it| it.own.count_at(nonce, 16))
    }

    /// Changes with each of the sender's tombstones, and with its floor. A count would stop at the cap.
    pub fn fingerprint(&self, sender: Address) -> u32 {
        let of_floor = |it: PriceFloor| (it.price as u32).wrapping_add(it.nonce as u32);
        self.sender(sender).map_or(0, |it| it.fingerprint ^ it.floor.map_or(0, of_floor))
    }

    pub fn has_exactly(&self, &Tombstone { sender, nonce, hash, price }: &Tombstone) -> bool {
        self.sender(sender).is_some_and(|it| it.own.price_of((nonce, hash)) == Some(price))
    }

    /// The edits that turn `base` into this: the tombstones that go, those that come, and then floors and
    /// standings, each in order of address. What the two share in memory is skipped.
    pub fn edits_from(&self, base: &Self) -> Vec<Edit> {
        let (mut removed, mut added, mut marked) = (Vec::new(), Vec::new(), Vec::new());
        let none = Sender::default();
        for item in base.senders.diff(&self.senders) {
            let (key, old, new) = match item {
                DiffItem::Remove(key, old) => (key, &*old.0, &none),
                DiffItem::Add(key, new) => (key, &none, &*new.0),
                DiffItem::Update { old, new } => (old.0, &*old.1.0, &*new.1.0),
            };
            let at = Address::from(*key);
            let only =
                |a: &Sender, b: &Sender| a.own.without(&b.own).into_iter().map(|it| whole(at, it));
            removed.extend(only(old, new).map(Edit::RemoveTombstone));
            added.extend(only(new, old).map(Edit::AddTombstone));
            marked.extend(mark_edits(at, old, new));
        }
        removed.into_iter().chain(added).chain(marked).collect()
    }

    pub fn floor(&self, sender: Address) -> Option<PriceFloor> {
        self.sender(sender)?.floor
    }

    pub fn standing(&self, sender: Address) -> Standing {
        self.sender(sender).map(|it| it.standing).unwrap_or_default()
    }

    pub fn count(&self, sender: Address) -> u32 {
        self.sender(sender).map_or(0, |it| it.own.len() as u32)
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
        self.first_from(sender, 0).filter(|first| first.nonce < next_nonce)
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
        Some(whole(sender, self.sender(sender)?.own.cheapest()?))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The edits that build it: floors and standings, and then tombstones, each in order of address.
    pub fn edits(&self) -> impl Iterator<Item = Edit> {
        let senders = || self.senders.iter().map(|(key, it)| (Address::from(*key), &*it.0));
        let marks = senders().flat_map(|(at, it)| mark_edits(at, &Sender::default(), it));
        let all = senders().flat_map(|(at, it)| it.own.iter().map(move |entry| whole(at, entry)));
        marks.chain(all.map(Edit::AddTombstone))
    }

    pub fn digest(&self) -> B256 {
        blake3::hash(self.sum.0.map(u16::to_le_bytes).as_flattened()).as_bytes().into()
    }
}

/// The edits that turn one sender's floor and standing from `old` into `new`.
fn mark_edits(at: Address, old: &Sender, new: &Sender) -> impl Iterator<Item = Edit> + use<> {
    let floor = (new.floor != old.floor).then_some(Edit::PriceFloor(at, new.floor));
    floor
        .into_iter()
        .chain((new.standing != old.standing).then_some(Edit::Standing(at, new.standing)))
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

    /// Three senders, of which the first outgrows its list, gain and lose tombstones at random.
    #[test]
    fn every_answer_and_every_diff_is_that_of_a_plain_list() {
        let key = |it: &Tombstone| (it.sender, it.nonce, it.hash);
        let (mut all, mut list) = (Tombstones::default(), Vec::<Tombstone>::new());
        let mut base = all.clone();
        for draw in (0..3_000_u64).map(|it| alloy_primitives::keccak256(it.to_be_bytes())) {
            let sender = Address::repeat_byte([0x80, 0x80, 1, 0xff][usize::from(draw[0] % 4)]);
            let nonce = u64::from(draw[1] % if sender[0] == 0x80 { 60 } else { 2 });
            let hash = TxHash::with_last_byte(draw[2] % 2);
            let tombstone = Tombstone { sender, nonce, hash, price: (draw[3] % 5).into() };
            match list.binary_search_by_key(&key(&tombstone), key) {
                Ok(at) => all.remove(list.remove(at)),
                Err(at) => (all.insert(tombstone), list.insert(at, tombstone)).0,
            }
            let own = || list.iter().copied().filter(|it| it.sender == sender);
            let at_nonce = own().filter(|it| it.nonce == nonce).count();
            assert_eq!((all.len(), all.count(sender) as usize), (list.len(), own().count()));
            assert_eq!(all.has(sender, nonce, hash), list.contains(&tombstone));
            assert_eq!(
                (all.count_at(sender, nonce), all.has_nonce(sender, nonce)),
                (at_nonce, at_nonce > 0)
            );
            assert_eq!(all.cheapest(sender), own().min_by_key(|it| it.price));
            assert_eq!(all.first_spent(sender, nonce), own().find(|it| it.nonce < nonce));
            if draw[4] % 16 == 0 {
                for edit in all.edits_from(&base) {
                    match edit {
                        Edit::AddTombstone(it) => base.insert(it),
                        Edit::RemoveTombstone(it) => base.remove(it),
                        other => panic!("{other:?}"),
                    }
                }
                let listed = |edit| if let Edit::AddTombstone(it) = edit { Some(it) } else { None };
                assert_eq!(Vec::from_iter(base.edits().filter_map(listed)), list);
                assert_eq!(base.digest(), all.digest());
                base = all.clone();
            }
        }
    }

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
