//! The log's part in retention: what followers still need, and moving the chunks of release 0.1.0.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Position, Role, ledger::GetHead};
use kestrel_raft::{Identity, Replica};
use kestrel_retention::{
    ASK_LIMIT, Keeper, Life, Lineage, Listener, Owner, PIECE_INTERVAL, Progress, Step, Tail, Watch,
    copy_pieces,
    epochs::{self, Declare, Own, Timeline},
    holding, last_witness, list_pieces, log_extents, store_segment, while_leading,
};
use tokio::time::{Instant, sleep};

use crate::{Command, Log, Request, ancestry::Ancestry, reader::Reader, segments::Segments};

const MIGRATION_PAUSE: Duration = Duration::from_millis(50);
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

pub(crate) async fn hold_epoch(node: Node, replica: &Replica<Log>) {
    let own = || {
        let lineage = Lineage::of(replica);
        let timeline =
            |forced_s| Timeline { role: Role::Log, lineage: Lineage { forced_s, ..lineage } };
        let Ancestry { declarations, forced, .. } =
            replica.read(|_, tables| Ancestry::read(tables));
        let from_ms = forced.filter(|(unix_s, _)| *unix_s == lineage.forced_s).map(|(_, ms)| ms);
        let fork = replica.forced_before_s().map(timeline).zip(from_ms);
        Own { fork, declarations: Some(declarations), ..Own::new(timeline(lineage.forced_s)) }
    };
    let log = replica.clone();
    node.net.handle(move |_, call: Declare| {
        let (log, command) = (log.clone(), Command::V2(Request::Declare(call.into())));
        async move { Ok(log.submit(command).await.map(drop)?) }
    });
    epochs::hold_epoch((&node, replica), own, log_extents).await;
}

/// While this replica leads, keeps the archive within seconds of the log's end.
pub(crate) async fn archive_tail(node: Node, replica: &Replica<Log>, archive: Archive) {
    // Mending a piece or a head must not wait for the second store.
    let first = archive.first();
    let (mut tail, watch) = (Tail::new(first.clone()), Watch::default());
    let witness = Listener::<Life>::default();
    let store = async {
        let mut is_retry = false;
        loop {
            sleep(PIECE_INTERVAL).await;
            let (began, is_leading) = (Instant::now(), replica.status().borrow().leading);
            let applied = replica.applied().borrow().index;
            let Some(Segments { progress, .. }) = state(replica).await.filter(|_| is_leading)
            else {
                continue;
            };
            if is_retry && let Err(error) = archive.probe().await {
                watch.upload_problem(Some(error.to_string()));
                continue;
            }
            let of = (Lineage::of(replica), witness.last_word().into(), applied);
            let mut stored = tail.store(of, progress, replica.view()).await;
            if let Ok(is_current) = stored {
                // With sealed segments on their way, the archive is as old as their first record.
                let view = replica.view();
                let waiting = blocking(move || holding(&view, progress.archived_end)).await;
                let waiting = waiting.filter(|_| !is_current);
                let age_ms = waiting.map_or(0, |it| replica.now_ms().saturating_sub(it.first_ms));
                watch.current_at(began.checked_sub(Duration::from_millis(age_ms)).unwrap_or(began));
                stored = tail.check().await.map(|()| is_current);
            }
            is_retry = stored.is_err();
            watch.upload_problem(stored.err().map(|error| error.to_string()));
        }
    };
    let manifest = Keeper::<LogOwner> { replica, archive: &archive, watch: &watch };
    let writer = Keeper::<LogOwner> { archive: &first, ..manifest };
    let list = || async {
        let open = state(replica).await.map(|it| it.progress.open);
        list_pieces(&first, Lineage::of(replica), open.unwrap_or_default()).await
    };
    tokio::join!(
        store,
        while_leading(replica, || copy_pieces(&archive, &watch, list)),
        while_leading(replica, || stand_in(replica, &archive, &watch, &witness)),
        writer.write(&witness),
        manifest.load(|entries| Command::V2(Request::Expand(entries))),
        watch.run(&node, replica),
        witness_ledger(&node, replica, &first, &witness)
    );
}

/// While the first store is behind, gives the second the sealed segments that wait for it, and the
/// pieces after them. A restore finds those segments by the pieces, since no manifest names them.
async fn stand_in(
    replica: &Replica<Log>,
    archive: &Archive,
    watch: &Watch,
    witness: &Listener<Life>,
) {
    let Some(second) = archive.second() else { return };
    let sent = tokio::sync::Mutex::new((Tail::new(second.clone()), None));
    let store = |_| async {
        let (tail, stored) = &mut *sent.lock().await;
        let (lineage, applied) = (Lineage::of(replica), replica.applied().borrow().index);
        let Some(Segments { mut progress, .. }) = state(replica).await else { return Ok(()) };
        let own_end = stored.filter(|(of, _)| *of == lineage).map(|(_, end)| end);
        progress.archived_end = progress.archived_end.max(own_end.unwrap_or_default());
        while progress.archived_end < progress.open.first {
            let (view, first) = (replica.view(), progress.archived_end);
            let segment =
                blocking(move || holding(&view, first)).await.context("no such segment")?;
            store_segment(second, replica, segment).await?;
            (progress.archived_end, *stored) = (segment.end, Some((lineage, segment.end)));
        }
        tail.store((lineage, witness.last_word().into(), applied), progress, replica.view())
            .await?;
        Ok(())
    };
    watch.stand_in(store).await
}

/// Notes until when Harrowgate ran, so that a restore can tell if its newest entries are missing.
async fn witness_ledger(
    node: &Node,
    replica: &Replica<Log>,
    archive: &Archive,
    witness: &Listener<Life>,
) {
    let archived = || async {
        let end = state(replica).await.map_or(0, |it| it.progress.archived_end.0);
        let view = replica.view();
        let last = blocking(move || holding(&view, Position(end.checked_sub(1)?))).await;
        last_witness(archive, Lineage::of(replica), last.unwrap_or_default().first).await
    };
    let ask = || async {
        let head = node.net.group(Role::Ledger).call(&GetHead, ASK_LIMIT).await.ok()?;
        let identity = Identity { generation: head.generation, ..replica.identity() };
        let (lineage, last_ms) = (Lineage { identity, forced_s: head.forced_s }, head.time_ms);
        let known = witness.last_word().filter(|life| life.lineage == lineage);
        Some(Life { lineage, first_ms: known.map_or(last_ms, |life| life.first_ms), last_ms })
    };
    witness.run(replica, archived, ask).await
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
