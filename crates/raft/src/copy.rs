//! Brings up a member that is behind the leader's log, by copying another member's files.
//!
//! | Step | Where |
//! | --- | --- |
//! | The leader orders a copy that reaches at least some entry. | `wire` |
//! | The member picks a source, if it can a follower whose files it partly has. | `source` |
//! | The source writes its last checkpoint out as files, and keeps them. | `pins` |
//! | The member fetches those that it lacks, and opens them as its tables. | `fetch` |
//! | Every member keeps its log from the order until this one has caught up. | `compact` |
//!
//! Any member will do as a source, because tables hold only what was committed. Files gather in a
//! folder that outlives the order, the source and the process, so a second attempt is a short one.

mod fetch;
pub mod pins;
mod source;

use std::{sync::Arc, time::Duration};

use kestrel_node::Node;
use tokio::{sync::watch, time::timeout};

use crate::{
    Machine, Replica, Status,
    compact::{AFTER_COPY, CatchUps},
};
use fetch::{Fetcher, KeptLogs};
use pins::Pins;

/// Between a file's thread and its connection. On a busy machine each hand-over waits for a core.
const PIECES_AHEAD: usize = 32;
const TIDY_INTERVAL: Duration = Duration::from_secs(1);

/// This replica's part in copies, both its own and other members'.
#[derive(Clone)]
pub struct Copies {
    pub fetcher: Arc<Fetcher>,
    pub pins: Pins,
    pub catch_ups: CatchUps,
}

impl Copies {
    pub fn new<M: Machine>(node: &Node, replica: &Replica<M>) -> Self {
        let fetcher = Arc::new(Fetcher::new(node, replica.0.applier.clone()));
        Self { fetcher, pins: Pins::default(), catch_ups: CatchUps::default() }
    }

    /// Frees the files that copies no longer need.
    pub async fn tidy(&self, status: &watch::Sender<Status>) -> ! {
        loop {
            kestrel_net::next_tick(TIDY_INTERVAL).await;
            self.pins.end_idle();
            if status.borrow().in_touch {
                self.fetcher.forget().await;
            }
        }
    }
}

/// The entries since a long copy take long to apply. A replica that applies none gives them up.
pub async fn hold_until_caught_up<M: Machine>(replica: Replica<M>, _logs: KeptLogs) {
    let (mut applied, status) = (replica.applied(), replica.status());
    drop(replica);
    while let Ok(Ok(())) = timeout(AFTER_COPY, applied.changed()).await {
        if status.borrow().in_touch {
            break;
        }
    }
}
