//! Tells a node that has lost Harrowgate how far the chain has got.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::Net;
use kestrel_protocol::{
    Role, call,
    ledger::{GetHead, Heartbeat, Recovery},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How long a node counts as hearing Harrowgate, whose heartbeats come far more often.
pub const HEARING_LASTS: Duration = Duration::from_secs(1);

/// The answer to a node that has missed a restore or a forced recovery. It is past any head, since
/// the true one may be lower than the blocks that were undone.
pub const RECOVERED: u64 = u64::MAX;

/// Asks for the number of Harrowgate's head, in the history that the caller last heard of. It is 0 if
/// the node does not hear that history, or [`RECOVERED`] if it last heard a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHeardHead(pub Recovery);
call!(GetHeardHead => u64, "/node/GetHeardHead", &[Role::Rpc]);

/// A node asks for the head this often, while its last heartbeat looks older than this.
const ASKING_GAP: Duration = Duration::from_secs(1);
/// An answer counts for this long, so that a node which lacks the last block before an outage is not behind for all of it.
const ANSWER_LASTS: Duration = Duration::from_secs(10);

/// A heartbeat, and when that came.
type Dated = Arc<Mutex<Option<(Heartbeat, Instant)>>>;

#[derive(Clone, Default)]
pub struct Heard {
    fed: Dated,
    asked: Dated,
}

impl Heard {
    pub fn serve(net: &Net) -> Self {
        let heard = Self::default();
        let last = heard.fed.clone();
        net.handle(move |_, GetHeardHead(known)| {
            ready(Ok(match *last.lock() {
                Some((head, at)) if head.recovery() == known && at.elapsed() < HEARING_LASTS => {
                    head.number
                }
                Some((head, _)) if head.forced_s > known.forced_s => RECOVERED,
                _ => 0,
            }))
        });
        heard
    }

    /// The number of Harrowgate's head, or 0 if nothing has been heard.
    pub fn number(&self) -> u64 {
        let Some((fed, _)) = *self.fed.lock() else { return 0 };
        let counts = |(head, at): &(Heartbeat, Instant)| {
            head.recovery() == fed.recovery() && at.elapsed() < ANSWER_LASTS
        };
        self.asked.lock().filter(counts).map_or(0, |(head, _)| head.number).max(fed.number)
    }

    /// A node that is short of CPU reads its feed late, and all that it reads agrees. A call does not wait
    /// behind the feed. The wall clock only says when to make one.
    pub async fn check_feed(&self, net: &Net) -> ! {
        loop {
            tokio::time::sleep(ASKING_GAP).await;
            let is_old = |(head, _): (Heartbeat, _)| {
                head.time_ms + (ASKING_GAP.as_millis() as u64) < kestrel_net::unix_ms()
            };
            if self.fed.lock().is_some_and(is_old)
                && let Ok(head) = net.group(Role::Ledger).call(&GetHead, ANSWER_LASTS).await
            {
                *self.asked.lock() = Some((head, Instant::now()));
            }
        }
    }

    pub fn note(&self, head: Heartbeat) {
        *self.fed.lock() = Some((head, Instant::now()));
    }
}
