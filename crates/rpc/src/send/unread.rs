//! Asks the log about the part of it that this node has not read, so that a node which cannot keep
//! up can still say `busy`.

use alloy_primitives::map::HashSet;
use kestrel_net::{
    Group,
    batcher::{Batcher, Shape},
};
use kestrel_protocol::{
    batch::{Fingerprint, PackedTxs},
    log::{SearchLog, SignedTx},
};
use std::sync::Arc;
use tokio::time::timeout;

use crate::{
    follow::progress::Progress,
    limits::{CATCH_UP_TIME, QUEUED_LOOKUPS},
};

/// One call answers all who waited for it, so the log's leader does one search at a time for each node.
const SEARCHES: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 1 };

pub struct Unread(Batcher<Fingerprint, bool>);

impl Unread {
    pub fn spawn(progress: Arc<Progress>, log: Group) -> Self {
        Self(Batcher::spawn(SEARCHES, move |wanted| {
            let (call, log) = (SearchLog { from: progress.read(), wanted }, log.clone());
            async move {
                let found = log.call(&call, CATCH_UP_TIME).await.map(HashSet::<_>::from_iter);
                let lacks = |wanted| found.as_ref().is_ok_and(|found| !found.contains(wanted));
                call.wanted.iter().map(lacks).collect()
            }
        }))
    }

    /// True only if this node has by now read every copy of `tx` that was accepted before the call,
    /// or was in doubt by then and can yet be accepted.
    pub async fn lacks(&self, tx: SignedTx) -> bool {
        let Some(wanted) = PackedTxs::pack(&[tx]).fingerprints().next() else { return false };
        timeout(CATCH_UP_TIME, self.0.submit(wanted)).await == Ok(Ok(true))
    }
}
