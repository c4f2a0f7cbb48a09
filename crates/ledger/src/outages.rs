//! Keeps on disk the stretches that Harrowgate's time has [skipped](Skipped).
//!
//! The follower that can show a loss in one of them may return only after the replicas have restarted.
//! A replica that is refilled by a copy has not applied the jumps itself, so each asks the others too.

use std::{future::ready, path::PathBuf, sync::Arc, time::Duration};

use futures::future::join_all;
use kestrel_net::{
    Net, blocking, checked,
    files::{self, Access},
};
use kestrel_node::Node;
use kestrel_protocol::{
    Role, call,
    ledger::{Heartbeat, Recovery},
};
use kestrel_raft::{Identity, Replica};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::rules::{Ledger, Skipped};

/// Well within the time between two checkpoints, until which a restart would apply the jump again.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const ASK_INTERVAL: Duration = Duration::from_secs(2);
const ASK_LIMIT: Duration = Duration::from_secs(2);

/// Only a replica that would ask the same answers. One that has gone on alone has other jumps.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct AskOutages {
    identity: Identity,
    leader: String,
    after: Recovery,
}
call!(AskOutages => Option<Skipped>, "/ledger/AskOutages", &[Role::Ledger]);

impl AskOutages {
    fn of(replica: &Replica<Ledger>, after: Option<Recovery>) -> Option<Self> {
        let status = replica.status().borrow().clone();
        let leader = status.leader.filter(|_| status.in_touch)?;
        Some(Self { identity: replica.identity(), leader, after: after? })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Kept {
    /// The history that skipped them. Another may have run at those times.
    after: Option<Recovery>,
    skipped: Skipped,
    #[serde(skip)]
    is_unwritten: bool,
}

impl Kept {
    fn add(&mut self, after: Recovery, skipped: &Skipped) {
        let after = Some(after);
        if self.after < after {
            *self = Self { after, ..Self::default() };
        }
        self.is_unwritten |= self.after == after && self.skipped.add(skipped);
    }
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

    /// Adds what the other replicas know.
    pub async fn ask_others(&self, net: &Net, replica: &Replica<Ledger>) {
        let after = replica.read(|ledger, _| ledger.recovery());
        let Some(question) = &AskOutages::of(replica, Some(after)) else { return };
        let topology = net.topology();
        let others = topology.of_role(Role::Ledger).filter(|it| it.name != net.name());
        let peers = Vec::from_iter(others.map(|it| net.peer(&it.name)));
        let asked = peers.into_iter().map(|peer| async move {
            if let Ok(Some(skipped)) = peer.call(question, ASK_LIMIT).await {
                self.kept.lock().add(after, &skipped);
            }
        });
        join_all(asked).await;
    }

    pub async fn keep(&self, net: &Net, replica: &Replica<Ledger>) -> ! {
        let (kept, own) = (self.kept.clone(), replica.clone());
        net.handle(move |_, question: AskOutages| {
            let Kept { after, skipped, .. } = kept.lock().clone();
            ready(Ok((AskOutages::of(&own, after) == Some(question)).then_some(skipped)))
        });
        let ask = async {
            loop {
                kestrel_net::next_tick(ASK_INTERVAL).await;
                self.ask_others(net, replica).await;
            }
        };
        tokio::select! { never = ask => never, never = self.write(replica) => never }
    }

    async fn write(&self, replica: &Replica<Ledger>) -> ! {
        loop {
            kestrel_net::next_tick(LOOK_INTERVAL).await;
            let news = replica.read(|ledger, _| {
                let mut kept = self.kept.lock();
                kept.add(ledger.recovery(), ledger.skipped());
                std::mem::take(&mut kept.is_unwritten).then(|| kept.clone())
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
