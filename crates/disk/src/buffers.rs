//! Keeps a small table's write buffer small.
//!
//! A buffer holds every version of a row until it is flushed. With fjall's fixed limit, a table of a
//! few rows that are rewritten would take more and more memory for hours.

use fjall::{AbstractTree, Keyspace};

use crate::Error;

/// A buffer is flushed once it has this much, and this share of its table's size on disk. That size
/// counts a row once for each flush that is yet to be merged, and about four are merged at a time.
const LEAST_BYTES: u64 = 2 << 20;
const SHARE: u64 = 4;
/// fjall starts to hold up writes at 20 flushes that are yet to be merged.
const MOST_UNMERGED: usize = 8;

/// It does nothing while the disk is behind, so it never makes a batch wait. An append-only table is
/// left alone, since it has no old versions, and each flush would be one more blob file for good.
pub(crate) fn flush_if_outgrown(table: &Keyspace) -> Result<(), Error> {
    let bytes = table.tree.active_memtable().size();
    if bytes >= LEAST_BYTES
        && !table.is_kv_separated()
        && bytes >= table.disk_space() / SHARE
        && table.sealed_memtable_count() == 0
        && table.tree.l0_run_count() < MOST_UNMERGED
    {
        table.rotate_memtable()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::{Store, Table};

    #[test]
    fn memory_stays_flat_while_the_rows_do() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), &[Table::plain("rows")], 1 << 20).unwrap();
        let table = &store.tables[0];
        let write = |key: u8| {
            let mut batch = store.batch();
            batch.insert(0, [key].into(), Vec::from_iter(rand::random_iter().take(100_000)).into());
            batch.commit().unwrap();
            while table.sealed_memtable_count() > 0 {
                std::thread::sleep(Duration::from_millis(1));
            }
            store.db.write_buffer_size()
        };
        // A buffer fills and empties, so what counts is its peak in each round.
        let buffered = [(); 4].map(|()| (0..30).map(|step| write(step % 10)).max().unwrap());
        let is_flat = buffered[3] <= buffered[0] * 11 / 10;
        assert!(is_flat, "memory grew while the same rows were rewritten: {buffered:?}");
    }
}
