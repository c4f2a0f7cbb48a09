//! Compares stored blocks with Harrowgate's, since a forced recovery may have undone some.
//!
//! The history runs ahead of the checkpoint, from which the follower's watchdog starts. It is one
//! chain, so its last block vouches for the rest. Release 0.2.0 did not keep it so, and could store
//! new blocks after undone ones. What that release wrote is therefore compared block by block, once,
//! if Harrowgate has ever been forced or restored.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::StreamExt;
use kestrel_follower::{LEDGER_ALARM, commits, ledger_head};
use kestrel_history::{History, HistoryError, Reach};
use kestrel_net::blocking;
use kestrel_node::{Alarm, Node};
use kestrel_protocol::{BlockHash, BlockHeader, Proposal};

const READS_AT_ONCE: usize = 32;
const RETRY_AFTER: Duration = Duration::from_secs(1);

type Result<T> = std::result::Result<T, HistoryError>;

pub fn alarm(evidence: &HistoryError) -> Alarm {
    Alarm::new(LEDGER_ALARM, evidence)
}

/// Fails with [`HistoryError::Undone`] unless Harrowgate has every block of the history.
pub async fn check(node: &Node, history: &Arc<History>) -> Result<()> {
    let newest = history.newest();
    let head = ledger_head(node).await;
    if let Some((number, hash)) = newest {
        if !is_committed(node, head.number, number, hash).await {
            return Err(HistoryError::Undone(number));
        }
        if !history.is_one_chain() && head.forced_s > 0 {
            let stored = |history: &History, number| {
                Ok(history.block(number, Reach::Archive)?.summary.header.hash())
            };
            if let Some(number) = first_undone(node, history, 0..number, stored).await? {
                return Err(HistoryError::Undone(number));
            }
        }
    }
    let history = history.clone();
    blocking(move || history.mark_one_chain()).await
}

/// Fails if a committed block contradicts the stored block at its height, or the one before.
pub fn check_next(history: &History, header: &BlockHeader) -> Result<()> {
    let parent = header.number.checked_sub(1).map(|number| (number, header.parent_hash));
    for (number, hash) in parent.into_iter().chain([(header.number, header.hash())]) {
        if history.known_hash(number).is_some_and(|stored| stored != hash) {
            return Err(HistoryError::Undone(number));
        }
    }
    Ok(())
}

/// Whether Harrowgate, whose head is block `head`, has committed `hash` as block `number`.
pub async fn is_committed(node: &Node, head: u64, number: u64, hash: BlockHash) -> bool {
    match number {
        0 => hash == node.genesis.hash,
        _ if number > head => false,
        _ => commits(node, number).next().await.is_some_and(|it| it.header.hash() == hash),
    }
}

/// The first of these committed `numbers` for which `stored` gives another hash than Harrowgate.
/// It waits for an archive that is away.
pub async fn first_undone(
    node: &Node,
    history: &Arc<History>,
    numbers: Range<u64>,
    stored: impl Fn(&History, u64) -> Result<BlockHash> + Clone + Send + Sync + 'static,
) -> Result<Option<u64>> {
    let first = numbers.start.max(1);
    tracing::info!(?numbers, "comparing the history of an earlier release with Harrowgate's");
    let compare = |Proposal { header, .. }| {
        let (history, stored) = (history.clone(), stored.clone());
        async move {
            let hash = read_hash(&history, header.number, stored).await?;
            Ok(hash.filter(|hash| *hash != header.hash()).map(|_| header.number))
        }
    };
    let commits = commits(node, first).take(numbers.end.saturating_sub(first) as usize);
    let mut compared = commits.map(compare).buffered(READS_AT_ONCE).boxed();
    while let Some(undone) = compared.next().await {
        if !matches!(undone, Ok(None)) {
            return undone;
        }
    }
    Ok(None)
}

/// `None` for a block that is lacking or damaged, which no client can be given either.
async fn read_hash(
    history: &Arc<History>,
    number: u64,
    stored: impl Fn(&History, u64) -> Result<BlockHash> + Clone + Send + 'static,
) -> Result<Option<BlockHash>> {
    loop {
        let (this, stored) = (history.clone(), stored.clone());
        match history.on_archive_thread(move || stored(&this, number)).await? {
            Err(HistoryError::Archive(error @ kestrel_archive::Error::Unavailable(_))) => {
                tracing::warn!(number, %error, "cannot compare this block yet");
                tokio::time::sleep(RETRY_AFTER).await;
            }
            Err(error @ HistoryError::Io(_)) => return Err(error),
            read => return Ok(read.ok()),
        }
    }
}
