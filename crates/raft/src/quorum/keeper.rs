//! Keeps a running replica's mark in place.
//!
//! Other programs clean `/dev/shm`: systemd deletes a user's files there at their last logout. The
//! replica's writes would still succeed, so the loss would show only at its next start. See
//! `journal/marks-were-deleted-at-a-logout.md`.

use std::time::Duration;

use kestrel_net::blocking;
use kestrel_node::Node;
use tokio::time::Instant;

use super::{QuorumTracker, mark::MarkFile};
use crate::Identity;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long the status shows a deletion. Its cause will strike again, perhaps during a restart.
const REPORT_FOR: Duration = Duration::from_secs(24 * 3600);

pub async fn run(quorum: QuorumTracker, node: Node, identity: Identity) -> ! {
    let deletions = metrics::counter!("kestrel_raft_marks_deleted_total");
    deletions.increment(0);
    // Each write also keeps the mark from expiring while nothing is synced.
    let refresh = || {
        quorum.update(|state| {
            state.own.write_mark();
            state.own.has_mark_in_place()
        })
    };
    let (name, mut deleted_at) = (&node.name, None);
    let mut was_in_place = refresh();
    loop {
        kestrel_net::next_tick(CHECK_INTERVAL).await;
        let mut failure = None;
        if !refresh() {
            if was_in_place {
                tracing::warn!("another program has deleted this replica's mark from /dev/shm");
                deletions.increment(1);
                deleted_at = Some(Instant::now());
            }
            let (data_dir, member) = (node.data_dir.clone(), (identity, name.clone()));
            match blocking(move || MarkFile::open(&data_dir, &member)).await {
                Ok((file, _)) => quorum.update(|state| state.own.move_mark_to(file)),
                Err(error) => failure = Some(error),
            }
        }
        was_in_place = failure.is_none();
        metrics::gauge!("kestrel_raft_mark_kept").set(u8::from(was_in_place));
        let problem = match failure {
            Some(error) => Some(format!(
                "{name} cannot keep its mark in /dev/shm ({error}), so restarting it counts as \
                 rebooting its machine"
            )),
            None => deleted_at.filter(|at| at.elapsed() < REPORT_FOR).map(|_| {
                format!(
                    "{name}'s mark was deleted from /dev/shm, and it has made it again. A deletion \
                     during a restart would count as a reboot, so run the node as a system user, \
                     or set RemoveIPC=no in logind.conf"
                )
            }),
        };
        node.health.set("markProblem", problem);
    }
}
