//! The archive holds several histories, and a restore takes the chain's or none.

mod witnesses;

use std::{collections::HashSet, fs, path::PathBuf, process::Command, time::Duration};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_node::cluster::ClusterNode;
use kestrel_protocol::{
    Role,
    log::{ControlRecord, Publish},
};

use kestrel_retention::RESTORE_LOSS;

use super::{
    bring_back, destroy, is_final, objects, restore, restore_backup, start_small, until_archived,
    until_status_says,
};
use crate::harness::{Devnet, coins, eventually, pay};

const PAYEE: Address = Address::repeat_byte(1);
pub const RAN_AGAIN: &str = "old folders merely ran again";
const UNDOES_A_RESTORE: &str = "would undo that restore";
const REACHES_FURTHER: &str = "The archive reaches further";

/// Moves every data folder of a stopped devnet from one extension to another.
pub fn move_disks(net: &Devnet, from: &str, to: &str) {
    for node in &net.client.cluster.nodes {
        let [from, to] = [from, to].map(|extension| node.data_dir.with_extension(extension));
        fs::remove_dir_all(&to).ok();
        fs::rename(from, to).unwrap();
    }
}

/// Stops the devnet, keeps its disks, and starts the backup `monday` on the same archive, with
/// neither `--drill` nor `--replace`.
pub async fn start_a_drill(net: &mut Devnet) {
    net.stop().await;
    move_disks(net, "", "live");
    restore_backup(net).await;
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
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
    let given_up = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    end_the_drill(&mut net).await;
    let paid = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    until_status_says(&net, 1, "kestrel bootstrap --replace 2").await;
    until_archived(&net).await;
    destroy(&mut net).await;

    // Without the epochs, as in an archive of an earlier release, nothing says which is the chain.
    let epochs = objects(&net, "/epochs/")[0].parent().unwrap().to_owned();
    fs::rename(&epochs, net.home().join("epochs")).unwrap();
    let refused = restore(&net, "log-1").await;
    fs::rename(net.home().join("epochs"), epochs).unwrap();
    refused.failed_naming(&["--history", "generation 0", "generation 1"]);

    // Each has a final payment, and old hosts that return after the chain's death leave the same.
    let first = refused_for_want_of_a_choice(&net, RAN_AGAIN).await;
    bring_back(&mut net, &["--history", &first]).await;
    assert!(is_final(&net, paid).await && !is_final(&net, given_up).await);
    assert_eq!(net.status_with("generation").await["generation"], 2);
}

#[tokio::test]
async fn a_drill_that_begins_after_the_chain_has_stopped_does_not_take_its_place() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    start_a_drill(&mut net).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
    until_archived(&net).await;
    destroy(&mut net).await;
    let first = refused_for_want_of_a_choice(&net, "may be a drill").await;

    // The operator picks the drill by mistake. What that gives up can still be named.
    let refused = restore(&net, "log-1").await;
    let listed = refused.stderr.lines().find(|line| line.contains("(generation 1"));
    bring_back(&mut net, &["--history", listed.unwrap().split_whitespace().next().unwrap()]).await;
    until_histories_have_snapshots(&net, 3).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &["--history", &first]).await;
    assert!(is_final(&net, paid).await, "the drill was restored");
}

#[tokio::test]
async fn a_log_that_was_forced_is_not_paired_with_blocks_of_the_records_that_it_lost() {
    force_a_log_that_lacks_a_blocks_records(force_as_advised).await;
}

#[tokio::test]
async fn a_log_that_was_forced_without_the_archive_is_not_paired_with_blocks_that_it_lost() {
    force_a_log_that_lacks_a_blocks_records(force_naming_nothing).await;
}

async fn force_a_log_that_lacks_a_blocks_records(force: impl AsyncFn(&Devnet, &str)) {
    let mut net = start_small(&["--logs", "1"]).await;
    let log = net.node("log-1").clone();
    let old = log.data_dir.with_extension("old");
    net.kill("log-1").await;
    keep_disk(&log);
    net.restart("log-1");
    net.until_ready("log-1").await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    net.kill("log-1").await;
    fs::remove_dir_all(&log.data_dir).unwrap();
    fs::rename(old, &log.data_dir).unwrap();
    let config = log.config.to_str().unwrap();
    let warned = net.run(&["replica", "recover", "--config", config]).await.succeeded();
    assert!(warned.contains(REACHES_FURTHER), "{warned}");
    force(&net, config).await;
    net.restart_as_the_chain("log-1").await;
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
    for name in ["log-1", "ledger-1"] {
        restore(&net, name).await.failed_naming(&["only it accepted", "--accept-loss"]);
    }
    bring_back(&mut net, &["--accept-loss"]).await;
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
    assert_eq!(net.status_with("generation").await["generation"], 2);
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
    let is_told = async || net.run(&["status"]).await.stdout.contains("restore with --history 1-");
    eventually("a note in the status", async || is_told().await.then_some(())).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    let first = refused_for_want_of_a_choice(&net, "may be a drill").await;
    bring_back(&mut net, &["--history", &first]).await;
    assert!(is_final(&net, paid).await);
}

/// Returns the name of the chain's first history, which the refusal must offer.
async fn refused_for_want_of_a_choice(net: &Devnet, why: &str) -> String {
    let refused = restore(net, "ledger-1").await;
    let listed = refused.stderr.lines().find(|line| line.contains("-0 (generation 0"));
    let name = listed.and_then(|line| line.split_whitespace().next()).map(str::to_owned);
    refused.failed_naming(&[why, "--history"]);
    name.unwrap()
}

async fn force_as_advised(net: &Devnet, config: &str) {
    net.force(&["replica", "recover", "--config", config, "--force"]).await.succeeded();
}

/// A group must be able to go on while the archive is away. It claims its epoch later, and serves
/// once the operator has confirmed it.
pub async fn force_naming_nothing(net: &Devnet, config: &str) {
    let [archive, away] = ["archive", "away"].map(|name| net.home().join(".kestrel").join(name));
    fs::rename(&archive, &away).unwrap();
    force_as_advised(net, config).await;
    fs::rename(&away, &archive).unwrap();
}

pub fn keep_disk(node: &ClusterNode) {
    let paths = [&node.data_dir, &node.data_dir.with_extension("old")];
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
}

async fn start_with_a_kept_disk() -> (Devnet, ClusterNode) {
    let mut net = start_small(&["--logs", "1"]).await;
    let ledger = net.node("ledger-1").clone();
    net.kill("ledger-1").await;
    keep_disk(&ledger);
    net.restart("ledger-1");
    (net, ledger)
}

async fn until_histories_have_snapshots(net: &Devnet, count: usize) {
    let history = |path: &PathBuf| Some(path.file_name()?.to_str()?.split_once('_')?.0.to_owned());
    let has_them = async || {
        let found = HashSet::<_>::from_iter(objects(net, "/snapshots/").iter().flat_map(history));
        (found.len() >= count).then_some(())
    };
    eventually("a snapshot of each history", has_them).await;
}

#[tokio::test]
async fn forced_recoveries_that_were_never_reopened_do_not_hide_what_the_first_undid() {
    let (mut net, ledger) = start_with_a_kept_disk().await;
    tokio::time::sleep(2 * RESTORE_LOSS).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    net.kill("ledger-1").await;
    fs::remove_dir_all(&ledger.data_dir).unwrap();
    fs::rename(ledger.data_dir.with_extension("old"), &ledger.data_dir).unwrap();
    // The second recovery loses nothing.
    for count in [2, 3] {
        let config = ledger.config.to_str().unwrap();
        force_naming_nothing(&net, config).await;
        net.restart_as_the_chain("ledger-1").await;
        until_histories_have_snapshots(&net, count).await;
        until_archived(&net).await;
        net.kill("ledger-1").await;
    }
    destroy(&mut net).await;

    let first = refused_for_want_of_a_choice(&net, "may be a drill").await;
    bring_back(&mut net, &["--history", &first]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn a_trial_recovery_on_a_copied_disk_does_not_take_the_chains_place_by_being_reopened() {
    let (mut net, ledger) = start_with_a_kept_disk().await;
    net.until_ready("ledger-1").await;
    tokio::time::sleep(RESTORE_LOSS + Duration::from_secs(3)).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    net.kill("ledger-1").await;
    fs::remove_dir_all(&ledger.data_dir).unwrap();
    fs::rename(ledger.data_dir.with_extension("old"), &ledger.data_dir).unwrap();
    let config = ledger.config.to_str().unwrap();
    force_naming_nothing(&net, config).await;
    net.restart_as_the_chain("ledger-1").await;
    until_histories_have_snapshots(&net, 2).await;
    crate::restoring::reopen_with_consent(&net).await;
    let is_told = async || net.run(&["status"]).await.stdout.contains("restore with --history 0-");
    eventually("a note in the status", async || is_told().await.then_some(())).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    let first = refused_for_want_of_a_choice(&net, "may be a drill").await;
    bring_back(&mut net, &["--history", &first]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn a_trial_recovery_on_a_disk_from_before_a_restore_does_not_take_the_chains_place() {
    let (mut net, ledger) = start_with_a_kept_disk().await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    tokio::time::sleep(RESTORE_LOSS + Duration::from_secs(3)).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    fs::remove_dir_all(&ledger.data_dir).ok();
    fs::rename(ledger.data_dir.with_extension("old"), &ledger.data_dir).unwrap();
    let config = ledger.config.to_str().unwrap();
    let recover = ["replica", "recover", "--config", config, "--force"];
    assert!(net.run(&recover[..4]).await.succeeded().contains(UNDOES_A_RESTORE));
    let archived = objects(&net, "");
    net.run(&recover).await.failed_naming(&[UNDOES_A_RESTORE, "generation 1", "--replace 1,2"]);
    assert_eq!(objects(&net, ""), archived);
    fs::remove_dir_all(&ledger.data_dir).unwrap();

    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn folders_from_before_a_restore_that_merely_run_again_do_not_take_the_chains_place() {
    let mut net = start_small(&["--logs", "1"]).await;
    let ledger = net.node("ledger-1").clone();
    until_archived(&net).await;
    net.kill("ledger-1").await;
    keep_disk(&ledger);
    // The log archives the records of the ledger's last blocks. Its next piece may be older.
    witnesses::until_more_objects(&net, "/log/tail/", 2).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    tokio::time::sleep(RESTORE_LOSS + Duration::from_secs(3)).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    fs::rename(ledger.data_dir.with_extension("old"), &ledger.data_dir).unwrap();
    kestrel_raft::admin::erase_mark(&ledger.data_dir).unwrap();
    let before = objects(&net, "/ledger/entries/0-").len();
    net.restart_as_the_chain("ledger-1").await;
    let has_run = async || {
        let has_noted = !objects(&net, ".contested").is_empty();
        (has_noted && objects(&net, "/ledger/entries/0-").len() > before).then_some(())
    };
    eventually("it to archive again", has_run).await;
    net.kill("ledger-1").await;
    fs::remove_dir_all(&ledger.data_dir).unwrap();
    let ran = restore(&net, "ledger-1").await;
    assert!(ran.code != Some(0), "the old folders took the chain's place: {ran:?}");
    let listed = ran.stderr.lines().find(|line| line.contains("(generation 1"));
    let name = listed.and_then(|line| line.split_whitespace().next()).map(str::to_owned);
    ran.failed_naming(&[RAN_AGAIN, "--history"]);
    bring_back(&mut net, &["--history", &name.unwrap()]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn old_hosts_that_take_a_payment_and_are_forced_do_not_take_the_chains_place() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    start_a_drill(&mut net).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
    net.client.live_allocation(0, 1, coins(1)).await.unwrap();
    until_archived(&net).await;
    end_the_drill(&mut net).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    net.kill("ledger-1").await;
    let config = net.node("ledger-1").config.to_str().unwrap();
    let force = ["replica", "recover", "--config", config, "--force"];
    net.run(&force).await.failed_naming(&[UNDOES_A_RESTORE]);
    force_naming_nothing(&net, config).await;
    net.restart_as_the_chain("ledger-1").await;
    until_histories_have_snapshots(&net, 3).await;
    eventually("its claim", async || objects(&net, "/epochs/3.mark").pop()).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    restore(&net, "log-1").await.failed_naming(&[RAN_AGAIN, "--history", "generation 1"]);
}

#[tokio::test]
async fn a_restore_that_replaced_the_chain_is_undone_by_recoveries_that_name_it() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_histories_have_snapshots(&net, 1).await;
    start_a_drill(&mut net).await;
    net.run(&["bootstrap", "--replace", "1"]).await.succeeded();
    crate::restoring::reopen_with_consent(&net).await;
    let undone = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    until_archived(&net).await;
    net.stop().await;
    move_disks(&net, "live", "");
    for name in ["ledger-1", "log-1"] {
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
    until_status_says(&net, 1, "Epoch 4,5").await;
    until_histories_have_snapshots(&net, 3).await;
    until_archived(&net).await;
    net.kill("ledger-1").await;
    net.kill("log-1").await;
    move_disks(&net, "", "lost");
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await && !is_final(&net, undone).await);
}

#[tokio::test]
async fn old_folders_do_not_drop_what_a_restored_log_accepted_during_the_review() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    start_a_drill(&mut net).await;
    // Only an rpc node that has not heard of the review would accept it.
    let payment = kestrel_chain::testing::Wallet::new(0).pay(0, PAYEE, 1);
    crate::forging::append(&net.acting_as("rpc-1"), &[payment]).await;
    until_archived(&net).await;
    end_the_drill(&mut net).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    restore(&net, "log-1").await.failed_naming(&[RAN_AGAIN, "--history", "generation 1"]);
}

#[tokio::test]
async fn a_restore_that_was_given_up_unused_leaves_no_choice_to_make() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    start_a_drill(&mut net).await;
    until_histories_have_snapshots(&net, 2).await;
    until_archived(&net).await;
    end_the_drill(&mut net).await;
    let paid = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn recoveries_that_lost_nothing_leave_no_choice_to_make() {
    restore_after_recoveries_that_lost_nothing(force_as_advised).await;
}

#[tokio::test]
async fn recoveries_without_the_archive_that_lost_nothing_leave_no_choice_to_make() {
    restore_after_recoveries_that_lost_nothing(force_naming_nothing).await;
}

async fn restore_after_recoveries_that_lost_nothing(force: impl AsyncFn(&Devnet, &str)) {
    let mut net = start_small(&["--logs", "1"]).await;
    let config = net.node("ledger-1").config.to_str().unwrap().to_owned();
    for count in [2, 3] {
        // Each history outlives the loss that a recovery is allowed.
        tokio::time::sleep(RESTORE_LOSS + Duration::from_secs(3)).await;
        net.kill("ledger-1").await;
        force(&net, &config).await;
        net.restart_as_the_chain("ledger-1").await;
        until_histories_have_snapshots(&net, count).await;
    }
    crate::restoring::reopen_with_consent(&net).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn a_recovery_says_so_if_the_archive_reaches_further_than_the_survivor() {
    let mut net = start_small(&[]).await;
    let survivors = ["ledger-1", "log-1"].map(|name| net.node(name).clone());
    let recover = ["replica", "recover", "--config", survivors[0].config.to_str().unwrap()];
    until_archived(&net).await;
    for node in &survivors {
        net.kill(&node.name).await;
        keep_disk(node);
    }
    assert!(!net.run(&recover).await.succeeded().contains(REACHES_FURTHER));
    survivors.iter().for_each(|node| net.restart(&node.name));
    until_archived(&net).await;
    for name in ["ledger-1", "log-1", "log-2", "log-3"] {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    for ClusterNode { data_dir, .. } in &survivors {
        fs::rename(data_dir.with_extension("old"), data_dir).unwrap();
    }
    assert!(net.run(&recover).await.succeeded().contains(REACHES_FURTHER));

    ["log-1", "log-2"].into_iter().for_each(|name| net.restart(name));
    let is_warned = async || {
        net.run(&["replica", "recover"]).await.stdout.contains(REACHES_FURTHER).then_some(())
    };
    eventually("the same of a replica that runs", is_warned).await;
}

#[tokio::test]
async fn the_second_store_alone_shows_a_ledger_that_it_is_on_old_disks() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    let mut net = start_small(&["--logs", "1", &flag]).await;
    until_histories_have_snapshots(&net, 1).await;
    net.stop().await;
    net.client.cluster.nodes.iter().for_each(keep_disk);
    let earlier = objects(&net, "");
    net.resume(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    let first = net.home().join(".kestrel/archive");
    let newest = objects(&net, "/ledger/entries/").remove(0);
    let copy = second.path().join(newest.strip_prefix(first).unwrap());
    eventually("a second copy", async || copy.exists().then_some(())).await;
    net.stop().await;

    // The first store is left as if it had been away since those disks.
    let later = objects(&net, "/ledger/").into_iter().filter(|it| !earlier.contains(it));
    later.for_each(|object| fs::remove_file(object).unwrap());
    move_disks(&net, "old", "");
    for name in ["log-1", "ledger-1"] {
        kestrel_raft::admin::erase_mark(&net.node(name).data_dir).unwrap();
    }
    net.resume(&[]).await;
    crate::restoring::until_review_has_begun(&net.client.cluster).await;
}

#[tokio::test]
async fn a_ledger_on_old_disks_takes_no_command_before_it_has_looked_at_the_archive() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.stop().await;
    keep_disk(net.node("ledger-1"));
    net.resume(&[]).await;
    until_archived(&net).await;
    net.stop().await;
    let folder = &net.node("ledger-1").data_dir;
    fs::remove_dir_all(folder)
        .and_then(|()| fs::rename(folder.with_extension("old"), folder))
        .unwrap();
    kestrel_raft::admin::erase_mark(folder).unwrap();

    net.restart("ledger-1");
    let (client, token) = (crate::harness::once(&net.client), &net.client.cluster.banks[0].token);
    let transfer = async |number: u32| {
        let params = serde_json::json!({ "commandId": number.to_string(), "recipient": "bank-02", "amount": "0x1" });
        loop {
            let done =
                client.ledger::<serde_json::Value>(token, "harrowgate_transfer", params.clone());
            assert!(done.await.is_err(), "it has moved cash on its old disks");
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        () = crate::restoring::until_review_has_begun(&net.client.cluster) => {}
        _ = futures::future::join_all((0..4).map(transfer)) => {}
    }
}

#[tokio::test]
async fn a_ledger_that_comes_back_on_old_disks_does_not_write_over_the_history_that_it_lost() {
    let mut net = start_small(&["--logs", "1"]).await;
    until_histories_have_snapshots(&net, 1).await;
    net.stop().await;
    net.client.cluster.nodes.iter().for_each(keep_disk);
    net.resume(&[]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    net.stop().await;
    // Every machine has rebooted and no follower remembers more, so only the archive can tell.
    move_disks(&net, "old", "");
    for name in ["log-1", "ledger-1"] {
        kestrel_raft::admin::erase_mark(&net.node(name).data_dir).unwrap();
    }
    net.resume(&[]).await;
    until_histories_have_snapshots(&net, 2).await;
    // A snapshot is of no use until the archived log has its blocks.
    until_archived(&net).await;
    assert_eq!(net.run(&["status"]).await.code, Some(1));
    destroy(&mut net).await;

    let first = refused_for_want_of_a_choice(&net, "may be a drill").await;
    // The log may have heard from the old disks under that name, however much later they started.
    bring_back(&mut net, &["--history", &first, "--accept-loss"]).await;
    assert!(is_final(&net, paid).await);
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}
