//! A replica of the log copies the state from followers to the archive.
//!
//! It reads the same block from two followers that have different owners, and keeps the bytes only if
//! they are equal. It never decodes them. So one broken follower can waste an attempt, but cannot
//! put a byte in the archive, or make a replica use more than a few parts' worth of memory.

use std::future::{pending, ready};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{bail, ensure};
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

use super::backup::Restored;
use super::slots::{Label, Slots};
use super::{AwaitSnapshot, OPEN_LIMIT, Part, STALL, next_part};

/// A snapshot is due once a start from the last would replay this many records, or records from
/// before the log's window.
const DUE_RECORDS: u64 = 1_000_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two uploads.
const REST: Duration = Duration::from_secs(60);
/// After a large one the rest is longer, so that uploads average no more than this.
const MEAN_BYTES_PER_S: u64 = 8_000_000;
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
    /// It could not ask Harrowgate or the log whether a snapshot is due.
    is_cut_off: bool,
    is_failing: bool,
    leads: bool,
}

impl Fitness {
    fn of(health: &Health, is_cut_off: &AtomicBool) -> Self {
        let details = health.status().details;
        let leads = details.get("leader").is_some_and(|leader| *leader == true);
        let is_cut_off = is_cut_off.load(Relaxed);
        Self { is_cut_off, is_failing: details.contains_key(PROBLEM), leads }
    }
}

/// Runs beside a replica of the log. It returns only if the archive's settings are wrong.
pub async fn archive_states(node: Node) -> anyhow::Result<()> {
    let slots = Slots::open(&node)?;
    Slots::serve(slots.clone(), &node.net);
    let restored = Restored::serve(&node);
    let Some(slots) = slots else { return pending().await };
    let mut uploader = Uploader::new(node, slots);
    let mut failures = 0;
    let is_failing = metrics::gauge!("kestrel_state_archive_failing");
    loop {
        sleep(REST.min(CHECK_INTERVAL * (1 + failures))).await;
        let problem = match uploader.upload_if_due().await {
            Ok(Progress::Unknown) => continue,
            Ok(Progress::Current) => None,
            Err(error) => Some(format!("the state is not being archived: {error:#}")),
        };
        if uploader.has_archived_this_generation() {
            restored.delete();
        }
        problem.iter().for_each(|problem| tracing::warn!("{problem}"));
        failures = if problem.is_some() { failures + 1 } else { 0 };
        if failures <= 1 {
            let age = problem.is_some().then_some(Duration::ZERO);
            uploader.node.health.set_age("snapshotFailingMs", age);
        }
        let problem = problem.filter(|_| failures >= FAILURES_TO_REPORT);
        is_failing.set(u8::from(problem.is_some()));
        uploader.node.health.set(PROBLEM, problem);
    }
}

enum Progress {
    Current,
    /// It is another replica's turn, or the log is away, which has its own alerts.
    Unknown,
}

struct Uploader {
    node: Node,
    slots: Slots,
    /// The last upload that this replica has seen, and when the rest after it ends.
    newest: Option<(Label, Instant)>,
    is_cut_off: Arc<AtomicBool>,
    /// The most that any snapshot is known to have had, even one whose upload failed.
    largest_bytes: u64,
}

impl Uploader {
    fn new(node: Node, slots: Slots) -> Self {
        let is_cut_off = Arc::new(AtomicBool::new(false));
        let (health, shared) = (node.health.clone(), is_cut_off.clone());
        node.net.handle(move |_, GetFitness| ready(Ok(Fitness::of(&health, &shared))));
        Self { node, slots, newest: None, is_cut_off, largest_bytes: 0 }
    }

    async fn upload_if_due(&mut self) -> anyhow::Result<Progress> {
        let net = self.node.net.clone();
        let (ledger, log) = (net.group(Role::Ledger), net.group(Role::Log));
        let (head, log_start) =
            tokio::join!(ledger.call(&GetHead, STALL), log.call(&GetLogStart, STALL));
        self.is_cut_off.store(head.is_err() || log_start.is_err(), Relaxed);
        let Ok(log_start) = log_start else { return Ok(Progress::Unknown) };
        // This replica may have yet to learn its own generation.
        if self.node.is_drill()
            || head.as_ref().is_ok_and(|it| it.generation == Node::DRILL_GENERATION)
        {
            return Ok(Progress::Current);
        }
        if self.is_due(head.as_ref().ok(), log_start) {
            self.look().await?;
        }
        if !self.is_due(head.as_ref().ok(), log_start) {
            return Ok(Progress::Current);
        }
        let Ok(head) = head else { bail!("a snapshot is due, and Harrowgate does not answer") };
        if !self.is_fittest().await {
            return Ok(Progress::Unknown);
        }
        let sequence = self.newest.map_or(0, |(label, _)| label.sequence) + 1;
        let interval_ms = self.node.genesis.params.block_interval_ms;
        upload(&net, &self.slots, sequence, &head, interval_ms, &mut self.largest_bytes).await?;
        self.look().await?;
        Ok(Progress::Current)
    }

    /// A restored replica has generation 0 until the chain is started.
    fn has_archived_this_generation(&self) -> bool {
        let own = self.node.data.generation();
        own > 0 && self.newest.is_some_and(|(label, _)| label.generation == own)
    }

    /// With no head, only the log's window shows it.
    fn is_due(&self, head: Option<&Heartbeat>, log_start: Position) -> bool {
        let is_current = |label: &Label| head.is_none_or(|it| label.generation == it.generation);
        let newest = self.newest.filter(|(label, _)| is_current(label));
        let end = newest.map_or(0, |(label, _)| label.end.0);
        newest.is_none_or(|(_, rested)| rested <= Instant::now())
            && (end < log_start.0 || head.is_some_and(|head| end + DUE_RECORDS <= head.end.0))
    }

    async fn look(&mut self) -> Result<(), kestrel_archive::Error> {
        let newest = self.slots.list().await?.into_iter().max_by_key(|label| label.sequence);
        if newest != self.newest.map(|(label, _)| label) {
            let size = match newest {
                Some(label) => self.slots.0.find(&label.name()).await?,
                None => None,
            };
            let rest = REST.max(Duration::from_secs(size.unwrap_or(0) / MEAN_BYTES_PER_S));
            self.newest = newest.map(|label| (label, Instant::now() + rest));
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
        let own = (Fitness::of(health, &self.is_cut_off), name.clone());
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
    largest_bytes: &mut u64,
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
    let largest = slots.0.list("").await?.into_iter().filter_map(|(_, size)| size).max();
    *largest_bytes = largest.unwrap_or(0).max(*largest_bytes);
    let bytes = slots.0.store_unsized(&label.name(), largest_bytes, parts).await?;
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

#[cfg(test)]
mod tests {
    use kestrel_archive::{Archive, Location};
    use kestrel_node::Secrets;
    use kestrel_node::testing::{TestCluster, empty_genesis};

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_replica_that_cannot_reach_harrowgate_gives_up_its_turn_and_reports_a_due_state() {
        let dir = tempfile::tempdir().unwrap();
        let nodes = [("log-1", Role::Log), ("log-2", Role::Log), ("ledger-1", Role::Ledger)];
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let slots = Slots(Archive::open(&Location::Folder(dir.path().into()), "state").unwrap());
        let open = async |name| {
            let node = cluster.open(name, Secrets::default(), None).await;
            node.net.handle(|_, GetLogStart| ready(Ok(Position(1))));
            Uploader::new(node, slots.clone())
        };
        let (mut first, second) = (open("log-1").await, open("log-2").await);
        let ask_first = async || second.node.net.peer("log-1").call(&GetFitness, STALL).await;
        while ask_first().await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }

        let error = first.upload_if_due().await.err().expect("it fails");
        assert!(error.to_string().contains("Harrowgate does not answer"), "{error}");
        let own = Fitness::of(&second.node.health, &second.is_cut_off);
        assert!(own < ask_first().await.unwrap());
        assert!(second.is_fittest().await);
    }
}
