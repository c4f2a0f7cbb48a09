//! The tables as a machine sees them: recent writes in memory, laid over the last checkpoint.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use imbl::OrdMap;
use itertools::{EitherOrBoth, Itertools};
use kestrel_disk::{Slice, Snapshot};
use kestrel_machine::bounds;

use super::{
    disk::Disk,
    staged::{Shared, Staged},
};
use crate::{Machine, ReadTables, Rows, Table, Tables};

/// A row's new value, or `None` if it was deleted.
pub type Write = Option<Slice>;
type Stored<'a> = Box<dyn Iterator<Item = (Slice, Slice)> + 'a>;

/// A row is not written a second time if it ends with this much of its command.
const LEAST_LENT_BYTES: usize = 128;

/// Bytes among the commands of a Raft entry.
#[derive(Clone, Copy, Debug)]
pub struct InEntry {
    pub index: u64,
    pub bytes: usize,
    /// How much of the commands follows them.
    pub bytes_after: usize,
}

/// Writes that the disk may not have yet. A clone shares them, so a reader takes one in O(1).
#[derive(Clone, Default)]
pub struct Layer {
    tables: BTreeMap<usize, OrdMap<Slice, Write>>,
    /// Buffers of unordered tables, to be filed once the rest is on disk.
    pub full: Vec<(usize, Shared)>,
    /// Tables whose rows on disk can be deleted once the rest is on disk.
    pub retired: Vec<usize>,
    /// The same for the rows of one table that lie before this key.
    pub expired: Option<(usize, Vec<u8>)>,
    /// The ends of segments' rows that the Raft log has already.
    pub in_log: HashMap<(usize, Slice), InEntry>,
}

impl Layer {
    pub fn writes(&self) -> impl Iterator<Item = (usize, &Slice, &Write)> {
        let tables = self.tables.iter();
        tables.flat_map(|(table, rows)| rows.iter().map(|(key, write)| (*table, key, write)))
    }

    fn get(&self, table: usize, key: &[u8]) -> Option<&Write> {
        self.tables.get(&table)?.get(key)
    }

    fn set(&mut self, table: usize, key: Slice, write: Write) {
        self.tables.entry(table).or_default().insert(key, write);
    }

    /// `under`, with this layer's writes to the same range applied.
    fn over<'a>(
        &'a self,
        under: Stored<'a>,
        table: usize,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> Stored<'a> {
        let Some(rows) = self.tables.get(&table) else { return under };
        let (start, end) = bounds(from, to);
        let writes = rows.range::<_, Slice>((start.map(Slice::from), end.map(Slice::from)));
        overlay(under, writes.map(|(key, write)| (key.clone(), write.clone())))
    }
}

fn overlay<'a>(
    under: Stored<'a>,
    writes: impl IntoIterator<Item = (Slice, Write)> + 'a,
) -> Stored<'a> {
    let merged = under.merge_join_by(writes, |(old, _), (new, _)| old.cmp(new));
    Box::new(merged.filter_map(|row| match row {
        EitherOrBoth::Left(row) => Some(row),
        EitherOrBoth::Right((key, write)) | EitherOrBoth::Both(_, (key, write)) => {
            Some((key, write?))
        }
    }))
}

/// The tables as they were at one moment, or for an unordered table at that moment or later.
/// Holding one keeps old rows on disk, so drop it soon.
#[derive(Clone)]
pub struct View {
    /// Written since the last checkpoint began.
    open: Layer,
    /// The checkpoint that is on its way to the disk.
    sealed: Layer,
    /// For each unordered table, what takes the place of those two.
    staged: BTreeMap<usize, Staged>,
    at: Snapshot,
    disk: Arc<Disk>,
}

impl View {
    fn index(&self, table: Table) -> usize {
        self.disk.schema.place(table)
    }
}

impl ReadTables for View {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let table = self.index(table);
        let write = match self.staged.get(&table) {
            Some(staged) => staged.get(key),
            None => self.open.get(table, key).or_else(|| self.sealed.get(table, key)).cloned(),
        };
        let hot = write.unwrap_or_else(|| self.disk.get(&self.at, table, key));
        hot.map(Bytes::from_owner).or_else(|| self.disk.cold.get(table, key))
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        let table = self.index(table);
        let stored: Stored = Box::new(self.disk.range(&self.at, table, bounds(from, to)));
        let rows = match self.staged.get(&table) {
            Some(staged) => staged.ranges(bounds(from, to)).into_iter().fold(stored, overlay),
            None => self.open.over(self.sealed.over(stored, table, from, to), table, from, to),
        };
        Box::new(rows.map(|(key, value)| (Bytes::from_owner(key), Bytes::from_owner(value))))
    }
}

/// The one view that is written to.
pub struct LiveTables {
    view: View,
    open_bytes: usize,
    /// The command that is being applied, and where it is.
    pub command: Option<(Bytes, InEntry)>,
    in_log: HashMap<(usize, Slice), InEntry>,
}

impl LiveTables {
    pub fn of<M: Machine>(disk: Disk) -> Self {
        Self::new(Arc::new(disk), M::UNORDERED, M::READ_AT_LOAD)
    }

    fn new(disk: Arc<Disk>, unordered: &[Table], read_at_load: &[Table]) -> Self {
        let (open, sealed, staged) = Default::default();
        let mut view = View { open, sealed, staged, at: disk.snapshot(), disk };
        for &table in unordered {
            let (is_indexed, table) = (!read_at_load.contains(&table), view.index(table));
            let [from, to] = Staged::page_keys(table);
            let pages = view.disk.range(&view.at, view.disk.pages(), bounds(&from, Some(&to)));
            view.staged.insert(table, Staged::load(table, is_indexed, pages));
        }
        Self { view, open_bytes: 0, command: None, in_log: HashMap::new() }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn disk(&self) -> &Arc<Disk> {
        &self.view.disk
    }

    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    /// Returns the writes for a new checkpoint. The last one must have reached the disk.
    pub fn seal(&mut self) -> Layer {
        let View { open, sealed, staged, at, disk, .. } = &mut self.view;
        (*at, *sealed, self.open_bytes) = (disk.snapshot(), std::mem::take(open), 0);
        let mut layer = Layer { in_log: std::mem::take(&mut self.in_log), ..sealed.clone() };
        for (table, staged) in staged {
            let full = staged.seal(|key, write| layer.set(disk.pages(), key, write));
            layer.full.extend(full.map(|full| (*table, full)));
        }
        layer
    }

    /// As [`LiveTables::seal`], for a machine that has no more use for the `retired` tables
    /// and the `expired` rows.
    pub fn seal_retiring(&mut self, retired: &[Table], expired: Option<(Table, Vec<u8>)>) -> Layer {
        let expired = expired.map(|(table, end)| (self.view.index(table), end));
        let retired: Vec<_> = retired.iter().map(|table| self.view.index(*table)).collect();
        self.view.staged.retain(|table, _| !retired.contains(table));
        Layer { retired, expired, ..self.seal() }
    }

    fn set(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        assert!((1..=usize::from(u16::MAX)).contains(&key.len()), "a key of {} bytes", key.len());
        self.open_bytes += key.len() + value.map_or(0, <[u8]>::len);
        let table = self.view.index(table);
        match self.view.staged.get_mut(&table) {
            Some(staged) => staged.set(key, value),
            None => self.view.open.set(table, key.into(), value.map(Slice::new)),
        }
    }
}

impl ReadTables for LiveTables {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.view.get(table, key)
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        self.view.range(table, from, to)
    }
}

impl Tables for LiveTables {
    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        if let Some((command, place)) = &self.command
            && self.view.disk.schema.segmented.contains(&table)
            && let bytes @ LEAST_LENT_BYTES.. = common_end(command, &value)
        {
            self.in_log.insert((self.view.index(table), key.into()), InEntry { bytes, ..*place });
        }
        self.set(table, key, Some(&value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.set(table, key, None);
    }
}

/// How many bytes the two end with alike.
fn common_end(one: &[u8], other: &[u8]) -> usize {
    let alike = |step, before| {
        let [one, other] =
            [one, other].map(|bytes| bytes[..bytes.len() - before].rchunks_exact(step));
        before + step * one.zip(other).take_while(|(one, other)| one == other).count()
    };
    alike(1, alike(256, 0))
}

#[cfg(test)]
mod tests;
