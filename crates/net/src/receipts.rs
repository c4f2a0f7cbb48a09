//! Tells the sender of a large request that it is arriving.
//!
//! A sender cannot tell for itself, since sockets and proxies take megabytes at once. So it asks for
//! *receipts*: empty frames that the callee sends while the request comes in. They also go on while the
//! callee passes megabytes on, so that the request is not sent again.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    connection::{Exchange, Kind},
    net::Link,
};

/// What one more receipt holds, once a call has its whole request.
pub(crate) const WHOLE: &[u8] = &[1];
/// The least time between two receipts.
const GAP: Duration = Duration::from_millis(25);
/// A request that is still arriving after this long counts as slow.
const SLOW_AFTER: Duration = Duration::from_millis(50);

/// Watches one large request come in.
pub(crate) struct Arrival {
    link: Arc<Link>,
    arrived: Arc<Notify>,
    started: Instant,
    uncounted_bytes: u64,
}

impl Arrival {
    /// Also returns the task that sends receipts: as the request arrives, and each time that it is `prolonged`.
    pub fn watch(
        link: Arc<Link>,
        exchange: &Exchange,
        prolonged: &Notify,
    ) -> (Self, impl Future<Output = ()>) {
        let (arrived, started) = (Arc::new(Notify::new()), Instant::now());
        let arrival = Self { link, arrived: arrived.clone(), started, uncounted_bytes: 0 };
        let receipts = async move {
            loop {
                sleep(GAP).await;
                tokio::select! { () = arrived.notified() => {}, () = prolonged.notified() => {} }
                if exchange.send(Kind::Receipt, &[]).await.is_err() {
                    return;
                }
            }
        };
        (arrival, receipts)
    }

    pub fn note(&mut self, bytes: usize) {
        self.arrived.notify_one();
        self.uncounted_bytes += bytes as u64;
        if self.started.elapsed() >= SLOW_AFTER {
            self.link.slow_bytes.fetch_add(std::mem::take(&mut self.uncounted_bytes), Relaxed);
        }
    }
}
