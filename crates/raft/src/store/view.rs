//! The tables as a machine sees them: recent writes in memory, laid over the last checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use imbl::OrdMap;
use itertools::{EitherOrBoth, Itertools};
use kestrel_disk::{Slice, Snapshot};

use super::{
    disk::Disk,
    staged::{Shared, Staged},
};
use crate::{ReadTables, Rows, Table, Tables, tables::bounds};

/// A row's new value, or `None` if it was deleted.
pub type Write = Option<Slice>;
type Stored<'a> = Box<dyn Iterator<Item = (Slice, Slice)> + 'a>;

/// Writes that the disk may not have yet. A clone shares them, so a reader takes one in O(1).
#[derive(Clone, Default)]
pub struct Layer {
    tables: BTreeMap<usize, OrdMap<Slice, Write>>,
    /// Buffers of unordered tables, to be filed once the rest is on disk.
    pub full: Vec<(usize, Shared)>,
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
    names: &'static [Table],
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
        let index = self.names.iter().position(|name| *name == table);
        index.unwrap_or_else(|| panic!("{table:?} is missing from Machine::TABLES"))
    }
}

impl ReadTables for View {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let table = self.index(table);
        let write = match self.staged.get(&table) {
            Some(staged) => staged.get(key),
            None => self.open.get(table, key).or_else(|| self.sealed.get(table, key)).cloned(),
        };
        write.unwrap_or_else(|| self.disk.get(&self.at, table, key)).map(Bytes::from_owner)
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
}

impl LiveTables {
    pub fn new(disk: Arc<Disk>, names: &'static [Table], unordered: &[Table]) -> Self {
        let (open, sealed, staged) = Default::default();
        let mut view = View { names, open, sealed, staged, at: disk.snapshot(), disk };
        for &table in unordered {
            let table = view.index(table);
            let [from, to] = Staged::page_keys(table);
            let pages = view.disk.range(&view.at, view.disk.pages(), bounds(&from, Some(&to)));
            view.staged.insert(table, Staged::load(table, pages));
        }
        Self { view, open_bytes: 0 }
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
        let mut layer = sealed.clone();
        for (table, staged) in staged {
            let full = staged.seal(|key, write| layer.set(disk.pages(), key, write));
            layer.full.extend(full.map(|full| (*table, full)));
        }
        layer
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
        self.set(table, key, Some(&value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.set(table, key, None);
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{MemoryTables, store::folder::Schema};

    const TABLES: &[Table] = &[Table("one"), Table("two")];

    fn open(path: &Path, unordered: &[Table]) -> LiveTables {
        let disk = Disk::open(path.into(), Schema { format: 1, tables: TABLES }).unwrap();
        LiveTables::new(Arc::new(disk), TABLES, unordered)
    }

    /// Some keys are the start of others, and some agree for a long way.
    fn key(rng: &mut StdRng) -> Vec<u8> {
        [vec![0; rng.random_range(0..3) * 9], vec![rng.random_range(0..7)]].concat()
    }

    fn change(rng: &mut StdRng, both: [&mut dyn Tables; 2]) {
        let (table, key) = (TABLES[rng.random_range(0..2)], key(rng));
        let value = rng.random_bool(0.7).then(|| vec![rng.random::<u8>(); rng.random_range(0..4)]);
        both.into_iter().for_each(|tables| match value.clone() {
            Some(value) => tables.put(table, &key, value.into()),
            None => tables.delete(table, &key),
        });
    }

    fn assert_same(rng: &mut StdRng, real: &dyn ReadTables, expected: &MemoryTables) {
        for &table in TABLES {
            let (from, to) = (key(rng), key(rng));
            assert_eq!(real.get(table, &from), expected.get(table, &from));
            for (from, to) in [(&[][..], None), (&from, None), (&from, Some(&to[..]))] {
                assert!(real.range(table, from, to).eq(expected.range(table, from, to)));
            }
        }
    }

    #[test]
    fn layers_read_like_plain_tables_and_a_view_never_changes() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (mut live, mut expected) = (open(dir.path(), &[]), MemoryTables::default());
        let (mut held, mut unwritten) = ((live.view().clone(), expected.clone()), None);
        for _ in 0..3000 {
            match rng.random_range(0..50) {
                0..45 => change(&mut rng, [&mut live, &mut expected]),
                45 => held = (live.view().clone(), expected.clone()),
                _ => match unwritten.take() {
                    Some(layer) => live.disk().write(&layer, &Default::default()).unwrap(),
                    None => unwritten = Some(live.seal()),
                },
            }
            assert_same(&mut rng, &live, &expected);
            assert_same(&mut rng, &held.0, &held.1);
        }
    }

    #[test]
    fn unordered_tables_read_like_plain_ones_through_crashes_around_filing_and_through_backups() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
        let (mut home, mut filed) = (dir.path().join("first"), 0);
        let (mut live, mut expected) = (open(&home, TABLES), MemoryTables::default());
        for round in 0..150 {
            let mut change_some = |live: &mut LiveTables, expected: &mut MemoryTables| {
                for _ in 0..rng.random_range(0..20) {
                    change(&mut rng, [live, expected]);
                    assert_same(&mut rng, live, expected);
                }
            };
            change_some(&mut live, &mut expected);
            let (mut layer, durable) = (live.seal(), expected.clone());
            change_some(&mut live, &mut expected);
            let crashes = rng.random_bool(0.2);
            if crashes {
                layer.full.truncate(rng.random_range(0..3));
            }
            filed += layer.full.len();
            live.disk().write(&layer, &Default::default()).unwrap();
            if crashes && round % 3 == 0 {
                home = dir.path().join(round.to_string());
                let (sink, chunks) = std::sync::mpsc::channel();
                live.disk().export(move |chunk| sink.send(chunk)).unwrap();
                open(&home, &[]).disk().import(chunks.into_iter()).unwrap().unwrap();
            }
            if crashes {
                drop(live);
                (live, expected) = (open(&home, TABLES), durable);
            }
            assert_same(&mut rng, &live, &expected);
        }
        assert!(filed > 10);
        let View { disk, at, .. } = live.view();
        assert!(disk.range(at, disk.pages(), bounds(&[0], None)).count() < 60, "pages are deleted");
    }
}
