//! Getting the state of a restored chain, when the log that led to it may have a gap.
//!
//! A restore has the node's checkpoints [set aside](SetAside). It takes back those that the restored
//! chain still has. If it has none that are late enough, it keeps looking for a snapshot, since the
//! follower that has one may start last. The old files go only once they cannot be the last copy.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use kestrel_chain::Mode;
use kestrel_net::blocking;
use kestrel_node::{Node, set_aside::SetAside};
use kestrel_protocol::{Role, ledger::GetReview, log::GetLogStart};
use tokio::time::sleep;

use crate::checkpoints::Offered;
use crate::cores::Cores;
use crate::snapshot::{GetSnapshot, Wanted};
use crate::store::{self, Store};
use crate::watchdog::{Watchdog, ask, ledger_head};
use crate::{commits, missed, stored_bytes};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Replaces the node's checkpoints with any that were set aside and lead to a later committed block,
/// up to block `latest`. It waits for Harrowgate only if there may be such.
pub(super) async fn take_back_checkpoints(node: &Node, latest: u64) -> io::Result<()> {
    let (own, set_aside) = (store::folder(node), SetAside::checkpoints(&node.data_dir));
    let wanted = store::last_committed(&own) + 1..=latest;
    let mut files = Vec::<(u64, PathBuf)>::new();
    for copy in set_aside.copies()? {
        files.extend(store::numbered(&copy)?.filter(|(number, _)| wanted.contains(number)));
    }
    if files.is_empty() {
        return Ok(());
    }
    node.health.set("waitingFor", "Harrowgate");
    let head = Watchdog::spawn(node, None).ledger_head().await.number;
    files.sort();
    for (number, path) in files.into_iter().rev().filter(|(number, _)| *number <= head) {
        let (saved, path) = blocking(move || (store::summary(&path), path)).await;
        let Ok(saved) = saved else { continue };
        if commits(node, number).next().await.as_ref() == Some(saved.proposal()) {
            tracing::info!(number, "the restored chain has a block that this node had saved");
            return blocking(move || store::link_up_to(&path, &own)).await;
        }
    }
    Ok(())
}

/// Has the node start over from a snapshot, if it is stuck before the log's window and one turns up.
pub(super) async fn get_past_a_gap(node: Node, mode: Mode, offered: Offered) {
    let set_aside = SetAside::checkpoints(&node.data_dir);
    while set_aside.exists() {
        let end = offered.newest().end();
        let is_stuck = || offered.newest().end() == end;
        sleep(CHECK_INTERVAL).await;
        if !is_stuck() || ask(&node, Role::Log, &GetLogStart).await <= end {
            continue;
        }
        let (generation, earliest_end) = (node.data.generation(), end.next());
        let wanted = Wanted {
            from_peer: GetSnapshot { generation, earliest_end, latest_number: u64::MAX },
            earliest_archived: earliest_end,
            waits_for_archive: false,
        };
        let cores = Cores::for_state(stored_bytes(&node), node.cores);
        let found = missed::fetch_snapshot(&node, &cores, mode, wanted).await;
        let Some(block) = found.filter(|_| is_stuck()) else { continue };
        let (set_aside, data) = (set_aside.clone(), node.data.clone());
        let start_over = move || {
            let copy = set_aside.next_copy()?;
            std::fs::create_dir(&copy)?;
            Store::new(copy).save(&Arc::new(block).into())?;
            anyhow::Ok(data.leave_for(generation)?)
        };
        match blocking(start_over).await {
            Ok(()) => return,
            Err(error) => tracing::error!(%error, "cannot start over from a snapshot"),
        }
    }
}

/// Deletes the checkpoints that were set aside, once the operator has reopened the restored chain and
/// this node has saved a block that came after that. Until then the operator may restore it again.
pub async fn delete_old_checkpoints(node: Node) {
    let set_aside = SetAside::checkpoints(&node.data_dir);
    if !set_aside.exists() || node.is_drill() {
        return;
    }
    let ledger = node.net.group(Role::Ledger);
    // Hosts from before the restore may answer first, and they are open.
    ledger_head(&node).await;
    while !matches!(ledger.call(&GetReview, CHECK_INTERVAL).await, Ok(None)) {
        sleep(CHECK_INTERVAL).await;
    }
    let reopened_at = ledger_head(&node).await.number;
    while store::last_committed(&store::folder(&node)) <= reopened_at {
        sleep(CHECK_INTERVAL).await;
    }
    if let Err(error) = blocking(move || set_aside.delete()).await {
        tracing::warn!(%error, "cannot delete the checkpoints from before the restore");
    }
}
