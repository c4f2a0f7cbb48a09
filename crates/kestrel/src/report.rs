//! What `kestrel status` finds: every node's own status, and one rpc node's view of the pipeline.

mod mandates;
mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::{Duration, Instant},
};

use alloy_primitives::{B256, U64};
use kestrel_node::cause::Cause;
use kestrel_node::problems::{Problems, archive};
use kestrel_node::survey::{
    NodeReport, State, confirmers, is_barred, protocol_version, refusals, shown_confirmers, strays,
    voters,
};
use kestrel_protocol::Role;
use kestrel_retention::RESTORE_LOSS;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};

use crate::client::{Client, JsonRpc};

/// The node has just said that it is ready, so this only has to end a call to one that hangs.
const PIPELINE_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_POLL: Duration = Duration::from_millis(250);
/// The most blocks or node names on one screen. `--json` has them all.
const SHOWN: usize = 12;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    stalled: bool,
    /// Payments expire, are late or are turned away. `refusals` says which.
    degraded: bool,
    /// The rpc node has seen no commit since it started, and cannot tell that the chain moves.
    checking: bool,
    waiting_for: String,
    /// The rpc nodes take no new send until a block has refused what has expired.
    expired_backlog: bool,
    /// A restore from the archive would be refused, or leave a hole. `refusals` says why.
    unrestorable: bool,
    /// A group runs, and its leader does not answer. `refusals` says which.
    leader_unseen: bool,
    /// This program's release.
    version: &'static str,
    /// The active version. Absent when Harrowgate does not answer.
    protocol_version: Option<u32>,
    releases: Vec<upgrade::Release>,
    upgrade: Option<upgrade::Upgrade>,
    /// Nodes that cannot work together, or that have sent false data.
    refusals: Vec<String>,
    /// Harrowgate's, or else the highest that a node reports. Each restore raises it.
    generation: Option<u64>,
    /// The leaders' epochs in the archive, which `--replace` takes.
    epochs: BTreeSet<u64>,
    /// Replicas whose data is of another history.
    strays: Vec<String>,
    #[serde(flatten)]
    mandates: mandates::Summary,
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
    #[serde(default)]
    checking: bool,
    waiting_for: String,
    deadlines: Option<Deadlines>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Deadlines {
    #[serde(default)]
    expired_backlog: bool,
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

impl Report {
    /// Whether the chain pays, no node has an alarm, and a restore from the archive would work.
    pub fn is_well(&self) -> bool {
        !(self.stalled || self.degraded || self.unrestorable || self.leader_unseen)
            && self.nodes.iter().all(|node| node.alarm.is_none())
    }

    pub async fn gather(client: &Client) -> anyhow::Result<Self> {
        let (listed, nodes) = (&client.cluster.nodes, node_reports(client).await);

        // The rpc node that is furthest on has the truest view.
        let rpcs =
            listed.iter().zip(&nodes).filter(|(_, node)| node.role == Role::Rpc && node.is_ready());
        let best = rpcs.max_by_key(|(_, node)| node.details.get("head").and_then(Value::as_u64));
        let urls: Vec<_> = best.and_then(|(listed, _)| listed.url.clone()).into_iter().collect();
        // Its certificate may be from the operator's own authority, or for a balancer's name.
        let json_rpc = JsonRpc::for_monitoring()?;
        let pipeline = json_rpc.call::<Pipeline>(&urls, None, "kestrel_getPipeline", json!([]));
        // A private chain shows it only to auditors, and at the ops port.
        let pipeline = match best.and_then(|(_, node)| node.details.get("pipeline")) {
            Some(shown) => Pipeline::deserialize(shown).ok(),
            None => {
                tokio::time::timeout(PIPELINE_TIMEOUT, pipeline).await.ok().and_then(Result::ok)
            }
        };

        let (current, protocol_version) = match client.cluster.operator_net() {
            Ok(net) => tokio::join!(confirmers(&net, &nodes), protocol_version(&net, &nodes)),
            Err(_) => (None, None),
        };
        let current = current.or_else(|| shown_confirmers(&nodes)).unwrap_or_default();
        let cause = Cause::find(&nodes, &current, pipeline.is_some());
        let (pipeline, problems) = (pipeline.unwrap_or_default(), Problems::find(&nodes));
        let unseen = unseen_leaders(&nodes);
        Ok(Self {
            leader_unseen: !unseen.is_empty(),
            stalled: pipeline.stalled || !cause.missing.is_empty(),
            checking: pipeline.checking,
            expired_backlog: pipeline.deadlines.is_some_and(|it| it.expired_backlog),
            waiting_for: cause.waiting_for(&pipeline.waiting_for),
            unrestorable: !problems.upkeep.is_empty(),
            degraded: !problems.payments.is_empty(),
            open_transactions: pipeline.head.is_some().then_some(pipeline.open_transactions),
            generation: generation(&nodes),
            epochs: nodes.iter().filter_map(|node| node.details.get("epoch")?.as_u64()).collect(),
            version: kestrel_node::RELEASE,
            protocol_version,
            releases: upgrade::Release::all(&nodes),
            upgrade: protocol_version.and_then(|active| upgrade::Upgrade::pending(active, &nodes)),
            refusals: [unseen, problems.details, refusals(&nodes)].concat(),
            strays: strays(&nodes),
            mandates: mandates::Summary::of(&nodes),
            head: pipeline.head,
            blocks: pipeline.blocks,
            nodes,
        })
    }
}

/// The highest may be that of a node which a drill has left behind, so the ledger's leader comes first.
fn generation(nodes: &[NodeReport]) -> Option<u64> {
    let ranked = nodes.iter().filter_map(|node| {
        let is_ledger = node.role == Role::Ledger;
        Some((is_ledger, node.leads(), node.details.get("generation")?.as_u64()?))
    });
    ranked.max().map(|(.., generation)| generation)
}

/// Only a leader knows the state of the archive, of a review and of the voters.
fn unseen_leaders(nodes: &[NodeReport]) -> Vec<String> {
    let has = |role, is: fn(&NodeReport) -> bool| nodes.iter().any(|it| it.role == role && is(it));
    let is_unseen =
        |role: &Role| has(*role, NodeReport::is_ready) && !has(*role, NodeReport::leads);
    Vec::from_iter([Role::Ledger, Role::Log].into_iter().filter(is_unseen).map(|role| {
        format!(
            "No leader of the {role} answers, so its state is unknown. Its ops port may be out of \
             reach, or this list of nodes may be old"
        )
    }))
}

/// Every node's status, once elections have ended and each new leader has had the time to show that it archives.
async fn node_reports(client: &Client) -> Vec<NodeReport> {
    let deadline = Instant::now() + RESTORE_LOSS;
    loop {
        let nodes = client.node_reports().await;
        let is_settled = unseen_leaders(&nodes).is_empty() && !archive::is_unsettled(&nodes);
        if is_settled || Instant::now() >= deadline {
            return nodes;
        }
        tokio::time::sleep(LEADER_POLL).await;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let alarms = self.nodes.iter().filter_map(|node| Some((&node.name, node.alarm.as_ref()?)));
        for (name, alarm) in alarms.take(SHOWN) {
            writeln!(f, "ALARM on {name}, {alarm}")?;
        }
        let verdict = match (self.stalled, self.checking) {
            (true, _) => "STALLED",
            (_, true) => "Checking",
            _ if self.degraded => "DEGRADED",
            _ => "Running",
        };
        writeln!(f, "{verdict}, waiting for {}", self.waiting_for)?;
        write!(f, "{}", self.mandates)?;
        let leaders = self.nodes.iter().filter(|node| node.leads());
        leaders
            .flat_map(|it| {
                ["deadlinesNote", "holdTimeNote", "officersNote", "rejoiningNote"]
                    .map(|note| it.detail(note))
            })
            .flatten()
            .try_for_each(|it| writeln!(f, "{it}"))?;
        self.strays.iter().try_for_each(|stray| writeln!(f, "{stray}"))?;
        self.refusals.iter().take(SHOWN).try_for_each(|refusal| writeln!(f, "{refusal}"))?;
        let slow = self.nodes.iter().filter_map(|node| Some((&node.name, node.slow?.describe())));
        slow.take(SHOWN).try_for_each(|(name, how)| writeln!(f, "{name} {how}"))?;
        let draining = self.nodes.iter().filter_map(|node| Some((&node.name, node.draining()?)));
        for (name, waits) in draining.take(SHOWN) {
            writeln!(f, "{name} is draining, and waits for {}", waits.join(" and "))?;
        }
        let protocol = self.protocol_version.map_or("unknown".into(), |known| known.to_string());
        writeln!(f, "Kestrel {}, protocol version {protocol}", self.version)?;
        if !self.releases.iter().all(upgrade::Release::is_own) {
            self.releases.iter().try_for_each(|release| writeln!(f, "{release}"))?;
        }
        self.upgrade.iter().try_for_each(|upgrade| writeln!(f, "{upgrade}"))?;
        match self.generation {
            Some(kestrel_node::Node::DRILL_GENERATION) => {
                writeln!(f, "This is a DRILL, which writes nothing to the archive")?;
            }
            Some(generation @ 1..) => {
                writeln!(f, "Generation {generation}: the chain has been restored from a backup")?;
            }
            _ => {}
        }
        if !self.epochs.is_empty() {
            let epochs = Vec::from_iter(self.epochs.iter().map(u64::to_string));
            writeln!(f, "Epoch {} in the archive", epochs.join(","))?;
        }
        let mut notes = self.nodes.iter().filter_map(|it| it.details.get("archiveNote")?.as_str());
        notes.try_for_each(|note| writeln!(f, "{note}"))?;
        archive::lease(&self.nodes).iter().try_for_each(|line| writeln!(f, "{line}"))?;
        archive::checks(&self.nodes).try_for_each(|line| writeln!(f, "{line}"))?;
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
        for (role, listed) in roles {
            let nodes = voters(listed.clone());
            let ready = nodes.iter().filter(|node| node.is_ready()).count();
            write!(f, "{:<9} {ready:>3} of {} ready", role.to_string(), nodes.len())?;
            write_names(f, "leader", &nodes, NodeReport::leads)?;
            write_names(f, "reference", &nodes, |node| node.details.contains_key("reference"))?;
            write_names(f, "standing by", &nodes, |node| node.details.contains_key("standbyFor"))?;
            write_names(f, "barred", &nodes, |node| is_barred(node, &self.nodes))?;
            write_names(f, "not ready", &nodes, |node| node.state == State::NotReady)?;
            write_names(f, "slow", &nodes, |node| node.slow.is_some())?;
            write_names(f, "alarm", &nodes, |node| node.alarm.is_some())?;
            write_names(f, "down", &nodes, |node| node.state == State::Down)?;
            write_names(f, "no vote", &listed, |node| nodes.iter().all(|it| it.name != node.name))?;
            writeln!(f)?;
        }
        Ok(())
    }
}

fn write_names(
    f: &mut fmt::Formatter<'_>,
    label: &str,
    nodes: &[&NodeReport],
    wanted: impl Fn(&NodeReport) -> bool,
) -> fmt::Result {
    let names: Vec<_> =
        nodes.iter().filter(|node| wanted(node)).map(|node| node.name.clone()).collect();
    if names.is_empty() { Ok(()) } else { write!(f, "; {label}: {}", some_of(&names)) }
}

fn some_of(names: &[String]) -> String {
    match names.len().saturating_sub(SHOWN) {
        0 => names.join(" "),
        more => format!("{} and {more} more", names[..SHOWN].join(" ")),
    }
}

#[cfg(test)]
mod tests {
    use kestrel_builder::WaitingFor;
    use kestrel_node::Health;

    use super::*;

    #[test]
    fn a_block_that_a_current_builder_is_committing_waits_for_no_confirmation() {
        let builder = |(head, waiting_for): (u64, WaitingFor)| {
            let health = Health::new("builder", Role::Builder);
            health.set("head", head);
            health.set("waitingFor", waiting_for.to_string());
            NodeReport::new("builder", Role::Builder, None, Some(health.status()))
        };
        let cause = |other| {
            let builders = [(7, WaitingFor::Confirmations(vec!["east".into()])), other];
            let mut cause = Cause::find(&builders.map(builder), &[], true);
            cause.missing.clear();
            cause.waiting_for("confirmations")
        };
        assert_eq!(cause((7, WaitingFor::Commit)), "Harrowgate to commit");
        assert_eq!(cause((6, WaitingFor::Commit)), "confirmations");
    }
}
