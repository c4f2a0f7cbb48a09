//! Where the files of a copy gather. A file is under its name only once it is checked and synced,
//! so whatever interrupts a copy, the next attempt fetches only what is not here.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::Xxh3Default;

use crate::{Error, FileId, FileReader, Files, Listing};

/// A folder on the same filesystem as the store that it will fill. One copy uses it at a time.
#[derive(Clone, Debug)]
pub struct Pool(pub PathBuf);

impl Pool {
    pub(crate) fn path(&self, id: FileId) -> PathBuf {
        self.0.join(format!("{:032x}", id.checksum))
    }

    pub fn has(&self, id: FileId) -> bool {
        self.path(id).exists()
    }

    /// Drops what `listing` has no use for or is damaged, takes what `own` has of it, and returns the files that
    /// are still to be fetched.
    pub fn prepare(&self, listing: &Listing, own: &Files) -> Result<Vec<FileId>, Error> {
        fs::create_dir_all(&self.0)?;
        let is_whole = |path: &Path, id| {
            FileReader::open(path, id).is_ok_and(|mut file| {
                std::iter::from_fn(|| file.next_piece().transpose()).all(|piece| piece.is_ok())
            })
        };
        // What an earlier attempt left may have been damaged since.
        let kept = listing.files().filter(|id| is_whole(&self.path(*id), *id));
        let wanted: HashSet<_> = kept.map(|id| self.path(id)).collect();
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            if !wanted.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        let mut missing = Vec::new();
        for id in listing.files().filter(|id| !self.has(*id)) {
            match own.path(id).filter(|path| is_whole(path, id)) {
                Some(path) => fs::hard_link(path, self.path(id))?,
                None => missing.push(id),
            }
        }
        Ok(missing)
    }

    pub fn receive(&self, id: FileId) -> Result<Arriving, Error> {
        let path = self.path(id);
        let partial = path.with_extension("partial");
        Ok(Arriving { file: File::create(&partial)?, partial, path, id, hasher: Box::default() })
    }

    pub fn clear(&self) -> Result<(), Error> {
        match fs::remove_dir_all(&self.0) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// A file on its way into the pool.
pub struct Arriving {
    file: File,
    partial: PathBuf,
    path: PathBuf,
    id: FileId,
    hasher: Box<Xxh3Default>,
}

impl Arriving {
    pub fn write(&mut self, piece: &[u8]) -> Result<(), Error> {
        self.hasher.update(piece);
        Ok(self.file.write_all(piece)?)
    }

    /// Fails with [`Error::Damaged`] unless exactly the named file has arrived.
    pub fn finish(self) -> Result<(), Error> {
        if self.hasher.digest128() != self.id.checksum {
            return Err(Error::checksum(&self.partial));
        }
        self.file.sync_all()?;
        Ok(fs::rename(self.partial, self.path)?)
    }
}
