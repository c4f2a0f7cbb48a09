//! The log's part in retention: what followers still need, and moving the chunks of release 0.1.0.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Role, ledger::GetHead};
use kestrel_raft::Replica;
use kestrel_retention::{Owner, Progress, Step, Tail};
use tokio::time::sleep;

use crate::{Command, Log, Request, reader::Reader, segments::Segments};

const MIGRATION_PAUSE: Duration = Duration::from_millis(50);
const TAIL_INTERVAL: Duration = Duration::from_secs(2);
const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A follower's checkpoint can be about 25 blocks behind the head, and a restart replays from there.
const KEPT_BLOCKS: u64 = 30;

/// While this replica leads, has the group move the chunks of release 0.1.0 into segments.
pub(crate) async fn migrate(replica: &Replica<Log>) {
    while state(replica).await.is_none_or(|segments| segments.has_chunks()) {
        if replica.status().borrow().leading {
            replica.propose(Command::V2(Request::Migrate)).await.ok();
        }
        sleep(MIGRATION_PAUSE).await;
    }
}

/// While this replica leads, keeps the archive within seconds of the log's end.
pub(crate) async fn archive_tail(node: Node, replica: &Replica<Log>, archive: Archive) {
    let mut tail = Tail::new(archive, &node.name);
    let is_failing = metrics::gauge!("kestrel_log_archive_tail_failing");
    loop {
        sleep(TAIL_INTERVAL).await;
        let mut problem = None;
        if replica.status().borrow().leading
            && let Some(Segments { progress, .. }) = state(replica).await
        {
            let history = (replica.identity(), replica.forced_s());
            problem = tail.store(history, progress, replica.view()).await.err();
        }
        let problem =
            problem.map(|error| format!("the log's newest records are not archived: {error}"));
        is_failing.set(u8::from(problem.is_some()));
        node.health.set("archiveTailProblem", problem);
    }
}

async fn state(replica: &Replica<Log>) -> Option<Segments> {
    let replica = replica.clone();
    blocking(move || replica.read(|log, _| log.segments)).await
}

pub(crate) struct LogOwner {
    pub node: Node,
    pub replica: Replica<Log>,
    pub reader: Arc<Reader>,
}

impl Owner for LogOwner {
    type Machine = Log;

    fn progress(log: &Log) -> Option<Progress> {
        log.segments.map(|segments| segments.progress)
    }

    fn command(step: Step) -> Command {
        Command::V2(Request::Retain(step))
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
