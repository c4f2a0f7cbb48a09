//! The legs that execution has taken as held, and that the copy of the sources has not yet paid.

use std::collections::VecDeque;

use alloy_primitives::B256;
use alloy_primitives::map::{B256Map, Entry};
use kestrel_protocol::{Amount, Leg};

/// The most finalized blocks that are kept for a copy that lags. Older ones are forgotten.
const MAX_BLOCKS: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Draw {
    id: B256,
    source: B256,
    amount: Amount,
}

impl From<&Leg> for Draw {
    fn from(leg: &Leg) -> Self {
        Self { id: leg.id, source: leg.source(), amount: leg.amount }
    }
}

#[derive(Default)]
pub struct Held {
    /// By block number, in order.
    committed: VecDeque<(u64, Vec<Draw>)>,
    /// By index in the hold list, in order.
    uncommitted: VecDeque<(u64, Draw)>,
    totals: Totals,
}

impl Held {
    pub fn amount(&self, source: B256) -> Amount {
        self.totals.amounts.get(&source).copied().unwrap_or(0)
    }

    pub fn has(&self, id: B256) -> bool {
        self.totals.ids.contains_key(&id)
    }

    pub fn push(&mut self, index: u64, legs: &[Leg]) {
        for draw in legs.iter().map(Draw::from) {
            self.totals.add(draw);
            self.uncommitted.push_back((index, draw));
        }
    }

    pub fn rewind(&mut self, index: u64) {
        while let Some((_, draw)) = self.uncommitted.pop_back_if(|(at, _)| *at >= index) {
            self.totals.remove(draw);
        }
    }

    /// Puts a finalized block's legs in place of the entries before `end`. They are the same legs,
    /// unless this builder derived the block from its manifest.
    pub fn commit<'a>(&mut self, number: u64, end: u64, legs: impl Iterator<Item = &'a Leg>) {
        let count = self.uncommitted.partition_point(|(at, _)| *at < end);
        let counted = Vec::from_iter(self.uncommitted.drain(..count).map(|(_, draw)| draw));
        let draws = Vec::from_iter(legs.map(Draw::from));
        if counted != draws {
            counted.into_iter().for_each(|draw| self.totals.remove(draw));
            draws.iter().for_each(|draw| self.totals.add(*draw));
        }
        self.committed.push_back((number, draws));
        self.forget_through(number.saturating_sub(MAX_BLOCKS as u64));
    }

    pub fn forget_through(&mut self, number: u64) {
        while let Some((_, draws)) = self.committed.pop_front_if(|(at, _)| *at <= number) {
            draws.into_iter().for_each(|draw| self.totals.remove(draw));
        }
    }
}

/// Neither map keeps a zero.
#[derive(Default)]
struct Totals {
    amounts: B256Map<Amount>,
    ids: B256Map<Amount>,
}

impl Totals {
    fn add(&mut self, draw: Draw) {
        add(&mut self.amounts, draw.source, draw.amount);
        add(&mut self.ids, draw.id, 1);
    }

    fn remove(&mut self, draw: Draw) {
        subtract(&mut self.amounts, draw.source, draw.amount);
        subtract(&mut self.ids, draw.id, 1);
    }
}

fn add(totals: &mut B256Map<Amount>, key: B256, amount: Amount) {
    if amount > 0 {
        *totals.entry(key).or_default() += amount;
    }
}

fn subtract(totals: &mut B256Map<Amount>, key: B256, amount: Amount) {
    if let Entry::Occupied(mut total) = totals.entry(key) {
        *total.get_mut() -= amount;
        if *total.get() == 0 {
            total.remove();
        }
    }
}
