//! Which nodes are up. They are asked only while someone watches, and once for all who do.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use kestrel_net::Net;
use kestrel_node::{
    participants,
    survey::{self, NodeReport},
};
use parking_lot::Mutex;
use serde_json::{Value, json};

/// The least time between two rounds, and what each node adds: 1,000 nodes are asked every 6 s.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_NODE: Duration = Duration::from_millis(5);
/// An older round is from an earlier visit, and is not shown.
const SHELF_LIFE: Duration = Duration::from_secs(20);

pub struct RollCall {
    net: Net,
    http: reqwest::Client,
    latest: Mutex<Option<(Instant, Arc<Value>)>>,
    /// Counts the rounds, and is held during one and the pause after it.
    turn: Arc<tokio::sync::Mutex<u64>>,
}

impl RollCall {
    pub fn new(net: Net) -> Arc<Self> {
        let http = reqwest::Client::builder().no_proxy().build().expect("a client with no options");
        Arc::new(Self { net, http, latest: Mutex::default(), turn: Arc::default() })
    }

    /// The last round, without waiting for the next, which this starts if it is due.
    pub fn latest(self: &Arc<Self>) -> Option<Arc<Value>> {
        if let Ok(mut turn) = self.turn.clone().try_lock_owned() {
            let this = self.clone();
            *turn += 1;
            tokio::spawn(async move {
                let round = Arc::new(this.round(*turn).await);
                *this.latest.lock() = Some((Instant::now(), round));
                let nodes = this.net.topology().nodes.len() as u32;
                tokio::time::sleep(PAUSE + PAUSE_PER_NODE * nodes).await;
                drop(turn);
            });
        }
        self.latest.lock().clone().filter(|(at, _)| at.elapsed() < SHELF_LIFE).map(|(_, v)| v)
    }

    async fn round(&self, number: u64) -> Value {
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
        // A restore passes through the same state, and a recovery then could lose data.
        let missing = survey::missing(&nodes, &confirmers);
        let missing = missing.iter().map(|it| it.trim_end_matches(survey::RECOVERY_ADVICE));
        json!({
            "nodes": nodes.iter().map(shown).collect::<Vec<_>>(),
            "missing": missing.collect::<Vec<_>>(),
            "stoodInFor": Vec::from_iter(participants::mandates(&nodes).absences.into_keys()),
            "round": number,
        })
    }
}
