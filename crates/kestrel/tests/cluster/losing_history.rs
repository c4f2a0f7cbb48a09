//! What builders, verifiers and rpc nodes do when a group loses history, and when it is restored.

use std::{fs, process::Command};

use alloy_primitives::{Address, U256};
use kestrel::wallet::DEV_KEYS;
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
    net.run(&["bootstrap"]).await.succeeded();
    let follows = |node: &Value| node["state"] == "ready" && node["details"]["generation"] == 1;
    until_followers_show(&net, "followers of the restored chain", follows).await;

    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let paid: U256 = net.client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap();
    assert_eq!(paid, coins(2), "one payment is in the backup, and one follows it");
}

/// Puts every replica of `group` back on its disk from before a finalized payment. Their machines
/// reboot too, or the replicas would notice for themselves and halt.
async fn lose_history(group: &str) {
    let mut net = start().await;
    let data = |net: &Devnet, name: &str| {
        let data = net.node(name).data_dir.clone();
        (data.with_extension("old"), data)
    };
    let keep_disk = async |net: &Devnet, name: &str| {
        let (old, data) = data(net, name);
        assert!(Command::new("cp").arg("-R").args([data, old]).status().unwrap().success());
    };
    restart(&mut net, &replicas(group), keep_disk).await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    let put_back = async |net: &Devnet, name: &str| {
        let (old, data) = data(net, name);
        fs::remove_dir_all(&data).unwrap();
        fs::rename(old, &data).unwrap();
        kestrel_raft::admin::erase_mark(&data).unwrap();
    };
    restart(&mut net, &replicas(group), put_back).await;

    let alarm = format!("{group}_contradicted");
    let has_stopped = |node: &Value| node["alarm"]["name"] == alarm && node["state"] == "not_ready";
    until_followers_show(&net, "an alarm on every follower", has_stopped).await;
    if group == "ledger" {
        // The followers have Harrowgate's signature on a head that it now lacks.
        let bank = &net.client.cluster.banks[0].token;
        let is_closed = async || {
            let answer = ask(&net.client, bank, "harrowgate_getBalance", json!({})).await;
            answer.err().filter(|error| error["reason"] == "closed_for_review")
        };
        eventually("Harrowgate close for review", is_closed).await;
    }
    net.kill("rpc-1").await;
    net.restart("rpc-1");
    until_followers_show(&net, "the alarm after a restart", has_stopped).await;
    assert!(net.run(&["status"]).await.stdout.contains(&format!("ALARM on rpc-1, {alarm}")));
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

#[tokio::test]
async fn running_followers_forget_what_a_restore_undoes() {
    let net = start().await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    let status = net.status().await;
    assert_eq!(
        (&status["protocolVersion"], &status["version"]),
        (&json!(kestrel_protocol::VERSION), &json!(kestrel_node::RELEASE))
    );
    restore_and_go_on(net).await;
}
