//! Pieces of the Raft log, named `entries/LINEAGE/FOLDER/AFTER-LAST-DIGEST` by the indexes that they
//! span and by their bytes. Release 0.2.0 left out the digest. Once the leader has heard how far the
//! log has got, the name goes on with that: `-GENERATION-RECOVERY-TIME`. It ends with the head that the
//! leader had committed, as `-hNUMBER_END_TIME_HASH`, since entries show a commit but not its result.
//!
//! Two leaders' pieces may overlap, and then agree, since all their entries were committed.
//! `starts/LINEAGE/INDEX` says where a leader meant the lineage's first piece to start.

use futures::{Stream, StreamExt, stream};
use kestrel_archive::{Archive, Error, Stamp};
use kestrel_protocol::{Position, log::LogReach};
use kestrel_raft::admin::Entries;
use kestrel_refusals::Commit;
use kestrel_retention::{Lineage, Listed, seal, unseal};

const FOLDER: &str = "entries";
const STARTS: &str = "starts";
/// About an hour's worth, so that finding the pieces after a snapshot lists few others.
const ENTRIES_PER_FOLDER: u64 = 1 << 20;
const PIECES_AHEAD: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Piece {
    pub after: u64,
    pub last: u64,
    pub name: String,
    pub bytes: u64,
    /// As a listing gives it, or else 0.
    written_us: i64,
}

impl Piece {
    pub async fn store(
        archive: &Archive,
        of: Lineage,
        entries: Entries,
        (log, head): (Option<LogReach>, Commit),
    ) -> Result<Self, Error> {
        let (after, last) = entries.span();
        let object = kestrel_net::blocking(move || seal(&entries)).await;
        let (folder, digest) =
            (last / ENTRIES_PER_FOLDER, alloy_primitives::hex::encode(&object[..16]));
        let log = log.map(|it| format!("-{}-{}-{}", it.generation, it.forced_s, it.last_ms));
        let log = log.unwrap_or_default();
        let head = format!("-h{}_{}_{}_{:x}", head.number, head.end.0, head.by_ms, head.hash);
        let name = format!("{FOLDER}/{of}/{folder:014}/{after:020}-{last:020}-{digest}{log}{head}");
        let bytes = object.len() as u64;
        archive.store(&name, object).await?;
        Ok(Self { name, after, last, bytes, written_us: 0 })
    }

    pub fn listed(&self) -> Listed {
        (self.name.clone(), Stamp { written_us: self.written_us, bytes: self.bytes })
    }

    /// How far the log had got when it was stored.
    pub fn log_reach(&self) -> Option<LogReach> {
        let mut numbers =
            self.name.rsplit('/').next()?.split('-').skip(3).map(|it| it.parse().ok());
        let (generation, forced_s) = (numbers.next()??, numbers.next()??);
        Some(LogReach {
            generation,
            forced_s,
            last_ms: numbers.next()??,
            forced_before_s: None,
            now_ms: None,
        })
    }

    /// The last block that had committed when it was stored. Earlier releases do not say.
    pub fn head(&self) -> Option<Commit> {
        let parts = Vec::from_iter(self.name.rsplit_once("-h")?.1.split('_'));
        let [number, end, by_ms, hash] = parts.try_into().ok()?;
        let (number, end) = (number.parse().ok()?, Position(end.parse().ok()?));
        Some(Commit { number, end, by_ms: by_ms.parse().ok()?, hash: hash.parse().ok()? })
    }

    pub async fn fetch(&self, archive: &Archive) -> Result<Entries, Error> {
        let span = (self.after, self.last);
        let check = move |object: kestrel_raft::Bytes| {
            unseal::<Entries>(&object).filter(|entries| entries.span() == span)
        };
        archive.fetch_listed(&self.name, self.bytes, check).await
    }

    /// `None` if it is lost. An archive that is only away is an error.
    pub async fn fetch_whole(&self, archive: &Archive) -> Result<Option<Entries>, Error> {
        match self.fetch(archive).await {
            Err(error) if error.is_loss() => Ok(None),
            read => read.map(Some),
        }
    }

    /// Reads each in turn. The inner error says how that piece is lost.
    pub fn fetch_each(
        archive: &Archive,
        pieces: Vec<Self>,
    ) -> impl Stream<Item = anyhow::Result<(Self, Result<Entries, Error>)>> + Unpin {
        let fetch = |piece: Self| {
            let archive = archive.clone();
            tokio::spawn(async move {
                match piece.fetch(&archive).await {
                    Err(error) if !error.is_loss() => Err(error),
                    read => Ok((piece, read)),
                }
            })
        };
        stream::iter(pieces).map(fetch).buffered(PIECES_AHEAD).map(|fetched| Ok(fetched??))
    }

    /// Those that end after entry `index`, in order.
    pub async fn after(archive: &Archive, of: Lineage, index: u64) -> Result<Vec<Self>, Error> {
        let mut pieces = Vec::new();
        for folder in folders(archive, of, index).await? {
            pieces.extend(Self::within(archive, of, Some(&folder)).await?);
        }
        pieces.retain(|piece| piece.last > index);
        pieces.sort();
        Ok(pieces)
    }

    /// Those of the first folder, in the order of their ends.
    pub async fn oldest(archive: &Archive, of: Lineage) -> Result<Vec<Self>, Error> {
        Self::within(archive, of, folders(archive, of, 0).await?.first()).await
    }

    /// Those of the last folder, in the order of their ends, unless that is well before entry `index`.
    pub async fn newest(archive: &Archive, of: Lineage, index: u64) -> Result<Vec<Self>, Error> {
        let folders = folders(archive, of, index.saturating_sub(ENTRIES_PER_FOLDER)).await?;
        Self::within(archive, of, folders.last()).await
    }

    async fn within(
        archive: &Archive,
        of: Lineage,
        number: Option<&u64>,
    ) -> Result<Vec<Self>, Error> {
        let Some(number) = number else { return Ok(Vec::new()) };
        let folder = format!("{FOLDER}/{of}/{number:014}");
        let listed = archive.list_stamped(&folder).await?.into_iter();
        let mut found =
            Vec::from_iter(listed.flat_map(|(name, stamp)| Self::named(&folder, &name, stamp?)));
        found.sort_by_key(|piece| piece.last);
        Ok(found)
    }

    fn named(folder: &str, name: &str, Stamp { written_us, bytes }: Stamp) -> Option<Self> {
        let mut numbers = name.split('-').map(|number| number.parse().ok());
        let (after, last) = (numbers.next()??, numbers.next()??);
        Some(Self { name: format!("{folder}/{name}"), after, last, bytes, written_us })
    }
}

/// The earliest start that a leader has noted for this lineage. If there is none, it notes `own`.
pub(super) async fn agree_on_start(archive: &Archive, of: Lineage, own: u64) -> Result<u64, Error> {
    let folder = format!("{STARTS}/{of}");
    let listed = archive.list(&folder).await?;
    match listed.iter().filter_map(|(index, _)| index.parse().ok()).min() {
        Some(start) => Ok(start),
        None => archive.store(&format!("{folder}/{own:020}"), seal(&own)).await.map(|()| own),
    }
}

/// Every lineage that has stored a piece.
pub(super) async fn lineages(archive: &Archive) -> Result<Vec<Lineage>, Error> {
    Ok(archive.list(FOLDER).await?.iter().filter_map(|(name, _)| name.parse().ok()).collect())
}

/// The numbers of a lineage's folders, from the one for entry `index` on.
async fn folders(archive: &Archive, of: Lineage, index: u64) -> Result<Vec<u64>, Error> {
    let before = (index / ENTRIES_PER_FOLDER).checked_sub(1);
    // The tilde sorts after all that lies in that folder.
    let after = before.map(|number| format!("{number:014}~")).unwrap_or_default();
    let listed = archive.list_after(&format!("{FOLDER}/{of}"), &after).await?;
    Ok(listed.iter().filter_map(|(number, _)| number.parse().ok()).collect())
}

/// Those of the ordered `pieces` whose names lead on from entry `index`, as far as the first gap.
pub(super) fn reach(mut index: u64, pieces: &[Piece]) -> impl Iterator<Item = &Piece> {
    pieces.iter().filter(move |piece| {
        let leads_on = piece.after <= index && index < piece.last;
        index = if leads_on { piece.last } else { index };
        leads_on
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_passes_through_overlaps_and_ends_at_a_gap() {
        let piece =
            |(after, last)| Piece { name: String::new(), after, last, bytes: 0, written_us: 0 };
        let found = [(0, 4), (4, 9), (4, 12), (9, 11), (12, 20), (21, 30), (30, 31)].map(piece);
        let chain = |index| Vec::from_iter(reach(index, &found).cloned());
        assert_eq!(chain(6), [(4, 9), (4, 12), (12, 20)].map(piece));
        assert_eq!((chain(20).len(), chain(21).len()), (0, 2));
    }
}
