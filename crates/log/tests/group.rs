//! Three replicas with real sockets and disks, used as the other roles use them.

use std::{path::Path, time::Duration};

use alloy_primitives::{Address, B512, keccak256};
use kestrel_archive::{Location, Settings};
use kestrel_faults::{Fault, Injector, Syncs};
use kestrel_net::{CallError, Group, Net};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    NodeTag, Position, Role,
    batch::PackedTxs,
    log::{
        Append, Appended, Entry, FenceMark, FollowLog, GetLogEnd, SearchLog, SettleLog, SignedTx,
    },
};
use kestrel_raft::{
    BackupId, Identity,
    admin::{self, Bootstrap, Origin},
};
use kestrel_retention::{Survey, open_archive};
use kestrel_virtual_time as _;
use tokio::runtime::{Builder, Runtime};

const LIMIT: Duration = Duration::from_secs(60);
const LOGS: [&str; 3] = ["log-1", "log-2", "log-3"];

fn tx(id: u8) -> SignedTx {
    let (raw, key) = (vec![id; 100], B512::repeat_byte(id));
    let (hash, sender) = (keccak256(&raw), Address::from_raw_public_key(key.as_slice()));
    SignedTx { hash, sender, key, raw: raw.into(), origin: NodeTag::default() }
}

fn append(ids: &[u8]) -> Append {
    Append::new(PackedTxs::pack(&Vec::from_iter(ids.iter().copied().map(tx))), Position(0))
}

/// Appends as an rpc node does, and returns the mark that it last heard of.
async fn append_afresh(log: &Group, ids: &[u8]) -> FenceMark {
    let mut call = append(ids);
    loop {
        let reply = log.call(&call, LIMIT).await.unwrap();
        call.heard = reply.mark;
        if reply.answer.is_some() {
            return reply.mark;
        }
    }
}

/// A replica on a runtime of its own, which takes every task and socket with it.
fn run(
    cluster: &TestCluster,
    name: &str,
    injector: Option<Injector>,
    archive: Option<&Path>,
) -> (Node, Runtime) {
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let mut node = runtime.block_on(cluster.open(name, Secrets::default(), injector));
    node.archive =
        archive.map(|folder| Settings::new(Location::Folder(folder.into()), Default::default()));
    runtime.spawn(kestrel_log::run(node.clone()));
    (node, runtime)
}

fn start(cluster: &TestCluster, name: &str, injector: Option<Injector>) -> (Node, Runtime) {
    let (node, runtime) = run(cluster, name, injector, None);
    if name == LOGS[0] {
        runtime.block_on(admin::bootstrap_for_test(cluster, name));
    }
    (node, runtime)
}

fn cluster(dir: &tempfile::TempDir) -> TestCluster {
    let (mut genesis, _) = empty_genesis();
    genesis.params.block_interval_ms = 100;
    let mut members = LOGS.map(|name| (name, Role::Log)).to_vec();
    members.push(("rpc-1", Role::Rpc));
    TestCluster::new(dir.path(), &genesis, &members)
}

#[test]
fn records_and_cuts_outlive_the_leader() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster(&dir);
    let mut replicas = Vec::from(LOGS.map(|name| start(&cluster, name, None)));
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(use_through_a_failover(&cluster, &mut replicas));
}

async fn use_through_a_failover(cluster: &TestCluster, replicas: &mut Vec<(Node, Runtime)>) {
    let rpc = cluster.client("rpc-1", Role::Rpc);
    let (log, mut feed) = (rpc.group(Role::Log), rpc.feed(FollowLog { from: Position(0) }));
    let first = log.call(&append(&[1, 2]), LIMIT).await.unwrap();
    let mut answers = vec![first.answer.unwrap()];

    while !replicas.iter().all(|(node, _)| node.health.is_ready()) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let leader = log.leader().unwrap();
    let leader = replicas.iter().position(|(node, _)| node.name == leader).unwrap();
    replicas.remove(leader).1.shutdown_background();
    answers.push(log.call(&append(&[3, 1]), LIMIT).await.unwrap().answer.unwrap());
    let end = log.call(&GetLogEnd, LIMIT).await.unwrap().0 as usize;
    let Appended::At(later, _) = answers[1] else { panic!("the backlog is short") };
    let Appended::At(earlier, _) = answers[0] else { panic!("the backlog is short") };
    let wanted = Vec::from_iter(append(&[1, 3, 4]).txs.fingerprints());
    for (among, expected) in [
        (Position(0)..Position(end as u64), &[earlier, later][..]),
        (earlier.next()..Position(end as u64), &[later.next(), later]),
        (Position(0)..later, &[earlier]),
        (earlier.next()..later, &[]),
    ] {
        let search = SearchLog { among, wanted: wanted.clone() };
        let mut found = log.call(&search, LIMIT).await.unwrap();
        found.sort();
        assert_eq!(found, Vec::from_iter(wanted.iter().copied().zip(expected.iter().copied())));
    }
    log.call(&SettleLog, LIMIT).await.unwrap();
    assert_eq!(log.call(&append(&[4]), LIMIT).await.unwrap().answer, None);

    // Nothing more is appended, so only the new leader's ticks can bring these cuts.
    let mut entries = Vec::new();
    while entries.len() < end + 3 {
        let batch = tokio::time::timeout(LIMIT, feed.next()).await.unwrap();
        entries.extend(batch.records.into_iter().map(|record| record.entry));
    }
    let marked = |id| Entry::Transaction(SignedTx { origin: NodeTag::of("rpc-1"), ..tx(id) });
    for (answer, ids) in answers.into_iter().zip([[1, 2], [3, 1]]) {
        let Appended::At(Position(at), _) = answer else { panic!("the backlog is short") };
        assert_eq!(entries[..end][at as usize..][..2], ids.map(marked));
    }
    assert!(!entries.contains(&marked(4)));
}

#[test]
fn a_replica_behind_a_slow_link_sends_followers_elsewhere_until_it_catches_up() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, links) = (cluster(&dir), LOGS.map(|_| Injector::default()));
    let replicas = [0, 1, 2].map(|at| start(&cluster, LOGS[at], Some(links[at].clone())));
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let test = async {
        let rpc = cluster.client("rpc-1", Role::Rpc);
        let log = rpc.group(Role::Log);
        log.call(&append(&[1]), LIMIT).await.unwrap();
        let slow = replicas.iter().position(|(node, _)| Some(&node.name) != log.leader().as_ref());
        let (link, slow) = slow.map(|at| (&links[at], rpc.peer(LOGS[at]))).unwrap();
        let follow = async || {
            log.call(&append(&[1]), LIMIT).await.unwrap();
            slow.stream(&FollowLog { from: Position(0) }, LIMIT).await.map(drop)
        };
        while follow().await.is_err() {}
        let delay =
            link.inject(Fault::SlowLink { delay_ms: 1_200, except: ["rpc-1".into()].into() });
        while !matches!(follow().await, Err(CallError::Unavailable(why)) if why.contains("late")) {}
        drop(delay);
        while follow().await.is_err() {}
    };
    runtime.block_on(async { tokio::time::timeout(LIMIT, test).await }).expect("it never happened");
}

/// The leader takes an append, no follower can sync it, and its caller gives up.
#[test]
fn an_abandoned_append_lies_before_the_settled_end_or_nowhere_whoever_leads() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, faults) = (cluster(&dir), LOGS.map(|_| Injector::default()));
    let _caught = [0, 1, 2].map(|at| {
        let data = dir.path().join(LOGS[at]);
        faults[at].catch_syncs(&data, &data.with_extension("synced")).unwrap()
    });
    let replicas = [0, 1, 2].map(|at| start(&cluster, LOGS[at], Some(faults[at].clone())));
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let has_landed = async |rpc: &Net, id, loses_leader: bool| {
        while !replicas.iter().all(|(node, _)| node.health.is_ready()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let log = rpc.group(Role::Log);
        let heard = append_afresh(&log, &[1]).await;
        let (call, leader) = (Append { heard, ..append(&[id]) }, log.leader().unwrap());
        let at = LOGS.iter().position(|name| *name == leader).unwrap();
        let stuck = [1, 2].map(|step| {
            faults[(at + step) % 3].inject(Fault::StuckSync { only: Syncs::of(".wal") })
        });
        let giving_up = tokio::time::sleep(Duration::from_millis(250));
        let peer = rpc.peer(&leader);
        _ = tokio::join!(peer.call(&call, Duration::from_millis(250)), giving_up);
        let cut = loses_leader.then(|| faults[at].inject(Fault::cut(LOGS)));

        let healing = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            drop(stuck);
        };
        let (settled, ()) = tokio::join!(log.call(&SettleLog, LIMIT), healing);
        drop(cut);
        // The network had held back another attempt.
        assert_eq!(log.call(&call, LIMIT).await.unwrap().answer, None);
        append_afresh(&log, &[1]).await;
        let (settled, end) = (settled.unwrap(), log.call(&GetLogEnd, LIMIT).await.unwrap());
        let is_among = async |among| {
            let search = SearchLog { among, wanted: call.txs.fingerprints().collect() };
            !log.call(&search, LIMIT).await.unwrap().is_empty()
        };
        assert!(!is_among(settled..end).await, "the append landed after the settled end");
        is_among(Position(0)..settled).await
    };
    runtime.block_on(async {
        let (rpc, mut ids) = (cluster.client("rpc-1", Role::Rpc), 2..40);
        for loses_leader in [false, true] {
            // On a busy machine an election may drop the append, which shows nothing.
            while !has_landed(&rpc, ids.next().expect("no append landed"), loses_leader).await {}
        }
    });
}

#[test]
fn rejections_cannot_make_a_replica_write_more_often_than_an_idle_leader() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, started) = (cluster(&dir), std::time::Instant::now());
    let _replicas = LOGS.map(|name| start(&cluster, name, None));
    Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let rpc = cluster.client("rpc-1", Role::Rpc);
        let log = rpc.group(Role::Log);
        log.call(&append(&[1]), LIMIT).await.unwrap();
        let leader = rpc.peer(&log.leader().unwrap());
        let (mut rounds, mut unpaced) = (0, 0);
        // The cuts of a stall could earn every round, and the test would then show nothing.
        while rounds < 40.max(unpaced + 25) {
            leader.call(&SettleLog, LIMIT).await.ok();
            rounds += 1;
            if rounds >= 40 {
                // Each wrote two commands. The first round is free, and every ten cuts earn one.
                unpaced = 2 + log.call(&GetLogEnd, LIMIT).await.unwrap().0 as u32 / 10;
            }
        }
        let least = Duration::from_millis(200) * (rounds - unpaced);
        assert!(started.elapsed() >= least, "each wrote at once");
    });
}

#[test]
fn a_log_is_rebuilt_from_its_archive_alone() {
    let [dir, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = cluster(&dir);
    let start_all = || LOGS.map(|name| run(&cluster, name, None, Some(archive.path())));
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let _inside = runtime.enter();
    let read = async |end: Position| {
        let rpc = cluster.client("rpc-1", Role::Rpc);
        let (mut feed, mut records) = (rpc.feed(FollowLog { from: Position(0) }), Vec::new());
        while records.len() < end.0 as usize {
            records.extend(tokio::time::timeout(LIMIT, feed.next()).await.unwrap().records);
        }
        records[..end.0 as usize].to_vec()
    };
    let log = cluster.client("rpc-1", Role::Rpc).group(Role::Log);

    let replicas = start_all();
    let (node, genesis) = (&replicas[0].0, replicas[0].0.genesis.clone());
    let (archived, records) = runtime.block_on(async {
        admin::bootstrap_for_test(&cluster, LOGS[0]).await;
        kestrel_retention::epochs::lease::confirm_for_test(&cluster, LOGS[0]).await;
        // The first three fill a segment, and the last is in the open one.
        for bytes in [6 << 20, 6 << 20, 6 << 20, 100] {
            let mut raw = vec![0; bytes];
            blake3::Hasher::new().finalize_xof().fill(&mut raw);
            let mut call = append(&[1]);
            call.txs = PackedTxs::pack(&[SignedTx { raw: raw.into(), ..tx(1) }]);
            log.call(&call, LIMIT).await.unwrap();
        }
        let end = log.call(&GetLogEnd, LIMIT).await.unwrap();
        let (archive, _) = open_archive(node).unwrap().unwrap();
        for _ in 0..LIMIT.as_secs() {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if let Some(archived) = Survey::take(&archive)
                .await
                .unwrap()
                .histories
                .into_iter()
                .find(|it| it.end() >= end)
            {
                let records = read(archived.end()).await;
                return (archived, records);
            }
        }
        panic!("the archive never reached {end}");
    });
    let folders = replicas.map(|(node, _runtime)| node.data_dir);
    folders.iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());

    let tables = kestrel_log::restored_tables(&archived, genesis.params.clone());
    let from = BackupId { id: Default::default(), of: archived.lineage.unwrap().identity };
    let of = (Origin { role: Role::Log, genesis: genesis.hash }, from);
    let now_ms = records.last().unwrap().timestamp_ms;
    admin::restore_tables::<kestrel_log::Log>((&tables, now_ms), of, LOGS[0], &folders[0]).unwrap();
    let _replicas = start_all();
    runtime.block_on(async {
        let order = Bootstrap { identity: Identity { generation: 1, ..from.of }, from: Some(from) };
        let operator = cluster.client("operator", Role::Operator);
        admin::bootstrap(&operator, LOGS[0], &order).await.unwrap();
        kestrel_retention::epochs::lease::confirm_for_test(&cluster, LOGS[0]).await;
        log.call(&append(&[9]), LIMIT).await.unwrap();
        let now = read(log.call(&GetLogEnd, LIMIT).await.unwrap()).await;
        assert!(now.starts_with(&records) && now.is_sorted_by_key(|record| record.timestamp_ms));
        let is_new =
            |entry: &Entry| matches!(entry, Entry::Transaction(it) if it.hash == tx(9).hash);
        assert!(now[records.len()..].iter().any(|record| is_new(&record.entry)));
    });
}
