//! The layout of a replica's folder.
//!
//! ```text
//! manifest.json   formats, and which tables are current
//! wal/            the Raft log and the vote
//! tables-N/       the machine's tables; a copy or a backup becomes another N
//! incoming/       the files of a copy that have arrived so far
//! ```

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::disk::Disk;
use crate::{Fatal, Machine, Table};

/// The version of the layout, the Raft entries and the checkpoint record.
pub const FORMAT: u32 = 2;
/// It had no pages of staged rows, and so is also a valid case of [`FORMAT`].
const FORMAT_WITHOUT_PAGES: u32 = 1;

const HEADER: &str = "manifest.json";
const TABLES_PREFIX: &str = "tables-";

/// What the store needs to know of a machine.
#[derive(Clone, Copy, Debug)]
pub struct Schema {
    pub format: u32,
    pub oldest_format: u32,
    pub tables: &'static [Table],
    pub append_only: &'static [Table],
}

impl Schema {
    pub fn of<M: Machine>() -> Self {
        Self {
            format: M::FORMAT,
            oldest_format: M::OLDEST_FORMAT,
            tables: M::TABLES,
            append_only: M::APPEND_ONLY,
        }
    }

    /// Replication's format, and the machine's.
    pub fn formats(&self) -> (u32, u32) {
        (FORMAT, self.format)
    }

    /// Refuses data at `path` that this release cannot read.
    pub fn check_stored(&self, path: &Path, replication: u32, machine: u32) -> Result<(), Fatal> {
        let replication = if replication == FORMAT_WITHOUT_PAGES { FORMAT } else { replication };
        let is_readable = (self.oldest_format..=self.format).contains(&machine);
        self.check(path, replication, if is_readable { self.format } else { machine })
    }

    /// Refuses any formats but those that this release writes.
    pub fn check(&self, path: &Path, replication: u32, machine: u32) -> Result<(), Fatal> {
        let formats = [("replication", replication, FORMAT), ("table", machine, self.format)];
        match formats.into_iter().find(|(_, found, known)| found != known) {
            Some((what, found, known)) => {
                Err(Fatal::Format { path: path.to_owned(), what, found, known })
            }
            None => Ok(()),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct FolderHeader {
    replication_format: u32,
    table_format: u32,
    tables: String,
    /// An operator has told this replica to bootstrap its group anew.
    forced: bool,
}

#[derive(Clone, Debug)]
pub struct Folder {
    pub path: PathBuf,
    pub schema: Schema,
}

impl Folder {
    pub fn of<M: Machine>(data_dir: &Path) -> Self {
        Self { path: data_dir.join("raft"), schema: Schema::of::<M>() }
    }

    pub fn wal(&self) -> PathBuf {
        self.path.join("wal")
    }

    pub fn incoming(&self) -> PathBuf {
        self.path.join("incoming")
    }

    /// An unused path for tables.
    pub fn new_tables(&self) -> PathBuf {
        self.path.join(format!("{TABLES_PREFIX}{:016x}", rand::random::<u64>()))
    }

    /// Whether a replica has ever started here.
    pub fn is_used(&self) -> bool {
        self.path.join(HEADER).exists()
    }

    /// Opens the current tables, or empty ones in a new folder, and deletes any others.
    pub fn open(&self) -> Result<Disk, Fatal> {
        fs::create_dir_all(self.wal()).map_err(|error| Fatal::io(&self.path, &error))?;
        let disk = match self.read_header()? {
            Some(header) => {
                self.schema.check_stored(
                    &self.path,
                    header.replication_format,
                    header.table_format,
                )?;
                let path = self.path.join(&header.tables);
                if !path.is_dir() {
                    return Err(Fatal::damaged(&path, "the folder is missing"));
                }
                if (header.replication_format, header.table_format) != self.schema.formats() {
                    // From here on an older release would miss rows, so it must refuse the folder.
                    let (replication_format, table_format) = self.schema.formats();
                    let raised = FolderHeader { replication_format, table_format, ..header };
                    self.write_header(&raised).map_err(|error| Fatal::io(&self.path, &error))?;
                }
                Disk::open(path, self.schema)?
            }
            // The log is opened only once there is a header. Going on would delete the tables.
            None if self.wal().read_dir().is_ok_and(|mut files| files.next().is_some()) => {
                return Err(Fatal::damaged(&self.path.join(HEADER), "the file is missing"));
            }
            None => {
                let disk = self.stage()?;
                self.select(&disk, false)?;
                disk
            }
        };
        self.sweep(disk.path()).map_err(|error| Fatal::io(&self.path, &error))?;
        disk.keep(true);
        Ok(disk)
    }

    /// Empty tables, which are deleted when dropped unless they have been selected.
    pub fn stage(&self) -> Result<Disk, Fatal> {
        let disk = Disk::open(self.new_tables(), self.schema)?;
        disk.keep(false);
        Ok(disk)
    }

    /// Makes `disk` the tables that the next start opens, in one step.
    pub fn select(&self, disk: &Disk, forced: bool) -> Result<(), Fatal> {
        let header = FolderHeader {
            replication_format: FORMAT,
            table_format: self.schema.format,
            tables: disk.path().file_name().unwrap_or_default().to_string_lossy().into_owned(),
            forced,
        };
        disk.keep(true);
        self.write_header(&header).map_err(|error| Fatal::io(&self.path, &error))
    }

    pub fn is_forced(&self) -> Result<bool, Fatal> {
        Ok(self.read_header()?.is_some_and(|header| header.forced))
    }

    pub fn set_forced(&self, forced: bool) -> Result<(), Fatal> {
        let header =
            self.read_header()?.ok_or_else(|| Fatal::damaged(&self.path, "no manifest"))?;
        self.write_header(&FolderHeader { forced, ..header })
            .map_err(|error| Fatal::io(&self.path, &error))
    }

    fn read_header(&self) -> Result<Option<FolderHeader>, Fatal> {
        let path = self.path.join(HEADER);
        match fs::read(&path) {
            Ok(json) => serde_json::from_slice(&json).map_err(|error| Fatal::damaged(&path, error)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(Fatal::io(&path, &error)),
        }
    }

    fn write_header(&self, header: &FolderHeader) -> io::Result<()> {
        let temporary = self.path.join("manifest.draft");
        let mut file = File::create(&temporary)?;
        file.write_all(&serde_json::to_vec_pretty(header)?)?;
        file.sync_all()?;
        // The tables that it names must not be lost in a power cut that it survives.
        sync_dir(&self.path)?;
        fs::rename(temporary, self.path.join(HEADER))?;
        // The folder itself may be new, so its own entry is synced too.
        self.path.ancestors().take(2).filter(|dir| dir.is_dir()).try_for_each(sync_dir)
    }

    fn sweep(&self, current: &Path) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let is_tables = entry.file_name().to_string_lossy().starts_with(TABLES_PREFIX);
            if is_tables && entry.path() != current {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}
