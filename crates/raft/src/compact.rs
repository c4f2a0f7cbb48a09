//! Drops the old end of the Raft log.

use std::{
    ops::Range,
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
///
/// It also keeps what a running voter has yet to get, as Raft does for a leader. If this replica came to
/// lead and needed that voter, nothing would commit until it had copied the tables.
pub async fn run<M: Machine>(
    replica: &Replica<M>,
    log: &Log,
    catch_ups: &CatchUps,
    min_kept_bytes: u64,
) -> Result<(), Fatal> {
    loop {
        // Not on the common tick, or all replicas would delete files at once.
        tokio::time::sleep(INTERVAL).await;
        // A flush locks its table for several syncs.
        let applier = replica.0.applier.clone();
        let tables_bytes = blocking(move || {
            let disk = applier.disk();
            disk.report_memory();
            disk.size_bytes()
        });
        let tables_bytes = tables_bytes.await;
        let (span, bytes) = (log.span(), log.size_bytes());
        metrics::gauge!("kestrel_raft_log_bytes").set(bytes as f64);
        metrics::gauge!("kestrel_raft_tables_bytes").set(tables_bytes as f64);
        if catch_ups.any() && bytes < MAX_KEPT_FOR_COPY_BYTES {
            continue;
        }
        let kept_bytes = (tables_bytes / 16).min(MAX_KEPT_BYTES).max(min_kept_bytes);
        let others = replica.0.elections.with(|it, _| Vec::from_iter(it.peers.growing_logs()));
        let excess = excess(span.clone(), bytes, kept_bytes, &others);
        if excess > 0 {
            // Raft purges no further than its last snapshot, which is a synced checkpoint.
            let trigger = replica.0.raft.trigger();
            trigger.snapshot().await.map_err(Fatal::raft)?;
            trigger.purge_log(span.start + excess - 1).await.map_err(Fatal::raft)?;
        }
    }
}

/// How many entries to drop from a log with this `span` and size, while `others` end at these indexes.
fn excess(span: Range<u64>, bytes: u64, kept_bytes: u64, others: &[u64]) -> u64 {
    let entries = span.end - span.start;
    let over = |limit_bytes| entries * bytes.saturating_sub(limit_bytes) / bytes.max(1);
    // A voter that is behind the start needs a copy anyway.
    let unneeded = others.iter().filter_map(|last| (last + 1).checked_sub(span.start));
    let bounds = over(MAX_KEPT_BYTES).max(entries.saturating_sub(MAX_KEPT_ENTRIES));
    unneeded.fold(over(kept_bytes), u64::min).max(bounds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_kept_for_a_voter_that_can_still_use_them_up_to_the_bound() {
        let dropped = |mib: u64, others| excess(100..500, mib << 20, 100 << 20, others);
        assert_eq!([&[][..], &[499], &[499, 98]].map(|others| dropped(400, others)), [300; 3]);
        assert_eq!([&[499, 149][..], &[99]].map(|others| dropped(400, others)), [50, 0]);
        assert_eq!(dropped(2_048, &[149]), 200);
    }
}
