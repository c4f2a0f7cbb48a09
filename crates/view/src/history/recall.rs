//! Takes back the catalog that this node left in the archive, so that losing its disk does not make
//! it check all of history again.

use std::{sync::Arc, time::Duration};

use kestrel_follower::ledger_head;
use kestrel_history::{History, HistoryError, Part, Recalled};
use kestrel_net::blocking;
use kestrel_node::Node;

use super::committed::{first_undone, is_committed};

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
    let Recalled { parts, is_one_chain } =
        history.on_archive_thread(move || this.recall()).await??;
    let head = ledger_head(node).await;
    let mut parts = committed_prefix(node, history, parts, head.number).await?;
    if !is_one_chain
        && head.forced_s > 0
        && let Some(undone) = first_undone_in(node, history, &parts).await?
    {
        parts = committed_prefix(node, history, parts, undone - 1).await?;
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

/// Leaves out what is undone or lies past block `head`, in ever smaller parts.
async fn committed_prefix(
    node: &Node,
    history: &Arc<History>,
    mut parts: Vec<Part>,
    head: u64,
) -> Result<Vec<Part>, HistoryError> {
    while let Some(last) = parts.pop() {
        if is_committed(node, head, last.blocks.end - 1, last.last_hash).await {
            parts.push(last);
            break;
        }
        let this = history.clone();
        parts.extend(history.on_archive_thread(move || this.children(&last)).await??);
    }
    Ok(parts)
}

/// The parts that the history has were compared when the node started.
async fn first_undone_in(
    node: &Node,
    history: &Arc<History>,
    parts: &[Part],
) -> Result<Option<u64>, HistoryError> {
    for part in parts.iter().filter(|part| !history.has_part(part)) {
        let (numbers, part) = (part.blocks.clone(), part.clone());
        let stored = move |history: &History, number| history.hash_in(&part, number);
        if let Some(undone) = first_undone(node, history, numbers, stored).await? {
            return Ok(Some(undone));
        }
    }
    Ok(None)
}
