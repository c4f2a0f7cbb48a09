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
use crate::harness::{Devnet, eventually};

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
        let (was, config) = (fs::read(&path).unwrap(), Config::read(&path).unwrap());
        let mut config = toml::Table::try_from(config).unwrap();
        config["archive"]["url"] = format!("file://{}/mount", net.home().display()).into();
        net.kill(name).await;
        fs::write(&path, config.to_string()).unwrap();
        net.restart(name);
        net.until_ready(name).await;
        fs::write(path, was).unwrap();
    }
    until_it_transfers(&net).await;
    until_archived(&net).await;
    until_status_says(&net, 0, "Epoch 1 in the archive").await;
    net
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
    let goes_on = async || {
        net.run(&["replica", "confirm-epoch"]).await.succeeded();
        transfers(&net).await.then_some(())
    };
    eventually("a transfer", goes_on).await;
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

/// A known issue. They take the empty place for a new archive.
#[tokio::test]
#[should_panic(expected = "a replaced host has acknowledged a transfer")]
async fn replaced_hosts_that_wake_to_an_emptied_archive_acknowledge_nothing() {
    let old = start_with_a_mount(&REPLICAS).await;
    signal(&old, Signal::SIGSTOP);
    unmount(&old);
    let _new = restore_beside(&old, REPLACE).await;
    fs::create_dir(old.home().join("mount")).unwrap();
    signal(&old, Signal::SIGCONT);
    let transfer = timeout(6 * RESTORE_LOSS, until_it_transfers(&old)).await;
    assert!(transfer.is_err(), "a replaced host has acknowledged a transfer");
}
