//! What `kestrel status` finds: every node's own status, and one rpc node's view of the pipeline.

use std::{collections::BTreeMap, fmt, time::Duration};

use alloy_primitives::{B256, U64};
use kestrel_net::{Status, cluster::ClusterNode};
use kestrel_protocol::Role;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value, json};

use crate::client::Client;

const PIPELINE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most blocks or node names on one screen. `--json` has them all.
const SHOWN: usize = 12;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    pub stalled: bool,
    waiting_for: String,
    /// Absent when no rpc node answers.
    head: Option<Head>,
    blocks: Vec<Block>,
    open_transactions: Option<u64>,
    nodes: Vec<NodeReport>,
}

/// The part of `kestrel_getPipeline` that is shown.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Pipeline {
    head: Option<Head>,
    blocks: Vec<Block>,
    #[serde(deserialize_with = "quantity")]
    open_transactions: u64,
    stalled: bool,
    waiting_for: String,
}

#[derive(Serialize, Deserialize)]
struct Head {
    #[serde(deserialize_with = "quantity")]
    number: u64,
    hash: B256,
}

#[derive(Serialize, Deserialize)]
struct Block {
    #[serde(deserialize_with = "quantity")]
    number: u64,
    hash: B256,
    stage: String,
    #[serde(deserialize_with = "quantity")]
    transactions: u64,
    #[serde(deserialize_with = "quantity")]
    legs: u64,
    #[serde(deserialize_with = "quantity")]
    refusals: u64,
}

fn quantity<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    U64::deserialize(deserializer).map(|number| number.to())
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    role: Role,
    #[serde(skip_serializing_if = "Option::is_none")]
    participant: Option<String>,
    state: State,
    pid: Option<u32>,
    details: Map<String, Value>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Ready,
    NotReady,
    Down,
}

impl NodeReport {
    fn new(node: &ClusterNode, status: Option<Status>) -> Self {
        Self {
            name: node.name.clone(),
            role: node.role,
            participant: node.participant.clone(),
            state: status
                .as_ref()
                .map_or(State::Down, |s| if s.ready { State::Ready } else { State::NotReady }),
            pid: status.as_ref().map(|status| status.pid),
            details: status.map(|status| status.details).unwrap_or_default(),
        }
    }

    fn is_ready(&self) -> bool {
        self.state == State::Ready
    }

    fn leads(&self) -> bool {
        self.is_ready() && self.details.get("leader") == Some(&Value::Bool(true))
    }
}

impl Report {
    pub async fn gather(client: &Client) -> Self {
        let listed = &client.cluster.nodes;
        let statuses = client.node_statuses(listed).await;
        let nodes: Vec<_> = listed
            .iter()
            .zip(statuses)
            .map(|(node, status)| NodeReport::new(node, status))
            .collect();

        // The rpc node that is furthest on has the truest view.
        let rpcs =
            listed.iter().zip(&nodes).filter(|(_, node)| node.role == Role::Rpc && node.is_ready());
        let best = rpcs.max_by_key(|(_, node)| node.details.get("head").and_then(Value::as_u64));
        let urls: Vec<_> = best.and_then(|(listed, _)| listed.url.clone()).into_iter().collect();
        let pipeline =
            client.json_rpc.call::<Pipeline>(&urls, None, "kestrel_getPipeline", json!([]));
        let pipeline =
            tokio::time::timeout(PIPELINE_TIMEOUT, pipeline).await.ok().and_then(Result::ok);

        let mut missing = missing(&nodes, &confirmers(client, &nodes).await);
        if pipeline.is_none() {
            missing.push("an rpc node (none answers)".into());
        }
        let pipeline = pipeline.unwrap_or_default();
        Self {
            stalled: pipeline.stalled || !missing.is_empty(),
            waiting_for: if missing.is_empty() { pipeline.waiting_for } else { missing.join("; ") },
            open_transactions: pipeline.head.is_some().then_some(pipeline.open_transactions),
            head: pipeline.head,
            blocks: pipeline.blocks,
            nodes,
        }
    }
}

/// The participants that must confirm now, or those of genesis if Harrowgate cannot say.
async fn confirmers(client: &Client, nodes: &[NodeReport]) -> Vec<String> {
    let ask = async {
        let cluster = &client.cluster;
        anyhow::ensure!(nodes.iter().any(|node| node.role == Role::Ledger && node.leads()));
        let net = cluster.operator_net()?;
        let request = kestrel_protocol::ledger::GetConfirmers;
        Ok(net.group(Role::Ledger).call(&request, PIPELINE_TIMEOUT).await?.into_keys().collect())
    };
    ask.await.unwrap_or_else(|_| client.cluster.confirmers.clone())
}

/// What the chain cannot move without, and does not have. This is known before any wallet waits.
fn missing(nodes: &[NodeReport], confirmers: &[String]) -> Vec<String> {
    let of = |role| nodes.iter().filter(move |node| node.role == role);
    let mut missing = Vec::new();
    for (role, group) in [(Role::Ledger, "Harrowgate"), (Role::Log, "the log")] {
        let (all, ready) = (of(role).count(), of(role).filter(|node| node.is_ready()).count());
        if ready <= all / 2 {
            let running = of(role).filter(|node| node.state != State::Down).count();
            missing
                .push(format!("a quorum of {group} ({running} of {all} running, {ready} ready)"));
        }
    }
    if !missing.is_empty() {
        // The other roles wait for these two, so naming them as well would mislead.
        return missing;
    }
    for role in [Role::Builder, Role::Prover] {
        if !of(role).any(NodeReport::is_ready) {
            missing.push(format!("a {role} (none is ready)"));
        }
    }
    for name in confirmers {
        if !nodes.iter().any(|node| node.participant.as_ref() == Some(name) && node.is_ready()) {
            missing.push(format!("a verifier of {name} (none is ready)"));
        }
    }
    missing
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.stalled { "STALLED" } else { "Running" };
        writeln!(f, "{verdict}, waiting for {}", self.waiting_for)?;
        if let (Some(head), Some(open)) = (&self.head, self.open_transactions) {
            writeln!(f, "Head {} {}", head.number, head.hash)?;
            writeln!(f, "Blocks in flight: {}. Open transactions: {open}", self.blocks.len())?;
        }
        if !self.blocks.is_empty() {
            writeln!(
                f,
                "\n{:>8}  {:<8}  {:>12}  {:>6}  {:>8}",
                "block", "stage", "transactions", "legs", "refusals"
            )?;
        }
        for Block { number, stage, transactions, legs, refusals, .. } in
            self.blocks.iter().take(SHOWN)
        {
            writeln!(f, "{number:>8}  {stage:<8}  {transactions:>12}  {legs:>6}  {refusals:>8}")?;
        }

        let mut roles = BTreeMap::<Role, Vec<&NodeReport>>::new();
        for node in &self.nodes {
            roles.entry(node.role).or_default().push(node);
        }
        writeln!(f)?;
        for (role, nodes) in roles {
            let ready = nodes.iter().filter(|node| node.is_ready()).count();
            write!(f, "{:<9} {ready:>3} of {} ready", role.to_string(), nodes.len())?;
            write_names(f, "leader", &nodes, NodeReport::leads)?;
            write_names(f, "not ready", &nodes, |node| node.state == State::NotReady)?;
            write_names(f, "down", &nodes, |node| node.state == State::Down)?;
            writeln!(f)?;
        }
        Ok(())
    }
}

fn write_names(
    f: &mut fmt::Formatter<'_>,
    label: &str,
    nodes: &[&NodeReport],
    wanted: fn(&NodeReport) -> bool,
) -> fmt::Result {
    let names: Vec<_> =
        nodes.iter().filter(|node| wanted(node)).map(|node| node.name.as_str()).collect();
    match names.len() {
        0 => Ok(()),
        count if count <= SHOWN => write!(f, "; {label}: {}", names.join(" ")),
        count => write!(f, "; {label}: {} and {} more", names[..SHOWN].join(" "), count - SHOWN),
    }
}
