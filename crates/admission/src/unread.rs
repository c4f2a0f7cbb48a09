//! Replies that a public port has made and its clients have not read.
//!
//! jsonrpsee bounds one reply, and the number that wait for one WebSocket, but not their sum. So a
//! reply is counted when it is made, and the count falls as the connection's socket takes bytes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

/// A connection may always have this much waiting, so others' hoarding stops no ordinary call.
const ALLOWANCE_BYTES: usize = 64 << 10;
/// A connection that has this fraction of the port's limit waiting gets no more.
const CONNECTION_SHARE: usize = 4;
const RECHECK: Duration = Duration::from_millis(10);

/// One connection's count. Every request to a public port has it among its extensions.
#[derive(Clone, Default)]
pub struct Unread(Arc<Count>);

#[derive(Default)]
struct Count {
    bytes: AtomicUsize,
    port_bytes: Arc<AtomicUsize>,
}

impl Drop for Count {
    fn drop(&mut self) {
        self.port_bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

impl Unread {
    /// The count for another connection to the same port.
    pub(crate) fn sibling(&self) -> Self {
        Self(Arc::new(Count { bytes: 0.into(), port_bytes: self.0.port_bytes.clone() }))
    }

    /// Counts a reply, unless it would be too much for a port that may hold `limit_bytes`.
    pub(crate) fn admit(&self, bytes: usize, limit_bytes: usize) -> bool {
        let own = self.0.bytes.load(Relaxed);
        let fits = own + bytes <= ALLOWANCE_BYTES
            || (own < limit_bytes / CONNECTION_SHARE
                && self.0.port_bytes.load(Relaxed) + bytes <= limit_bytes);
        if fits {
            self.0.port_bytes.fetch_add(bytes, Relaxed);
            self.0.bytes.fetch_add(bytes, Relaxed);
        }
        fits
    }

    /// Counts a notification, once the port has room and at most `ahead_bytes` are before it.
    pub async fn wait_for_capacity(&self, bytes: usize, ahead_bytes: usize, limit_bytes: usize) {
        while self.0.bytes.load(Relaxed) > ahead_bytes || !self.admit(bytes, limit_bytes) {
            tokio::time::sleep(RECHECK).await;
        }
    }

    /// The socket has taken `bytes`, which may include some that were never counted.
    pub(crate) fn written(&self, bytes: usize) {
        let fewer = |own: usize| (own > 0).then(|| own.saturating_sub(bytes));
        if let Ok(own) = self.0.bytes.fetch_update(Relaxed, Relaxed, fewer) {
            self.0.port_bytes.fetch_sub(own.min(bytes), Relaxed);
        }
    }
}
