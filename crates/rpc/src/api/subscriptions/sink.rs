//! One subscription's way into its WebSocket. It bounds what a subscriber that stops reading can
//! leave in this node's memory.

use std::{collections::VecDeque, time::Duration};

use jsonrpsee::{SubscriptionSink, core::server::SendTimeoutError};
use parking_lot::Mutex;

use super::Json;
use crate::{
    error::{Error, Result},
    limits::{SUBSCRIBER_BYTES, SUBSCRIBER_STALL_TIME},
};

/// jsonrpsee does not say when its queue drains, so a full one is looked at this often.
const RECHECK: Duration = Duration::from_millis(10);

pub struct Sink {
    socket: SubscriptionSink,
    /// The sizes of the large messages that may still be queued, newest first.
    sizes: Mutex<VecDeque<usize>>,
}

impl Sink {
    pub fn new(socket: SubscriptionSink) -> Self {
        Self { socket, sizes: Mutex::default() }
    }

    pub async fn closed(&self) {
        self.socket.closed().await;
    }

    pub async fn send(&self, message: Json) -> Result<()> {
        let sent = self.socket.send_timeout(message, SUBSCRIBER_STALL_TIME).await;
        sent.map_err(|error| match error {
            SendTimeoutError::Timeout(_) => too_slow(),
            SendTimeoutError::Closed(_) => Error::Unavailable("the connection has closed".into()),
        })
    }

    /// Sends a message of any size. The socket's queue counts messages, not bytes.
    pub async fn send_large(&self, message: Json) -> Result<()> {
        let draining = async {
            while self.queued_bytes() > SUBSCRIBER_BYTES {
                tokio::time::sleep(RECHECK).await;
            }
        };
        tokio::time::timeout(SUBSCRIBER_STALL_TIME, draining).await.map_err(|_| too_slow())?;
        let bytes = message.get().len();
        self.send(message).await?;
        self.sizes.lock().push_front(bytes);
        Ok(())
    }

    /// An upper bound: a queue of `n` messages can hold only this subscription's last `n`.
    fn queued_bytes(&self) -> usize {
        let mut sizes = self.sizes.lock();
        sizes.truncate(self.socket.max_capacity() - self.socket.capacity());
        sizes.iter().sum()
    }
}

pub fn too_slow() -> Error {
    metrics::counter!("kestrel_rpc_subscribers_dropped_total").increment(1);
    Error::Limit("this subscriber fell too far behind; subscribe again".into())
}
