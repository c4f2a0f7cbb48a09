//! Entries in the archive, as `HISTORY/FOLDER/NUMBER-EPOCH-TIME-END-HASH-PARENT-COUNT-DIGEST`.
//!
//! The object holds only the hashes. All else is in its name, so a review reads a day's blocks in a few
//! dozen listings, and fetches only those that refused something. Every rpc node gives a block the
//! same name and bytes, so the archive keeps one copy for all of them.

use alloy_primitives::{B64, Bytes};
use kestrel_archive::{Archive, Created, Error};
use kestrel_protocol::{Position, TxHash, ledger::Recovery, undone::BlockLink};

use crate::{Entry, Sealed};

/// Their place in the rpc nodes' part of the archive. Each function here takes that folder.
pub const FOLDER: &str = "refusals";
/// About one page of a listing.
const BLOCKS_PER_FOLDER: u64 = 1_000;

/// An entry that is yet to be fetched.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub sealed: Sealed,
    pub count: usize,
    pub(crate) digest: B64,
}

fn digest(bytes: &[u8]) -> B64 {
    B64::from_slice(&blake3::hash(bytes).as_bytes()[..B64::len_bytes()])
}

pub(crate) fn digest_of(refused: &[TxHash]) -> B64 {
    digest(&refused.concat())
}

fn folder_of(Recovery { generation, forced_s }: Recovery) -> String {
    format!("{generation}-{forced_s}")
}

impl Object {
    fn name(&self) -> String {
        let Self { sealed: Sealed { block, history, epoch }, count, digest } = self;
        let BlockLink { number, hash, parent, timestamp_s, end: Position(end) } = block;
        format!(
            "{}/{}/{number}-{epoch}-{timestamp_s}-{end}-{hash:x}-{parent:x}-{count}-{digest:x}",
            folder_of(*history),
            number / BLOCKS_PER_FOLDER
        )
    }

    fn named(history: Recovery, name: &str) -> Option<Self> {
        let [number, epoch, time, end, hash, parent, count, digest] =
            Vec::from_iter(name.split('-')).try_into().ok()?;
        let block = BlockLink {
            number: number.parse().ok()?,
            hash: hash.parse().ok()?,
            parent: parent.parse().ok()?,
            timestamp_s: time.parse().ok()?,
            end: Position(end.parse().ok()?),
        };
        let sealed = Sealed { block, history, epoch: epoch.parse().ok()? };
        Some(Self { sealed, count: count.parse().ok()?, digest: digest.parse().ok()? })
    }

    pub async fn fetch(&self, archive: &Archive) -> Result<Vec<TxHash>, Error> {
        if self.count == 0 {
            return Ok(Vec::new());
        }
        let (name, expected) = (self.name(), self.digest);
        let check = move |bytes: alloy_primitives::bytes::Bytes| {
            let hashes = || bytes.as_chunks().0.iter().map(TxHash::from).collect();
            (digest(&bytes) == expected).then(hashes)
        };
        archive.fetch(&name, self.count.saturating_mul(TxHash::len_bytes()) as u64, check).await
    }
}

pub(crate) async fn store(archive: &Archive, entry: &Entry) -> Result<(), Error> {
    let Bytes(bytes) = entry.refused.iter().flatten().copied().collect();
    let (sealed, count) = (entry.sealed, entry.refused.len());
    let name = Object { sealed, count, digest: digest(&bytes) }.name();
    match archive.fill(&name, bytes.clone()).await? {
        Created::Ours => Ok(()),
        Created::Taken(_damaged) => archive.store(&name, bytes).await,
    }
}

/// Those of Harrowgate's histories that have any entry.
pub async fn histories(archive: &Archive) -> Result<Vec<Recovery>, Error> {
    let parse = |(name, _): &(String, _)| {
        let (generation, forced_s) = name.split_once('-')?;
        Some(Recovery { generation: generation.parse().ok()?, forced_s: forced_s.parse().ok()? })
    };
    Ok(archive.list("").await?.iter().filter_map(parse).collect())
}

/// Lists a history's objects a folder at a time, from the newest, until one shows that older ones
/// `are_needless`.
pub async fn list(
    archive: &Archive,
    history: Recovery,
    mut are_needless: impl FnMut(&[Object]) -> bool,
) -> Result<Vec<Object>, Error> {
    let (of_history, mut found) = (folder_of(history), Vec::new());
    let folders = archive.list(&of_history).await?;
    let mut folders = Vec::from_iter(folders.iter().filter_map(|it| it.0.parse::<u64>().ok()));
    folders.sort_unstable();
    for folder in folders.into_iter().rev() {
        let (names, before) = (archive.list(&format!("{of_history}/{folder}")).await?, found.len());
        let objects = names.iter().filter_map(|(name, _)| Object::named(history, name));
        // An old block's name in a newer folder would end the listing too early.
        found.extend(objects.filter(|it| it.sealed.block.number / BLOCKS_PER_FOLDER == folder));
        if are_needless(&found[before..]) {
            break;
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use kestrel_archive::testing::Memory;

    use super::*;
    use crate::testing::{entry, history};

    #[tokio::test]
    async fn nodes_share_one_object_for_a_block_and_damage_is_noticed_and_mended() {
        let (memory, written) = (Memory::default(), entry(0, 5, &[1, 2]));
        let archive = memory.archive(FOLDER);
        for _node in 0..2 {
            store(&archive, &written).await.unwrap();
        }
        assert_eq!(histories(&archive).await, Ok(vec![history(0)]));
        let [object] = &list(&archive, history(0), |_| false).await.unwrap()[..] else { panic!() };
        assert_eq!(object.sealed, written.sealed);

        memory.objects().values_mut().for_each(|bytes| *bytes = vec![9; 64].into());
        assert!(matches!(object.fetch(&archive).await, Err(Error::Damaged(_))));
        store(&archive, &written).await.unwrap();
        assert_eq!(object.fetch(&archive).await, Ok(written.refused));
    }

    #[tokio::test]
    async fn a_listing_goes_back_only_as_far_as_it_must() {
        let archive = Memory::default().archive(FOLDER);
        for number in [999, 2_000, 9_999, 10_000] {
            store(&archive, &entry(0, number, &[])).await.unwrap();
        }
        let stray = Object { sealed: entry(0, 7, &[]).sealed, count: 0, digest: B64::ZERO };
        archive.store(&stray.name().replace("/0/", "/11/"), Default::default()).await.unwrap();
        let number = |object: &Object| object.sealed.block.number;
        let listed = list(&archive, history(0), |some| some.iter().any(|it| number(it) < 5_000));
        assert_eq!(
            Vec::from_iter(listed.await.unwrap().iter().map(number)),
            [10_000, 9_999, 2_000]
        );
    }
}
