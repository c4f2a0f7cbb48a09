//! Keeps on disk the stretches that Harrowgate's time has [skipped](Skipped).
//!
//! The follower that can show a loss in one of them may return only after the replicas have restarted.

use std::{path::PathBuf, sync::Arc};

use kestrel_net::{
    blocking, checked,
    files::{self, Access},
};
use kestrel_node::Node;
use kestrel_protocol::ledger::{Heartbeat, Recovery};
use kestrel_raft::Replica;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::rules::{Ledger, Skipped};

/// Well within the time between two checkpoints, until which a restart would apply the jump again.
const LOOK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Kept {
    /// The history that skipped them. Another may have run at those times.
    after: Option<Recovery>,
    skipped: Skipped,
}

#[derive(Clone)]
pub struct Outages {
    path: PathBuf,
    kept: Arc<Mutex<Kept>>,
}

impl Outages {
    /// A damaged file is as good as none.
    pub fn read(node: &Node) -> Self {
        let path = node.data_dir.join("outages.json");
        let kept = std::fs::read(&path).ok().and_then(|it| checked::decode(&it).ok());
        Self { path, kept: Arc::new(Mutex::new(kept.map(|it| it.value).unwrap_or_default())) }
    }

    /// Whether `ledger`'s history is that of a signed head, and has skipped its time.
    pub fn contradict(&self, signed: &Heartbeat, ledger: &Ledger) -> bool {
        let kept = self.kept.lock();
        [signed.recovery(), ledger.recovery()].map(Some) == [kept.after; 2]
            && kept.skipped.contains(signed.time_ms)
    }

    pub async fn keep(&self, replica: &Replica<Ledger>) -> ! {
        loop {
            kestrel_net::next_tick(LOOK_INTERVAL).await;
            let news = replica.read(|ledger, _| {
                let (mut kept, after) = (self.kept.lock(), Some(ledger.recovery()));
                if kept.after < after {
                    *kept = Kept { after, ..Kept::default() };
                }
                (kept.after == after && kept.skipped.add_later(ledger.skipped()))
                    .then(|| kept.clone())
            });
            let (Some(kept), path) = (news, self.path.clone()) else { continue };
            let write =
                move || files::replace(&path, checked::encode(&kept).as_bytes(), Access::Everyone);
            if let Err(error) = blocking(write).await {
                tracing::warn!(%error, "cannot record an outage");
            }
        }
    }
}
