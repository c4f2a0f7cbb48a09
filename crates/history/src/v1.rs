//! Moves the history of release 0.1.0, which was a set of tables, into files.

use std::{
    fs,
    ops::Bound::Unbounded,
    path::{Path, PathBuf},
};

use kestrel_disk::{Store, Table, sync_folder};
use kestrel_protocol::{BlockHeader, Position, result::Outcome};

use crate::{History, HistoryError, Summary, Times, error::Result};

pub(crate) const TABLES: [Table; 5] = [
    Table::plain("meta"),
    Table::plain("blocks"),
    Table::plain("numbers"),
    Table::append_only("outcomes"),
    Table::plain("index"),
];
/// Block number to [`OldSummary`].
const SUMMARIES: usize = 1;
/// Block number and chunk number to [`CHUNK`] outcomes.
const OUTCOMES: usize = 3;
const CHUNK: u32 = 64;
const CACHE_BYTES: u64 = 16 << 20;

/// The fields of [`Summary`] up to `times`.
type OldSummary = (BlockHeader, Position, u32, u32, u64, Times);

/// Moves any old tables out of `folder`, and says where those are that have yet to be migrated.
pub(crate) fn set_aside(folder: &Path) -> Result<Option<PathBuf>> {
    let (inside, aside) = (folder.join("tables"), folder.with_extension("tables"));
    if folder.join("keyspaces").exists() {
        fs::rename(folder, &aside)?;
    }
    // They go back inside, so that whatever deletes the history deletes them too.
    if aside.exists() {
        fs::create_dir_all(folder)?;
        fs::rename(&aside, &inside)?;
    }
    Ok(inside.exists().then_some(inside))
}

impl History {
    /// After a crash it goes on with the blocks that are left. The tables go once all have moved.
    pub(crate) fn migrate(&self, tables: &Path) -> Result<()> {
        match self.copy_blocks(tables) {
            Err(error @ HistoryError::Tables(kestrel_disk::Error::Damaged(_))) => {
                tracing::warn!(%error, "the rest of the history will be fetched again");
            }
            copied => copied?,
        }
        // Half of a store must never be taken for one, and a start deletes whatever is in `index`.
        let unlisted = self.storage.folder.join("index/tables");
        fs::rename(tables, &unlisted)?;
        sync_folder(&self.storage.folder)?;
        Ok(fs::remove_dir_all(unlisted)?)
    }

    fn copy_blocks(&self, tables: &Path) -> Result<()> {
        let store = Store::open(tables, &TABLES, CACHE_BYTES)?;
        let at = store.snapshot();
        for row in store.range(&at, SUMMARIES, (Unbounded, Unbounded)) {
            let (header, end, included, refused, size_bytes, times): OldSummary =
                postcard::from_bytes(&row?.1)?;
            let (number, payout) = (header.number, None);
            if self.contains(number) {
                continue;
            }
            let summary = Summary {
                header,
                end,
                included,
                refused,
                size_bytes,
                times,
                payout,
                is_digested: false,
                has_short_chunks: false,
            };
            let mut outcomes = Vec::new();
            for chunk in 0..summary.outcomes().div_ceil(CHUNK) {
                let key = [&number.to_be_bytes()[..], &chunk.to_be_bytes()].concat();
                let row = store.get(&at, OUTCOMES, &key)?.ok_or(HistoryError::Missing(number))?;
                outcomes.extend(postcard::from_bytes::<Vec<Outcome>>(&row)?);
            }
            self.put(&summary, outcomes.into_iter())?;
            if number.is_multiple_of(1_024) {
                tracing::info!(number, "moving the history of release 0.1.0 into files");
            }
        }
        Ok(())
    }
}
