//! Epochs on real processes: drills, old hosts that were never stopped, old copies and old files.

mod leasing;

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_retention::{RESTORE_LOSS, epochs::date};
use nix::sys::signal::Signal;
use serde_json::json;

use super::{
    bring_back,
    choosing::{RAN_AGAIN, move_disks, start_a_drill},
    destroy, is_final, objects, restore, restore_backup, restore_with, start_small, until_archived,
    until_archived_by, until_status_says,
};
use crate::harness::{Devnet, eventually, outcome, pay};

const PAYEE: Address = Address::repeat_byte(1);
const REPLICAS: [&str; 2] = ["ledger-1", "log-1"];

fn contents(net: &Devnet) -> BTreeMap<PathBuf, Vec<u8>> {
    objects(net, "").into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Starts other hosts with the same keys and archive, restored with these `arguments`.
async fn restore_beside(old: &Devnet, arguments: &[&str]) -> Devnet {
    old.start_beside(async |home| {
        let copy = "tar -C \"$0\" -c --exclude=data --exclude=archive --exclude='*.log' \
            --exclude=cluster.json .kestrel | tar -x && ln -s \"$0\"/.kestrel/archive .kestrel";
        let mut shell = Command::new("sh");
        assert!(
            shell.args(["-c", copy]).arg(old.home()).current_dir(home).status().unwrap().success()
        );
        for name in REPLICAS {
            let config = format!(".kestrel/nodes/{name}/config.toml");
            let restore = [&["restore", "--config", &config], arguments].concat();
            crate::harness::kestrel(home, &restore).await.succeeded();
            if ["--drill", "--from-archive"].iter().all(|it| arguments.contains(it)) {
                until_archived(old).await;
            }
        }
    })
    .await
}

async fn until_superseded(net: &Devnet) {
    for name in REPLICAS {
        let alarm = async || net.client.node_status(net.node(name)).await?.alarm;
        let alarm = eventually("an old host to stop", alarm).await.to_string();
        assert!(alarm.contains("superseded") && alarm.contains("Epoch"), "{alarm}");
    }
}

#[tokio::test]
async fn a_drill_writes_nothing_and_a_real_restore_can_take_over_its_hosts() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    let record = || fs::read(net.home().join(".kestrel/bootstrap.json")).unwrap();
    let before = (contents(&net), record());

    bring_back(&mut net, &["--drill"]).await;
    let rehearsed = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    // A chain would have sealed and archived a segment by then.
    tokio::time::sleep(RESTORE_LOSS).await;
    assert!(is_final(&net, paid).await);
    until_status_says(&net, 0, "This is a DRILL").await;
    net.run(&["bootstrap", "--replace", "1"]).await.failed_naming(&["a drill replaces nothing"]);
    fs::create_dir(net.home().join("scratch")).unwrap();
    net.run(&["archive", "move", "scratch"]).await.failed_naming(&["a drill may not"]);
    net.run(&["backup", "rehearsal"]).await.succeeded();
    net.stop().await;
    let record = fs::read(net.home().join(".kestrel/bootstrap.json")).unwrap();
    assert!((contents(&net), record) == before, "the drill has left a trace");

    REPLICAS.iter().for_each(|name| fs::remove_dir_all(&net.node(name).data_dir).unwrap());
    let config = net.node("log-1").config.to_str().unwrap();
    net.run(&["restore", "rehearsal", "--config", config]).await.failed_naming(&["--drill"]);
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await && !is_final(&net, rehearsed).await);
    assert_eq!(net.status_with("generation").await["generation"], 1);
}

#[tokio::test]
async fn a_restore_stops_the_hosts_that_it_names_and_keeps_what_they_archived() {
    let mut old = start_small(&["--logs", "1"]).await;
    let paid = pay(&old.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&old).await;
    until_status_says(&old, 0, "Epoch 1 in the archive").await;
    let mut new =
        restore_beside(&old, &["--from-archive", super::LONG_AGO, "--replace", "1"]).await;
    until_superseded(&old).await;
    crate::restoring::reopen(&new).await;
    let later = pay(&new.client, DEV_KEYS[1], PAYEE).await;
    until_archived(&old).await;
    destroy(&mut new).await;
    destroy(&mut old).await;

    bring_back(&mut old, &[]).await;
    assert!(is_final(&old, paid).await && is_final(&old, later).await);
}

#[tokio::test]
async fn a_drill_runs_from_the_archive_of_a_chain_that_goes_on() {
    let live = start_small(&["--logs", "1"]).await;
    let paid = pay(&live.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&live).await;
    let mut drill = restore_beside(&live, &["--from-archive", "--drill"]).await;
    crate::restoring::until_review_has_begun(&drill.client.cluster).await;
    drill.run(&["operator", "reopen"]).await.succeeded();
    assert!(is_final(&drill, paid).await);
    drill.stop().await;
    fs::create_dir(drill.home().join("scratch")).unwrap();
    drill
        .run(&["archive", "move", "scratch", "--while-stopped"])
        .await
        .failed_naming(&["runs elsewhere"]);
    until_status_says(&live, 0, "Epoch 1 in the archive").await;
}

#[tokio::test]
async fn a_restore_that_the_other_groups_command_would_refuse_stops_nobody() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let segment = eventually("a segment", async || objects(&net, "/log/0").pop()).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    fs::write(&segment, vec![7; segment.metadata().unwrap().len() as usize]).unwrap();
    // This also checks that the archive has gained no epoch.
    restore_with(&net, "ledger-1", &["--replace", "1"]).await.failed_naming(&["damaged"]);
}

#[tokio::test]
async fn a_restore_does_not_start_unless_it_names_the_hosts_that_may_wake() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    destroy(&mut net).await;
    restore_backup(&net).await;
    REPLICAS.iter().for_each(|name| net.restart(name));
    let before = contents(&net);
    net.run(&["bootstrap"]).await.failed_naming(&["nothing was started", "--replace 1"]);
    assert!(contents(&net) == before, "the refusal has left a trace");
    net.run(&["bootstrap", "--replace", "1"]).await.succeeded();
}

async fn until_serving(net: &Devnet) {
    for node in &net.client.cluster.nodes {
        net.until_ready(&node.name).await;
    }
}

/// Restores a backup while the old hosts are too silent to object, and then wakes them.
async fn restore_beside_paused(old: &Devnet) -> Devnet {
    old.run(&["backup", "monday"]).await.succeeded();
    until_archived(old).await;
    REPLICAS.iter().for_each(|name| old.signal(name, Signal::SIGSTOP));
    let new = restore_beside(old, &[old.home().join("monday").to_str().unwrap()]).await;
    REPLICAS.iter().for_each(|name| old.signal(name, Signal::SIGCONT));
    new.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
    until_status_says(&new, 1, "kestrel bootstrap --replace 1").await;
    for group in ["ledger", "log"] {
        until_status_says(old, 1, &format!("the {group} serves nobody")).await;
    }
    new
}

#[tokio::test]
async fn old_hosts_that_outlive_a_restored_chain_do_not_take_its_place() {
    let mut old = start_small(&["--logs", "1"]).await;
    let mut new = restore_beside_paused(&old).await;
    pay(&new.client, DEV_KEYS[0], PAYEE).await;
    until_archived_by(&old, "1-").await;
    destroy(&mut new).await;
    // Nobody has named them, so the operator can go back to them.
    old.run(&["replica", "confirm-epoch", "--old-hosts-off"]).await.succeeded();
    until_serving(&old).await;
    pay(&old.client, DEV_KEYS[1], PAYEE).await;
    until_archived(&old).await;
    destroy(&mut old).await;
    restore(&old, "ledger-1").await.failed_naming(&[RAN_AGAIN, "--history", "generation 1"]);
}

#[tokio::test]
async fn naming_old_hosts_later_stops_them_and_settles_which_history_is_the_chain() {
    let mut old = start_small(&["--logs", "1", "--lease", "10s"]).await;
    let mut new = restore_beside_paused(&old).await;
    old.run(&["replica", "confirm-epoch"]).await.succeeded();
    until_serving(&old).await;
    let given_up = pay(&old.client, DEV_KEYS[1], PAYEE).await;
    new.run(&["bootstrap", "--replace", "7"]).await.failed_naming(&["no epoch 7"]);
    new.run(&["bootstrap", "--replace", "2"]).await.failed_naming(&["--replace 1"]);
    // This has to take the lease back first, and waits for that.
    until_status_says(&new, 1, "the log serves nobody").await;
    let declared = new.run(&["bootstrap", "--replace", "1"]).await;
    assert!(declared.stderr.contains("the old hosts' lease"), "{declared:?}");
    declared.succeeded();
    until_superseded(&old).await;
    let paid = pay(&new.client, DEV_KEYS[0], PAYEE).await;
    until_status_says(&new, 0, "Epoch 3 in the archive").await;
    until_archived(&old).await;
    destroy(&mut new).await;
    destroy(&mut old).await;

    bring_back(&mut old, &[]).await;
    assert!(is_final(&old, paid).await && !is_final(&old, given_up).await);
}

#[tokio::test]
async fn a_source_that_ends_before_the_operators_time_is_refused() {
    let now = || date(kestrel_net::unix_ms()).to_string();
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    until_archived(&net).await;
    let ran = now();
    until_archived(&net).await;
    destroy(&mut net).await;

    let later = date(kestrel_net::unix_ms() + 60_000).to_string();
    for name in REPLICAS {
        let refused = restore_with(&net, name, &["--not-before", &later, "--accept-loss"]).await;
        refused.failed_naming(&["--not-before", "would be lost", &later]);
        let config = net.node(name).config.to_str().unwrap();
        let refused =
            net.run(&["restore", "monday", "--config", config, "--not-before", &ran]).await;
        refused.failed_naming(&["--not-before", "would be lost"]);
        assert!(!net.node(name).data_dir.exists());
    }
    for unclear in ["yesterday", "2027-01-08", "2027-01-08T09:30:00", "1969-01-01T00:00:00Z"] {
        restore_with(&net, "log-1", &["--not-before", unclear]).await.failed_naming(&["a zone"]);
    }
    // The same reading of a clock is an hour later in the west, and an hour earlier in the east.
    let west = ran.replace('Z', "-01:00");
    restore_with(&net, "log-1", &["--not-before", &west]).await.failed_naming(&["would be lost"]);
    restore_with(&net, "log-1", &["--not-before", &later.replace('Z', "+01:00")]).await.succeeded();
    restore_with(&net, "ledger-1", &["--not-before", &ran]).await.succeeded();
}

#[tokio::test]
async fn an_old_record_gives_no_generation_twice_even_while_the_archive_is_away() {
    let mut net = start_small(&["--logs", "1"]).await;
    let [record, archive, away] =
        ["bootstrap.json", "archive", "away"].map(|name| net.home().join(".kestrel").join(name));
    let old_record = fs::read(&record).unwrap();
    net.run(&["backup", "monday"]).await.succeeded();
    destroy(&mut net).await;
    restore_backup(&net).await;
    net.resume(&[]).await;
    destroy(&mut net).await;
    // Only its epoch shows that generation 1 has been given.
    objects(&net, "/1-").iter().for_each(|object| fs::remove_file(object).unwrap());
    fs::write(&record, old_record).unwrap();
    fs::rename(&archive, &away).unwrap();

    restore_backup(&net).await;
    REPLICAS.iter().for_each(|name| net.restart(name));
    net.run(&["bootstrap"]).await.failed_naming(&["given twice", "--last-generation"]);
    fs::rename(&away, &archive).unwrap();
    net.run(&["bootstrap", "--replace", "1,2", "--old-hosts-off"]).await.succeeded();
    net.until_ready("ledger-1").await;
    assert_eq!(net.status_with("generation").await["generation"], json!(2));
}

#[tokio::test]
async fn a_front_follows_a_real_restore_that_takes_over_a_drills_hosts() {
    let mut net = start_small(&["--logs", "1", "--fronts", "1"]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &["--drill"]).await;
    until_status_says(&net, 0, "This is a DRILL").await;
    net.stop().await;

    REPLICAS.iter().for_each(|name| fs::remove_dir_all(&net.node(name).data_dir).unwrap());
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
    until_status_says(&net, 0, "Generation 1:").await;
}

#[tokio::test]
async fn a_front_that_keeps_its_folder_follows_a_restore_that_is_undone() {
    let mut net = start_small(&["--logs", "1", "--fronts", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    start_a_drill(&mut net).await;
    net.run(&["bootstrap", "--replace", "1"]).await.succeeded();
    until_archived(&net).await;
    net.stop().await;

    let front = &net.node("front-1").data_dir;
    fs::remove_dir_all(front.with_extension("live")).unwrap();
    fs::rename(front, front.with_extension("live")).unwrap();
    move_disks(&net, "live", "");
    for name in REPLICAS {
        let config = net.node(name).config.to_str().unwrap();
        let force = [
            "replica",
            "recover",
            "--config",
            config,
            "--force",
            "--replace",
            "3",
            "--old-hosts-off",
        ];
        net.run(&force).await.succeeded();
        net.restart(name);
        net.until_ready(name).await;
    }
    for name in ["rpc-1", "front-1"] {
        net.restart(name);
        net.until_ready(name).await;
    }
    let status = async || net.client.node_status(net.node("front-1")).await;
    let front = eventually("the front's status", status).await;
    assert_eq!(front.details["generation"], 0);
    assert_eq!(outcome(&net.client, paid).await.status, "finalized");
}

#[tokio::test]
async fn an_order_to_force_ends_although_the_group_went_on_only_while_its_replica_was_stopped() {
    let mut net = Devnet::start(&[crate::following::ONE_OF_EACH, &["--logs", "1"]].concat()).await;
    let [chosen, others @ ..] = ["ledger-1", "ledger-2", "ledger-3"];
    for name in others.into_iter().chain([chosen]) {
        net.kill(name).await;
    }
    let config = net.node(chosen).config.to_str().unwrap();
    net.force(&["replica", "recover", "--config", config, "--force"]).await.succeeded();
    others.into_iter().for_each(|name| net.restart(name));
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;

    for name in others {
        net.kill(name).await;
    }
    for name in others {
        let folder = &net.node(name).data_dir;
        fs::rename(folder, folder.with_extension("aside")).unwrap();
        net.restart(name);
    }
    net.restart(chosen);
    let has_ended = async || {
        let status = net.client.node_status(net.node(chosen)).await?;
        assert!(!status.ready, "the order has undone a final block");
        status.details.get("waitingFor")?.as_str()?.contains("call that off").then_some(())
    };
    eventually("the order to end", has_ended).await;
}
