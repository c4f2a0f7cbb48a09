//! Tells Harrowgate which transactions were [refused in undone blocks](kestrel_protocol::undone).
//!
//! It needs only the node's files, so it also works while an alarm has stopped the node.

use std::{collections::BTreeSet, time::Duration};

use kestrel_follower::ledger_head;
use kestrel_history::{BlockFiles, StoredBlock};
use kestrel_net::blocking;
use kestrel_node::{Node, set_aside::SetAside};
use kestrel_protocol::{
    Amendment, Reason, Role, TxHash,
    ledger::{GetReview, Recovery},
    undone::{KeepRefused, ReportRefused},
};
use tokio::{runtime::Handle, sync::watch, time::sleep};

use super::committed::is_committed;

const CALL_LIMIT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Reports whenever the operator asks. A node that has started over for a restore or an alarm
/// reports at once too, since its folder may be gone by the end of the review.
pub async fn report_undone_refusals(node: Node) {
    let ((ask, mut asked), (finish, finished)) = (watch::channel(()), watch::channel(None));
    node.net.handle(move |_, ReportRefused(review)| {
        let done = finished.borrow().and_then(|(it, count)| (it == review).then_some(count));
        ask.send_if_modified(|()| done.is_none());
        async move { Ok(done) }
    });
    if node.health.alarm().is_some() || SetAside::history(&node.data_dir).exists() {
        asked.mark_changed();
    }
    while asked.changed().await.is_ok() {
        match report(&node).await {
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

/// Returns the review, if there is one, and how many hashes it was given.
async fn report(node: &Node) -> anyhow::Result<Option<(Recovery, usize)>> {
    let ledger = node.net.group(Role::Ledger);
    let Some((after, _)) = ledger.call(&GetReview, CALL_LIMIT).await? else { return Ok(None) };
    let head = ledger_head(node).await;
    if head.active_version < 5 {
        return Ok(None);
    }
    let mut folders = SetAside::history(&node.data_dir).copies()?;
    folders.push(node.data_dir.join("history"));
    let (own, runtime) = (node.clone(), Handle::current());
    let search = move || {
        let mut hashes = BTreeSet::new();
        for files in folders.into_iter().map(BlockFiles::new) {
            let undone = files.backwards().take_while(|block| {
                let header = &block.summary.header;
                !runtime.block_on(is_committed(&own, head.number, header.number, header.hash()))
            });
            hashes.extend(refused_in(&files, undone, Amendment::MAX_REFUSED - hashes.len()));
        }
        hashes
    };
    let hashes = blocking(search).await;
    let count = hashes.len();
    if count > 0 {
        ledger.call(&KeepRefused { after, hashes }, CALL_LIMIT).await?;
        tracing::info!(count, "reported what undone blocks refused");
    }
    Ok(Some((after, count)))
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
