//! Folders in memory, whose files outlive a process but not the boot, whatever becomes of its disk.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::process::geteuid;

/// Where this user's nodes keep `what`. The `format` is part of the name, so that no release reads
/// or deletes the files of another.
pub fn folder(what: &str, format: u32) -> PathBuf {
    format!("/dev/shm/kestrel-{}-{what}-{format}", geteuid().as_raw()).into()
}

/// Makes such a folder if it is missing. Anybody can write beside it, so it checks the owner.
pub fn make(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    match fs::symlink_metadata(folder)?.uid() == geteuid().as_raw() {
        true => Ok(()),
        false => Err(io::Error::other(format!("{} is another user's", folder.display()))),
    }
}
