//! A file of records that is only appended to, and what a failed sync does to it.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use kestrel_disk::sync_folder;
use kestrel_faults::timed_as_sync;

/// This process has written all of the file, so a sync that succeeds covers all of it.
pub struct Appender {
    file: File,
    synced_bytes: u64,
    pub bytes: u64,
}

impl Appender {
    /// Its folder is yet to be synced.
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self { file: timed_as_sync(|| File::create_new(path))?, synced_bytes: 0, bytes: 0 })
    }

    /// Replaces a file with a new one, durably. That sheds the pages of a sync that failed, which
    /// Linux keeps readable and never writes. Tables that have a link to the old file keep it.
    pub fn replace(path: &Path, contents: &[u8]) -> io::Result<Self> {
        let temporary = path.with_file_name("rewrite.tmp");
        let mut new = Self { file: File::create(&temporary)?, synced_bytes: 0, bytes: 0 };
        new.write(contents)?;
        new.sync()?;
        fs::rename(temporary, path)?;
        sync_folder(path.parent().unwrap_or(path))?;
        Ok(new)
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.bytes += bytes.len() as u64;
        timed_as_sync(|| self.file.write_all(bytes)).inspect_err(|_| self.drop_unsynced())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced_bytes < self.bytes {
            self.file.sync_data().inspect_err(|_| self.drop_unsynced())?;
            self.synced_bytes = self.bytes;
        }
        Ok(())
    }

    /// None of it was acknowledged. If the kernel dropped some of its pages and wrote others, a
    /// start would take the hole for damage. The disk may well fail this too.
    fn drop_unsynced(&self) {
        self.file.set_len(self.synced_bytes).and_then(|()| self.file.sync_all()).ok();
    }
}
