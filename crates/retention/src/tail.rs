//! The open segment in the archive, so that a history can be rebuilt from there alone.
//!
//! The leader stores what the segment has gained as a *piece*, named `tail/REPLICA/N`. It starts
//! again at 0 with each segment, so the pieces take little room, and nothing has to be deleted. No
//! replica overwrites another's. A piece names the hash before its segment, and from there the
//! sealed segments' own names lead back to the first.

use std::collections::HashMap;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::Position;
use kestrel_raft::{Identity, ReadTables, Tables, encode, push_segment_row};
use serde::{Deserialize, Serialize};

use crate::{Progress, Segment, holding, segments::Hash};

const FOLDER: &str = "tail";
const FORMAT: u32 = 1;
const PIECES_AT_ONCE: usize = 4;

/// Stored with its hash in front.
#[derive(Serialize, Deserialize)]
struct Piece {
    format: u32,
    /// The group's identity, and when it was last forced to go on.
    history: (Identity, u64),
    /// The segment as far as this piece takes it. All before it have been archived.
    open: Segment,
    /// The end of that segment's file.
    file: Bytes,
}

/// One replica's pieces.
pub struct Tail {
    archive: Archive,
    replica: String,
    /// The last piece's number, and its segment.
    stored: Option<(u64, Segment)>,
}

impl Tail {
    pub fn new(archive: Archive, replica: &str) -> Self {
        Self { archive, replica: replica.to_owned(), stored: None }
    }

    /// Stores the next piece, if there is anything new. `tables` are no older than `progress`.
    pub async fn store(
        &mut self,
        history: (Identity, u64),
        progress: Progress,
        tables: impl ReadTables + Send + 'static,
    ) -> Result<(), Error> {
        let stored = self.stored;
        let Some((number, open, object)) = blocking(move || {
            let (number, piece) = next_piece(stored, history, progress, &tables)?;
            let body = encode(&piece);
            Some((number, piece.open, [&blake3::hash(&body).as_bytes()[..], &body].concat()))
        })
        .await
        else {
            return Ok(());
        };
        let name = format!("{FOLDER}/{}/{number:06}", self.replica);
        self.archive.store(&name, object.into()).await?;
        self.stored = Some((number, open));
        Ok(())
    }
}

fn next_piece(
    stored: Option<(u64, Segment)>,
    history: (Identity, u64),
    Progress { open, archived_end, .. }: Progress,
    tables: &dyn ReadTables,
) -> Option<(u64, Piece)> {
    let earlier = stored.filter(|(_, earlier)| earlier.emptied() == open.emptied());
    let (number, open, from) = match earlier {
        Some((number, earlier)) => (number + 1, open, earlier.end),
        None if open.first == archived_end => (0, open, open.first),
        // Sealed segments are on their way, and rows past them would be of no use yet.
        None => (0, holding(tables, archived_end)?.emptied(), archived_end),
    };
    // A segment that is sealed and not yet archived must keep the pieces that it has.
    if stored.is_some_and(|(_, earlier)| earlier.end >= open.end) {
        return None;
    }
    let mut file = Vec::new();
    for (end, row) in open.rows(tables, from).take_while(|(end, _)| *end <= open.end) {
        push_segment_row(&mut file, end.0, &row);
    }
    Some((number, Piece { format: FORMAT, history, open, file: file.into() }))
}

/// The newest history that an archive holds whole.
pub struct Archived {
    pub identity: Identity,
    /// Its last row, which ends at [`Archived::end`].
    pub last_row: Bytes,
    sealed: Vec<Segment>,
    open: Segment,
    rows: Vec<(Position, Bytes)>,
}

impl Archived {
    /// `None` if no replica has stored a row. A damaged piece costs its rows and all later ones.
    pub async fn find(archive: &Archive) -> Result<Option<Self>, Error> {
        let mut tails = Vec::new();
        for (replica, _) in archive.list(FOLDER).await? {
            tails.extend(whole_start(read_pieces(archive, &format!("{FOLDER}/{replica}")).await?));
        }
        let age = |(Piece { history: (identity, forced_s), open, .. }, _): &(Piece, _)| {
            (identity.generation, *forced_s, open.end)
        };
        let Some((Piece { history: (identity, _), open, .. }, rows)) =
            tails.into_iter().max_by_key(age)
        else {
            return Ok(None);
        };
        let sealed = sealed_before(archive, open).await?;
        let last_row = match (rows.last(), sealed.last()) {
            (None, Some(segment)) => segment.fetch(archive).await?.pop(),
            (row, _) => row.cloned(),
        };
        Ok(last_row.map(|(_, last_row)| Self { identity, last_row, sealed, open, rows }))
    }

    pub fn end(&self) -> Position {
        self.open.end
    }

    /// The hash chained over its rows.
    pub fn digest(&self) -> Hash {
        self.open.hash
    }

    /// Fills empty tables. They get the open segment's rows, and the rest stay in the archive.
    pub fn fill(&self, tables: &mut dyn Tables) -> Progress {
        self.sealed.iter().for_each(|segment| _ = segment.seal(tables));
        let mut open = Progress::begin(self.open.emptied(), tables).open;
        self.rows.iter().for_each(|(end, row)| open.add(*end, row.clone(), 0, tables));
        Progress { open: self.open, archived_end: open.first, kept_from: open.first }
    }
}

/// One replica's pieces from 0, as far as they are undamaged and of one segment.
async fn read_pieces(archive: &Archive, folder: &str) -> Result<Vec<Piece>, Error> {
    let parse = |object: Bytes| {
        let (hash, body) = object.split_first_chunk::<32>()?;
        (blake3::hash(body) == *hash).then(|| postcard::from_bytes(body).ok())?
    };
    let fetch = async |(name, size): (String, Option<u64>)| {
        let name = format!("{folder}/{name}");
        match archive.fetch(&name, size.unwrap_or(0), parse).await? {
            piece @ Piece { format: FORMAT, .. } => Ok(piece),
            Piece { format, .. } => {
                Err(Error::Setup(format!("{name} has the unknown format {format}")))
            }
        }
    };
    let mut fetched = stream::iter(archive.list(folder).await?).map(fetch).buffered(PIECES_AT_ONCE);
    let mut pieces: Vec<Piece> = Vec::new();
    while let Some(piece) = fetched.next().await {
        let follows = |piece: &Piece| {
            pieces.last().is_none_or(|last| {
                last.open.emptied() == piece.open.emptied()
                    && last.open.bytes + piece.file.len() as u64 == piece.open.bytes
            })
        };
        match piece {
            Ok(piece) if follows(&piece) => pieces.push(piece),
            Ok(_) => break,
            Err(error @ Error::Damaged(_)) => {
                tracing::warn!(%error, "the rows from this piece on are lost");
                break;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(pieces)
}

/// The last piece up to which the rows have the stated hash, with those rows. Later ones may be left
/// from another history.
fn whole_start(mut pieces: Vec<Piece>) -> Option<(Piece, Vec<(Position, Bytes)>)> {
    let file = Bytes::from(Vec::from_iter(pieces.iter().map(|piece| &piece.file[..])).concat());
    std::iter::from_fn(|| pieces.pop()).find_map(|last| {
        let rows = last.open.check(&file.slice(..file.len().min(last.open.bytes as usize)))?;
        Some((last, rows))
    })
}

/// The chain of segments from the first up to `open`. The archive may also hold lost histories.
async fn sealed_before(archive: &Archive, open: Segment) -> Result<Vec<Segment>, Error> {
    let mut by_end = HashMap::<Position, Vec<Segment>>::new();
    for (name, size) in archive.list("").await? {
        if let Some(segment) = size.and_then(|bytes| Segment::named(&name, bytes)) {
            by_end.entry(segment.end).or_default().push(segment);
        }
    }
    let (mut chain, mut next) = (Vec::new(), open);
    while next.first > Position(0) {
        // The hashes start anew after the records of release 0.1.0.
        let leads_there = |it: &Segment| [it.hash, Hash::default()].contains(&next.hash_before);
        let found = by_end.remove(&next.first).into_iter().flatten().find(leads_there);
        next =
            found.ok_or_else(|| Error::Missing(format!("segment that ends at {}", next.first)))?;
        chain.push(next);
    }
    chain.reverse();
    Ok(chain)
}

#[cfg(test)]
mod tests;
