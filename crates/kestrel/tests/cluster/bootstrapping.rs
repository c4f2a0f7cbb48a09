//! A chain starts from nothing only once, and no folder of another history can take it over.

use std::{fs, path::Path};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_protocol::Role;
use serde_json::Value;

use crate::{
    harness::{Devnet, client_of, eventually, kestrel, outcome, pay},
    hosts::{Hosts, REPLICAS, WORKERS},
    load::Load,
};

const PAYEE: Address = Address::repeat_byte(0xaa);

/// Waits until `kestrel status` exits with 1 and says `words`.
pub async fn stalled_saying(home: &Path, cluster: &str, words: &str) {
    let says = async || {
        let ran = kestrel(home, &["status", "--cluster", cluster]).await;
        (ran.code == Some(1) && ran.stdout.contains(words)).then_some(())
    };
    eventually(&format!("status say {words:?}"), says).await;
}

#[tokio::test]
async fn a_group_whose_volumes_are_all_missing_halts_until_they_return() {
    let hosts = Hosts::new().await;
    let layout = [("ledgers", "ledgers = 3"), ("logs", "logs = 3"), ("workers", WORKERS)];
    let (home, cluster) = (hosts.home(), hosts.init(&layout).await);
    let mut running = layout.map(|(host, _)| hosts.spawn(&hosts.copy_out(&cluster, host), host));
    stalled_saying(home, "deployment", "for a new chain run `kestrel bootstrap`").await;
    let bootstrap = async || kestrel(home, &["bootstrap", "--cluster", "deployment"]).await;
    assert!(bootstrap().await.succeeded().contains("Started the chain"));
    assert!(bootstrap().await.succeeded().contains("Nothing to do"));
    let client = client_of(cluster.clone());
    let load = Load::start(&client).await;

    // Each group alone, and then every host at once.
    for (lost, group) in [(0..1, "Harrowgate"), (1..2, "the log"), (0..3, "Harrowgate")] {
        for index in lost.clone() {
            let host = layout[index].0;
            Hosts::kill(&mut running[index]).await;
            fs::rename(hosts.root(host), hosts.root(host).with_extension("volume")).unwrap();
            hosts.init(&layout).await;
            running[index] = hosts.spawn(&hosts.copy_out(&cluster, host), host);
        }
        let why = format!("the data of {group} (every running replica has an empty data folder");
        stalled_saying(home, "deployment", &why).await;
        bootstrap().await.failed_naming(&["started before", "mount their volumes"]);
        stalled_saying(home, "deployment", &why).await;

        for index in lost {
            let host = layout[index].0;
            Hosts::kill(&mut running[index]).await;
            fs::remove_dir_all(hosts.root(host)).unwrap();
            fs::rename(hosts.root(host).with_extension("volume"), hosts.root(host)).unwrap();
            running[index] = hosts.spawn(&hosts.copy_out(&cluster, host), host);
        }
        load.progress().await;
    }
    load.verify(&client).await;
    kestrel(home, &["audit", "--cluster", "deployment"]).await.succeeded();
}

#[tokio::test]
async fn a_devnet_does_not_start_its_chain_again_when_a_groups_data_is_missing() {
    let mut net = Devnet::start(&[]).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.stop().await;
    for role in [Role::Ledger, Role::Log] {
        let folders = || net.client.cluster.of_role(role).map(|node| &node.data_dir);
        folders().for_each(|data| fs::rename(data, data.with_extension("volume")).unwrap());
        let named = format!("every {role} replica has an empty data folder");
        net.run(&["devnet"]).await.failed_naming(&[&named]);
        for data in folders() {
            fs::remove_dir_all(data).unwrap();
            fs::rename(data.with_extension("volume"), data).unwrap();
        }
    }
    net.resume(&[]).await;
    assert_eq!(outcome(&net.client, paid).await.status, "finalized");
}

/// Waits until `kestrel status` names `name` as refused, in a cluster that is running.
async fn refused(net: &Devnet, name: &str, holding: &str) {
    let wanted = format!("{name} is refused: it holds {holding}");
    let is_named = |stray: &Value| stray.as_str().unwrap().starts_with(&wanted);
    let named = async || {
        let status = net.status().await;
        let strays = status["strays"].as_array()?;
        (status["stalled"] == false && strays.iter().any(is_named)).then_some(())
    };
    eventually(&wanted, named).await;
}

#[tokio::test]
async fn a_folder_of_another_chain_or_from_a_backup_cannot_take_over_a_live_group() {
    let other = Hosts::new().await;
    let cluster = other.init(&[("all", &format!("{REPLICAS}\n{WORKERS}"))]).await;
    let mut nodes = other.start(&cluster, "all").await;
    kestrel(other.home(), &["backup", "theirs", "--cluster", "deployment"]).await.succeeded();
    Hosts::kill(&mut nodes).await;
    let other = other.into_home();
    let theirs = other.path().join("theirs").display().to_string();

    let mut net = Devnet::start(&[]).await;
    net.run(&["backup", "ours"]).await.succeeded();
    let load = Load::start(&net.client).await;
    for role in [Role::Ledger, Role::Log] {
        let (name, stranger) = (format!("{role}-1"), cluster.of_role(role).next().unwrap());
        let (data, config) = (net.node(&name).data_dir.clone(), net.node(&name).config.clone());
        let config = config.to_str().unwrap();
        net.kill(&name).await;
        fs::remove_dir_all(&data).unwrap();
        fs::rename(&stranger.data_dir, other.path().join(&name)).unwrap();
        let restore = ["restore", &theirs, "--config", stranger.config.to_str().unwrap()];
        net.run(&restore).await.succeeded();
        fs::rename(&stranger.data_dir, &data).unwrap();
        let their_genesis: Value = kestrel_net::files::read_json(&cluster.genesis).unwrap();
        let named = ["another chain", their_genesis["hash"].as_str().unwrap()];
        net.run(&["node", "--config", config]).await.failed_naming(&named);
        fs::remove_dir_all(&data).unwrap();
        net.run(&["restore", &theirs, "--config", config]).await.failed_naming(&named[1..]);

        net.run(&["restore", "ours", "--config", config]).await.succeeded();
        net.restart(&name);
        refused(&net, &name, "a restored backup").await;
        load.progress().await;
        net.run(&["bootstrap"]).await.failed_naming(&[&name, "still hold the chain"]);

        // The other chain's replica, under this node's own identity file.
        net.kill(&name).await;
        fs::remove_dir_all(data.join("raft")).unwrap();
        fs::rename(other.path().join(&name).join("raft"), data.join("raft")).unwrap();
        net.run(&["node", "--config", config]).await.failed_naming(&named);

        fs::remove_dir_all(&data).unwrap();
        net.restart(&name);
        net.until_ready(&name).await;
    }
    load.verify(&net.client).await;
}

#[tokio::test]
async fn a_folder_from_before_a_restore_is_refused_by_name() {
    let mut net = Devnet::start(&[]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.stop().await;
    for node in &net.client.cluster.nodes {
        fs::rename(&node.data_dir, node.data_dir.with_extension("old")).unwrap();
    }
    for name in ["log-1", "ledger-1"] {
        let config = net.node(name).config.to_str().unwrap();
        net.run(&["restore", "monday", "--config", config]).await.succeeded();
    }
    net.resume(&[]).await;

    for name in ["log-2", "ledger-2"] {
        net.kill(name).await;
        let data = net.node(name).data_dir.clone();
        fs::remove_dir_all(&data).unwrap();
        fs::rename(data.with_extension("old"), data).unwrap();
        net.restart(name);
        stalled_saying(net.home(), ".kestrel", &format!("but {name} holds generation 0")).await;
    }
    crate::restoring::reopen(&net).await;
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    assert_eq!(net.status_with("generation").await["generation"], 1);
}
