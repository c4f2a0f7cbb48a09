//! Where a subscription puts its messages, and how many of them may wait for their client.

use std::sync::Arc;

use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore};

use super::Json;
use crate::{Budget, Caller, Permit};

/// What a subscription may render in one [turn](Sink::turn).
pub const PIECE_BYTES: usize = 128 << 10;
/// A notification waits while this much of others is still to be written.
const NOTIFICATION_BYTES: usize = 256 << 10;
/// What a notification has around its message.
const WRAPPING_BYTES: usize = 112;

/// What the subscriptions of one connection share.
pub(super) struct Outlet {
    pub replies: Budget,
    notification_bytes: Arc<Semaphore>,
    rendering: Mutex<()>,
}

/// Counts a message against its connection and its port, until it is dropped.
pub struct Unsent {
    pub(super) counted: Option<Permit>,
    pub(super) place: Option<OwnedSemaphorePermit>,
}

/// One subscription's way to its client.
pub struct Sink {
    outlet: Arc<Outlet>,
    caller: Caller,
    deliver: Box<dyn Fn(Json, Unsent) + Send + Sync>,
}

impl Outlet {
    pub fn new(replies: Budget) -> Arc<Self> {
        let notification_bytes = Arc::new(Semaphore::new(NOTIFICATION_BYTES));
        Arc::new(Self { replies, notification_bytes, rendering: Mutex::default() })
    }

    pub fn sink(
        self: &Arc<Self>,
        caller: Caller,
        deliver: impl Fn(Json, Unsent) + Send + Sync + 'static,
    ) -> Sink {
        Sink { outlet: self.clone(), caller, deliver: Box::new(deliver) }
    }
}

impl Sink {
    /// Waits until the connection has room. A client that stops reading is disconnected, which ends
    /// the subscription.
    pub async fn send(&self, message: Json) {
        let bytes = WRAPPING_BYTES + message.get().len();
        let counted = self.outlet.replies.take_from_hoarders(&self.caller, bytes, true).ok();
        let room = self.outlet.notification_bytes.clone();
        let place = room.acquire_many_owned(bytes.min(NOTIFICATION_BYTES) as u32).await.ok();
        (self.deliver)(message, Unsent { counted, place });
    }

    /// Leave to make large messages, until it is dropped. A connection's subscriptions take turns, and
    /// [`PIECE_BYTES`] are budgeted first, so that messages never pile up before they are counted.
    pub async fn turn(&self) -> (MutexGuard<'_, ()>, Permit) {
        let (turn, replies) = (self.outlet.rendering.lock().await, &self.outlet.replies);
        let room = match replies.take_from_hoarders(&self.caller, PIECE_BYTES, false) {
            Ok(room) => room,
            Err(_) => replies.take_patiently(&self.caller, PIECE_BYTES).await,
        };
        (turn, room)
    }
}
