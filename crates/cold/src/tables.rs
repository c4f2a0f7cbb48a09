//! A store's hot rows and its runs, together.

use std::{
    io,
    ops::Bound::{self, Excluded, Unbounded},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use itertools::Itertools;
use kestrel_disk::{Slice, Snapshot, Store};
use kestrel_machine::{
    Table, decode, encode,
    runs::{self, Run},
};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use crate::{
    Remote, RunFile, RunFolder, lookups,
    reading::{Cursor, Rows, merged},
    remote::{OUTAGE, leaving_runtime},
};

/// Hot rows are frozen once they take this much. A snapshot or a copy has about as much of them.
const RUN_BYTES: u64 = if cfg!(test) { 10_000 } else { 32 << 20 };
/// This many runs of one size class are merged. Each row is thus archived once for each class.
const FAN_OUT: usize = 8;
/// The last rows of each table stay hot, so that a snapshot alone shows its newest blocks.
const KEPT_HOT: usize = 64;
const DROPPED_PER_BATCH: usize = 16_384;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// This replica's own row: the runs under which it has deleted hot rows.
const DROPPED_UNDER: &[u8] = b"#cold-runs";

pub(crate) type Runs = Arc<[Arc<RunFile>]>;
type StoredRows<'a> = Box<dyn Iterator<Item = Result<(Slice, Slice), kestrel_disk::Error>> + 'a>;

/// The places of some tables in the store.
pub struct Places {
    pub cold: Vec<(Table, usize)>,
    /// The table with the group's list of runs.
    pub list: usize,
    /// One that no backup has.
    pub own: usize,
}

pub struct ColdTables {
    store: Arc<Store>,
    pub(crate) folder: Arc<RunFolder>,
    places: Places,
    /// Those that reads use. They have every row that is no longer hot.
    served: RwLock<Runs>,
    /// The runs of whose rows no hot copy is left, once this process has seen to that.
    settled: Mutex<Option<Vec<Run>>>,
    /// Why a read waits, or has failed.
    problem: Mutex<Option<io::Error>>,
}

pub(crate) fn list_of(runs: &[Arc<RunFile>]) -> Vec<Run> {
    runs.iter().map(|file| file.run).collect()
}

impl ColdTables {
    /// More than a disk can hold.
    pub const CLASSES: u32 = 8;

    pub fn open(store: Arc<Store>, folder: Arc<RunFolder>, places: Places) -> io::Result<Self> {
        let (served, settled, problem) = Default::default();
        let tables = Self { store, folder, places, served, settled, problem };
        tables.load().map(|()| tables)
    }

    /// Chooses the runs to read, for a store that has just been opened or filled.
    pub fn load(&self) -> io::Result<()> {
        let at = self.store.snapshot();
        let last = self.read_list(&at, self.places.own, DROPPED_UNDER)?;
        let last = self.open_all(last)?;
        let is_usable = !last.is_empty() && last.iter().all(|run| run.is_whole());
        *self.served.write() = if is_usable { last } else { self.open_all(self.list(&at)?)? };
        Ok(())
    }

    fn read_list(&self, at: &Snapshot, table: usize, key: &[u8]) -> io::Result<Vec<Run>> {
        let row = self.store.get(at, table, key).map_err(io::Error::other)?;
        Ok(row.map(|row| decode(&row)).unwrap_or_default())
    }

    fn list(&self, at: &Snapshot) -> io::Result<Vec<Run>> {
        match self.places.cold.is_empty() {
            true => Ok(Vec::new()),
            false => self.read_list(at, self.places.list, runs::KEY),
        }
    }

    /// The group's runs, at the last checkpoint.
    pub fn listed(&self) -> io::Result<Vec<Run>> {
        self.list(&self.store.snapshot())
    }

    pub(crate) fn open_all(&self, runs: Vec<Run>) -> io::Result<Runs> {
        runs.into_iter().map(|run| self.folder.open(run)).collect()
    }

    pub fn served(&self) -> Runs {
        self.served.read().clone()
    }

    /// `runs` must be a list that a checkpoint has had.
    pub(crate) fn serve(&self, runs: Runs) {
        let _replaced = std::mem::replace(&mut *self.served.write(), runs);
    }

    /// The runs, once no hot copy of their rows is left.
    pub fn settled(&self) -> Option<Vec<Run>> {
        self.settled.lock().clone()
    }

    /// Why a read waits. For tables that belong to no group, it says that one has failed, and so that
    /// nothing which was made of their answers may be kept.
    pub fn problem(&self) -> Option<String> {
        self.problem.lock().as_ref().map(io::Error::to_string)
    }

    /// Whether that problem is only that the archive was away, so that another try may succeed.
    pub fn has_met_outage(&self) -> bool {
        self.problem.lock().as_ref().is_some_and(|it| it.kind() == OUTAGE)
    }

    fn name(&self, place: usize) -> Option<&'static str> {
        self.places.cold.iter().find(|(_, cold)| *cold == place).map(|(table, _)| table.0)
    }

    /// A row that the store lacks. It may be newer than the caller's snapshot of that. Outside an
    /// [attempt](crate::Lookups::attempt), it waits for what this disk lacks.
    pub fn get(&self, table: usize, key: &[u8]) -> Option<Bytes> {
        let (name, mut has_waited) = (self.name(table)?, false);
        if lookups::is_attempting() {
            let runs = self.served();
            let here = Cursor::new(&runs, name).get_here(key);
            return here.unwrap_or_else(|| lookups::fetched(&runs, name, key));
        }
        let is_patient = self.folder.shared.remote().is_ok_and(Remote::is_patient);
        while is_patient || self.problem.lock().is_none() {
            match Cursor::new(&self.served(), name).get(key) {
                Ok(found) => {
                    if has_waited {
                        *self.problem.lock() = None;
                    }
                    return found;
                }
                Err(error) => *self.problem.lock() = Some(error),
            }
            has_waited = true;
            if is_patient {
                leaving_runtime(|| std::thread::sleep(RETRY_PAUSE));
            }
        }
        None
    }

    /// A table as it would be if none of its rows had ever been frozen.
    pub fn thawed(&self, at: &Snapshot, table: usize) -> StoredRows<'_> {
        let hot = self.store.rows(at, table, (Unbounded, Unbounded));
        let Some(name) = self.name(table) else {
            let has_list = table == self.places.list && !self.places.cold.is_empty();
            return Box::new(hot.filter_ok(move |(key, _)| !(has_list && **key == *runs::KEY)));
        };
        // Those that are served may be newer than the snapshot.
        let runs = match self.list(at).and_then(|runs| self.open_all(runs)) {
            Ok(runs) if runs.is_empty() => return hot,
            Ok(runs) => runs,
            Err(error) => return Box::new([Err(kestrel_disk::Error::Io(error))].into_iter()),
        };
        let all = merged(runs.iter().map(|run| run.rows(name)).chain([as_rows(hot)]));
        Box::new(all.map(|row| match row {
            Ok((key, value)) => Ok((Slice::new(&key), Slice::new(&value))),
            Err(error) => Err(error.downcast().unwrap_or_else(kestrel_disk::Error::Io)),
        }))
    }

    /// The hot rows that a new run would take.
    fn freezable(&self, at: &Snapshot, table: usize) -> io::Result<Rows<'_>> {
        let mut newest = self.store.range(at, table, (Unbounded, Unbounded)).rev();
        let kept: Vec<_> =
            newest.by_ref().take(KEPT_HOT).try_collect().map_err(io::Error::other)?;
        let end = kept.last().map_or(Unbounded, |(key, _)| Excluded(&key[..]));
        Ok(as_rows(self.store.rows(at, table, (Unbounded, end))))
    }

    /// What the files of the hot rows take, with any deleted rows that they still have.
    pub fn hot_bytes(&self) -> u64 {
        self.places.cold.iter().map(|(_, table)| self.store.table_bytes(*table)).sum()
    }

    /// Makes a run of the hot rows, if there are enough, and no run has any of them.
    pub fn freeze(&self, stop: &CancellationToken) -> io::Result<Option<Arc<RunFile>>> {
        let (at, mut bytes) = (self.store.snapshot(), 0);
        if self.settled() != Some(self.list(&at)?) {
            return Ok(None);
        }
        for (_, table) in &self.places.cold {
            let mut rows = self.freezable(&at, *table)?;
            while bytes < RUN_BYTES
                && let Some((key, value)) = rows.next().transpose()?
            {
                bytes += (key.len() + value.len()) as u64;
            }
        }
        let write = || self.write(stop, |(_, table)| self.freezable(&at, table));
        (bytes >= RUN_BYTES).then(write).transpose()
    }

    /// Runs of this size class to merge, if there are enough.
    pub fn mergeable(&self, class: u32) -> Option<Vec<Arc<RunFile>>> {
        let class_of = |run: Run| (2 * run.bytes() / RUN_BYTES).max(1).ilog(FAN_OUT as u64);
        let mut runs = self.served().to_vec();
        runs.retain(|it| class_of(it.run) == class && it.is_whole());
        // The store is read only if the answer may be yes.
        let listed = (runs.len() >= FAN_OUT).then(|| self.listed().ok())??;
        runs.retain(|it| listed.contains(&it.run));
        runs.truncate(FAN_OUT);
        (runs.len() == FAN_OUT).then_some(runs)
    }

    pub fn merge(
        &self,
        runs: &[Arc<RunFile>],
        stop: &CancellationToken,
    ) -> io::Result<Arc<RunFile>> {
        self.folder.check_room(runs.iter().map(|it| it.run.bytes()).sum())?;
        self.write(stop, |(table, _)| Ok(merged(runs.iter().map(|run| run.rows(table.0)))))
    }

    fn write<'a>(
        &self,
        stop: &CancellationToken,
        rows_of: impl Fn((Table, usize)) -> io::Result<Rows<'a>>,
    ) -> io::Result<Arc<RunFile>> {
        let mut writer = self.folder.writer()?;
        for &(table, place) in &self.places.cold {
            let rows = rows_of((table, place))?.map(|row| match stop.is_cancelled() {
                true => Err(io::ErrorKind::Interrupted.into()),
                false => row,
            });
            writer.add_table(table.0, rows)?;
        }
        writer.finish()
    }

    /// Deletes each hot row that one of the served runs has, which must be whole. Returns how many.
    pub(crate) fn drop_frozen(&self, stop: &CancellationToken) -> io::Result<usize> {
        let (runs, mut dropped) = (self.served(), 0);
        for &(table, place) in self.places.cold.iter().filter(|_| !runs.is_empty()) {
            let (mut cursor, mut after) = (Cursor::new(&runs, table.0), Some(Unbounded));
            let before = dropped;
            while let Some(from) = after {
                if stop.is_cancelled() {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                let began = Instant::now();
                after = self.drop_some((&runs, &mut cursor), place, from, &mut dropped)?;
                // The group's own writes get at least half of the store's time.
                std::thread::sleep(began.elapsed() * u32::from(after.is_some()));
            }
            if dropped > before {
                self.store.compact(place).map_err(io::Error::other)?;
            }
        }
        if !runs.is_empty() {
            self.commit(self.store.batch(), &runs)?;
        }
        *self.settled.lock() = Some(list_of(&runs));
        Ok(dropped)
    }

    /// Returns where to go on, unless that was the table's end.
    fn drop_some(
        &self,
        (runs, cursor): (&Runs, &mut Cursor),
        table: usize,
        from: Bound<Slice>,
        dropped: &mut usize,
    ) -> io::Result<Option<Bound<Slice>>> {
        let bounds = (from.as_ref().map(|key| &key[..]), Unbounded);
        let rows = self.store.range(&self.store.snapshot(), table, bounds).take(DROPPED_PER_BATCH);
        let (mut batch, mut last, before) = (self.store.batch(), None, *dropped);
        for row in rows {
            let (key, value) = row.map_err(io::Error::other)?;
            if cursor.get(&key)?.is_some_and(|cold| *cold == *value) {
                batch.remove(table, key.clone());
                *dropped += 1;
            }
            last = Some(Excluded(key));
        }
        if *dropped > before {
            self.commit(batch, runs)?;
        }
        Ok(last)
    }

    fn commit(&self, mut batch: kestrel_disk::Batch, under: &Runs) -> io::Result<()> {
        batch.insert(self.places.own, DROPPED_UNDER.into(), Slice::new(&encode(&list_of(under))));
        batch.commit().map_err(io::Error::other)
    }

    /// The row with which the group would list just the served runs.
    pub fn served_row(&self) -> Option<Bytes> {
        Some(list_of(&self.served())).filter(|runs| !runs.is_empty()).map(|runs| encode(&runs))
    }

    /// Fetches what a lookup of a new key needs. The work keeps only the runs open.
    pub fn fetch_filters(&self) -> impl Future<Output = io::Result<()>> + use<> {
        let runs = self.served();
        async move { crate::upkeep::fetch_filters(&runs).await }
    }
}

fn as_rows(stored: StoredRows<'_>) -> Rows<'_> {
    let row = |(key, value)| (Bytes::from_owner(key), Bytes::from_owner(value));
    Box::new(stored.map(move |stored| stored.map(row).map_err(io::Error::other)))
}
