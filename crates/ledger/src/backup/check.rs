//! The leader checks that a restore would find its own lineage whole.

use std::{collections::HashSet, time::Duration};

use futures::future::try_join_all;
use kestrel_archive::Archive;
use kestrel_raft::admin::Origin;
use kestrel_retention::Lineage;
use tokio::time::Instant;

use super::{
    History,
    entries::{Piece, reach},
};

const PIECES_PER_CHECK: usize = 8;
const BYTES_PER_CHECK: u64 = 4 << 20;
/// A snapshot is read again after this long, and as long again for each `SNAPSHOT_BYTES` of it.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(8);
const SNAPSHOT_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Checker {
    /// The snapshot that was read last, and when it is due again.
    snapshot: Option<(String, Instant)>,
    /// The last piece that was read.
    piece: String,
    damaged: HashSet<String>,
}

impl Checker {
    /// Says why the archive needs a new snapshot to restore the entries up to `stored`, if it does.
    pub async fn find_break(
        &mut self,
        (archive, origin): (&Archive, Origin),
        own: Lineage,
        stored: Option<u64>,
    ) -> anyhow::Result<Option<String>> {
        let Some(stored) = stored else { return Ok(None) };
        let history = History::read(archive, own).await?;
        let Some(snapshot) = history.as_ref().and_then(|it| it.snapshots.first()) else {
            return Ok(Some("it has no snapshot".into()));
        };
        let is_read = |(name, due): &(_, _)| *name == snapshot.name && Instant::now() < *due;
        if !self.snapshot.as_ref().is_some_and(is_read) {
            if let Err(damage) = snapshot.scan(archive, origin, |_, _, _| false).await? {
                return Ok(Some(damage));
            }
            let pause = SNAPSHOT_INTERVAL.mul_f64(1.0 + (snapshot.bytes / SNAPSHOT_BYTES) as f64);
            self.snapshot = Some((snapshot.name.clone(), Instant::now() + pause));
        }

        let mut pieces = Piece::after(archive, own, snapshot.label.index).await?;
        self.damaged.retain(|name| pieces.iter().any(|piece| piece.name == *name));
        let (next, mut bytes) = (pieces.iter().position(|it| it.name == self.piece), 0);
        let (earlier, later) = pieces.split_at(next.map_or(0, |last| last + 1));
        let has_room = |piece: &&Piece| {
            bytes += piece.bytes;
            bytes - piece.bytes < BYTES_PER_CHECK
        };
        let due = later.iter().chain(earlier).take(PIECES_PER_CHECK).take_while(has_room);
        let due = Vec::from_iter(due);
        let read = try_join_all(due.iter().map(|piece| piece.fetch_whole(archive))).await?;
        for (piece, entries) in due.into_iter().zip(read) {
            self.piece.clone_from(&piece.name);
            self.damaged.extend(entries.is_none().then(|| piece.name.clone()));
        }
        pieces.retain(|piece| !self.damaged.contains(&piece.name));
        let reached = reach(snapshot.label.index, &pieces).last().map(|piece| piece.last);
        let reached = reached.unwrap_or(snapshot.label.index);
        Ok((reached < stored)
            .then(|| format!("its entries after {reached} are missing or damaged")))
    }
}
