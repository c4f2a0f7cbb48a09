//! Fills a log group at a steady rate, and shows whether it slows as it grows.
//!
//! `cargo run --release -p kestrel-log --example load -- REPLICAS MILLIONS PER_SECOND TX_BYTES`
//!
//! The replicas share this process, each with its own sockets and folder under `TMPDIR`. It reads
//! what they cost from `/proc`.

use std::{fs, path::Path, time::Duration};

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
    log::{Append, Appended, GetLogEnd, SignedTx},
};
use nix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep_until};

/// As in the `kestrel` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH: u64 = 250;
const SIGNATURE_BYTES: usize = 65;
const KEY_BYTES: usize = 64;
const OPEN_BATCHES: usize = 400;
const LIMIT: Duration = Duration::from_secs(60);

fn main() -> anyhow::Result<()> {
    // The folder must outlive the replicas, which end with the runtime.
    let dir = tempfile::tempdir()?;
    tokio::runtime::Runtime::new()?.block_on(run(dir.path()))
}

async fn run(dir: &Path) -> anyhow::Result<()> {
    let numbers: Vec<u64> =
        std::env::args().skip(1).map(|a| a.parse()).collect::<Result<_, _>>()?;
    let [replicas, millions, per_s, tx_bytes] =
        numbers[..].try_into().context("give REPLICAS MILLIONS PER_SECOND TX_BYTES")?;
    let names: Vec<_> = (1..=replicas).map(|number| format!("log-{number}")).collect();
    let mut members: Vec<_> = names.iter().map(|name| (name.as_str(), Role::Log)).collect();
    members.push(("rpc-1", Role::Rpc));
    let cluster = TestCluster::new(dir, &empty_genesis().0, &members);
    for name in &names {
        tokio::spawn(kestrel_log::run(cluster.open(name, Secrets::default(), None).await));
    }
    kestrel_raft::admin::bootstrap_for_test(&cluster, &names[0]).await;
    let log = cluster.client("rpc-1", Role::Rpc).group(Role::Log);
    log.call(&GetLogEnd, LIMIT).await?;

    let (template, per_round) = (template(tx_bytes), millions * 100_000);
    for round in 0..10 {
        let (start, before) = (Instant::now(), Used::now()?);
        let sends = (0..per_round).step_by(BATCH as usize).map(|sent| {
            let due = start + Duration::from_secs_f64(sent as f64 / per_s as f64);
            send(&log, round * per_round + sent, &template, due)
        });
        let mut waits: Vec<_> =
            stream::iter(sends).buffer_unordered(OPEN_BATCHES).try_collect().await?;
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        let rate = per_round as f64 / start.elapsed().as_secs_f64();
        let total = (round + 1) * per_round;
        let after = Used::now()?;
        let each = |of: fn(&Used) -> u64| of(&after).saturating_sub(of(&before)) / per_round;
        println!(
            "{total:>10} records: {rate:>7.0}/s, accepted in p50 {p50:.1?}, p99 {p99:.1?}; each took \
             {} ns of CPU, {} of them on the leader's Raft thread, and {} bytes written by a replica",
            each(|used| used.cpu_ns),
            each(|used| used.raft_thread_ns),
            each(|used| used.written_bytes) / replicas,
        );
    }
    Ok(())
}

/// By the whole process, so far.
struct Used {
    cpu_ns: u64,
    /// On the busiest such thread.
    raft_thread_ns: u64,
    written_bytes: u64,
}

impl Used {
    fn now() -> anyhow::Result<Self> {
        let mut raft_thread_ns = 0;
        for thread in fs::read_dir("/proc/self/task")?.flatten().map(|it| it.path()) {
            if fs::read_to_string(thread.join("comm")).is_ok_and(|name| name == "group\n") {
                let times = fs::read_to_string(thread.join("schedstat"))?;
                raft_thread_ns =
                    times.split(' ').next().unwrap_or("").parse::<u64>()?.max(raft_thread_ns);
            }
        }
        let io = fs::read_to_string("/proc/self/io")?;
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: "));
        let cpu = Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?);
        let written_bytes = written.context("no count of bytes written")?.parse()?;
        Ok(Self { cpu_ns: cpu.as_nanos() as u64, raft_thread_ns, written_bytes })
    }
}

/// Like signatures, it does not compress.
fn template(tx_bytes: u64) -> PackedTxs {
    let tx = |number: u64| {
        let noise =
            (0..tx_bytes).map(|index| keccak256((number * tx_bytes + index).to_be_bytes())[0]);
        let (hash, sender, key, origin) = Default::default();
        SignedTx { hash, sender, key, raw: Bytes::from_iter(noise), origin }
    };
    PackedTxs::pack(&Vec::from_iter((0..BATCH).map(tx)))
}

/// Appends one batch when it is due, and returns the time from then to its answer.
async fn send(
    log: &Group,
    first: u64,
    template: &PackedTxs,
    due: Instant,
) -> anyhow::Result<Duration> {
    sleep_until(due).await;
    // Each batch has keys of its own, so no transaction is a repeat.
    let mut bytes = template.bytes.to_vec();
    for trailer in bytes.rchunks_exact_mut(SIGNATURE_BYTES + KEY_BYTES).take(BATCH as usize) {
        trailer[SIGNATURE_BYTES..][..8].copy_from_slice(&first.to_le_bytes());
    }
    let txs = PackedTxs { bytes: bytes.into(), ..template.clone() };
    let settled = Position(first - first % 200_000);
    let call = Append::new(txs, settled);
    let answer = log.call(&call, LIMIT).await?.answer;
    ensure!(matches!(answer, Some(Appended::At(..))), "the log is busy");
    Ok(due.elapsed())
}
