//! Where a subscription puts its messages, and how many of them may wait for their client.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use tokio::{
    sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::Json;
use crate::{Budget, Caller, Permit};

/// What a subscription may render in one [turn](Sink::turn).
pub const PIECE_BYTES: usize = 128 << 10;
/// A notification waits while this much of others is still to be written.
const NOTIFICATION_BYTES: usize = 256 << 10;
/// What a notification has around its message.
const WRAPPING_BYTES: usize = 112;

/// A long message waits this long for memory before it looks for hoarders, and does that so often.
const ROOM_WAIT: Duration = Duration::from_secs(1);
const ROOM_WAITS: usize = 8;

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
    edit: Option<Edit>,
}

type Edit = Box<dyn Fn(Json) -> BoxFuture<'static, Option<Json>> + Send + Sync>;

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
        Sink { outlet: self.clone(), caller, deliver: Box::new(deliver), edit: None }
    }
}

impl Sink {
    /// Has `edit` change or drop each message before it is counted.
    pub fn edited_by(
        self,
        edit: impl Fn(Json) -> BoxFuture<'static, Option<Json>> + Send + Sync + 'static,
    ) -> Self {
        Self { edit: Some(Box::new(edit)), ..self }
    }

    /// Waits until the connection has room. A client that stops reading is disconnected, which ends
    /// the subscription.
    pub async fn send(&self, mut message: Json) {
        if let Some(edit) = &self.edit {
            let Some(edited) = edit(message).await else { return };
            message = edited;
        }
        let bytes = WRAPPING_BYTES + message.get().len();
        let counted = self.outlet.replies.take_from_hoarders(&self.caller, bytes, true).ok();
        let room = self.outlet.notification_bytes.clone();
        let place = room.acquire_many_owned(bytes.min(NOTIFICATION_BYTES) as u32).await.ok();
        (self.deliver)(message, Unsent { counted, place });
    }

    /// Makes and sends a message of about so many bytes, in a [turn](Self::turn). A long one is made
    /// only once the connection's earlier messages have gone and there is memory for it. So many
    /// subscribers to one large block wait for one another, and none is closed.
    pub async fn make_and_send<E>(
        &self,
        bytes: usize,
        making: impl Future<Output = Result<Json, E>>,
    ) -> Result<(), E> {
        if bytes <= NOTIFICATION_BYTES {
            let _turn = self.turn().await;
            self.send(making.await?).await;
            return Ok(());
        }
        let _turn = self.outlet.rendering.lock().await;
        let room = self.outlet.notification_bytes.clone();
        drop(room.acquire_many(NOTIFICATION_BYTES as u32).await);
        let counted = self.wait_for_memory(bytes).await;
        let message = making.await?;
        let place = room.acquire_many_owned(NOTIFICATION_BYTES as u32).await.ok();
        (self.deliver)(message, Unsent { counted, place });
        Ok(())
    }

    async fn wait_for_memory(&self, bytes: usize) -> Option<Permit> {
        let (replies, caller) = (&self.outlet.replies, &self.caller);
        for _ in 0..ROOM_WAITS {
            if let Ok(room) = timeout(ROOM_WAIT, replies.take_patiently(caller, bytes)).await {
                return Some(room);
            } else if let Ok(room) = replies.take_from_hoarders(caller, bytes, false) {
                return Some(room);
            }
        }
        replies.take_from_hoarders(caller, bytes, true).ok()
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
