//! An immutable Merkle B-tree of sorted records, all of one width.
//!
//! A record starts with the 16 bytes by which it is sorted. A leaf is a run of records. An inner
//! page has a record for each child: the child's last key, and its [`Page`]. So one path from the
//! root proves that a key is there, or that it is not.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    HistoryError,
    error::Result,
    storage::{Object, Page, Reach, Storage},
};

pub(crate) const KEY_BYTES: usize = 16;
const INNER_BYTES: usize = KEY_BYTES + Page::BYTES;
/// At this size, the pages above the last two levels of a year's index fit in the cache.
const PAGE_BYTES: usize = if cfg!(test) { 400 } else { 16 << 10 };
pub(crate) const PACK_BYTES: usize = if cfg!(test) { 20_000 } else { 16 << 20 };
/// The leaves that a scan reads at once.
const SCANNED_PAGES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Root {
    pub page: Page,
    /// 0 if it is a leaf.
    height: u8,
}

impl Root {
    pub fn is_leaf(&self) -> bool {
        self.height == 0
    }
}

pub(crate) fn key_of(record: &[u8]) -> u128 {
    u128::from_be_bytes(*record.first_chunk().expect("a record starts with its key"))
}

/// Gathers pages into objects, and stores each as it fills.
pub(crate) struct Packs<'a> {
    store: &'a dyn Fn(Page, Bytes) -> Result<()>,
    open: Vec<u8>,
    stored: Vec<Page>,
}

impl<'a> Packs<'a> {
    pub fn new(store: &'a dyn Fn(Page, Bytes) -> Result<()>) -> Self {
        Self { store, open: Vec::new(), stored: Vec::new() }
    }

    fn add(&mut self, bytes: &[u8]) -> Result<Page> {
        if self.open.len() + bytes.len() > PACK_BYTES {
            self.seal()?;
        }
        Ok(Page::append(self.stored.len() as u32, &mut self.open, bytes))
    }

    fn seal(&mut self) -> Result<()> {
        let whole = Page::whole(self.stored.len() as u32, &self.open);
        self.stored.push(whole);
        (self.store)(whole, std::mem::take(&mut self.open).into())
    }

    /// Returns each object as one page.
    pub fn finish(mut self) -> Result<Vec<Page>> {
        self.seal().map(|()| self.stored)
    }
}

/// Writes a tree in one pass, holding one page of each height.
pub(crate) struct Builder<'a, 'b> {
    packs: &'a mut Packs<'b>,
    width: usize,
    open: Vec<Vec<u8>>,
}

impl<'a, 'b> Builder<'a, 'b> {
    pub fn new(packs: &'a mut Packs<'b>, width: usize) -> Self {
        Self { packs, width, open: vec![Vec::new()] }
    }

    /// Records come in order.
    #[inline]
    pub fn push(&mut self, record: &[u8]) -> Result<()> {
        if self.open[0].len() + record.len() > PAGE_BYTES {
            self.flush(0)?;
        }
        self.open[0].extend_from_slice(record);
        Ok(())
    }

    fn flush(&mut self, height: usize) -> Result<()> {
        let full = &mut self.open[height];
        let last = key_of(&full[full.len() - if height == 0 { self.width } else { INNER_BYTES }..]);
        let page = self.packs.add(full)?;
        full.clear();
        match self.open.get(height + 1) {
            None => self.open.push(Vec::new()),
            Some(parent) if parent.len() + INNER_BYTES > PAGE_BYTES => self.flush(height + 1)?,
            Some(_) => {}
        }
        self.open[height + 1].extend(last.to_be_bytes());
        page.write(&mut self.open[height + 1]);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Root> {
        let mut height = 0;
        while height + 1 < self.open.len() {
            self.flush(height)?;
            height += 1;
        }
        Ok(Root { page: self.packs.add(&self.open[height])?, height: height as u8 })
    }
}

pub(crate) struct Tree<'a, Locate> {
    pub storage: &'a Storage,
    /// Gives the object of a pack.
    pub locate: Locate,
    pub root: Root,
    pub width: usize,
    pub reach: Reach,
}

impl<Locate: Fn(u32) -> Object> Tree<'_, Locate> {
    fn width_at(&self, height: u8) -> usize {
        if height == 0 { self.width } else { INNER_BYTES }
    }

    /// The first record whose key is `least` or more.
    pub async fn ceiling(&self, least: u128) -> Result<Option<Bytes>> {
        let Root { mut page, mut height } = self.root;
        loop {
            let bytes = self.storage.page((self.locate)(page.pack), page, self.reach).await?;
            let width = self.width_at(height);
            let Some(record) = ceiling_in(&bytes, width, least) else { return Ok(None) };
            if height == 0 {
                return Ok(Some(bytes.slice_ref(record)));
            }
            (page, height) = (child(record), height - 1);
        }
    }

    /// Every leaf, in order. It passes the cache by, and the tree may be another node's.
    pub fn leaves(self) -> impl Iterator<Item = Result<Bytes>> {
        let (mut unread, mut read) = (vec![self.root], Vec::new());
        std::iter::from_fn(move || {
            while read.is_empty() {
                let Root { page, height } = unread.pop()?;
                let mut run = vec![page];
                while let Some(next) = unread.pop_if(|next| {
                    let is_next = next.page.range().start == run[run.len() - 1].range().end;
                    let has_room = height == 0 && run.len() < SCANNED_PAGES;
                    has_room && next.height == 0 && next.page.pack == page.pack && is_next
                }) {
                    run.push(next.page);
                }
                let (object, width) = ((self.locate)(page.pack), self.width_at(height));
                let is_whole =
                    |len: usize| (1..=PAGE_BYTES).contains(&len) && len.is_multiple_of(width);
                if !run.iter().all(|page| is_whole(page.len as usize)) {
                    return Some(Err(HistoryError::Damaged(object.name)));
                }
                let reading = self.storage.pages(object, run, self.reach);
                match self.reach.wait(reading) {
                    Err(error) => return Some(Err(error)),
                    Ok(leaves) if height == 0 => read.extend(leaves.into_iter().rev()),
                    Ok(inner) => {
                        let children = inner[0].chunks(INNER_BYTES).rev().map(child);
                        unread.extend(children.map(|page| Root { page, height: height - 1 }));
                    }
                }
            }
            read.pop().map(Ok)
        })
    }
}

fn child(record: &[u8]) -> Page {
    Page::parse(&mut &record[KEY_BYTES..])
}

fn ceiling_in(page: &[u8], width: usize, least: u128) -> Option<&[u8]> {
    let (mut low, mut high) = (0, page.len() / width);
    while low < high {
        let middle = low.midpoint(high);
        match key_of(&page[middle * width..]) < least {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    page.get(low * width..(low + 1) * width)
}
