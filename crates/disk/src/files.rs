//! The files that hold a store's rows. None changes once it is written, except that a segment or a
//! linked file may grow past the length by which it is named here.

mod journals;

use std::any::Any;
use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Take};
use std::path::{Path, PathBuf};

use fjall::{AbstractTree, Keyspace};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Error, Segments, Store};

const PIECE_BYTES: u64 = 256 << 10;

/// Names a file by its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The XXH3 of the whole file, taken as it was written.
    pub checksum: u128,
    pub bytes: u64,
}

/// The files of one version of a table, each with its number there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pinned {
    pub version: u64,
    pub rows: Vec<(u64, FileId)>,
    /// `None` unless the table was made append-only.
    pub blobs: Option<Vec<(u64, FileId)>>,
    /// `None` unless the table is segmented. The segments, and then the files that they point into.
    pub segments: Option<[Vec<(u64, FileId)>; 2]>,
}

/// Files that stay on disk for as long as this lives, even if the store has done with them.
#[derive(Default)]
pub struct Files {
    paths: HashMap<FileId, PathBuf>,
    pins: Vec<Box<dyn Any + Send + Sync>>,
}

impl Files {
    /// Adds a table's present files.
    pub(crate) fn pin(
        &mut self,
        store: &Store,
        index: usize,
        table: &Keyspace,
    ) -> Result<Pinned, Error> {
        let segments = store.segments.get(&index).map(|table| self.pin_segments(store, table));
        let segments = segments.transpose()?;
        let version = table.tree.current_version();
        let mut add = |number, path: &Path, checksum| {
            let id = FileId { checksum, bytes: path.metadata()?.len() };
            self.paths.insert(id, path.to_owned());
            Ok((number, id))
        };
        let rows = version.iter_tables();
        let rows = rows.map(|file| add(file.id(), &file.path, file.checksum().into_u128()));
        let rows = rows.collect::<Result<_, Error>>()?;
        let blobs = version.blob_files.iter();
        let blobs = blobs.map(|file| add(file.id(), file.path(), file.checksum().into_u128()));
        let blobs = table.is_kv_separated().then(|| blobs.collect::<Result<_, Error>>());
        let pinned = Pinned { version: version.id(), rows, blobs: blobs.transpose()?, segments };
        self.pins.push(Box::new(version));
        Ok(pinned)
    }

    fn pin_segments(
        &mut self,
        store: &Store,
        table: &Segments,
    ) -> Result<[Vec<(u64, FileId)>; 2], Error> {
        let at = store.snapshot();
        let files = table.files(&at.rows)?;
        self.paths.extend(table.paths(&files));
        self.pins.push(Box::new(at.readers));
        Ok(files)
    }

    pub fn ids(&self) -> impl Iterator<Item = FileId> {
        self.paths.keys().copied()
    }

    pub(crate) fn path(&self, id: FileId) -> Option<&Path> {
        self.paths.get(&id).map(PathBuf::as_path)
    }

    /// `None` if the file is not one of these.
    pub fn read(&self, id: FileId) -> Result<Option<FileReader>, Error> {
        self.path(id).map(|path| FileReader::open(path, id)).transpose()
    }
}

impl Store {
    /// The files as they are now. They lack the latest batches, which a snapshot has too.
    pub fn files(&self) -> Result<Files, Error> {
        let mut files = Files::default();
        for (index, table) in self.keyspaces().enumerate() {
            files.pin(self, index, table)?;
        }
        Ok(files)
    }

    /// Checks the file that each table borrowed last, which its owner may still be appending to.
    pub fn check_last_loans(&self) -> Result<(), Error> {
        for table in self.segments.values() {
            let [_, mut links] = table.files(&self.snapshot().rows)?;
            for (id, path) in table.paths(&[Vec::new(), Vec::from_iter(links.pop())]) {
                let mut file = FileReader::open(&path, id)?;
                while file.next_piece()?.is_some() {}
            }
        }
        Ok(())
    }
}

/// A file, piece by piece. It ends with an error if the file no longer matches its checksum.
pub struct FileReader {
    file: Take<File>,
    path: PathBuf,
    id: FileId,
    hasher: Box<Xxh3Default>,
}

impl FileReader {
    pub(crate) fn open(path: &Path, id: FileId) -> Result<Self, Error> {
        let file = File::open(path)?.take(id.bytes);
        Ok(Self { file, path: path.to_owned(), id, hasher: Box::default() })
    }

    pub fn next_piece(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
        if (&mut self.file).take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
            self.hasher.update(&piece);
            return Ok(Some(piece));
        }
        match self.hasher.digest128() == self.id.checksum {
            true => Ok(None),
            false => Err(Error::checksum(&self.path)),
        }
    }
}
