//! The leader's work in the background: sealing, archiving and dropping segments.
//!
//! It only proposes commands, each of which names its segment and does nothing a second time. So a
//! new leader goes on from the group's state, and nothing else waits for any of it.
//!
//! A drop needs the second store, the other replicas and the other group, any of which may hang. So
//! drops have a loop of their own, and an upload waits only for the first store.

use std::{future::ready, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Position, Role, call};
use kestrel_raft::{Machine, Replica};
use metrics::{Gauge, counter, gauge};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Progress, Segment, Step, problem, segments};

const ROUND: Duration = Duration::from_millis(500);
const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A segment that fills slowly is sealed after this share of the window, or this long if that is less.
const OPEN_SHARE: u32 = 4;
const LONGEST_OPEN: Duration = Duration::from_secs(600);
const SEGMENTS_AT_ONCE: usize = 3;
const SEGMENTS_PER_ROUND: usize = 32;
const LARGEST_MARK: usize = 16 << 10;

/// Asks a replica for the size of an object in its own archive, if it finds one.
#[derive(Clone, Serialize, Deserialize)]
struct FindArchived(String);
call!(FindArchived => Option<u64>, "/retention/FindArchived", &[Role::Log, Role::Ledger]);

/// The role whose history it is.
pub trait Owner {
    type Machine: Machine;

    /// `None` until the machine keeps segments.
    fn progress(machine: &Self::Machine) -> Option<Progress>;

    fn command(step: Step) -> <Self::Machine as Machine>::Command;

    /// Rows from this time on are not dropped, however short the window is.
    fn needed_from_ms(&self) -> impl Future<Output = anyhow::Result<u64>> + Send {
        ready(Ok(u64::MAX))
    }
}

/// The part of the archive that belongs to this node's group, and its window, if it has an archive.
pub fn open_archive(node: &Node) -> Result<Option<(Archive, Duration)>, Error> {
    let opened = node.open_archive()?.zip(node.archive.as_ref());
    Ok(opened.map(|(chain, settings)| (group_archive(&chain, node.role), settings.retain.0)))
}

/// The part of a chain's folder that belongs to one group.
pub fn group_archive(chain: &Archive, role: Role) -> Archive {
    chain.part(&role.to_string()).apart()
}

pub struct Retention<O: Owner> {
    pub owner: O,
    pub node: Node,
    pub replica: Replica<O::Machine>,
    pub archive: Archive,
    pub window: Duration,
}

impl<O: Owner> Retention<O> {
    pub async fn run(&self) {
        // An alert sees a counter rise only from a value that it has seen before.
        counter!(format!("kestrel_{}_archive_read_failures_total", self.node.role)).increment(0);
        let archive = self.archive.clone();
        self.node.net.handle(move |_, FindArchived(name)| {
            let archive = archive.clone();
            async move { Ok(archive.size(&name).await.ok()) }
        });
        let problems = Mutex::new([None, None]);
        let note = |job: usize, problem: Option<String>| {
            let mut problems = problems.lock();
            problems[job] = problem;
            let first = problems.iter().flatten().next();
            self.gauge("archive_failing").set(u8::from(first.is_some()));
            self.node.health.set("archiveProblem", first);
        };
        tokio::join!(
            self.repeat(
                |progress, is_retry| self.archive_due(progress, is_retry),
                |it| note(0, it)
            ),
            self.repeat(|progress, _| self.drop_due(progress), |it| note(1, it)),
            self.report(),
            self.scrub()
        );
    }

    /// Runs `round` again and again while this replica leads, and tells it whether the last failed.
    async fn repeat<Round: Future<Output = anyhow::Result<()>>>(
        &self,
        round: impl Fn(Progress, bool) -> Round,
        note: impl Fn(Option<String>),
    ) {
        let (role, mut has_failed) = (self.node.role, false);
        loop {
            kestrel_net::next_tick(ROUND).await;
            let is_leading = self.replica.status().borrow().leading;
            let progress = if is_leading { self.progress().await } else { None };
            let why = match progress {
                Some(progress) => problem(round(progress, has_failed).await),
                None => None,
            };
            let problem = why.map(|why| format!("the {role}'s disks keep growing: {why}"));
            if let Some(problem) = problem.as_ref().filter(|_| !has_failed) {
                tracing::warn!("{problem}");
            }
            has_failed = problem.is_some();
            note(problem);
        }
    }

    async fn report(&self) {
        let mut advanced = (Position(0), Instant::now());
        loop {
            let Progress { archived_end, kept_from, .. } =
                self.progress().await.unwrap_or_default();
            let oldest = self.sealed(archived_end, 1).await.pop();
            if oldest.is_none() || archived_end != advanced.0 {
                advanced = (archived_end, Instant::now());
            }
            self.node.health.set_age("archiveWaitMs", Some(advanced.1.elapsed()));
            let waited_ms = oldest.map_or(0, |it| self.replica.now_ms().saturating_sub(it.last_ms));
            self.gauge("archive_lag_seconds").set(waited_ms as f64 / 1e3);
            self.gauge("archived_records").set(archived_end.0 as f64);
            self.gauge("dropped_records").set(kept_from.0 as f64);
            kestrel_net::next_tick(ROUND).await;
        }
    }

    fn age(&self, time_ms: u64) -> Duration {
        Duration::from_millis(self.replica.now_ms().saturating_sub(time_ms))
    }

    async fn archive_due(
        &self,
        Progress { open, archived_end, .. }: Progress,
        is_retry: bool,
    ) -> anyhow::Result<()> {
        let waiting = self.sealed(archived_end, SEGMENTS_PER_ROUND).await;
        let is_old =
            open.bytes > 0 && self.age(open.first_ms) >= LONGEST_OPEN.min(self.window / OPEN_SHARE);
        if is_old {
            self.propose(Step::Seal(open.first)).await?;
        }
        if is_retry {
            self.archive.probe().await?;
        }
        self.for_each(waiting, async |segment| self.upload(segment).await, Step::Archived).await
    }

    async fn drop_due(
        &self,
        Progress { archived_end, kept_from, .. }: Progress,
    ) -> anyhow::Result<()> {
        let mut due = self.sealed(kept_from, SEGMENTS_PER_ROUND).await;
        due.retain(|segment| {
            segment.end <= archived_end && self.age(segment.last_ms) >= self.window
        });
        if !due.is_empty() {
            let needed_from_ms = self.owner.needed_from_ms().await?;
            due.retain(|segment| segment.last_ms < needed_from_ms);
        }
        if !due.is_empty() {
            self.check_shared().await?;
        }
        self.for_each(due, async |segment| self.confirm(segment).await, Step::Drop).await
    }

    /// Proposes `done` for each segment in turn, once `work` has succeeded for it.
    async fn for_each<Work: Future<Output = anyhow::Result<()>>>(
        &self,
        segments: Vec<Segment>,
        work: impl Fn(Segment) -> Work,
        done: fn(Position) -> Step,
    ) -> anyhow::Result<()> {
        let firsts: Vec<_> = segments.iter().map(|segment| segment.first).collect();
        let work: Vec<_> = segments.into_iter().map(work).collect();
        let mut worked = stream::iter(work).buffered(SEGMENTS_AT_ONCE);
        for first in firsts {
            worked.try_next().await?;
            self.propose(done(first)).await?;
        }
        Ok(())
    }

    async fn propose(&self, step: Step) -> Result<(), kestrel_raft::Error> {
        self.replica.propose(O::command(step)).await.map(drop)
    }

    async fn sealed(&self, first: Position, most: usize) -> Vec<Segment> {
        let replica = self.replica.clone();
        blocking(move || segments::sealed(&replica.view(), first).take(most).collect()).await
    }

    pub(crate) async fn upload(&self, segment: Segment) -> anyhow::Result<()> {
        let replica = self.replica.clone();
        let file = blocking(move || {
            let file = Bytes::from(segment.object(&replica.view()));
            segment.check(&file).map(|_| file)
        });
        let file = file.await.with_context(|| format!("this disk lacks {}", segment.name()))?;
        Ok(self.archive.store(&segment.name(), file).await?)
    }

    /// The upload may be a whole window old, so the last chance to mend it is taken, in both stores.
    async fn confirm(&self, segment: Segment) -> anyhow::Result<()> {
        match segment.scrub(&self.archive).await {
            Err(error) if error.is_loss() => {
                tracing::warn!(%error, "archiving a segment again");
                self.upload(segment).await?;
                segment.scrub(&self.archive).await?;
            }
            scrubbed => scrubbed?,
        }
        Ok(())
    }

    /// A folder that is not shared would leave each segment on whichever machines had led. Finding
    /// the segment proves nothing for that reason, so a majority must find a mark that only this
    /// replica writes. The reply has only a size, which is therefore what differs each time.
    async fn check_shared(&self) -> anyhow::Result<()> {
        let (net, size) = (&self.node.net, rand::random_range(1..=LARGEST_MARK));
        let find = FindArchived(format!("probe/{}-drops", self.node.name));
        self.archive.first().store(&find.0, vec![0; size].into()).await?;
        let topology = net.topology();
        let others = topology.of_role(self.node.role).filter(|other| other.name != self.node.name);
        let others: Vec<_> = others.map(|other| net.peer(&other.name)).collect();
        let asks =
            FuturesUnordered::from_iter(others.iter().map(|other| other.call(&find, CALL_LIMIT)));
        let (replicas, size) = (1 + others.len(), Ok(Some(size as u64)));
        // A replica that is silent must not slow this down.
        let seen =
            1 + asks.filter(move |found| ready(*found == size)).take(replicas / 2).count().await;
        ensure!(
            seen > replicas / 2,
            "only {seen} of {replicas} replicas find {} in their archive",
            find.0
        );
        Ok(())
    }

    pub(crate) async fn progress(&self) -> Option<Progress> {
        let replica = self.replica.clone();
        blocking(move || replica.read(|machine, _| O::progress(machine))).await
    }

    pub(crate) fn gauge(&self, name: &str) -> Gauge {
        gauge!(format!("kestrel_{}_{name}", self.node.role))
    }
}
