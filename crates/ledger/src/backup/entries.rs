//! Pieces of the Raft log, named `entries/LINEAGE/FOLDER/AFTER-LAST` by the indexes that they span.
//!
//! Two leaders' pieces may overlap, and then agree, since all their entries were committed.

use kestrel_archive::{Archive, Error};
use kestrel_raft::admin::Entries;

use super::{Lineage, seal, unseal};

/// About an hour's worth, so that finding the pieces after a snapshot lists few others.
const ENTRIES_PER_FOLDER: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Piece {
    pub name: String,
    pub after: u64,
    pub last: u64,
    pub bytes: u64,
}

impl Lineage {
    fn folder(&self) -> String {
        format!("entries/{}-{:x}-{}", self.identity.generation, self.identity.id, self.forced_s)
    }
}

impl Piece {
    pub async fn store(archive: &Archive, of: Lineage, entries: Entries) -> Result<Self, Error> {
        let (after, last) = entries.span();
        let name =
            format!("{}/{:014}/{after:020}-{last:020}", of.folder(), last / ENTRIES_PER_FOLDER);
        let object = kestrel_net::blocking(move || seal(&entries)).await;
        let bytes = object.len() as u64;
        archive.store(&name, object).await?;
        Ok(Self { name, after, last, bytes })
    }

    pub async fn fetch(&self, archive: &Archive) -> Result<Entries, Error> {
        let span = (self.after, self.last);
        let check = move |object: kestrel_raft::Bytes| {
            unseal::<Entries>(&object).filter(|entries| entries.span() == span)
        };
        archive.fetch(&self.name, self.bytes, check).await
    }

    fn named(folder: &str, name: &str, bytes: Option<u64>) -> Option<Self> {
        let (after, last) = name.split_once('-')?;
        let (after, last) = (after.parse().ok()?, last.parse().ok()?);
        Some(Self { name: format!("{folder}/{name}"), after, last, bytes: bytes? })
    }
}

/// The pieces that go on from one entry.
#[derive(Debug, Default)]
pub(super) struct Chain {
    pub pieces: Vec<Piece>,
    /// Whether there are later ones, beyond a gap.
    pub has_gap: bool,
}

impl Chain {
    pub async fn find(archive: &Archive, of: Lineage, index: u64) -> Result<Self, Error> {
        let mut found = Vec::new();
        for (number, _) in archive.list(&of.folder()).await? {
            if number.parse().is_ok_and(|number: u64| number >= index / ENTRIES_PER_FOLDER) {
                let folder = format!("{}/{number}", of.folder());
                let listed = archive.list(&folder).await?;
                found.extend(
                    listed.iter().flat_map(|(name, size)| Piece::named(&folder, name, *size)),
                );
            }
        }
        Ok(Self::from(index, found))
    }

    fn from(mut reached: u64, mut found: Vec<Piece>) -> Self {
        found.sort_by_key(|piece| piece.after);
        let mut chain = Self::default();
        for piece in found {
            chain.has_gap |= piece.after > reached;
            if !chain.has_gap && piece.last > reached {
                reached = piece.last;
                chain.pieces.push(piece);
            }
        }
        chain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_passes_through_overlaps_and_ends_at_a_gap() {
        let piece = |(after, last)| Piece { name: String::new(), after, last, bytes: 0 };
        let found = [(0, 4), (4, 9), (4, 12), (9, 11), (12, 20), (21, 30), (30, 31)].map(piece);
        let chain = |index| Chain::from(index, found.to_vec());
        assert_eq!(chain(6).pieces, [(4, 9), (4, 12), (12, 20)].map(piece));
        assert!(chain(6).has_gap && chain(20).pieces.is_empty());
        assert_eq!((chain(21).pieces.len(), chain(21).has_gap), (2, false));
    }
}
