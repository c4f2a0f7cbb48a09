//! The point that the last clean audit reached, in a file.
//!
//! The file has four parts: a summary, the ID of every leg so far in order, a hash of those two, and
//! the block with its state. The IDs are only ever streamed, so their number costs no memory.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufReader, BufWriter, Read, Seek, Write},
    path::Path,
    sync::Arc,
};

use alloy_primitives::{B256, FixedBytes, Keccak256};
use anyhow::{Context, ensure};
use kestrel_chain::Block;
use kestrel_follower::{read_snapshot, write_snapshot};
use kestrel_protocol::{BlockHash, Genesis};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{blocks::Carried, report::Counts, statements::Statement};

const MAGIC: &[u8] = b"kestrel audit point 1\n";

/// As much of an ID as an address has of its hash.
type ShortId = FixedBytes<20>;

pub fn shorten(id: B256) -> ShortId {
    ShortId::from_slice(&id[..ShortId::len_bytes()])
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub genesis: BlockHash,
    /// It rises with each restore or forced recovery of Harrowgate.
    pub numbers_base: u64,
    /// `counts.legs` is also the number of IDs that follow.
    pub counts: Counts,
    pub carried: Carried,
    /// Each as far as it had come before the first leg of a later block.
    pub statements: BTreeMap<String, Statement>,
    /// For each rpc node that fell short of the point, the last block that it was checked for. This is
    /// stored after the rest, and release 0.2.0 left it out.
    #[serde(skip)]
    pub served: BTreeMap<String, u64>,
}

/// The file that an audit goes on from. It stays open, since another audit may replace it meanwhile.
pub struct Earlier(File);

/// A file's first two parts.
struct Front<'a> {
    file: BufReader<&'a File>,
    hasher: Keccak256,
    ids_left: u64,
}

impl<'a> Front<'a> {
    fn open(Earlier(file): &'a Earlier) -> anyhow::Result<(Self, Summary)> {
        let mut file = BufReader::new(file);
        file.rewind()?;
        let mut front = Self { file, hasher: Keccak256::new(), ids_left: 0 };
        ensure!(front.take(MAGIC.len() as u64)? == MAGIC, "it is not a point of this release");
        let length = u64::from_be_bytes(front.take(8)?[..].try_into()?);
        let bytes = front.take(length)?;
        let (mut summary, rest) = postcard::take_from_bytes::<Summary>(&bytes)?;
        if !rest.is_empty() {
            summary.served = postcard::from_bytes(rest)?;
        }
        front.ids_left = summary.counts.legs;
        Ok((front, summary))
    }

    fn take(&mut self, length: u64) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let found = self.file.by_ref().take(length).read_to_end(&mut bytes)?;
        ensure!(found as u64 == length, "it is cut short");
        self.hasher.update(&bytes);
        Ok(bytes)
    }

    fn next_id(&mut self) -> anyhow::Result<Option<ShortId>> {
        let Some(left) = self.ids_left.checked_sub(1) else { return Ok(None) };
        self.ids_left = left;
        Ok(Some(ShortId::from_slice(&self.take(ShortId::len_bytes() as u64)?)))
    }

    /// Checks the hash, and returns the rest of the file.
    fn finish(mut self) -> anyhow::Result<BufReader<&'a File>> {
        while self.next_id()?.is_some() {}
        let hash = self.hasher.clone().finalize();
        ensure!(self.take(32)? == hash[..], "it is damaged");
        Ok(self.file)
    }
}

pub type Point = (Summary, Arc<Block>);

/// `None` if there is no such file, or it is of another chain.
pub fn read(path: &Path, genesis: &Genesis) -> anyhow::Result<Option<(Point, Earlier)>> {
    let read = || {
        let earlier = Earlier(File::open(path)?);
        let (front, summary) = Front::open(&earlier)?;
        let rest = front.finish()?;
        let is_ours = summary.genesis == genesis.hash;
        let block = is_ours.then(|| read_snapshot(&genesis.params, rest)).transpose()?;
        anyhow::Ok(block.map(|block| ((summary, Arc::new(block)), earlier)))
    };
    let unusable = || format!("cannot go on from {}; --from-genesis replaces it", path.display());
    if path.exists() { read().with_context(unusable) } else { Ok(None) }
}

/// Hands `each` the IDs of the `earlier` point, if there is one, and the `new` ones, in order.
pub fn merge_ids(
    earlier: Option<&Earlier>,
    new: &[ShortId],
    mut each: impl FnMut(ShortId) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let mut new = new.iter().copied().peekable();
    if let Some(earlier) = earlier {
        let (mut front, _) = Front::open(earlier)?;
        while let Some(old) = front.next_id()? {
            std::iter::from_fn(|| new.next_if(|id| *id < old)).try_for_each(&mut each)?;
            each(old)?;
        }
        front.finish().context("cannot read the last audit's point again")?;
    }
    Ok(new.try_for_each(each)?)
}

/// Replaces the file in one step. The IDs are as for [`merge_ids`].
pub fn write(
    path: &Path,
    (summary, block): (&Summary, &Block),
    (earlier, new): (Option<&Earlier>, &[ShortId]),
) -> anyhow::Result<()> {
    let path = std::path::absolute(path)?;
    let mut out = BufWriter::new(NamedTempFile::new_in(path.parent().unwrap_or(&path))?);
    let summary = postcard::to_stdvec(&(summary, &summary.served))?;
    let mut hasher = Keccak256::new();
    let mut put = |bytes: &[u8]| {
        hasher.update(bytes);
        out.write_all(bytes)
    };
    put(&[MAGIC, &(summary.len() as u64).to_be_bytes(), &summary].concat())?;
    merge_ids(earlier, new, |id| put(id.as_slice()))?;
    out.write_all(hasher.finalize().as_slice())?;
    write_snapshot(block, &mut out)?;
    let file = out.into_inner()?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}
