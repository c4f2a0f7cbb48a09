//! The open segment in the archive, so that a history can be rebuilt from there alone.
//!
//! The leader stores what the segment has gained as a *piece*, named
//! `tail/LINEAGE/FIRST_POSITION-HASH_BEFORE/END-TIME-DIGEST-INDEX`. The digest is of its bytes, so no
//! upload replaces one piece with another, however late it is and whoever sends it. The index is of a
//! Raft entry that the group had committed by then.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::Position;
use kestrel_raft::{ReadTables, encode, push_segment_row};
use serde::{Deserialize, Serialize};

use crate::{
    Life, Lineage, Listed, Progress, Rota, Segment,
    archived::OBJECTS_AT_ONCE,
    checksum::digest,
    holding,
    manifest::{Manifest, newest_heads},
    segments::Point,
};

const FOLDER: &str = "tail";
const FORMAT: u32 = 2;
/// Release 0.2.0 stored these as `tail/REPLICA/N`.
const FORMAT_WITHOUT_WITNESS: u32 = 1;
/// Few, since the next upload waits for the check.
const BYTES_PER_CHECK: u64 = 1 << 20;

/// Stored with its hash in front, and its witness behind.
#[derive(Clone, Serialize, Deserialize)]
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
    /// The other group may have run until this was stored.
    NotHeard,
    Heard(Life),
}

impl From<Option<Life>> for Witness {
    fn from(heard: Option<Life>) -> Self {
        heard.map_or(Self::NotHeard, Self::Heard)
    }
}

impl Witness {
    pub fn heard(self) -> Option<Life> {
        if let Self::Heard(life) = self { Some(life) } else { None }
    }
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
        match archive.fetch_listed(name, size, parse).await? {
            piece @ Piece { format: FORMAT | FORMAT_WITHOUT_WITNESS, .. } => Ok(piece),
            Piece { format, .. } => {
                Err(Error::Setup(format!("{name} has the unknown format {format}")))
            }
        }
    }

    fn name(&self, object: &[u8], index: u64) -> String {
        let Segment { first, hash_before, end, last_ms, .. } = self.open;
        let folder = segment_folder(self.lineage, (first, hash_before));
        format!("{folder}/{:020}-{last_ms}-{}-{index}", end.0, digest(object))
    }
}

/// Every lineage that has stored a piece, but for those of release 0.2.0.
pub(crate) async fn lineages(archive: &Archive) -> Result<Vec<Lineage>, Error> {
    Ok(archive.list(FOLDER).await?.iter().filter_map(|(name, _)| name.parse().ok()).collect())
}

/// The whole pieces of release 0.2.0, which are those of about one segment for each replica.
pub(crate) async fn old_pieces(archive: &Archive) -> Result<Vec<Piece>, Error> {
    let (mut folders, mut pieces) = (archive.list(FOLDER).await?, Vec::new());
    folders.retain(|(name, size)| size.is_none() && name.parse::<Lineage>().is_err());
    for (replica, _) in folders {
        for (name, size) in archive.list(&format!("{FOLDER}/{replica}")).await? {
            let Some(size) = size else { continue };
            match Piece::fetch(archive, &format!("{FOLDER}/{replica}/{name}"), size).await {
                Err(error) if error.is_loss() => {}
                piece => pieces.push(piece?),
            }
        }
    }
    Ok(pieces)
}

/// The pieces of one segment.
pub async fn list_pieces(
    archive: &Archive,
    of: Lineage,
    open: Segment,
) -> Result<Vec<Listed>, Error> {
    list_from(archive, of, open.start()).await
}

async fn list_from(archive: &Archive, of: Lineage, start: Point) -> Result<Vec<Listed>, Error> {
    let folder = segment_folder(of, start);
    let listed = archive.list_stamped(&folder).await?.into_iter();
    Ok(listed.filter_map(|(name, stamp)| Some((format!("{folder}/{name}"), stamp?))).collect())
}

/// The whole pieces of the segment that goes on from `start`, and the time and fault of each lost one.
pub(crate) async fn read_pieces(
    archive: &Archive,
    lineage: Lineage,
    start: Point,
) -> Result<(Vec<Piece>, Vec<(Option<u64>, Error)>), Error> {
    let fetch = |(name, stamp): Listed| async move {
        (Piece::fetch(archive, &name, stamp.bytes).await, named_time_ms(&name))
    };
    let listed = list_from(archive, lineage, start).await?;
    let mut fetched = stream::iter(listed).map(fetch).buffered(OBJECTS_AT_ONCE);
    let (mut whole, mut lost) = (Vec::new(), Vec::new());
    while let Some((piece, time_ms)) = fetched.next().await {
        match piece {
            Err(error) if error.is_loss() => lost.push((time_ms, error)),
            piece => whole.push(piece?),
        }
    }
    Ok((whole, lost))
}

/// Where the segments start of which a lineage has stored pieces, in order, from a position on.
pub(crate) async fn starts(
    archive: &Archive,
    of: Lineage,
    from: Position,
) -> Result<Vec<Point>, Error> {
    let listed = archive.list_after(&format!("{FOLDER}/{of}"), &format!("{:020}", from.0)).await?;
    Ok(listed.iter().filter_map(|(name, _)| named_start(name)).collect())
}

/// The Raft index and the time of what each lineage stored last. Release 0.2.0 recorded neither.
pub async fn last_stored(archive: &Archive) -> Result<BTreeMap<Lineage, (u64, u64)>, Error> {
    let named = |name: &str| Some((name.split('-').nth(3)?.parse().ok()?, named_time_ms(name)?));
    let (manifests, lineages) = tokio::try_join!(Manifest::all(archive), lineages(archive))?;
    let (mut all, mut sealed_ends) = (BTreeMap::new(), BTreeMap::new());
    let mut note = |lineage, (index, time_ms)| {
        let last: &mut (u64, u64) = all.entry(lineage).or_default();
        *last = (last.0.max(index), last.1.max(time_ms));
    };
    for (manifest, head) in newest_heads(archive, &manifests).await? {
        let Some(lineage) = manifest.lineage else { continue };
        let last = head.entries().next_back().unwrap_or_default();
        note(lineage, (head.index, last.last_ms));
        let end = sealed_ends.entry(lineage).or_insert(last.end);
        *end = last.end.max(*end);
    }
    for lineage in lineages {
        let from = sealed_ends.get(&lineage).copied().unwrap_or_default();
        let Some(open) = starts(archive, lineage, from).await?.pop() else { continue };
        for (name, _) in archive.list(&segment_folder(lineage, open)).await? {
            note(lineage, named(&name).unwrap_or_default());
        }
    }
    Ok(all)
}

/// What the newest piece had heard, and its time, if there is one of a segment from `from` on.
pub async fn last_witness(
    archive: &Archive,
    of: Lineage,
    from: Position,
) -> Result<Option<(Life, u64)>, Error> {
    let Some(start) = starts(archive, of, from).await?.pop() else { return Ok(None) };
    let folder = segment_folder(of, start);
    let Some((name, Some(size))) = archive.list(&folder).await?.pop() else { return Ok(None) };
    let piece = Piece::fetch(archive, &format!("{folder}/{name}"), size).await?;
    Ok(piece.witness.heard().map(|life| (life, piece.open.last_ms)))
}

fn segment_folder(lineage: Lineage, (first, before): Point) -> String {
    format!("{FOLDER}/{lineage}/{:020}-{}", first.0, blake3::Hash::from(before))
}

/// Where the segment starts whose pieces lie in the folder of this name.
fn named_start(folder: &str) -> Option<Point> {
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
    /// The names of that segment's pieces.
    pieces: BTreeSet<String>,
    rota: Rota,
}

impl Tail {
    pub fn new(archive: Archive) -> Self {
        Self { archive, stored: None, pieces: BTreeSet::new(), rota: Rota::new(BYTES_PER_CHECK) }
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
            self.archive.store(&name, object).await?;
            if stored.is_none_or(|stored| stored.emptied() != open.emptied()) {
                self.pieces.clear();
            }
            self.pieces.insert(name);
            self.stored = Some((lineage, open));
        }
        Ok(self.stored.is_some_and(|(_, stored)| stored.end == progress.open.end))
    }

    /// Lists the pieces, and reads a few. If one is lost, the next holds the segment from its start.
    pub async fn check(&mut self) -> Result<(), Error> {
        let Self { archive, stored: Some((lineage, open)), pieces, rota } = self else {
            return Ok(());
        };
        let (archive, mut listed) = (&*archive, list_pieces(archive, *lineage, *open).await?);
        listed.retain(|(name, _)| pieces.contains(name));
        let missing = pieces.iter().find(|own| listed.iter().all(|(name, _)| name != *own));
        let read = |name: String| async move { Piece::fetch(archive, &name, 0).await.map(drop) };
        let loss = match missing {
            Some(name) => Some(Error::Missing(name.clone())),
            None => rota.round(&listed, read).await?.pop().map(|(_, loss)| loss),
        };
        let Some(loss) = loss else { return Ok(()) };
        (self.stored, self.pieces) = Default::default();
        Err(loss)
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
