//! Pieces of the Raft log, named `entries/LINEAGE/FOLDER/AFTER-LAST-DIGEST` by the indexes that they
//! span and by their bytes. Release 0.2.0 left out the digest. Once the leader has heard how far the
//! log has got, the name goes on with that: `-GENERATION-RECOVERY-TIME`.
//!
//! Two leaders' pieces may overlap, and then agree, since all their entries were committed.

use futures::{Stream, StreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_protocol::log::LogReach;
use kestrel_raft::admin::Entries;
use kestrel_retention::Lineage;

use super::{seal, unseal};

pub(super) const FOLDER: &str = "entries";
/// About an hour's worth, so that finding the pieces after a snapshot lists few others.
const ENTRIES_PER_FOLDER: u64 = 1 << 20;
const PIECES_AHEAD: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Piece {
    pub after: u64,
    pub last: u64,
    pub name: String,
    pub bytes: u64,
}

impl Piece {
    pub async fn store(
        archive: &Archive,
        of: Lineage,
        entries: Entries,
        log: Option<LogReach>,
    ) -> Result<Self, Error> {
        let (after, last) = entries.span();
        let object = kestrel_net::blocking(move || seal(&entries)).await;
        let (folder, digest) =
            (last / ENTRIES_PER_FOLDER, alloy_primitives::hex::encode(&object[..16]));
        let log = log.map(|it| format!("-{}-{}-{}", it.generation, it.forced_s, it.last_ms));
        let log = log.unwrap_or_default();
        let name = format!("{FOLDER}/{of}/{folder:014}/{after:020}-{last:020}-{digest}{log}");
        let bytes = object.len() as u64;
        archive.store(&name, object).await?;
        Ok(Self { name, after, last, bytes })
    }

    /// How far the log had got when it was stored.
    pub fn log_reach(&self) -> Option<LogReach> {
        let mut numbers =
            self.name.rsplit('/').next()?.split('-').skip(3).map(|it| it.parse().ok());
        let (generation, forced_s) = (numbers.next()??, numbers.next()??);
        Some(LogReach { generation, forced_s, last_ms: numbers.next()?? })
    }

    /// `None` if it is missing or damaged. An archive that is only away is an error.
    pub async fn fetch_whole(&self, archive: &Archive) -> Result<Option<Entries>, Error> {
        let span = (self.after, self.last);
        let check = move |object: kestrel_raft::Bytes| {
            unseal::<Entries>(&object).filter(|entries| entries.span() == span)
        };
        match archive.fetch(&self.name, self.bytes, check).await {
            Err(Error::Missing(_) | Error::Damaged(_)) => Ok(None),
            read => read.map(Some),
        }
    }

    /// As [`Piece::fetch_whole`], for each in turn.
    pub fn fetch_each(
        archive: &Archive,
        pieces: Vec<Self>,
    ) -> impl Stream<Item = anyhow::Result<(Self, Option<Entries>)>> + Unpin {
        let fetch = |piece: Self| {
            let archive = archive.clone();
            tokio::spawn(async move { piece.fetch_whole(&archive).await.map(|it| (piece, it)) })
        };
        stream::iter(pieces).map(fetch).buffered(PIECES_AHEAD).map(|fetched| Ok(fetched??))
    }

    /// Those that end after entry `index`, in order.
    pub async fn after(archive: &Archive, of: Lineage, index: u64) -> Result<Vec<Self>, Error> {
        let mut folders = folders(archive, of).await?;
        folders.retain(|number| *number >= index / ENTRIES_PER_FOLDER);
        let mut pieces = Self::within(archive, of, folders).await?;
        pieces.retain(|piece| piece.last > index);
        Ok(pieces)
    }

    /// Those of the first folder and the last, in the order of their ends.
    pub async fn oldest_and_newest(archive: &Archive, of: Lineage) -> Result<Vec<Self>, Error> {
        let mut folders = folders(archive, of).await?;
        if folders.len() > 2 {
            folders.drain(1..folders.len() - 1);
        }
        let mut pieces = Self::within(archive, of, folders).await?;
        pieces.sort_by_key(|piece| piece.last);
        Ok(pieces)
    }

    async fn within(archive: &Archive, of: Lineage, folders: Vec<u64>) -> Result<Vec<Self>, Error> {
        let mut found = Vec::new();
        for number in folders {
            let folder = format!("{FOLDER}/{of}/{number:014}");
            let listed = archive.list(&folder).await?;
            found.extend(listed.iter().flat_map(|(name, size)| Self::named(&folder, name, *size)));
        }
        found.sort();
        Ok(found)
    }

    fn named(folder: &str, name: &str, bytes: Option<u64>) -> Option<Self> {
        let mut numbers = name.split('-').map(|number| number.parse().ok());
        let (after, last) = (numbers.next()??, numbers.next()??);
        Some(Self { name: format!("{folder}/{name}"), after, last, bytes: bytes? })
    }
}

async fn folders(archive: &Archive, of: Lineage) -> Result<Vec<u64>, Error> {
    let listed = archive.list(&format!("{FOLDER}/{of}")).await?;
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
        let piece = |(after, last)| Piece { name: String::new(), after, last, bytes: 0 };
        let found = [(0, 4), (4, 9), (4, 12), (9, 11), (12, 20), (21, 30), (30, 31)].map(piece);
        let chain = |index| Vec::from_iter(reach(index, &found).cloned());
        assert_eq!(chain(6), [(4, 9), (4, 12), (12, 20)].map(piece));
        assert_eq!((chain(20).len(), chain(21).len()), (0, 2));
    }
}
