//! Frees the room of a table whose rows have been deleted.
//!
//! No write comes to such a table, so no compaction does. One is not enough either. fjall keeps a
//! deleted row while a snapshot may see it, and a replaced file while one may list it, and it looks
//! for snapshots that have ended only when some table's memtable is rotated.

use std::time::Duration;

use crate::{Error, Store};

/// Less than this is not worth the work.
const SMALL_BYTES: u64 = 1 << 20;
/// Each pause is twice the last, so a long reader such as a backup has about two hours to end.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const ROUNDS: u32 = 14;
/// Rounds after the table is small, in which its old files are deleted.
const LAST_ROUNDS: u32 = 2;

impl Store {
    /// Frees what it can of a table that is still in use, and returns within a few compactions.
    pub fn compact(&self, table: usize) -> Result<(), Error> {
        let (table, written) = (&self.tables[table], &self.batch_marks.record);
        for _ in 0..LAST_ROUNDS {
            if table.disk_space() >= SMALL_BYTES {
                std::thread::sleep(FIRST_PAUSE);
                [table, written].into_iter().try_for_each(|it| it.rotate_memtable_and_wait())?;
                table.major_compact()?;
            }
        }
        Ok(())
    }

    /// The work of freeing an emptied table, unless it is small. It needs batches to go on meanwhile.
    pub fn reclaim(&self, table: usize) -> Option<impl FnOnce() -> Result<(), Error> + use<>> {
        let (table, written) = (self.tables[table].clone(), self.batch_marks.record.clone());
        (table.disk_space() >= SMALL_BYTES).then_some(move || {
            let mut rounds_left = LAST_ROUNDS;
            for round in 0..ROUNDS {
                std::thread::sleep(FIRST_PAUSE * 2_u32.pow(round));
                [&table, &written].into_iter().try_for_each(|it| it.rotate_memtable_and_wait())?;
                match (table.disk_space() >= SMALL_BYTES, rounds_left) {
                    // The first finds which blob files are of no use, and the second drops them.
                    (true, _) => (0..2).try_for_each(|_| table.major_compact())?,
                    (false, 1) => break,
                    (false, _) => rounds_left -= 1,
                }
            }
            Ok(())
        })
    }
}
