//! The leader's work in the background: sealing, archiving and dropping segments.
//!
//! It only proposes commands, each of which names its segment and does nothing a second time. So a
//! new leader goes on from the group's state, and nothing else waits for any of it.

use std::{future::ready, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Position, Role, call, ledger::GetHead};
use kestrel_raft::Replica;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, time::sleep};

use crate::{
    Command, Log, Request,
    reader::{self, Reader},
    segments::{self, Segment, Segments},
};

const ROUND: Duration = Duration::from_millis(500);
const MIGRATION_PAUSE: Duration = Duration::from_millis(50);
const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A segment that fills slowly is sealed after this share of the window, or this long if that is less.
const OPEN_SHARE: u32 = 4;
const LONGEST_OPEN: Duration = Duration::from_secs(600);
const SEGMENTS_AT_ONCE: usize = 3;
const SEGMENTS_PER_ROUND: usize = 32;
/// A follower's checkpoint can be about 25 blocks behind the head, and a restart replays from there.
const KEPT_BLOCKS: u64 = 30;

/// Asks a replica for the size of an object in its own archive, if it finds one.
#[derive(Clone, Serialize, Deserialize)]
struct FindArchived(String);
call!(FindArchived => Option<u64>, "/log/FindArchived", &[Role::Log]);

/// While this replica leads, has the group move the chunks of release 0.1.0 into segments.
pub(crate) async fn migrate(replica: &Replica<Log>) {
    while state(replica).await.is_none_or(|segments| segments.has_chunks()) {
        if replica.status().borrow().leading {
            replica.propose(Command::V2(Request::Migrate)).await.ok();
        }
        sleep(MIGRATION_PAUSE).await;
    }
}

async fn state(replica: &Replica<Log>) -> Option<Segments> {
    let replica = replica.clone();
    blocking(move || replica.read(|log, _| log.segments)).await
}

pub(crate) struct Retention {
    pub node: Node,
    pub replica: Replica<Log>,
    pub reader: Arc<Reader>,
    pub archive: Archive,
    pub window: Duration,
}

impl Retention {
    pub async fn run(&self) {
        // An alert sees a counter rise only from a value that it has seen before.
        metrics::counter!("kestrel_log_archive_read_failures_total").increment(0);
        // Calls from replicas come on the group's thread, where no connection to the archive may live.
        let (archive, runtime) = (self.archive.clone(), Handle::current());
        self.node.net.handle(move |_, FindArchived(name)| {
            let archive = archive.clone();
            let size = runtime.spawn(async move { archive.size(&name).await.ok() });
            async { Ok(size.await.ok().flatten()) }
        });
        tokio::join!(self.work(), self.report());
    }

    async fn work(&self) {
        let mut last_problem = None;
        loop {
            sleep(ROUND).await;
            let is_leading = self.replica.status().borrow().leading;
            let round = match state(&self.replica).await.filter(|_| is_leading) {
                Some(segments) => self.round(segments).await,
                None => Ok(()),
            };
            // A lost election is no fault of the archive's.
            let problem = round.err().filter(|error| !error.is::<kestrel_raft::Error>());
            let problem = problem.map(|error| format!("the log's disks keep growing: {error:#}"));
            if let Some(problem) = problem.as_ref().filter(|_| last_problem.is_none()) {
                tracing::warn!("{problem}");
            }
            metrics::gauge!("kestrel_log_archive_failing").set(u8::from(problem.is_some()));
            self.node.health.set("archiveProblem", &problem);
            last_problem = problem;
        }
    }

    async fn report(&self) {
        loop {
            let Segments { archived_end, kept_from, .. } =
                state(&self.replica).await.unwrap_or_default();
            let oldest = self.sealed(archived_end, 1).await.pop();
            let waited_ms = oldest.map_or(0, |it| self.replica.now_ms().saturating_sub(it.last_ms));
            metrics::gauge!("kestrel_log_archive_lag_seconds").set(waited_ms as f64 / 1e3);
            metrics::gauge!("kestrel_log_archived_records").set(archived_end.0 as f64);
            metrics::gauge!("kestrel_log_dropped_records").set(kept_from.0 as f64);
            sleep(ROUND).await;
        }
    }

    async fn round(
        &self,
        Segments { open, archived_end, kept_from, .. }: Segments,
    ) -> anyhow::Result<()> {
        let age = |time_ms| Duration::from_millis(self.replica.now_ms().saturating_sub(time_ms));
        let waiting = self.sealed(archived_end, SEGMENTS_PER_ROUND).await;
        let is_old =
            open.bytes > 0 && age(open.first_ms) >= LONGEST_OPEN.min(self.window / OPEN_SHARE);
        if is_old {
            self.propose(Request::Seal(open.first)).await?;
        }
        self.for_each(waiting, async |segment| self.upload(segment).await, Request::Archived)
            .await?;

        let mut due = self.sealed(kept_from, SEGMENTS_PER_ROUND).await;
        due.retain(|segment| segment.end <= archived_end && age(segment.last_ms) >= self.window);
        if !due.is_empty() {
            let needed_from_ms = self.needed_from_ms().await?;
            due.retain(|segment| segment.last_ms < needed_from_ms);
        }
        self.for_each(due, async |segment| self.confirm(segment).await, Request::Drop).await
    }

    /// Proposes `done` for each segment in turn, once `work` has succeeded for it.
    async fn for_each<Work: Future<Output = anyhow::Result<()>>>(
        &self,
        segments: Vec<Segment>,
        work: impl Fn(Segment) -> Work,
        done: fn(Position) -> Request,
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

    async fn propose(&self, request: Request) -> Result<(), kestrel_raft::Error> {
        self.replica.propose(Command::V2(request)).await.map(drop)
    }

    async fn sealed(&self, first: Position, most: usize) -> Vec<Segment> {
        let replica = self.replica.clone();
        blocking(move || segments::sealed(&replica.view(), first).take(most).collect()).await
    }

    async fn upload(&self, segment: Segment) -> anyhow::Result<()> {
        let replica = self.replica.clone();
        let file = blocking(move || {
            let file = Bytes::from(segment.file(&replica.view()));
            segment.check(&file).map(|_| file)
        });
        let file = file.await.with_context(|| format!("this disk lacks {}", segment.name()))?;
        Ok(self.archive.store(&segment.name(), file).await?)
    }

    /// The upload may be a whole window old, so the last chance to mend it is taken. A majority must
    /// see it too, or a folder that is not shared would leave one copy, on the leader's machine.
    async fn confirm(&self, segment: Segment) -> anyhow::Result<()> {
        match reader::read(&self.archive, segment).await {
            Err(error @ (Error::Missing(_) | Error::Damaged(_))) => {
                tracing::warn!(%error, "archiving a segment again");
                self.upload(segment).await?;
            }
            read => drop(read?),
        }
        let (net, find) = (&self.node.net, FindArchived(segment.name()));
        let topology = net.topology();
        let others = topology.of_role(Role::Log).filter(|other| other.name != self.node.name);
        let others: Vec<_> = others.map(|other| net.peer(&other.name)).collect();
        let asks =
            FuturesUnordered::from_iter(others.iter().map(|other| other.call(&find, CALL_LIMIT)));
        let (replicas, size) = (1 + others.len(), Ok(Some(segment.bytes)));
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

    /// The time before which no follower that is running, or has just stopped, will ask for a record.
    async fn needed_from_ms(&self) -> anyhow::Result<u64> {
        let head = self.node.net.group(Role::Ledger).call(&GetHead, CALL_LIMIT).await;
        let head = head.context("Harrowgate does not say where its head is")?;
        // Followers read the whole old log until they have a checkpoint of version 2.
        let has_upgraded =
            head.first_v2_block.is_some_and(|first| head.number >= first + KEPT_BLOCKS);
        if !has_upgraded || head.generation != self.replica.identity().generation {
            return Ok(0);
        }
        let head_ms =
            self.reader.record_before(head.end).await?.map_or(0, |last| last.timestamp_ms);
        Ok(head_ms.saturating_sub(KEPT_BLOCKS * self.node.genesis.params.block_interval_ms))
    }
}
