//! The hold list past the head. `extend` and `cut_back` decide what is in it; this file keeps it.
//!
//! It changes only at its two ends, so it is stored in pages of consecutive entries, and a
//! checkpoint writes only the pages that changed.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use alloy_primitives::{B256, map::B256Set};
use kestrel_protocol::{Answer, HoldPoint, Leg, holds::HoldEntry};
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::tables::{FIRST_KEY, HOLDS};

const PAGE: u64 = 128;

/// An entry, with what only Harrowgate knows of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listed {
    pub entry: HoldEntry,
    /// The list's hash after this entry.
    hash: B256,
    /// The legs that it holds. It has none unless its answer is [`Answer::Held`].
    pub legs: Vec<Leg>,
    pub builder: Arc<str>,
}

impl Listed {
    pub fn end_ms(&self) -> Option<u64> {
        match self.entry.answer {
            Answer::End { end_ms, .. } => Some(end_ms),
            Answer::Held | Answer::Denied(_) => None,
        }
    }
}

/// What is stored about the list besides its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ListRoot {
    /// Rises each time that the list is cut back.
    pub epoch: u64,
    /// Where the committed head ends in the list.
    pub head: HoldPoint,
    /// The ends of lost blocks that have not been opened again, in order.
    pub kept_ends_ms: VecDeque<u64>,
    /// The builder that last extended the list.
    pub lead: Option<Arc<str>>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct HoldList {
    pub root: ListRoot,
    entries: VecDeque<Listed>,
    held_ids: B256Set,
    /// How many of the entries open a block.
    blocks: usize,
    /// How many of them hold nothing.
    without_legs: usize,
    unsaved_pages: BTreeSet<u64>,
}

impl PartialEq for HoldList {
    fn eq(&self, other: &Self) -> bool {
        (&self.root, &self.entries, &self.held_ids, self.blocks, self.without_legs)
            == (&other.root, &other.entries, &other.held_ids, other.blocks, other.without_legs)
    }
}

impl HoldList {
    pub fn load(root: ListRoot, tables: &dyn ReadTables) -> Self {
        let mut list = Self { root, ..Self::default() };
        for (_, page) in tables.range(HOLDS, FIRST_KEY, None) {
            decode::<Vec<Listed>>(&page).into_iter().for_each(|listed| list.keep(listed));
        }
        list
    }

    pub fn checkpoint(&mut self, tables: &mut dyn Tables) {
        for number in std::mem::take(&mut self.unsaved_pages) {
            let page: Vec<_> = self.range(number * PAGE..(number + 1) * PAGE).collect();
            match page.is_empty() {
                true => tables.delete(HOLDS, &number.to_be_bytes()),
                false => tables.put(HOLDS, &number.to_be_bytes(), encode(&page)),
            }
        }
    }

    /// The whole list, from the start of the chain.
    pub fn tip(&self) -> HoldPoint {
        self.point(self.len()).expect("the list ends at its length")
    }

    /// The list's first `len` entries, if they end at or past the head.
    pub fn point(&self, len: u64) -> Option<HoldPoint> {
        let past_head = usize::try_from(len.checked_sub(self.root.head.len)?).ok()?;
        let Some(last) = past_head.checked_sub(1) else { return Some(self.root.head) };
        Some(HoldPoint { len, hash: self.entries.get(last)?.hash })
    }

    /// Whether the list passes through `point`, after the head.
    pub fn reaches(&self, point: HoldPoint) -> bool {
        point.len > self.root.head.len && self.point(point.len) == Some(point)
    }

    /// The uncommitted entries among those with these indexes.
    pub fn range(&self, indexes: Range<u64>) -> impl Iterator<Item = &Listed> + Clone {
        let offset = |index: u64| index.clamp(self.root.head.len, self.len()) - self.root.head.len;
        self.entries.range(offset(indexes.start) as usize..offset(indexes.end) as usize)
    }

    /// The index of the first entry that holds a leg which `is_hit` picks.
    pub fn first_holding(&self, is_hit: impl Fn(&Leg) -> bool) -> Option<u64> {
        let offset = self.entries.iter().position(|listed| listed.legs.iter().any(&is_hit))?;
        Some(self.root.head.len + offset as u64)
    }

    pub fn holds_id(&self, id: B256) -> bool {
        self.held_ids.contains(&id)
    }

    pub fn held_legs(&self) -> usize {
        self.held_ids.len()
    }

    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// One for each held leg, and for each entry that has none.
    pub fn size(&self) -> usize {
        self.held_legs() + self.without_legs
    }

    pub fn push(&mut self, entry: HoldEntry, legs: Vec<Leg>, builder: Arc<str>) {
        self.unsaved_pages.insert(self.len() / PAGE);
        let hash = self.tip().then(&entry).hash;
        self.keep(Listed { entry, hash, legs, builder });
    }

    /// Moves the head to `point`, which the list [reaches](Self::reaches).
    pub fn commit(&mut self, point: HoldPoint) {
        self.remove(self.root.head.len..point.len);
        self.root.head = point;
    }

    /// Removes the entries from `index` on, and returns them.
    pub fn truncate(&mut self, index: u64) -> Vec<Listed> {
        self.remove(index..self.len())
    }

    fn len(&self) -> u64 {
        self.root.head.len + self.entries.len() as u64
    }

    fn keep(&mut self, listed: Listed) {
        self.held_ids.extend(listed.legs.iter().map(|leg| leg.id));
        self.blocks += usize::from(listed.end_ms().is_some());
        self.without_legs += usize::from(listed.legs.is_empty());
        self.entries.push_back(listed);
    }

    fn remove(&mut self, indexes: Range<u64>) -> Vec<Listed> {
        self.unsaved_pages.extend(indexes.start / PAGE..indexes.end.div_ceil(PAGE));
        let offset = |index: u64| (index - self.root.head.len) as usize;
        let removed: Vec<_> =
            self.entries.drain(offset(indexes.start)..offset(indexes.end)).collect();
        for listed in &removed {
            listed.legs.iter().for_each(|leg| _ = self.held_ids.remove(&leg.id));
            self.blocks -= usize::from(listed.end_ms().is_some());
            self.without_legs -= usize::from(listed.legs.is_empty());
        }
        removed
    }
}
