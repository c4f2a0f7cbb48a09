//! The layout of a replica's folder.
//!
//! ```text
//! manifest.json   formats, the group's identity, and which tables are current
//! wal/            the Raft log and the vote
//! clock           the group's time against this boot's uptime
//! tables-N/       the machine's tables; a copy or a backup becomes another N
//! incoming/       the files of a copy that have arrived so far
//! ```

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use kestrel_cold::RunFolder;
use kestrel_net::{
    checked,
    files::{self, Access},
};
use kestrel_protocol::BlockHash;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use crate::{BackupId, Fatal, FolderState, Identity, Machine, Table, order::Order};

/// The version of the layout, the Raft entries and the checkpoint record.
pub const FORMAT: u32 = 3;
/// Format 2 lacks only the identity, and format 1 also had no pages of staged rows. Both are read.
pub const FIRST_FORMAT_WITH_IDENTITY: u32 = 3;

const HEADER: &str = "manifest.json";
const WAL: &str = "wal";
const TABLES_PREFIX: &str = "tables-";

/// What the store needs to know of a machine.
#[derive(Clone, Copy, Debug)]
pub struct Schema {
    pub format: u32,
    pub oldest_format: u32,
    pub tables: &'static [Table],
    pub added_tables: usize,
    pub append_only: &'static [Table],
    pub segmented: &'static [Table],
    pub cold: &'static [Table],
}

impl Schema {
    pub fn of<M: Machine>() -> Self {
        Self {
            format: M::FORMAT,
            oldest_format: M::OLDEST_FORMAT,
            tables: M::TABLES,
            added_tables: M::ADDED_TABLES,
            append_only: M::APPEND_ONLY,
            segmented: M::SEGMENTED,
            cold: M::COLD,
        }
    }

    /// Stores and backups know a table by its place. Replication's own two follow those that the
    /// machine first had, so that adding a table moves none.
    pub fn own_place(&self) -> usize {
        self.tables.len() - self.added_tables
    }

    pub fn place(&self, table: Table) -> usize {
        let index = self.tables.iter().position(|name| *name == table);
        let index = index.unwrap_or_else(|| panic!("{table:?} is missing from Machine::TABLES"));
        if index < self.own_place() { index } else { index + 2 }
    }

    /// Replication's format, and the machine's.
    pub fn formats(&self) -> (u32, u32) {
        (FORMAT, self.format)
    }

    /// Refuses data at `path` that this release cannot read.
    pub fn check_stored(&self, path: &Path, replication: u32, machine: u32) -> Result<(), Fatal> {
        let replication = if (1..FORMAT).contains(&replication) { FORMAT } else { replication };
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
    /// Absent for a restored backup, which has no other way to start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    order: Option<Order>,
    /// The voters with which `kestrel bootstrap` told this replica to start its group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    founders: Vec<String>,
    /// Absent before [`FIRST_FORMAT_WITH_IDENTITY`].
    state: Option<FolderState>,
    /// The chain that the tables are of. Absent until the folder has an identity or a backup.
    genesis: Option<BlockHash>,
    /// False if an earlier release wrote it, with no checksum.
    #[serde(skip)]
    is_checked: bool,
}

#[derive(Clone, Debug)]
pub struct Folder {
    pub path: PathBuf,
    pub schema: Schema,
    pub runs: Arc<RunFolder>,
}

impl Folder {
    pub fn of<M: Machine>(data_dir: &Path) -> Self {
        Self {
            path: data_dir.join("raft"),
            schema: Schema::of::<M>(),
            runs: RunFolder::in_data_dir(data_dir),
        }
    }

    pub fn wal(&self) -> PathBuf {
        self.path.join(WAL)
    }

    pub fn clock(&self) -> PathBuf {
        self.path.join("clock")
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

    /// Opens the current tables, or empty ones in a new folder, and deletes any others. The
    /// release that wrote them can still open the folder, until [`Folder::convert`].
    pub fn open(&self) -> Result<Disk, Fatal> {
        fs::create_dir_all(self.wal()).map_err(|error| Fatal::io(&self.path, &error))?;
        let disk = match self.read_header()? {
            Some(header) => {
                let path = self.path.join(&header.tables);
                if !path.is_dir() {
                    return Err(Fatal::damaged(&path, "the folder is missing"));
                }
                Disk::open(path, self.schema, &self.runs)?
            }
            None => {
                let disk = self.stage()?;
                self.select_first(&disk, FolderState::Empty, None, Vec::new())?;
                disk
            }
        };
        self.sweep(disk.path()).map_err(|error| Fatal::io(&self.path, &error))?;
        disk.keep(true);
        Ok(disk)
    }

    /// Empty tables, which are deleted when dropped unless they have been selected.
    pub fn stage(&self) -> Result<Disk, Fatal> {
        Disk::create(self.new_tables(), self.schema, &self.runs)
    }

    /// Makes `disk` the tables that the next start opens, in one step.
    pub fn select(&self, disk: &Disk) -> Result<(), Fatal> {
        disk.keep(true);
        self.edit_header(|header| header.tables = name_of(disk))
    }

    /// Makes `disk` the tables of a folder that had none, which waits to be bootstrapped.
    pub fn select_restored(
        &self,
        disk: &Disk,
        backup: BackupId,
        genesis: BlockHash,
    ) -> Result<(), Fatal> {
        self.select_first(disk, FolderState::Restored(backup), Some(genesis), Vec::new())
    }

    fn select_first(
        &self,
        disk: &Disk,
        state: FolderState,
        genesis: Option<BlockHash>,
        founders: Vec<String>,
    ) -> Result<(), Fatal> {
        let header = FolderHeader {
            replication_format: FORMAT,
            table_format: self.schema.format,
            tables: name_of(disk),
            forced: matches!(state, FolderState::Restored(_)),
            order: None,
            founders,
            state: Some(state),
            genesis,
            is_checked: true,
        };
        disk.keep(true);
        self.write_header(&header).map_err(|error| Fatal::io(&self.path, &error))
    }

    /// What the folder holds, unless that is of another chain than `genesis`. One from before
    /// identities gets its own here. `generation` is what the data folder's identity file says.
    pub fn state(&self, genesis: BlockHash, generation: u64) -> Result<FolderState, Fatal> {
        let Some(header) = self.read_header()? else { return Ok(FolderState::Empty) };
        if let Some(found) = header.genesis.filter(|found| *found != genesis) {
            return Err(Fatal::OtherChain { path: self.path.clone(), found, expected: genesis });
        }
        let state = header.state.unwrap_or(FolderState::Member(Identity::migrated(genesis)));
        // Both files have the generation before the log is first opened.
        let differs = state.identity().is_some_and(|identity| identity.generation != generation);
        if differs && !header.is_checked && self.has_log() {
            let cause = "its generation is not that of stamp.json";
            return Err(Fatal::damaged(&self.path.join(HEADER), cause));
        }
        Ok(state)
    }

    /// Gives the folder of a member this release's formats, so that an earlier release refuses it.
    /// It must precede opening the log, and any command that such a release does not know.
    pub fn convert(&self, identity: Identity, genesis: BlockHash) -> Result<(), Fatal> {
        let is_current = |header: FolderHeader| {
            let formats = (header.replication_format, header.table_format);
            header.is_checked && formats == self.schema.formats()
        };
        if self.read_header()?.is_some_and(is_current) {
            return Ok(());
        }
        self.edit_header(|header| {
            (header.replication_format, header.table_format) = self.schema.formats();
            header.state.get_or_insert(FolderState::Member(identity));
            header.genesis = Some(genesis);
        })
    }

    /// Runs `read` on a twin of this folder, made of hard links. Opening the tables or the log
    /// replaces and removes the linked files but writes into none, so this folder stays as it is.
    pub fn with_twin<T>(&self, read: impl FnOnce(&Self) -> Result<T, Fatal>) -> Result<T, Fatal> {
        let header =
            self.read_header()?.ok_or_else(|| Fatal::damaged(&self.path, "no manifest"))?;
        // If this process is killed, the next start deletes whatever has such a name.
        let twin = Self { path: self.new_tables(), ..self.clone() };
        let link = |name| link_all(&self.path.join(name), &twin.path.join(name));
        let linked = fs::create_dir(&twin.path)
            .and_then(|()| [HEADER, WAL, &header.tables].into_iter().try_for_each(link));
        let read = linked.map_err(|error| Fatal::io(&self.path, &error)).and_then(|()| read(&twin));
        let removed = fs::remove_dir_all(&twin.path).map_err(|error| Fatal::io(&twin.path, &error));
        read.and_then(|read| removed.map(|()| read))
    }

    fn has_log(&self) -> bool {
        self.wal().read_dir().is_ok_and(|mut files| files.next().is_some())
    }

    pub fn is_first_member(&self) -> Result<bool, Fatal> {
        let state = self.read_header()?.and_then(|header| header.state);
        Ok(matches!(state, Some(FolderState::FirstMember(_))))
    }

    pub fn set_state(
        &self,
        state: FolderState,
        genesis: BlockHash,
        founders: Vec<String>,
    ) -> Result<(), Fatal> {
        if !self.is_used() {
            return self.select_first(&self.stage()?, state, Some(genesis), founders);
        }
        self.edit_header(|header| {
            (header.replication_format, header.state) = (FORMAT, Some(state));
            (header.genesis, header.founders) = (Some(genesis), founders);
        })
    }

    pub fn identity(&self) -> Result<Option<Identity>, Fatal> {
        Ok(self.read_header()?.and_then(|header| header.state?.identity()))
    }

    pub fn founders(&self) -> Result<Vec<String>, Fatal> {
        Ok(self.read_header()?.map(|header| header.founders).unwrap_or_default())
    }

    pub fn check_header(&self) -> Result<(), Fatal> {
        self.read_header().map(drop)
    }

    pub fn is_forced(&self) -> Result<bool, Fatal> {
        Ok(self.read_header()?.is_some_and(|header| header.forced))
    }

    pub fn order(&self) -> Result<Option<Order>, Fatal> {
        Ok(self.read_header()?.and_then(|header| header.order))
    }

    /// With none that stands, the next start is an ordinary one.
    pub fn set_order(&self, order: Option<Order>) -> Result<(), Fatal> {
        let is_forced = matches!(order, Some(Order::Given(_)));
        self.edit_header(|header| (header.forced, header.order) = (is_forced, order))
    }

    fn edit_header(&self, edit: impl FnOnce(&mut FolderHeader)) -> Result<(), Fatal> {
        let mut header =
            self.read_header()?.ok_or_else(|| Fatal::damaged(&self.path, "no manifest"))?;
        edit(&mut header);
        self.write_header(&header).map_err(|error| Fatal::io(&self.path, &error))
    }

    /// None in a new folder. It fails on a format that this release cannot read.
    fn read_header(&self) -> Result<Option<FolderHeader>, Fatal> {
        let path = self.path.join(HEADER);
        let json = match fs::read(&path) {
            Ok(json) => json,
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Fatal::io(&path, &error))?,
            // The log is opened only once there is a header. Going on would delete the tables.
            Err(_) if self.has_log() => return Err(Fatal::damaged(&path, "the file is missing")),
            Err(_) => return Ok(None),
        };
        let read = checked::decode(&json).map_err(|error| Fatal::damaged(&path, error))?;
        let header = FolderHeader { is_checked: read.is_checked, ..read.value };
        self.schema.check_stored(&self.path, header.replication_format, header.table_format)?;
        if header.state.is_some() != (header.replication_format >= FIRST_FORMAT_WITH_IDENTITY) {
            return Err(Fatal::damaged(&path, "its identity does not fit its format"));
        }
        Ok(Some(header))
    }

    /// The tables that it names are durable already, since making them syncs this folder.
    fn write_header(&self, header: &FolderHeader) -> io::Result<()> {
        files::replace(
            &self.path.join(HEADER),
            checked::encode(header).as_bytes(),
            Access::Everyone,
        )?;
        // The folder itself may be new.
        kestrel_disk::sync_folder(&self.path.join(".."))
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

/// Links a file, or all that is under a folder. A restored backup has no log yet.
fn link_all(from: &Path, to: &Path) -> io::Result<()> {
    if from.extension().is_some_and(|extension| extension == "jnl") {
        // The store cuts a damaged journal short in place.
        return fs::copy(from, to).map(drop);
    }
    if !from.is_dir() {
        return if from.try_exists()? { fs::hard_link(from, to) } else { Ok(()) };
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        link_all(&from.join(&name), &to.join(&name))
    })
}

fn name_of(disk: &Disk) -> String {
    disk.path().file_name().unwrap_or_default().to_string_lossy().into_owned()
}
