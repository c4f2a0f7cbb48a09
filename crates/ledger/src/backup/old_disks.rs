//! A majority on old disks cannot tell by itself, but the archive has entries that it has lost.

use std::time::Duration;

use futures::future::join_all;
use kestrel_archive::Archive;
use kestrel_protocol::ledger::Recovery;
use kestrel_raft::{Replica, Status};
use tokio::time::timeout;

use super::{entries::Piece, lineage_of};
use crate::rules::{Command, Ledger};

const POLL: Duration = Duration::from_millis(10);
/// A store that hangs delays the group's start by this. The uploads then notice a loss later.
const COMPARISON_WAIT: Duration = Duration::from_secs(10);

/// Lets a replica that has just started take commands, once it has seen another leader take one, or has
/// itself compared its log with each store. Even a tick on old disks would expire final payments.
pub(crate) async fn check_before_serving(name: &str, archive: &Archive, replica: &Replica<Ledger>) {
    let mut followed_from_ms = None;
    loop {
        let Status { leading, in_touch, leader, .. } = replica.status().borrow().clone();
        let follows = in_touch && leader.is_some_and(|it| it != name);
        let time_ms = replica.read(|ledger, _| ledger.heartbeat().time_ms);
        // It may still be applying the entries of its own disk, whose times are all earlier.
        if follows && *followed_from_ms.get_or_insert_with(|| replica.now_ms()) < time_ms {
            break;
        } else if leading && replica.may_serve() {
            let comparing = join_all(archive.stores().map(async |it| compare(&it, replica).await));
            let compared = timeout(COMPARISON_WAIT, comparing).await.unwrap_or_default();
            // A store's failure is for the uploads to report, but the group's has shown nothing.
            if !compared
                .iter()
                .any(|it| it.as_ref().is_err_and(|it| it.is::<kestrel_raft::Error>()))
            {
                break;
            }
        }
        kestrel_net::next_tick(POLL).await;
    }
    replica.hold_commands(false);
}

/// Closes the ledger for review if this store's last piece has entries that the group has lost.
pub(super) async fn compare(store: &Archive, replica: &Replica<Ledger>) -> anyhow::Result<()> {
    let (lineage, recovery) = (lineage_of(replica), replica.read(|it, _| it.recovery()));
    let applied = || replica.applied().borrow().index;
    let Some(piece) = Piece::newest(store, lineage, applied()).await?.pop() else { return Ok(()) };
    let stored = piece.fetch_whole(store).await?;
    // The group has now applied all that it had committed when that was listed.
    replica.barrier().await?;
    let is_ahead = piece.last > applied();
    let both = stored.zip(replica.entries_after(piece.last - 1, 0).await);
    if lineage_of(replica) != lineage {
        return Err(kestrel_raft::Error::Recovering.into());
    } else if is_ahead || both.is_some_and(|(stored, own)| own.contradict(&stored)) {
        admit_loss(replica, recovery).await?;
    }
    Ok(())
}

pub(super) async fn admit_loss(replica: &Replica<Ledger>, since: Recovery) -> anyhow::Result<()> {
    tracing::error!("the archive has entries that the ledger has lost; closing for review");
    Ok(replica.propose_first(Command::HeadLost(since).into()).await.map(drop)?)
}
