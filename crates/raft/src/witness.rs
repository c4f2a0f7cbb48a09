//! Each group remembers the number of the other's last recovery.
//!
//! A survivor may have missed an earlier recovery, and that may have had a fast clock. If the rest of
//! its group is lost and there is no archive, only the other group can say which numbers are used.

use std::{
    path::PathBuf,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::{Net, Topology, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{forced, order::report_wait, wire::client::CALL_LIMIT};

const FILE: &str = "other-recovery.json";
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// With an archive, which the operator's command has read, the other group is waited for this long.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
struct AskWitness;
call!(AskWitness => u64, "/raft/AskWitness", &[Role::Log, Role::Ledger, Role::Operator]);

/// The highest number of the other group that this replica has heard.
#[derive(Clone)]
pub struct Witness(PathBuf);

impl Witness {
    /// It answers whatever the folder holds, so an empty replica can stand in for a lost one.
    pub fn serve(node: &Node) -> Self {
        let witness = Self(node.data_dir.join(FILE));
        let served = witness.clone();
        node.net.handle(move |_, AskWitness| {
            let served = served.clone();
            async move { Ok(blocking(move || served.read()).await) }
        });
        witness
    }

    /// A damaged file is as good as an empty disk, and is soon written again.
    fn read(&self) -> u64 {
        forced::read_number(&self.0).ok().flatten().unwrap_or(0)
    }

    /// Calls must not overlap. A write that fails is tried again with the next.
    pub async fn note(&self, unix_s: u64) {
        let this = self.clone();
        let raise = move || (unix_s > this.read()).then(|| forced::write_number(&this.0, unix_s));
        if let Some(Err(error)) = blocking(raise).await {
            tracing::warn!(%error, "cannot record the other group's recovery");
        }
    }
}

/// The highest number of this node's group that a majority of the other group has heard.
pub async fn ask(node: &Node) -> u64 {
    let other = if node.role == Role::Log { Role::Ledger } else { Role::Log };
    let highest = AtomicU64::new(0);
    let ask = async |name: &str| loop {
        match node.net.peer(name).call(&AskWitness, CALL_LIMIT).await {
            Ok(unix_s) => return unix_s,
            Err(_) => sleep(ASK_INTERVAL).await,
        }
    };
    let ask_majority = async |topology: Arc<Topology>| {
        let asked = FuturesUnordered::from_iter(topology.of_role(other).map(|it| ask(&it.name)));
        let majority = asked.len() / 2 + 1;
        let raise = |unix_s| highest.fetch_max(unix_s, Relaxed);
        asked.take(majority).map(raise).count().await
    };
    let mut answers = pin!(async {
        let mut topology = node.net.watch_topology();
        loop {
            let listed = topology.borrow_and_update().clone();
            tokio::select! {
                _ = ask_majority(listed) => break,
                Ok(()) = topology.changed() => {}
            }
        }
    });
    if timeout(PATIENCE, &mut answers).await.is_err() && node.archive.is_none() {
        let awaited = format!("most {other} replicas to run, which know of earlier recoveries");
        report_wait(node, Some(&awaited));
        answers.await;
        report_wait(node, None);
    }
    highest.load(Relaxed)
}

/// For a command: the highest number of `group` that any replica of the other one gives.
pub async fn witnessed_recovery(net: &Net, group: Role) -> u64 {
    let (other, topology) =
        (if group == Role::Log { Role::Ledger } else { Role::Log }, net.topology());
    let ask = async |name: &str| net.peer(name).call(&AskWitness, PATIENCE).await;
    let asked = futures::future::join_all(topology.of_role(other).map(|it| ask(&it.name)));
    asked.await.into_iter().flatten().max().unwrap_or(0)
}
