//! A small client for a cluster's public endpoints, for commands, the demo and tests.

pub mod address;
mod json_rpc;
mod review_pass;
pub mod wallet;

use std::{sync::Arc, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, Bytes, U64, U128, U256};
use alloy_sol_types::SolCall;
use futures::{StreamExt, stream};
use kestrel_node::{
    Status,
    cluster::{Cluster, ClusterNode},
    survey::{self, NodeReport},
};
use kestrel_protocol::gateway;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

pub use self::json_rpc::{ClientError, JsonRpc, Patience, RpcError, Setback};
pub use self::review_pass::ReviewPass;

/// Enough for a transfer, or for one call to the gateway.
const GAS_LIMIT: u64 = 300_000;

/// What `kestrel_getTransactionStatus` says.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TxStatus {
    pub status: String,
    pub block_number: Option<U64>,
    pub reason: Option<String>,
}

impl TxStatus {
    pub fn is_final(&self) -> bool {
        matches!(self.status.as_str(), "finalized" | "refused")
    }
}

/// A cluster, reached through its `cluster.json`.
#[derive(Clone)]
pub struct Client {
    pub cluster: Arc<Cluster>,
    pub json_rpc: JsonRpc,
}

impl Client {
    pub fn new(cluster: Cluster) -> anyhow::Result<Self> {
        let mut json_rpc = JsonRpc::new(Some(cluster.authority.as_bytes()))?;
        if cluster.private {
            // It is a devnet's auditor. Elsewhere it sees what any token does, which an audit needs.
            json_rpc = json_rpc.viewing_as(wallet::DEV_KEYS[0], cluster.chain_id);
        }
        Ok(Self { cluster: Arc::new(cluster), json_rpc })
    }

    /// See [`JsonRpc::repeating_while`].
    pub fn repeating_while(&self, patience: Patience) -> Self {
        Self { cluster: self.cluster.clone(), json_rpc: self.json_rpc.repeating_while(patience) }
    }

    /// Calls Kestrel's JSON-RPC.
    pub async fn rpc<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Value,
    ) -> Result<T, ClientError> {
        self.json_rpc.call(&self.cluster.rpc, None, method, params).await
    }

    /// Calls Harrowgate's JSON-RPC as the party with `token`.
    pub async fn ledger<T: DeserializeOwned>(
        &self,
        token: &str,
        method: &str,
        params: Value,
    ) -> Result<T, ClientError> {
        self.json_rpc.call(&self.cluster.ledger, Some(token), method, json!([params])).await
    }

    /// As [`Client::ledger`], under a fresh command ID.
    pub async fn command<T: DeserializeOwned>(
        &self,
        token: &str,
        method: &str,
        mut params: Value,
    ) -> Result<T, ClientError> {
        params["commandId"] = new_command_id().into();
        self.ledger(token, method, params).await
    }

    /// `None` if the node does not answer.
    pub async fn node_status(&self, node: &ClusterNode) -> Option<Status> {
        survey::ask(&self.json_rpc.http, &node.name, &node.ops).await
    }

    /// The nodes that this one may have to call and cannot, if it says.
    pub async fn unreached_by(&self, node: &ClusterNode) -> Option<Vec<String>> {
        kestrel_node::links::ask(&self.json_rpc.http, &node.ops).await
    }

    /// The status of each of `nodes`, in order.
    pub async fn node_statuses(&self, nodes: &[ClusterNode]) -> Vec<Option<Status>> {
        let asks: Vec<_> = nodes.iter().map(|node| self.node_status(node)).collect();
        stream::iter(asks).buffered(survey::FAN_OUT).collect().await
    }

    /// How each of the cluster's nodes is, in order.
    pub async fn node_reports(&self) -> Vec<NodeReport> {
        let statuses = self.node_statuses(&self.cluster.nodes).await;
        Vec::from_iter(self.cluster.nodes.iter().zip(statuses).map(|(node, status)| {
            NodeReport::new(&node.name, node.role, node.participant.as_deref(), status)
        }))
    }

    /// Signs with the next nonce, sends, and returns the hash once the transaction is accepted.
    pub async fn send(
        &self,
        key: B256,
        to: Address,
        value: U256,
        input: Bytes,
    ) -> anyhow::Result<B256> {
        let sender = wallet::address_of(key)?;
        let nonce: U64 = self.rpc("eth_getTransactionCount", json!([sender, "pending"])).await?;
        let price: U128 = self.rpc("eth_gasPrice", json!([])).await?;
        let tx = TxEip1559 {
            chain_id: self.cluster.chain_id,
            nonce: nonce.to(),
            gas_limit: GAS_LIMIT,
            max_fee_per_gas: price.to(),
            max_priority_fee_per_gas: price.to(),
            to: to.into(),
            value,
            input,
            ..TxEip1559::default()
        };
        Ok(self.json_rpc.send_transaction(&self.cluster.rpc, wallet::sign(key, tx)?).await?)
    }

    /// Sends a withdrawal under a fresh reference. Returns its transaction's hash and its ID.
    pub async fn withdraw(
        &self,
        key: B256,
        allocation: B256,
        recipient: &str,
        amount: U256,
    ) -> anyhow::Result<(B256, B256)> {
        let reference = B256::from(rand::random::<[u8; 32]>());
        let call = gateway::withdrawCall::new((reference, allocation, recipient.to_owned()));
        let hash = self.send(key, self.cluster.gateway, amount, call.abi_encode().into()).await?;
        let sender = wallet::address_of(key)?;
        Ok((hash, gateway::withdrawal_id(self.cluster.chain_id, sender, reference)))
    }

    /// Makes an allocation from one bank to another, by index, and has it accepted. Returns its ID.
    pub async fn live_allocation(
        &self,
        owner: usize,
        recipient: usize,
        amount: U256,
    ) -> anyhow::Result<B256> {
        #[derive(Deserialize)]
        struct Created {
            id: B256,
        }
        let (owner, recipient) = (&self.cluster.banks[owner], &self.cluster.banks[recipient]);
        let terms = json!({ "recipient": recipient.name, "amount": amount, "drawer": "any" });
        let Created { id } =
            self.command(&owner.token, "harrowgate_createAllocation", terms).await?;
        let accept = json!({ "id": id });
        self.command::<Value>(&recipient.token, "harrowgate_acceptAllocation", accept).await?;
        Ok(id)
    }

    /// Polls until the transaction's status is one that `done` wants, for as long as that takes.
    pub async fn wait_for(&self, hash: B256, done: impl Fn(&TxStatus) -> bool) -> TxStatus {
        loop {
            let status = self.rpc("kestrel_getTransactionStatus", json!([hash])).await;
            match status {
                Ok(Some(status)) if done(&status) => return status,
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }
}

/// It states the time, so Harrowgate need not remember it for good.
pub fn new_command_id() -> String {
    let name = format_args!("{:032x}", rand::random::<u128>());
    kestrel_ledger::rules::dated_command_id(kestrel_net::unix_ms(), name)
}

/// Whether nobody on a network can read or forge what is exchanged with `url`.
pub fn is_protected(url: &reqwest::Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local =
        host == "localhost" || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback());
    url.scheme() == "https" || (url.scheme() == "http" && is_local)
}
