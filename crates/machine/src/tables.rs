//! The ordered key-value interface that machines keep their state in.
//!
//! No method returns an error: a replica whose disk fails a read or a checksum stops, so that it
//! can neither answer wrongly nor spread the damage.

use std::{
    collections::BTreeMap,
    ops::Bound::{self, Excluded, Included, Unbounded},
};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// The name of a table: lower-case letters and underscores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Table(pub &'static str);

/// Keys and values, in the keys' byte order.
pub type Rows<'a> = Box<dyn Iterator<Item = (Bytes, Bytes)> + 'a>;

/// Keys have 1 to 65,535 bytes.
pub trait ReadTables {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes>;

    /// The rows from `from` up to but not including `to`, or to the table's end.
    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_>;
}

pub trait Tables: ReadTables {
    fn put(&mut self, table: Table, key: &[u8], value: Bytes);

    fn delete(&mut self, table: Table, key: &[u8]);
}

/// The bounds of [`ReadTables::range`], empty if they are reversed.
pub fn bounds<'a>(from: &'a [u8], to: Option<&'a [u8]>) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    (Included(from), to.map_or(Unbounded, |to| Excluded(to.max(from))))
}

/// Encodes a value for a table.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // Room for most rows, which would otherwise grow through five allocations.
    postcard::to_io(value, Vec::with_capacity(256)).expect("stored types encode as postcard").into()
}

/// Decodes what [`encode`] wrote. Checksums and [`crate::Machine::FORMAT`] have vouched for the
/// bytes, so a failure is a bug and panics.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes)
        .expect("a stored value that passes its checksum and does not decode needs a later release")
}

/// Tables in memory, for tests and simulation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryTables(BTreeMap<Table, BTreeMap<Bytes, Bytes>>);

impl ReadTables for MemoryTables {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.0.get(&table)?.get(key).cloned()
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        let rows = self.0.get(&table).map(|rows| rows.range::<[u8], _>(bounds(from, to)));
        Box::new(rows.into_iter().flatten().map(|(key, value)| (key.clone(), value.clone())))
    }
}

impl Tables for MemoryTables {
    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.0.entry(table).or_default().insert(Bytes::copy_from_slice(key), value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        if let Some(rows) = self.0.get_mut(&table) {
            rows.remove(key);
        }
    }
}
