//! The log's segments, and how the chunks of release 0.1.0 become the first of them.

use kestrel_protocol::Position;
use kestrel_raft::Tables;
use kestrel_retention::{Progress, Segment};
use serde::{Deserialize, Serialize};

use crate::{history::StoredBatch, v1::chunks};

/// A segment is sealed by the batch that takes it to this size.
const SEGMENT_BYTES: u64 = if cfg!(test) { 200_000 } else { 16 << 20 };
/// The same for one that is made from chunks, which is done in one command while appends wait.
const MIGRATED_SEGMENT_BYTES: u64 = if cfg!(test) { 1_000 } else { 2 << 20 };

/// The machine's part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segments {
    pub progress: Progress,
    /// Where the chunks of release 0.1.0 end, and the segment that the next of them will start.
    chunks_end: Position,
    migrating: Segment,
}

impl Segments {
    /// The chain of hashes starts anew after the chunks, whose own is not known until they have moved.
    pub fn begin(chunks_end: Position, tables: &mut dyn Tables) -> Self {
        let progress = Progress::begin(Segment::starting(chunks_end), tables);
        Self { progress, chunks_end, ..Self::default() }
    }

    pub fn restored(progress: Progress) -> Self {
        Self { progress, ..Self::default() }
    }

    pub fn append(&mut self, batch: &StoredBatch, now_ms: u64, tables: &mut dyn Tables) {
        self.progress.open.add(batch.end, batch.row.clone(), now_ms, tables);
        if self.progress.open.bytes >= SEGMENT_BYTES {
            self.progress.seal(tables);
        }
    }

    pub fn has_chunks(&self) -> bool {
        self.migrating.end < self.chunks_end
    }

    /// Moves the oldest chunks into one sealed segment.
    pub fn migrate(&mut self, tables: &mut dyn Tables) {
        let mut bytes = 0;
        let has_room = |chunk: &chunks::Chunk| {
            let before = bytes;
            bytes += chunk.records.len() as u64;
            before < MIGRATED_SEGMENT_BYTES
        };
        let moved: Vec<_> = chunks::read(tables, self.migrating.end).take_while(has_room).collect();
        if moved.is_empty() {
            return;
        }
        for chunk in moved {
            chunk.delete(tables);
            let (time_ms, batch) = (chunk.timestamp_ms(), StoredBatch::from(chunk));
            self.migrating.add(batch.end, batch.row, time_ms, tables);
        }
        self.migrating = self.migrating.seal(tables);
    }
}

#[cfg(test)]
mod tests;
