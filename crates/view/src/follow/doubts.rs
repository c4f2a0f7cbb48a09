//! Looks in the archive for the records that may repeat an old transaction, since the threads that
//! follow the chain must not wait for it. Until then subscribers hear nothing of them.
//! Once such a record's block is final, each subscription that needs the answer searches for itself.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use kestrel_admission::Request;
use kestrel_chain::Tx;
use tokio::sync::mpsc;

use crate::read::{index::TxIndex, novelty::Novelty, reach::Source};

/// Past this, a doubt is settled only if a client asks about the transaction.
pub const QUEUED_DOUBTS: usize = 4_096;
const DOUBTS_AT_ONCE: usize = 4;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub async fn settle(txs: &Arc<TxIndex>, mut doubts: mpsc::Receiver<Arc<Tx>>) {
    let doubts = stream::poll_fn(|context| doubts.poll_recv(context));
    doubts.for_each_concurrent(DOUBTS_AT_ONCE, |tx| settle_one(txs, tx)).await;
}

async fn settle_one(txs: &Arc<TxIndex>, tx: Arc<Tx>) {
    while txs.open.novelty(&tx) == Some(Novelty::Doubted) {
        let tx = tx.clone();
        if txs.read(&Request::default(), move |txs: &TxIndex| txs.settle_doubt(&tx)).await.is_err()
        {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}
