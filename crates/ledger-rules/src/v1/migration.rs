//! Moves the history that release 0.1.0 kept in tables into segments.
//!
//! Replicas left that release at different entries, so its last entries write its own tables, and all
//! replicas have the same facts there when version 1 ends. The leader then reads those tables beside
//! the machine, and proposes their rows. Until the last has moved, a read looks in both places.

use alloy_primitives::B256;
use kestrel_machine::{Bytes, ReadTables, Table, Tables, decode};
use serde::{Deserialize, Serialize};

use crate::{
    Ledger, blocks, closed,
    history::{Key, Subject},
    tables::{
        BASES, COMMANDS, ENDED, FINGERPRINTS, FIRST_KEY, LISTINGS, SETTLED, SUBMISSIONS, UPDATES,
    },
};

/// In the order in which they move.
pub(crate) const OLD_TABLES: &[Table] =
    &[LISTINGS, ENDED, SETTLED, COMMANDS, UPDATES, BASES, SUBMISSIONS];
const SUBJECTS: [Subject; 5] = [
    Subject::Updates,
    Subject::Submission,
    Subject::Context,
    Subject::Settlement,
    Subject::Command,
];

/// A command ends with the row that takes it to either of these, which is about a millisecond's work.
const ROWS_PER_COMMAND: usize = 1_024;
const BYTES_PER_COMMAND: usize = 256 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Migration {
    /// The ledger is under version 1, and writes the old tables.
    NotBegun,
    /// The rows of the `table`-th old table have moved, as far as they lie before `next_key`.
    At { table: usize, next_key: Vec<u8> },
    #[default]
    Done,
}

/// Some rows that follow `from`. With none, their table has no more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldRows {
    from: Migration,
    rows: Vec<(Bytes, Bytes)>,
}

impl Migration {
    pub(crate) fn starting(table: usize) -> Self {
        match table < OLD_TABLES.len() {
            true => Self::At { table, next_key: FIRST_KEY.into() },
            false => Self::Done,
        }
    }

    fn after(table: usize, rows: &[(Bytes, Bytes)]) -> Self {
        let past = |(key, _): &(Bytes, _)| Self::At { table, next_key: [key, &[0][..]].concat() };
        rows.last().map_or_else(|| Self::starting(table + 1), past)
    }

    /// The commands that move the rest of the table at hand. `tables` must be no older than `self`.
    pub fn next_rows(mut self, tables: &dyn ReadTables) -> impl Iterator<Item = OldRows> {
        let mut left = match &self {
            Self::At { table, next_key } => {
                Some((*table, tables.range(OLD_TABLES[*table], next_key, None)))
            }
            Self::NotBegun | Self::Done => None,
        };
        std::iter::from_fn(move || {
            let (table, mut source) = left.take()?;
            let (mut rows, mut bytes) = (Vec::new(), 0);
            while rows.len() < ROWS_PER_COMMAND
                && bytes < BYTES_PER_COMMAND
                && let Some(row) = source.next()
            {
                bytes += row.1.len();
                rows.push(row);
            }
            left = (!rows.is_empty()).then_some((table, source));
            Some(OldRows { from: std::mem::replace(&mut self, Self::after(table, &rows)), rows })
        })
    }
}

impl Ledger {
    pub fn migration(&self) -> &Migration {
        &self.history.migration
    }

    /// Whether each open allocation knows its place in its banks' listings.
    pub(crate) fn has_moved_listings(&self) -> bool {
        !matches!(self.migration(), Migration::NotBegun | Migration::At { table: 0, .. })
    }

    pub(crate) fn migrate(&mut self, OldRows { from, rows }: OldRows, tables: &mut dyn Tables) {
        let Migration::At { table, .. } = from else { return };
        if from == self.history.migration {
            rows.iter().for_each(|(key, row)| self.move_row(OLD_TABLES[table], key, row, tables));
            self.history.migration = Migration::after(table, &rows);
        }
    }

    fn move_row(&mut self, table: Table, key: &[u8], row: &[u8], tables: &mut dyn Tables) {
        let number = || u64::from_be_bytes(*key.last_chunk().expect("the key ends in a number"));
        match table {
            LISTINGS => {
                let party = u16::from_be_bytes(*key.first_chunk().expect("the key names a party"));
                self.book.list(B256::from_slice(row), party.into(), number());
            }
            ENDED => closed::put(B256::from_slice(key), &decode(row), tables),
            SUBMISSIONS => tables.put(FINGERPRINTS, key, blocks::old_fingerprints(row)),
            _ => {}
        }
        if let Some(subject) =
            SUBJECTS.into_iter().find(|subject| subject.old_table() == Some(table))
        {
            self.record_history(Key(subject, key), row, tables);
        }
    }
}
