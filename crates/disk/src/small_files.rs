//! Checks, while a store is open, the files that only its next start would read.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Store, file_snapshot, reopen};

/// The checksums of fjall's format marker and of its own table, which change only in a start.
pub(crate) struct Settings(Vec<(PathBuf, u128)>);

impl Settings {
    pub fn read(store: &Path) -> io::Result<Self> {
        let all = reopen::tree(&store.join("keyspaces/0"))?.into_iter();
        let files = all.chain([store.join("version")]).filter(|path| path.is_file());
        let with_checksum = |path| fs::read(&path).map(|bytes| (path, xxh3_128(&bytes)));
        let found = files.map(with_checksum).filter(|read| !reopen::is_gone(read));
        Ok(Self(found.collect::<io::Result<_>>()?))
    }
}

impl Store {
    /// Fails with [`Error::Damaged`] if the settings or a table's list of files have changed on disk.
    pub fn check_small_files(&self) -> Result<(), Error> {
        for (path, checksum) in &self.settings.0 {
            let read = fs::read(path);
            let is_harmed = match reopen::is_gone(&read) {
                // The others can go in a compaction that the start set off.
                true => path.ends_with("version") || path.ends_with("current"),
                false => xxh3_128(&read?) != *checksum,
            };
            if is_harmed {
                return Err(Error::checksum(path));
            }
        }
        self.keyspaces().try_for_each(|table| file_snapshot::check_live_version(table.path()))
    }
}
