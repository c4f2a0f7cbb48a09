//! A node whose old blocks are only in the archive.

use std::{fs, path::Path, process::Command, time::Duration};

use alloy_primitives::keccak256;
use futures::future::{join_all, select_all};
use kestrel_archive::{Location, Settings};
use kestrel_chain::testing;
use kestrel_protocol::Position;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    restarting::{answers, some_history},
    world::{PAYEE, Rpc, World, alice, bob, hex, until},
};

pub async fn launch(world: &World, name: &str, archive: &Path) -> Rpc {
    launch_with(world, name, archive, keccak256(name).0).await
}

async fn launch_with(world: &World, name: &str, archive: &Path, secret: [u8; 32]) -> Rpc {
    let mut node = world.open(name).await;
    let (url, retain) = (Location::Folder(archive.into()), "30s".parse().unwrap());
    (node.archive, node.own_secret) = (Some(Settings::new(url, retain)), secret);
    world.run(node).ready().await
}

/// A node that was stopped in this process may still finish one upload meanwhile.
async fn empty(archive: &Path) {
    let chain = archive.read_dir().unwrap().next().unwrap().unwrap().path();
    until(async || fs::remove_dir_all(&chain).is_ok()).await;
}

pub async fn outlast_window(world: &World, rpc: Rpc) {
    pass_window(world, &rpc).await;
    rpc.stop().await;
}

/// Finalizes blocks until the first 64 and their index have left the disk, and the node has a
/// checkpoint past them.
pub async fn pass_window(world: &World, rpc: &Rpc) {
    while world.finalize(rpc).await.header.number < 90 {}
    world.checkpoint(rpc).await;
    let index = rpc.node.data_dir.join("history/index");
    let names = || index.read_dir().unwrap().flatten().map(|entry| entry.file_name());
    until(async || names().all(|name| name.to_str().unwrap()[..12] >= *"000000000064")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_the_archive_away_whatever_is_fresh_is_answered_and_a_doubt_is_settled_later() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
    let [archive, away] = ["archive", "away"].map(|name| folder.path().join(name));
    fs::create_dir(&archive).unwrap();
    let rpc = launch(&world, "rpc-1", &archive).await;
    let [paid, ..] = some_history(&world, &rpc).await;
    outlast_window(&world, rpc).await;
    fs::rename(&archive, &away).unwrap();
    let rpc = launch(&world, "rpc-1", &archive).await;
    let mut outcomes = rpc.subscribe("kestrel", json!(["outcomes"])).await;

    let [own, foreign, shed] = [1, 2, 3].map(|nonce| alice().pay(nonce, PAYEE, 1));
    rpc.send(&own).await;
    world.stores().append(foreign.clone());
    assert_eq!(rpc.status(&foreign).await["status"], "accepted");
    assert_eq!(rpc.call("eth_getTransactionReceipt", json!([foreign.hash])).await, Value::Null);
    let reason = async |tx| rpc.try_send(&tx).await.unwrap_err()["data"]["reason"].take();
    assert_eq!(reason(alice().pay(2, PAYEE, 2)).await, "nonce_pending");
    assert_eq!(reason(bob().pay(0, PAYEE, testing::BALANCE)).await, "insufficient_funds");
    world.stores().backlog_is_full = true;
    assert!(crate::world::is_shed(&rpc.try_send(&shed).await, &shed));
    assert_eq!(rpc.try_send(&paid).await.unwrap_err()["code"], -32010);

    // Only the archive can tell a copy from another transaction at its nonce.
    let rival = alice().pay(0, PAYEE, 9);
    for tx in [&paid, &rival] {
        world.stores().append(tx.clone());
        let error = rpc.error("kestrel_getTransactionStatus", json!([tx.hash])).await;
        assert_eq!(error["code"], -32002);
    }
    world.stores().append(paid.clone());
    let block = world.stores().propose();
    rpc.wait_for_status(&own, "proposed").await;
    fs::rename(&away, &archive).unwrap();
    rpc.wait_for_status(&rival, "refusing").await;
    world.stores().commit(&block);
    let refused = outcomes.next().await["refused"].take();
    assert_eq!((refused.as_array().unwrap().len(), &refused[0]["hash"]), (1, &json!(rival.hash)));
    assert_eq!(rpc.status(&paid).await["blockNumber"], hex(1));
    rpc.stop().await;

    // A nonce that was spent while the node has been running needs only the blocks since.
    fs::rename(&archive, &away).unwrap();
    let rpc = launch(&world, "rpc-1", &archive).await;
    world.stores().backlog_is_full = false;
    let recent = bob().pay(0, PAYEE, 1);
    rpc.send(&recent).await;
    for _ in 0..12 {
        world.finalize(&rpc).await;
    }
    crate::repeating::assert_already_known(&rpc.resend(&recent).await.unwrap_err(), &recent);
    let error = rpc.try_send(&bob().pay(0, PAYEE, 2)).await.unwrap_err();
    assert_eq!(error["data"]["reason"], "nonce_too_low");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_node_needs_no_old_block_and_a_new_one_checks_them_all() {
    let (archive, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    let txs = some_history(&world, &rpc).await;
    // The third is refused once it has waited for its nonce.
    for _ in 0..20 {
        world.finalize(&rpc).await;
    }
    let before = answers(&rpc, &txs).await.unwrap();
    let _peer = launch(&world, "rpc-2", archive.path()).await;
    outlast_window(&world, rpc).await;
    fs::remove_dir_all(world.data_dir("rpc-1").join("history")).unwrap();

    world.stores().hides_start = true;
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    until(async || answers(&rpc, &txs).await.is_ok()).await;
    assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
    assert!(!world.data_dir("rpc-1").join("history/blocks/000000000000/000000000001").exists());
    rpc.stop().await;

    // With another key it has no catalog, like a new node. Its peer reads the archive for it.
    fs::remove_dir_all(world.data_dir("rpc-1").join("history")).unwrap();
    let new = launch_with(&world, "rpc-1", archive.path(), [9; 32]).await;
    until(async || answers(&new, &txs).await.is_ok()).await;
    assert_eq!(answers(&new, &txs).await.unwrap(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_node_puts_back_the_index_and_blocks_that_its_archive_has_lost_since() {
    for has_peer in [true, false] {
        let (archive, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
        let rpc = launch(&world, "rpc-1", archive.path()).await;
        let txs = some_history(&world, &rpc).await;
        for _ in 0..20 {
            world.finalize(&rpc).await;
        }
        let before = answers(&rpc, &txs).await.unwrap();
        // It has no archive, so it keeps every block and puts none back.
        let peer = world.run(world.open("rpc-2").await).ready().await;
        until(async || answers(&peer, &txs).await.is_ok()).await;
        outlast_window(&world, rpc).await;
        fs::remove_dir_all(world.data_dir("rpc-1").join("history")).unwrap();
        let rpc = launch(&world, "rpc-1", archive.path()).await;
        until(async || answers(&rpc, &txs).await.is_ok()).await;
        rpc.stop().await;

        world.stores().hides_start = has_peer;
        if !has_peer {
            peer.stop().await;
        }
        empty(archive.path()).await;
        let rpc = launch(&world, "rpc-1", archive.path()).await;
        let is_damaged = || rpc.node.health.status().details.contains_key("historyDamaged");
        until(async || is_damaged()).await;
        until(async || !is_damaged() && answers(&rpc, &txs).await.is_ok()).await;
        assert_eq!(answers(&rpc, &txs).await.unwrap(), before);
    }
}

/// A part leaves the disk only with the last of its blocks, so the archive alone has its first ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_blocks_are_put_back_though_the_disk_still_has_their_part_of_the_index() {
    let (archive, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    let [paid, ..] = some_history(&world, &rpc).await;
    while world.finalize(&rpc).await.header.number < 18 {}
    world.checkpoint(&rpc).await;
    until(async || !world.block_file("rpc-1", 1).exists()).await;
    rpc.stop().await;
    // With no record of the scrub's last pass, one is due at once.
    fs::remove_file(world.data_dir("rpc-1").join("history/scrub")).ok();
    empty(archive.path()).await;

    let rpc = launch(&world, "rpc-1", archive.path()).await;
    let is_found = |receipt: &Value| receipt["blockNumber"] == hex(1);
    rpc.wait_for("eth_getTransactionReceipt", json!([paid.hash]), is_found).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_catalog_is_taken_back_only_as_far_as_its_blocks_are_still_committed() {
    let archive = tempfile::tempdir().unwrap();
    let [undone, kept] = [1, 2].map(|amount| bob().pay(0, PAYEE, amount));
    // Two chains share their first 19 blocks, as they do around a restore.
    let chain_with = async |tx: &kestrel_protocol::log::SignedTx| {
        let world = World::new(testing::params()).await;
        for number in 1..=30 {
            if number == 20 {
                world.stores().append(tx.clone());
            }
            let block = world.stores().propose();
            world.stores().commit(&block);
        }
        world
    };
    let world = chain_with(&undone).await;
    outlast_window(&world, launch(&world, "rpc-1", archive.path()).await).await;

    let world = chain_with(&kept).await;
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    outlast_window(&world, rpc).await;
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    assert_eq!(rpc.status(&undone).await, Value::Null);
    assert_eq!(rpc.status(&kept).await["blockNumber"], hex(20));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_node_does_not_replay_dropped_records_while_its_catalog_cannot_be_read() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
    let [archive, away] = ["archive", "away"].map(|name| folder.path().join(name));
    fs::create_dir(&archive).unwrap();
    let rpc = launch(&world, "rpc-1", &archive).await;
    let txs = some_history(&world, &rpc).await;
    outlast_window(&world, rpc).await;
    fs::remove_dir_all(world.data_dir("rpc-1").join("history")).unwrap();
    fs::rename(&archive, &away).unwrap();

    world.stores().log_start.0 = Position(1);
    world.stores().was_read_from_start = false;
    let rpc = launch(&world, "rpc-1", &archive).await;
    let asked = world.stores().log_start.1;
    until(async || {
        let stores = world.stores();
        stores.was_read_from_start || stores.log_start.1 > asked + 1
    })
    .await;
    assert!(!world.stores().was_read_from_start);

    world.stores().log_start.0 = Position(0);
    fs::rename(&away, &archive).unwrap();
    until(async || answers(&rpc, &txs).await.is_ok()).await;
}

/// Replaces each file with a named pipe, so that a read of it never ends.
fn hang(folder: &Path) {
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        // The node asks for a catalog to see whether the archive is back.
        if path.ends_with("catalogs") {
            continue;
        } else if path.is_dir() {
            hang(&path);
        } else if fs::remove_file(&path).is_ok() {
            assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriptions_that_wait_for_the_archive_hold_up_none_that_does_not() {
    let (archive, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    let [old, ..] = some_history(&world, &rpc).await;
    outlast_window(&world, rpc).await;
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    let fresh = Vec::from_iter((0..32).map(|nonce| bob().pay(nonce, PAYEE, 1)));
    fresh.iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    rpc.wait_for_status(&fresh[31], "accepted").await;
    hang(archive.path());

    let listing = |hashes: Vec<_>| json!(["transactionStatus", { "hashes": hashes }]);
    let unknown = (1..1_024u64).map(|it| keccak256(it.to_be_bytes()));
    let of_old = listing(unknown.chain([old.hash]).collect());
    // The archive is given up after 3 s, and on a busy machine that may come first.
    for _ in 0..10 {
        let mut waiting =
            join_all([(); 4].map(|()| rpc.subscribe("kestrel", of_old.clone()))).await;
        sleep(Duration::from_millis(500)).await;
        let of_fresh = listing(fresh.iter().map(|tx| tx.hash).collect());
        assert_eq!(rpc.subscribe("kestrel", of_fresh).await.next().await["status"], "accepted");
        let any_end = select_all(waiting.iter_mut().map(|it| Box::pin(it.end())));
        if timeout(Duration::from_millis(500), any_end).await.is_err() {
            return;
        }
        sleep(Duration::from_secs(1)).await;
    }
    panic!("a subscription waited for others' reads of the archive");
}
