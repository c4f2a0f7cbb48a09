//! Starts a chain's two groups, once from nothing and then once for each restore.
//!
//! Every data folder can be empty at once, so the proof that a chain has never started has to lie
//! elsewhere. It is the deployment's `bootstrap.json`, which says [`Record::New`] only from when the
//! chain's keys are made until the first bootstrap. A missing file allows nothing but a restore, and
//! so does an archive that has anything of the chain, since the file may be an old copy.

mod plan;
mod record;
mod start;
mod witnesses;

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anstream::eprintln;
use anyhow::{Context, ensure};
use futures::future::join_all;
use kestrel_net::{Net, Topology};
use kestrel_node::{Node, Status, cluster::Cluster, config::Keys};
use kestrel_protocol::Role;
use kestrel_raft::{FolderState, Identity, admin::Identify};
use kestrel_retention::epochs::{AskTimeline, Declare, Intent, Reaches, Source};
use plan::{Plan, Replica, Seen};
pub use record::{Record, last_epoch, note_epoch, note_members};
use start::Start;
use witnesses::Witnesses;
pub use witnesses::YEAR_10000_S;

use crate::{
    lease,
    past::{Inquiry, PATIENTLY},
};
use kestrel_client::Client;

const ASK_LIMIT: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(50);
const LEADER_LIMIT: Duration = Duration::from_secs(15);
const REPORT_AFTER: Duration = Duration::from_secs(10);

/// The flags of `kestrel bootstrap`.
#[derive(Default)]
pub struct Options {
    pub last_generation: Option<u64>,
    /// As wallets see it, which is the sum of the two groups' numbers.
    pub last_recovery: Option<u64>,
    pub replace: BTreeSet<u64>,
    pub accept_loss: bool,
    /// A restore must name every epoch whose hosts may come back. A devnet has no other hosts.
    pub must_replace: bool,
    pub lease: lease::Flags,
}

pub enum Outcome {
    AlreadyStarted(Identity),
    New(Identity),
    Restored(Identity),
    Drill,
    /// The running chain has replaced other histories, in this epoch.
    Declared(u64),
}

/// Starts both groups if they are waiting for that. `wait` is how long a replica may take to answer.
pub async fn run(client: &Client, options: Options, wait: Duration) -> anyhow::Result<Outcome> {
    let (net, folder) = (without_retired(&client.cluster).await?, client.cluster.folder());
    let replicas = survey(&net, wait).await?;
    let record = Record::read(folder)?;
    let statuses = client.node_statuses(&client.cluster.nodes).await;
    let reported = |key| {
        statuses.iter().flatten().filter_map(move |it: &Status| it.details.get(key)?.as_u64())
    };
    let generation = reported("generation").filter(|it| *it != Node::DRILL_GENERATION).max();
    let seen = Seen {
        generation: generation.max(options.last_generation),
        is_vouched_for: options.last_generation.is_some(),
        head: reported("head").max(),
        ..Seen::default()
    };
    // A chain that runs already does not wait for the archive.
    let Plan::AlreadyStarted(identity) = plan::make(&replicas, record, seen)? else {
        let witnesses = Witnesses::among(statuses.iter().flatten());
        let start =
            Start { client, net: &net, folder, replicas: &replicas, witnesses, options: &options };
        return start.run(record, seen).await;
    };
    if identity.generation == Node::DRILL_GENERATION {
        ensure!(options.replace.is_empty(), "--replace: a drill replaces nothing");
        return Ok(Outcome::Drill);
    }
    let is_behind = record.and_then(Record::generation) <= Some(identity.generation);
    if is_behind && record != Some(Record::Started(identity)) {
        Record::Started(identity).write(folder)?;
    }
    if options.replace.is_empty() {
        // A restore that is waiting for its lease takes the flags at any time.
        if options.lease.are_given() {
            lease::confirm_waiting(client, &lease::GROUPS, options.lease).await?;
        }
        return Ok(Outcome::AlreadyStarted(identity));
    }
    let inquiry = Inquiry::through(&net, replicas.iter().map(|it| &*it.name), PATIENTLY).await?;
    declare(client, &inquiry, options).await.map(Outcome::Declared)
}

/// The operator's network, less any retired replicas that `init` has yet to remove and that show no data.
async fn without_retired(cluster: &Cluster) -> anyhow::Result<Net> {
    let net = cluster.operator_net()?;
    let mut topology = Topology::clone(&net.topology());
    for name in record::retired(cluster.folder())? {
        let has_fellows =
            topology.node(&name).is_some_and(|it| topology.of_role(it.role).count() > 1);
        if has_fellows
            && let Ok(FolderState::Empty) | Err(_) =
                net.peer(&name).call(&Identify, ASK_LIMIT).await
        {
            eprintln!(
                "Leaving out {name}, which was retired. `kestrel replica add` would give it a vote again"
            );
            topology.nodes.retain(|node| node.name != name);
        }
    }
    Ok(Net::client(&Keys::read(&cluster.operator_keys)?.identity, topology)?)
}

/// Records that the running groups are the chain, in place of the epochs in `replace`.
async fn declare(
    client: &Client,
    inquiry: &Inquiry,
    Options { replace, lease: flags, .. }: Options,
) -> anyhow::Result<u64> {
    let (net, folder) = (client.cluster.operator_net()?, client.cluster.folder());
    let mut begins = BTreeSet::new();
    for role in [Role::Log, Role::Ledger].into_iter().filter(|_| inquiry.past().is_some()) {
        let asked = net.group(role).call(&AskTimeline, LEADER_LIMIT).await;
        begins.insert(asked.with_context(|| format!("the {role} group must be running"))?);
    }
    let (parents, last_known, nonce) = (Reaches::new(), last_epoch(folder)?, rand::random());
    let intent = Intent { source: Source::Running, begins, parents, replace, last_known, nonce };
    let epoch = inquiry.draft(intent)?.filter(|it| !it.begins.is_empty());
    let epoch = epoch.context("--replace: the archive has no epochs")?;
    // The log takes no command without a lease.
    lease::confirm_waiting(client, &lease::GROUPS, flags).await?;
    lease::until_served(client, Role::Log).await?;
    let stored = net.group(Role::Log).call(&Declare { nonce }, LEADER_LIMIT).await;
    stored.context("the log group must be running")?;
    inquiry.reserve(&epoch).await?;
    note_epoch(folder, &epoch)?;
    inquiry.confirm(&epoch).await?;
    Ok(epoch.number)
}

/// What every replica's folder holds.
async fn survey(net: &Net, wait: Duration) -> anyhow::Result<Vec<Replica>> {
    let (topology, started, mut has_reported) = (net.topology(), Instant::now(), false);
    let nodes = topology.nodes.iter().filter(|node| matches!(node.role, Role::Log | Role::Ledger));
    loop {
        let asked = nodes.clone().map(async |node| {
            let state = net.peer(&node.name).call(&Identify, ASK_LIMIT).await;
            let replica = |state| Replica { name: node.name.clone(), role: node.role, state };
            state.map(replica).map_err(|_| node.name.as_str())
        });
        let answers = join_all(asked).await;
        let silent: Vec<_> = answers.iter().filter_map(|a| a.as_ref().err().copied()).collect();
        if silent.is_empty() {
            return Ok(answers.into_iter().flatten().collect());
        }
        let silent = silent.join(", ");
        ensure!(
            started.elapsed() < wait,
            "no answer from {silent}. Nothing was changed: start every log and ledger node first"
        );
        if started.elapsed() >= REPORT_AFTER && !std::mem::replace(&mut has_reported, true) {
            eprintln!("Waiting for {silent}");
        }
        tokio::time::sleep(ASK_INTERVAL).await;
    }
}
