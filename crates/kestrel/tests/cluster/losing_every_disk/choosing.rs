//! The archive holds several histories, and a restore takes the chain's or none.

use std::{fs, process::Command, time::Duration};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_protocol::{
    Role,
    log::{ControlRecord, Publish},
};

use kestrel_retention::RESTORE_LOSS;

use super::{bring_back, destroy, is_final, objects, restore, start_small, until_archived};
use crate::harness::{Devnet, eventually, pay};

const PAYEE: Address = Address::repeat_byte(1);

/// Moves every data folder of a stopped devnet from one extension to another.
pub fn move_disks(net: &Devnet, from: &str, to: &str) {
    for node in &net.client.cluster.nodes {
        let [from, to] = [from, to].map(|extension| node.data_dir.with_extension(extension));
        fs::remove_dir_all(&to).ok();
        fs::rename(from, to).unwrap();
    }
}

/// Stops the devnet, keeps its disks, and starts the backup `monday` on the same archive.
pub async fn start_a_drill(net: &mut Devnet) {
    net.stop().await;
    move_disks(net, "", "live");
    for name in ["log-1", "ledger-1"] {
        let config = net.node(name).config.to_str().unwrap();
        net.run(&["restore", "monday", "--config", config]).await.succeeded();
    }
    net.resume(&[]).await;
}

pub async fn end_the_drill(net: &mut Devnet) {
    net.stop().await;
    move_disks(net, "live", "");
    net.resume(&[]).await;
}

#[tokio::test]
async fn a_restore_that_was_given_up_does_not_take_the_chains_place() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    start_a_drill(&mut net).await;
    net.run(&["operator", "reopen"]).await.succeeded();
    let given_up = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    end_the_drill(&mut net).await;
    let paid = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    // Without the leaders' notes, as in an archive of release 0.2.0, nothing says which is the chain.
    let notes = objects(&net, "/ledger/seen/");
    notes.iter().for_each(|note| fs::remove_file(note).unwrap());
    let refused = restore(&net, "log-1").await;
    notes.iter().for_each(|note| fs::write(note, "").unwrap());
    refused.failed_naming(&["--history", "generation 0", "generation 1"]);

    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await && !is_final(&net, given_up).await);
    assert_eq!(net.status().await["generation"], 2);
}

#[tokio::test]
async fn a_log_that_was_forced_is_not_paired_with_blocks_of_the_records_that_it_lost() {
    let mut net = start_small(&["--logs", "1"]).await;
    let log = net.node("log-1").clone();
    let old = log.data_dir.with_extension("old");
    net.kill("log-1").await;
    assert!(Command::new("cp").arg("-R").args([&log.data_dir, &old]).status().unwrap().success());
    net.restart("log-1");
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    net.kill("log-1").await;
    fs::remove_dir_all(&log.data_dir).unwrap();
    fs::rename(old, &log.data_dir).unwrap();
    let config = log.config.to_str().unwrap();
    net.run(&["replica", "recover", "--config", config, "--force"]).await.succeeded();
    net.restart("log-1");
    net.until_ready("log-1").await;
    // Other records take the log past the ledger's head again.
    let records = Publish(vec![ControlRecord::Forged(Vec::new()); 200]);
    let verifier = net.acting_as("verifier-1").group(Role::Log);
    let has_regrown = async || {
        verifier.call(&records, Duration::from_secs(10)).await.ok();
        let backup = net.run(&["backup", "mixed"]).await;
        Some(backup).filter(|ran| !ran.stderr.contains("needs the log's first"))
    };
    eventually("the log grow back", has_regrown).await.failed_naming(&["other records"]);
    until_archived(&net).await;

    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn a_second_loss_before_the_new_generations_first_snapshot_is_restored_too() {
    let mut net = start_small(&["--logs", "1"]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    let earlier = objects(&net, "/ledger/");
    bring_back(&mut net, &[]).await;
    eventually("a piece of the new log", async || objects(&net, "/log/tail/1-").pop()).await;
    destroy(&mut net).await;
    let later = objects(&net, "/ledger/").into_iter().filter(|it| !earlier.contains(it));
    later.for_each(|object| fs::remove_file(object).unwrap());
    // Only the archive says now that generation 1 has been used.
    fs::remove_file(net.home().join(".kestrel/bootstrap.json")).unwrap();

    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
    assert_eq!(net.status().await["generation"], 2);
}

#[tokio::test]
async fn a_backup_that_was_restored_by_mistake_does_not_hide_what_it_undid() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    // Up to twice what a restore from the archive may lose is taken for such a restore.
    tokio::time::sleep(2 * RESTORE_LOSS).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    start_a_drill(&mut net).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/1-").pop()).await;
    destroy(&mut net).await;

    let refused = restore(&net, "ledger-1").await;
    let listed = refused.stderr.lines().find(|line| line.contains("(generation 0")).unwrap();
    let name = listed.split_whitespace().next().unwrap().to_owned();
    refused.failed_naming(&["never reopened", "--history"]);
    bring_back(&mut net, &["--history", &name]).await;
    assert!(is_final(&net, paid).await);
}
