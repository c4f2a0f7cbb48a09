//! A layer: the cells that a run of transactions has read or written, and an index of them.
//!
//! Any thread can add a cell, with the value that the state under the layer has. Only the executing
//! thread writes one, and only while the layer is the top one.

use std::hash::{BuildHasher, Hash};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, fence};

use alloy_primitives::map::{B256Map, DefaultHashBuilder};
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use kestrel_crypto::prefetch_line;
use kestrel_rules::AccountView;
use parking_lot::Mutex;

use crate::cells::{Cell, CellId, Cells, Name, Value};

/// The most cells that a layer's index takes. The rest of [`Cells::MOST`] is for old values and code
/// hashes, of which one wave adds far fewer.
pub(crate) const MOST_ROOM: usize = Cells::MOST / 8 / 4 * 3;
const IS_SLOT: u64 = 1 << 32;

/// A contract, and the number of one of its slots.
pub(crate) type Slot = (Address, U256);

/// Names an account or a slot.
pub(crate) trait Key: Copy + Eq + Hash + 'static {
    type Value: Copy + Eq;

    fn name(&self) -> Name;

    /// As a cell of `layer` holds it. `like` is a value of that layer, whose code it may share.
    fn encode(layer: &Layer, value: &Self::Value, like: &Value) -> Value;

    fn decode(layer: &Layer, value: &Value) -> Self::Value;
}

impl Key for Address {
    type Value = AccountView;

    #[inline]
    fn name(&self) -> Name {
        let (&[first, second], rest) = self.as_chunks() else { unreachable!("it has 20 bytes") };
        let third = u32::from_le_bytes(*rest.first_chunk().expect("it has 20 bytes"));
        [u64::from_le_bytes(first), u64::from_le_bytes(second), third.into(), 0, 0, 0, 0]
    }

    #[inline]
    fn encode(layer: &Layer, account: &AccountView, like: &Value) -> Value {
        let code = match account.code_hash {
            KECCAK256_EMPTY => 0,
            hash if hash == layer.code_hash(like) => like.code,
            hash => layer.add_code_hash(hash),
        };
        Value { word: account.balance, nonce: account.nonce, code }
    }

    #[inline]
    fn decode(layer: &Layer, value: &Value) -> AccountView {
        AccountView { nonce: value.nonce, balance: value.word, code_hash: layer.code_hash(value) }
    }
}

impl Key for Slot {
    type Value = U256;

    #[inline]
    fn name(&self) -> Name {
        let ([first, second, third, ..], [a, b, c, d]) = (self.0.name(), self.1.into_limbs());
        [first, second, third | IS_SLOT, a, b, c, d]
    }

    #[inline]
    fn encode(_: &Layer, word: &U256, _: &Value) -> Value {
        Value { word: *word, ..Value::default() }
    }

    #[inline]
    fn decode(_: &Layer, value: &Value) -> U256 {
        value.word
    }
}

/// The address that a cell is named for, and its slot if it has one.
#[inline]
pub(crate) fn key_of(cell: &Cell) -> (Address, Option<U256>) {
    let [first, second, third, slot @ ..] = cell.name();
    let address = [first, second, third].map(u64::to_le_bytes);
    let slot = (third & IS_SLOT != 0).then(|| U256::from_limbs(slot));
    (Address::from_slice(&address.as_flattened()[..20]), slot)
}

/// A key is hashed once. The seed is the process's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hashed<K> {
    hash: u64,
    pub key: K,
}

impl<K: Key> From<K> for Hashed<K> {
    #[inline]
    fn from(key: K) -> Self {
        static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(Default::default);
        Self { hash: HASHER.hash_one(key), key }
    }
}

pub(crate) struct Layer {
    pub cells: Cells,
    /// At most three quarters full, and probed linearly. A place holds 0, or one more than a cell's
    /// number, and in the bits above the index's own length, part of its key's hash.
    index: Box<[AtomicU32]>,
    /// That of the next write.
    edition: AtomicU32,
    /// New code by its hash, and whether it stands. A thread that speculates may still ask for code
    /// that has been taken back.
    pub code: Mutex<B256Map<(Bytes, bool)>>,
}

impl Layer {
    pub fn with_room(cells: usize) -> Self {
        let places = (cells.clamp(3, MOST_ROOM) * 4).div_ceil(3).next_power_of_two();
        let index = std::iter::repeat_with(AtomicU32::default).take(places).collect();
        Self { cells: Cells::default(), index, edition: 1.into(), code: Mutex::default() }
    }

    fn room(&self) -> usize {
        self.index.len() / 4 * 3
    }

    /// For how many more cells the index has room.
    pub fn free(&self) -> usize {
        self.room().saturating_sub(self.cells.len())
    }

    /// The first cell that may be `key`'s and passes `is_it`. Or else the free place for that key,
    /// and the part of its hash to put there.
    #[inline]
    fn probe<K>(
        &self,
        key: &Hashed<K>,
        is_it: impl Fn(&Cell) -> bool,
    ) -> Result<CellId, (usize, u32)> {
        let mask = (self.index.len() - 1) as u32;
        let (mut place, tag) = (key.hash as u32 & mask, (key.hash >> 32) as u32 & !mask);
        loop {
            match self.index[place as usize].load(Acquire) {
                0 => return Err((place as usize, tag)),
                held if held & !mask == tag && is_it(self.cells.get((held & mask) - 1)) => {
                    return Ok((held & mask) - 1);
                }
                _ => place = (place + 1) & mask,
            }
        }
    }

    #[inline]
    pub fn find<K: Key>(&self, key: &Hashed<K>) -> Option<CellId> {
        self.probe(key, |cell| cell.name() == key.key.name()).ok()
    }

    #[inline]
    pub fn get<K: Key>(&self, key: &Hashed<K>) -> Option<K::Value> {
        self.find(key).map(|id| K::decode(self, &self.cells.get(id).value()))
    }

    #[inline]
    pub fn prefetch_place<K>(&self, key: &Hashed<K>) {
        let place = &self.index[key.hash as usize & (self.index.len() - 1)];
        prefetch_line(std::ptr::from_ref(place).cast());
    }

    #[inline]
    pub fn prefetch_cell<K>(&self, key: &Hashed<K>) {
        if let Ok(id) = self.probe(key, |_| true) {
            self.cells.get(id).prefetch_name();
            self.cells.get(id).prefetch_value();
        }
    }

    /// The cell of each key, which is new unless another thread has just added it. Each value must be
    /// the one under this layer. `None` if the index has no room.
    pub fn add<'a, K: Key>(
        &self,
        entries: impl ExactSizeIterator<Item = (&'a Hashed<K>, K::Value)> + Clone,
    ) -> Option<impl Iterator<Item = CellId>> {
        (entries.len() <= self.free()).then_some(())?;
        let first = self.cells.add(entries.len());
        (first as usize + entries.len() <= self.room()).then_some(())?;
        // All are filled first, since publishing one waits for every earlier write.
        for (id, (key, value)) in (first..).zip(entries.clone()) {
            self.cells.get(id).fill(&key.key.name(), &K::encode(self, &value, &Value::default()));
        }
        Some((first..).zip(entries).map(|(id, (key, _))| self.publish(id, key)))
    }

    #[inline]
    fn publish<K: Key>(&self, id: CellId, key: &Hashed<K>) -> CellId {
        loop {
            let (place, tag) = match self.probe(key, |cell| cell.name() == key.key.name()) {
                Ok(earlier) => return earlier,
                Err(free) => free,
            };
            if self.index[place].compare_exchange(0, tag | (id + 1), Release, Relaxed).is_ok() {
                return id;
            }
        }
    }

    /// The cell of `key`. If it has none, `found` must be its value. `None` if the index has no room.
    pub fn cell_of<K: Key>(&self, key: &Hashed<K>, found: K::Value) -> Option<CellId> {
        self.find(key).or_else(|| self.add([(key, found)].into_iter())?.next())
    }

    #[inline]
    pub fn code_hash(&self, value: &Value) -> B256 {
        let Some(id) = value.code.checked_sub(1) else { return KECCAK256_EMPTY };
        fence(Acquire);
        self.cells.get(id as CellId).value().word.into()
    }

    #[cold]
    fn add_code_hash(&self, hash: B256) -> u64 {
        let id = self.cells.add(1);
        self.cells.get(id).fill(&Name::default(), &Value { word: hash.into(), ..Value::default() });
        u64::from(id) + 1
    }

    /// Returns the old value.
    #[inline]
    pub fn write(&self, id: CellId, value: &Value) -> Value {
        let cell = self.cells.get(id);
        let old = cell.value();
        self.cells.write(cell, value, self.edition.load(Relaxed));
        old
    }

    /// Ends the present edition, and returns it. Only the thread that writes may call this.
    pub fn end_edition(&self) -> u32 {
        self.edition.fetch_add(1, Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;

    use super::*;

    fn key(number: u64, hashes: u64) -> Hashed<Slot> {
        let hash = (number % hashes).wrapping_mul(u64::MAX / 11);
        Hashed { hash, key: (Address::ZERO, U256::from(number)) }
    }

    #[test]
    fn rival_threads_agree_on_one_cell_for_each_key_however_many_hashes_collide() {
        for hashes in [1, 7, 1 << 20] {
            let layer = Layer::with_room(4 * 400);
            let cells = || {
                let cell = |number| layer.cell_of(&key(number, hashes), U256::from(number + 5));
                Vec::from_iter((0..400).map(|number| cell(number).unwrap()))
            };
            let found =
                std::thread::scope(|it| [(); 4].map(|()| it.spawn(cells)).map(|it| it.join()));
            assert!(found.iter().all(|it| *it.as_ref().unwrap() == cells()));
            let expected = |number| (number < 400).then(|| U256::from(number + 5));
            assert!((0..500).all(|number| layer.get(&key(number, hashes)) == expected(number)));
        }
    }

    #[test]
    fn a_full_index_takes_no_more_and_keeps_what_it_has() {
        let layer = Layer::with_room(6);
        let added = (0..).take_while(|it| layer.cell_of(&key(*it, 3), U256::ONE).is_some());
        assert_eq!(added.count(), 6);
        assert!((0..9).all(|number| layer.find(&key(number, 3)).is_some() == (number < 6)));
    }

    #[test]
    fn an_edition_keeps_its_values_while_another_thread_writes() {
        let layer = &Layer::with_room(6);
        let [busy, late] = [0, 1].map(|it| layer.cell_of(&key(it, 9), U256::ZERO).unwrap());
        let value = |count| Value { word: U256::from_limbs([count; 4]), nonce: count, code: 0 };
        let (ended, editions) = sync_channel(64);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for count in 1..=300_000 {
                    layer.write(busy, &value(count));
                    (count == 150_000).then(|| layer.write(late, &value(7)));
                    (count % 100 == 0).then(|| ended.send((layer.end_edition(), count)));
                }
            });
            for (edition, count) in editions {
                assert_eq!(layer.cells.value_in(busy, edition), Some(value(count)));
                let late = layer.cells.value_in(late, edition).unwrap_or_default();
                assert_eq!(late, value(if count < 150_000 { 0 } else { 7 }));
            }
        });
    }
}
