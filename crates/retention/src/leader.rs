//! The leader's work in the background: sealing, archiving and dropping segments.
//!
//! It only proposes commands, each of which names its segment and does nothing a second time. So a
//! new leader goes on from the group's state, and nothing else waits for any of it.

use std::{future::ready, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Position, Role, call};
use kestrel_raft::{Machine, Replica};
use metrics::{Gauge, counter, gauge};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    Progress, Segment, Step,
    rounds::{Group, ROUND, Rounds},
    segments,
};

const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A prime, so that segments of one length give different marks.
const LARGEST_MARK: usize = 16_381;

/// Stores a sealed segment from this replica's disk.
pub async fn store_segment<M: Machine>(
    archive: &Archive,
    replica: &Replica<M>,
    segment: Segment,
) -> anyhow::Result<()> {
    let replica = replica.clone();
    let file = blocking(move || {
        let file = Bytes::from(segment.object(&replica.view()));
        segment.check(&file).map(|_| file)
    });
    let file = file.await.with_context(|| format!("this disk lacks {}", segment.name()))?;
    Ok(archive.store(&segment.name(), file).await?)
}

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
        let note = |problem: Option<&String>| {
            self.gauge("archive_failing").set(u8::from(problem.is_some()));
            self.node.health.set("archiveProblem", problem);
        };
        let rounds = Rounds {
            group: self,
            role: self.node.role,
            archive: &self.archive,
            window: self.window,
        };
        tokio::join!(rounds.run(note), self.report(), self.scrub());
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

    pub(crate) fn gauge(&self, name: &str) -> Gauge {
        gauge!(format!("kestrel_{}_{name}", self.node.role))
    }
}

impl<O: Owner> Group for Retention<O> {
    fn is_leading(&self) -> bool {
        self.replica.status().borrow().leading
    }

    fn now_ms(&self) -> u64 {
        self.replica.now_ms()
    }

    async fn needed_from_ms(&self) -> anyhow::Result<u64> {
        self.owner.needed_from_ms().await
    }

    async fn propose(&self, step: Step) -> Result<(), kestrel_raft::Error> {
        self.replica.propose(O::command(step)).await.map(drop)
    }

    async fn sealed(&self, first: Position, most: usize) -> Vec<Segment> {
        let replica = self.replica.clone();
        blocking(move || segments::sealed(&replica.view(), first).take(most).collect()).await
    }

    async fn upload(&self, segment: Segment) -> anyhow::Result<()> {
        store_segment(&self.archive, &self.replica, segment).await
    }

    /// A folder that is not shared would leave each segment on whichever machines had led. Finding
    /// the segment proves nothing for that reason, so a majority must find a mark that only this
    /// replica writes. The reply has only a size, so that differs for each drop. It stays the same
    /// for retries, or one would at last match an old mark.
    async fn check_shared(&self, kept_from: Position) -> anyhow::Result<()> {
        let (net, size) = (&self.node.net, 1 + kept_from.0 as usize % LARGEST_MARK);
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

    async fn progress(&self) -> Option<Progress> {
        let replica = self.replica.clone();
        blocking(move || replica.read(|machine, _| O::progress(machine))).await
    }
}
