//! Where a follower's data waits after a restore.
//!
//! If the archive has lost part of the log, a follower's files may be the last copy of the wallets'
//! state and of the receipts. So a restore only moves them, to `set-aside/KIND/NUMBER`, from where the
//! follower takes back what the restored chain still has.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

const FOLDER: &str = "set-aside";

/// One of a follower's folders, with a copy from each restore since the chain last moved.
#[derive(Clone)]
pub struct SetAside {
    data_dir: PathBuf,
    kind: &'static str,
}

impl SetAside {
    pub fn checkpoints(data_dir: &Path) -> Self {
        Self { data_dir: data_dir.into(), kind: "checkpoints" }
    }

    pub fn history(data_dir: &Path) -> Self {
        Self { data_dir: data_dir.into(), kind: "history" }
    }

    fn folder(&self) -> PathBuf {
        self.data_dir.join(FOLDER).join(self.kind)
    }

    /// Whether a restore has come since [`SetAside::delete`], even if it found nothing to move.
    pub fn exists(&self) -> bool {
        self.folder().exists()
    }

    /// The oldest first.
    pub fn copies(&self) -> io::Result<Vec<PathBuf>> {
        let entries = if_present(fs::read_dir(self.folder()))?.into_iter().flatten();
        let mut copies = entries.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        copies.sort();
        Ok(copies)
    }

    /// The path for one more copy, which does not exist yet.
    pub fn next_copy(&self) -> io::Result<PathBuf> {
        fs::create_dir_all(self.folder())?;
        let mut paths = (1u64..).map(|number| self.folder().join(format!("{number:04}")));
        Ok(paths.find(|path| !path.exists()).expect("some number is free"))
    }

    /// Moves the folder that was in use. It is safe to repeat after a crash.
    pub(crate) fn take_current(&self) -> io::Result<()> {
        let (copy, sync) = (self.next_copy()?, |folder: &Path| File::open(folder)?.sync_all());
        sync(&self.data_dir.join(FOLDER))?;
        sync(&self.data_dir)?;
        if_present(fs::rename(self.data_dir.join(self.kind), copy))?;
        sync(&self.folder())
    }

    pub fn delete(&self) -> io::Result<()> {
        if_present(fs::remove_dir_all(self.folder()))?;
        match fs::remove_dir(self.data_dir.join(FOLDER)) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
            removed => if_present(removed).map(drop),
        }
    }
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
