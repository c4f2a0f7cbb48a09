//! Deletes the rows of a [retired](crate::Machine::retired) table, and
//! [expired](crate::Machine::expired) ones, a share after each checkpoint.
//!
//! They are ordinary deletions, so a crash or a copy at any moment finds whole tables.

use std::{collections::BTreeMap, ops::Bound};

use kestrel_disk::{Error, Slice, Store};
use parking_lot::Mutex;

use super::staged::Staged;

/// With one to four checkpoints a second, 100 million rows take 25 to 100 minutes.
const ROWS_PER_STEP: usize = if cfg!(test) { 8 } else { 16_384 };
/// More than a group can write between two checkpoints.
const EXPIRED_PER_STEP: usize = 4 * ROWS_PER_STEP;

/// For each table, the key after which rows may be left, or `None` once there are none.
#[derive(Default)]
pub struct Sweep(Mutex<BTreeMap<usize, Option<Bound<Slice>>>>);

impl Sweep {
    /// Deletes the next rows of `table` that lie before `end`.
    pub fn expire(&self, store: &Store, table: usize, end: &[u8]) -> Result<(), Error> {
        let mut progress = self.0.lock();
        let (left, done) =
            (progress.entry(table).or_insert(Some(Bound::Unbounded)), Bound::Included(end.into()));
        let Some(from) = left.as_mut().filter(|from| **from != done) else { return Ok(()) };
        let bounds = (from.as_ref().map(|key| &key[..]), Bound::Excluded(end));
        let rows = store.range(&store.snapshot(), table, bounds).take(EXPIRED_PER_STEP);
        let keys: Vec<_> = rows.map(|row| row.map(|(key, _)| key)).collect::<Result<_, _>>()?;
        *from = keys.get(EXPIRED_PER_STEP - 1).cloned().map_or(done, Bound::Excluded);
        let mut batch = store.batch();
        keys.into_iter().for_each(|key| batch.remove(table, key));
        batch.commit()
    }

    /// Deletes the next rows of `table`, and whatever it has in the table of `pages`.
    pub fn step(&self, store: &Store, table: usize, pages: usize) -> Result<(), Error> {
        let mut progress = self.0.lock();
        let left = progress.entry(table).or_insert(Some(Bound::Unbounded));
        let Some(after) = left.take() else { return Ok(()) };
        let (at, mut batch) = (store.snapshot(), store.batch());
        let [first, end] = Staged::page_keys(table);
        for page in store.range(&at, pages, (Bound::Included(&first), Bound::Excluded(&end))) {
            batch.remove(pages, page?.0);
        }
        let rows = store.range(&at, table, (after.as_ref().map(|key| &key[..]), Bound::Unbounded));
        for row in rows.take(ROWS_PER_STEP) {
            let (key, _) = row?;
            *left = Some(Bound::Excluded(key.clone()));
            batch.remove(table, key);
        }
        batch.commit()?;
        if let Some(reclaim) = store.reclaim(table).filter(|_| left.is_none()) {
            std::thread::spawn(|| {
                reclaim()
                    .inspect_err(|error| tracing::warn!(%error, "a retired table keeps its room"))
            });
        }
        Ok(())
    }
}
