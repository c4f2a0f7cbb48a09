//! Recovers the senders of records that clients are about to hear of, away from the request threads.
//!
//! Requests that wait together share a batch, in which a sender costs a fraction of what it does alone.

use std::sync::Arc;

use kestrel_net::batcher::{Batcher, Shape};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{cpu::quarter_of_cores, limits::QUEUED_LOOKUPS};

use crate::read::index::TxIndex;

/// A request waits with this many hashes at a time, so that a large one takes turns with the others.
const HASHES_AT_ONCE: usize = 256;
const REQUESTS_AT_ONCE: usize = 32;

pub struct Authenticator {
    txs: Arc<TxIndex>,
    batches: Batcher<Vec<TxHash>, Vec<TxHash>>,
}

impl Authenticator {
    pub fn spawn(txs: Arc<TxIndex>) -> Self {
        let shape =
            Shape { queue: QUEUED_LOOKUPS, batch: REQUESTS_AT_ONCE, slots: quarter_of_cores() };
        let index = txs.clone();
        let batches = Batcher::spawn_blocking(shape, move |asked: Vec<Vec<TxHash>>| {
            vec![index.authenticate(asked.iter().flatten().copied()); asked.len()]
        });
        Self { txs, batches }
    }

    /// As [`TxIndex::authenticate`], though it may name other requests' forged records too.
    pub async fn check(&self, hashes: impl Iterator<Item = TxHash>) -> Vec<TxHash> {
        let (uncertain, mut forged) = (self.txs.uncertain(hashes), Vec::new());
        for some in uncertain.chunks(HASHES_AT_ONCE) {
            let hashes = Vec::from_iter(some.iter().map(|(tx, _)| tx.hash));
            let found = self.batches.submit(hashes.clone()).await;
            forged.extend(found.unwrap_or_else(|_| self.txs.authenticate(hashes.into_iter())));
        }
        forged
    }
}
