//! The tree of pages over the log's segments.
//!
//! A page lists consecutive entries, each a segment or a [span](Segment::is_span) that stands for a
//! lower page. It is named after the rows that it covers, as a segment is. So a history shares the
//! pages of the one that it came from, and a restored log needs only the few entries of a head.

use kestrel_archive::{Archive, Error};
use serde::{Deserialize, Serialize};

use super::{heads::FOLDER, names::Names};
use crate::{
    Segment, Witness,
    checksum::{seal, unseal},
    segments::Point,
};

/// A year at the reference load then has four levels, and a head of about 10 kB.
const PAGE_ENTRIES: usize = if cfg!(test) { 3 } else { 64 };

/// What a head of the log's manifest holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    /// Every archived segment from the first, with the levels of pages below each entry.
    pub(super) entries: Vec<(u8, Segment)>,
    /// A Raft entry that the group had committed.
    pub index: u64,
    pub witness: Witness,
}

impl Head {
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Segment> + ExactSizeIterator {
        self.entries.iter().map(|(_, entry)| *entry)
    }

    pub fn end(&self) -> Point {
        self.entries().next_back().unwrap_or_default().point()
    }

    /// Adds the next segment, and stores each page that it fills. A failure changes nothing.
    pub(super) async fn push(&mut self, archive: &Archive, segment: Segment) -> Result<(), Error> {
        let (mut kept, mut level) = (self.entries.len(), 0);
        let mut last = Segment { is_dropped: true, ..segment };
        while let Some(first) = kept.checked_sub(PAGE_ENTRIES - 1)
            && self.entries[first].0 == level
        {
            let full = self.entries[first..kept].iter().map(|(_, entry)| *entry).chain([last]);
            last = store(archive, &Vec::from_iter(full)).await?;
            (kept, level) = (first, level + 1);
        }
        self.entries.truncate(kept);
        self.entries.push((level, last));
        Ok(())
    }
}

fn name(span: &Segment) -> String {
    format!("{FOLDER}/pages/{}", span.name())
}

/// Stores a page of these entries, and returns the span that stands for it.
async fn store(archive: &Archive, entries: &[Segment]) -> Result<Segment, Error> {
    let (first, last) = (entries[0], entries[entries.len() - 1]);
    let span = Segment { last_ms: last.last_ms, ..Segment::span(first.start(), last.point()) };
    // A page that is there already covers the same rows, whoever stored it.
    match archive.fill(&name(&span), seal(&entries)).await {
        Err(error) if error.is_loss() => archive.store(&name(&span), seal(&entries)).await?,
        created => drop(created?),
    }
    Ok(span)
}

/// Stores the page of `span` again, and those below it, from all the `entries` that it covers.
pub(super) async fn mend(
    archive: &Archive,
    span: &Segment,
    mut entries: Vec<Segment>,
) -> Result<(), Error> {
    entries.iter_mut().for_each(|entry| entry.is_dropped = true);
    while entries.len() > PAGE_ENTRIES {
        let mut spans = Vec::new();
        for page in entries.chunks(PAGE_ENTRIES) {
            spans.push(if let [only] = page { *only } else { store(archive, page).await? });
        }
        entries = spans;
    }
    archive.store(&name(span), seal(&entries)).await
}

pub(super) async fn read(archive: &Archive, span: Segment) -> Result<Vec<Segment>, Error> {
    let check = move |page: bytes::Bytes| {
        unseal::<Vec<Segment>>(&page).filter(|entries| span.is_made_of(entries))
    };
    archive.fetch(&name(&span), None, check).await
}

/// The entries that `span` stands for. If its page is lost, they are found by their names.
pub(crate) async fn open(archive: &Archive, span: Segment) -> Result<Vec<Segment>, Error> {
    match read(archive, span).await {
        Err(error) if error.is_loss() => {}
        read => return read,
    }
    let names = Names::list(archive, span.first..span.end).await?;
    let found = names.link(archive, span.start(), span.point()).await?;
    found.filter(|entries| span.is_made_of(entries)).ok_or_else(|| Error::Missing(span.name()))
}
