//! Where the archive lacks part of the log, the wallets' state comes from a backup or a follower.

use std::{fs, time::Duration};

use alloy_primitives::{Address, B256, U256};
use kestrel::wallet::DEV_KEYS;
use kestrel_protocol::{Role, ledger::GetHead, log::GetLogStart};
use serde_json::json;

use super::{
    bring_back, destroy, is_final,
    lost_objects::{next_segment, remove_all},
    objects, restore_backup, start_small, until_archived,
};
use crate::{
    archiving::{files_under, flip_a_bit},
    following::FOLLOWERS,
    harness::{Devnet, Ran, coins, eventually, once, pay},
    stalls::first_look,
};

const PAYEE: Address = Address::repeat_byte(1);

async fn head(net: &Devnet) -> u64 {
    let ledger = net.acting_as("rpc-1").group(Role::Ledger);
    let ask = async || ledger.call(&GetHead, Duration::from_secs(5)).await.ok();
    eventually("the head", ask).await.number
}

async fn until_checkpoints_pass_the_head(net: &Devnet, followers: &[&str]) {
    let after = format!("{:020}", head(net).await + 1);
    for name in followers {
        let folder = net.node(name).data_dir.join("checkpoints");
        let newest = async || files_under(&folder).pop().filter(|it| *it > folder.join(&after));
        eventually("a later checkpoint", newest).await;
    }
}

async fn lose(net: &mut Devnet, names: &[&str]) {
    net.stop().await;
    names.iter().for_each(|name| fs::remove_dir_all(&net.node(name).data_dir).unwrap());
}

async fn assert_payee_has(net: &Devnet, count: u128) {
    let read = async || net.client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.ok();
    assert_eq!(eventually::<U256>("a balance", read).await, coins(count));
}

/// A stopped chain whose archive has no snapshot, and lacks the records of a payment to [`PAYEE`].
/// Also returns a later payment, whose block nobody can derive again.
async fn with_a_gap(lost: &[&str]) -> (Devnet, B256) {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let kept = next_segment(&net).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    next_segment(&net).await;
    let last = next_segment(&net).await;
    let paid = pay(&net.client, DEV_KEYS[1], Address::repeat_byte(2)).await;
    until_checkpoints_pass_the_head(&net, &FOLLOWERS).await;
    next_segment(&net).await;
    until_archived(&net).await;
    lose(&mut net, &[&["log-1", "ledger-1"], lost].concat()).await;
    let gap = objects(&net, "/log/0").into_iter().filter(|it| kept < *it && *it <= last);
    gap.for_each(|segment| fs::remove_file(segment).unwrap());
    remove_all(&net, "/state/");
    (net, paid)
}

#[tokio::test]
async fn followers_take_a_restored_chain_past_a_gap_and_keep_its_receipts() {
    let (mut net, paid) = with_a_gap(&[]).await;
    remove_all(&net, "/history/");
    bring_back(&mut net, &["--accept-loss"]).await;
    assert!(is_final(&net, paid).await);
    assert_payee_has(&net, 1).await;
}

#[tokio::test]
async fn followers_that_wait_at_a_gap_take_the_state_from_one_that_returns_later() {
    let (mut net, _) = with_a_gap(&["verifier-1", "rpc-1"]).await;
    for name in ["log-1", "ledger-1"] {
        super::restore_with(&net, name, &["--accept-loss"]).await.succeeded();
    }
    let names = Vec::from_iter(net.client.cluster.nodes.iter().map(|node| node.name.clone()));
    names.iter().filter(|name| *name != "builder-1").for_each(|name| net.restart(name));
    net.run(&["bootstrap", "--replace", "1", "--accept-loss", "--old-hosts-off"]).await.succeeded();
    for name in ["verifier-1", "rpc-1"] {
        let folder = net.node(name).data_dir.join("checkpoints");
        eventually("a replay up to the gap", async || files_under(&folder).pop()).await;
    }
    net.restart("builder-1");
    crate::restoring::reopen(&net).await;
    net.until_ready("rpc-1").await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert_payee_has(&net, 2).await;
}

#[tokio::test]
async fn what_a_restore_undid_stays_on_followers_until_the_chain_is_reopened_and_moves() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_checkpoints_pass_the_head(&net, &FOLLOWERS).await;
    lose(&mut net, &["log-1", "ledger-1"]).await;
    let undone = FOLLOWERS.map(|name| {
        let folder = net.node(name).data_dir.clone();
        (fs::read(files_under(&folder.join("checkpoints")).pop().unwrap()).unwrap(), folder)
    });
    let is_kept = |(bytes, folder): &(Vec<u8>, std::path::PathBuf)| {
        files_under(folder).iter().any(|file| fs::read(file).is_ok_and(|it| it == *bytes))
    };

    restore_backup(&net).await;
    net.resume(&[]).await;
    assert_payee_has(&net, 0).await;
    assert!(undone.iter().all(is_kept), "a follower deleted a checkpoint during the review");
    crate::restoring::reopen(&net).await;
    let is_clear = |(_, folder): &(_, std::path::PathBuf)| !folder.join("set-aside").exists();
    eventually("the old data go", async || undone.iter().all(is_clear).then_some(())).await;
    assert!(!undone.iter().any(is_kept));
}

/// A chain with one payment, whose records have left the log's window.
async fn older_than_its_window() -> Devnet {
    let net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    pay_and_outlast_the_window(&net).await;
    net
}

async fn pay_and_outlast_the_window(net: &Devnet) -> B256 {
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let (asker, limit) = (net.acting_as("rpc-1"), Duration::from_secs(60));
    let end = asker.group(Role::Ledger).call(&GetHead, limit).await.unwrap().end;
    let start = async || asker.group(Role::Log).call(&GetLogStart, limit).await.ok();
    eventually("the window pass", async || start().await.filter(|start| *start >= end)).await;
    paid
}

async fn restore(net: &Devnet, name: &str, flags: &[&str]) -> Ran {
    let config = net.node(name).config.to_str().unwrap();
    let ran = net.run(&[&["restore", "monday", "--config", config], flags].concat()).await;
    assert!(ran.code == Some(0) || !net.node(name).data_dir.exists(), "{ran:?}");
    ran
}

#[tokio::test]
async fn a_backup_restores_a_working_chain_with_the_archive_and_every_disk_lost() {
    let mut net = older_than_its_window().await;
    net.run(&["backup", "monday"]).await.succeeded();
    destroy(&mut net).await;
    remove_all(&net, "");

    let state = net.home().join("monday/state.backup");
    assert!(state.exists(), "the backup lacks the wallets' state");
    flip_a_bit(&state);
    for name in ["log-1", "ledger-1"] {
        restore(&net, name, &[]).await.failed_naming(&["state.backup", "damaged"]);
    }
    flip_a_bit(&state);
    restore_backup(&net).await;
    net.resume(&[]).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert_payee_has(&net, 2).await;
    let copy = net.node("log-1").data_dir.join("restored-state");
    eventually("the archive take over", async || (!copy.exists()).then_some(())).await;
    assert!(!objects(&net, "/state/").is_empty());

    // The index of wallets cannot derive the old blocks, and must not wait for them.
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let ask = async |method, params| net.client.rpc::<serde_json::Value>(method, params).await.ok();
    let receipt = async || ask("eth_getTransactionReceipt", serde_json::json!([paid])).await;
    let from = eventually("its receipt", receipt).await["blockNumber"].take();
    let query = serde_json::json!([{ "address": PAYEE, "fromBlock": from }]);
    let page =
        eventually("its transfer", async || ask("kestrel_getTransfers", query.clone()).await);
    assert_eq!(page.await["transfers"][0]["transactionHash"], serde_json::json!(paid));
    let (client, all) =
        (crate::harness::once(&net.client), serde_json::json!([{ "address": PAYEE }]));
    client.rpc::<serde_json::Value>("kestrel_getTransfers", all).await.unwrap_err();
}

/// Releases up to 0.4.0 wrote only such backups.
#[tokio::test]
async fn a_backup_without_the_state_is_restored_only_while_the_archive_can_supply_it() {
    let mut net = older_than_its_window().await;
    eventually("an archived state", async || objects(&net, "/state/").pop()).await;
    for name in FOLLOWERS {
        net.kill(name).await;
    }
    net.run(&["backup", "monday", "--without-state"]).await.succeeded();
    destroy(&mut net).await;

    let first = objects(&net, "/log/0").pop().unwrap();
    fs::remove_file(&first).unwrap();
    restore(&net, "ledger-1", &[]).await.succeeded();
    fs::remove_dir_all(&net.node("ledger-1").data_dir).unwrap();
    objects(&net, "/state/").iter().for_each(|state| flip_a_bit(state));
    let words = ["wallets' state", first.file_name().unwrap().to_str().unwrap(), "--accept-loss"];
    for name in ["log-1", "ledger-1"] {
        restore(&net, name, &[]).await.failed_naming(&words);
        restore(&net, name, &["--accept-loss"]).await.succeeded();
    }
}

#[tokio::test]
async fn a_backup_that_needs_the_state_fails_if_nobody_has_it() {
    let mut net = older_than_its_window().await;
    for name in FOLLOWERS {
        net.kill(name).await;
    }
    fs::rename(net.home().join(".kestrel/archive"), net.home().join("away")).unwrap();
    net.run(&["backup", "monday"]).await.failed_naming(&["wallets' state", "--without-state"]);
    assert!(files_under(&net.home().join("monday")).is_empty());
}

#[tokio::test]
async fn a_backup_alone_gives_back_the_receipts_of_its_window() {
    let mut net = older_than_its_window().await;
    // The payment stays in the window, however long the backup takes.
    net.stop().await;
    net.resume(&["--retain", "1d"]).await;
    let paid = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    let receipt = async |net: &Devnet| {
        net.client.rpc::<serde_json::Value>("eth_getTransactionReceipt", json!([paid])).await.ok()
    };
    let before = eventually("a receipt", async || receipt(&net).await).await;
    pay(&net.client, DEV_KEYS[2], PAYEE).await;
    // A backup that was killed leaves this.
    fs::create_dir(net.home().join("monday")).unwrap();
    fs::write(net.home().join("monday/receipts.backup.partial"), "cut").unwrap();
    let copied = net.run(&["backup", "monday"]).await;
    assert!(copied.code == Some(0) && copied.stderr.is_empty(), "{copied:?}");
    destroy(&mut net).await;
    remove_all(&net, "");

    restore_backup(&net).await;
    net.resume(&[]).await;
    assert_eq!(eventually("the old receipt", async || receipt(&net).await).await, before);
}

/// Nothing that is left has the old hashes, so an unknown one cannot be told from one of them.
#[tokio::test]
async fn after_a_restore_from_a_backup_alone_no_node_gives_a_false_null() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let old = pay_and_outlast_the_window(&net).await;
    net.run(&["backup", "monday"]).await.succeeded();
    destroy(&mut net).await;
    remove_all(&net, "");
    restore_backup(&net).await;
    net.resume(&[]).await;
    assert_payee_has(&net, 1).await;

    for hash in [old, B256::repeat_byte(7)] {
        for method in ["eth_getTransactionReceipt", "kestrel_getTransactionStatus"] {
            first_look("an answer, or the word that a block is missing", async || {
                match once(&net.client).rpc::<serde_json::Value>(method, json!([hash])).await {
                    Ok(it) => assert!(hash == old && !it.is_null(), "{method} gave {it}"),
                    Err(error) if error.to_string().contains("does not have block") => {}
                    Err(error) => return Err(error.to_string()),
                }
                Ok(())
            })
            .await;
        }
    }
}
