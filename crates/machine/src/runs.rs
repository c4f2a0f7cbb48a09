//! The list of the runs that hold the old rows of a machine's [cold tables](crate::Machine::COLD).
//!
//! A run is an immutable sorted file, which the archive and every replica have. The group agrees on
//! the list, and each replica deletes its own copies of those rows when it is ready.

use serde::{Deserialize, Serialize};

use crate::{ReadTables, Table, Tables, decode, encode, segments::Hash};

/// The list's row, in the machine's first table. It is absent until there is a run.
pub const KEY: &[u8] = b"cold-runs";

/// A part of a run's file that is one object of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub offset: u64,
    pub len: u32,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// It is random, and also seeds the run's checksums and filters.
    pub id: u64,
    pub objects: u32,
    /// Its last object, which lists the others.
    pub outline: Object,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.outline.offset + u64::from(self.outline.len)
    }
}

pub fn read(first_table: Table, tables: &dyn ReadTables) -> Vec<Run> {
    tables.get(first_table, KEY).map(|row| decode(&row)).unwrap_or_default()
}

/// Lists a run in place of those that it was merged from, unless one of them has gone already.
pub fn add(first_table: Table, new: Run, merged: &[u64], tables: &mut dyn Tables) {
    let mut runs = read(first_table, tables);
    let has = |id: &u64| runs.iter().any(|run| run.id == *id);
    if !has(&new.id) && merged.iter().all(has) {
        runs.retain(|run| !merged.contains(&run.id));
        runs.push(new);
        tables.put(first_table, KEY, encode(&runs));
    }
}
