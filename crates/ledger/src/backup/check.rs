//! The leader checks that a restore would find its own lineage whole.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use futures::TryFutureExt;
use kestrel_archive::Archive;
use kestrel_raft::admin::Origin;
use kestrel_retention::{Lineage, Rota};
use tokio::time::Instant;

use super::{
    History, Snapshot,
    entries::{Piece, reach},
};

/// A snapshot is read again after this long, and as long again for each `SNAPSHOT_BYTES` of it.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(8);
const SNAPSHOT_BYTES: u64 = 8 << 20;

/// The snapshot that was last found whole in one store, its size there, and when it is due again.
#[derive(Default)]
pub(super) struct SnapshotCheck(Option<(String, u64, Instant)>);

impl SnapshotCheck {
    /// Says what is wrong with the snapshot. It is read only if it is new, due or of another size.
    pub async fn find_damage(
        &mut self,
        (archive, origin): (&Archive, Origin),
        snapshot: &Snapshot,
    ) -> anyhow::Result<Option<String>> {
        let size = match archive.size(&snapshot.name).await {
            Err(lost) if lost.is_loss() => return Ok(Some(lost.to_string())),
            size => size?,
        };
        let is_read = |(name, bytes, due): &(_, _, _)| {
            (name, *bytes) == (&snapshot.name, size) && Instant::now() < *due
        };
        if !self.0.as_ref().is_some_and(is_read) {
            self.0 = None;
            if let Err(damage) = snapshot.scan(archive, origin, |_, _, _| false).await? {
                return Ok(Some(damage));
            }
            let pause = SNAPSHOT_INTERVAL.mul_f64(1.0 + (size / SNAPSHOT_BYTES) as f64);
            self.0 = Some((snapshot.name.clone(), size, Instant::now() + pause));
        }
        Ok(None)
    }
}

#[derive(Default)]
pub(super) struct Checker {
    snapshot: SnapshotCheck,
    rota: Rota,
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
        if let Some(damage) = self.snapshot.find_damage((archive, origin), snapshot).await? {
            return Ok(Some(damage));
        }

        let mut pieces = Piece::after(archive, own, snapshot.label.index).await?;
        self.damaged.retain(|name| pieces.iter().any(|piece| piece.name == *name));
        let by_name: HashMap<_, _> = pieces.iter().map(|piece| (&piece.name, piece)).collect();
        let read = |name: String| by_name[&name].fetch(archive).map_ok(drop);
        let lost = self.rota.round(&Vec::from_iter(pieces.iter().map(Piece::listed)), read).await?;
        self.damaged.extend(lost.into_iter().map(|(name, _)| name));
        pieces.retain(|piece| !self.damaged.contains(&piece.name));
        let reached = reach(snapshot.label.index, &pieces).last().map(|piece| piece.last);
        let reached = reached.unwrap_or(snapshot.label.index);
        Ok((reached < stored)
            .then(|| format!("its entries after {reached} are missing or damaged")))
    }
}
