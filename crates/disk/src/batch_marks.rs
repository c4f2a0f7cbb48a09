//! Shows that no table has lost a batch.
//!
//! The n-th batch to touch a table writes mark n into that table and deletes mark n - 1; the first
//! also writes mark 0, for good. Every batch records each table's n. So a whole table holds exactly
//! marks 0 and n. A hole leaves a mark undeleted, or takes mark 0 with it, and a table that is ahead
//! or behind has another n.
//!
//! Rows that are ingested bypass the journal. They carry the sum of every table's n at the time, so
//! that they cannot outlive the batches before them unnoticed.

use fjall::{Keyspace, OwnedWriteBatch, Slice};
use parking_lot::Mutex;

use crate::Error;

/// The table of one row that holds each other table's n.
pub const TABLE: &str = "#tally";

/// Marks sort after every key, so that in a table of rising keys they overlap only its newest file.
pub const KEYS_END: [u8; 40] = [0xff; 40];

/// The number of the mark that ingested rows carry.
const INGESTED: u64 = u64::MAX;

pub struct BatchMarks {
    pub record: Keyspace,
    counts: Mutex<Vec<u64>>,
}

fn mark(number: u64) -> Vec<u8> {
    [KEYS_END.as_slice(), &number.to_be_bytes()].concat()
}

/// Big-endian, so that sums compare as bytes.
fn sum_of(counts: &[u64]) -> [u8; 8] {
    counts.iter().sum::<u64>().to_be_bytes()
}

impl BatchMarks {
    pub fn check(record: Keyspace, tables: &[Keyspace]) -> Result<Self, Error> {
        let row = record.get(TABLE)?;
        let (recorded, _) = row.as_deref().unwrap_or_default().as_chunks();
        let mut counts: Vec<_> = recorded.iter().copied().map(u64::from_be_bytes).collect();
        counts.resize(counts.len().max(tables.len()), 0);
        for (table, &count) in tables.iter().zip(&counts) {
            let marks =
                table.range(mark(0)..mark(INGESTED)).take(3).map(|row| Ok(row.key()?.to_vec()));
            let marks: Vec<_> = marks.collect::<Result<_, Error>>()?;
            let expected = if count == 0 { vec![] } else { vec![mark(0), mark(count)] };
            if marks != expected {
                return Err(Error::Damaged(format!("table {} has lost writes", table.name())));
            }
            let ingested_at = table.get(mark(INGESTED))?;
            if ingested_at.is_some_and(|sum| *sum > sum_of(&counts)[..]) {
                return Err(Error::Damaged(format!("table {} is ahead of the rest", table.name())));
            }
        }
        Ok(Self { record, counts: Mutex::new(counts) })
    }

    pub fn has_marked(&self, table: usize) -> bool {
        self.counts.lock()[table] > 0
    }

    /// The row that must end each ingestion.
    pub fn ingestion_mark(&self) -> (Slice, Option<Slice>) {
        (mark(INGESTED).into(), Some(sum_of(&self.counts.lock()).into()))
    }

    /// Holds back every batch until the result is dropped.
    pub fn pause(&self) -> impl Drop {
        self.counts.lock()
    }

    /// Commits `writes` with their marks. The next batch waits until the result is dropped.
    pub fn commit(
        &self,
        mut writes: OwnedWriteBatch,
        tables: &[Keyspace],
        is_touched: &[bool],
    ) -> Result<impl Drop, Error> {
        // After a failed commit fjall takes no other, so the counts need no undoing.
        let mut counts = self.counts.lock();
        for (index, table) in tables.iter().enumerate().filter(|(index, _)| is_touched[*index]) {
            match counts[index] {
                0 => writes.insert(table, mark(0), []),
                last => writes.remove(table, mark(last)),
            }
            counts[index] += 1;
            writes.insert(table, mark(counts[index]), []);
        }
        let row: Vec<_> = counts.iter().flat_map(|count| count.to_be_bytes()).collect();
        writes.insert(&self.record, TABLE, row);
        writes.commit()?;
        Ok(counts)
    }
}
