//! The newest records, in memory: where the machine's output meets the tasks that serve it.

use std::collections::VecDeque;

use kestrel_protocol::Position;
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::history::{self, Frame, StoredBatch};

/// About three seconds at 100,000 transactions a second. A follower further behind reads the disk.
const KEPT_BYTES: usize = 48 << 20;

/// How far the log has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    pub end: Position,
    /// Where the log ended after its last cut or control record.
    pub urgent_end: Position,
    pub next_cut_ms: u64,
    pub backlog_records: u64,
    pub backlog_bytes: u64,
}

/// The machine only writes to this, so it changes no reply.
#[derive(Default)]
pub(crate) struct Tail {
    recent: RwLock<Recent>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Recent {
    /// Consecutive, and ending at `end`.
    batches: VecDeque<StoredBatch>,
    end: Position,
    bytes: usize,
}

impl Tail {
    /// Starts again from a checkpoint or a snapshot.
    pub fn reset(&self, progress: Progress) {
        *self.recent.write() = Recent { end: progress.end, ..Recent::default() };
        self.progress.send_replace(progress);
    }

    pub fn extend(&self, batches: Vec<StoredBatch>, progress: Progress) {
        let mut recent = self.recent.write();
        recent.bytes += batches.iter().map(footprint).sum::<usize>();
        recent.batches.extend(batches);
        recent.end = progress.end;
        while recent.bytes > KEPT_BYTES
            && let Some(oldest) = recent.batches.pop_front()
        {
            recent.bytes -= footprint(&oldest);
        }
        drop(recent);
        self.progress.send_if_modified(|old| std::mem::replace(old, progress) != progress);
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn end(&self) -> Position {
        self.recent.read().end
    }

    /// The next message for a follower at `from`, unless that record is not in memory.
    pub fn frame(&self, from: Position, generation: u64) -> Option<Frame> {
        let recent = self.recent.read();
        let start = recent.batches.partition_point(|batch| batch.end <= from);
        recent.batches.get(start).filter(|batch| batch.first <= from)?;
        let (batches, end) =
            (history::one_frame(recent.batches.range(start..).cloned()), recent.end);
        drop(recent);
        Some(Frame::join(from, &batches, end, generation))
    }
}

fn footprint(batch: &StoredBatch) -> usize {
    size_of::<StoredBatch>() + batch.row.len()
}
