//! Replacing a replica, restoring a backup, and recovering a group by force.

use std::fs;

use alloy_primitives::{Address, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use serde_json::json;

use crate::{
    harness::{Devnet, coins, kestrel, pay},
    hosts::{Hosts, REPLICAS, WORKERS},
};

const PAYEE: Address = Address::repeat_byte(0xaa);

async fn paid(client: &Client) -> U256 {
    client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap()
}

fn config(net: &Devnet, name: &str) -> String {
    net.node(name).config.display().to_string()
}

#[tokio::test]
async fn a_backup_takes_the_chain_back_to_when_it_was_made() {
    let mut net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.run(&["backup", "monday"]).await.succeeded();
    net.run(&["backup", "monday"]).await.failed_naming(&["ledger.backup", "exists"]);
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    net.stop().await;

    let [log, ledger, rpc] = ["log-2", "ledger-3", "rpc-1"].map(|name| config(&net, name));
    net.run(&["restore", "monday", "--config", &log]).await.failed_naming(&["move it aside"]);
    net.run(&["restore", "monday", "--config", &rpc]).await.failed_naming(&["needs no backup"]);
    for node in &net.client.cluster.nodes {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    net.run(&["restore", "monday", "--config", &log]).await.succeeded();
    net.run(&["restore", "monday", "--config", &ledger]).await.succeeded();
    net.resume(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert_eq!(paid(&net.client).await, coins(2));
}

#[tokio::test]
async fn the_ledger_is_forced_back_from_its_one_surviving_disk() {
    let mut net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let survivor = net.leader(kestrel_protocol::Role::Ledger).await;
    let survivor_config = config(&net, &survivor);
    let recover = ["replica", "recover", "--config", &survivor_config, "--force"];
    net.run(&recover).await.failed_naming(&["a running node is using it"]);

    let ledgers = ["ledger-1", "ledger-2", "ledger-3"];
    for name in ledgers {
        net.kill(name).await;
        if name != survivor {
            fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        }
    }
    assert!(net.run(&recover[..4]).await.succeeded().contains("Nothing was changed"));
    net.run(&recover).await.succeeded();
    ledgers.into_iter().for_each(|name| net.restart(name));
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert_eq!(paid(&net.client).await, coins(2));
}

#[tokio::test]
async fn the_only_replicas_move_to_another_host_while_the_chain_runs() {
    let hosts = Hosts::new().await;
    let layout = [("workers", WORKERS), ("old", REPLICAS), ("new", REPLICAS)];
    let cluster = hosts.init(&layout[..2]).await;
    let (_workers, old) =
        tokio::join!(hosts.start(&cluster, "workers"), hosts.start(&cluster, "old"));
    let client = Client::new(cluster).unwrap();
    pay(&client, DEV_KEYS[0], PAYEE).await;

    let cluster = hosts.init(&layout).await;
    let _new = hosts.spawn(&cluster, "new");
    for [old, new] in [["log-1", "log-2"], ["ledger-1", "ledger-2"]] {
        let replace = ["replica", "replace", old, new, "--cluster", "deployment"];
        kestrel(hosts.home(), &replace).await.succeeded();
    }
    for mut child in old {
        child.kill().await.unwrap();
    }
    let list = kestrel(hosts.home(), &["replica", "list", "--cluster", "deployment"]).await;
    let list = list.succeeded();
    assert!(list.contains("ledger-2") && list.contains("log-2") && !list.contains("-1"), "{list}");
    pay(&client, DEV_KEYS[0], PAYEE).await;
    assert_eq!(paid(&client).await, coins(2));
}
