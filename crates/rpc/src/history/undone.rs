//! Tells Harrowgate which transactions were [refused in undone blocks](kestrel_protocol::undone).
//!
//! It needs only the node's files, so it also works while an alarm has stopped the node.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_follower::ledger_head;
use kestrel_history::{BlockFiles, StoredBlock};
use kestrel_net::blocking;
use kestrel_node::{Node, set_aside::SetAside};
use kestrel_protocol::{
    Amendment, Reason, Role, TxHash,
    ledger::{GetReview, Recovery},
    undone::{KeepRefused, ReportRefused, Search},
};
use tokio::{runtime::Handle, sync::watch, time::sleep};

use super::committed::is_committed;

/// A history's folder has this file if it is a drill's, whose refusals nobody was told.
pub(super) const DRILL_MARK: &str = "drill";
const CALL_LIMIT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Reports whenever the operator asks. A node that has started over for a restore or an alarm
/// reports at once too, since its folder may be gone by the end of the review.
pub async fn report_undone_refusals(node: Node) {
    let ((ask, mut asked), (finish, finished)) = (watch::channel(()), watch::channel(None));
    let blocks_read = Arc::new(AtomicU64::new(0));
    let count = blocks_read.clone();
    node.net.handle(move |_, ReportRefused(review)| {
        let done = finished.borrow().and_then(|(it, search)| (it == review).then_some(search));
        ask.send_if_modified(|()| done.is_none());
        std::future::ready(Ok(done.unwrap_or(Search::Going { blocks_read: count.load(Relaxed) })))
    });
    if node.health.alarm().is_some() || SetAside::history(&node.data_dir).exists() {
        asked.mark_changed();
    }
    while asked.changed().await.is_ok() {
        match report(&node, blocks_read.clone()).await {
            Ok(reported) => {
                finish.send_replace(reported);
                asked.mark_unchanged();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot report what undone blocks refused");
                sleep(RETRY_AFTER).await;
                asked.mark_changed();
            }
        }
    }
}

/// Returns the review, if there is one.
async fn report(
    node: &Node,
    blocks_read: Arc<AtomicU64>,
) -> anyhow::Result<Option<(Recovery, Search)>> {
    let ledger = node.net.group(Role::Ledger);
    let Some((after, _)) = ledger.call(&GetReview, CALL_LIMIT).await? else { return Ok(None) };
    let head = ledger_head(node).await;
    if head.active_version < 5 {
        return Ok(None);
    }
    let mut folders = SetAside::history(&node.data_dir).copies()?;
    folders.push(node.data_dir.join("history"));
    folders.retain(|folder| node.is_drill() || !folder.join(DRILL_MARK).exists());
    let (own, runtime) = (node.clone(), Handle::current());
    let search = move || {
        let (mut hashes, mut is_whole) = (BTreeSet::new(), true);
        let stands = |number, hash| runtime.block_on(is_committed(&own, head.number, number, hash));
        for files in folders.into_iter().map(BlockFiles::new) {
            // The parent of the oldest undone block so far.
            let mut parent = None;
            let undone = files.backwards().take_while(|block| {
                let header = &block.summary.header;
                blocks_read.fetch_add(1, Relaxed);
                let is_undone = !stands(header.number, header.hash());
                if is_undone {
                    is_whole &= parent.is_none_or(|(_, hash)| hash == header.hash());
                    parent = Some((header.number.saturating_sub(1), header.parent_hash));
                }
                is_undone
            });
            hashes.extend(refused_in(&files, undone, Amendment::MAX_REFUSED - hashes.len()));
            is_whole &= parent.is_none_or(|(number, hash)| stands(number, hash));
        }
        (is_whole && hashes.len() < Amendment::MAX_REFUSED, hashes)
    };
    let (is_whole, hashes) = blocking(search).await;
    let count = hashes.len();
    if count > 0 {
        ledger.call(&KeepRefused { after, hashes }, CALL_LIMIT).await?;
        tracing::info!(count, "reported what undone blocks refused");
    }
    Ok(Some((after, Search::Done { is_whole })))
}

/// At most `most` of the hashes whose first outcome in `blocks`, which go backwards, is a refusal.
fn refused_in(
    files: &BlockFiles,
    blocks: impl Iterator<Item = StoredBlock>,
    most: usize,
) -> BTreeSet<TxHash> {
    let (mut refused, mut may_have_copies) = (BTreeSet::new(), false);
    for block in blocks {
        let outcomes = |indices| {
            let warn = |error: &_| tracing::warn!(%error, "cannot read part of an undone block");
            files.outcomes(&block, indices).flat_map(move |it| it.inspect_err(warn)).flatten()
        };
        for outcome in outcomes(block.summary.included..block.summary.outcomes()) {
            if refused.len() < most {
                refused.insert(outcome.hash);
                let reason = outcome.ending.refusal().map(|(grounds, _)| grounds.reason);
                may_have_copies |= reason == Some(Reason::NonceUsed);
            }
        }
        // A later copy of an included transaction is refused too, and that does not count.
        for outcome in outcomes(0..if may_have_copies { block.summary.included } else { 0 }) {
            refused.remove(&outcome.hash);
        }
    }
    refused
}
