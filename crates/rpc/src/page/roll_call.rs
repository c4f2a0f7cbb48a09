//! Which nodes are up. They are asked only while someone watches, and once for all who do.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use kestrel_net::Net;
use kestrel_node::{
    cause::Cause,
    participants,
    problems::Problems,
    survey::{self, NodeReport},
};
use parking_lot::Mutex;
use serde_json::{Value, json};

/// The least time between two rounds, and what each node adds: 1,000 nodes are asked every 6 s.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
/// A round that has been due for this long had no watcher, so the last one is out of date.
const LONGEST_ABSENCE: Duration = Duration::from_secs(2);

pub struct Round {
    ended: Instant,
    pub cause: Cause,
    pub shown: Value,
}

pub struct RollCall {
    net: Net,
    http: reqwest::Client,
    latest: Mutex<Option<Arc<Round>>>,
    /// Counts the rounds, and is held during one and the pause after it.
    turn: Arc<tokio::sync::Mutex<u64>>,
}

impl RollCall {
    pub fn new(net: Net) -> Arc<Self> {
        let http = reqwest::Client::builder().no_proxy().build().expect("a client with no options");
        Arc::new(Self { net, http, latest: Mutex::default(), turn: Arc::default() })
    }

    /// The last round, without waiting for the next, which this starts if it is due.
    pub fn latest(self: &Arc<Self>) -> Option<Arc<Round>> {
        if let Ok(mut turn) = self.turn.clone().try_lock_owned() {
            let this = self.clone();
            let pause = PAUSE + PAUSE_PER_NODE * self.net.topology().nodes.len() as u32;
            self.latest.lock().take_if(|round| round.ended.elapsed() > pause + LONGEST_ABSENCE);
            *turn += 1;
            tokio::spawn(async move {
                let round = Arc::new(this.round(*turn).await);
                *this.latest.lock() = Some(round);
                tokio::time::sleep(pause).await;
                drop(turn);
            });
        }
        self.latest.lock().clone()
    }

    async fn round(&self, number: u64) -> Round {
        let asks = stream::iter(self.net.topology().nodes.clone()).map(|node| async move {
            let status = survey::ask(&self.http, &node.name, &node.ops).await;
            NodeReport::new(&node.name, node.role, node.participant.as_deref(), status)
        });
        let nodes: Vec<_> = asks.buffered(survey::FAN_OUT).collect().await;
        let confirmers = survey::confirmers(&self.net, &nodes).await.unwrap_or_default();
        // This goes out on the public port, so it has no addresses, process IDs or other details.
        let shown = |node: &NodeReport| {
            let NodeReport { name, role, state, slow, .. } = node;
            let alarm = node.alarm.as_ref().map(|alarm| &alarm.name);
            json!({
                "name": name, "role": role, "state": state, "leader": node.leads(), "slow": slow,
                "alarm": alarm,
            })
        };
        let mut cause = Cause::find(&nodes, &confirmers, true);
        // A restore passes through the same state, and a recovery then could lose data.
        for missing in &mut cause.missing {
            missing.truncate(missing.trim_end_matches(survey::RECOVERY_ADVICE).len());
        }
        let shown = json!({
            "nodes": nodes.iter().map(shown).collect::<Vec<_>>(),
            "missing": cause.missing,
            "problems": Problems::find(&nodes).summaries(),
            "stoodInFor": Vec::from_iter(participants::mandates(&nodes).absences.into_keys()),
            "round": number,
        });
        Round { ended: Instant::now(), cause, shown }
    }
}
