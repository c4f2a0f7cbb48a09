//! With every data folder destroyed, the chain comes back from the archive alone.

mod amended;
mod choosing;
pub mod converting;
mod copies;
mod drawing;
mod last_copies;
mod late_epochs;
mod long_archive;
mod lost_objects;
mod mending;
mod moving;
mod numbering;
mod refusing;
mod replacing;
mod reviewing;
mod scrubbing;

use std::fs;

use alloy_primitives::{Address, B256, U64};
use kestrel::wallet::DEV_KEYS;
use kestrel_protocol::Role;
use kestrel_retention::RESTORE_LOSS;
use serde_json::{Value, json};

use crate::{
    archiving::files_under,
    following::ONE_OF_EACH,
    harness::{Devnet, Ran, coins, eventually, outcome, pay},
    load::Load,
    restoring::{ask, updates},
};

/// A time that every archive reaches, so that only the other witnesses can show a loss.
pub const LONG_AGO: &str = "--not-before=2000-01-01T00:00:00Z";

/// Where a test is not about leaders, a group of one starts and is forced soonest.
async fn start_small(flags: &[&str]) -> Devnet {
    Devnet::start(&[ONE_OF_EACH, &["--ledgers", "1"], flags].concat()).await
}

async fn destroy(net: &mut Devnet) {
    net.stop().await;
    net.client.cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
}

async fn restore(net: &Devnet, name: &str) -> Ran {
    restore_with(net, name, &[]).await
}

async fn restore_with(net: &Devnet, name: &str, flags: &[&str]) -> Ran {
    let needs_time =
        !["--not-before", "--accept-loss", "--drill"].iter().any(|it| flags.contains(it));
    restore_with_only(net, name, &[flags, needs_time.then_some(LONG_AGO).as_slice()].concat()).await
}

/// A restore that is refused must leave no trace.
async fn restore_with_only(net: &Devnet, name: &str, flags: &[&str]) -> Ran {
    // An rpc node that is still running may be uploading what an outage made it miss.
    let of_groups = || {
        let mut all = objects(net, "");
        all.retain(|it| !it.to_string_lossy().contains("/history/refusals/"));
        all
    };
    let (node, archived) = (net.node(name), of_groups());
    let (config, existed) = (node.config.to_str().unwrap(), node.data_dir.exists());
    let ran = net.run(&[&["restore", "--from-archive", "--config", config], flags].concat()).await;
    assert!(ran.code == Some(0) || node.data_dir.exists() == existed, "{ran:?}");
    assert_eq!(of_groups(), archived);
    ran
}

/// Restores both groups, and starts and reopens the chain.
async fn bring_back(net: &mut Devnet, flags: &[&str]) {
    restore_and_start(net, flags).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
}

async fn restore_and_start(net: &mut Devnet, flags: &[&str]) {
    for name in ["log-1", "ledger-1"] {
        restore_with(net, name, flags).await.succeeded();
    }
    net.resume(&[]).await;
}

async fn restore_backup(net: &Devnet) {
    for name in ["log-1", "ledger-1"] {
        let config = net.node(name).config.to_str().unwrap();
        net.run(&["restore", "monday", "--config", config]).await.succeeded();
    }
}

async fn until_status_says(net: &Devnet, code: i32, words: &str) {
    let says = async || {
        let ran = net.run(&["status"]).await;
        (ran.code == Some(code) && ran.stdout.contains(words)).then_some(())
    };
    eventually(&format!("a status that says {words}"), says).await;
}

async fn is_final(net: &Devnet, hash: B256) -> bool {
    // A node that has committed a new block has every earlier one.
    pay(&net.client, DEV_KEYS[9], Address::repeat_byte(9)).await;
    let status =
        async || net.client.rpc::<Value>("kestrel_getTransactionStatus", json!([hash])).await.ok();
    eventually("a status", status).await["status"] == "finalized"
}

/// The objects whose path has this part, the last first.
pub fn objects(net: &Devnet, part: &str) -> Vec<std::path::PathBuf> {
    let all = files_under(&net.home().join(".kestrel/archive")).into_iter().rev();
    all.filter(|path| path.to_str().is_some_and(|it| it.contains(part) && !it.contains('#')))
        .collect()
}

pub async fn until_archived(net: &Devnet) {
    until_archived_by(net, "").await;
}

/// Each group stores one piece after another, so the second from now was begun after this call. The
/// third makes that one safe to rely on when the last is damaged.
async fn until_archived_by(net: &Devnet, history: &str) {
    let three_more = async |folder| {
        let part = &format!("{folder}{history}");
        for _ in 0..3 {
            let newest =
                || objects(net, part).iter().flat_map(|it| it.metadata()?.modified()).max();
            let before = newest();
            eventually("another piece", async || (newest() > before).then_some(())).await;
        }
    };
    tokio::join!(three_more("/log/tail/"), three_more("/ledger/entries/"));
}

#[tokio::test]
async fn the_archive_alone_brings_back_all_but_the_last_seconds_and_clients_can_tell() {
    let mut net = Devnet::start(&["--retain", "30s"]).await;
    let client = net.client.clone();
    let (payer, operator) = (&client.cluster.banks[0].token, &client.cluster.operator_token);
    let load = Load::start(&client).await;
    let allocation = client.live_allocation(0, 1, coins(10)).await.unwrap();
    // The entries of two leaders join up.
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    let leader = net.leader(Role::Ledger).await;
    net.kill(&leader).await;
    let (hash, leg) = client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(&client, hash).await.status, "finalized");
    let top_up = json!({ "commandId": "once", "id": allocation, "amount": "0x1" });
    let first = ask(&client, payer, "harrowgate_topUpAllocation", top_up.clone()).await.unwrap();
    let statement = updates(&client, payer, &json!("0x0")).await.unwrap();
    until_archived(&net).await;
    destroy(&mut net).await;
    drop(load);

    for name in ["ledger-2", "log-3"] {
        let restored = restore(&net, name).await;
        assert!(restored.stderr.is_empty(), "{restored:?}");
        restored.succeeded();
    }
    restore(&net, "ledger-2").await.failed_naming(&["move it aside"]);
    // A folder that has lost only its manifest still has everything else.
    let manifest = net.node("ledger-2").data_dir.join("raft/manifest.json");
    fs::rename(&manifest, net.home().join("manifest")).unwrap();
    restore(&net, "ledger-2").await.failed_naming(&["move it aside"]);
    fs::rename(net.home().join("manifest"), &manifest).unwrap();
    net.resume(&[]).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    let client = net.client.clone();
    let head = ask(&client, operator, "harrowgate_getHead", json!({})).await.unwrap();
    assert_eq!(head["generation"], "0x1");
    assert_eq!(client.rpc::<U64>("kestrel_getGeneration", json!([])).await.unwrap(), U64::ONE);
    let since = updates(&client, payer, &json!("0x0")).await.unwrap();
    assert_eq!(since[..statement.len()], statement);
    assert!(since.iter().any(|update| update["kind"] == "restored"));
    assert_eq!(ask(&client, payer, "harrowgate_topUpAllocation", top_up).await, Ok(first));
    let settled = ask(&client, payer, "harrowgate_getWithdrawal", json!({ "id": leg })).await;
    assert_ne!(settled.unwrap(), Value::Null);
    assert_eq!(outcome(&client, hash).await.status, "finalized");
    let paid = pay(&client, DEV_KEYS[1], Address::repeat_byte(1)).await;
    net.run(&["audit"]).await.succeeded();

    // The new generation is archived in its turn. A damaged piece costs only what follows it.
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/1-").pop()).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    let last = objects(&net, "/ledger/entries/").remove(0);
    fs::write(&last, vec![7; last.metadata().unwrap().len() as usize]).unwrap();
    let restored = restore(&net, "ledger-1").await;
    assert!(restored.code == Some(0) && restored.stderr.contains("is damaged"), "{restored:?}");
    restore(&net, "log-1").await.succeeded();
    net.resume(&[]).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    assert_eq!(outcome(&net.client, paid).await.status, "finalized");
    assert_eq!(net.status_with("generation").await["generation"], 2);
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn a_ledger_is_restored_no_further_than_the_archived_log_reaches_and_only_if_told_to() {
    let mut net = Devnet::start(&[]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    let kept = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until_archived(&net).await;
    let pieces = objects(&net, "/log/tail/");
    pay(&net.client, DEV_KEYS[1], Address::repeat_byte(2)).await;
    // That is more than a restore may lose.
    tokio::time::sleep(RESTORE_LOSS).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    let later = objects(&net, "/log/tail/").into_iter().filter(|piece| !pieces.contains(piece));
    later.for_each(|piece| fs::remove_file(piece).unwrap());

    for name in ["ledger-1", "log-1"] {
        restore(&net, name).await.failed_naming(&["would be lost", "--accept-loss"]);
    }
    bring_back(&mut net, &["--accept-loss"]).await;
    assert_eq!(outcome(&net.client, kept).await.status, "finalized");
    pay(&net.client, DEV_KEYS[2], Address::repeat_byte(3)).await;
    net.run(&["audit"]).await.succeeded();

    destroy(&mut net).await;
    for snapshot in objects(&net, "/ledger/snapshots/") {
        let mut bytes = fs::read(&snapshot).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(snapshot, bytes).unwrap();
    }
    restore(&net, "ledger-1").await.failed_naming(&["no usable snapshot"]);
}

#[tokio::test]
async fn the_loss_of_the_logs_newest_pieces_is_reported_though_no_block_needs_them() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.kill("builder-1").await;
    until_archived(&net).await;
    let pieces = objects(&net, "/log/tail/");
    tokio::time::sleep(RESTORE_LOSS).await;
    until_archived(&net).await;
    // A log that was merely down at the end has lost nothing.
    net.kill("log-1").await;
    tokio::time::sleep(RESTORE_LOSS).await;
    destroy(&mut net).await;

    let later = objects(&net, "/log/tail/").into_iter().filter(|piece| !pieces.contains(piece));
    let later = Vec::from_iter(later.map(|piece| (fs::read(&piece).unwrap(), piece)));
    later.iter().for_each(|(_, piece)| fs::remove_file(piece).unwrap());
    for name in ["log-1", "ledger-1"] {
        restore(&net, name).await.failed_naming(&["accepted transactions", "--accept-loss"]);
    }
    later.iter().for_each(|(bytes, piece)| fs::write(piece, bytes).unwrap());
    restore(&net, "log-1").await.succeeded();
}
