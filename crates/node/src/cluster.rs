//! `cluster.json`: all that a client or an operator needs to reach a cluster. It holds tokens.

use std::path::{Path, PathBuf};

use alloy_primitives::Address;
use kestrel_net::{Net, SetupError, Topology, files};
use kestrel_protocol::Role;
use serde::{Deserialize, Serialize};

use crate::config::Keys;

/// Where `kestrel devnet` writes the file unless it is given a folder.
pub const DEFAULT_PATH: &str = ".kestrel/cluster.json";

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Cluster {
    pub version: u32,
    pub chain_id: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
    pub gateway: Address,
    /// The ERC-20 in which the development wallets hold a balance, if there are any.
    pub token: Option<Address>,
    /// Receives every fee.
    pub operator: Address,
    /// How many development wallets genesis funds.
    pub wallets: u64,
    pub block_interval_ms: u64,
    pub proof_ms: (u64, u64),
    pub confirmers: Vec<String>,
    /// The URLs for wallets: those of the fronts, or of the rpc nodes if there is no front.
    pub rpc: Vec<String>,
    pub ledger: Vec<String>,
    pub operator_token: String,
    pub builder_token: String,
    pub banks: Vec<Bank>,
    pub nodes: Vec<ClusterNode>,
    /// The PEM certificate behind the `https` endpoints.
    pub authority: String,
    pub genesis: PathBuf,
    pub topology: PathBuf,
    /// [`Keys`] with the operator's role, for calls to nodes.
    pub operator_keys: PathBuf,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bank {
    pub name: String,
    pub token: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClusterNode {
    pub name: String,
    pub role: Role,
    /// The process that `kestrel devnet` started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    pub config: PathBuf,
    pub host: String,
    /// The base URL of `/ready`, `/metrics` and `/status`.
    pub ops: String,
    /// The JSON-RPC endpoint of an rpc or ledger node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub participant: Option<String>,
}

impl ClusterNode {
    /// Where `kestrel devnet` sends this node's log.
    pub fn log_file(&self) -> PathBuf {
        self.config.with_file_name("node.log")
    }
}

impl Cluster {
    pub const VERSION: u32 = 1;

    /// The deployment's folder, where the operator's commands keep their records.
    pub fn folder(&self) -> &Path {
        self.topology.parent().unwrap_or(Path::new(""))
    }

    /// Reads the file, or the `cluster.json` in a folder. `init` names the other files relative
    /// to it. A devnet and release 0.1 name them in full, and if those have moved they lie beside it.
    pub fn read(path: &Path) -> Result<Self, SetupError> {
        let path = if path.is_dir() { &path.join("cluster.json") } else { path };
        if !path.exists() {
            let problem = "not found; start `kestrel devnet`, or name a cluster with --cluster";
            return Err(SetupError::file(path, problem));
        }
        let mut cluster: Self = files::read_versioned(path, Self::VERSION)?;
        for file in [&mut cluster.genesis, &mut cluster.topology, &mut cluster.operator_keys] {
            if file.is_relative() || !file.exists() {
                *file = path.with_file_name(file.file_name().unwrap_or_default());
            }
        }
        Ok(cluster)
    }

    /// An end for calling nodes as the operator.
    pub fn operator_net(&self) -> Result<Net, SetupError> {
        Net::client(&Keys::read(&self.operator_keys)?.identity, Topology::read(&self.topology)?)
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &ClusterNode> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}
