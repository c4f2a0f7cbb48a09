//! Hosts that come back, and what they may answer before they know whether they were replaced.

use std::{fs, os::unix::fs::symlink, time::Duration};

use kestrel_faults::{Control, Fault};
use kestrel_node::config::Config;
use kestrel_retention::RESTORE_LOSS;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{
    REPLICAS, restore_beside, start_small, until_archived, until_status_says, until_superseded,
};
use crate::{
    harness::{Devnet, eventually},
    losing_every_disk::{
        choosing::{force_naming_nothing, keep_disk},
        objects,
    },
};

const REPLACE: &[&str] = &["--from-archive", super::super::LONG_AGO, "--replace", "1"];

async fn answers(net: &Devnet, method: &str, params: Value) -> bool {
    net.client.ledger::<Value>(&net.client.cluster.banks[0].token, method, params).await.is_ok()
}

async fn reads(net: &Devnet) -> bool {
    answers(net, "harrowgate_getBalance", json!({})).await
}

async fn transfers(net: &Devnet) -> bool {
    let id = rand::random::<u64>().to_string();
    let params = json!({ "commandId": id, "recipient": "bank-02", "amount": "0x1" });
    answers(net, "harrowgate_transfer", params).await
}

async fn until_it_transfers(net: &Devnet) {
    eventually("a transfer", async || transfers(net).await.then_some(())).await;
}

fn signal(net: &Devnet, signal: Signal) {
    REPLICAS.iter().for_each(|name| net.signal(name, signal));
}

/// Starts a chain in which these replicas reach the archive through a link, as if it were a mount.
async fn start_with_a_mount(names: &[&str]) -> Devnet {
    let mut net = start_small(&["--logs", "1", "--faults"]).await;
    mount(&net);
    for name in names {
        let path = net.node(name).config.clone();
        let was = fs::read(&path).unwrap();
        net.kill(name).await;
        restart_on_the_mount(&mut net, name);
        net.until_ready(name).await;
        fs::write(path, was).unwrap();
    }
    until_it_transfers(&net).await;
    until_archived(&net).await;
    until_status_says(&net, 0, "Epoch 1 in the archive").await;
    net
}

fn restart_on_the_mount(net: &mut Devnet, name: &str) {
    let path = &net.node(name).config;
    let mut config = toml::Table::try_from(Config::read(path).unwrap()).unwrap();
    config["archive"]["url"] = format!("file://{}/mount", net.home().display()).into();
    fs::write(path, config.to_string()).unwrap();
    net.restart(name);
}

fn mount(net: &Devnet) {
    symlink(net.home().join(".kestrel/archive"), net.home().join("mount")).unwrap();
}

fn unmount(net: &Devnet) {
    fs::remove_file(net.home().join("mount")).unwrap();
}

#[tokio::test]
async fn hosts_that_were_replaced_while_frozen_answer_no_read_when_they_wake() {
    let old = start_with_a_mount(&[]).await;
    signal(&old, Signal::SIGSTOP);
    let _new = restore_beside(&old, REPLACE).await;
    let wake = async {
        // The requests are waiting in the frozen node's sockets by then.
        sleep(Duration::from_millis(500)).await;
        signal(&old, Signal::SIGCONT);
    };
    let (answered, ()) = tokio::join!(futures::future::join_all((0..8).map(|_| reads(&old))), wake);
    assert!(!answered.contains(&true), "a replaced host has answered a read");
    until_superseded(&old).await;
}

#[tokio::test]
async fn replaced_hosts_that_wake_without_the_archive_serve_nobody() {
    let old = start_with_a_mount(&REPLICAS).await;
    signal(&old, Signal::SIGSTOP);
    unmount(&old);
    let _new = restore_beside(&old, REPLACE).await;
    signal(&old, Signal::SIGCONT);
    let serves = async { while tokio::join!(reads(&old), transfers(&old)) == (false, false) {} };
    assert!(timeout(RESTORE_LOSS, serves).await.is_err(), "a replaced host has served");
    until_status_says(&old, 1, "kestrel replica confirm-epoch").await;
    mount(&old);
    until_superseded(&old).await;
}

#[tokio::test]
async fn a_chain_that_wakes_without_the_archive_goes_on_at_the_operators_word() {
    let net = start_with_a_mount(&REPLICAS).await;
    signal(&net, Signal::SIGSTOP);
    unmount(&net);
    sleep(RESTORE_LOSS).await;
    signal(&net, Signal::SIGCONT);
    until_status_says(&net, 1, "kestrel replica confirm-epoch").await;
    confirm(&net).await;
}

#[tokio::test]
async fn a_replica_that_wakes_without_the_archive_has_another_read_it() {
    let net = start_with_a_mount(&["ledger-1"]).await;
    signal(&net, Signal::SIGSTOP);
    unmount(&net);
    sleep(RESTORE_LOSS).await;
    signal(&net, Signal::SIGCONT);
    until_it_transfers(&net).await;
}

/// To the old hosts, no time passes during the restore but on their wall clocks.
#[tokio::test]
async fn a_pause_that_only_the_wall_clock_shows_is_noticed() {
    let old = start_with_a_mount(&REPLICAS).await;
    unmount(&old);
    let _new = restore_beside(&old, REPLACE).await;
    let control = Control::beside(&old.node("ledger-1").config);
    mount(&old);
    control.add("test", &Fault::Clock { offset_ms: 3_600_000 }).unwrap();
    control.apply().await.ok();
    assert!(!transfers(&old).await, "a replaced host has acknowledged a transfer");
    until_superseded(&old).await;
}

/// A known issue. These hosts see only an archive that is away, which must not stop a chain.
#[tokio::test]
#[should_panic(expected = "a replaced host has acknowledged a transfer")]
async fn replaced_hosts_that_never_paused_and_reach_no_witness_acknowledge_nothing() {
    let old = start_with_a_mount(&REPLICAS).await;
    unmount(&old);
    let _new = restore_beside(&old, REPLACE).await;
    let transfer = timeout(6 * RESTORE_LOSS, until_it_transfers(&old)).await;
    assert!(transfer.is_err(), "a replaced host has acknowledged a transfer");
}

/// Tries transfers until the ledger says that it waits for the operator, for this reason.
async fn assert_waits(net: &Devnet, reason: &str) {
    let waits = async || {
        let status = net.client.node_status(net.node("ledger-1")).await;
        assert!(!transfers(net).await, "a replaced host has acknowledged a transfer");
        status?.details.get("wakingProblem")?.as_str()?.contains(reason).then_some(())
    };
    eventually("the ledger wait for the operator", waits).await;
    let transfer = timeout(RESTORE_LOSS, until_it_transfers(net)).await;
    assert!(transfer.is_err(), "a replaced host has acknowledged a transfer");
}

async fn confirm(net: &Devnet) {
    let goes_on = async || {
        net.run(&["replica", "confirm-epoch"]).await.succeeded();
        transfers(net).await.then_some(())
    };
    eventually("a transfer", goes_on).await;
}

async fn until_archive_is_seen(net: &Devnet) {
    for name in REPLICAS {
        let file = net.node(name).data_dir.join("archive-seen");
        eventually("a replica see its archive", async || file.exists().then_some(())).await;
    }
}

#[tokio::test]
async fn replaced_hosts_that_wake_to_an_emptied_archive_acknowledge_nothing() {
    let old = start_with_a_mount(&REPLICAS).await;
    until_archive_is_seen(&old).await;
    signal(&old, Signal::SIGSTOP);
    unmount(&old);
    let _new = restore_beside(&old, REPLACE).await;
    fs::create_dir(old.home().join("mount")).unwrap();
    signal(&old, Signal::SIGCONT);
    let transfer = timeout(5 * RESTORE_LOSS, until_it_transfers(&old)).await;
    assert!(transfer.is_err(), "a replaced host has acknowledged a transfer");
    assert_waits(&old, "emptied").await;
}

/// A known issue. These folders are as if the hosts had died in their first seconds with an archive,
/// so they take the empty place for a new one.
#[tokio::test]
#[should_panic(expected = "a replaced host has acknowledged a transfer")]
async fn replaced_hosts_that_never_noted_their_archive_acknowledge_nothing_once_it_is_emptied() {
    let mut old = start_with_a_mount(&[]).await;
    until_archive_is_seen(&old).await;
    for name in REPLICAS {
        old.kill(name).await;
        fs::remove_file(old.node(name).data_dir.join("archive-seen")).unwrap();
    }
    unmount(&old);
    let _new = tokio::join!(restore_beside(&old, REPLACE), sleep(RESTORE_LOSS));
    fs::create_dir(old.home().join("mount")).unwrap();
    REPLICAS.iter().for_each(|name| restart_on_the_mount(&mut old, name));
    let transfer = timeout(10 * RESTORE_LOSS, until_it_transfers(&old)).await;
    assert!(transfer.is_err(), "a replaced host has acknowledged a transfer");
}

#[tokio::test]
async fn a_chain_that_restarts_on_an_emptied_archive_goes_on_at_the_operators_word() {
    let mut net = start_with_a_mount(&[]).await;
    until_archive_is_seen(&net).await;
    let stop_and_empty = async |net: &mut Devnet| {
        net.stop().await;
        let archive = net.home().join(".kestrel/archive");
        fs::remove_dir_all(&archive).and_then(|()| fs::create_dir(&archive)).unwrap();
        sleep(RESTORE_LOSS).await;
    };
    // Starting a devnet is such a word.
    stop_and_empty(&mut net).await;
    net.resume(&[]).await;
    until_it_transfers(&net).await;

    stop_and_empty(&mut net).await;
    REPLICAS.iter().for_each(|name| net.restart(name));
    assert_waits(&net, "emptied").await;
    confirm(&net).await;
}

#[tokio::test]
async fn a_pause_that_only_the_wall_clock_shows_counts_while_the_archive_is_away() {
    let net = start_with_a_mount(&REPLICAS).await;
    unmount(&net);
    let control = Control::beside(&net.node("ledger-1").config);
    control.add("test", &Fault::Clock { offset_ms: 3_600_000 }).unwrap();
    eventually("the leap", async || control.apply().await.ok()).await;
    assert_waits(&net, "cannot read the archive").await;
    confirm(&net).await;
}

/// Forces the ledger while the archive is away, and later starts it on its disk from before that.
async fn wake_after_a_recovery(meanwhile: impl AsyncFnOnce(&mut Devnet)) -> Devnet {
    let mut net = start_small(&["--logs", "1"]).await;
    until_archived(&net).await;
    net.stop().await;
    let ledger = net.node("ledger-1").clone();
    keep_disk(&ledger);
    force_naming_nothing(&net, ledger.config.to_str().unwrap()).await;
    tokio::join!(meanwhile(&mut net), sleep(RESTORE_LOSS));

    fs::remove_dir_all(&ledger.data_dir).unwrap();
    fs::rename(ledger.data_dir.with_extension("old"), &ledger.data_dir).unwrap();
    kestrel_raft::admin::erase_mark(&ledger.data_dir).unwrap();
    net.restart("ledger-1");
    net
}

#[tokio::test]
async fn hosts_that_wake_after_a_recovery_without_the_archive_acknowledge_nothing() {
    let claim = async |net: &mut Devnet| {
        REPLICAS.iter().for_each(|name| net.restart(name));
        eventually("its claim", async || objects(net, "/epochs/2.mark").pop()).await;
        net.kill("ledger-1").await;
    };
    let net = wake_after_a_recovery(claim).await;
    assert_waits(&net, "a later recovery in epoch 2").await;
    // The recovery may have been a trial on a copied disk.
    confirm(&net).await;
}

/// A known issue. Nothing that these hosts reach has heard of the recovery.
#[tokio::test]
#[should_panic(expected = "a replaced host has acknowledged a transfer")]
async fn hosts_that_wake_before_the_archive_knows_of_a_recovery_acknowledge_nothing() {
    let run_without_the_archive = async |net: &mut Devnet| {
        let [archive, away] = [".kestrel/archive", "away"].map(|name| net.home().join(name));
        fs::rename(&archive, &away).unwrap();
        net.restart("ledger-1");
        net.until_ready("ledger-1").await;
        net.kill("ledger-1").await;
        fs::rename(away, archive).unwrap();
    };
    assert_waits(&wake_after_a_recovery(run_without_the_archive).await, "a later recovery").await;
}
