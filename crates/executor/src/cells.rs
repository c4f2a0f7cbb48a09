//! Cells: each holds one account or slot, which one thread writes while others read it.
//!
//! A thread that only speculates may read a cell while it is being written, and find any mixture of two
//! values. That is harmless, since what it found is compared with the cell when its turn comes. A
//! snapshot needs better, so it names an *edition*, and a cell keeps its last value of each edition.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};

use alloy_primitives::U256;
use kestrel_crypto::prefetch_line;

const CHUNK: usize = 256;
const SHELF: usize = 512;
const SHELVES: usize = 256;

pub(crate) type CellId = u32;
/// An address, whether a slot of it is meant, and that slot.
pub(crate) type Name = [u64; 7];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Value {
    /// An account's balance, or a slot's value.
    pub word: U256,
    pub nonce: u64,
    /// 0 for no code, or one more than the cell whose word is the code's hash.
    pub code: u64,
}

/// What the executing thread touches lies in one cache line, and what a search compares in the other.
#[derive(Default)]
#[repr(C, align(128))]
pub(crate) struct Cell {
    word: [AtomicU64; 4],
    nonce: AtomicU64,
    code: AtomicU64,
    /// The edition of its last write, or 0 if it has had none. The upper half is one more than the
    /// cell that has its value from before that edition, if it had been written by then.
    history: AtomicU64,
    /// Whether it only keeps another cell's older value.
    is_copy: AtomicBool,
    name: [AtomicU64; 7],
}

impl Cell {
    #[inline]
    pub fn value(&self) -> Value {
        let word = U256::from_limbs(self.word.each_ref().map(|limb| limb.load(Relaxed)));
        Value { word, nonce: self.nonce(), code: self.code.load(Relaxed) }
    }

    #[inline]
    pub fn nonce(&self) -> u64 {
        self.nonce.load(Relaxed)
    }

    #[inline]
    pub fn name(&self) -> Name {
        self.name.each_ref().map(|word| word.load(Relaxed))
    }

    pub fn is_written(&self) -> bool {
        self.history.load(Relaxed) != 0 && !self.is_copy.load(Relaxed)
    }

    /// For a cell that no other thread can find yet.
    #[inline]
    pub fn fill(&self, name: &Name, value: &Value) {
        self.name.iter().zip(name).for_each(|(own, word)| own.store(*word, Relaxed));
        self.store(value);
    }

    #[inline]
    fn store(&self, value: &Value) {
        let limbs = self.word.iter().zip(value.word.as_limbs());
        limbs.for_each(|(own, limb)| own.store(*limb, Relaxed));
        self.nonce.store(value.nonce, Relaxed);
        // Whoever finds the number of a cell must find that cell filled.
        self.code.store(value.code, Release);
    }

    #[inline]
    pub fn prefetch_value(&self) {
        prefetch_line(std::ptr::from_ref(&self.word).cast());
    }

    #[inline]
    pub fn prefetch_name(&self) {
        prefetch_line(std::ptr::from_ref(&self.name).cast());
    }
}

const _: () = assert!(std::mem::offset_of!(Cell, name) == 64 && size_of::<Cell>() == 128);

type Chunk = OnceLock<Box<[Cell; CHUNK]>>;

/// Keeps a number that several threads write out of its neighbours' cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Apart(AtomicUsize);

/// A list that any thread can extend, and whose cells never move.
pub(crate) struct Cells {
    shelves: [OnceLock<Box<[Chunk; SHELF]>>; SHELVES],
    len: Apart,
}

impl Default for Cells {
    fn default() -> Self {
        Self { shelves: [const { OnceLock::new() }; SHELVES], len: Apart::default() }
    }
}

fn boxed<T: Default, const N: usize>() -> Box<[T; N]> {
    let items = Box::<[T]>::from_iter(std::iter::repeat_with(T::default).take(N));
    items.try_into().ok().expect("it has that length")
}

impl Cells {
    pub const MOST: usize = CHUNK * SHELF * SHELVES;

    pub fn len(&self) -> usize {
        self.len.0.load(Relaxed)
    }

    /// Adds blank cells, and returns the first.
    pub fn add(&self, count: usize) -> CellId {
        let first = self.len.0.fetch_add(count, Relaxed);
        for chunk in first / CHUNK..(first + count).div_ceil(CHUNK) {
            self.shelves[chunk / SHELF].get_or_init(boxed)[chunk % SHELF].get_or_init(boxed);
        }
        first as CellId
    }

    #[inline]
    pub fn chunk(&self, chunk: usize) -> Option<&[Cell; CHUNK]> {
        self.shelves[chunk / SHELF].get()?[chunk % SHELF].get().map(|cells| &**cells)
    }

    pub fn chunks(&self) -> usize {
        self.len().div_ceil(CHUNK)
    }

    #[inline]
    pub fn get(&self, id: CellId) -> &Cell {
        &self.chunk(id as usize / CHUNK).expect("the cell has been added")[id as usize % CHUNK]
    }

    /// Only one thread may write, and its editions must not fall. They start at 1.
    #[inline]
    pub fn write(&self, cell: &Cell, value: &Value, edition: u32) {
        let history = cell.history.load(Relaxed);
        if history as u32 != edition {
            let older = if history == 0 { 0 } else { self.keep(cell, history) };
            cell.history.store(older << 32 | u64::from(edition), Release);
            // A reader that finds any of the new value then finds the new edition.
            fence(Release);
        }
        cell.store(value);
    }

    fn keep(&self, cell: &Cell, history: u64) -> u64 {
        let copy = self.add(1);
        self.get(copy).is_copy.store(true, Relaxed);
        self.get(copy).store(&cell.value());
        self.get(copy).history.store(history, Relaxed);
        u64::from(copy) + 1
    }

    /// The value at the end of an edition that is over. `None` if the cell was first written later.
    pub fn value_in(&self, mut id: CellId, edition: u32) -> Option<Value> {
        loop {
            let value = self.get(id).value();
            fence(Acquire);
            let history = self.get(id).history.load(Acquire);
            if history as u32 <= edition {
                return Some(value);
            }
            id = ((history >> 32) as CellId).checked_sub(1)?;
        }
    }
}
