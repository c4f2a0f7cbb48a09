//! A backup that never ends: a copy of the tables now and then, and every entry after it.
//!
//! A running replica gives out both. [`Replay`] fills an empty folder from them.

use std::{
    fs::File,
    io::{self, Read, Write},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use kestrel_cold::{ColdTables, Remote};
use kestrel_disk::Snapshot;
use kestrel_machine::runs;
use kestrel_node::{Health, data_dir};
use openraft::{EntryPayload, RaftLogReader};
use serde::{Deserialize, Serialize};

use super::{
    AdminError, Origin,
    backup_file::{Reader, Writer},
    check_unused,
};
use crate::{
    BackupId, Error, Fatal, Machine, Replica, Table, Tables, forced,
    store::{
        disk::{Checkpoint, Chunk, Disk},
        folder::Folder,
        view::LiveTables,
    },
    types::{Entry, LogId},
};

/// A replay writes a checkpoint when it has this much unwritten.
const CHECKPOINT_BYTES: usize = 32 << 20;

/// Consecutive entries that a group has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entries {
    before: LogId,
    /// Each with its leader's clock and its commands.
    entries: Vec<(LogId, u64, Vec<Bytes>)>,
}

impl Entries {
    /// The index that they follow, and that of the last.
    pub fn span(&self) -> (u64, u64) {
        (self.before.index, self.entries.last().map_or(self.before, |(id, ..)| *id).index)
    }

    /// The earliest and the latest of their leaders' clocks, if any has one.
    pub fn times_ms(&self) -> Option<(u64, u64)> {
        let clocks = || self.entries.iter().map(|(_, ms, _)| *ms).filter(|ms| *ms > 0);
        clocks().min().zip(clocks().max())
    }

    /// Whether the two have different entries at one index. Two histories may share its term.
    pub fn contradict(&self, other: &Self) -> bool {
        let (own, others) = (self.entries.iter(), other.entries.iter());
        let own = own.skip_while(|(id, ..)| id.index <= other.before.index);
        let others = others.skip_while(|(id, ..)| id.index <= self.before.index);
        own.zip(others).any(|(own, other)| own != other)
    }

    /// Each entry after `place`, with its commands. There are none unless they pass through it.
    pub fn after(&self, mut place: Place) -> impl Iterator<Item = (Place, &[Bytes])> {
        let mut ids = std::iter::once(self.before).chain(self.entries.iter().map(|(id, ..)| *id));
        let known = ids.position(|id| Some(id) == place.entry).unwrap_or(self.entries.len());
        self.entries[known..].iter().map(move |(id, clock_ms, commands)| {
            place = Place { entry: Some(*id), now_ms: place.now_ms.max(*clock_ms) };
            (place, &commands[..])
        })
    }

    /// Each command past the entry with this index, and its leader's clock, whatever came before.
    pub fn commands_after(&self, index: u64) -> impl Iterator<Item = (u64, &Bytes)> {
        let later = self.entries.iter().filter(move |(id, ..)| id.index > index);
        later.flat_map(|(_, clock_ms, commands)| commands.iter().map(|it| (*clock_ms, it)))
    }
}

/// One entry of one history, and the group's time there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Place {
    entry: Option<LogId>,
    pub now_ms: u64,
}

impl Place {
    pub fn index(&self) -> u64 {
        self.entry.map_or(0, |id| id.index)
    }

    /// As [`Replica::forced_s`], at this entry.
    pub fn forced_s(&self) -> u64 {
        self.entry.map_or(0, |id| forced::unix_s(id.leader_id.term))
    }
}

impl From<&Checkpoint> for Place {
    fn from(at: &Checkpoint) -> Self {
        Self { entry: at.applied, now_ms: at.now_ms }
    }
}

impl<M: Machine> Replica<M> {
    /// The entries that have been applied since entry `index`, until they have `most_bytes`.
    /// `None` if the Raft log does not have that entry.
    pub async fn entries_after(&self, index: u64, most_bytes: usize) -> Option<Entries> {
        let (mut log, end) = (self.0.applier.log(), self.applied().borrow().index + 1);
        let mut read = async |from: u64| {
            let found = log.limited_get_log_entries(from, end).await.ok()?;
            (found.first()?.log_id.index == from).then_some(found)
        };
        let (mut found, mut bytes) = (read(index).await?, 0);
        let mut all = Entries { before: found.remove(0).log_id, entries: Vec::new() };
        loop {
            for Entry { log_id, payload } in found {
                let (clock_ms, commands) = match payload {
                    EntryPayload::Normal(batch) => (batch.clock_ms, batch.commands),
                    EntryPayload::Blank | EntryPayload::Membership(_) => (0, Vec::new()),
                };
                bytes += commands.iter().map(Bytes::len).sum::<usize>();
                all.entries.push((log_id, clock_ms, commands));
            }
            let next = all.span().1 + 1;
            if bytes >= most_bytes || next >= end {
                return Some(all);
            }
            found = read(next).await?;
        }
    }

    /// A checkpoint that has all that this replica has applied so far.
    pub async fn export(&self) -> Result<Export, Error> {
        let index = self.applied().borrow().index;
        let disk = self.disk_with(index).await?;
        let at = disk.snapshot();
        let Checkpoint { applied, now_ms, .. } = disk.checkpoint(&at);
        let applied = applied.ok_or(Error::Recovering)?;
        Ok(Export { index: applied.index, now_ms, disk, at })
    }
}

/// The tables after one entry. Holding it keeps old rows on disk.
pub struct Export {
    pub index: u64,
    pub now_ms: u64,
    disk: Arc<Disk>,
    at: Snapshot,
}

impl Export {
    /// Writes them as a group's file of a backup, without the rows of `table` that lie before `from`.
    pub fn write<W: Write>(
        &self,
        out: W,
        (origin, id): (Origin, BackupId),
        (table, from): (Table, &[u8]),
    ) -> io::Result<W> {
        let (schema, mut is_whole) = (self.disk.schema, false);
        let mut file = Writer::new(out, schema, origin, id)?;
        self.disk.export(&self.at, Some((schema.place(table), from)), |chunk| {
            is_whole = matches!(chunk, Chunk::End(_));
            file.frame(&chunk)
        })?;
        if is_whole { file.finish() } else { Err(io::Error::other("the tables cannot be read")) }
    }
}

/// A machine that is being rebuilt. Unless it is finished, its folder stays unused.
pub struct Replay<M: Machine> {
    pub machine: M,
    tables: LiveTables,
    at: Checkpoint,
    folder: Folder,
    origin: Origin,
    _claim: File,
}

impl<M: Machine> Replay<M> {
    /// Starts from what [`Export::write`] wrote, in the empty `data_dir` of the node `name`.
    /// Errors call the input `source`. It gets old rows from `remote` as it needs them.
    pub fn begin(
        (config, remote): (&M::Config, Remote),
        (input, source): (impl Read, &Path),
        origin: Origin,
        (name, data_dir): (&str, &Path),
    ) -> Result<Self, AdminError> {
        check_unused::<M>(data_dir)?;
        let folder = Folder::of::<M>(data_dir);
        folder.runs.fetch_from(remote);
        let mut file = Reader::new(input, source, folder.schema, origin)?;
        let (_claim, _) =
            data_dir::claim(data_dir, origin.genesis, &Health::new(name, origin.role))?;
        let (disk, mut read_error) = (folder.stage()?, None);
        let chunks = std::iter::from_fn(|| file.chunk().map_err(|e| read_error = Some(e)).ok());
        let Some(at) = disk.import(chunks.fuse())? else {
            let error = read_error.unwrap_or_else(|| io::Error::other("chunks are out of order"));
            return Err(AdminError::backup(source, error));
        };
        let tables = LiveTables::of::<M>(disk);
        Ok(Self { machine: M::load(config, &tables), tables, at, folder, origin, _claim })
    }

    /// The last entry that has been applied.
    pub fn place(&self) -> Place {
        Place::from(&self.at)
    }

    /// Applies those of `entries` that go on from the last one applied, as far as index `last`.
    pub fn apply(&mut self, entries: &Entries, last: u64) -> Result<(), Fatal> {
        let new = entries.after(self.place()).take_while(|(place, _)| place.index() <= last);
        for (place, commands) in new {
            let decode = |raw: &Bytes| postcard::from_bytes(raw);
            let commands: Result<Vec<M::Command>, _> = commands.iter().map(decode).collect();
            let commands = commands.map_err(|_| Fatal::UnknownCommand { index: place.index() })?;
            let Self { machine, tables, at, .. } = self;
            if let Some((before, id)) = at.applied.zip(place.entry)
                && forced::lies_between(before, id)
            {
                machine.go_on_by_force(None, forced::unix_s(id.leader_id.term), tables);
            }
            (at.applied, at.now_ms) = (place.entry, place.now_ms);
            commands.into_iter().for_each(|command| _ = machine.apply(at.now_ms, command, tables));
            if tables.open_bytes() >= CHECKPOINT_BYTES {
                self.checkpoint()?;
            }
        }
        self.check()
    }

    pub fn cold(&self) -> &ColdTables {
        &self.tables.disk().cold
    }

    /// Fails if an old row could not be read, after which neither the machine nor its answers are right.
    pub fn check(&self) -> Result<(), Fatal> {
        let path = self.folder.path.clone();
        self.cold().problem().map_or(Ok(()), |cause| Err(Fatal::Disk { path, cause }))
    }

    fn checkpoint(&mut self) -> Result<(), Fatal> {
        self.machine.checkpoint(&mut self.tables);
        let layer = self.tables.seal();
        self.tables.disk().write(&layer, &self.at, None)
    }

    /// Reads or changes the machine and its tables, outside any entry.
    pub fn edit<T>(&mut self, edit: impl FnOnce(&mut M, &mut dyn Tables) -> T) -> T {
        edit(&mut self.machine, &mut self.tables)
    }

    /// Makes the folder one that was restored from the backup `id`.
    pub fn finish(mut self, id: BackupId) -> Result<(), Fatal> {
        // The rows of any later run are hot here, so the restored group need not depend on that.
        match self.cold().served_row() {
            Some(row) => self.tables.put(M::TABLES[0], runs::KEY, row),
            None => self.tables.delete(M::TABLES[0], runs::KEY),
        }
        self.checkpoint().and_then(|()| self.check())?;
        self.folder.select_restored(self.tables.disk(), id, self.origin.genesis)
    }
}
