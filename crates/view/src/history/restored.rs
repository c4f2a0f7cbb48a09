//! Takes back from the history that a restore has [set aside](SetAside) the blocks that the restored
//! chain still has. If their records are lost, nobody could derive them again.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use kestrel_follower::commits;
use kestrel_history::{History, HistoryError, Reach, Summary};
use kestrel_net::blocking;
use kestrel_node::{Node, set_aside::SetAside};
use kestrel_protocol::{BlockHash, Fork};
use tokio::time::{sleep, timeout};

use super::setup;

/// A short history is back before the node serves. A long one comes in the background.
const STARTING_WAIT: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The node stores the blocks after `started_from` as it executes them.
pub async fn take_back(node: &Node, history: &Arc<History>, started_from: u64) {
    if !SetAside::history(&node.data_dir).exists() {
        return;
    }
    let ((copied, is_copied), own) = (tokio::sync::oneshot::channel::<()>(), node.clone());
    let history = history.clone();
    node.net.spawn(async move {
        let work = async {
            copy_all(&own, &history, started_from).await?;
            drop(copied);
            while SetAside::checkpoints(&own.data_dir).exists() {
                sleep(CHECK_INTERVAL).await;
            }
            let set_aside = SetAside::history(&own.data_dir);
            Ok::<_, HistoryError>(blocking(move || set_aside.delete()).await?)
        };
        if let Err(error) = work.await {
            tracing::warn!(%error, "the history from before the restore stays set aside");
        }
    });
    let _ = timeout(STARTING_WAIT, is_copied).await;
}

async fn copy_all(node: &Node, history: &Arc<History>, last: u64) -> Result<(), HistoryError> {
    for folder in SetAside::history(&node.data_dir).copies()? {
        let setup = setup(node, folder, None);
        let old = Arc::new(blocking(move || History::open(setup)).await?);
        let on_disk = old.clone();
        let numbers = blocking(move || on_disk.blocks_on_disk(0..last + 1)).await?;
        for run in Vec::from_iter(numbers.chunk_by(|a, b| a + 1 == *b)) {
            let genesis = (run[0] == 0).then_some((node.genesis.hash, 0));
            let later =
                commits(node, run[0].max(1)).map(|it| (it.header.hash(), it.manifest.version()));
            let mut hashes = futures::stream::iter(genesis).chain(later);
            for &number in run {
                let Some((hash, version)) = hashes.next().await else { break };
                let (old, new) = (old.clone(), history.clone());
                blocking(move || copy(&old, &new, number, hash, version)).await?;
            }
        }
    }
    Ok(())
}

/// It leaves out a block that is damaged, or that the restore has undone.
pub(super) fn copy(
    old: &History,
    new: &History,
    number: u64,
    hash: BlockHash,
    version: u32,
) -> Result<(), HistoryError> {
    if new.contains(number) {
        return Ok(());
    }
    let read = old.block(number, Reach::Disk).and_then(|block| {
        Ok((old.outcomes(&block, 0..block.summary.outcomes(), Reach::Disk)?, block))
    });
    match read {
        Ok((outcomes, block)) if block.summary.header.hash() == hash => {
            let summary = Summary {
                is_digested: Fork::HashesAreDigested.is_active_in(version),
                has_short_chunks: Fork::ShortChunks.is_active_in(version),
                ..block.summary.clone()
            };
            new.put(&summary, outcomes.into_iter())
        }
        _ => Ok(()),
    }
}
