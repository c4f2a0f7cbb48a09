//! The IDs of the legs that have settled, as fingerprints.

use std::collections::HashSet;

use kestrel_protocol::judge::{GetSettledIds, SettledIds};

use crate::builder::retry::Retry;

const RETRY_MS: u64 = 100;

/// Where a builder keeps the fingerprints. It may lose any of them, at the cost of a wrong prediction.
pub trait Fingerprints: Send {
    fn contains(&self, fingerprint: u64) -> bool;

    /// The first block that it may lack, once it knows. Until then it is given nothing.
    fn next_block(&self) -> Option<u64>;

    /// Adds fingerprints, after which it has every block before `next_block`. It may decline, and
    /// then [`Fingerprints::next_block`] stays as it was.
    fn insert(&mut self, fingerprints: Vec<u64>, next_block: u64);
}

/// A set in memory, with the first block that it may lack.
impl Fingerprints for (HashSet<u64>, u64) {
    fn contains(&self, fingerprint: u64) -> bool {
        self.0.contains(&fingerprint)
    }

    fn next_block(&self) -> Option<u64> {
        Some(self.1)
    }

    fn insert(&mut self, fingerprints: Vec<u64>, next_block: u64) {
        self.0.extend(fingerprints);
        self.1 = next_block;
    }
}

pub struct Settled {
    store: Box<dyn Fingerprints>,
    fetch: Retry,
}

impl Settled {
    pub fn new(store: Box<dyn Fingerprints>) -> Self {
        Self { store, fetch: Retry::default() }
    }

    pub fn contains(&self, fingerprint: u64) -> bool {
        self.store.contains(fingerprint)
    }

    pub fn add_block(&mut self, number: u64, fingerprints: Vec<u64>) {
        let Some(next) = self.next_block() else { return };
        self.store.insert(fingerprints, if number == next { next + 1 } else { next });
    }

    /// The call to make, if a block up to `head` is missing.
    pub fn fetch(&mut self, now_ms: u64, head: u64) -> Option<GetSettledIds> {
        let from = self.next_block()?;
        (from <= head && self.fetch.start(now_ms)).then_some(GetSettledIds { from })
    }

    pub fn on_answer(&mut self, now_ms: u64, answer: Option<SettledIds>) {
        let Some(before) = self.next_block() else { return };
        if let Some(SettledIds { fingerprints, next }) = answer {
            self.store.insert(fingerprints, next.max(before));
        }
        if self.next_block() > Some(before) {
            self.fetch.succeed();
        } else {
            self.fetch.fail(now_ms, RETRY_MS);
        }
    }

    /// Block 0 has no legs.
    fn next_block(&self) -> Option<u64> {
        Some(self.store.next_block()?.max(1))
    }
}
