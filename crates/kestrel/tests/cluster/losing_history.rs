//! What builders, verifiers and rpc nodes do when a group loses history, and when it is restored.

use std::{fs, process::Command, time::Duration};

use alloy_primitives::{Address, U256};
use kestrel::wallet::DEV_KEYS;
use kestrel_node::config::Config;
use serde_json::{Value, json};

use crate::{
    following::{FOLLOWERS, ONE_OF_EACH},
    harness::{Devnet, coins, eventually, pay},
    restoring::ask,
};

const PAYEE: Address = Address::repeat_byte(0xaa);

async fn start() -> Devnet {
    let net = Devnet::start(&[ONE_OF_EACH, &["--ledgers", "3", "--logs", "3"]].concat()).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.run(&["backup", "backup"]).await.succeeded();
    net
}

fn replicas(group: &str) -> [String; 3] {
    [1, 2, 3].map(|number| format!("{group}-{number}"))
}

/// Kills the whole group, does `meanwhile` to each replica, and starts them again.
async fn restart(net: &mut Devnet, names: &[String], meanwhile: impl AsyncFn(&Devnet, &str)) {
    for name in names {
        net.kill(name).await;
    }
    for name in names {
        meanwhile(net, name).await;
    }
    names.iter().for_each(|name| net.restart(name));
}

async fn until_followers_show(net: &Devnet, what: &str, shows: impl Fn(&Value) -> bool) {
    eventually(what, async || {
        let status = net.status().await;
        let nodes = status["nodes"].as_array().unwrap().iter();
        let mut followers = nodes.filter(|node| FOLLOWERS.iter().any(|name| node["name"] == *name));
        followers.all(&shows).then_some(())
    })
    .await
}

/// Restores both groups while the followers run on, and checks that those follow by themselves.
async fn restore_and_go_on(mut net: Devnet) {
    let restore = async |net: &Devnet, name: &str| {
        let node = net.node(name);
        fs::remove_dir_all(&node.data_dir).unwrap();
        if name.ends_with("-1") {
            let config = node.config.to_str().unwrap();
            net.run(&["restore", "backup", "--config", config]).await.succeeded();
        }
    };
    restart(&mut net, &[replicas("ledger"), replicas("log")].concat(), restore).await;
    // A ledger that has found out about its loss may have claimed an epoch for that.
    let refusal = net.run(&["bootstrap"]).await.stderr;
    let (epochs, _) = refusal.split_once("give --replace ").unwrap().1.split_once(':').unwrap();
    net.run(&["bootstrap", "--replace", epochs, "--old-hosts-off"]).await.succeeded();
    let follows = |node: &Value| node["state"] == "ready" && node["details"]["generation"] == 1;
    until_followers_show(&net, "followers of the restored chain", follows).await;
    crate::restoring::reopen_with_consent(&net).await;

    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let paid: U256 = net.client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap();
    assert_eq!(paid, coins(2), "one payment is in the backup, and one follows it");
}

async fn keep_disk(net: &Devnet, name: &str) {
    let data = &net.node(name).data_dir;
    let copied = Command::new("cp").arg("-R").args([data, &data.with_extension("old")]).status();
    assert!(copied.unwrap().success());
}

/// The machine reboots too, or the replica would notice for itself and halt.
async fn put_back(net: &Devnet, name: &str) {
    let data = &net.node(name).data_dir;
    fs::remove_dir_all(data).unwrap();
    fs::rename(data.with_extension("old"), data).unwrap();
    kestrel_raft::admin::erase_mark(data).unwrap();
}

async fn until_closed_for_review(net: &Devnet) {
    let bank = &net.client.cluster.banks[0].token;
    let is_closed = async || {
        let answer = ask(&net.client, bank, "harrowgate_getBalance", json!({})).await;
        answer.err().filter(|error| error["reason"] == "closed_for_review")
    };
    eventually("Harrowgate close for review", is_closed).await;
}

/// Puts every replica of `group` back on its disk from before a finalized payment.
async fn lose_history(group: &str) {
    let mut net = start().await;
    restart(&mut net, &replicas(group), keep_disk).await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    restart(&mut net, &replicas(group), put_back).await;

    let alarm = format!("{group}_contradicted");
    let has_stopped = |node: &Value| node["alarm"]["name"] == alarm && node["state"] == "not_ready";
    until_followers_show(&net, "an alarm on every follower", has_stopped).await;
    if group == "ledger" {
        // The followers have Harrowgate's signature on a head that it now lacks.
        until_closed_for_review(&net).await;
    }
    net.kill("rpc-1").await;
    net.restart("rpc-1");
    until_followers_show(&net, "the alarm after a restart", has_stopped).await;
    net.status_saying(Some(1), &format!("ALARM on rpc-1, {alarm}")).await;
    assert!(reqwest::get(net.node("rpc-1").url.as_ref().unwrap()).await.is_err());
    restore_and_go_on(net).await;
}

#[tokio::test]
async fn followers_stop_when_harrowgate_loses_blocks_until_a_restore() {
    lose_history("ledger").await;
}

#[tokio::test]
async fn followers_stop_when_the_log_loses_records_until_a_restore() {
    lose_history("log").await;
}

/// With no archive and no builder, every ledger goes back to a disk from before a bank's command. The
/// followers in `restarted` are down meanwhile, and during `afterwards`, which gets a time that was lost.
async fn lose_a_command(restarted: &[&str], afterwards: impl AsyncFnOnce(&mut Devnet, u64)) {
    let (mut net, ledgers) = (start().await, replicas("ledger"));
    net.kill("builder-1").await;
    let without_archive = async |net: &Devnet, name: &str| {
        let path = &net.node(name).config;
        let config = Config { archive: None, ..Config::read(path).unwrap() };
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        keep_disk(net, name).await;
    };
    restart(&mut net, &ledgers, without_archive).await;
    let allocate = async || net.client.live_allocation(0, 1, coins(1)).await.ok();
    eventually("an allocation", allocate).await;
    let made_ms = kestrel_net::unix_ms();
    let has_heard = async || {
        let status = net.client.node_status(net.node("rpc-1")).await?;
        (status.details.get("lastHeard")?["timeMs"].as_u64()? > made_ms + 1000).then_some(())
    };
    eventually("a later head", has_heard).await;

    for name in restarted {
        net.kill(name).await;
    }
    restart(&mut net, &ledgers, put_back).await;
    afterwards(&mut net, made_ms).await;
    restarted.iter().for_each(|name| net.restart(name));
    until_closed_for_review(&net).await;
    crate::restoring::reopen_with_consent(&net).await;
    net.restart("builder-1");
    net.until_ready("rpc-1").await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
}

#[tokio::test]
async fn a_running_follower_shows_harrowgate_a_loss_that_took_no_block() {
    lose_a_command(&[], async |_, _| ()).await;
}

#[tokio::test]
async fn a_restarted_follower_shows_harrowgate_a_loss_that_took_no_block() {
    lose_a_command(&["rpc-1", "verifier-1"], async |_, _| ()).await;
}

#[tokio::test]
async fn a_loss_can_still_be_shown_after_the_replicas_have_restarted_again() {
    let restart_again = async |net: &mut Devnet, _| {
        for name in &replicas("ledger") {
            net.until_ready(name).await;
        }
        // Checkpoints pass the jump in time meanwhile.
        tokio::time::sleep(Duration::from_secs(4)).await;
        restart(net, &replicas("ledger"), async |_, _| ()).await;
    };
    lose_a_command(&["rpc-1", "verifier-1"], restart_again).await;
}

/// A copy leaves a replica with tables from after the jump in time, and no record of that.
#[tokio::test]
async fn a_loss_can_still_be_shown_after_each_replica_in_turn_has_lost_its_record_of_the_jump() {
    let forget_in_turn = async |net: &mut Devnet, lost_ms| {
        let files = replicas("ledger").map(|it| net.node(&it).data_dir.join("outages.json"));
        let has_jump = |file| {
            let kept: Value = serde_json::from_slice(&fs::read(file).ok()?).ok()?;
            let all: Vec<(u64, u64)> = serde_json::from_value(kept["skipped"].clone()).unwrap();
            all.into_iter().find(|(from_ms, to_ms)| (*from_ms..*to_ms).contains(&lost_ms))
        };
        for file in &files {
            eventually("a record of the jump", async || has_jump(file)).await;
        }
        // Checkpoints pass the jump in time meanwhile.
        tokio::time::sleep(Duration::from_secs(4)).await;
        for (name, file) in replicas("ledger").into_iter().zip(&files) {
            restart(net, &[name], async |_, _| fs::remove_file(file).unwrap()).await;
            eventually("the replica learn of the jump", async || has_jump(file)).await;
        }
    };
    lose_a_command(&["rpc-1", "verifier-1"], forget_in_turn).await;
}

#[tokio::test]
async fn running_followers_forget_what_a_restore_undoes() {
    let net = start().await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    let status = net.status_with("protocolVersion").await;
    assert_eq!(
        (&status["protocolVersion"], &status["version"]),
        (&json!(kestrel_protocol::VERSION), &json!(kestrel_node::RELEASE))
    );
    restore_and_go_on(net).await;
}
