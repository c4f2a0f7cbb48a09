//! The leader stores its entries every two seconds, and a snapshot when they have grown long.
//!
//! The group records none of this. A new leader asks the archive where to go on.

use std::time::Duration;

use kestrel_archive::Archive;
use kestrel_node::Node;
use kestrel_raft::{Replica, admin::Origin};
use metrics::gauge;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Lineage,
    entries::{Chain, Piece},
    snapshots::Snapshot,
};
use crate::rules::Ledger;

const INTERVAL: Duration = Duration::from_secs(2);
const PIECE_BYTES: usize = 8 << 20;
/// A snapshot is due when the entries after the last one are this share of its size, and no less than
/// this. To replay a byte takes about four times as long as to load one.
const REPLAYED_SHARE: u64 = 4;
const LEAST_REPLAYED_BYTES: u64 = 512 << 20;
/// A piece counts as at least this, since each takes a call to fetch. An idle ledger's are tiny.
const LEAST_PIECE_BYTES: u64 = 64 << 10;

pub(crate) async fn keep_current(node: &Node, replica: &Replica<Ledger>, archive: Archive) -> ! {
    let origin = Origin { role: node.role, genesis: node.genesis.hash };
    let mut uploader = Uploader { archive, replica: replica.clone(), origin, stored: None };
    let failing = gauge!("kestrel_ledger_archive_tail_failing");
    loop {
        sleep(INTERVAL).await;
        let is_leading = replica.status().borrow().leading;
        let mut problem = None;
        if is_leading {
            problem = uploader.round().await.err().filter(|it| !it.is::<kestrel_raft::Error>());
        } else {
            uploader.stored = None;
        }
        let is_covered = uploader.stored.as_ref().is_some_and(|it| it.snapshot_bytes.is_some());
        let is_failing = problem.is_some() || is_leading && !is_covered;
        failing.set(u8::from(is_failing));
        let describe = |error| format!("the ledger's newest entries are not archived: {error:#}");
        node.health.set("archiveTailProblem", problem.map(describe));
    }
}

struct Uploader {
    archive: Archive,
    replica: Replica<Ledger>,
    origin: Origin,
    stored: Option<Stored>,
}

/// What the archive has.
struct Stored {
    lineage: Lineage,
    /// The last entry.
    last: u64,
    /// The size of a snapshot from which the entries lead there, if there is one.
    snapshot_bytes: Option<u64>,
    /// The size of the entries since a snapshot was last begun.
    entry_bytes: u64,
    snapshotting: Option<AbortOnDropHandle<anyhow::Result<Snapshot>>>,
}

impl Stored {
    /// Entries go on from `last`, with nothing yet to replay them onto.
    fn uncovered(lineage: Lineage, last: u64) -> Self {
        Self { lineage, last, snapshot_bytes: None, entry_bytes: 0, snapshotting: None }
    }

    async fn find(archive: &Archive, lineage: Lineage, applied: u64) -> anyhow::Result<Self> {
        let newest =
            Snapshot::list(archive).await?.into_iter().find(|it| it.label.lineage == lineage);
        let Some(Snapshot { bytes, label, .. }) = newest else {
            return Ok(Self::uncovered(lineage, applied));
        };
        let Chain { pieces, .. } = Chain::find(archive, lineage, label.index).await?;
        let last = pieces.last().map_or(label.index, |piece| piece.last);
        let entry_bytes = pieces.iter().map(|piece| piece.bytes.max(LEAST_PIECE_BYTES)).sum();
        Ok(Self { snapshot_bytes: Some(bytes), entry_bytes, ..Self::uncovered(lineage, last) })
    }

    fn needs_snapshot(&self) -> bool {
        let is_long = |bytes| self.entry_bytes >= LEAST_REPLAYED_BYTES.max(bytes / REPLAYED_SHARE);
        self.snapshotting.is_none() && self.snapshot_bytes.is_none_or(is_long)
    }
}

impl Uploader {
    async fn round(&mut self) -> anyhow::Result<()> {
        let Self { archive, replica, origin, stored } = self;
        let lineage = Lineage { identity: replica.identity(), forced_s: replica.forced_s() };
        let applied = replica.applied().borrow().index;
        let stored = match stored.take().filter(|it| it.lineage == lineage) {
            Some(known) => stored.insert(known),
            None => stored.insert(Stored::find(archive, lineage, applied).await?),
        };
        while stored.last < applied {
            match replica.entries_after(stored.last, PIECE_BYTES).await {
                Some(entries) => {
                    let piece = Piece::store(archive, lineage, entries).await?;
                    (stored.last, stored.entry_bytes) =
                        (piece.last, stored.entry_bytes + piece.bytes.max(LEAST_PIECE_BYTES));
                }
                // The archive was away for longer than the Raft log reaches back.
                None => *stored = Stored::uncovered(lineage, applied),
            }
        }
        if let Some(task) = stored.snapshotting.take_if(|task| task.is_finished()) {
            // A failure may leave an older snapshot, but one that is too far back.
            stored.snapshot_bytes = None;
            stored.snapshot_bytes = Some(task.await??.bytes);
        }
        if stored.needs_snapshot() {
            let task = tokio::spawn(Snapshot::store(archive.clone(), replica.clone(), *origin));
            (stored.snapshotting, stored.entry_bytes) = (Some(AbortOnDropHandle::new(task)), 0);
        }
        Ok(())
    }
}
