//! Takes back the catalog that this node left in the archive, so that losing its disk does not make
//! it check all of history again.

use std::{sync::Arc, time::Duration};

use kestrel_history::{History, HistoryError, Part};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::ledger::FollowLedger;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// One attempt. If the archive is away, the future that it returns goes on trying.
pub async fn recall<'a>(
    node: &'a Node,
    history: &'a Arc<History>,
) -> impl Future<Output = anyhow::Result<()>> + 'a {
    let mut tried = attempt(node, history).await;
    async move {
        while let Err(HistoryError::Archive(_)) = tried {
            tokio::time::sleep(RETRY_AFTER).await;
            tried = attempt(node, history).await;
        }
        Ok(tried?)
    }
}

async fn attempt(node: &Node, history: &Arc<History>) -> Result<(), HistoryError> {
    let this = history.clone();
    let mut parts = history.on_archive_thread(move || this.recall()).await??;
    // Whatever a restore has undone is left out, in ever smaller parts.
    while let Some(last) = parts.pop() {
        if is_committed(node, &last).await {
            parts.push(last);
            break;
        }
        let this = history.clone();
        parts.extend(history.on_archive_thread(move || this.children(&last)).await??);
    }
    if let Some(last) = parts.last().filter(|last| last.blocks.end > history.complete_below()) {
        tracing::info!(
            blocks = last.blocks.end,
            "this node took back its catalog from the archive"
        );
    }
    let this = history.clone();
    blocking(move || this.adopt(parts)).await
}

/// A block's hash covers all that came before it.
async fn is_committed(node: &Node, part: &Part) -> bool {
    let number = part.blocks.end - 1;
    let start = FollowLedger { commit: number, holds_epoch: 0, holds_len: 0 };
    let mut feed = node.net.ledger_feed(start, &node.genesis.params);
    loop {
        let update = feed.next().await.update;
        match update.commits.iter().find(|commit| commit.header.number == number) {
            Some(commit) => return commit.header.hash() == part.last_hash,
            None if update.heartbeat.number < number => return false,
            None => {}
        }
    }
}
