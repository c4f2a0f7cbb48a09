//! A real chain is stopped, and its ledger is given the settled IDs of a long life.
//!
//! `scripts/time_age.sh` times such a chain on an S3 server, through these variables:
//!
//! | Variable | Meaning |
//! | --- | --- |
//! | `KESTREL_IDS` | The number of IDs |
//! | `KESTREL_HOT` | If it is 1, they all go to the replicas' stores, where a build with no runs keeps them. |
//! | `KESTREL_UNCACHED` | If it is 1, the runs are dropped from the kernel's cache 20 times a second. |

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
};

use alloy_primitives::{B256, U256};
use alloy_sol_types::SolCall;
use kestrel::wallet::address_of;
use kestrel_cold::{RunFile, RunFolder};
use kestrel_ledger::rules::{Ledger, ROOT};
use kestrel_protocol::{
    Leg, LegKind, Reason, gateway,
    ledger::{CheckLegs, GetSettledAt},
};
use kestrel_raft::{Bytes, Table, admin::add_rows, encode, runs};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    archiving::files_under,
    following::ONE_OF_EACH,
    harness::{coins, eventually, outcome},
    losing_every_disk::{LONG_AGO, bring_back, restore_and_start, restore_backup},
};

const DIGESTS: Table = Table("digests");
/// About as many as the leader freezes at once. A few more make it do so.
const IDS_PER_RUN: u64 = 1_240_000;
const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];

/// How many IDs go to the replicas' stores, and how many to each run.
struct Age {
    hot: u64,
    runs: Vec<u64>,
}

/// The withdrawal whose reference is `number` has settled, for each number up to that of the runs.
fn old_id(chain_id: u64, number: usize) -> B256 {
    let sender = address_of(DEV_KEYS[0]).unwrap();
    gateway::withdrawal_id(chain_id, sender, U256::from(number).into())
}

fn index_key(id: B256) -> Bytes {
    Bytes::copy_from_slice(&blake3::hash(id.as_slice()).as_bytes()[..20])
}

/// The index's rows for this many random IDs and one real one, in order.
fn rows(count: u64, real: B256) -> impl Iterator<Item = (Bytes, Bytes)> {
    let mut rng = StdRng::from_seed(real.0);
    let step = u64::MAX / count.max(1);
    let mut real = Some(index_key(real));
    let random = (0..count).map(move |index| {
        let start = (index * step + rng.random_range(0..step)).to_be_bytes();
        Bytes::from([&start[..], &rng.random::<[u8; 12]>()].concat())
    });
    let mut random = random.peekable();
    let keys = std::iter::from_fn(move || {
        let is_next = |real: &mut Bytes| random.peek().is_none_or(|next| *real < *next);
        real.take_if(is_next).or_else(|| random.next())
    });
    // A row of history, and the leg's two banks.
    keys.map(|key| {
        let row = 1 << 22 | u32::from_be_bytes([0, key[17], key[18], key[19]]);
        (key, encode(&(row, [0u8, 0, 1])))
    })
}

impl Age {
    /// The runs that a leader would have left, by merging each eight of a size.
    fn of_running(ids: u64) -> Self {
        let classes = (0..8).rev().map(|class| IDS_PER_RUN * 8u64.pow(class));
        let runs = classes.flat_map(|size| std::iter::repeat_n(size, (ids / size % 8) as usize));
        Self { hot: ids % IDS_PER_RUN, runs: runs.collect() }
    }

    /// The devnet must be stopped. Its leader stores a new snapshot when it starts again.
    async fn give_to(&self, net: &Devnet, archive: &LongArchive) {
        let (chain_id, folders) =
            (net.client.cluster.chain_id, LEDGERS.map(|name| net.node(name).data_dir.clone()));
        let first = RunFolder::in_data_dir(&folders[0]);
        let write = |number: usize, count: u64| {
            let mut writer = first.writer().unwrap();
            writer.add_table(DIGESTS.0, rows(count, old_id(chain_id, number)).map(Ok)).unwrap();
            writer.finish().unwrap()
        };
        let files: Vec<Arc<RunFile>> = std::thread::scope(|scope| {
            for folder in &folders {
                let rows = rows(self.hot, old_id(chain_id, 0));
                scope.spawn(move || add_rows::<Ledger>(folder, DIGESTS, rows).unwrap());
            }
            let runs = (1..).zip(&self.runs).map(|(at, ids)| scope.spawn(move || write(at, *ids)));
            Vec::from_iter(runs).into_iter().map(|it| it.join().unwrap()).collect()
        });
        let uploads = files.iter().map(|file| file.upload(&archive.ledger));
        futures::future::try_join_all(uploads).await.unwrap();
        let list = Vec::from_iter(files.iter().map(|file| file.run));
        for folder in folders.iter().filter(|_| !list.is_empty()) {
            let row = (Bytes::from_static(runs::KEY), encode(&list));
            add_rows::<Ledger>(folder, ROOT, [row].into_iter()).unwrap();
            fs::create_dir_all(folder.join("cold")).unwrap();
            for file in
                files_under(&folders[0].join("cold")).iter().filter(|_| *folder != folders[0])
            {
                fs::hard_link(file, folder.join("cold").join(file.file_name().unwrap())).unwrap();
            }
        }
        for (name, _) in archive.ledger.list("snapshots").await.unwrap() {
            archive.ledger.store(&format!("snapshots/{name}"), "young".into()).await.unwrap();
        }
    }
}

struct Aged {
    net: Devnet,
    archive: LongArchive,
    allocation: B256,
    old_ids: usize,
}

impl Aged {
    async fn start(age: Age, url: Option<String>) -> Self {
        let flags = Vec::from_iter(url.iter().flat_map(|url| ["--archive", url]));
        let mut net = Devnet::start(&[ONE_OF_EACH, &["--logs", "1"], &flags].concat()).await;
        let allocation = net.client.live_allocation(0, 1, coins(100)).await.unwrap();
        let folder = format!("file://{}", net.home().join(".kestrel/archive").display());
        let archive = LongArchive::open(&net, url.clone().unwrap_or(folder));
        archive.until_converted().await;
        net.stop().await;
        age.give_to(&net, &archive).await;
        net.resume(&[]).await;
        Self { net, archive, allocation, old_ids: age.runs.len() + 1 }
    }

    async fn withdraw(&self, reference: B256) -> B256 {
        let call = gateway::withdrawCall::new((reference, self.allocation, "bank-02".to_owned()));
        let (client, input) = (&self.net.client, call.abi_encode());
        let send =
            || client.send(DEV_KEYS[0], client.cluster.gateway, coins(1), input.clone().into());
        eventually("a send", async || send().await.ok()).await
    }

    /// A new ID settles, and the oldest run's is refused.
    async fn check_withdrawals(&self) {
        let new = self.withdraw(B256::from(rand::random::<[u8; 32]>())).await;
        assert_eq!(outcome(&self.net.client, new).await.status, "finalized");
        let old = self.withdraw(U256::from(self.old_ids.min(2) - 1).into()).await;
        assert_eq!(outcome(&self.net.client, old).await.reason.as_deref(), Some("already_settled"));
    }

    fn leg(&self, id: B256) -> Leg {
        let (allocation, recipient, sender) = (self.allocation, "bank-02".into(), Address::ZERO);
        Leg {
            kind: LegKind::Withdrawal,
            id,
            sender,
            allocation,
            recipient,
            amount: 1,
            details: None,
        }
    }

    async fn check_every_old_id_at(&self, replica: &str) {
        let peer = self.net.acting_as("rpc-1").peer(replica);
        for number in 0..self.old_ids {
            let call = CheckLegs(vec![self.leg(old_id(self.net.client.cluster.chain_id, number))]);
            let denial = eventually("an answer", async || peer.call(&call, CALL_LIMIT).await.ok());
            assert_eq!(denial.await.map(|it| it.reason), Some(Reason::AlreadySettled), "{number}");
        }
    }

    /// Asks each replica about a lost row, more often than it has threads, and gives each call up.
    async fn ask_in_vain_about(&self, number: usize) {
        const CALLS: usize = 1_000;
        let call = GetSettledAt(old_id(self.net.client.cluster.chain_id, number));
        let rpc = self.net.acting_as("rpc-1");
        for peer in LEDGERS.map(|name| rpc.peer(name)) {
            let calls = (0..CALLS).map(|_| peer.call(&call, Duration::from_secs(2)));
            assert!(futures::future::join_all(calls).await.iter().all(Result::is_err));
        }
    }

    async fn detail(&self, replica: &str, key: &str) -> Option<Value> {
        self.net.client.node_status(self.net.node(replica)).await?.details.remove(key)
    }

    async fn until_every_replica_has(&self, runs: usize) {
        for name in LEDGERS {
            let has_them = async || {
                let mut details = self.net.client.node_status(self.net.node(name)).await?.details;
                let count = details.remove("coldRuns").unwrap_or(0.into());
                (count == runs && !details.contains_key("coldRunsToFetch")).then_some(())
            };
            at_last("the runs", has_them).await;
        }
    }

    /// Waits for a snapshot whose size passes, and for the entries since.
    async fn until_snapshot(&self, is_wanted: impl Fn(u64) -> bool) {
        let has_one = async || {
            let (_, bytes) = self.archive.ledger.list("snapshots").await.ok()?.pop()?;
            bytes.filter(|bytes| *bytes > 100 && is_wanted(*bytes))
        };
        at_last("a new snapshot", has_one).await;
        self.archive.until_converted().await;
    }

    /// Returns the replica's name, and how long it took to be ready. The chain must have been restored
    /// since it was aged, or the replica would replay a Raft log that lacks those IDs.
    async fn wipe_a_follower(&mut self) -> (&'static str, Duration) {
        let leader = self.net.leader(Role::Ledger).await;
        let name = LEDGERS.into_iter().rfind(|name| *name != leader).unwrap();
        self.net.kill(name).await;
        fs::remove_dir_all(&self.net.node(name).data_dir).unwrap();
        let began = Instant::now();
        self.net.restart(name);
        self.net.until_ready(name).await;
        (name, began.elapsed())
    }

    /// The archive's object that has this withdrawal's row, and its bytes.
    fn object_with(&self, number: usize) -> (PathBuf, Vec<u8>) {
        let key = index_key(old_id(self.net.client.cluster.chain_id, number));
        let all = objects(&self.net, "/ledger/cold/").into_iter().filter(|it| !is_parity(it));
        let mut all = all.map(|path| (path.clone(), fs::read(path).unwrap()));
        all.find(|(_, bytes)| bytes.windows(key.len()).any(|it| *it == key)).unwrap()
    }
}

fn is_parity(object: &Path) -> bool {
    object.file_name().unwrap().to_str().unwrap().starts_with("parity")
}

fn remove_parity(net: &Devnet) {
    for object in objects(net, "/ledger/cold/").iter().filter(|it| is_parity(it)) {
        fs::remove_file(object).unwrap();
    }
}

/// Its leader has frozen the hot IDs.
async fn with_frozen_ids() -> Aged {
    let aged = Aged::start(Age { hot: IDS_PER_RUN + 50_000, runs: vec![5_000; 6] }, None).await;
    aged.until_every_replica_has(7).await;
    aged.until_snapshot(|bytes| bytes < 4 << 20).await;
    aged
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_are_merged_and_mended_and_a_wiped_replica_has_their_ids_without_the_archive() {
    let mut aged = Aged::start(Age { hot: 1_000, runs: vec![5_000; 9] }, None).await;
    aged.until_every_replica_has(2).await;
    aged.until_snapshot(|_| true).await;
    destroy(&mut aged.net).await;
    bring_back(&mut aged.net, &[]).await;
    aged.until_every_replica_has(2).await;
    let archived = objects(&aged.net, "/ledger/cold/");
    let is_large = |it: &&PathBuf| it.metadata().unwrap().len() > 1 << 20;
    // If the restore undid the merge, the ledger has merged again, and no longer uses the first result.
    let stored_at = |it: &&PathBuf| it.metadata().unwrap().modified().unwrap();
    let merged = archived.iter().filter(is_large).max_by_key(stored_at).unwrap();
    fs::remove_file(merged).unwrap();
    eventually("the object again", async || merged.exists().then_some(())).await;

    // With a file in their folder's place, no run can be read or stored.
    let folder = merged.ancestors().nth(2).unwrap();
    let replace = async || {
        fs::remove_dir_all(folder).ok();
        fs::write(folder, "").ok()
    };
    eventually("a file in the folder's place", replace).await;
    let (wiped, _) = aged.wipe_a_follower().await;
    aged.check_every_old_id_at(wiped).await;
    aged.check_withdrawals().await;
    aged.until_every_replica_has(2).await;
    until_status(&aged.net, 1, "cannot archive its old rows").await;
    fs::remove_file(folder).unwrap();
    until_status(&aged.net, 0, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_settles_no_old_id_and_waits_for_one_that_it_cannot_read() {
    let mut aged = with_frozen_ids().await;
    destroy(&mut aged.net).await;
    let (path, whole) = aged.object_with(0);
    fs::write(&path, vec![7; whole.len()]).unwrap();
    remove_parity(&aged.net);
    restore_and_start(&mut aged.net, &[]).await;
    let reopen = ["operator", "reopen", "--accept-lost-refusals", "--without-archive"];
    eventually("a failed fetch", async || aged.detail("ledger-1", "coldProblem").await).await;
    aged.net.run(&reopen[..3]).await.failed_naming(&["cold/", "stays closed"]);
    aged.net.run(&reopen).await.succeeded();
    let old = aged.withdraw(B256::ZERO).await;
    let waits = async || {
        let all = futures::future::join_all(LEDGERS.map(|it| aged.detail(it, "coldProblem"))).await;
        all.iter().flatten().any(|it| it.to_string().contains("waits for old rows")).then_some(())
    };
    tokio::select! {
        () = eventually("a replica wait", waits) => {}
        ended = outcome(&aged.net.client, old) => panic!("{}: {:?}", ended.status, ended.reason),
    }
    let metrics = reqwest::get(format!("{}/metrics", aged.net.node("ledger-1").ops)).await;
    assert!(metrics.unwrap().text().await.unwrap().contains("kestrel_raft_cold_failing 1"));
    aged.ask_in_vain_about(0).await;
    fs::write(path, whole).unwrap();
    assert_eq!(outcome(&aged.net.client, old).await.reason.as_deref(), Some("already_settled"));
    aged.check_withdrawals().await;
    aged.until_every_replica_has(7).await;
    aged.check_every_old_id_at("ledger-2").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_rebuilds_a_lost_and_a_decayed_object_of_old_ids() {
    let mut aged = Aged::start(Age { hot: 1_000, runs: vec![5_000; 2] }, None).await;
    aged.until_snapshot(|_| true).await;
    destroy(&mut aged.net).await;
    let [(decayed, whole), (lost, _)] = [1, 2].map(|number| aged.object_with(number));
    fs::write(decayed, vec![7; whole.len()]).unwrap();
    fs::remove_file(&lost).unwrap();
    bring_back(&mut aged.net, &[]).await;
    aged.check_withdrawals().await;
    aged.check_every_old_id_at("ledger-2").await;
    eventually("the object again", async || lost.exists().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_ids_of_runs_that_the_archive_has_lost() {
    let mut aged = Aged::start(Age { hot: 1_000, runs: vec![5_000; 3] }, None).await;
    aged.until_snapshot(|_| true).await;
    aged.net.run(&["backup", "monday"]).await.succeeded();
    destroy(&mut aged.net).await;
    remove_parity(&aged.net);
    fs::remove_file(&objects(&aged.net, "/ledger/cold/")[1]).unwrap();
    let refused = crate::losing_every_disk::restore(&aged.net, "ledger-1").await;
    refused.failed_naming(&["needs a run of old rows", "cold/"]);

    restore_backup(&aged.net).await;
    aged.net.resume(&[]).await;
    crate::restoring::reopen_with_consent(&aged.net).await;
    aged.check_every_old_id_at("ledger-3").await;
    aged.check_withdrawals().await;
}

/// As if the replicas had no memory to spare for their runs, until the result is dropped.
fn keep_uncached(net: &Devnet) -> mpsc::Sender<()> {
    let (folders, (stop, stopped)) =
        (LEDGERS.map(|name| net.node(name).data_dir.join("cold")), mpsc::channel());
    std::thread::spawn(move || {
        while stopped.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout) {
            let entries = folders.iter().flat_map(fs::read_dir).flatten().flatten();
            for file in entries.flat_map(|entry| fs::File::open(entry.path())) {
                posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
            }
        }
    });
    stop
}

/// The mean time that a replica takes to check a new leg, in calls of 64.
async fn time_a_leg(aged: &Aged) -> Duration {
    let (peer, began, mut legs) = (aged.net.acting_as("rpc-1").peer("ledger-1"), Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(3) {
        let new = (0..64).map(|_| aged.leg(B256::from(rand::random::<[u8; 32]>())));
        assert_eq!(peer.call(&CheckLegs(new.collect()), CALL_LIMIT).await, Ok(None));
        legs += 64;
    }
    began.elapsed() / legs
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes minutes, and prints figures"]
async fn times_at_an_age() {
    let ids = setting("KESTREL_IDS", 3_000_000) as u64;
    let age = match setting("KESTREL_HOT", 0) {
        0 => Age::of_running(ids),
        _ => Age { hot: ids, runs: Vec::new() },
    };
    let runs = age.runs.len();
    let mut aged = Aged::start(age, std::env::var("KESTREL_ARCHIVE").ok()).await;
    aged.until_snapshot(|_| true).await;
    aged.check_withdrawals().await;

    let leg = time_a_leg(&aged).await;
    let evicting = keep_uncached(&aged.net);
    let uncached = time_a_leg(&aged).await;
    let _evicting = (setting("KESTREL_UNCACHED", 0) == 1).then_some(evicting);

    aged.archive.until_converted().await;
    destroy(&mut aged.net).await;

    let began = Instant::now();
    for name in ["log-1", "ledger-1"] {
        let config = aged.net.node(name).config.to_str().unwrap();
        let args = ["restore", "--from-archive", LONG_AGO, "--config", config];
        assert!(Command::new(program()).args(args).output().await.unwrap().status.success());
    }
    let restored = began.elapsed();
    aged.net.resume(&[]).await;
    let reopen = async || {
        let ran = aged.net.run(&["operator", "reopen", "--accept-lost-refusals"]).await;
        (ran.code == Some(0)).then_some(())
    };
    at_last("a reopening", reopen).await;
    pay(&aged.net.client, DEV_KEYS[1], Address::repeat_byte(2)).await;
    let paid = began.elapsed();
    aged.check_withdrawals().await;
    let withdrawn = began.elapsed();
    aged.check_every_old_id_at("ledger-1").await;
    aged.until_every_replica_has(runs).await;
    let fetched = began.elapsed();
    let (wiped, vote) = aged.wipe_a_follower().await;
    aged.check_every_old_id_at(wiped).await;
    println!(
        "{ids} IDs in {runs} runs: a leg's check {leg:.1?}, uncached {uncached:.1?}, a wiped replica \
         {vote:.1?}, restored {restored:.1?}, a payment {paid:.1?}, two withdrawals \
         {withdrawn:.1?}, all fetched {fetched:.1?}"
    );
}
