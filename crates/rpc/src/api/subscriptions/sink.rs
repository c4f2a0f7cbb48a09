//! One subscription's way into its WebSocket. It bounds what a subscriber that stops reading can
//! leave in this node's memory.

use jsonrpsee::{SubscriptionSink, core::server::SendTimeoutError};
use kestrel_admission::Unread;

use super::Json;
use crate::{
    error::{Error, Result},
    limits::{SERVER, SUBSCRIBER_BYTES, SUBSCRIBER_STALL_TIME},
};

pub struct Sink {
    socket: SubscriptionSink,
    unread: Unread,
}

impl Sink {
    pub fn new(socket: SubscriptionSink, unread: Unread) -> Self {
        Self { socket, unread }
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
        let bytes = message.get().len();
        let capacity = self.unread.wait_for_capacity(bytes, SUBSCRIBER_BYTES, SERVER.unread_bytes);
        tokio::time::timeout(SUBSCRIBER_STALL_TIME, capacity).await.map_err(|_| too_slow())?;
        self.send(message).await
    }
}

pub fn too_slow() -> Error {
    metrics::counter!("kestrel_rpc_subscribers_dropped_total").increment(1);
    Error::Limit("this subscriber fell too far behind; subscribe again".into())
}
