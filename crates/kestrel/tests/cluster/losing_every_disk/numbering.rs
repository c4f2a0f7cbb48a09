//! No genesis and no recovery's number is used twice, whatever an old file or a wrong clock says.

use std::{fs, process::Command};

use alloy_primitives::{Address, U64};
use kestrel::wallet::DEV_KEYS;
use kestrel_node::config::Config;
use kestrel_raft::admin::{last_recovery, number_recovery};
use serde_json::json;

use super::{bring_back, destroy, objects, restore_backup, start_small, until_archived};
use crate::harness::{Devnet, eventually, pay};

async fn until_recovery_is_above(net: &Devnet, least: u64) -> u64 {
    let recovery = async || {
        let number = net.client.rpc::<U64>("kestrel_getRecovery", json!([])).await.ok()?;
        Some(number.to()).filter(|number| *number > least)
    };
    eventually("a higher recovery", recovery).await
}

#[tokio::test]
async fn an_old_record_does_not_start_an_archived_chain_again() {
    let mut net = start_small(&["--logs", "1"]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    destroy(&mut net).await;
    fs::write(net.home().join(".kestrel/bootstrap.json"), r#"{"version":1,"chain":"new"}"#)
        .unwrap();
    ["log-1", "ledger-1"].into_iter().for_each(|name| net.restart(name));
    net.run(&["bootstrap"]).await.failed_naming(&["the archive shows", "started before"]);
    fs::rename(net.home().join(".kestrel/archive"), net.home().join("unmounted")).unwrap();
    net.run(&["bootstrap"]).await.failed_naming(&["only the archive can show", "cannot be used"]);
}

#[tokio::test]
async fn a_recovery_whose_clock_was_ahead_does_not_outnumber_the_next() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let (ledger, ahead_s) = (net.node("ledger-1").clone(), kestrel_net::unix_ms() / 1000 + 86_400);
    net.kill("ledger-1").await;
    let config = ledger.config.to_str().unwrap();
    net.force(&["replica", "recover", "--config", config, "--force"]).await.succeeded();
    // This is what the command writes on a machine whose clock is a day ahead.
    number_recovery(&ledger.data_dir, ahead_s).unwrap();
    net.restart_as_the_chain("ledger-1").await;
    crate::restoring::reopen(&net).await;
    until_recovery_is_above(&net, ahead_s - 1).await;
    until_archived(&net).await;

    // Only the archive knows that number. A client sees the sum of both groups' numbers.
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    let restored = until_recovery_is_above(&net, 2 * ahead_s).await;

    // Only the deployment's folder knows the next.
    destroy(&mut net).await;
    let archive = net.home().join(".kestrel/archive");
    fs::remove_dir_all(&archive).and_then(|()| fs::create_dir(archive)).unwrap();
    restore_backup(&net).await;
    net.resume(&[]).await;
    until_recovery_is_above(&net, restored).await;
}

#[tokio::test]
async fn with_no_archive_a_survivor_that_missed_a_recovery_still_outnumbers_it() {
    let mut net = start_small(&["--logs", "1"]).await;
    let (ledger, ahead_s) = (net.node("ledger-1").clone(), kestrel_net::unix_ms() / 1000 + 86_400);
    let old = ledger.data_dir.with_extension("old");
    let force = ["replica", "recover", "--config", ledger.config.to_str().unwrap(), "--force"];
    net.kill("ledger-1").await;
    assert!(
        Command::new("cp").arg("-R").args([&ledger.data_dir, &old]).status().unwrap().success()
    );
    net.force(&force).await.succeeded();
    // This is what the command writes on a machine whose clock is a day ahead.
    number_recovery(&ledger.data_dir, ahead_s).unwrap();
    net.restart_as_the_chain("ledger-1").await;
    let seen = until_recovery_is_above(&net, ahead_s - 1).await;
    let heard = net.node("log-1").data_dir.join("other-recovery.json");
    eventually("the log to hear of it", async || heard.exists().then_some(())).await;

    net.stop().await;
    fs::remove_dir_all(net.home().join(".kestrel/archive")).unwrap();
    fs::remove_dir_all(&ledger.data_dir).unwrap();
    fs::rename(old, &ledger.data_dir).unwrap();
    for node in net.client.cluster.nodes.iter().filter(|node| node.role.uses_archive()) {
        let config = Config { archive: None, ..Config::read(&node.config).unwrap() };
        fs::write(&node.config, toml::to_string(&config).unwrap()).unwrap();
    }
    net.force(&force).await.succeeded();
    net.restart("ledger-1");
    let log = ledger.log_file();
    let waits = async || fs::read_to_string(&log).unwrap().find("waiting for most log replicas");
    eventually("the survivor to wait for the log", waits).await;
    net.restart("log-1");
    net.until_ready("ledger-1").await;
    assert!(last_recovery(&ledger.data_dir).unwrap() > Some(seen), "the recovery's number fell");
}

/// Nothing that such a restore can read has heard of the lost number, so it cannot outnumber that by itself.
#[tokio::test]
async fn with_no_witness_a_restore_raises_the_generation_and_outnumbers_the_recovery_it_is_told_of()
{
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let folder = net.home().join(".kestrel");
    // This is what a recovery leaves on a machine whose clock is a day ahead.
    let ahead_s = kestrel_net::unix_ms() / 1000 + 86_400;
    number_recovery(&folder, ahead_s).unwrap();
    destroy(&mut net).await;
    restore_backup(&net).await;
    net.resume(&[]).await;
    let seen = until_recovery_is_above(&net, 2 * ahead_s).await;
    let lose_every_witness = async |net: &mut Devnet| {
        destroy(net).await;
        let archive = folder.join("archive");
        fs::remove_dir_all(&archive).and_then(|()| fs::create_dir(archive)).unwrap();
        fs::remove_file(folder.join("recovery.json")).unwrap();
        restore_backup(net).await;
    };

    lose_every_witness(&mut net).await;
    net.resume(&[]).await;
    assert_ne!(until_recovery_is_above(&net, 0).await, seen);
    assert_eq!(net.client.rpc("kestrel_getGeneration", json!([])).await.ok(), Some(U64::from(2)));

    lose_every_witness(&mut net).await;
    ["log-1", "ledger-1"].into_iter().for_each(|name| net.restart(name));
    for absurd in ["", "soon", "0xffffffffffffffff"] {
        let ran = net.run(&["bootstrap", "--last-recovery", absurd]).await;
        assert!(ran.code == Some(2) && ran.stderr.contains("kestrel_getRecovery"), "{ran:?}");
    }
    net.run(&["bootstrap", "--last-recovery", &format!("{seen:#x}"), "--old-hosts-off"])
        .await
        .succeeded();
    net.restart("rpc-1");
    until_recovery_is_above(&net, seen).await;
}

#[tokio::test]
async fn the_audit_of_a_second_drill_finds_no_fork_although_both_have_one_generation() {
    let mut net = start_small(&["--logs", "1"]).await;
    until_archived(&net).await;
    for payee in [1, 2] {
        destroy(&mut net).await;
        bring_back(&mut net, &["--drill"]).await;
        pay(&net.client, DEV_KEYS[0], Address::repeat_byte(payee)).await;
        net.run(&["audit"]).await.succeeded();
    }
}

#[tokio::test]
async fn running_replicas_that_missed_a_recovery_are_forced_with_a_higher_number() {
    let mut net = start_small(&[]).await;
    let (logs, ahead_s) = (["log-1", "log-2", "log-3"], kestrel_net::unix_ms() / 1000 + 86_400);
    net.stop().await;
    for node in net.client.cluster.nodes.iter().filter(|node| node.role.uses_archive()) {
        let config = Config { archive: None, ..Config::read(&node.config).unwrap() };
        fs::write(&node.config, toml::to_string(&config).unwrap()).unwrap();
    }
    net.restart("ledger-1");
    let first = net.node("log-1").clone();
    let config = first.config.to_str().unwrap();
    net.run(&["replica", "recover", "--config", config, "--force", "--without-harrowgate"])
        .await
        .succeeded();
    // This is what the command writes on a machine whose clock is a day ahead.
    number_recovery(&first.data_dir, ahead_s).unwrap();
    fs::remove_dir_all(&net.node("log-3").data_dir).unwrap();
    let (second, old) = (net.node("log-2").data_dir.clone(), net.home().join("old"));
    fs::rename(&second, &old).unwrap();
    logs.into_iter().for_each(|name| net.restart(name));
    let heard = net.node("ledger-1").data_dir.join("other-recovery.json");
    eventually("the ledger to hear of it", async || heard.exists().then_some(())).await;

    for name in logs {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    fs::rename(old, second).unwrap();
    logs.into_iter().for_each(|name| net.restart(name));
    let can_go_on = async || {
        let shown = net.run(&["replica", "recover"]).await;
        shown.stdout.contains("with --force").then_some(())
    };
    eventually("a halted log", can_go_on).await;
    net.run(&["replica", "recover", "--force"]).await.succeeded();
    let number = last_recovery(&net.home().join(".kestrel")).unwrap();
    assert!(number > Some(ahead_s), "the recovery's number fell");
}
