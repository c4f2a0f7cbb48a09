//! The lease: old hosts stop before new ones serve, whatever they reach and however they were stopped.

mod empty_stores;
mod pauses;

use std::{fs, os::unix::fs::symlink, time::Duration};

use alloy_primitives::{Address, Bytes};
use futures::future::join_all;
use kestrel::wallet::DEV_KEYS;
use kestrel_faults::{Control, Fault};
use kestrel_node::config::Config;
use kestrel_retention::RESTORE_LOSS;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    REPLICAS, restore_beside, start_small, until_archived, until_status_says, until_superseded,
};
use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, Ran, at_once, coins, eventually, once, pay},
    losing_every_disk::{
        choosing::{force_naming_nothing, keep_disk},
        destroy, objects, restore_backup,
    },
};

/// It is several times what a restore of these chains takes, so one that did not wait would be seen.
const LEASE: &[&str] = &["--lease", "20s"];
const SHORT_LEASE: &[&str] = &["--lease", "5s"];

async fn reads(net: &Devnet) -> bool {
    // A ledger that is closed for review answers no bank.
    let token = &net.client.cluster.builder_token;
    once(&net.client).ledger::<Value>(token, "harrowgate_getHead", json!({})).await.is_ok()
}

async fn transfers(net: &Devnet) -> bool {
    let id = rand::random::<u64>().to_string();
    let params = json!({ "commandId": id, "recipient": "bank-02", "amount": "0x1" });
    let token = &net.client.cluster.banks[0].token;
    once(&net.client).ledger::<Value>(token, "harrowgate_transfer", params).await.is_ok()
}

async fn accepts(net: &Devnet) -> bool {
    once(&net.client)
        .send(DEV_KEYS[0], Address::repeat_byte(1), coins(1), Bytes::new())
        .await
        .is_ok()
}

async fn until_it_transfers(net: &Devnet) {
    eventually("a transfer", async || transfers(net).await.then_some(())).await;
}

async fn until(serves: impl AsyncFn() -> bool) {
    while !serves().await {
        sleep(Duration::from_millis(50)).await;
    }
}

async fn assert_serves_nobody(net: &Devnet, time: Duration) {
    tokio::select! {
        () = until(async || reads(net).await) => panic!("a host with no lease has answered a read"),
        () = until(async || transfers(net).await) => panic!("a host with no lease has transferred"),
        () = sleep(time) => {}
    }
}

async fn until_it_needs(net: &Devnet, name: &str, need: &str) {
    let needs = async || net.client.node_status(net.node(name)).await?.details.remove("leaseNeeds");
    eventually(&format!("{name} wait for {need}"), async || needs().await.filter(|it| it == need))
        .await;
}

fn signal(net: &Devnet, signal: Signal) {
    REPLICAS.iter().for_each(|name| net.signal(name, signal));
}

fn edit_config(net: &Devnet, name: &str, edit: impl FnOnce(&mut toml::Table)) {
    let path = &net.node(name).config;
    let mut config = toml::Table::try_from(Config::read(path).unwrap()).unwrap();
    edit(&mut config);
    fs::write(path, config.to_string()).unwrap();
}

/// Starts a chain with a backup, and other hosts that are ready to take over from it. Their own lease
/// would be shorter.
async fn start_with_spare_hosts(flags: &[&str]) -> (Devnet, Devnet) {
    let old = start_small(&[&["--logs", "1", "--faults"], flags].concat()).await;
    old.run(&["backup", "monday"]).await.succeeded();
    let backup = old.home().join("monday");
    let mut spare = restore_beside(&old, &[backup.to_str().unwrap(), "--drill"]).await;
    destroy(&mut spare).await;
    symlink(backup, spare.home().join("monday")).unwrap();
    restore_backup(&spare).await;
    for name in REPLICAS {
        edit_config(&spare, name, |config| {
            _ = config["archive"].as_table_mut().unwrap().insert("lease".into(), "5s".into());
        });
        spare.restart(name);
    }
    (old, spare)
}

async fn bootstrap(new: &Devnet, flags: &[&str]) -> Ran {
    new.run(&[&["bootstrap", "--replace", "1"], flags].concat()).await
}

/// Returns as soon as the new hosts serve, with no word from the operator about the old ones.
async fn take_over(new: &Devnet) {
    let started = bootstrap(new, &[]).await.succeeded();
    assert!(started.contains("serves nobody for 22s"), "{started}");
    for name in REPLICAS {
        new.until_ready(name).await;
    }
    let token = &new.client.cluster.builder_token;
    at_once(&new.client).ledger::<Value>(token, "harrowgate_getHead", json!({})).await.unwrap();
}

/// Has these replicas reach the archive through a link, as if it were a mount. The log rests when idle.
async fn use_a_mount(net: &mut Devnet, names: &[&str]) {
    mount(net);
    for name in names {
        net.kill(name).await;
        restart_on_the_mount(net, name);
        net.until_ready(name).await;
    }
    until_it_transfers(net).await;
}

fn restart_on_the_mount(net: &mut Devnet, name: &str) {
    edit_config(net, name, |config| {
        config["archive"]["url"] = format!("file://{}/mount", net.home().display()).into();
        config.extend(name.starts_with("log").then(|| ("rests_when_idle".into(), true.into())));
    });
    net.restart(name);
}

fn mount(net: &Devnet) {
    symlink(net.home().join(".kestrel/archive"), net.home().join("mount")).unwrap();
}

fn unmount(net: &Devnet) {
    fs::remove_file(net.home().join("mount")).unwrap();
}

/// A new place appears in one step, so that no look in between finds the archive away.
fn mount_an_empty_folder(net: &Devnet) {
    let [empty, link, mount] = ["empty", "link", "mount"].map(|name| net.home().join(name));
    fs::create_dir(&empty).and_then(|()| symlink(empty, &link)).unwrap();
    fs::rename(link, mount).unwrap();
}

async fn start_on_a_mount(flags: &[&str], names: &[&str]) -> Devnet {
    let mut net = start_small(&[&["--logs", "1", "--faults"], flags].concat()).await;
    use_a_mount(&mut net, names).await;
    net
}

#[tokio::test]
async fn replaced_hosts_that_never_paused_and_reach_no_witness_acknowledge_nothing() {
    let (mut old, new) = start_with_spare_hosts(LEASE).await;
    use_a_mount(&mut old, &REPLICAS).await;
    unmount(&old);
    take_over(&new).await;
    let (is_accepted, ()) =
        tokio::join!(accepts(&old), assert_serves_nobody(&old, 6 * RESTORE_LOSS));
    assert!(!is_accepted, "a replaced log that rests has accepted a transaction");
    until_it_needs(&old, "log-1", "archive").await;
    until_status_says(&old, 1, "STALLED, waiting for the lease of Harrowgate").await;
    mount(&old);
    until_superseded(&old).await;
}

#[tokio::test]
async fn replaced_hosts_that_run_on_beside_an_emptied_archive_earn_no_lease_from_it() {
    let (mut old, new) = start_with_spare_hosts(LEASE).await;
    use_a_mount(&mut old, &REPLICAS).await;
    mount_an_empty_folder(&old);
    take_over(&new).await;
    assert_serves_nobody(&old, 6 * RESTORE_LOSS).await;
    until_status_says(&old, 1, "has no record of this chain").await;
}

/// Their folders hold nothing about the archive, so it does not matter how soon they had stopped.
#[tokio::test]
async fn replaced_hosts_that_never_noted_their_archive_acknowledge_nothing_once_it_is_emptied() {
    let (mut old, new) = start_with_spare_hosts(LEASE).await;
    for name in REPLICAS {
        old.kill(name).await;
    }
    bootstrap(&new, &["--old-hosts-off"]).await.succeeded();
    new.until_ready("ledger-1").await;
    mount_an_empty_folder(&old);
    REPLICAS.iter().for_each(|name| restart_on_the_mount(&mut old, name));
    tokio::join!(
        until_it_needs(&old, "ledger-1", "operator"),
        assert_serves_nobody(&old, 10 * RESTORE_LOSS)
    );
}

async fn freeze_through_a_takeover(meanwhile: fn(&Devnet)) -> (Devnet, Devnet) {
    let (mut old, new) = start_with_spare_hosts(LEASE).await;
    use_a_mount(&mut old, &REPLICAS).await;
    signal(&old, Signal::SIGSTOP);
    meanwhile(&old);
    take_over(&new).await;
    wake_to_waiting_requests(&old).await;
    (old, new)
}

async fn wake_to_waiting_requests(old: &Devnet) {
    let wake = async {
        // The requests are waiting in the frozen node's sockets by then.
        sleep(Duration::from_millis(500)).await;
        signal(old, Signal::SIGCONT);
    };
    let (read, written, ()) = tokio::join!(
        join_all((0..8).map(|_| reads(old))),
        join_all((0..8).map(|_| transfers(old))),
        wake
    );
    assert!(!read.contains(&true), "a replaced host has answered a read");
    assert!(!written.contains(&true), "a replaced host has acknowledged a transfer");
}

#[tokio::test]
async fn hosts_that_were_replaced_while_frozen_serve_nobody_when_they_wake() {
    until_superseded(&freeze_through_a_takeover(|_| {}).await.0).await;
}

#[tokio::test]
async fn replaced_hosts_that_wake_without_the_archive_serve_nobody() {
    let (old, _new) = freeze_through_a_takeover(unmount).await;
    assert_serves_nobody(&old, RESTORE_LOSS).await;
    until_status_says(&old, 1, "kestrel replica confirm-epoch --for").await;
    mount(&old);
    until_superseded(&old).await;
}

#[tokio::test]
async fn replaced_hosts_that_wake_to_an_emptied_archive_acknowledge_nothing() {
    let (old, _new) = freeze_through_a_takeover(mount_an_empty_folder).await;
    assert_serves_nobody(&old, 6 * RESTORE_LOSS).await;
    until_it_needs(&old, "ledger-1", "operator").await;
}

#[tokio::test]
async fn a_takeover_says_what_it_waits_for_and_the_operator_can_end_that() {
    let (mut old, new) = start_with_spare_hosts(&[]).await;
    let started = bootstrap(&new, &[]).await.succeeded();
    assert!(started.contains("serves nobody for 11m"), "{started}");
    until_superseded(&old).await;
    for name in REPLICAS {
        until_it_needs(&new, name, "time").await;
    }
    until_status_says(&new, 1, "the old hosts' lease may last for 10m").await;
    let extended = new.run(&["replica", "confirm-epoch", "--for", "1h"]).await;
    assert!(
        extended.code == Some(1) && extended.stdout.contains("--old-hosts-off"),
        "{extended:?}"
    );
    assert!(!reads(&new).await);
    old.stop().await;
    new.run(&["replica", "confirm-epoch", "--old-hosts-off"]).await.succeeded();
    eventually("a read", async || reads(&new).await.then_some(())).await;
}

#[tokio::test]
async fn running_replicas_that_are_forced_wait_out_the_lease_and_then_go_on_by_themselves() {
    let mut net = Devnet::start(&[ONE_OF_EACH, LEASE].concat()).await;
    let replicas =
        ["ledger", "log"].map(|role| [1, 2, 3].map(|it| format!("{role}-{it}"))).concat();
    // With no further block, none can rest on records that the surviving log lacks.
    net.kill("builder-1").await;
    until_archived(&net).await;
    for name in &replicas {
        net.kill(name).await;
    }
    for name in &replicas {
        if !name.ends_with("-1") {
            fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        }
        net.restart(name);
    }
    let can_go_on =
        async || net.run(&["replica", "recover"]).await.stdout.find("with --force ledger,log");
    eventually("two halted groups", can_go_on).await;
    let forced = net
        .run(&["replica", "recover", "--force", "ledger,log", "--replace", "1"])
        .await
        .succeeded();
    assert_eq!(forced.matches("serves nobody for 22s").count(), 2, "{forced}");
    until_it_needs(&net, "log-1", "time").await;
    net.restart("builder-1");
    for name in &replicas {
        net.until_ready(name).await;
    }
    crate::restoring::reopen_with_consent(&net).await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
}

#[tokio::test]
async fn a_chain_outlasts_its_lease_only_at_the_operators_word_which_a_recovery_heeds() {
    let mut net = start_on_a_mount(LEASE, &REPLICAS).await;
    until_status_says(&net, 0, "The lease lasts").await;
    unmount(&net);
    let alert = async || {
        let metrics = reqwest::Client::builder().no_proxy().build().unwrap();
        let metrics = metrics.get(format!("{}/metrics", net.node("ledger-1").ops)).send().await;
        let text = metrics.ok()?.text().await.ok()?;
        text.contains("kestrel_ledger_lease_failing 1").then_some(())
    };
    eventually("the alert", alert).await;
    until_it_needs(&net, "ledger-1", "archive").await;
    assert!(!transfers(&net).await);

    let extend = |time| ["replica", "confirm-epoch", "--for", time];
    for wrong in ["0s", "8d", "soon", "5500ms"] {
        net.run(&extend(wrong)).await.failed_naming(&[wrong]);
    }
    net.run(&extend("5s")).await.succeeded();
    sleep(Duration::from_secs(5)).await;
    assert!(!transfers(&net).await, "an extension has outlasted its time");
    net.run(&extend("1h")).await.succeeded();
    until_it_transfers(&net).await;
    until_status_says(&net, 1, "under an operator's extension").await;
    mount(&net);
    until_status_says(&net, 0, "Epoch 1 in the archive").await;

    net.kill("ledger-1").await;
    let config = net.node("ledger-1").config.to_str().unwrap();
    let force = ["replica", "recover", "--config", config, "--force", "--replace", "1"];
    net.run(&force).await.failed_naming(&["without the archive until", "--old-hosts-off"]);
}

#[tokio::test]
async fn a_replica_without_the_archive_has_the_other_group_read_it() {
    let mut net = start_on_a_mount(SHORT_LEASE, &["ledger-1"]).await;
    net.kill("ledger-1").await;
    unmount(&net);
    net.restart("ledger-1");
    until_it_transfers(&net).await;
    sleep(RESTORE_LOSS).await;
    until_it_transfers(&net).await;
}

#[tokio::test]
async fn replicas_that_restart_in_turn_while_the_archive_is_away_borrow_the_lease() {
    let mut net = Devnet::start(ONE_OF_EACH).await;
    fs::rename(net.home().join(".kestrel/archive"), net.home().join("away")).unwrap();
    for name in ["ledger-1", "ledger-2", "ledger-3"] {
        net.kill(name).await;
        net.restart(name);
        net.until_ready(name).await;
    }
    until_it_transfers(&net).await;
    until_status_says(&net, 1, "has missed a renewal, and stops in").await;
}

#[tokio::test]
async fn a_second_confirmation_extends_the_group_that_the_first_one_missed() {
    let mut net = start_on_a_mount(&[], &REPLICAS).await;
    net.kill("ledger-1").await;
    unmount(&net);
    let extends = async |net: &Devnet, name| {
        let is_extended = |it: &str| it.starts_with(name) && it.contains("without the archive for");
        net.run(&["replica", "confirm-epoch"]).await.stdout.lines().any(is_extended).then_some(())
    };
    eventually("the log's extension", async || extends(&net, "log-1").await).await;
    net.restart("ledger-1");
    eventually("the ledger's extension", async || extends(&net, "ledger-1").await).await;
    until_it_transfers(&net).await;
}

/// To these hosts, no time passes but on their wall clocks.
#[tokio::test]
async fn a_pause_that_only_the_wall_clock_shows_ends_the_lease() {
    let net = start_on_a_mount(&[], &REPLICAS).await;
    unmount(&net);
    let control = Control::beside(&net.node("ledger-1").config);
    control.add("test", &Fault::Clock { offset_ms: 3_600_000 }).unwrap();
    eventually("the leap", async || control.apply().await.ok()).await;
    assert_serves_nobody(&net, RESTORE_LOSS).await;
    mount(&net);
    until_it_transfers(&net).await;
}

#[tokio::test]
async fn a_chain_that_restarts_on_an_emptied_archive_goes_on_at_the_operators_word() {
    let mut net = start_small(&["--logs", "1"]).await;
    let stop_and_empty = async |net: &mut Devnet| {
        net.stop().await;
        let archive = net.home().join(".kestrel/archive");
        fs::remove_dir_all(&archive).and_then(|()| fs::create_dir(&archive)).unwrap();
    };
    // Starting a devnet is such a word.
    stop_and_empty(&mut net).await;
    net.resume(&[]).await;
    until_it_transfers(&net).await;

    stop_and_empty(&mut net).await;
    REPLICAS.iter().for_each(|name| net.restart(name));
    for name in REPLICAS {
        until_it_needs(&net, name, "operator").await;
    }
    assert_serves_nobody(&net, RESTORE_LOSS).await;
    net.run(&["replica", "confirm-epoch"]).await.succeeded();
    until_it_transfers(&net).await;
}

#[tokio::test]
async fn either_store_renews_the_lease_so_a_takeover_claims_in_both_or_names_one_as_gone() {
    let stores = tempfile::tempdir().unwrap();
    let [second, away] = ["second", "away"].map(|name| stores.path().join(name));
    fs::create_dir(&second).unwrap();
    let flags = [SHORT_LEASE, &["--second-archive", second.to_str().unwrap()]].concat();
    let (mut old, new) = start_with_spare_hosts(&flags).await;
    use_a_mount(&mut old, &REPLICAS).await;
    until_status_says(&old, 0, "The lease lasts").await;
    unmount(&old);
    sleep(RESTORE_LOSS).await;
    until_it_transfers(&old).await;

    fs::rename(&second, &away).unwrap();
    bootstrap(&new, &[]).await.succeeded();
    for name in REPLICAS {
        until_it_needs(&new, name, "operator").await;
    }
    tokio::join!(
        until_status_says(&new, 1, "--gone-store second"),
        assert_serves_nobody(&new, RESTORE_LOSS)
    );
    new.run(&["replica", "confirm-epoch", "--gone-store", "second"]).await.succeeded();
    new.until_ready("ledger-1").await;
    assert_serves_nobody(&old, RESTORE_LOSS).await;
}

#[tokio::test]
async fn a_takeover_from_hosts_that_are_off_warns_of_a_store_that_they_could_come_back_to() {
    let second = tempfile::tempdir().unwrap();
    let flags = ["--second-archive", second.path().to_str().unwrap()];
    let (mut old, new) = start_with_spare_hosts(&flags).await;
    until_status_says(&old, 0, "The lease lasts").await;
    old.stop().await;
    second.close().unwrap();
    let started = bootstrap(&new, &["--old-hosts-off"]).await;
    assert_eq!(started.stderr.matches("--gone-store second").count(), 2, "{started:?}");
    for name in REPLICAS {
        until_it_needs(&new, name, "operator").await;
    }
    new.run(&["replica", "confirm-epoch", "--gone-store", "second"]).await.succeeded();
    eventually("a read", async || reads(&new).await.then_some(())).await;
}

/// Release 0.5.0 leaves such an archive.
#[tokio::test]
async fn hosts_that_never_held_a_lease_get_one_by_themselves_and_cannot_be_waited_out() {
    let (mut old, new) = start_with_spare_hosts(&[]).await;
    old.stop().await;
    objects(&old, "/epochs/lease-").iter().for_each(|it| fs::remove_file(it).unwrap());
    bootstrap(&new, &[]).await.failed_naming(&["hold no lease", "--old-hosts-off"]);
    REPLICAS.iter().for_each(|name| old.restart(name));
    until_it_transfers(&old).await;
}

/// Forces the ledger while the archive is away, and later starts it on its disk from before that.
async fn wake_after_a_recovery(meanwhile: impl AsyncFnOnce(&mut Devnet)) -> Devnet {
    let mut net = start_small(&["--logs", "1"]).await;
    until_archived(&net).await;
    net.stop().await;
    let ledger = net.node("ledger-1").clone();
    keep_disk(&ledger);
    force_naming_nothing(&net, ledger.config.to_str().unwrap()).await;
    meanwhile(&mut net).await;
    net.kill("ledger-1").await;

    fs::remove_dir_all(&ledger.data_dir).unwrap();
    fs::rename(ledger.data_dir.with_extension("old"), &ledger.data_dir).unwrap();
    kestrel_raft::admin::erase_mark(&ledger.data_dir).unwrap();
    net.restart("ledger-1");
    net
}

fn move_archive(net: &Devnet, from: &str, to: &str) {
    let [from, to] = [from, to].map(|name| net.home().join(".kestrel").join(name));
    fs::rename(from, to).unwrap();
}

#[tokio::test]
async fn hosts_that_wake_after_a_recovery_without_the_archive_acknowledge_nothing() {
    let serve_and_claim = async |net: &mut Devnet| {
        move_archive(net, "archive", "away");
        net.restart_as_the_chain("ledger-1").await;
        move_archive(net, "away", "archive");
        let claim = async || objects(net, "/epochs/lease-ledger-2_").pop();
        eventually("its claim", claim).await;
    };
    let net = wake_after_a_recovery(serve_and_claim).await;
    tokio::join!(
        until_it_needs(&net, "ledger-1", "operator"),
        assert_serves_nobody(&net, RESTORE_LOSS)
    );
    // The recovery may have been a trial on a copied disk.
    net.run(&["replica", "confirm-epoch", "--old-hosts-off"]).await.succeeded();
    until_it_transfers(&net).await;
}

/// So the old hosts are the only chain, and such a trial on a copied disk does not stop them.
#[tokio::test]
async fn a_recovery_that_has_named_nobody_serves_nobody_with_or_without_the_archive() {
    let wait = async |net: &mut Devnet| {
        move_archive(net, "archive", "away");
        net.restart("ledger-1");
        tokio::join!(
            until_it_needs(net, "ledger-1", "archive"),
            assert_serves_nobody(net, RESTORE_LOSS)
        );
        move_archive(net, "away", "archive");
        eventually("its epoch", async || objects(net, "/epochs/2.mark").pop()).await;
        tokio::join!(
            until_it_needs(net, "ledger-1", "operator"),
            assert_serves_nobody(net, RESTORE_LOSS)
        );
    };
    wake_after_a_recovery(wait).await.until_ready("ledger-1").await;
}
