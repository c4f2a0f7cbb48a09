//! A replica of the log copies the state from followers to the archive.
//!
//! It reads the same block from two followers that have different owners, and keeps the bytes only if
//! they are equal. It never decodes them. So one broken follower can waste an attempt, but cannot
//! put a byte in the archive, or make a replica use more than a few parts' worth of memory.

use std::future::{pending, ready};
use std::io;
use std::time::Duration;

use anyhow::ensure;
use bytes::{Bytes, BytesMut};
use futures::stream::{self, Fuse};
use futures::{StreamExt, future::join_all};
use kestrel_archive::PART_BYTES;
use kestrel_net::{Net, NodeInfo, Replies};
use kestrel_node::{Health, Node};
use kestrel_protocol::ledger::{GetHead, Heartbeat};
use kestrel_protocol::{Position, Role, call, log::GetLogStart};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::slots::{Label, Slots};
use super::{AwaitSnapshot, OPEN_LIMIT, Part, STALL, next_part};

/// A snapshot is due once a start from the last would replay this many records, or records from
/// before the log's window.
const DUE_RECORDS: u64 = 1_000_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two uploads.
const REST: Duration = Duration::from_secs(60);
/// An attempt fails whenever one of its sources is busy or restarts, so only a run of them is reported.
const FAILURES_TO_REPORT: u32 = 3;
/// The block that is asked for is about this far off, so that no source has passed it yet.
const NOTICE_MS: u64 = 2_000;
const PROBLEM: &str = "snapshotProblem";

/// Asks a replica of the log how it stands for the job of uploading.
#[derive(Clone, Serialize, Deserialize)]
struct GetFitness;
call!(GetFitness => Fitness, "/log/GetUploadFitness", &[Role::Log]);

/// The least uploads. The leader's network is the busiest, so it comes after the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Fitness {
    is_failing: bool,
    leads: bool,
}

impl Fitness {
    fn of(health: &Health) -> Self {
        let details = health.status().details;
        let leads = details.get("leader").is_some_and(|leader| *leader == true);
        Self { is_failing: details.contains_key(PROBLEM), leads }
    }
}

/// Runs beside a replica of the log. It returns only if the archive's settings are wrong.
pub async fn archive_states(node: Node) -> anyhow::Result<()> {
    let slots = Slots::open(&node)?;
    Slots::serve(slots.clone(), &node.net);
    let Some(slots) = slots else { return pending().await };
    let health = node.health.clone();
    node.net.handle(move |_, GetFitness| ready(Ok(Fitness::of(&health))));

    let mut uploader = Uploader { node, slots, newest: None };
    let mut failures = 0;
    let is_failing = metrics::gauge!("kestrel_state_archive_failing");
    loop {
        sleep(REST.min(CHECK_INTERVAL * (1 + failures))).await;
        let problem = match uploader.upload_if_due().await {
            Ok(Progress::Unknown) => continue,
            Ok(Progress::Current) => None,
            Err(error) => Some(format!("the state is not being archived: {error:#}")),
        };
        problem.iter().for_each(|problem| tracing::warn!("{problem}"));
        failures = if problem.is_some() { failures + 1 } else { 0 };
        let problem = problem.filter(|_| failures >= FAILURES_TO_REPORT);
        is_failing.set(u8::from(problem.is_some()));
        uploader.node.health.set(PROBLEM, problem);
    }
}

enum Progress {
    Current,
    /// It is another replica's turn, or a group is away, which has its own alerts.
    Unknown,
}

struct Uploader {
    node: Node,
    slots: Slots,
    /// The last upload that this replica has seen, and when it first did.
    newest: Option<(Label, Instant)>,
}

impl Uploader {
    async fn upload_if_due(&mut self) -> anyhow::Result<Progress> {
        let net = self.node.net.clone();
        let (ledger, log) = (net.group(Role::Ledger), net.group(Role::Log));
        let asked = tokio::try_join!(ledger.call(&GetHead, STALL), log.call(&GetLogStart, STALL));
        let Ok((head, log_start)) = asked else { return Ok(Progress::Unknown) };
        if self.is_due(&head, log_start) {
            self.look().await?;
        }
        if !self.is_due(&head, log_start) {
            return Ok(Progress::Current);
        }
        if !self.is_fittest().await {
            return Ok(Progress::Unknown);
        }
        let sequence = self.newest.map_or(0, |(label, _)| label.sequence) + 1;
        let interval_ms = self.node.genesis.params.block_interval_ms;
        upload(&net, &self.slots, sequence, &head, interval_ms).await?;
        self.look().await?;
        Ok(Progress::Current)
    }

    fn is_due(&self, head: &Heartbeat, log_start: Position) -> bool {
        let newest = self.newest.filter(|(label, _)| label.generation == head.generation);
        let end = newest.map_or(0, |(label, _)| label.end.0);
        newest.is_none_or(|(_, seen)| seen.elapsed() >= REST)
            && (end < log_start.0 || end + DUE_RECORDS <= head.end.0)
    }

    async fn look(&mut self) -> Result<(), kestrel_archive::Error> {
        let newest = self.slots.list().await?.into_iter().max_by_key(|label| label.sequence);
        if newest != self.newest.map(|(label, _)| label) {
            self.newest = newest.map(|label| (label, Instant::now()));
        }
        Ok(())
    }

    /// Two replicas may both think so for a moment. They then write the same slot, and one copy stays.
    async fn is_fittest(&self) -> bool {
        let Node { net, name, health, .. } = &self.node;
        let topology = net.topology();
        let ask = async |other: &NodeInfo| {
            let fitness = net.peer(&other.name).call(&GetFitness, OPEN_LIMIT).await;
            Some((fitness.ok()?, other.name.clone()))
        };
        let others = join_all(Vec::from_iter(topology.of_role(Role::Log).map(ask))).await;
        let own = (Fitness::of(health), name.clone());
        others.into_iter().flatten().all(|other| other.1 == own.1 || own < other)
    }
}

/// Archives the state after a block that comes soon after `head`.
pub(crate) async fn upload(
    net: &Net,
    slots: &Slots,
    sequence: u64,
    head: &Heartbeat,
    block_interval_ms: u64,
) -> anyhow::Result<()> {
    let (generation, number) =
        (head.generation, head.number + 1 + NOTICE_MS.div_ceil(block_interval_ms));
    let sources = two_sources(net, &AwaitSnapshot { generation, number }).await?;
    let label = Label { sequence, generation, number, end: head.end };
    let parts = stream::try_unfold((sources, label.encode()), async |([mut a, mut b], front)| {
        let len = PART_BYTES - front.len();
        let (part, copy) = tokio::try_join!(a.take(len), b.take(len))?;
        if part != copy {
            let problem = format!("{} and {} sent different snapshots", a.name, b.name);
            return Err(io::Error::other(problem));
        }
        let next = ([a, b], Vec::new());
        Ok((!part.is_empty()).then(|| (Bytes::from([&front[..], &part].concat()), next)))
    });
    let bytes = slots.0.store_parts(&label.name(), parts).await?;
    tracing::info!(number, bytes, "archived the state");
    metrics::gauge!("kestrel_state_archived_block").set(number as f64);
    Ok(())
}

/// Followers at random, with builders last since blocks wait on them.
async fn two_sources(net: &Net, wanted: &AwaitSnapshot) -> anyhow::Result<[Source; 2]> {
    let topology = net.topology();
    let mut nodes = Vec::from_iter(Role::FOLLOWERS.iter().flat_map(|&role| topology.of_role(role)));
    nodes.shuffle(&mut rand::rng());
    nodes.sort_by_key(|node| node.role == Role::Builder);
    let (mut sources, mut taken) = (Vec::new(), None);
    for node in nodes {
        let owner = Some(node.participant.as_ref().unwrap_or(&node.name));
        if sources.len() < 2
            && owner != taken
            && let Ok(parts) = net.peer(&node.name).for_bulk().stream(wanted, STALL).await
        {
            sources.push(Source::new(&node.name, parts));
            taken = owner;
        }
    }
    ensure!(sources.len() == 2, "fewer than two followers offer block {}", wanted.number);
    Ok([sources.remove(0), sources.remove(0)])
}

struct Source {
    name: String,
    parts: Fuse<Replies<Part>>,
    arrived: BytesMut,
}

impl Source {
    /// Each part of the archive's must arrive in this time. The first also waits for its block.
    const PART_LIMIT: Duration = Duration::from_secs(60);

    fn new(name: &str, parts: Replies<Part>) -> Self {
        Self { name: name.into(), parts: parts.fuse(), arrived: BytesMut::new() }
    }

    /// The next `len` bytes, or all that are left.
    async fn take(&mut self, len: usize) -> io::Result<BytesMut> {
        let deadline = Instant::now() + Self::PART_LIMIT;
        while self.arrived.len() < len {
            let left = deadline.saturating_duration_since(Instant::now());
            let problem = match next_part(&mut self.parts, left).await {
                Ok(Some(Part::Snapshot(bytes))) if !left.is_zero() => {
                    self.arrived.extend_from_slice(&bytes);
                    continue;
                }
                Ok(None) => break,
                Ok(Some(_)) => "it is busy".to_owned(),
                Err(error) => error.to_string(),
            };
            return Err(io::Error::other(format!("{} sent no snapshot: {problem}", self.name)));
        }
        Ok(self.arrived.split_to(len.min(self.arrived.len())))
    }
}
