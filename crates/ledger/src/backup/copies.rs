//! The leader keeps a copy of its newest snapshot, and of the entries after it, in the second store.

use kestrel_archive::{Archive, Error};
use kestrel_raft::{Replica, admin::Origin};
use kestrel_retention::{PIECE_INTERVAL, Watch, copy_pieces, problem};
use tokio::time::sleep;

use super::{History, Snapshot, check::SnapshotCheck, entries::Piece, lineage_of};
use crate::rules::Ledger;

pub(super) async fn keep_copies(
    (archive, origin): (&Archive, Origin),
    replica: &Replica<Ledger>,
    watch: &Watch,
) {
    let (first, Some(second)) = (archive.first(), archive.second()) else { return };
    let list = || async {
        let Some(Snapshot { label, .. }) = newest(&first, replica).await? else {
            return Ok(Vec::new());
        };
        let pieces = Piece::after(&first, label.lineage, label.index).await?;
        Ok(pieces.iter().map(Piece::listed).collect())
    };
    let copy_snapshots = async {
        let mut check = SnapshotCheck::default();
        loop {
            if let Ok(Some(snapshot)) = newest(&first, replica).await {
                let copied = match check.find_damage((second, origin), &snapshot).await {
                    Ok(Some(_)) => archive.copy_to_second(&snapshot.name).await.map_err(Into::into),
                    checked => checked.map(drop),
                };
                watch.copy_problem("snapshot", problem(copied));
            }
            sleep(PIECE_INTERVAL).await;
        }
    };
    tokio::join!(copy_pieces(archive, watch, list), copy_snapshots);
}

async fn newest(archive: &Archive, replica: &Replica<Ledger>) -> Result<Option<Snapshot>, Error> {
    let history = History::read(archive, lineage_of(replica)).await?;
    Ok(history.and_then(|it| it.snapshots.into_iter().next()))
}
