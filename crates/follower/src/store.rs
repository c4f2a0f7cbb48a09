//! The folder of checkpoints: at most one whole snapshot, and a chain of deltas after it.
//!
//! With no snapshot, the chain starts at genesis. Each file appears in one step, and a snapshot is
//! on disk before the files that it replaces are removed, so a crash leaves a chain that can be
//! read.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use kestrel_chain::Block;
use kestrel_net::SetupError;
use kestrel_node::Node;
use kestrel_protocol::Params;

use super::StartError;
use super::format::{self, Base, FormatError, Summary, VERSION};

/// A new snapshot is written when the deltas reach this share of the last, give or take a third so
/// that nodes do not all write theirs at once. Less would shorten a start, and write more.
const DELTA_SHARE: f64 = 1.0;
/// A smaller snapshot counts as this large: so few deltas are quick to read.
const LEAST_SNAPSHOT_BYTES: u64 = 128 << 20;
const MAX_DELTAS: u64 = 512;
/// Writes are synced in pieces of this size, so that no other sync on the disk waits behind more.
pub(super) const SYNC_BYTES: u64 = 4 << 20;

const SNAPSHOT: &str = "image";
const DELTA: &str = "delta";

pub(super) fn folder(node: &Node) -> PathBuf {
    node.data_dir.join("checkpoints")
}

pub(super) fn is_checkpoint(name: &str) -> bool {
    !name.contains('/')
        && [SNAPSHOT, DELTA].iter().any(|kind| number(Path::new(name), kind).is_some())
}

pub(super) struct Store {
    folder: PathBuf,
    /// The newest block that the folder leads to. With none, the next file is a snapshot.
    base: Option<Base>,
    snapshot_bytes: u64,
    delta_bytes: u64,
    deltas: u64,
    jitter: f64,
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
        let numbered = |kind: &'static str| {
            files
                .iter()
                .filter_map(move |path| Some((number(path, kind).filter(|n| *n <= latest)?, path)))
        };
        let mut store = Self::new(folder.clone());
        let mut used = Vec::new();
        let mut snapshot = None;
        for (_, path) in numbered(SNAPSHOT).rev() {
            if let Some((block, bytes)) = read(path, params, None)? {
                (snapshot, store.snapshot_bytes) = (Some(block), bytes);
                used.push(path);
                break;
            }
        }
        let mut head = snapshot.map_or_else(genesis, Ok)?;
        let first = head.header.number;
        let deltas = numbered(DELTA).filter(|(number, _)| *number > first);
        let deltas: Vec<_> = deltas.map(|(_, path)| path).collect();
        if let Ok(Some(block)) = read_together(&head, params, &deltas) {
            head = block;
            used.extend(&deltas);
        } else {
            // A delta whose last sync failed may lie between two that follow each other.
            for &path in &deltas {
                if let Some((block, _)) = read(path, params, Some(&Base::from(&head)))? {
                    head = block;
                    used.push(path);
                }
            }
        }
        for path in deltas.iter().filter(|path| used.contains(path)) {
            store.count_delta(path.metadata().map_err(SetupError::io(path))?.len());
        }
        for path in files.iter().filter(|path| !used.contains(path)) {
            fs::remove_file(path).map_err(SetupError::io(path))?;
        }
        if !used.is_empty() {
            tracing::info!(
                number = head.header.number,
                files = used.len(),
                "resuming from a checkpoint"
            );
        }
        store.base = Some(Base::from(&head));
        Ok((store, head))
    }

    fn new(folder: PathBuf) -> Self {
        let jitter = rand::random_range(0.67..1.33);
        Self { folder, base: None, snapshot_bytes: 0, delta_bytes: 0, deltas: 0, jitter }
    }

    /// For a node that starts from a block which did not come from here.
    pub fn without_base(self) -> Self {
        Self::new(self.folder)
    }

    /// Counts genesis as a snapshot of this size, if the chain of deltas starts there.
    pub fn with_genesis_bytes(self, bytes: u64) -> Self {
        Self {
            snapshot_bytes: if self.snapshot_bytes == 0 { bytes } else { self.snapshot_bytes },
            ..self
        }
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.snapshot_bytes
    }

    /// What a start would read.
    pub fn bytes(&self) -> u64 {
        self.snapshot_bytes + self.delta_bytes
    }

    pub fn has_base(&self) -> bool {
        self.base.is_some()
    }

    /// Makes a later block the one that [`Store::open`] gives. After an error, it gives that block
    /// or the one before.
    pub fn save(&mut self, block: &Block) -> io::Result<()> {
        let budget = self.snapshot_bytes.max(LEAST_SNAPSHOT_BYTES) as f64 * DELTA_SHARE;
        let spent =
            f64::max(self.delta_bytes as f64 / budget, self.deltas as f64 / MAX_DELTAS as f64);
        let base = self.base.as_ref().filter(|_| spent < self.jitter);
        let kind = if base.is_some() { DELTA } else { SNAPSHOT };
        let path = self.folder.join(format!("{:020}.{kind}", block.header.number));

        // The temporary file is removed when it is dropped, so a full disk gets its space back.
        let temporary = tempfile::NamedTempFile::new_in(&self.folder)?;
        let mut writer = SyncingWriter { file: temporary.as_file(), bytes: 0 };
        format::write(block, base, &mut writer)?;
        let bytes = writer.bytes;
        temporary.persist(&path)?;
        File::open(&self.folder)?.sync_all()?;
        metrics::counter!("kestrel_checkpoint_bytes_total", "kind" => kind).increment(bytes);

        if kind == DELTA {
            self.base = Some(block.into());
            self.count_delta(bytes);
            return Ok(());
        }
        *self = Self {
            base: Some(block.into()),
            snapshot_bytes: bytes,
            ..Self::new(self.folder.clone())
        };
        list(&self.folder)?.into_iter().filter(|old| *old != path).try_for_each(fs::remove_file)
    }

    fn count_delta(&mut self, bytes: u64) {
        self.deltas += 1;
        self.delta_bytes += bytes;
    }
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
    path.file_name()?.to_str()?.strip_suffix(kind)?.strip_suffix('.')?.parse().ok()
}

/// The block that all of `deltas` lead to. It is much faster than reading one at a time, but an
/// error does not say which of them are good.
fn read_together(
    base: &Block,
    params: &Params,
    deltas: &[&PathBuf],
) -> Result<Option<Block>, FormatError> {
    let mut last = base.checkpoint();
    let state = base.state.read_deltas(deltas.iter().map(|path| {
        let mut input = BufReader::new(File::open(path)?);
        let next = Summary::read(&mut input).and_then(|it| it.checkpoint_after(Some(&last)));
        last = next.map_err(io::Error::other)?;
        Ok(input)
    }))?;
    Ok((!deltas.is_empty()).then(|| Block::from_checkpoint(params, last, state)).transpose()?)
}

/// A file's block and size, or `None` if it is of no use. Another release's file is an error.
fn read(
    path: &Path,
    params: &Params,
    base: Option<&Base>,
) -> Result<Option<(Block, u64)>, SetupError> {
    let read = || {
        let mut input = BufReader::new(File::open(path)?);
        let block = Summary::read(&mut input)?.read_block(params, base, &mut input)?;
        Ok((block, input.get_ref().metadata()?.len()))
    };
    match read() {
        Ok(found) => Ok(Some(found)),
        Err(FormatError::UnknownVersion(found)) => {
            Err(SetupError::Version { path: path.into(), found, known: VERSION })
        }
        Err(error) => {
            tracing::warn!(path = %path.display(), %error, "discarding a checkpoint");
            metrics::counter!("kestrel_checkpoints_discarded_total").increment(1);
            Ok(None)
        }
    }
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
