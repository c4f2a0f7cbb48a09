//! A chain comes back from an archive of very many objects. Its log is real, but has been cut again
//! into a segment for each row.
//!
//! `scripts/time_restore.sh` runs this at a year's size against an S3 server, through these variables:
//!
//! | Variable | Meaning |
//! | --- | --- |
//! | `KESTREL_SEGMENTS` | The log gets at least this many segments. |
//! | `KESTREL_ALLOCATIONS` | The ledger keeps the IDs of this many allocations, and of two commands for each. |
//! | `KESTREL_ARCHIVE` | The archive's URL, in place of a folder |
//! | `KESTREL_FILL_ENDPOINT` | An endpoint of that bucket that does not throttle, through which it is filled |
//! | `KESTREL_RESTORES` | How often the chain is restored from its manifests |
//! | `KESTREL_CALLS` | A URL that says what calls the bucket has had since it was last asked |

mod ageing;

use std::{fs, time::Instant};

use alloy_primitives::Address;
use futures::{StreamExt, stream};
use kestrel::wallet::DEV_KEYS;
use kestrel_archive::{Archive, Location, S3Access};
use kestrel_chain::testing::Wallet;
use kestrel_ledger::backup::History;
use kestrel_net::{files::read_genesis, unix_ms};
use kestrel_protocol::{Position, Role, log::CheckLog};
use kestrel_raft::MemoryTables;
use kestrel_retention::{Manifest, Segment, Survey, last_stored};
use serde_json::{Value, json};
use tokio::{
    process::Command,
    time::{Duration, sleep},
};

use super::{destroy, is_final, mending::until_status, objects, start_small, until_archived};
use crate::{
    forging::append,
    harness::{Devnet, pay, program},
};

/// That is enough for pages of pages.
const SEGMENTS: usize = 4_200;
const CALLS_AT_ONCE: usize = 64;
const EDITS_PER_BATCH: usize = 400;
const CALL_LIMIT: Duration = Duration::from_secs(60);

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

async fn new_calls() -> String {
    let Ok(url) = std::env::var("KESTREL_CALLS") else { return String::new() };
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(url).send().await.unwrap().text().await.unwrap()
}

/// As `eventually`, with time for work that grows with the archive.
async fn at_last<T>(what: &str, check: impl AsyncFn() -> Option<T>) -> T {
    for _ in 0..6_000 {
        match check().await {
            Some(value) => return value,
            None => sleep(Duration::from_millis(250)).await,
        }
    }
    panic!("never saw {what}")
}

/// Sends one batch until each of its commands has a result.
async fn edit(net: &Devnet, method: &str, commands: Vec<Value>) -> Vec<Value> {
    let call = |(id, params): (usize, Value)| json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": [params] });
    let batch = Vec::from_iter(commands.into_iter().enumerate().map(call));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let (url, token) = (net.node("ledger-1").url.as_ref(), &net.client.cluster.banks[0].token);
    let send = async || {
        let reply = http.post(url.unwrap()).bearer_auth(token).json(&batch).send().await.ok()?;
        reply.json::<Vec<Value>>().await.ok()?.iter().map(|it| it.get("result").cloned()).collect()
    };
    at_last(method, send).await
}

async fn end_allocations(net: &Devnet, count: usize) {
    let batch = async |numbers: Vec<usize>| {
        let terms = numbers.iter().map(|it| {
            json!({ "commandId": it.to_string(), "recipient": "bank-02", "amount": "0x1", "drawer": "any" })
        });
        let created = edit(net, "harrowgate_createAllocation", terms.collect()).await;
        let ids = created
            .iter()
            .map(|it| json!({ "commandId": it["id"].as_str().unwrap()[34..], "id": it["id"] }));
        edit(net, "harrowgate_revokeAllocation", ids.collect()).await;
    };
    stream::iter(0..count).chunks(EDITS_PER_BATCH).for_each_concurrent(4, batch).await;
}

/// Returns once a snapshot of the state spares followers those rows.
async fn append_rows(net: &Devnet, count: usize) {
    let (rpc, copy) = (net.acting_as("rpc-1"), [Wallet::new(7).pay(0, Address::ZERO, 1)]);
    stream::iter(0..count).for_each_concurrent(CALLS_AT_ONCE, |_| append(&rpc, &copy)).await;
    let params = read_genesis(&net.client.cluster.genesis).unwrap().params;
    let is_past = async || {
        let block = kestrel_follower::archived_state(&rpc, &params, u64::MAX).await?;
        (block.end().0 > count as u64).then_some(())
    };
    at_last("a snapshot of the state", is_past).await;
}

struct LongArchive {
    url: String,
    root: Archive,
    log: Archive,
    ledger: Archive,
}

impl LongArchive {
    fn open(net: &Devnet, url: String) -> Self {
        let genesis = read_genesis(&net.client.cluster.genesis).unwrap().hash;
        let variable = |name: &str| {
            std::env::var(name.replace("AWS_ENDPOINT_URL", "KESTREL_FILL_ENDPOINT")).ok()
        };
        let open = |prefix: String| {
            let location: Location = url.parse().unwrap();
            let archive = Archive::open_with(&location, &prefix, |_| S3Access::read(variable));
            archive.unwrap().with_limits(CALLS_AT_ONCE, CALL_LIMIT).insisting()
        };
        let [root, log, ledger] =
            ["", "/log", "/ledger"].map(|it| open(format!("{genesis:x}{it}")));
        Self { url, root, log, ledger }
    }

    /// Copies a stopped devnet's archive as release 0.3.0 would have left it, with no manifests.
    /// Returns the number of the log's segments.
    async fn fill_from(&self, net: &Devnet) -> usize {
        let folder = net.home().join(".kestrel/archive");
        let copy = async |path: std::path::PathBuf| {
            let key = path.strip_prefix(&folder).unwrap().to_str().unwrap();
            let (_genesis, name) = key.split_once('/').unwrap();
            if !name.starts_with("log/0") && !name.contains("/manifest/") {
                self.root.store(name, fs::read(&path).unwrap().into()).await.unwrap();
            }
        };
        stream::iter(objects(net, "")).for_each_concurrent(8, copy).await;

        let short = Self::open(net, format!("file://{}", folder.display())).log;
        let histories = Survey::take(&short).await.unwrap().histories;
        let log = histories.iter().max_by_key(|it| it.end()).unwrap();
        let rows = log.rows(&short, Position(0)..log.sealed.last().unwrap().end).await.unwrap();
        let (count, mut open) = (rows.len(), Segment::default());
        let segments = rows.into_iter().map(|(end, row)| {
            let mut tables = MemoryTables::default();
            open.add(end, row, 0, &mut tables);
            let object = (open.name(), open.object(&tables));
            open = open.seal(&mut tables);
            object
        });
        let store = async |(name, object): (String, Vec<u8>)| {
            self.log.store(&name, object.into()).await.unwrap();
        };
        stream::iter(segments).for_each_concurrent(CALLS_AT_ONCE, store).await;
        count
    }

    /// Waits until the manifests cover every segment, and both groups are archived up to now.
    async fn until_converted(&self) {
        let now_ms = unix_ms();
        let is_done = async || {
            for group in [&self.log, &self.ledger] {
                Manifest::is_converted(group).await.ok()?.then_some(())?;
            }
            let logs = Survey::take(&self.log).await.ok()?.histories;
            logs.iter().all(|it| it.sealed.len() < 300).then_some(())?;
            last_stored(&self.log).await.ok()?.values().find(|(_, ms)| *ms > now_ms)?;
            let ledgers = History::all(&self.ledger).await.ok()?;
            ledgers
                .iter()
                .any(|it| it.life.last_ms > now_ms && !it.snapshots.is_empty())
                .then_some(())
        };
        at_last("the archive converted", is_done).await;
    }

    /// Restores the chain, and says how long it took to serve again.
    async fn restore(&self, net: &mut Devnet, from: &str) {
        new_calls().await;
        let began = Instant::now();
        let report = async |what: &str| {
            println!("from {from}: {what} after {:.1?} {}", began.elapsed(), new_calls().await);
        };
        for name in ["log-1", "ledger-1"] {
            let config = net.node(name).config.to_str().unwrap();
            // Listing a year may take longer than the harness lets a command run.
            let args = ["restore", "--from-archive", super::LONG_AGO, "--config", config];
            assert!(Command::new(program()).args(args).status().await.unwrap().success());
            report(&format!("{name} is restored")).await;
        }
        net.resume(&["--archive", &self.url]).await;
        net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
        pay(&net.client, DEV_KEYS[1], Address::repeat_byte(2)).await;
        report("a payment is final").await;
        let (log, first) =
            (net.acting_as("rpc-1").group(Role::Log), CheckLog { before: Position(1) });
        at_last("the first record", async || log.call(&first, CALL_LIMIT).await.ok()?.record).await;
        report("the first record is served").await;
    }

    fn name_in_configs(&self, net: &Devnet) {
        for path in ["log-1", "ledger-1"].map(|name| &net.node(name).config) {
            let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
            config["archive"]["url"] = self.url.clone().into();
            fs::write(path, config.to_string()).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_archive_is_converted_and_its_chain_comes_back_from_the_manifests() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    tokio::join!(
        append_rows(&net, setting("KESTREL_SEGMENTS", SEGMENTS)),
        end_allocations(&net, setting("KESTREL_ALLOCATIONS", EDITS_PER_BATCH))
    );
    until_archived(&net).await;
    destroy(&mut net).await;

    let folder = net.home().join("long");
    fs::create_dir(&folder).unwrap();
    let url = std::env::var("KESTREL_ARCHIVE").unwrap_or(format!("file://{}", folder.display()));
    let archive = LongArchive::open(&net, url);
    let segments = archive.fill_from(&net).await;
    assert!(segments >= setting("KESTREL_SEGMENTS", SEGMENTS), "only {segments} segments");
    println!("the log has {segments} segments");
    archive.name_in_configs(&net);

    archive.restore(&mut net, "a listing").await;
    let began = Instant::now();
    archive.until_converted().await;
    println!("the conversion took {:.1?} more", began.elapsed());
    for _ in 0..setting("KESTREL_RESTORES", 1) {
        archive.until_converted().await;
        destroy(&mut net).await;
        archive.restore(&mut net, "the manifests").await;
    }
    assert!(is_final(&net, paid).await);
    until_status(&net, 0, "").await;
}
