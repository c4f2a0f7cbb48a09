//! Where allocations are kept: open ones in memory, ended ones in `closed`.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{
    B256,
    map::{B256Map, Entry, FbBuildHasher},
};
use indexmap::IndexMap;
use kestrel_raft::{Bytes, ReadTables, Tables, decode, encode};

use super::{
    Allocation, BankId, Party, State, closed,
    sources::Changes,
    tables::{ENDED, FIRST_KEY, OPEN},
};

/// One map of a million allocations would stall every edit while it grew.
pub const SHARDS: usize = 256;

/// The places of an allocation's `created` update among its owner's and its recipient's. A deposit
/// has none, and nor has an allocation of release 0.1.0 until its listings have moved.
type Places = [u64; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
struct Open {
    allocation: Allocation,
    places: Places,
}

impl Open {
    fn from_row(row: &[u8]) -> Self {
        let (allocation, rest) = postcard::take_from_bytes(row).expect("an allocation was stored");
        Self { allocation, places: if rest.is_empty() { Places::default() } else { decode(rest) } }
    }

    /// Without places it is a row of format 1.
    fn row(&self) -> Bytes {
        match self.places == Places::default() {
            true => encode(&self.allocation),
            false => encode(&(self.allocation, self.places)),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Book {
    open: Vec<B256Map<Open>>,
    /// How many of them each bank owns, if it owns any.
    owned: BTreeMap<BankId, u32>,
    /// Open allocations that nothing is closing yet, by when they expire.
    expiries: BTreeSet<(u64, B256)>,
    /// Allocations that are closing, by when their holds are broken.
    deadlines: BTreeSet<(u64, B256)>,
    pub changes: Changes,
    /// Allocations, open or ended, that are newer than their rows.
    unsaved: IndexMap<B256, Open, FbBuildHasher<32>>,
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
            let Open { allocation, places } = Open::from_row(&row);
            book.keep(B256::from_slice(&id), allocation, places);
        }
        book
    }

    pub fn save(&mut self, most: usize, is_version_1: bool, tables: &mut dyn Tables) {
        for (id, open) in std::iter::from_fn(|| self.unsaved.pop()).take(most) {
            if !open.allocation.ended {
                tables.put(OPEN, id.as_slice(), open.row());
                continue;
            }
            tables.delete(OPEN, id.as_slice());
            match is_version_1 {
                true => tables.put(ENDED, id.as_slice(), encode(&open.allocation)),
                false => closed::put(id, &open.allocation, tables),
            }
        }
    }

    pub fn unsaved(&self) -> usize {
        self.unsaved.len()
    }

    pub fn open(&self, id: B256) -> Option<&Allocation> {
        self.open[shard(id)].get(&id).map(|open| &open.allocation)
    }

    /// An allocation that is open, or has only just ended.
    pub fn latest(&self, id: B256) -> Option<Allocation> {
        self.open(id).or_else(|| Some(&self.unsaved.get(&id)?.allocation)).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&B256, &Allocation)> {
        (0..SHARDS).flat_map(|index| self.shard(index))
    }

    pub fn shard(&self, index: usize) -> impl Iterator<Item = (&B256, &Allocation)> {
        self.open[index].iter().map(|(id, open)| (id, &open.allocation))
    }

    pub fn listing(
        &self,
        bank: BankId,
        shard: usize,
    ) -> impl Iterator<Item = (u64, B256, Allocation)> {
        self.open[shard].iter().filter_map(move |(id, Open { allocation, places })| {
            let side =
                [allocation.owner, allocation.recipient()?].iter().position(|it| *it == bank)?;
            Some((places[side], *id, *allocation))
        })
    }

    /// Notes the place of an allocation's `created` update among those of the party with this index.
    pub fn list(&mut self, id: B256, party: usize, place: u64) {
        let Some(open) = self.open[shard(id)].get_mut(&id) else { return };
        let sides = [Some(open.allocation.owner), open.allocation.recipient()];
        for (bank, listed) in sides.into_iter().zip(&mut open.places) {
            if bank.is_some_and(|bank| Party::Bank(bank).index() == party) {
                *listed = place;
            }
        }
        self.unsaved.insert(id, *open);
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
        let (old, places) = self.keep(id, allocation, Places::default());
        if old.as_ref().map(Allocation::source) != new.as_ref().map(Allocation::source) {
            self.changes.record(Some(id));
        }
        self.unsaved.insert(id, Open { allocation, places });
    }

    /// Returns the open allocation that this one replaces, and its places, or else `places`.
    fn keep(
        &mut self,
        id: B256,
        allocation: Allocation,
        places: Places,
    ) -> (Option<Allocation>, Places) {
        let new = (!allocation.ended).then_some(allocation);
        let (old, places) = match (self.open[shard(id)].entry(id), new) {
            (Entry::Occupied(mut old), Some(new)) => {
                (Some(std::mem::replace(&mut old.get_mut().allocation, new)), old.get().places)
            }
            (Entry::Occupied(old), None) => (Some(old.remove().allocation), places),
            (Entry::Vacant(room), Some(_)) => {
                (None, room.insert(Open { allocation, places }).places)
            }
            (Entry::Vacant(_), None) => (None, places),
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
        (old, places)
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
