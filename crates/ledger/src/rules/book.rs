//! Where allocations are kept: open ones in memory, ended ones on disk.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{
    B256,
    map::{B256Map, FbBuildHasher},
};
use indexmap::IndexMap;
use kestrel_raft::{ReadTables, Tables, decode, encode};

use super::{
    Allocation, BankId, State,
    sources::Changes,
    tables::{ENDED, FIRST_KEY, OPEN},
};

/// One map of a million allocations would stall every edit while it grew.
pub(super) const SHARDS: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Book {
    open: Vec<B256Map<Allocation>>,
    /// How many of them each bank owns, if it owns any.
    owned: BTreeMap<BankId, u32>,
    /// Open allocations that nothing is closing yet, by when they expire.
    expiries: BTreeSet<(u64, B256)>,
    /// Allocations that are closing, by when their holds are broken.
    deadlines: BTreeSet<(u64, B256)>,
    pub changes: Changes,
    /// Allocations, open or ended, that are newer than their rows.
    unsaved: IndexMap<B256, Allocation, FbBuildHasher<32>>,
}

impl Book {
    pub fn load(tables: &dyn ReadTables) -> Self {
        let mut book = Self {
            open: vec![B256Map::default(); SHARDS],
            owned: BTreeMap::new(),
            expiries: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            changes: Changes::default(),
            unsaved: IndexMap::default(),
        };
        for (id, row) in tables.range(OPEN, FIRST_KEY, None) {
            book.keep(B256::from_slice(&id), Some(decode(&row)));
        }
        book
    }

    pub fn save(&mut self, most: usize, tables: &mut dyn Tables) {
        for (id, allocation) in std::iter::from_fn(|| self.unsaved.pop()).take(most) {
            if allocation.ended {
                tables.delete(OPEN, id.as_slice());
            }
            let table = if allocation.ended { ENDED } else { OPEN };
            tables.put(table, id.as_slice(), encode(&allocation));
        }
    }

    pub fn open(&self, id: B256) -> Option<&Allocation> {
        self.open[shard(id)].get(&id)
    }

    pub fn find(&self, id: B256, tables: &dyn ReadTables) -> Option<Allocation> {
        let stored = || tables.get(ENDED, id.as_slice()).map(|row| decode(&row));
        self.open(id).or_else(|| self.unsaved.get(&id)).copied().or_else(stored)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&B256, &Allocation)> {
        self.open.iter().flatten()
    }

    pub fn shard(&self, index: usize) -> impl Iterator<Item = (&B256, &Allocation)> {
        self.open[index].iter()
    }

    pub fn len(&self) -> usize {
        self.open.iter().map(B256Map::len).sum()
    }

    pub fn owned_by(&self, bank: BankId) -> u32 {
        self.owned.get(&bank).copied().unwrap_or(0)
    }

    /// The allocation that has been due to expire for longest.
    pub fn first_overdue(&self, now_ms: u64) -> Option<B256> {
        self.expiries.first().filter(|(at_ms, _)| *at_ms <= now_ms).map(|(_, id)| *id)
    }

    /// Whether an edit has waited for as long as it may.
    pub fn has_lapsed(&self, now_ms: u64) -> bool {
        self.deadlines.first().is_some_and(|(at_ms, _)| *at_ms <= now_ms)
    }

    pub fn store(&mut self, id: B256, allocation: Allocation) {
        let new = (!allocation.ended).then_some(allocation);
        let old = self.keep(id, new);
        if old.as_ref().map(Allocation::source) != new.as_ref().map(Allocation::source) {
            self.changes.record(Some(id));
        }
        self.unsaved.insert(id, allocation);
    }

    /// Returns the open allocation that `new` replaces.
    fn keep(&mut self, id: B256, new: Option<Allocation>) -> Option<Allocation> {
        let shard = &mut self.open[shard(id)];
        let old = match new {
            Some(allocation) => shard.insert(id, allocation),
            None => shard.remove(&id),
        };
        match (old, new) {
            (None, Some(new)) => *self.owned.entry(new.owner).or_default() += 1,
            (Some(old), None) => match self.owned_by(old.owner) - 1 {
                0 => drop(self.owned.remove(&old.owner)),
                left => drop(self.owned.insert(old.owner, left)),
            },
            _ => {}
        }
        let expiry = |a: Option<Allocation>| a.filter(|a| a.closure.is_none())?.expires_at_ms;
        reschedule(&mut self.expiries, id, expiry(old), expiry(new));
        let deadline =
            |a: Option<Allocation>| Some(a.filter(|a| a.state() == State::Closing)?.closes_by_ms);
        reschedule(&mut self.deadlines, id, deadline(old), deadline(new));
        old
    }
}

fn reschedule(times: &mut BTreeSet<(u64, B256)>, id: B256, old: Option<u64>, new: Option<u64>) {
    if old != new {
        old.map(|at_ms| times.remove(&(at_ms, id)));
        new.map(|at_ms| times.insert((at_ms, id)));
    }
}

fn shard(id: B256) -> usize {
    usize::from(id[0]) % SHARDS
}
