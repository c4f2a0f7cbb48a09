//! Keeps a filter across a restart. Stock clients give up on a filter that is gone, or install
//! another at the head, and either way miss what happened while the node was down.
//!
//! Each has a file, which holds what it matches. The name says where it has got to, so a poll costs
//! one rename. Syncs are shared, and have a thread of their own, so a slow disk takes no worker.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use alloy_primitives::U128;
use alloy_rpc_types_eth::Filter;
use kestrel_net::batcher::{Batcher, Shape};

const SYNCS: Shape = Shape { queue: 4_096, batch: 4_096, slots: 1 };
/// How long a reply waits for the disk. A client that gave up on a poll would lose its changes.
const SYNC_TIME: Duration = Duration::from_secs(3);

/// Makes the names in the folder durable, and each new file that it is given.
pub struct Syncer(Batcher<Option<PathBuf>, bool>);

impl Syncer {
    pub fn spawn(folder: PathBuf) -> Self {
        let sync = |path: &Path| fs::File::open(path).and_then(|it| it.sync_all()).is_ok();
        Self(Batcher::spawn_blocking(SYNCS, move |files: Vec<Option<PathBuf>>| {
            // The first file makes the folder.
            let is_listed = files.iter().all(Option::is_none) || sync(&folder.join(".."));
            let are_synced = Vec::from_iter(files.iter().map(|it| it.as_deref().is_none_or(sync)));
            let are_named = is_listed && sync(&folder);
            are_synced.into_iter().map(|is_synced| is_synced && are_named).collect()
        }))
    }

    pub async fn sync(&self, new_file: Option<PathBuf>) -> io::Result<()> {
        match tokio::time::timeout(SYNC_TIME, self.0.submit(new_file)).await {
            Ok(Ok(true)) => Ok(()),
            _ => Err(io::Error::other("the disk has not synced it")),
        }
    }
}

/// Where a filter has got to.
#[derive(Clone, Copy, PartialEq)]
pub struct Mark {
    /// The first block that it has not been given.
    pub next: u64,
    /// A later recovery may have undone blocks before that.
    pub recovery: u64,
}

pub struct Saved {
    pub id: U128,
    pub mark: Mark,
    folder: PathBuf,
}

impl Saved {
    /// A filter of blocks has no `logs`.
    pub fn create(folder: &Path, id: U128, mark: Mark, logs: Option<&Filter>) -> io::Result<Self> {
        let saved = Self { id, mark, folder: folder.into() };
        fs::create_dir_all(folder)?;
        fs::write(saved.path(mark), serde_json::to_vec(&logs)?)?;
        Ok(saved)
    }

    /// Those in `folder`. It deletes what it cannot read.
    pub fn load(folder: &Path) -> impl Iterator<Item = (Self, Option<Filter>)> {
        let read = |path: &Path| {
            let mut name = path.file_name()?.to_str()?.split('-');
            let id = name.next()?.parse().ok()?;
            let mut number = || name.next()?.parse().ok();
            let mark = Mark { next: number()?, recovery: number()? };
            let logs = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
            Some((Self { id, mark, folder: folder.into() }, logs))
        };
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(move |entry| {
            read(&entry.path()).or_else(|| fs::remove_file(entry.path()).ok().and(None))
        })
    }

    pub fn move_to(&mut self, mark: Mark) -> io::Result<()> {
        if mark != self.mark {
            fs::rename(self.path(self.mark), self.path(mark))?;
            self.mark = mark;
        }
        Ok(())
    }

    pub fn delete(self) {
        if let Err(error) = fs::remove_file(self.path(self.mark)) {
            tracing::warn!(%error, "cannot delete a filter's file");
        }
    }

    pub fn file(&self) -> PathBuf {
        self.path(self.mark)
    }

    fn path(&self, Mark { next, recovery }: Mark) -> PathBuf {
        self.folder.join(format!("{:#x}-{next}-{recovery}", self.id))
    }
}
