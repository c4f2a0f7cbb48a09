//! Starts a chain's two groups, once from nothing and then once for each restore.
//!
//! Every data folder can be empty at once, so the proof that a chain has never started has to lie
//! elsewhere. It is the deployment's `bootstrap.json`, which says [`Record::New`] only from when the
//! chain's keys are made until the first bootstrap. A missing file allows nothing but a restore, and
//! so does an archive that has anything of the chain, since the file may be an old copy.

mod plan;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anstream::eprintln;
use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use kestrel_net::{
    Net,
    files::{self, Access},
};
use kestrel_protocol::Role;
use kestrel_raft::{
    BackupId, Identity,
    admin::{self, Identify},
};
use serde::{Deserialize, Serialize};

use crate::{
    client::Client,
    past::{NumberRecovery, Past},
};
use plan::{InArchive, Plan, Replica, Seen};

const FILE: &str = "bootstrap.json";
const VERSION: u32 = 1;
const ASK_LIMIT: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(50);
const NUMBER_LIMIT: Duration = Duration::from_secs(60);
const REPORT_AFTER: Duration = Duration::from_secs(10);

/// How far the chain has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Record {
    New,
    /// Written before either group is told, so that an interrupted command can be finished and no
    /// generation is given out twice.
    Starting {
        identity: Identity,
        from: Option<BackupId>,
    },
    Started(Identity),
}

#[derive(Serialize, Deserialize)]
struct RecordFile {
    version: u32,
    chain: Record,
}

impl Record {
    /// None for a deployment from before the file existed.
    pub fn read(folder: &Path) -> anyhow::Result<Option<Self>> {
        let path = folder.join(FILE);
        let read = || files::read_versioned::<RecordFile>(&path, VERSION);
        Ok(path.exists().then(read).transpose()?.map(|file| file.chain))
    }

    pub fn write(self, folder: &Path) -> anyhow::Result<()> {
        let file = RecordFile { version: VERSION, chain: self };
        Ok(files::write_json(&folder.join(FILE), &file, Access::Everyone)?)
    }
}

pub enum Outcome {
    AlreadyStarted(Identity),
    New(Identity),
    Restored(Identity),
}

/// Starts both groups if they are waiting for that. `wait` is how long a replica may take to answer.
pub async fn run(
    client: &Client,
    last_generation: Option<u64>,
    wait: Duration,
) -> anyhow::Result<Outcome> {
    let net = client.cluster.operator_net()?;
    let folder = client.cluster.folder();
    let replicas = survey(&net, wait).await?;
    let record = Record::read(folder)?;
    let statuses = client.node_statuses(&client.cluster.nodes).await;
    let highest = |key| {
        statuses.iter().flatten().filter_map(|status| status.details.get(key)?.as_u64()).max()
    };
    let generation = highest("generation").max(last_generation);
    let mut seen = Seen { generation, head: highest("head"), archive: InArchive::Nothing };
    // A chain that runs already does not wait for the archive.
    let is_due = matches!(plan::make(&replicas, record, seen)?, Plan::Start { .. });
    let past = Past::ask(&net, replicas.iter().filter(|_| is_due).map(|it| &*it.name)).await?;
    seen.archive = match (past.archived(), past.unread()) {
        (Some(archived), _) => InArchive::Generation(archived.generation),
        (None, Some(_)) => InArchive::Unknown,
        (None, None) => InArchive::Nothing,
    };

    let plan = plan::make(&replicas, record, seen).map_err(|refused| match past.unread() {
        Some(why) => anyhow!("{refused}: {why}"),
        None => refused.into(),
    });
    match plan? {
        Plan::AlreadyStarted(identity) => {
            let is_behind = record.and_then(plan::generation) <= Some(identity.generation);
            if is_behind && record != Some(Record::Started(identity)) {
                Record::Started(identity).write(folder)?;
            }
            Ok(Outcome::AlreadyStarted(identity))
        }
        Plan::Start { order, first_members } => {
            let (identity, from) = (order.identity, order.from);
            if record.is_none() && last_generation.is_none() {
                eprintln!(
                    "warning: there is no {FILE}, so this takes generation {} to be unused",
                    identity.generation
                );
            }
            Record::Starting { identity, from }.write(folder)?;
            let number = from.map(|_| past.next_recovery(folder)).transpose()?;
            for name in first_members {
                if let Some(number) = number {
                    let told = net.peer(&name).call(&NumberRecovery(number), NUMBER_LIMIT).await;
                    told.with_context(|| format!("cannot start {name}; run this command again"))?;
                }
                let told = admin::bootstrap(&net, &name, &order).await;
                told.with_context(|| format!("cannot start {name}; run this command again"))?;
            }
            Record::Started(identity).write(folder)?;
            Ok(if from.is_some() { Outcome::Restored(identity) } else { Outcome::New(identity) })
        }
    }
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
