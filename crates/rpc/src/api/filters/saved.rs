//! Keeps a filter across a restart. Stock clients give up on a filter that is gone, or install
//! another at the head, and either way miss what happened while the node was down.
//!
//! Each has a file, which holds what it matches. The name says where it has got to, so a poll costs
//! one rename. Nothing is synced: after a power cut a filter may be gone, or repeat its last changes.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use alloy_primitives::U128;
use alloy_rpc_types_eth::Filter;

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

    fn path(&self, Mark { next, recovery }: Mark) -> PathBuf {
        self.folder.join(format!("{:#x}-{next}-{recovery}", self.id))
    }
}
