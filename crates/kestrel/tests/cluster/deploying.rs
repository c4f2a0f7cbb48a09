//! `kestrel init`, and changing a deployment while it runs.

use std::fs;

use alloy_primitives::{Address, U256};
use kestrel::wallet::DEV_KEYS;
use kestrel_net::files;
use kestrel_node::{cluster::Cluster, config::Config};
use kestrel_protocol::{Genesis, Role};
use serde_json::json;
use tempfile::TempDir;

use crate::{
    bootstrapping::stalled_saying,
    harness::{client_of, coins, eventually, kestrel, pay},
    hosts::{Hosts, REPLICAS, WORKERS, init, own_keys, own_tokens},
};

#[tokio::test]
async fn the_example_is_safe_and_survives_any_host() {
    let home = TempDir::new().unwrap();
    let example = kestrel(home.path(), &["init", "--example"]).await.succeeded();
    fs::write(home.path().join("hosts.toml"), &example).unwrap();
    kestrel(home.path(), &["init", "hosts.toml"]).await.failed_naming(&["[chain.accounts]"]);
    let mut example = example.replace("# \"0x", "\"0x");
    for name in ["alder", "birch", "cedar"] {
        fs::write(home.path().join("hosts.toml"), &example).unwrap();
        let refused = kestrel(home.path(), &["init", "hosts.toml"]).await;
        refused.failed_naming(&[&format!("could confirm blocks for {name}"), "make-keys"]);
        example += &own_keys(name).await;
    }
    fs::write(home.path().join("hosts.toml"), &example).unwrap();
    let refused = kestrel(home.path(), &["init", "hosts.toml"]).await;
    refused.failed_naming(&["could spend any bank's cash", "make-token"]);
    let example = own_tokens() + &example;
    fs::write(home.path().join("hosts.toml"), &example).unwrap();
    kestrel(home.path(), &["init", "hosts.toml"]).await.failed_naming(&["whether it is private"]);
    let example = example.replace("# private = true", "private = false");
    let as_saved_on_windows = format!("\u{feff}{}", example.replace('\n', "\r\n"));
    let cluster = init(home.path(), &as_saved_on_windows).await;

    let genesis: Genesis = files::read_json(&cluster.genesis).unwrap();
    assert_eq!(genesis.circulation(), coins(250_075) / U256::from(100), "no known key is funded");
    assert_eq!(cluster.confirmers, ["alder", "birch", "cedar"]);
    assert!(cluster.ledger.iter().all(|url| url.starts_with("https://")));
    for node in &cluster.nodes {
        let config = Config::read(&node.config).unwrap();
        let keys = files::read_text(&config.keys).unwrap();
        assert!(!keys.contains(&cluster.operator_token), "no node is given a token");
        assert_eq!(config.reference, node.participant.as_ref().map(|name| name == "cedar"));
    }
    let again = kestrel(home.path(), &["init", "hosts.toml"]).await.succeeded();
    assert!(!again.contains("warning"), "{again}");
    assert_eq!(files::read_json::<Genesis>(&cluster.genesis).unwrap(), genesis);

    let misspelt = example.replace("participants = [\"cedar", "participants = [\"Cedar");
    std::fs::write(home.path().join("hosts.toml"), misspelt).unwrap();
    let refused = kestrel(home.path(), &["init", "hosts.toml"]).await;
    refused.failed_naming(&["reference_participants", "Cedar"]);
}

#[tokio::test]
async fn nodes_join_and_leave_a_running_deployment() {
    let (hosts, payee) = (Hosts::new().await, Address::repeat_byte(0xaa));
    let workers = format!("{WORKERS}\nrpc_tls = true");
    let [core, old, new] = [("core", REPLICAS), ("old", &workers), ("new", &workers)];

    let cluster = hosts.init(&[core, old]).await;
    let _core = hosts.start(&cluster, "core").await;
    let leaving = hosts.start(&cluster, "old").await;
    assert!(cluster.rpc[0].starts_with("https://"));
    pay(&client_of(cluster), DEV_KEYS[0], payee).await;

    let cluster = hosts.init(&[core, new, old]).await;
    let _new = hosts.start(&cluster, "new").await;
    let cluster = hosts.init(&[core, new]).await;
    drop(leaving);
    assert_eq!(
        cluster.of_role(Role::Builder).map(|node| &node.name).collect::<Vec<_>>(),
        ["builder-2"]
    );
    let client = client_of(cluster);
    pay(&client, DEV_KEYS[0], payee).await;
    let balance: U256 = client.rpc("eth_getBalance", json!([payee, "latest"])).await.unwrap();
    assert_eq!(balance, coins(2));
}

#[tokio::test]
async fn a_deployment_whose_folder_has_moved_can_be_audited_and_backed_up() {
    let hosts = Hosts::new().await;
    let mut cluster = hosts.init(&[("all", &format!("{REPLICAS}\n{WORKERS}"))]).await;
    let moved = hosts.home().join("moved");
    fs::rename(hosts.home().join("deployment"), &moved).unwrap();
    cluster.topology = moved.join("topology.json");
    for node in &mut cluster.nodes {
        node.config = moved.join("nodes").join(&node.name).join("config.toml");
    }
    let _nodes = hosts.start(&cluster, "all").await;
    kestrel(hosts.home(), &["audit", "--cluster", "moved"]).await.succeeded();
    kestrel(&moved, &["backup", "monday", "--cluster", "cluster.json"]).await.succeeded();
}

/// `init` gives Harrowgate a certificate only beyond loopback, so here it borrows the rpc node's.
#[tokio::test]
async fn harrowgate_serves_https_and_only_to_a_client_that_trusts_it() {
    let hosts = Hosts::new().await;
    let workers = format!("{WORKERS}\nrpc_tls = true");
    let cluster = hosts.init(&[("core", REPLICAS), ("workers", &workers)]).await;
    let [ledger, rpc] = [Role::Ledger, Role::Rpc].map(|role| cluster.of_role(role).next().unwrap());
    let borrowed = Config::read(&rpc.config).unwrap().public.unwrap().tls.unwrap();
    let tls = format!("\n[public.tls]\n{}", toml::to_string(&borrowed).unwrap());
    fs::write(&ledger.config, fs::read_to_string(&ledger.config).unwrap() + &tls).unwrap();
    let _core = hosts.start(&cluster, "core").await;

    let stranger = TempDir::new().unwrap();
    let stranger =
        init(stranger.path(), &format!("[[host]]\nname = 'x'\n{REPLICAS}\n{WORKERS}")).await;
    let given = [
        ("token", &cluster.operator_token),
        ("ours", &cluster.authority),
        ("theirs", &stranger.authority),
    ];
    given.iter().for_each(|(name, text)| fs::write(hosts.home().join(name), text).unwrap());
    let freeze = async |url: &str, authority: &str| {
        let connection = ["--url", url, "--ca", authority, "--token-file", "token"];
        let command = ["operator", "--json", "freeze", &cluster.banks[0].name];
        kestrel(hosts.home(), &[&command[..], &connection].concat()).await
    };
    let (clear, secure) = (&cluster.ledger[0], cluster.ledger[0].replace("http:", "https:"));
    let (untrusted, unencrypted) = tokio::join!(freeze(&secure, "theirs"), freeze(clear, "ours"));
    untrusted.failed_naming(&["certificate", "Nothing was sent"]);
    unencrypted.failed_naming(&[clear]);
    assert!(freeze(&secure, "ours").await.succeeded().contains(r#""frozen": true"#));

    // To these files, the endpoints' certificate is from an authority of the operator's own.
    let _workers = hosts.start(&cluster, "workers").await;
    let own = Cluster { authority: stranger.authority, ledger: vec![secure], ..cluster.clone() };
    fs::write(hosts.home().join("own.json"), json!(own).to_string()).unwrap();
    let run = async |line: &str| {
        let line = format!("{line} --cluster own.json");
        kestrel(hosts.home(), &Vec::from_iter(line.split(' '))).await
    };
    eventually("status finds the chain well", async || {
        (run("status").await.code == Some(0)).then_some(())
    })
    .await;
    run("audit").await.failed_naming(&["certificate"]);
    assert!(!run("audit --ca ours").await.succeeded().contains("Not checked"));
    run("operator banks --ca ours").await.succeeded();
    run("operator banks --ca token").await.failed_naming(&["--ca", "no PEM certificate"]);
}

#[tokio::test]
async fn status_needs_no_secret_and_still_knows_who_must_confirm() {
    let hosts = Hosts::new().await;
    let core = format!("{REPLICAS}\n{WORKERS}");
    let cluster = hosts.init(&[("core", &core), ("birch", "verifiers = ['birch']")]).await;
    let text = fs::read_to_string(hosts.home().join("deployment/monitor.json")).unwrap();
    let tokens = [&cluster.operator_token, &cluster.builder_token, &cluster.banks[0].token];
    assert!(tokens.iter().all(|token| !text.contains(*token)));
    fs::write(hosts.home().join("monitor.json"), text).unwrap();
    let _core = hosts.start(&cluster, "core").await;
    stalled_saying(hosts.home(), "monitor.json", "a verifier of birch").await;
    hosts.run_as_both(&["operator", "remove-confirmer", "birch"]).await;
    let status = async || kestrel(hosts.home(), &["status", "--cluster", "monitor.json"]).await;
    eventually("status finds the chain well", async || {
        (status().await.code == Some(0)).then_some(())
    })
    .await;
}
