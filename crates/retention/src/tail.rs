//! The open segment in the archive, so that a history can be rebuilt from there alone.
//!
//! The leader stores what the segment has gained as a *piece*, named
//! `tail/LINEAGE/FIRST_POSITION-HASH_BEFORE/END-TIME-DIGEST-INDEX`. The digest is of its bytes, so no
//! upload replaces one piece with another, however late it is and whoever sends it. The index is of a
//! Raft entry that the group had committed by then.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::join_all;
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::Position;
use kestrel_raft::{ReadTables, encode, push_segment_row};
use serde::{Deserialize, Serialize};

use crate::{Life, Lineage, Progress, Segment, holding, segments::Hash};

pub(crate) const FOLDER: &str = "tail";
const FORMAT: u32 = 2;
/// Release 0.2.0 stored these as `tail/REPLICA/N`.
const FORMAT_WITHOUT_WITNESS: u32 = 1;
/// A check reads pieces until it has either of these.
const PIECES_PER_CHECK: usize = 4;
const BYTES_PER_CHECK: u64 = 1 << 20;

/// Stored with its hash in front, and its witness behind.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    format: u32,
    pub lineage: Lineage,
    /// The segment as far as this piece takes it. All before it have been archived.
    pub open: Segment,
    /// The end of that segment's file.
    pub file: Bytes,
    #[serde(skip)]
    pub witness: Witness,
}

/// What the group had heard of the other one, whose newest objects may be missing without a trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Witness {
    #[default]
    NotRecorded,
    NotHeard,
    Heard(Life),
}

impl Piece {
    fn object(&self) -> Bytes {
        let body = encode(&(self, self.witness));
        [&blake3::hash(&body).as_bytes()[..], &body].concat().into()
    }

    pub async fn fetch(archive: &Archive, name: &str, size: u64) -> Result<Self, Error> {
        let parse = |object: Bytes| {
            let (hash, body) = object.split_first_chunk::<32>()?;
            (blake3::hash(body) == *hash).then_some(())?;
            let (mut piece, rest) = postcard::take_from_bytes::<Self>(body).ok()?;
            if piece.format == FORMAT {
                piece.witness = postcard::from_bytes(rest).ok()?;
            }
            Some(piece)
        };
        match archive.fetch(name, size, parse).await? {
            piece @ Piece { format: FORMAT | FORMAT_WITHOUT_WITNESS, .. } => Ok(piece),
            Piece { format, .. } => {
                Err(Error::Setup(format!("{name} has the unknown format {format}")))
            }
        }
    }

    fn name(&self, object: &[u8], index: u64) -> String {
        let Segment { first, hash_before, end, last_ms, .. } = self.open;
        let folder = segment_folder(self.lineage, (first, hash_before));
        let digest = blake3::Hash::from_slice(&object[..32]).expect("it starts with its hash");
        format!("{folder}/{:020}-{last_ms}-{:.32}-{index}", end.0, digest.to_hex())
    }
}

/// Every lineage that has stored a piece, but for those of release 0.2.0.
pub async fn lineages(archive: &Archive) -> Result<Vec<Lineage>, Error> {
    Ok(archive.list(FOLDER).await?.iter().filter_map(|(name, _)| name.parse().ok()).collect())
}

/// The Raft index and the time in the name of a lineage's last piece.
pub async fn last_stored(archive: &Archive, of: Lineage) -> Result<Option<(u64, u64)>, Error> {
    let folder = format!("{FOLDER}/{of}");
    let Some((segment, _)) = archive.list(&folder).await?.pop() else { return Ok(None) };
    let named = |name: &str| Some((name.split('-').nth(3)?.parse().ok()?, named_time_ms(name)?));
    let pieces = archive.list(&format!("{folder}/{segment}")).await?;
    Ok(pieces.iter().filter_map(|(name, _)| named(name)).max())
}

pub(crate) fn segment_folder(lineage: Lineage, (first, before): (Position, Hash)) -> String {
    format!("{FOLDER}/{lineage}/{:020}-{}", first.0, blake3::Hash::from(before))
}

/// Where the segment starts whose pieces lie in the folder of this name.
pub(crate) fn named_start(folder: &str) -> Option<(Position, Hash)> {
    let (first, before) = folder.split_once('-')?;
    Some((Position(first.parse().ok()?), blake3::Hash::from_hex(before).ok()?.into()))
}

/// The time of the last row in the piece of this name.
pub(crate) fn named_time_ms(piece: &str) -> Option<u64> {
    piece.rsplit('/').next()?.split('-').nth(1)?.parse().ok()
}

/// One leader's pieces.
pub struct Tail {
    archive: Archive,
    /// How far they take the segment.
    stored: Option<(Lineage, Segment)>,
    /// The names and sizes of that segment's pieces, in the order in which they are checked next.
    pieces: VecDeque<(String, u64)>,
}

impl Tail {
    pub fn new(archive: Archive) -> Self {
        Self { archive, stored: None, pieces: VecDeque::new() }
    }

    /// Stores the next piece, if there is anything new. `tables` are no older than `progress`.
    /// Returns false if the newest rows have to wait for a sealed segment to be archived.
    pub async fn store(
        &mut self,
        (lineage, witness, index): (Lineage, Witness, u64),
        progress: Progress,
        tables: impl ReadTables + Send + 'static,
    ) -> Result<bool, Error> {
        let stored = self.stored.filter(|(of, _)| *of == lineage).map(|(_, segment)| segment);
        let next = blocking(move || {
            let (open, file) = next_rows(stored, progress, &tables)?;
            let piece = Piece { format: FORMAT, lineage, open, file, witness };
            let object = piece.object();
            Some((open, piece.name(&object, index), object))
        });
        if let Some((open, name, object)) = next.await {
            let size = object.len() as u64;
            self.archive.store(&name, object).await?;
            if stored.is_none_or(|stored| stored.emptied() != open.emptied()) {
                self.pieces.clear();
            }
            self.pieces.push_back((name, size));
            self.stored = Some((lineage, open));
        }
        Ok(self.stored.is_some_and(|(_, stored)| stored.end == progress.open.end))
    }

    /// Reads a few pieces again, in turn. If one is lost, the next holds the segment from its start.
    pub async fn check(&mut self) -> Result<(), Error> {
        let mut bytes = 0;
        let has_room = |(_, size): &&(String, u64)| {
            bytes += size;
            bytes - size < BYTES_PER_CHECK
        };
        let due = self.pieces.iter().take(PIECES_PER_CHECK).take_while(has_room);
        let read = join_all(due.map(|(name, size)| Piece::fetch(&self.archive, name, *size))).await;
        for piece in read {
            if let Err(Error::Missing(_) | Error::Damaged(_)) = piece {
                (self.stored, self.pieces) = (None, VecDeque::new());
            }
            piece?;
            self.pieces.rotate_left(1);
        }
        Ok(())
    }
}

/// The segment as far as the next piece takes it, and the part of its file that is new.
fn next_rows(
    stored: Option<Segment>,
    Progress { open, archived_end, .. }: Progress,
    tables: &dyn ReadTables,
) -> Option<(Segment, Bytes)> {
    let (open, from) = match stored.filter(|earlier| earlier.emptied() == open.emptied()) {
        Some(earlier) => (open, earlier.end),
        None if open.first == archived_end => (open, open.first),
        // Sealed segments are on their way, and rows past them would be of no use yet.
        None => (holding(tables, archived_end)?.emptied(), archived_end),
    };
    if stored.is_some_and(|earlier| earlier.end >= open.end) {
        return None;
    }
    let mut file = Vec::new();
    for (end, row) in open.rows(tables, from).take_while(|(end, _)| *end <= open.end) {
        push_segment_row(&mut file, end.0, &row);
    }
    Some((open, file.into()))
}

#[cfg(test)]
mod tests;
