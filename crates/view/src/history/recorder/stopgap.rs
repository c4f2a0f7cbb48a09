//! An index of wallets that does without the blocks which a restored log cannot give.
//!
//! The index takes blocks only in order, so it would never get to the new ones. Nothing shows that the
//! archive is gone for good. So the stopgap is marked, and is thrown away once the log has those records.

use std::{fs, time::Duration};

use anyhow::{Result, bail};
use kestrel_net::{blocking, files};
use kestrel_node::Node;
use kestrel_protocol::{Position, Role, log::CheckLog};

use super::stores::{Stores, WALLETS, remove};

const MARK: &str = "history/wallet-index.stopgap";
const CALL_LIMIT: Duration = Duration::from_secs(10);

async fn log_has_its_start(node: &Node) -> bool {
    node.net.group(Role::Log).call(&CheckLog { before: Position(1) }, CALL_LIMIT).await.is_ok()
}

/// Throws a stopgap away if it is needless, and says whether one remains. The index must be closed.
pub async fn remains(node: &Node) -> Result<bool> {
    let (index, mark) = (node.data_dir.join(WALLETS), node.data_dir.join(MARK));
    let is_marked = tokio::fs::try_exists(&mark).await?;
    if !is_marked || !log_has_its_start(node).await {
        return Ok(is_marked);
    }
    blocking(move || remove(&index).and_then(|()| Ok(fs::remove_file(mark)?))).await?;
    Ok(false)
}

/// Makes a stopgap of an index that has none of the blocks from `first` to `last`, if it must.
pub async fn begin(node: &Node, stores: &Stores, first: u64, last: u64) -> Result<bool> {
    let is_empty = stores.first_lacking_wallets().await? == Some(first) && first <= last;
    if !is_empty || node.data.generation() == 0 || log_has_its_start(node).await {
        return Ok(false);
    }
    tracing::warn!(last, "the index of wallets lacks the blocks that only the archive had");
    let mark = node.data_dir.join(MARK);
    blocking(move || files::write(&mark, &[], files::Access::Everyone)).await?;
    stores.skip_wallets_to(last + 1).await?;
    Ok(true)
}

/// Fails once a stopgap is needless, so that the recorder starts again.
pub async fn watch(node: &Node, is_stopgap: bool) -> Result<()> {
    while is_stopgap && !log_has_its_start(node).await {
        tokio::time::sleep(CALL_LIMIT).await;
    }
    if is_stopgap {
        bail!("the archive is back, so the index of wallets is made again");
    }
    Ok(())
}
