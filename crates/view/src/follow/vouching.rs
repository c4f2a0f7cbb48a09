//! Finds from where on the log vouches for its records' senders.
//!
//! The log's leader checks every signature, but one of release 0.5.0 did not. Before that place an rpc
//! node checks a record itself when a client asks about it, which would take a third of its request
//! threads' time.

use std::time::Duration;

use kestrel_admission::Request;
use kestrel_protocol::Fork;
use tokio::time::sleep;

use crate::read::{barrier::LogBarrier, index::TxIndex};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The log activates a version before any block has it, and an older replica then exits. A block can
/// have records from long before it opened, so only what follows the log's present end counts.
pub async fn find_start(txs: &TxIndex, barrier: &LogBarrier) {
    let mut views = txs.blocks.views.subscribe();
    views.wait_for(|it| it.head().block.manifest.has(Fork::LogChecksSignatures)).await.ok();
    loop {
        match barrier.log_end(&Request::default()).await {
            Ok(end) => return txs.open.trust_senders_from(end),
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}
