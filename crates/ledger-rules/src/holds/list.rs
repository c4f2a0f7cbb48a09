//! The hold list past the head. `extend` and `cut_back` decide what is in it; this file keeps it.
//!
//! It changes only at its two ends, so it is stored in pages of consecutive entries, and a
//! checkpoint writes only the pages that changed. It also keeps the head's own entries until they
//! have been filed: see `filing`.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use alloy_primitives::{B256, map::B256Set};
use kestrel_machine::{Bytes, ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Amount, Answer, HoldPoint, Leg, Question, TxHash,
    holds::{HoldEntry, Loss},
    order::{Kept, RunOrder},
};
use serde::{Deserialize, Serialize};

use crate::{
    BankId, Payee,
    book::{Book, Slot},
    tables::{FIRST_KEY, HOLDS},
};

const PAGE: u64 = 128;

/// A leg that is held, with what is needed to settle it and file it without looking anything up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub leg: Leg,
    pub owner: BankId,
    pub payee: Payee,
    /// Its source's, until it settles.
    #[serde(skip)]
    pub slot: Slot,
}

impl PartialEq for Held {
    fn eq(&self, other: &Self) -> bool {
        (&self.leg, self.owner, self.payee) == (&other.leg, other.owner, other.payee)
    }
}

/// An entry, with what only Harrowgate knows of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub entry: HoldEntry,
    /// The list's hash after this entry.
    pub hash: B256,
    /// The legs that it holds. It has none unless its answer is [`Answer::Held`].
    pub legs: Vec<Held>,
    pub builder: Arc<str>,
    /// A page has these after its entries, whose format is frozen.
    #[serde(skip)]
    pub note: Note,
}

/// What is kept of an entry's question, from protocol version 4 on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    #[default]
    None,
    HeldFor(TxHash),
    /// The allocation that the denied leg named, with its owner and its recipient.
    DeniedOn {
        id: B256,
        banks: [BankId; 2],
    },
    /// The order of the block that the entry closes.
    Ran(Arc<RunOrder>),
    /// From version 5 on, in place of `DeniedOn` if the leg's sender may draw on the allocation.
    DeniedToDrawer {
        id: B256,
        banks: [BankId; 2],
    },
    /// In place of `Ran` in a block with a cut-off, with when its oldest transaction was accepted.
    RanSince(Arc<RunOrder>, Option<u64>),
}

impl Listed {
    /// The legs that it holds, each with its transaction if that was noted.
    pub fn traced_legs(&self) -> impl Iterator<Item = (&Held, Option<&TxHash>)> {
        let tx = if let Note::HeldFor(tx) = &self.note { Some(tx) } else { None };
        self.legs.iter().map(move |held| (held, tx))
    }

    pub fn end_ms(&self) -> Option<u64> {
        self.entry.answer.end_ms()
    }

    /// The order that it reports or keeps.
    pub fn order(&self) -> Option<Kept> {
        let own = self.own_order().map(|order| Kept { order: order.clone(), forfeit: None });
        own.or_else(|| self.kept_order())
    }

    /// The order of the block that it closes.
    fn own_order(&self) -> Option<&Arc<RunOrder>> {
        if let Note::Ran(order) | Note::RanSince(order, _) = &self.note {
            Some(order)
        } else {
            None
        }
    }

    /// The order of the blocks that were lost in its place.
    pub fn kept_order(&self) -> Option<Kept> {
        self.entry.answer.kept()
    }
}

/// What is stored about the list besides its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListRoot {
    /// Rises each time that the list is cut back.
    pub epoch: u64,
    /// Where the committed head ends in the list.
    pub head: HoldPoint,
    /// The index of the first entry that is kept. Those from here to the head have settled.
    first: u64,
    /// The ends of lost blocks that have not been opened again, in order.
    pub kept_ends_ms: VecDeque<u64>,
    /// The builder that last extended the list.
    pub lead: Option<Arc<str>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HoldList {
    pub root: ListRoot,
    entries: VecDeque<Listed>,
    /// The IDs in all of them.
    ids: B256Set,
    /// The indexes of those that open or close a block.
    edges: BTreeSet<u64>,
    past_head: Counts,
    unsaved_pages: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Counts {
    legs: isize,
    /// Entries that open a block, and the size of those that hold nothing.
    blocks: isize,
    without_legs: isize,
    size_of_orders: isize,
}

impl Counts {
    fn plus<'a>(mut self, times: isize, entries: impl IntoIterator<Item = &'a Listed>) -> Self {
        for listed in entries {
            self.legs += times * listed.legs.len() as isize;
            self.blocks += times * isize::from(listed.end_ms().is_some());
            let size = listed.own_order().map_or(1, |order| order.size_in_legs() as isize);
            self.without_legs += times * size * isize::from(listed.legs.is_empty());
            self.size_of_orders += times * listed.order().map_or(0, |it| it.order.size() as isize);
        }
        self
    }
}

impl PartialEq for HoldList {
    fn eq(&self, other: &Self) -> bool {
        (&self.root, &self.entries, &self.ids, self.past_head)
            == (&other.root, &other.entries, &other.ids, other.past_head)
    }
}

impl HoldList {
    pub fn load(root: ListRoot, tables: &dyn ReadTables) -> Self {
        let mut list = Self { root, ..Self::default() };
        for (_, page) in tables.range(HOLDS, FIRST_KEY, None) {
            decode_page(&page).into_iter().for_each(|listed| list.keep(listed));
        }
        list.past_head = Counts::default().plus(1, list.range(0..u64::MAX));
        list
    }

    /// The source and the amount of each leg past the head.
    pub fn holds(&self) -> impl Iterator<Item = (B256, Amount)> {
        let held = self.range(0..u64::MAX).flat_map(|listed| &listed.legs);
        held.map(|Held { leg, .. }| (leg.source(), leg.amount))
    }

    /// For a list that has just been loaded.
    pub fn find_slots(&mut self, book: &Book) {
        for held in self.entries.iter_mut().flat_map(|listed| &mut listed.legs) {
            held.slot = book.slot(held.leg.source()).unwrap_or_default();
        }
    }

    pub fn checkpoint(&mut self, tables: &mut dyn Tables) {
        for number in std::mem::take(&mut self.unsaved_pages) {
            let page: Vec<_> = self.kept(number * PAGE..(number + 1) * PAGE).collect();
            match page.is_empty() {
                true => tables.delete(HOLDS, &number.to_be_bytes()),
                false => tables.put(HOLDS, &number.to_be_bytes(), encode_page(&page)),
            }
        }
    }

    /// The whole list, from the start of the chain.
    pub fn tip(&self) -> HoldPoint {
        self.point(self.len()).expect("the list ends at its length")
    }

    /// The list's first `len` entries, if they end at or past the head.
    pub fn point(&self, len: u64) -> Option<HoldPoint> {
        if len.checked_sub(self.root.head.len)? == 0 {
            return Some(self.root.head);
        }
        Some(HoldPoint { len, hash: self.range(len - 1..len).next()?.hash })
    }

    /// Whether the list passes through `point`, after the head.
    pub fn reaches(&self, point: HoldPoint) -> bool {
        point.len > self.root.head.len && self.point(point.len) == Some(point)
    }

    /// Whether a block that ends at `point` may commit.
    pub fn backs(&self, point: HoldPoint) -> bool {
        self.reaches(point) && self.lost_from().is_none_or(|from| point.len <= from)
    }

    /// The first entry that is lost, and stays only until a verifier has reported the order.
    pub fn lost_from(&self) -> Option<u64> {
        self.entries.back()?.entry.answer.lost_from()
    }

    /// Whether a recovery has lost all its blocks, which will not be built again one for one.
    pub fn is_abandoned(&self) -> bool {
        let last = self.entries.back().map(|listed| &listed.entry.answer);
        matches!(last, Some(Answer::Lost(Loss { is_recovery: true, .. })))
    }

    /// The uncommitted entries among those with these indexes.
    pub fn range(&self, indexes: Range<u64>) -> impl DoubleEndedIterator<Item = &Listed> + Clone {
        let head = self.root.head.len;
        self.kept(indexes.start.max(head)..indexes.end.max(head))
    }

    /// The uncommitted entries that open or close a block, with their indexes.
    pub fn edges(&self) -> impl Iterator<Item = (u64, &Listed)> {
        let indexes = self.edges.range(self.root.head.len..);
        indexes.map(|index| (*index, &self.entries[(index - self.root.first) as usize]))
    }

    /// The first entry of the block that opens at `index`. Kept orders may come before its opening.
    pub fn start_of_block(&self, index: u64) -> u64 {
        let before = self.range(0..index).rev();
        index - before.take_while(|listed| listed.kept_order().is_some()).count() as u64
    }

    /// The committed entries that are yet to be filed.
    pub fn unfiled(&self) -> impl Iterator<Item = &Listed> + Clone {
        self.kept(0..self.root.head.len)
    }

    fn kept(
        &self,
        indexes: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = &Listed> + Clone + use<'_> {
        let offset = |index: u64| index.clamp(self.root.first, self.len()) - self.root.first;
        self.entries.range(offset(indexes.start) as usize..offset(indexes.end) as usize)
    }

    /// The index of the first entry that holds a leg which `is_hit` picks.
    pub fn first_holding(&self, is_hit: impl Fn(&Leg) -> bool) -> Option<u64> {
        let offset = self
            .range(0..u64::MAX)
            .position(|listed| listed.legs.iter().any(|it| is_hit(&it.leg)))?;
        Some(self.root.head.len + offset as u64)
    }

    /// Whether a leg with this ID is held, or has settled and is yet to be filed.
    pub fn has_id(&self, id: B256) -> bool {
        self.ids.contains(&id)
    }

    pub fn held_legs(&self) -> usize {
        self.past_head.legs as usize
    }

    pub fn blocks(&self) -> usize {
        if self.is_abandoned() { 0 } else { self.past_head.blocks as usize }
    }

    pub fn size_of_orders(&self) -> usize {
        self.past_head.size_of_orders as usize
    }

    /// One for each held leg, and for each entry that has none. A long order counts for more.
    pub fn size(&self) -> usize {
        self.held_legs() + self.past_head.without_legs as usize
    }

    pub fn push(&mut self, entry: HoldEntry, legs: Vec<Held>, builder: Arc<str>, note: Note) {
        self.unsaved_pages.insert(self.len() / PAGE);
        let hash = self.tip().then(&entry).hash;
        let listed = Listed { entry, hash, legs, builder, note };
        self.past_head = self.past_head.plus(1, [&listed]);
        self.keep(listed);
    }

    /// Moves the head to `point`, which the list [reaches](Self::reaches).
    pub fn commit(&mut self, point: HoldPoint) {
        self.past_head = self.past_head.plus(-1, self.range(0..point.len));
        self.root.head = point;
    }

    /// Removes this many of the [unfiled](Self::unfiled) entries, and returns them.
    pub fn take_unfiled(&mut self, count: usize) -> Vec<Listed> {
        let taken = self.remove(self.root.first..self.root.first + count as u64);
        self.root.first += count as u64;
        taken
    }

    /// Marks entries as lost, and returns the legs that they held.
    pub fn lose(&mut self, loss: Loss) -> Vec<Held> {
        let mut held = Vec::new();
        for Listed { entry, legs, builder, note, .. } in self.truncate(loss.from) {
            held.extend(legs);
            self.push(entry, Vec::new(), builder, note);
        }
        let mark = HoldEntry::new(&Question::Rebuild, Answer::Lost(loss));
        self.push(mark, Vec::new(), Arc::default(), Note::None);
        held
    }

    /// Removes the entries from `index` on, which lies past the head, and returns them.
    pub fn truncate(&mut self, index: u64) -> Vec<Listed> {
        let removed = self.remove(index..self.len());
        self.past_head = self.past_head.plus(-1, &removed);
        removed
    }

    fn len(&self) -> u64 {
        self.root.first + self.entries.len() as u64
    }

    fn keep(&mut self, listed: Listed) {
        self.ids.extend(listed.legs.iter().map(|held| held.leg.id));
        if listed.end_ms().is_some() || listed.entry.answer == Answer::Closed {
            self.edges.insert(self.len());
        }
        self.entries.push_back(listed);
    }

    fn remove(&mut self, indexes: Range<u64>) -> Vec<Listed> {
        self.unsaved_pages.extend(indexes.start / PAGE..indexes.end.div_ceil(PAGE));
        self.edges.retain(|index| !indexes.contains(index));
        let offset = |index: u64| (index - self.root.first) as usize;
        let removed: Vec<_> =
            self.entries.drain(offset(indexes.start)..offset(indexes.end)).collect();
        removed
            .iter()
            .flat_map(|listed| &listed.legs)
            .for_each(|held| _ = self.ids.remove(&held.leg.id));
        removed
    }
}

/// A page with no notes has the bytes that earlier releases wrote.
fn encode_page(page: &[&Listed]) -> Bytes {
    match page.iter().all(|listed| listed.note == Note::None) {
        true => encode(page),
        false => encode(&(page, Vec::from_iter(page.iter().map(|listed| &listed.note)))),
    }
}

fn decode_page(row: &[u8]) -> Vec<Listed> {
    let (mut page, rest): (Vec<Listed>, _) =
        postcard::take_from_bytes(row).expect("a page was stored");
    let notes: Vec<Note> = if rest.is_empty() { Vec::new() } else { decode(rest) };
    page.iter_mut().zip(notes).for_each(|(listed, note)| listed.note = note);
    page
}
