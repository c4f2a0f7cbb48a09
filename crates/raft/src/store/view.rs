//! The tables as a machine sees them: recent writes in memory, laid over the last checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use imbl::OrdMap;
use itertools::{EitherOrBoth, Itertools};
use kestrel_disk::{Slice, Snapshot};

use super::disk::Disk;
use crate::{ReadTables, Rows, Table, Tables, tables::bounds};

/// A row's new value, or `None` if it was deleted.
type Write = Option<Slice>;
type Stored<'a> = Box<dyn Iterator<Item = (Slice, Slice)> + 'a>;

/// Writes that the disk may not have yet. A clone shares them, so a reader takes one in O(1).
#[derive(Clone, Default)]
pub struct Layer {
    tables: BTreeMap<usize, OrdMap<Slice, Write>>,
    bytes: usize,
}

impl Layer {
    pub fn writes(&self) -> impl Iterator<Item = (usize, &Slice, &Write)> {
        let tables = self.tables.iter();
        tables.flat_map(|(table, rows)| rows.iter().map(|(key, write)| (*table, key, write)))
    }

    fn get(&self, table: usize, key: &[u8]) -> Option<&Write> {
        self.tables.get(&table)?.get(key)
    }

    fn set(&mut self, table: usize, key: &[u8], write: Write) {
        assert!((1..=usize::from(u16::MAX)).contains(&key.len()), "a key of {} bytes", key.len());
        self.bytes += key.len() + write.as_ref().map_or(0, |value| value.len());
        self.tables.entry(table).or_default().insert(key.into(), write);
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
        let merged = under.merge_join_by(writes, |(old, _), (new, _)| old.cmp(new));
        Box::new(merged.filter_map(|row| match row {
            EitherOrBoth::Left(row) => Some(row),
            EitherOrBoth::Right((key, write)) | EitherOrBoth::Both(_, (key, write)) => {
                Some((key.clone(), write.clone()?))
            }
        }))
    }
}

/// The tables as they were at one moment. Holding one keeps old rows on disk, so drop it soon.
#[derive(Clone)]
pub struct View {
    names: &'static [Table],
    /// Written since the last checkpoint began.
    open: Layer,
    /// The checkpoint that is on its way to the disk.
    sealed: Layer,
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
        let value = match self.open.get(table, key).or_else(|| self.sealed.get(table, key)) {
            Some(write) => write.clone(),
            None => self.disk.get(&self.at, table, key),
        };
        value.map(Bytes::from_owner)
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        let table = self.index(table);
        let stored = Box::new(self.disk.range(&self.at, table, bounds(from, to)));
        let rows = self.open.over(self.sealed.over(stored, table, from, to), table, from, to);
        Box::new(rows.map(|(key, value)| (Bytes::from_owner(key), Bytes::from_owner(value))))
    }
}

/// The one view that is written to.
pub struct LiveTables(View);

impl LiveTables {
    pub fn new(disk: Arc<Disk>, names: &'static [Table]) -> Self {
        let (open, sealed) = Default::default();
        Self(View { names, open, sealed, at: disk.snapshot(), disk })
    }

    pub fn view(&self) -> &View {
        &self.0
    }

    pub fn disk(&self) -> &Arc<Disk> {
        &self.0.disk
    }

    pub fn open_bytes(&self) -> usize {
        self.0.open.bytes
    }

    /// Returns the writes for a new checkpoint. The last one must have reached the disk.
    pub fn seal(&mut self) -> Layer {
        self.0.at = self.0.disk.snapshot();
        self.0.sealed = std::mem::take(&mut self.0.open);
        self.0.sealed.clone()
    }
}

impl ReadTables for LiveTables {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.0.get(table, key)
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        self.0.range(table, from, to)
    }
}

impl Tables for LiveTables {
    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.0.open.set(self.0.index(table), key, Some(Slice::new(&value)));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.open.set(self.0.index(table), key, None);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{MemoryTables, store::folder::Schema};

    const TABLES: &[Table] = &[Table("one"), Table("two")];

    fn assert_same(rng: &mut StdRng, real: &dyn ReadTables, expected: &MemoryTables) {
        for &table in TABLES {
            let (from, to) = ([rng.random_range(0..20)], [rng.random_range(0..20)]);
            assert_eq!(real.get(table, &from), expected.get(table, &from));
            for (from, to) in [(&[][..], None), (&from, None), (&from, Some(&to[..]))] {
                assert!(real.range(table, from, to).eq(expected.range(table, from, to)));
            }
        }
    }

    #[test]
    fn layers_read_like_plain_tables_and_a_view_never_changes() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let disk = Disk::open(dir.path().into(), Schema { format: 1, tables: TABLES }).unwrap();
        let (mut live, mut expected) =
            (LiveTables::new(Arc::new(disk), TABLES), MemoryTables::default());
        let (mut held, mut unwritten) = ((live.view().clone(), expected.clone()), None);
        for step in 0..3000_u32 {
            let (table, key) = (TABLES[rng.random_range(0..2)], [rng.random_range(0..20)]);
            let both: [&mut dyn Tables; 2] = [&mut live, &mut expected];
            match rng.random_range(0..50) {
                0..30 => both.into_iter().for_each(|t| t.put(table, &key, crate::encode(&step))),
                30..45 => both.into_iter().for_each(|t| t.delete(table, &key)),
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
}
