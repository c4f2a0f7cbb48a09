//! Mistakes in files and flags are named, and change nothing.

mod going_back;

use std::{fs, net::TcpListener, path::Path};

use kestrel_node::config::Config;
use tempfile::TempDir;

use crate::harness::{Devnet, kestrel};

const ONE_HOST: &str = r#"
[[host]]
name = "one"
ledgers = 1
logs = 1
builders = 1
provers = 1
rpcs = 1
verifiers = ["alder"]
"#;

/// The first of the Anvil and Hardhat accounts.
const ACCOUNT: &str = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266";

fn accounts(spellings: &[&str]) -> String {
    let lines: String = spellings.iter().map(|account| format!("'{account}' = '5'\n")).collect();
    format!("{ONE_HOST}[chain.accounts]\n{lines}")
}

async fn deploy(home: &Path) {
    fs::write(home.join("hosts.toml"), ONE_HOST).unwrap();
    kestrel(home, &["init", "hosts.toml"]).await.succeeded();
}

#[tokio::test]
async fn a_mistake_in_a_description_is_named() {
    let home = TempDir::new().unwrap();
    for (text, key) in [
        (ONE_HOST.replace("logs", "lgos"), "lgos"),
        (ONE_HOST.replace("logs = 1", "logs = 0"), "logs"),
        (ONE_HOST.replace("\"one\"", "\"../up\""), "name"),
        (ONE_HOST.repeat(2), "listed twice"),
        (format!("{ONE_HOST}address = \"10.0.0.1:80\""), "address"),
        (format!("{ONE_HOST}[chain]\nblock_time = \"soon\""), "block_time"),
        (format!("{ONE_HOST}[chain]\nproof_latency = \"50s\""), "hold_time"),
        (format!("{ONE_HOST}[chain]\nproof_latency = \"1h\"\nhold_time = \"3h\""), "at most 1800s"),
        (format!("{ONE_HOST}[chain]\nbank_cash = \"-1\""), "bank_cash"),
        (format!("{ONE_HOST}{}", ONE_HOST.replace("one", "One")), "listed twice"),
        (ONE_HOST.replace("\"alder\"", "\"alder\", \"Alder\""), "letter case"),
        (accounts(&[ACCOUNT, &ACCOUNT.to_lowercase()]), "listed twice"),
        (accounts(&[ACCOUNT, &ACCOUNT[2..]]), "listed twice"),
        (accounts(&[ACCOUNT]) + "[chain]\ndev_accounts = true", "listed twice"),
        (format!("{ONE_HOST}[chain]\nleg_policy = \"rebuild\""), "leg_policy"),
        (format!("{ONE_HOST}[chain]\nleg_policy = \"budget\""), "leg_policy"),
        (format!("{ONE_HOST}builder_mode = \"compete\""), "builder_mode"),
        (format!("faults = true\n{ONE_HOST}"), "faults"),
    ] {
        fs::write(home.path().join("hosts.toml"), text).unwrap();
        kestrel(home.path(), &["init", "hosts.toml"]).await.failed_naming(&["hosts.toml", key]);
        assert!(!home.path().join("deployment").exists());
    }
}

#[tokio::test]
async fn a_mistake_in_a_nodes_files_is_named() {
    let home = TempDir::new().unwrap();
    deploy(home.path()).await;
    let config = "nodes/ledger-1/config.toml";
    for (file, from, to, key) in [
        (config, "data_dir", "datadir", "datadir"),
        (config, "version = 1", "version = 9", "version 9"),
        (config, "127.0.0.1:8645", "192.0.2.1:8645", "public.tls"),
        ("genesis.json", "\"chainId\": 7447", "\"chainId\": \"x\"", "params.chainId"),
        ("genesis.json", "\"version\": 7", "\"version\": 9, \"new\": 1", "version 9"),
        ("genesis.json", "bank-01", "bank-99", "was edited"),
        ("topology.json", "127.0.0.1:7400", "nowhere", "nodes[0].address"),
        ("nodes/ledger-1/keys.json", "ledgerKey", "proverKey", "secrets.ledgerKey"),
    ] {
        let path = home.path().join("deployment").join(file);
        let good = fs::read_to_string(&path).unwrap();
        assert!(good.contains(from), "{from} in {good}");
        fs::write(&path, good.replacen(from, to, 1)).unwrap();
        let ran = kestrel(&home.path().join("deployment"), &["node", "--config", config]).await;
        ran.failed_naming(&[file, key]);
        fs::write(&path, good).unwrap();
    }
}

#[tokio::test]
async fn a_taken_port_is_named() {
    let home = TempDir::new().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap();
    let port = address.port().to_string();
    deploy(home.path()).await;
    let path = home.path().join("deployment/nodes/prover-1/config.toml");
    let config = Config { listen: address, ..Config::read(&path).unwrap() };
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    let node = ["node", "--config", path.to_str().unwrap()];
    kestrel(home.path(), &node).await.failed_naming(&[&port, "is taken", "`listen`"]);
    kestrel(home.path(), &["devnet", "--base-port", &port])
        .await
        .failed_naming(&["is taken", "--base-port"]);
}

#[tokio::test]
async fn a_data_folder_in_use_or_from_another_chain_is_named() {
    let mut net = Devnet::start(&[]).await;
    let node = ["node", "--config", ".kestrel/nodes/log-1/config.toml"];
    net.run(&node).await.failed_naming(&["log-1/data", "in use"]);
    net.run(&["devnet"]).await.failed_naming(&[".kestrel", "in use"]);
    net.stop().await;

    deploy(net.home()).await;
    fs::rename(&net.node("log-1").data_dir, net.home().join("deployment/nodes/log-1/data"))
        .unwrap();
    let stranger = ["node", "--config", "deployment/nodes/log-1/config.toml"];
    net.run(&stranger).await.failed_naming(&["log-1/data", "from another chain"]);

    fs::rename(&net.node("log-2").data_dir, &net.node("log-1").data_dir).unwrap();
    net.run(&node).await.failed_naming(&["belongs to log-2"]);
}
