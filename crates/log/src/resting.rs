//! Lets the leader of an idle log leave out most cuts, so that a chain of very short blocks costs
//! little while nobody uses it. To the state machine and its followers that is a short stall.

use std::{sync::Arc, time::Duration};

use kestrel_net::Net;
use kestrel_node::resting::{AWAKE_TIME, KeepCutting};
use kestrel_raft::Replica;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};

use crate::{Log, tail::Progress};

/// Well under the time after which an rpc node finds that the chain has stalled.
const LONGEST_REST: Duration = Duration::from_secs(2);

pub(crate) struct Rest {
    progress: watch::Receiver<Progress>,
    asked: Arc<Notify>,
    /// The log's bytes of transactions when it last woke.
    tx_bytes: u64,
    awake_until: Instant,
}

impl Rest {
    pub fn new(net: &Net, replica: &Replica<Log>, progress: watch::Receiver<Progress>) -> Self {
        let asked = Arc::new(Notify::new());
        let (log, notify) = (replica.clone(), asked.clone());
        net.handle(move |_, KeepCutting| {
            let (log, notify) = (log.clone(), notify.clone());
            // Only the leader passes a barrier, so the caller finds it.
            async move { Ok(log.barrier().await.map(|()| notify.notify_one())?) }
        });
        Self { progress, asked, tx_bytes: 0, awake_until: Instant::now() + AWAKE_TIME }
    }

    /// Returns when the next cut is wanted.
    pub async fn pass(&mut self) {
        let rest = if Instant::now() < self.awake_until { Duration::ZERO } else { LONGEST_REST };
        let known = self.tx_bytes;
        tokio::select! {
            biased;
            Ok(now) = self.progress.wait_for(|now| now.tx_bytes != known) => self.tx_bytes = now.tx_bytes,
            () = self.asked.notified() => {}
            () = sleep(rest) => return,
        }
        self.awake_until = Instant::now() + AWAKE_TIME;
    }
}
