//! A store as a set of files that never change, and a new store made from those files.
//!
//! fjall has no call for either, so this module knows how a table's folder is laid out: `current`
//! names a version and has its checksum, `vN` lists that version's files, and they are `tables/N`
//! and `blobs/N`. Journals are never copied. A snapshot is taken when every batch has left them for
//! the files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use fjall::{Keyspace, PersistMode};
use nix::sys::statvfs::statvfs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::files::Pinned;
use crate::{Error, FileId, Files, Kind, Pool, Store, Table, segments, sync_folder};

const CURRENT: &str = "current";
const ROWS: &str = "tables";
pub(crate) const BLOBS: &str = "blobs";
const SPARE_BYTES: u64 = 16 << 20;
const POLL: Duration = Duration::from_millis(5);

/// The state after one batch.
pub struct FileSnapshot {
    pub listing: Listing,
    pub files: Files,
}

/// All of a snapshot but its files' contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing(Vec<(Version, Pinned)>);

impl Listing {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        let lists = self.0.iter().flat_map(|(_, files)| by_folder(files));
        lists.flat_map(|(_, files)| files).map(|(_, id)| *id)
    }
}

fn by_folder(files: &Pinned) -> impl Iterator<Item = (&'static str, &Vec<(u64, FileId)>)> {
    let folders = [
        (ROWS, Some(&files.rows)),
        (BLOBS, files.blobs.as_ref()),
        (segments::FOLDER, files.segments.as_ref().map(|[segments, _]| segments)),
        (segments::LINKS, files.segments.as_ref().map(|[_, links]| links)),
    ];
    folders.into_iter().filter_map(|(name, files)| Some((name, files?)))
}

/// Which files a table consists of, in fjall's encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Version {
    number: u64,
    current: Vec<u8>,
    list: Vec<u8>,
}

impl Version {
    /// Reads a table's version and checks its checksum, which fjall writes but never reads.
    fn read(folder: &Path) -> Result<Self, Error> {
        let current = fs::read(folder.join(CURRENT))?;
        let number = current.first_chunk().copied().map_or(0, u64::from_le_bytes);
        let path = folder.join(format!("v{number}"));
        let list = fs::read(&path)?;
        match current.get(8..24) == Some(&xxh3_128(&list).to_le_bytes()) {
            true => Ok(Self { number, current, list }),
            false => Err(Error::checksum(&path)),
        }
    }

    fn write(&self, folder: &Path) -> Result<(), Error> {
        for (name, bytes) in [(CURRENT, &self.current), (&format!("v{}", self.number), &self.list)]
        {
            let mut file = File::create(folder.join(name))?;
            file.write_all(bytes)?;
            file.sync_all()?;
        }
        Ok(())
    }
}

/// Checks the version of each table of a store that is not open, if there is a store.
pub(crate) fn check_versions(store: &Path) -> Result<(), Error> {
    let tables = fs::read_dir(store.join("keyspaces")).into_iter().flatten().flatten();
    let mut made = tables.map(|table| table.path()).filter(|table| table.join(CURRENT).exists());
    made.try_for_each(|table| {
        // fjall notices lost blob files only if their folder is there.
        fs::create_dir_all(table.join(BLOBS))?;
        Version::read(&table).map(drop)
    })
}

/// The same for one table of an open store, whose version may be replaced meanwhile.
pub(crate) fn check_live_version(table: &Path) -> Result<(), Error> {
    let current = || fs::read(table.join(CURRENT));
    let before = current()?;
    match Version::read(table) {
        Err(error) if current()? == before => Err(error),
        _ => Ok(()),
    }
}

impl Store {
    /// Takes a snapshot. Batches wait while the last few of them are written out as files.
    pub fn file_snapshot(&self) -> Result<FileSnapshot, Error> {
        self.check_room_to_flush()?;
        self.flush()?;
        let _paused = self.batch_marks.pause();
        self.flush()?;
        // No version from now on is deleted while this is held.
        let _versions = self.db.snapshot();
        let mut files = Files::default();
        let mut list = |(index, table): (usize, &Keyspace)| loop {
            let pinned = files.pin(self, index, table)?;
            let version = Version::read(table.path())?;
            // Otherwise a compaction has just ended. With no new batches, they soon run out.
            if version.number == pinned.version {
                break Ok((version, pinned));
            }
            self.wait_for_workers()?;
        };
        let listing = self.keyspaces().enumerate().map(&mut list).collect::<Result<_, Error>>()?;
        Ok(FileSnapshot { listing: Listing(listing), files })
    }

    /// A flush that fails leaves the store unusable, so none is forced on a disk that is nearly full.
    fn check_room_to_flush(&self) -> Result<(), Error> {
        let disk = statvfs(self.batch_marks.record.path()).map_err(io::Error::from)?;
        // The files are then merged with others, which needs room too.
        let needed_bytes = 2 * self.db.write_buffer_size() + SPARE_BYTES;
        match disk.blocks_available().saturating_mul(disk.fragment_size()) >= needed_bytes {
            true => Ok(()),
            false => Err(Error::Io(io::ErrorKind::StorageFull.into())),
        }
    }

    fn flush(&self) -> Result<(), Error> {
        self.keyspaces().try_for_each(|table| table.rotate_memtable().map(drop))?;
        while self.keyspaces().any(|table| table.sealed_memtable_count() > 0) {
            self.wait_for_workers()?;
        }
        Ok(())
    }

    /// Pauses for a moment, or fails if a flush or a compaction has failed and so will never end.
    fn wait_for_workers(&self) -> Result<(), Error> {
        self.db.persist(PersistMode::Buffer)?;
        std::thread::sleep(POLL);
        Ok(())
    }
}

/// A new store, closed, whose tables are to be replaced. It keeps its own settings.
pub struct Blank {
    path: PathBuf,
    tables: Vec<Table>,
    folders: Vec<PathBuf>,
}

impl Blank {
    pub fn create(path: &Path, tables: &[Table]) -> Result<Self, Error> {
        let store = Store::create(path, tables, 1 << 20)?;
        let folders = store.keyspaces().map(|table| table.path().to_owned()).collect();
        Ok(Self { path: path.to_owned(), tables: tables.to_vec(), folders })
    }

    /// Opens it as the snapshot that `listing` describes, with every file synced. They must all be
    /// in `pool`, which keeps them.
    pub fn fill(
        mut self,
        listing: &Listing,
        pool: &Pool,
        cache_bytes: u64,
    ) -> Result<Store, Error> {
        if listing.0.len() != self.folders.len() {
            return Err(Error::Damaged("the snapshot has other tables".into()));
        }
        // A table's files open only in a table of the kind that wrote them.
        let as_listed = |(table, (_, files)): (&Table, &(Version, Pinned))| Table {
            kind: match (&files.blobs, &files.segments) {
                (Some(_), _) => Kind::AppendOnly,
                (_, Some(_)) => Kind::Segmented,
                _ => Kind::Plain,
            },
            ..*table
        };
        let listed: Vec<_> = self.tables.iter().zip(&listing.0).map(as_listed).collect();
        if listed != self.tables {
            fs::remove_dir_all(&self.path)?;
            self = Self::create(&self.path, &listed)?;
        }
        let fill_table = |folder: &Path, (version, files): &(Version, Pinned)| {
            for (name, files) in by_folder(files) {
                let home = folder.join(name);
                for (number, id) in files {
                    fs::hard_link(pool.path(*id), home.join(number.to_string()))?;
                }
                sync_folder(&home)?;
            }
            // Opening the store syncs the table's own folder.
            version.write(folder)
        };
        // Side by side, the tables' syncs share their waits.
        std::thread::scope(|scope| {
            let tables = self.folders.iter().zip(&listing.0);
            let filling: Vec<_> =
                tables.map(|(folder, table)| scope.spawn(|| fill_table(folder, table))).collect();
            filling.into_iter().try_for_each(|table| table.join().expect("it does not panic"))
        })?;
        Store::open(&self.path, &self.tables, cache_bytes)
    }
}
