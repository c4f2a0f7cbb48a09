//! The holds in force. `holding` decides them; this file only keeps them.
//!
//! Holds are granted in the order of the log and end in about that order. So they lie in pages, by
//! serial: a commit walks memory forwards, and a whole page is one row to write or delete.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, map::B256Map};
use kestrel_protocol::{Leg, Position};
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::tables::{FIRST_KEY, HOLDS};

const PAGE: u64 = 64;

/// One leg's amount, earmarked in its allocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LegHold {
    /// Holds that end together end in the order of their serials, so that replicas agree.
    pub serial: u64,
    pub leg: Leg,
    /// The highest log position at which the leg executes.
    pub position: Position,
    pub until_ms: u64,
}

type Page = Vec<Option<LegHold>>;

#[derive(Clone, Debug, Default)]
pub(super) struct Holds {
    /// No page is empty.
    pages: BTreeMap<u64, Page>,
    /// For each page, a position that none of its holds is before.
    floors: BTreeMap<u64, Position>,
    /// Serials by leg ID, in order. Rival blocks may hold one ID on different terms.
    by_id: B256Map<SmallVec<[u64; 2]>>,
    unsaved_pages: BTreeSet<u64>,
    /// No hold ends before this, so most commands need not look for lapsed ones.
    first_deadline_ms: u64,
}

impl PartialEq for Holds {
    fn eq(&self, other: &Self) -> bool {
        (&self.pages, &self.by_id) == (&other.pages, &other.by_id)
    }
}

impl Holds {
    pub fn load(tables: &dyn ReadTables) -> Self {
        let mut holds = Self::default();
        for (_, row) in tables.range(HOLDS, FIRST_KEY, None) {
            decode::<Page>(&row).into_iter().flatten().for_each(|hold| holds.put(hold));
        }
        holds.unsaved_pages.clear();
        holds
    }

    pub fn checkpoint(&mut self, tables: &mut dyn Tables) {
        for number in std::mem::take(&mut self.unsaved_pages) {
            match self.pages.get(&number) {
                Some(page) => tables.put(HOLDS, &number.to_be_bytes(), encode(page)),
                None => tables.delete(HOLDS, &number.to_be_bytes()),
            }
        }
    }

    /// How many leg IDs are held.
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, leg: &Leg) -> Option<&LegHold> {
        self.on_id(leg.id).find(|hold| hold.leg == *leg)
    }

    /// The index and value of each of `legs` that is not held. A block's legs were mostly held in
    /// the same order, so each is first looked for just after the last.
    pub fn unheld<'a>(&self, legs: &'a [Leg]) -> impl Iterator<Item = (usize, &'a Leg)> {
        let mut next = None;
        legs.iter().enumerate().filter(move |(_, leg)| {
            let guess = next.and_then(|serial| self.at(serial)).filter(|hold| hold.leg == **leg);
            next = guess.or_else(|| self.get(leg)).map(|hold| hold.serial + 1);
            next.is_none()
        })
    }

    pub fn has_id(&self, id: B256) -> bool {
        self.by_id.contains_key(&id)
    }

    fn at(&self, serial: u64) -> Option<&LegHold> {
        self.pages.get(&(serial / PAGE))?[(serial % PAGE) as usize].as_ref()
    }

    fn on_id(&self, id: B256) -> impl Iterator<Item = &LegHold> {
        let serials = self.by_id.get(&id).into_iter().flatten();
        serials.filter_map(|serial| self.at(*serial))
    }

    /// Adds a hold, or replaces the one with its serial.
    pub fn put(&mut self, hold: LegHold) {
        let (serial, id) = (hold.serial, hold.leg.id);
        self.first_deadline_ms = self.first_deadline_ms.min(hold.until_ms);
        self.unsaved_pages.insert(serial / PAGE);
        let floor = self.floors.entry(serial / PAGE).or_insert(hold.position);
        *floor = hold.position.min(*floor);
        let page = self.pages.entry(serial / PAGE).or_insert_with(|| vec![None; PAGE as usize]);
        if page[(serial % PAGE) as usize].replace(hold).is_none() {
            self.by_id.entry(id).or_default().push(serial);
        }
    }

    pub fn remove(&mut self, serial: u64) -> LegHold {
        let page = self.pages.get_mut(&(serial / PAGE)).expect("the hold is in force");
        let hold = page[(serial % PAGE) as usize].take().expect("the hold is in force");
        // From the back, where the holds that end last are.
        if page.iter().rev().all(Option::is_none) {
            self.pages.remove(&(serial / PAGE));
            self.floors.remove(&(serial / PAGE));
        }
        self.unsaved_pages.insert(serial / PAGE);
        let mut rivals = self.by_id.remove(&hold.leg.id).unwrap_or_default();
        rivals.retain(|rival| *rival != serial);
        if !rivals.is_empty() {
            self.by_id.insert(hold.leg.id, rivals);
        }
        hold
    }

    /// Removes one of the holds on a leg ID.
    pub fn pop(&mut self, id: B256) -> Option<LegHold> {
        let serial = *self.by_id.get(&id)?.first()?;
        Some(self.remove(serial))
    }

    /// Removes every hold that `ends` picks.
    pub fn take(&mut self, ends: impl Fn(&LegHold) -> bool) -> Vec<LegHold> {
        let ended = self.all().filter(|hold| ends(hold)).map(|hold| hold.serial);
        ended.collect::<Vec<_>>().into_iter().map(|serial| self.remove(serial)).collect()
    }

    /// Removes every hold at a position before `end`, without reading those of later blocks.
    pub fn take_before(&mut self, end: Position) -> Vec<LegHold> {
        let pages = self.floors.iter().filter(|(_, floor)| **floor < end);
        let holds = pages.flat_map(|(number, _)| &self.pages[number]).flatten();
        let ended = holds.filter(|hold| hold.position < end).map(|hold| hold.serial);
        ended.collect::<Vec<_>>().into_iter().map(|serial| self.remove(serial)).collect()
    }

    pub fn take_lapsed(&mut self, now_ms: u64) -> Vec<LegHold> {
        if now_ms < self.first_deadline_ms {
            return Vec::new();
        }
        let lapsed = self.take(|hold| hold.until_ms <= now_ms);
        self.first_deadline_ms = self.all().map(|hold| hold.until_ms).min().unwrap_or(u64::MAX);
        lapsed
    }

    fn all(&self) -> impl Iterator<Item = &LegHold> {
        self.pages.values().flatten().flatten()
    }
}
