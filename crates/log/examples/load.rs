//! Fills a log group at a steady rate, and shows whether it slows as it grows.
//!
//! `cargo run --release -p kestrel-log --example load -- REPLICAS MILLIONS PER_SECOND TX_BYTES`
//!
//! The replicas share this process, each with its own sockets and folder under `TMPDIR`.

use std::time::Duration;

use alloy_primitives::{Bytes, keccak256};
use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_net::Group;
use kestrel_node::{
    Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Position, Role,
    batch::PackedTxs,
    log::{Append, AppendBy, Appended, GetLogEnd, SignedTx},
};
use tokio::time::{Instant, sleep_until};

/// As in the `kestrel` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH: u64 = 250;
const OPEN_BATCHES: usize = 400;
const LIMIT: Duration = Duration::from_secs(60);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let numbers: Vec<u64> =
        std::env::args().skip(1).map(|a| a.parse()).collect::<Result<_, _>>()?;
    let [replicas, millions, per_s, tx_bytes] =
        numbers[..].try_into().context("give REPLICAS MILLIONS PER_SECOND TX_BYTES")?;
    let dir = tempfile::tempdir()?;
    let names: Vec<_> = (1..=replicas).map(|number| format!("log-{number}")).collect();
    let mut members: Vec<_> = names.iter().map(|name| (name.as_str(), Role::Log)).collect();
    members.push(("rpc-1", Role::Rpc));
    let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &members);
    for name in &names {
        tokio::spawn(kestrel_log::run(cluster.open(name, Secrets::default(), None).await));
    }
    kestrel_raft::admin::bootstrap_for_test(&cluster, &names[0]).await;
    let log = cluster.client("rpc-1", Role::Rpc).group(Role::Log);
    log.call(&GetLogEnd, LIMIT).await?;

    // Like signatures, it does not compress.
    let noise = (0..BATCH * tx_bytes).map(|index| keccak256(index.to_be_bytes())[0]);
    let (raw, per_round) = (Bytes::from_iter(noise), millions * 100_000);
    for round in 0..10 {
        let start = Instant::now();
        let sends = (0..per_round).step_by(BATCH as usize).map(|sent| {
            let due = start + Duration::from_secs_f64(sent as f64 / per_s as f64);
            send(&log, round * per_round + sent, &raw, due)
        });
        let mut waits: Vec<_> =
            stream::iter(sends).buffer_unordered(OPEN_BATCHES).try_collect().await?;
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        let rate = per_round as f64 / start.elapsed().as_secs_f64();
        let total = (round + 1) * per_round;
        println!("{total:>10} records: {rate:>7.0}/s, accepted in p50 {p50:.1?}, p99 {p99:.1?}");
    }
    Ok(())
}

/// Appends one batch when it is due, and returns the time from then to its answer.
async fn send(log: &Group, first: u64, raw: &Bytes, due: Instant) -> anyhow::Result<Duration> {
    sleep_until(due).await;
    let size = raw.len() / BATCH as usize;
    let txs = (0..BATCH as usize).map(|index| SignedTx {
        hash: Default::default(),
        sender: Default::default(),
        key: Default::default(),
        raw: raw.slice(index * size..(index + 1) * size),
        origin: Default::default(),
    });
    let settled = Position(first - first % 200_000);
    let call = AppendBy {
        append: Append::new(PackedTxs::pack(&Vec::from_iter(txs)), settled),
        by_ms: u64::MAX,
    };
    let answer = log.call(&call, LIMIT).await?.answer;
    ensure!(matches!(answer, Some(Appended::At(..))), "the log is busy");
    Ok(due.elapsed())
}
