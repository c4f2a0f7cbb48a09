//! Where allocations are kept: open ones in memory, ended ones in `closed`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
};

use alloy_primitives::{B256, map::B256Map};
use kestrel_machine::{Bytes, ReadTables, Tables, decode, encode};
use kestrel_protocol::Amount;
use slab::Slab;

use super::{
    Allocation, BankId, Party, State, closed,
    sources::Changes,
    tables::{FIRST_KEY, OPEN},
};

/// One map of a million allocations would stall every edit while it grew.
pub const SHARDS: usize = 256;

/// The places of an allocation's `created` update among its owner's and its recipient's. A deposit
/// has none, and nor has an allocation of release 0.1.0 until its listings have moved.
type Places = [u64; 2];

/// An allocation, after the place of its `created` update among one bank's and its ID.
pub type Listed = (u64, B256, Allocation);

/// Where an allocation lies in this process for as long as it is open. Finding one by its ID waits
/// for memory three times in a row, and a commit has no time for that.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Slot {
    shard: u32,
    index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Open {
    id: B256,
    allocation: Allocation,
    places: Places,
}

impl Open {
    fn listed(&self, bank: BankId) -> Option<Listed> {
        let sides = [self.allocation.owner, self.allocation.recipient()?];
        Some((self.places[sides.iter().position(|it| *it == bank)?], self.id, self.allocation))
    }

    fn from_row(id: &[u8], row: &[u8]) -> Self {
        let (allocation, rest) = postcard::take_from_bytes(row).expect("an allocation was stored");
        let places = if rest.is_empty() { Places::default() } else { decode(rest) };
        Self { id: B256::from_slice(id), allocation, places }
    }

    /// It leaves out the holds, which the hold list has. So a hold writes no row.
    fn row(&self) -> Bytes {
        encode(&(Allocation { held: 0, holds: 0, ..self.allocation }, self.places))
    }
}

#[derive(Clone, Debug, Default)]
struct Shard {
    indexes: B256Map<u32>,
    open: Slab<Open>,
}

impl Shard {
    fn get(&self, id: B256) -> Option<&Open> {
        Some(&self.open[*self.indexes.get(&id)? as usize])
    }
}

impl PartialEq for Shard {
    fn eq(&self, other: &Self) -> bool {
        self.open.len() == other.open.len()
            && self.open.iter().all(|(_, open)| other.get(open.id) == Some(open))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Book {
    shards: Vec<Shard>,
    /// How many of them each bank owns, if it owns any.
    owned: BTreeMap<BankId, u32>,
    /// Open allocations that nothing is closing yet, by when they expire.
    expiries: BTreeSet<(u64, B256)>,
    /// Allocations that are closing, by when their holds are broken.
    deadlines: BTreeSet<(u64, B256)>,
    pub changes: Changes,
    /// The rows that are yet to be written, oldest first, and those of them that have ended.
    unsaved: VecDeque<Open>,
    unsaved_ended: B256Map<Allocation>,
}

impl Book {
    pub fn empty() -> Self {
        Self {
            shards: vec![Shard::default(); SHARDS],
            owned: BTreeMap::new(),
            expiries: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            changes: Changes::default(),
            unsaved: VecDeque::new(),
            unsaved_ended: B256Map::default(),
        }
    }

    /// `holds` are the hold list's, each with its source and its amount.
    pub fn load(holds: impl Iterator<Item = (B256, Amount)>, tables: &dyn ReadTables) -> Self {
        let mut book = Self::empty();
        let mut held = B256Map::<(Amount, u32)>::default();
        for (source, amount) in holds {
            let (sum, count) = held.entry(source).or_default();
            (*sum, *count) = (*sum + amount, *count + 1);
        }
        for (id, row) in tables.range(OPEN, FIRST_KEY, None) {
            let mut open = Open::from_row(&id, &row);
            if let Some(held) = held.get(&open.id) {
                (open.allocation.held, open.allocation.holds) = *held;
            }
            book.keep(&mut open);
        }
        book
    }

    pub fn save(&mut self, most: usize, tables: &mut dyn Tables) {
        for open in self.unsaved.drain(..most.min(self.unsaved.len())) {
            let Open { id, allocation, .. } = open;
            if !allocation.ended {
                tables.put(OPEN, id.as_slice(), open.row());
                continue;
            }
            self.unsaved_ended.remove(&id);
            tables.delete(OPEN, id.as_slice());
            closed::put(id, &allocation, tables);
        }
    }

    /// Hands over all that [`Book::save`] would write, oldest first.
    pub fn take_unsaved(&mut self) -> impl Iterator<Item = (B256, Allocation)> {
        self.unsaved_ended.clear();
        self.unsaved.drain(..).map(|open| (open.id, open.allocation))
    }

    pub fn unsaved(&self) -> usize {
        self.unsaved.len()
    }

    pub fn open(&self, id: B256) -> Option<&Allocation> {
        self.shards[shard(id)].get(id).map(|open| &open.allocation)
    }

    /// An allocation that is open, or has only just ended.
    pub fn latest(&self, id: B256) -> Option<Allocation> {
        self.open(id).or_else(|| self.unsaved_ended.get(&id)).copied()
    }

    pub fn slot(&self, id: B256) -> Option<Slot> {
        let index = *self.shards[shard(id)].indexes.get(&id)?;
        Some(Slot { shard: shard(id) as u32, index })
    }

    pub fn at(&self, slot: Slot) -> &Allocation {
        &self.shards[slot.shard as usize].open[slot.index as usize].allocation
    }

    fn at_mut(&mut self, slot: Slot) -> &mut Open {
        &mut self.shards[slot.shard as usize].open[slot.index as usize]
    }

    /// Brings these allocations into the cache. In loops this tight, the waits for memory overlap.
    pub fn read_ahead(&self, ids: impl Iterator<Item = B256>) {
        let slots = Vec::from_iter(ids.filter_map(|id| self.slot(id)));
        std::hint::black_box(slots.into_iter().fold(0, |sum, slot| sum ^ self.touch(slot)));
    }

    /// Reads all of an allocation's memory, and returns nothing of use.
    pub fn touch(&self, slot: Slot) -> u64 {
        let Open { id, allocation, places } =
            &self.shards[slot.shard as usize].open[slot.index as usize];
        let Allocation { opening_amount, amount, reducing, closes_by_ms, ended, .. } = *allocation;
        (opening_amount ^ amount ^ reducing) as u64
            ^ closes_by_ms
            ^ places[0]
            ^ u64::from(id[0])
            ^ u64::from(ended)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&B256, &Allocation)> {
        (0..SHARDS).flat_map(|index| self.shard(index))
    }

    pub fn shard(&self, index: usize) -> impl Iterator<Item = (&B256, &Allocation)> {
        self.shards[index].open.iter().map(|(_, open)| (&open.id, &open.allocation))
    }

    pub fn listing(&self, bank: BankId, shard: usize) -> impl Iterator<Item = Listed> {
        self.shards[shard].open.iter().filter_map(move |(_, open)| open.listed(bank))
    }

    pub fn listed(&self, bank: BankId, id: B256) -> Option<Listed> {
        self.shards[shard(id)].get(id)?.listed(bank)
    }

    /// Notes the place of an allocation's `created` update among those of the party with this index.
    pub fn list(&mut self, id: B256, party: usize, place: u64) {
        let Some(open) = self.slot(id).map(|slot| self.at_mut(slot)) else { return };
        let sides = [Some(open.allocation.owner), open.allocation.recipient()];
        for (bank, listed) in sides.into_iter().zip(&mut open.places) {
            if bank.is_some_and(|bank| Party::Bank(bank).index() == party) {
                *listed = place;
            }
        }
        let open = *open;
        self.unsaved.pop_back_if(|last| last.id == id);
        self.unsaved.push_back(open);
    }

    pub fn len(&self) -> usize {
        self.owned.values().map(|count| *count as usize).sum()
    }

    pub fn owned_by(&self, bank: BankId) -> u32 {
        self.owned.get(&bank).copied().unwrap_or(0)
    }

    /// The allocation that has been due to expire for longest.
    pub fn first_overdue(&self, now_ms: u64) -> Option<B256> {
        self.expiries.first().filter(|(at_ms, _)| *at_ms <= now_ms).map(|(_, id)| *id)
    }

    /// The first such allocation after `after`, each with its time.
    pub fn next_overdue(&self, after: (u64, B256), now_ms: u64) -> Option<(u64, B256)> {
        let mut later = self.expiries.range((Bound::Excluded(after), Bound::Unbounded));
        later.next().filter(|(at_ms, _)| *at_ms <= now_ms).copied()
    }

    /// Whether an edit has waited for as long as it may.
    pub fn has_lapsed(&self, now_ms: u64) -> bool {
        self.first_deadline_ms().is_some_and(|at_ms| at_ms <= now_ms)
    }

    pub fn first_deadline_ms(&self) -> Option<u64> {
        self.deadlines.first().map(|(at_ms, _)| *at_ms)
    }

    /// A hold changes neither the state of its source, nor its row, nor what builders copy.
    pub fn hold(&mut self, slot: Slot, amount: Amount) {
        let allocation = &mut self.at_mut(slot).allocation;
        (allocation.held, allocation.holds) = (allocation.held + amount, allocation.holds + 1);
    }

    /// As [`Book::store`], for an allocation that stays live and keeps its terms.
    pub fn store_live(&mut self, slot: Slot, allocation: Allocation) {
        let open = self.at_mut(slot);
        let (old, open) = (std::mem::replace(&mut open.allocation, allocation), *open);
        if old.amount != allocation.amount {
            self.changes.record(Some(open.id));
        }
        self.unsaved.push_back(open);
    }

    pub fn store(&mut self, id: B256, allocation: Allocation) {
        let mut open = Open { id, allocation, places: Places::default() };
        let (old, new) = (self.keep(&mut open), (!allocation.ended).then_some(allocation));
        if old.as_ref().map(Allocation::source) != new.as_ref().map(Allocation::source) {
            self.changes.record(Some(id));
        }
        if allocation.ended {
            self.unsaved_ended.insert(id, allocation);
        }
        self.unsaved.push_back(open);
    }

    /// Returns the open allocation that this one replaces, whose places it takes.
    fn keep(&mut self, open: &mut Open) -> Option<Allocation> {
        let (id, new) = (open.id, (!open.allocation.ended).then_some(open.allocation));
        let shard = &mut self.shards[shard(id)];
        let old = match (shard.indexes.get(&id).map(|index| *index as usize), new) {
            (Some(index), Some(_)) => {
                open.places = shard.open[index].places;
                Some(std::mem::replace(&mut shard.open[index], *open).allocation)
            }
            (Some(index), None) => {
                shard.indexes.remove(&id).map(|_| shard.open.remove(index).allocation)
            }
            (None, Some(_)) => shard.indexes.insert(id, shard.open.insert(*open) as u32).and(None),
            (None, None) => None,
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
