//! Which nodes exist and where they are.

use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kestrel_protocol::Role;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{SetupError, files};

/// Two sites with a shorter round trip between them are not worth treating apart.
pub const FAR: Duration = Duration::from_millis(10);

/// The contents of `topology.json`. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub version: u32,
    pub nodes: Vec<NodeInfo>,
    /// The names of removed nodes. Their certificates are still good, so no new node may have one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed: BTreeSet<String>,
    /// The name in the operator's certificate, once that has been replaced. No other is then good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<TimeSources>,
}

/// Servers outside the deployment, whose clocks can confirm the replicas' after they have all rebooted.
///
/// With them a power cut of every machine ends by itself, and without them it waits for an operator.
/// There are none by default, since only the operator can say whom to trust. Name some in every
/// deployment that can reach any. See `journal/a-second-opinion-on-the-time.md`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeSources {
    /// URLs whose replies have a `Date` header.
    pub sources: Vec<String>,
    /// PEM certificates to trust besides the public authorities'.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub ca: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub name: String,
    pub role: Role,
    /// The machine. Nodes on one host are expected to fail together.
    pub host: String,
    pub site: String,
    /// `host:port` for calls between nodes.
    pub address: String,
    /// The base URL of `/ready`, `/metrics` and `/status`.
    pub ops: String,
    /// The public JSON-RPC endpoint of an rpc or ledger node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    /// The confirming participant that a verifier signs for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub participant: Option<String>,
}

impl NodeInfo {
    /// The ports for calls and for ops, and then the public one if there is one.
    pub fn ports(&self) -> impl Iterator<Item = u16> {
        [&self.address, &self.ops].into_iter().chain(&self.url).filter_map(|text| port(text))
    }
}

fn port(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

impl Topology {
    pub const VERSION: u32 = 1;

    pub fn new(nodes: Vec<NodeInfo>) -> Self {
        Self { version: Self::VERSION, nodes, removed: BTreeSet::new(), operator: None, time: None }
    }

    pub fn read(path: &Path) -> Result<Self, SetupError> {
        let topology: Self = files::read_versioned(path, Self::VERSION)?;
        let mut names = HashSet::new();
        for (index, node) in topology.nodes.iter().enumerate() {
            let problem = if !names.insert(&node.name) {
                format!("name: {} is listed twice", node.name)
            } else if port(&node.address).is_none() {
                format!("address: {:?} is not host:port", node.address)
            } else if (node.role == Role::Verifier) != node.participant.is_some() {
                "participant: every verifier has one, and no other node".to_owned()
            } else {
                continue;
            };
            return Err(SetupError::file(path, format!("nodes[{index}].{problem}")));
        }
        Ok(topology)
    }

    pub fn node(&self, name: &str) -> Option<&NodeInfo> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn site(&self, name: &str) -> Option<&str> {
        self.node(name).map(|node| node.site.as_str())
    }

    /// Whether the holder of a certificate with this name and role may call nodes.
    pub fn admits(&self, name: &str, role: Role) -> bool {
        match role {
            Role::Operator => self.operator.as_ref().is_none_or(|current| current == name),
            _ => self.node(name).is_some_and(|node| node.role == role),
        }
    }

    /// The nodes of one role, in the file's order.
    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// A node's place among those of its role, from 0.
    pub fn rank(&self, name: &str) -> Option<usize> {
        self.of_role(self.node(name)?.role).position(|node| node.name == name)
    }
}

/// Reads the file, and again whenever it changes. A bad edit is logged and leaves the last good one.
pub fn watch(path: PathBuf) -> Result<watch::Receiver<Arc<Topology>>, SetupError> {
    files::watch(vec![path.clone()], move || Topology::read(&path))
}
