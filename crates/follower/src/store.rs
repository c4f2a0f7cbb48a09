//! The folder of checkpoints: at most one whole snapshot, and a chain of deltas after it.
//!
//! With no snapshot, the chain starts at genesis. Each file appears in one step, and a snapshot is
//! on disk before the files that it replaces are removed, so a crash leaves a chain that can be
//! read.
//!
//! The chain may end with *provisional* files, whose blocks were in flight. Each is renamed once its
//! block is committed, and removed if that is lost, after which the next file is a snapshot. A provisional snapshot replaces nothing yet.

mod load;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use kestrel_chain::{Block, StateView};
use kestrel_net::SetupError;
use kestrel_node::Node;
use kestrel_protocol::{BlockHash, Params, Proposal};

use super::format::{self, Base, Summary};
use super::{Saved, StartError};

const LEAST_DELTAS: u64 = 16;
const MAX_DELTAS: u64 = 512;
/// Writes are synced in pieces of this size, so that no other sync on the disk waits behind more.
pub(super) const SYNC_BYTES: u64 = 4 << 20;

const SNAPSHOT: &str = "image";
const DELTA: &str = "delta";
pub(super) const PROVISIONAL: &str = ".provisional";

pub(super) fn folder(node: &Node) -> PathBuf {
    node.data_dir.join("checkpoints")
}

pub(super) fn is_checkpoint(name: &str) -> bool {
    !name.contains('/')
        && [SNAPSHOT, DELTA].iter().any(|kind| number(Path::new(name), kind).is_some())
}

pub(super) fn has_checkpoint(folder: &Path) -> bool {
    list(folder).map_or(true, |files| files.iter().any(|path| is_checkpoint(&name(path))))
}

pub(super) struct Store {
    folder: PathBuf,
    last: Last,
    /// Oldest first.
    provisional: VecDeque<Provisional>,
}

/// Where the chain of files ends.
struct Last {
    /// With none, the next file is a snapshot.
    base: Option<Base>,
    snapshot_bytes: u64,
    delta_bytes: u64,
    deltas: u64,
    jitter: f64,
}

impl Last {
    fn new() -> Self {
        let jitter = rand::random_range(0.67..1.33);
        Self { base: None, snapshot_bytes: 0, delta_bytes: 0, deltas: 0, jitter }
    }

    /// A new snapshot is written when the deltas reach this size, give or take a third so that nodes do
    /// not all write theirs at once. Less would write more, and more would need a larger disk and slow
    /// a start. Large deltas get more, or snapshots would come every minute and be half of the bytes.
    fn delta_budget(&self) -> u64 {
        let for_large =
            (LEAST_DELTAS * self.delta_bytes / self.deltas.max(1)).min(3 * self.snapshot_bytes);
        self.snapshot_bytes.max(for_large).clamp(128 << 20, 1 << 30).max(self.snapshot_bytes / 3)
    }

    fn count_delta(&mut self, bytes: u64) {
        self.deltas += 1;
        self.delta_bytes += bytes;
    }
}

struct Provisional {
    path: PathBuf,
    number: u64,
    hash: BlockHash,
}

/// A block to save.
#[derive(Clone)]
pub(super) struct Offer {
    pub block: Arc<Block>,
    /// The last committed block among it and its ancestors.
    pub committed: u64,
    pub note: Bytes,
}

impl From<Arc<Block>> for Offer {
    fn from(block: Arc<Block>) -> Self {
        Self { committed: block.header.number, block, note: Bytes::new() }
    }
}

/// What goes with a start from a provisional file.
pub(super) struct ProvisionalStart {
    pub note: Bytes,
    /// The block of the last file that is not provisional.
    pub committed: Option<Proposal>,
}

impl Store {
    /// Reads as far as the files are good, up to block `latest`, and removes all the others.
    pub fn open(
        folder: PathBuf,
        params: &Params,
        latest: u64,
        genesis: impl FnOnce() -> Result<Block, StartError>,
    ) -> Result<(Self, Block), StartError> {
        fs::create_dir_all(&folder).map_err(SetupError::io(&folder))?;
        let files = list(&folder).map_err(SetupError::io(&folder))?;
        let (head, used) = load::newest(&files, params, latest, genesis)?;
        let mut store = Self::new(folder.clone());
        for path in &used {
            let bytes = path.metadata().map_err(SetupError::io(path))?.len();
            match number(path, SNAPSHOT) {
                Some(_) => store.last.snapshot_bytes = bytes,
                None => store.last.count_delta(bytes),
            }
        }
        for path in used.iter().filter(|path| is_provisional(path)) {
            let header = summary(path).map_err(SetupError::io(path))?.proposal().header.clone();
            let (path, number, hash) = (path.to_path_buf(), header.number, header.hash());
            store.provisional.push_back(Provisional { path, number, hash });
        }
        // What a provisional snapshot is to replace stays until then.
        let kept_before = store
            .provisional
            .front()
            .map(|it| &it.path)
            .filter(|it| number(it, SNAPSHOT).is_some());
        let is_kept = |path: &&PathBuf| {
            used.contains(path) || Some(*path) < kept_before && is_checkpoint(&name(path))
        };
        for path in files.iter().filter(|path| !is_kept(path)) {
            fs::remove_file(path).map_err(SetupError::io(path))?;
        }
        if !used.is_empty() {
            tracing::info!(
                number = head.header.number,
                files = used.len(),
                "resuming from a checkpoint"
            );
        }
        store.last.base = Some(Base::from(&head));
        Ok((store, head))
    }

    /// For a node that starts from a block which did not come from here.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, last: Last::new(), provisional: VecDeque::new() }
    }

    #[cfg(test)]
    pub fn without_base(self) -> Self {
        Self::new(self.folder)
    }

    /// Counts genesis as a snapshot of this size, if the chain of deltas starts there.
    pub fn with_genesis_bytes(mut self, bytes: u64) -> Self {
        if self.last.snapshot_bytes == 0 {
            self.last.snapshot_bytes = bytes;
        }
        self
    }

    /// What a start would reach and read.
    pub fn saved(&self) -> Option<Saved> {
        let number = self.last.base.as_ref()?.checkpoint.proposal.header.number;
        Some(Saved { number, bytes: self.last.snapshot_bytes + self.last.delta_bytes })
    }

    /// `None` unless the chain ends with a provisional file.
    pub fn provisional_start(&self) -> io::Result<Option<ProvisionalStart>> {
        let Some(last) = self.provisional.back() else { return Ok(None) };
        let files = list(&self.folder)?.into_iter().rev().filter(|path| !is_provisional(path));
        let committed = files.filter_map(|path| summary(&path).ok()).next();
        let committed = committed.map(|summary| summary.proposal().clone());
        Ok(Some(ProvisionalStart { note: summary(&last.path)?.note, committed }))
    }

    /// Makes a later block the one that [`Store::open`] gives. After an error, it gives that block
    /// or an earlier one. Returns the bytes written.
    pub fn save(&mut self, offer: &Offer) -> io::Result<u64> {
        self.settle(offer)?;
        let (block, last) = (&*offer.block, &self.last);
        let number = block.header.number;
        if self.saved().is_some_and(|saved| saved.number >= number) {
            return Ok(0);
        }
        let budget = last.delta_budget() as f64;
        let spent =
            f64::max(last.delta_bytes as f64 / budget, last.deltas as f64 / MAX_DELTAS as f64);
        let base = last.base.as_ref().filter(|_| spent < last.jitter);
        let kind = if base.is_some() { DELTA } else { SNAPSHOT };
        let is_committed = number <= offer.committed;
        let suffix = if is_committed { "" } else { PROVISIONAL };
        let path = self.folder.join(format!("{number:020}.{kind}{suffix}"));

        // The temporary file is removed when it is dropped, so a full disk gets its space back.
        let temporary = tempfile::NamedTempFile::new_in(&self.folder)?;
        let mut writer = SyncingWriter { file: temporary.as_file(), bytes: 0 };
        format::write(block, base, offer.note.clone(), &mut writer)?;
        let bytes = writer.bytes;
        // After a failure here the file may be in the folder or not, so no delta can follow.
        self.last.base = None;
        temporary.persist(&path)?;
        File::open(&self.folder)?.sync_all()?;
        metrics::counter!("kestrel_checkpoint_bytes_total", "kind" => kind).increment(bytes);

        match kind {
            DELTA => self.last.count_delta(bytes),
            _ => self.last = Last { snapshot_bytes: bytes, ..Last::new() },
        }
        self.last.base = Some(block.into());
        if !is_committed {
            self.provisional.push_back(Provisional { path, number, hash: block.hash() });
            return Ok(bytes);
        }
        self.remove_replaced_by(&path).map(|()| bytes)
    }

    /// Removes the provisional files that do not lead to `offer`, and renames those that are committed.
    fn settle(&mut self, Offer { block, committed, .. }: &Offer) -> io::Result<()> {
        let leads = |it: &Provisional| {
            [block.hash(), block.env().ancestors.hash(it.number)].contains(&it.hash)
        };
        while let Some(lost) = self.provisional.back().filter(|it| !leads(it)) {
            fs::remove_file(&lost.path)?;
            // Keeping the state before each file, for so rare a case, would double the node's size.
            self.last = Last::new();
            self.provisional.pop_back();
        }
        while let Some(first) = self.provisional.front().filter(|it| it.number <= *committed) {
            let path = first.path.with_extension("");
            fs::rename(&first.path, &path)?;
            self.provisional.pop_front();
            File::open(&self.folder)?.sync_all()?;
            self.remove_replaced_by(&path)?;
        }
        Ok(())
    }

    /// If `path` is a snapshot, removes all but it and the provisional files that follow it.
    fn remove_replaced_by(&self, path: &Path) -> io::Result<()> {
        if number(path, SNAPSHOT).is_none() {
            return Ok(());
        }
        let is_kept =
            |old: &PathBuf| old == path || self.provisional.iter().any(|it| it.path == *old);
        list(&self.folder)?.into_iter().filter(|old| !is_kept(old)).try_for_each(fs::remove_file)
    }
}

/// Leaves only the files of committed blocks.
pub fn discard_provisional(node: &Node) -> io::Result<()> {
    let paths = list(&folder(node))?.into_iter().rev();
    paths.filter(|path| is_provisional(path)).try_for_each(fs::remove_file)
}

/// The folder's checkpoints, each with its block's number, the oldest first.
pub(super) fn numbered(folder: &Path) -> io::Result<impl Iterator<Item = (u64, PathBuf)> + use<>> {
    let with_number =
        |path: PathBuf| Some((number(&path, SNAPSHOT).or(number(&path, DELTA))?, path));
    Ok(list(folder)?.into_iter().filter_map(with_number))
}

/// The last committed block that the folder has a file for, or 0.
pub(super) fn last_committed(folder: &Path) -> u64 {
    let files = numbered(folder).into_iter().flatten();
    files.filter(|(_, path)| !is_provisional(path)).last().map_or(0, |(number, _)| number)
}

/// Replaces `folder` with one that has the checkpoint `last`, whose block is committed, and those
/// before it. They stay in their own folder too.
pub(super) fn link_up_to(last: &Path, folder: &Path) -> io::Result<()> {
    let draft = folder.with_extension("new");
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    fs::create_dir(&draft)?;
    for (_, path) in numbered(&last.with_file_name(""))?.filter(|(_, path)| **path <= *last) {
        fs::hard_link(&path, draft.join(name(&path).trim_end_matches(PROVISIONAL)))?;
    }
    File::open(&draft)?.sync_all()?;
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::rename(draft, folder)?;
    File::open(folder.join(".."))?.sync_all()
}

fn name(path: &Path) -> Cow<'_, str> {
    path.file_name().unwrap_or_default().to_string_lossy()
}

fn is_provisional(path: &Path) -> bool {
    name(path).ends_with(PROVISIONAL)
}

pub(super) fn summary(path: &Path) -> io::Result<Summary> {
    Summary::read(BufReader::new(File::open(path)?)).map_err(io::Error::other)
}

/// The folder's files, oldest block first.
pub(super) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

fn number(path: &Path, kind: &str) -> Option<u64> {
    let name = name(path);
    name.strip_suffix(PROVISIONAL)
        .unwrap_or(&name)
        .strip_suffix(kind)?
        .strip_suffix('.')?
        .parse()
        .ok()
}

struct SyncingWriter<'a> {
    file: &'a File,
    bytes: u64,
}

impl Write for SyncingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let capacity = SYNC_BYTES - self.bytes % SYNC_BYTES;
        let written = self.file.write(&bytes[..bytes.len().min(capacity as usize)])?;
        self.bytes += written as u64;
        if written as u64 == capacity {
            self.flush()?;
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_deltas_may_outgrow_their_snapshot_and_never_past_a_gibibyte() {
        let budget_mib = |snapshot_mib: u64, delta_mib: u64| {
            let mut last = Last { snapshot_bytes: snapshot_mib << 20, ..Last::new() };
            (0..3).for_each(|_| last.count_delta(delta_mib << 20));
            last.delta_budget() >> 20
        };
        assert_eq!([2, 40, 80].map(|it| budget_mib(370, it)), [370, 640, 1_024]);
        assert_eq!([budget_mib(40, 40), budget_mib(9_000, 300)], [128, 3_000]);
    }
}
