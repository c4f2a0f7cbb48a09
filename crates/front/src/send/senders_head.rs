//! Keeps a node that takes a send from failing the read of the head that came with it.
//!
//! ethers calls `eth_blockNumber` beside every send, often in a request or on a connection of its
//! own. If that fails, it throws and keeps the hash from its caller, who may pay again. So a node
//! that is behind holds such a read for a moment, and answers it if the same client sends meanwhile
//! or has just sent.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_admission::{Client, Recent, Request};
use kestrel_rpc_types::backend::Backend;
use parking_lot::Mutex;
use tokio::time::sleep_until;

/// It covers the 250 ms for which ethers reuses a call, and the setting up of a second connection.
const TOGETHER: Duration = Duration::from_secs(1);

pub struct SendersHead {
    backend: Arc<dyn Backend>,
    /// When each client last sent.
    senders: Mutex<Recent<Client, Instant>>,
}

impl SendersHead {
    pub(super) fn new(backend: Arc<dyn Backend>) -> Self {
        Self { backend, senders: Mutex::default() }
    }

    pub(super) fn note_send(&self, request: &Request) {
        self.senders.lock().insert(request.client, Instant::now());
    }

    /// The head's number for a read that would otherwise fail, if it came beside a send.
    pub async fn for_read(&self, request: &Request, arrived: Instant) -> Option<u64> {
        let client = request.client;
        let has_sent =
            || self.senders.lock().get(&client).is_some_and(|at| at + TOGETHER > arrived);
        if !has_sent() {
            sleep_until((arrived + TOGETHER).into()).await;
        }
        (self.backend.can_judge() && has_sent()).then_some(())?;
        self.backend.name_trusted_head(request).await
    }
}
