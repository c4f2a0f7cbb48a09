//! The newest records, in memory: where the machine's output meets the tasks that serve it.

use std::{collections::VecDeque, time::Duration};

use kestrel_protocol::Position;
use parking_lot::RwLock;
use tokio::{sync::watch, time::Instant};

use crate::{
    Fence,
    history::{self, Frame, StoredBatch},
};

/// A follower that is further behind than memory reaches reads the disk. Between the two sizes, a
/// batch is kept for this long, so that a follower's pause at the full rate does not send it there.
const LEAST_KEPT_BYTES: usize = 16 << 20;
const MOST_KEPT_BYTES: usize = 256 << 20;
const KEPT_FOR: Duration = Duration::from_secs(3);

/// How far the log has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    pub end: Position,
    /// Where the log ended after its last cut or control record.
    pub urgent_end: Position,
    /// The bytes of all transactions so far.
    pub tx_bytes: u64,
    pub next_cut_ms: u64,
    pub backlog_records: u64,
    pub backlog_bytes: u64,
    pub fence: Fence,
    pub verifier_feed_ms: u64,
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
    batches: VecDeque<(StoredBatch, Instant)>,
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
        let now = Instant::now();
        recent.batches.extend(batches.into_iter().map(|batch| (batch, now)));
        recent.end = progress.end;
        while let bytes @ LEAST_KEPT_BYTES.. = recent.bytes
            && let Some((oldest, _)) = recent
                .batches
                .pop_front_if(|(_, at)| bytes > MOST_KEPT_BYTES || now - *at > KEPT_FOR)
        {
            recent.bytes -= footprint(&oldest);
        }
        drop(recent);
        self.progress.send_if_modified(|old| std::mem::replace(old, progress) != progress);
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn fence(&self) -> Fence {
        self.progress.borrow().fence
    }

    pub fn end(&self) -> Position {
        self.recent.read().end
    }

    /// The next message for a follower at `from`, unless that record is not in memory.
    pub fn frame(&self, from: Position, generation: u64) -> Option<Frame> {
        let (batches, end) = self.batches(from)?;
        Some(Frame::join(from, &batches, end, generation))
    }

    /// That message's batches, and where the log ends.
    pub fn batches(&self, from: Position) -> Option<(Vec<StoredBatch>, Position)> {
        let recent = self.recent.read();
        let start = recent.batches.partition_point(|(batch, _)| batch.end <= from);
        recent.batches.get(start).filter(|(batch, _)| batch.first <= from)?;
        let batches = recent.batches.range(start..).map(|(batch, _)| batch.clone());
        Some((history::one_frame(batches), recent.end))
    }
}

fn footprint(batch: &StoredBatch) -> usize {
    size_of::<(StoredBatch, Instant)>() + batch.row.len()
}
