//! `kestrel init`, and changing a deployment while it runs.

use std::path::Path;

use alloy_primitives::{Address, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_net::{cluster::Cluster, config::Config, files, lifeline::Lifeline, ports::Ports};
use kestrel_protocol::{Genesis, Role};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{KESTREL, coins, kestrel, pay, room, until_ready};

pub async fn init(home: &Path, description: &str) -> Cluster {
    std::fs::write(home.join("hosts.toml"), description).unwrap();
    kestrel(home, &["init", "hosts.toml"]).await.succeeded();
    Cluster::read(&home.join("deployment")).unwrap()
}

#[tokio::test]
async fn the_example_is_safe_and_survives_any_host() {
    let home = TempDir::new().unwrap();
    let example = kestrel(home.path(), &["init", "--example"]).await.succeeded();
    let as_saved_on_windows = format!("\u{feff}{}", example.replace('\n', "\r\n"));
    let cluster = init(home.path(), &as_saved_on_windows).await;

    let genesis: Genesis = files::read_json(&cluster.genesis).unwrap();
    assert_eq!(genesis.circulation(), U256::ZERO, "no known key is funded");
    assert_eq!(cluster.confirmers, ["alder", "birch", "cedar"]);
    assert!(cluster.ledger.iter().all(|url| url.starts_with("https://")));
    for node in &cluster.nodes {
        let config = Config::read(&node.config).unwrap();
        let keys = files::read_text(&config.keys).unwrap();
        assert!(!keys.contains(&cluster.operator_token), "no node is given a token");
    }
    let again = kestrel(home.path(), &["init", "hosts.toml"]).await.succeeded();
    assert!(!again.contains("warning"), "{again}");
    assert_eq!(files::read_json::<Genesis>(&cluster.genesis).unwrap(), genesis);
}

#[tokio::test]
async fn nodes_join_and_leave_a_running_deployment() {
    let (_room, home) = (room().await, TempDir::new().unwrap());
    let ports = Ports::reserve(31).unwrap();
    let base = ports.to_vec()[0];
    let core = format!(
        r#"chain = {{ block_time = "200ms", proof_latency = "300ms", dev_accounts = true }}
        [[host]]
        name = "core"
        base_port = {base}
        ledgers = 1
        logs = 1
        "#
    );
    let workers = |name| {
        format!(
            r#"[[host]]
            name = "{name}"
            base_port = {base}
            rpc_tls = true
            builders = 1
            provers = 1
            rpcs = 1
            verifiers = ["alder"]
            "#
        )
    };
    let lifeline = Lifeline::new().unwrap();
    let start = async |cluster: &Cluster, host: &str| {
        let nodes: Vec<_> = cluster.nodes.iter().filter(|node| node.host == host).collect();
        let spawn = |node| lifeline.spawn(KESTREL.as_ref(), "node", node).unwrap();
        let children: Vec<_> = nodes.iter().copied().map(spawn).collect();
        for node in nodes {
            until_ready(&Client::new(cluster.clone()).unwrap(), node).await;
        }
        children
    };
    let payee = Address::repeat_byte(0xaa);

    let cluster = init(home.path(), &(core.clone() + &workers("old"))).await;
    let (_core, old) = (start(&cluster, "core").await, start(&cluster, "old").await);
    assert!(cluster.rpc[0].starts_with("https://"));
    pay(&Client::new(cluster).unwrap(), DEV_KEYS[0], payee).await;

    let cluster = init(home.path(), &(core.clone() + &workers("new") + &workers("old"))).await;
    let _new = start(&cluster, "new").await;
    let cluster = init(home.path(), &(core + &workers("new"))).await;
    drop(old);
    assert_eq!(
        cluster.of_role(Role::Builder).map(|node| &node.name).collect::<Vec<_>>(),
        ["builder-2"]
    );
    let client = Client::new(cluster).unwrap();
    pay(&client, DEV_KEYS[0], payee).await;
    let balance: U256 = client.rpc("eth_getBalance", json!([payee, "latest"])).await.unwrap();
    assert_eq!(balance, coins(2));
}
