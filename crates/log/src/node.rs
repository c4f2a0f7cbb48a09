//! A log replica: the machine on Raft, its calls, and the clock that brings its cuts.

use std::{future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use kestrel_net::{CallError, Caller, Encoded, Net};
use kestrel_node::{Health, Node};
use kestrel_protocol::{
    Position,
    activation::Activate,
    encoding::Extensible,
    log::{
        CheckLog, FollowLog, FollowSignedLog, GetLogEnd, GetLogReach, GetLogStart, LogChecked,
        LogFork, LogReach, SearchLog,
    },
};
use kestrel_raft::Replica;
use kestrel_retention::{Retention, open_archive};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Command, Config, Log, Request,
    ancestry::Ancestry,
    feed::Feed,
    reader::{Reader, ViewTables},
    resting::Rest,
    retention::{LogOwner, archive_tail, hold_epoch, migrate},
    search::search,
    tail::Tail,
    writes,
};

/// How long the leader waits for a tick to commit before it sends another.
const TICK_TIMEOUT: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// Runs a log replica until it has to stop.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let config = Config::new(node.genesis.params.clone());
    let tail = config.tail.clone();
    let archive = open_archive(&node)?;
    let replica = Replica::<Log>::start(&node, config).await?;

    let log = replica.clone();
    let tables: ViewTables = Arc::new(move || Box::new(log.view()));
    let reader = Arc::new(Reader::new(tables, archive.clone().map(|(archive, _)| archive)));
    let generation = replica.identity().generation;
    let feed = Arc::new(Feed::new(tail.clone(), reader.clone(), replica.status(), generation));
    serve_calls(&node.net, &replica, &tail, &reader);
    serve_followers(&node.net, &replica, &feed);
    let rest = node.rests_when_idle.then(|| Rest::new(&node.net, &replica, tail.progress()));
    let (net, health) = (node.net.clone(), node.health.clone());
    let retain = async {
        if let Some((archive, window)) = archive.filter(|_| !node.is_drill()) {
            let epoch = hold_epoch(node.clone(), &replica);
            let owner = LogOwner { node: node.clone(), replica: replica.clone(), reader };
            let tail = archive_tail(node.clone(), &replica, archive.clone());
            let retention = Retention { owner, node, replica: replica.clone(), archive, window };
            tokio::join!(retention.run(), tail, epoch);
        }
    };
    // In this task, each entry would wake the main thread on its way to the followers' tasks.
    let pacing = AbortOnDropHandle::new(tokio::spawn(feed.clone().pace()));
    let work = async {
        tokio::join!(
            pacing,
            tick(&replica, &tail, rest),
            report(&replica, &health, &feed, &tail),
            migrate(&replica),
            crate::recovery::keep_reporting(&net, &replica),
            retain
        )
    };
    tokio::select! {
        fatal = replica.failed() => Err(fatal.into()),
        _ = work => Ok(()),
    }
}

fn serve_calls(net: &Net, replica: &Replica<Log>, tail: &Arc<Tail>, reader: &Arc<Reader>) {
    writes::serve(net, replica, tail);
    crate::jobs::serve(net, replica);
    let held = (replica.clone(), tail.clone(), reader.clone());
    net.handle(move |_, call: SearchLog| {
        let (log, tail, reader) = held.clone();
        async move {
            log.barrier().await?;
            search(&tail, &reader, call).await
        }
    });
    let (log, tail) = (replica.clone(), tail.clone());
    net.handle(move |_, GetLogEnd| {
        let (log, tail) = (log.clone(), tail.clone());
        async move { Ok(log.barrier().await.map(|()| tail.end())?) }
    });
    let log = replica.clone();
    net.handle(move |_, GetLogStart| {
        let log = log.clone();
        async move {
            // A replica that has yet to catch up would say that nothing has been dropped.
            log.barrier().await?;
            Ok(log.read(|log, _| log.segments.unwrap_or_default().progress.kept_from))
        }
    });
    let log = replica.clone();
    net.handle(move |_, call: Activate| {
        let (log, command) = (log.clone(), Command::V2(Request::Activate(Extensible::from(call))));
        async move { Ok(log.submit(command).await.map(drop)?) }
    });
    let (log, records) = (replica.clone(), reader.clone());
    net.handle(move |_, GetLogReach| reach(log.clone(), records.clone()));
    let (log, reader) = (replica.clone(), reader.clone());
    net.handle(move |_, CheckLog { before }| check(log.clone(), reader.clone(), before));
}

async fn reach(log: Replica<Log>, reader: Arc<Reader>) -> Result<LogReach, CallError> {
    log.barrier().await?;
    let last = reader.record_before(log.read(|log, _| log.end())).await?;
    let last_ms = last.map_or(0, |record| record.timestamp_ms);
    let (forced_s, forced_before_s) = (log.forced_s(), log.forced_before_s());
    Ok(LogReach {
        last_ms,
        generation: log.identity().generation,
        forced_s,
        forced_before_s,
        now_ms: Some(log.now_ms()),
    })
}

async fn check(
    log: Replica<Log>,
    reader: Arc<Reader>,
    before: Position,
) -> Result<LogChecked, CallError> {
    log.barrier().await?;
    let (end, generation) = (log.read(|log, _| log.end()), log.identity().generation);
    let record = reader.record_before(before).await?.map(|record| record.digest());
    let (forced_s, forced_end) = (log.forced_s(), log.read(|_, it| Ancestry::read(it).forced_end));
    let fork = forced_end.filter(|it| it.0 == forced_s).zip(log.forced_before_s());
    let fork = fork.map(|((_, end), before_s)| LogFork { forced_s, before_s, end });
    Ok(LogChecked { end, generation, forced_s, record, fork })
}

fn serve_followers(net: &Net, replica: &Replica<Log>, feed: &Arc<Feed>) {
    let plain = feed.clone();
    net.handle_encoded_stream(move |caller, FollowLog { from }| {
        let batches = follow(&plain, caller, from);
        ready(batches.map(|batches| batches.map(|bytes| Ok(Encoded::from_bytes(bytes)))))
    });
    let (signer, log, feed) = (net.clone(), replica.clone(), feed.clone());
    net.handle_stream(move |caller, FollowSignedLog { from }| {
        let (signer, log) = (signer.clone(), log.clone());
        let sign = move |bytes| Ok(signer.sign_batch(bytes, log.now_ms()));
        ready(follow(&feed, caller, from).map(|batches| batches.map(sign)))
    });
}

fn follow(
    feed: &Arc<Feed>,
    caller: Caller,
    from: Position,
) -> Result<impl Stream<Item = Bytes> + use<>, CallError> {
    if let Some(reason) = feed.status().reason_not_to_feed(caller.last_resort) {
        return Err(CallError::Unavailable(reason.into()));
    }
    // A replica that loses touch goes on sending what it has, but no heartbeat.
    let (batches, feed) = (feed.clone().follow(caller.role, from), feed.clone());
    Ok(batches.take_while(move |_| ready(caller.last_resort || feed.status().drawback().is_none())))
}

/// While this replica leads, sends a tick at each grid point, unless it rests.
async fn tick(replica: &Replica<Log>, tail: &Tail, mut rest: Option<Rest>) {
    let (mut status, progress) = (replica.status(), tail.progress());
    while status.wait_for(|status| status.leading).await.is_ok() {
        let due_ms = progress.borrow().next_cut_ms;
        let wait = Duration::from_millis(due_ms.saturating_sub(replica.now_ms()));
        if !wait.is_zero() {
            sleep(wait.min(TICK_TIMEOUT)).await;
        } else if let Ok(Err(error)) = timeout(TICK_TIMEOUT, replica.propose(Command::TICK)).await {
            tracing::debug!(%error, "a tick was not applied");
            sleep(Duration::from_millis(5)).await;
        } else if let Some(rest) = &mut rest {
            rest.pass().await;
        }
    }
    std::future::pending().await
}

async fn report(replica: &Replica<Log>, health: &Health, feed: &Feed, tail: &Tail) {
    let progress = tail.progress();
    loop {
        let now = *progress.borrow();
        metrics::counter!("kestrel_log_records_total").absolute(now.end.0);
        metrics::gauge!("kestrel_log_backlog_records").set(now.backlog_records as f64);
        metrics::gauge!("kestrel_log_backlog_bytes").set(now.backlog_bytes as f64);
        let terms = replica.read(|log, _| log.terms());
        metrics::gauge!("kestrel_log_backlog_limit_records").set(terms.backlog_records as f64);
        metrics::gauge!("kestrel_log_backlog_limit_bytes").set(terms.backlog_bytes as f64);
        metrics::gauge!("kestrel_log_followers").set(feed.followers() as f64);
        health.set("activeVersion", replica.read(|log, _| log.activated()));
        kestrel_net::next_tick(REPORT_INTERVAL).await;
    }
}
