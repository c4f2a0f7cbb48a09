//! How a table is kept. fjall stores these settings when it makes the table, and they never change.

use std::ops::Range;
use std::sync::Arc;

use fjall::compaction::Leveled;
use fjall::config::PartitioningPolicy;
use fjall::{CompressionType, KeyspaceCreateOptions, KvSeparationOptions};

/// Replicas write the same rows, so with one size they would all flush and compact at once, and no
/// quorum could hide the wait for their disks.
const MEMTABLE_BYTES: Range<u64> = 24 << 20..40 << 20;
/// Half a block of a table's file, so a value on its own takes about as many reads as it did there.
const LARGE_VALUE_BYTES: u32 = 2 << 10;
/// Each compaction of an append-only table rewrites its newest file, which grows to this size.
const APPEND_ONLY_FILE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Table {
    pub name: &'static str,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Plain,
    /// Its large values go to *blob files*, which compaction never rewrites. One that is replaced
    /// or deleted may take its room until [`Store::reclaim`](crate::Store::reclaim).
    AppendOnly,
    /// Its rows have [keys](kestrel_machine::segment_key) that rise within each segment, and are read by
    /// [`Store::rows`](crate::Store::rows). Removing a segment's number drops all its rows for good.
    Segmented,
}

impl Table {
    pub const fn plain(name: &'static str) -> Self {
        Self { name, kind: Kind::Plain }
    }

    pub const fn append_only(name: &'static str) -> Self {
        Self { name, kind: Kind::AppendOnly }
    }

    pub const fn segmented(name: &'static str) -> Self {
        Self { name, kind: Kind::Segmented }
    }

    pub(crate) fn options(&self) -> KeyspaceCreateOptions {
        // A whole file's filter outgrows a shard of the cache at a few million keys, and is then
        // read from the file for every lookup. So filters and indexes are split below the first level.
        let options = KeyspaceCreateOptions::default()
            .max_memtable_size(rand::random_range(MEMTABLE_BYTES))
            .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            .index_block_partitioning_policy(PartitioningPolicy::new([false, true]));
        if self.kind != Kind::AppendOnly {
            return options;
        }
        let blobs = KvSeparationOptions::default()
            .separation_threshold(LARGE_VALUE_BYTES)
            // No checksum covers the length that a compressed blob is expanded to.
            .compression(CompressionType::None)
            .age_cutoff(0.0);
        let compaction = Leveled::default().with_table_target_size(APPEND_ONLY_FILE_BYTES);
        options.with_kv_separation(Some(blobs)).compaction_strategy(Arc::new(compaction))
    }
}
