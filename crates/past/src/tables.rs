//! A store that is emptied, and not mended, when it is found to be wrong.

use std::{
    fs,
    io::ErrorKind,
    ops::Bound::Included,
    path::{Path, PathBuf},
};

use kestrel_disk::{Batch, Slice, Snapshot, Store, Table};
use kestrel_net::files::{self, Access};
use serde::{Serialize, de::DeserializeOwned};

use crate::{PastError, Result};

const CACHE_BYTES: u64 = 32 << 20;
/// The rows that one step of a sweep reads.
pub const SWEPT_ROWS: usize = 32_768;

pub struct Tables {
    store: Store,
    /// This file is there only while the store is whole and has not been found wrong.
    seal: PathBuf,
}

impl Tables {
    /// A store whose seal holds another `format` is made again.
    pub fn open(folder: &Path, tables: &[Table], format: &[u8]) -> Result<Self> {
        let seal = folder.with_extension("format");
        let found = unless_absent(fs::read(&seal))?;
        if found.is_some_and(|found| found == format) && folder.exists() {
            match Store::open(folder, tables, CACHE_BYTES).map_err(PastError::from) {
                Err(error) if error.is_damage() => {
                    tracing::warn!(folder = %folder.display(), %error, "it will be made again");
                }
                opened => return Ok(Self { store: opened?, seal }),
            }
        }
        unless_absent(fs::remove_file(&seal))?;
        kestrel_disk::sync_folder(folder.parent().unwrap_or(folder))?;
        unless_absent(fs::remove_dir_all(folder))?;
        let store = Store::create(folder, tables, CACHE_BYTES)?;
        files::replace(&seal, format, Access::Everyone)?;
        Ok(Self { store, seal })
    }

    pub fn is_sound(&self) -> bool {
        self.seal.exists()
    }

    /// Runs `work` on the rows as they are now. Damage that it finds breaks the seal.
    pub fn with<T>(&self, work: impl FnOnce(&Rows) -> Result<T>) -> Result<T> {
        let result = work(&Rows { store: &self.store, at: self.store.snapshot() });
        if result.as_ref().is_err_and(PastError::is_damage) {
            unless_absent(fs::remove_file(&self.seal))?;
        }
        result
    }

    pub fn size_bytes(&self) -> u64 {
        self.store.size_bytes()
    }
}

fn unless_absent<T>(result: std::io::Result<T>) -> std::io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// A store at one moment.
pub struct Rows<'a> {
    store: &'a Store,
    at: Snapshot,
}

impl<'a> Rows<'a> {
    pub fn get<T: DeserializeOwned>(&self, table: usize, key: &[u8]) -> Result<Option<T>> {
        self.store.get(&self.at, table, key)?.map(|row| decode(&row)).transpose()
    }

    /// Both ends are included.
    pub fn range(
        &self,
        table: usize,
        first: &[u8],
        last: &[u8],
    ) -> impl DoubleEndedIterator<Item = Result<(Slice, Slice)>> + use<> {
        self.store.range(&self.at, table, (Included(first), Included(last))).map(|row| Ok(row?))
    }

    pub fn batch(&self) -> Batch<'a> {
        self.store.batch()
    }
}

pub fn key(parts: &[&[u8]]) -> Slice {
    parts.concat().into()
}

pub fn encode(value: &impl Serialize) -> Slice {
    postcard::to_stdvec(value).expect("a row can be encoded").into()
}

pub fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(row)?)
}
