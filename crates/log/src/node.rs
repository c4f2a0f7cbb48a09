//! A log replica: the machine on Raft, its calls, and the clock that brings its cuts.

use std::{future::ready, sync::Arc, time::Duration};

use futures::StreamExt;
use kestrel_net::{CallError, Caller, Encoded, Net};
use kestrel_node::Node;
use kestrel_protocol::{
    TxHash,
    log::{AppendBy, AppendReply, Appended, FollowLog, Locate, Located, Publish},
};
use kestrel_raft::Replica;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{Command, Config, Log, feed::Feed, history, index, tail::Tail};

/// The most hashes in one [`Locate`].
const LOCATE_HASHES: usize = 65_536;
/// Searches of the index that run at once. Each has a thread, and holds old rows in memory.
static SEARCHES: Semaphore = Semaphore::const_new(4);
/// How long the leader waits for a tick to commit before it sends another.
const TICK_TIMEOUT: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// Runs a log replica until it has to stop.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let config = Config::new(node.genesis.params.clone());
    let tail = config.tail.clone();
    let replica = Replica::<Log>::start(&node, config).await?;

    let disk = replica.clone();
    let read_disk = move |from| history::one_batch(history::chunks(&disk.view(), from));
    let feed = Arc::new(Feed::new(tail.clone(), Arc::new(read_disk), replica.status()));
    serve_calls(&node.net, &replica, &tail);
    serve_followers(&node.net, &feed);
    tokio::select! {
        fatal = replica.failed() => Err(fatal.into()),
        _ = async { tokio::join!(feed.pace(), tick(&replica, &tail), report(&feed, &tail)) } => Ok(()),
    }
}

fn serve_calls(net: &Net, replica: &Replica<Log>, tail: &Arc<Tail>) {
    let log = replica.clone();
    net.handle(move |_, request| append(log.clone(), request));
    let (log, tail) = (replica.clone(), tail.clone());
    net.handle(move |_, Locate(hashes)| locate(log.clone(), tail.clone(), hashes));
    let log = replica.clone();
    net.handle(move |_, Publish(control_records)| {
        let log = log.clone();
        async move { Ok(log.propose(Command::Publish(control_records)).await.map(drop)?) }
    });
}

async fn append(replica: Replica<Log>, mut call: AppendBy) -> Result<AppendReply, CallError> {
    if !replica.status().borrow().leading {
        // This is turned away at once, unless the replica has only just been elected.
        replica.propose(Command::Tick).await?;
    }
    let known = find(&replica, call.append.txs.iter().map(|tx| tx.hash).collect()).await?;
    let mut positions = known.positions.iter();
    call.append.txs.retain(|_| positions.next() == Some(&None));
    let mut rest = replica.propose(Command::Screened(call, known.end)).await?.into_iter();
    let answer = |known: Option<_>| known.map(Appended::Known).or_else(|| rest.next());
    let answers = known.positions.into_iter().map(answer).collect();
    Ok(AppendReply { now_ms: replica.now_ms(), answers })
}

async fn locate(
    replica: Replica<Log>,
    tail: Arc<Tail>,
    hashes: Vec<TxHash>,
) -> Result<Located, CallError> {
    if hashes.len() > LOCATE_HASHES {
        return Err(CallError::Invalid(format!("more than {LOCATE_HASHES} hashes")));
    }
    replica.barrier().await?;
    let positions =
        if hashes.is_empty() { Vec::new() } else { find(&replica, hashes).await?.positions };
    Ok(Located { positions, end: tail.end() })
}

/// Finds at least every one of `hashes` that lies before the `end` that it returns.
async fn find(replica: &Replica<Log>, hashes: Vec<TxHash>) -> Result<Located, CallError> {
    let (replica, turn) = (replica.clone(), SEARCHES.acquire().await);
    let found = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        let end = replica.read(|log, _| log.end());
        Located { positions: index::screen(&hashes, &replica.view()), end }
    });
    found.await.map_err(|error| CallError::Unavailable(error.to_string()))
}

fn serve_followers(net: &Net, feed: &Arc<Feed>) {
    let feed = feed.clone();
    net.handle_encoded_stream(move |caller: Caller, FollowLog { from }| {
        let feed = feed.clone();
        let drawback = move |feed: &Feed| feed.drawback().filter(|_| !caller.last_resort);
        ready(if !feed.in_touch() {
            Err(CallError::Unavailable("this replica is not in touch with a leader".into()))
        } else if let Some(drawback) = drawback(&feed) {
            Err(CallError::Unavailable(drawback.into()))
        } else {
            let batches = feed.clone().follow(caller.role, from);
            let batches = batches.take_while(move |_| ready(drawback(&feed).is_none()));
            Ok(batches.map(|bytes| Ok(Encoded::from_postcard(bytes))))
        })
    });
}

/// While this replica leads, sends a tick at each grid point where a cut is owed.
async fn tick(replica: &Replica<Log>, tail: &Tail) {
    let (mut status, mut progress) = (replica.status(), tail.progress());
    while status.wait_for(|status| status.leading).await.is_ok()
        && let Ok(Some(due_ms)) =
            progress.wait_for(|now| now.next_cut_ms.is_some()).await.map(|now| now.next_cut_ms)
    {
        let wait = Duration::from_millis(due_ms.saturating_sub(replica.now_ms()));
        if !wait.is_zero() {
            sleep(wait.min(TICK_TIMEOUT)).await;
        } else if let Ok(Err(error)) = timeout(TICK_TIMEOUT, replica.propose(Command::Tick)).await {
            tracing::debug!(%error, "a tick was not applied");
            sleep(Duration::from_millis(5)).await;
        }
    }
    std::future::pending().await
}

async fn report(feed: &Feed, tail: &Tail) {
    let progress = tail.progress();
    loop {
        let now = *progress.borrow();
        metrics::counter!("kestrel_log_records_total").absolute(now.end.0);
        metrics::gauge!("kestrel_log_backlog_records").set(now.backlog_records as f64);
        metrics::gauge!("kestrel_log_backlog_bytes").set(now.backlog_bytes as f64);
        metrics::gauge!("kestrel_log_followers").set(feed.followers() as f64);
        sleep(REPORT_INTERVAL).await;
    }
}
