//! Finds and scans the rows of runs. A scan may block.

use std::{io, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use kestrel_machine::decode;

use crate::{
    RunFile,
    file::{Reach, at_once},
    filter::KeyHash,
    format::{self, Part},
};

pub type Rows<'a> = Box<dyn Iterator<Item = io::Result<(Bytes, Bytes)>> + 'a>;

impl RunFile {
    fn parts<'a>(self: &'a Arc<Self>, table: &str) -> io::Result<&'a [Part]> {
        Ok(self.outline()?.tables.get(table).map_or(&[], |parts| parts))
    }

    /// The page that has this key, if any does.
    async fn page_for(
        self: &Arc<Self>,
        table: &str,
        key: &[u8],
        reach: Reach,
    ) -> io::Result<Option<Bytes>> {
        let Some(part) = self.read_outline(reach).await?.part_for(table, key) else {
            return Ok(None);
        };
        let hash = KeyHash::new(self.run.id, key);
        if !hash.passes(&self.read_block(hash.span_in(part.filter), reach).await?) {
            return Ok(None);
        }
        let index = self.read_block(part.index, reach).await?;
        let page = format::rows(&index).find(|(last, _)| *last >= key);
        match page.map(|(_, span)| decode(span)) {
            Some(span) => self.read_block(span, reach).await.map(Some),
            None => Ok(None),
        }
    }

    /// It has a page and an index in memory at a time, and ends at its first error.
    pub(crate) fn rows(self: &Arc<Self>, table: &str) -> Rows<'static> {
        let indexes = self.parts(table).map(|it| Vec::from_iter(it.iter().map(|part| part.index)));
        let (this, other) = (self.clone(), self.clone());
        let pages = std::iter::once(indexes).flatten_ok().map(move |index| {
            let index = this.block(index?)?;
            io::Result::Ok(Vec::from_iter(format::rows(&index).map(|(_, span)| decode(span))))
        });
        let rows = pages.flatten_ok().map(move |page| {
            let page = other.block(page?)?;
            let row = |(key, value)| (page.slice_ref(key), page.slice_ref(value));
            io::Result::Ok(Vec::from_iter(format::rows(&page).map(row)))
        });
        Box::new(rows.flatten_ok().take_while_inclusive(Result::is_ok))
    }
}

/// Looks keys up in several runs. It keeps the last page that had one, which the next key is often in.
pub struct Cursor<'a> {
    runs: &'a [Arc<RunFile>],
    table: &'static str,
    /// What follows the last row that was found, in its page.
    rest: Bytes,
}

impl<'a> Cursor<'a> {
    pub fn new(runs: &'a [Arc<RunFile>], table: &'static str) -> Self {
        Self { runs, table, rest: Bytes::new() }
    }

    /// `None` unless this disk can tell.
    pub fn get_here(&mut self, key: &[u8]) -> Option<Option<Bytes>> {
        at_once(self.find(key, Reach::Disk))
    }

    /// It may block.
    pub fn get(&mut self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let (runs, table) = (self.runs, self.table);
        let wait = || runs[0].remote()?.wait(fetch(runs.into(), table, key.into(), Reach::Blocks));
        self.get_here(key).map_or_else(wait, Ok)
    }

    async fn find(&mut self, key: &[u8], reach: Reach) -> io::Result<Option<Bytes>> {
        if let Some(value) = self.find_in(self.rest.clone(), key) {
            return Ok(Some(value));
        }
        // The disk gets all the reads of filters at once, so their number hardly adds to the wait.
        let runs = self.runs.iter().rev().filter(|run| !run.rules_out_at_once(self.table, key));
        // The newest come first. One that cannot be read matters only if no other has the row.
        let mut absent = Ok(None);
        for run in Vec::from_iter(runs) {
            match run.page_for(self.table, key, reach).await.map(|page| self.find_in(page?, key)) {
                Ok(None) => {}
                Err(error) => absent = Err(error),
                found => return found,
            }
        }
        absent
    }

    fn find_in(&mut self, page: Bytes, key: &[u8]) -> Option<Bytes> {
        let (found, value) = format::rows(&page).find(|(found, _)| *found >= key)?;
        (found == key).then(|| {
            self.rest = page.slice(value.as_ptr_range().end.addr() - page.as_ptr().addr()..);
            Bytes::copy_from_slice(value)
        })
    }
}

/// Looks a key up, and fetches what that needs.
pub async fn fetch(
    runs: Arc<[Arc<RunFile>]>,
    table: &'static str,
    key: Vec<u8>,
    reach: Reach,
) -> io::Result<Option<Bytes>> {
    Cursor::new(&runs, table).find(&key, reach).await
}

/// The rows of them all, in order and once each. An error comes as soon as it is met.
pub fn merged<'a>(sources: impl IntoIterator<Item = Rows<'a>>) -> Rows<'a> {
    let key = |row: &io::Result<(Bytes, Bytes)>| row.as_ref().ok().map(|(key, _)| key).cloned();
    let all = sources.into_iter().kmerge_by(|one, other| match (one, other) {
        (Ok((one, _)), Ok((other, _))) => one < other,
        (one, _) => one.is_err(),
    });
    Box::new(all.dedup_by(move |one, other| key(one) == key(other)))
}
