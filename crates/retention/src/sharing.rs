//! Checks that nodes have the same archive: each stores a token, and the asker looks for it in its own.
//!
//! A node whose config names another place, or whose folder is not shared, would leave a restore only a
//! part. Comparing URLs would miss the second case.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Error, Location};
use kestrel_net::{CallError, Caller, Net, NodeInfo, blocking};
use kestrel_node::{
    Node,
    archive::{HISTORY, folder_of},
    config::Config,
};
use kestrel_protocol::{Role, call};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const CALL_LIMIT: Duration = Duration::from_secs(10);
const PROBES: &str = "probe";
const NODES_AT_ONCE: usize = 32;
const ROLES: [Role; 3] = [Role::Log, Role::Ledger, Role::Rpc];

/// Has a node put a token in its probe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    token: u64,
    /// By default it uses its own archive. Only the operator may name another place.
    place: Option<Location>,
}
call!(Probe => Stored, "/retention/Probe", &[Role::Log, Role::Operator]);

#[derive(Serialize, Deserialize)]
pub enum Stored {
    Done,
    Failed(String),
    NoArchive,
}

/// Why a node's token was not found.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unshared {
    #[error("what it stores does not appear here")]
    Elsewhere,
    #[error("{0}")]
    Failed(String),
    #[error("it does not answer, or runs a release that cannot follow a move ({0})")]
    Silent(CallError),
}

/// Every node whose role uses the archive answers probes, whatever its data folder holds.
pub fn serve_probes(node: &Node) {
    let own = node.clone();
    node.net.handle(move |caller: Caller, Probe { token, place }| {
        let archive = match place {
            _ if own.is_drill() => Err(Error::Setup("a drill may not write to any archive".into())),
            None => own.open_archive(),
            Some(place) if caller.role == Role::Operator && own.archive.is_some() => {
                Archive::open(&place, &folder_of(own.role, own.genesis.hash)).map(Some)
            }
            Some(_) => Ok(None),
        };
        let name = probe_name(&own.name, &caller.name);
        let store = async move {
            let Some(archive) = archive?.map(Archive::apart) else { return Ok(Stored::NoArchive) };
            archive.store(&name, token.to_string().into()).await?;
            Ok(Stored::Done)
        };
        async { Ok(store.await.unwrap_or_else(|error: Error| Stored::Failed(error.to_string()))) }
    });
}

fn probe_name(node: &str, asker: &str) -> String {
    format!("{PROBES}/{node}-for-{asker}")
}

async fn has_token(archive: &Archive, name: &str, token: u64) -> Result<bool, Error> {
    let is_token = move |found: Bytes| (found == token.to_string()).then_some(true);
    // A node that has the two stores the other way round leaves its token in the second.
    let found = archive.first().fetch(name, None, is_token).await;
    found.or_else(|error| if error.is_loss() { Ok(false) } else { Err(error) })
}

impl Probe {
    pub fn new(place: Option<Location>) -> Self {
        Self { token: rand::random(), place }
    }

    /// Asks every other node, and returns those whose token is not in `chain`, a chain's folder.
    pub async fn ask_all(&self, net: &Net, chain: &Archive) -> Vec<(String, Unshared)> {
        let asks = others(net).into_iter().map(|node| async move {
            Some((node.name.clone(), self.ask(net, &node, chain).await.err()?))
        });
        let answers = stream::iter(Vec::from_iter(asks)).buffered(NODES_AT_ONCE);
        answers.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    async fn ask(&self, net: &Net, node: &NodeInfo, chain: &Archive) -> Result<(), Unshared> {
        match net.peer(&node.name).call(self, CALL_LIMIT).await.map_err(Unshared::Silent)? {
            Stored::Done => {}
            Stored::Failed(why) => return Err(Unshared::Failed(why)),
            Stored::NoArchive => return Ok(()),
        }
        let name = probe_name(&node.name, net.name());
        let name = if node.role == Role::Rpc { format!("{HISTORY}/{name}") } else { name };
        match has_token(chain, &name, self.token).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Unshared::Elsewhere),
            Err(error) => Err(Unshared::Failed(error.to_string())),
        }
    }
}

/// What the log's leader has found out about the nodes' archives.
#[derive(Default)]
pub(crate) struct Sharing {
    /// What is wrong with its own.
    own: Mutex<Option<String>>,
    /// The nodes whose token it has not found.
    others: Mutex<BTreeMap<String, Unshared>>,
}

impl Sharing {
    pub fn forget(&self) {
        *self.own.lock() = None;
        self.others.lock().clear();
    }

    /// Notes each answer as it comes, so that a silent node hides no other.
    pub async fn check(&self, node: &Node) {
        let Some(chain) = node.open_archive().ok().flatten().map(Archive::apart) else { return };
        let own = async {
            let is_own_second = chain.is_own_second().await == Ok(true);
            let one_copy = "its second store is the first under another name, so it has one copy";
            let problem = lost_way(node).await.or(is_own_second.then(|| one_copy.into()));
            *self.own.lock() = problem;
        };
        let others = others(&node.net);
        self.others.lock().retain(|name, _| others.iter().any(|it| it.name == *name));
        let checks = Vec::from_iter(others.iter().map(|it| self.compare(&node.net, it, &chain)));
        tokio::join!(own, stream::iter(checks).buffer_unordered(NODES_AT_ONCE).count());
    }

    /// Each question has a new token, since an earlier one stays behind when a node moves, and is in any
    /// copy of the archive. After a miss the node is asked again, to rule out a race.
    async fn compare(&self, net: &Net, other: &NodeInfo, chain: &Archive) {
        let ask = async || Probe::new(None).ask(net, other, chain).await;
        let answer = match ask().await {
            Err(Unshared::Elsewhere | Unshared::Failed(_)) => ask().await,
            answer => answer,
        };
        match answer {
            // It may only be paused, so its last answer stands.
            Err(Unshared::Silent(error)) if error.may_have_applied() => {}
            // A node that is down stores nothing anywhere.
            Ok(()) | Err(Unshared::Silent(_)) => _ = self.others.lock().remove(&other.name),
            // The uploads report an archive that is away for all, and they are sooner to see it return.
            Err(_) if chain.probe().await.is_err() => {}
            Err(fault) => _ = self.others.lock().insert(other.name.clone(), fault),
        }
    }

    pub fn problem(&self, node: &Node) -> Option<String> {
        let describe = |(name, why): (&String, &Unshared)| match why {
            Unshared::Elsewhere => name.clone(),
            why => format!("{name} ({why})"),
        };
        let names = Vec::from_iter(self.others.lock().iter().map(describe)).join(", ");
        self.own.lock().clone().or((!names.is_empty()).then(|| {
            format!(
                "{} leads, and its archive is not that of {names}; give every node the same one",
                node.name
            )
        }))
    }
}

/// The other nodes whose roles use the archive.
fn others(net: &Net) -> Vec<NodeInfo> {
    let topology = net.topology();
    let nodes = ROLES.into_iter().flat_map(|role| topology.of_role(role));
    nodes.filter(|node| node.name != net.name()).cloned().collect()
}

/// What would keep a restore from finding the archive. A running node has long passed the marks of
/// earlier moves, and would never notice their loss.
async fn lost_way(node: &Node) -> Option<String> {
    // A restore reads the config as it is now, and a move changes that without a restart.
    let file = node.config_file.clone();
    let on_disk = blocking(move || Config::read(&file?).ok()?.archive).await;
    let settings = on_disk.as_ref().or(node.archive.as_ref())?;
    for role in [Role::Log, Role::Rpc] {
        let anew = Archive::follow(settings, &folder_of(role, node.genesis.hash));
        if let Err(error) = anew.ok()?.list(PROBES).await
            && node.open_archive().ok()??.probe().await.is_ok()
        {
            return Some(error.to_string());
        }
    }
    None
}
