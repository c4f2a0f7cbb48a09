//! Drops the old end of the Raft log.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::blocking;
use parking_lot::Mutex;

use crate::{Fatal, Machine, Replica, store::log::Log};

const INTERVAL: Duration = Duration::from_secs(1);
/// A start reads the whole log back, which this bounds.
const MAX_KEPT_BYTES: u64 = 1 << 30;
/// Each entry has a place in an index in memory, which this bounds.
const MAX_KEPT_ENTRIES: u64 = 1 << 20;
/// The bound while a follower copies the tables. It needs every entry since the copy began.
const MAX_KEPT_FOR_COPY_BYTES: u64 = 16 << 30;
/// How long one request to keep the log is heeded. It spans the pause between two attempts.
pub const AFTER_COPY: Duration = Duration::from_secs(30);

/// When a member last said that its copy is moving. Every replica heeds it, since any may lead when
/// the copy ends. A copy that is only ordered holds nothing back: its member may be away for good.
#[derive(Clone, Default)]
pub struct CatchUps(Arc<Mutex<Option<Instant>>>);

impl CatchUps {
    pub fn progressed(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    fn any(&self) -> bool {
        self.0.lock().is_some_and(|last| last.elapsed() < AFTER_COPY)
    }
}

/// Keeps a log a sixteenth the size of the tables. To replay a longer one would take more time
/// than to copy them.
pub async fn run<M: Machine>(
    replica: &Replica<M>,
    log: &Log,
    catch_ups: &CatchUps,
    min_kept_bytes: u64,
) -> Result<(), Fatal> {
    loop {
        kestrel_net::next_tick(INTERVAL).await;
        // A flush locks its table for several syncs.
        let applier = replica.0.applier.clone();
        let tables_bytes = blocking(move || {
            let disk = applier.disk();
            disk.report_memory();
            disk.size_bytes()
        });
        let tables_bytes = tables_bytes.await;
        let (span, bytes) = (log.span(), log.size_bytes());
        let entries = span.end - span.start;
        metrics::gauge!("kestrel_raft_log_bytes").set(bytes as f64);
        metrics::gauge!("kestrel_raft_tables_bytes").set(tables_bytes as f64);
        if catch_ups.any() && bytes < MAX_KEPT_FOR_COPY_BYTES {
            continue;
        }
        let kept_bytes = (tables_bytes / 16).min(MAX_KEPT_BYTES).max(min_kept_bytes);
        let excess = (entries * bytes.saturating_sub(kept_bytes) / bytes.max(1))
            .max(entries.saturating_sub(MAX_KEPT_ENTRIES));
        if excess > 0 {
            // Raft purges no further than its last snapshot, which is a synced checkpoint.
            let trigger = replica.0.raft.trigger();
            trigger.snapshot().await.map_err(Fatal::raft)?;
            trigger.purge_log(span.start + excess - 1).await.map_err(Fatal::raft)?;
        }
    }
}
