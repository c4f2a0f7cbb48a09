//! A private chain, run with `kestrel access`.

use std::fs;

use kestrel::wallet::{DEV_KEYS, address_of};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    harness::{Devnet, Ran, eventually, kestrel},
    hosts::{REPLICAS, WORKERS},
    restoring::{reopen, restore},
    stalls::first_look,
};

const OFFICER: usize = 0;
const WALLET: usize = 1;
const AUDITOR: usize = 2;
const BANK: usize = 8;

fn address(account: usize) -> String {
    address_of(DEV_KEYS[account]).unwrap().to_string()
}

async fn access(net: &Devnet, account: usize, args: &[&str]) -> Ran {
    fs::write(net.home().join("own.key"), DEV_KEYS[account].to_string()).unwrap();
    net.run(&[&["access", "--key-file", "own.key"], args].concat()).await
}

async fn try_to_pay(net: &Devnet) -> anyhow::Result<()> {
    let mut client = net.client.clone();
    client.json_rpc = client.json_rpc.viewing_as(DEV_KEYS[WALLET], client.cluster.chain_id);
    let payee = address_of(DEV_KEYS[3])?;
    client.send(DEV_KEYS[WALLET], payee, Default::default(), Default::default()).await.map(drop)
}

#[tokio::test]
async fn rights_outlast_a_restart_and_a_restore_brings_back_none_that_were_taken_away() {
    let mut net = Devnet::start(&["--private"]).await;
    let [wallet, auditor, bank] = [WALLET, AUDITOR, BANK].map(address);
    access(&net, WALLET, &["grant", "auditor", &wallet]).await.failed_naming(&["officer"]);
    access(&net, OFFICER, &["grant", "auditor", &auditor]).await.succeeded();
    let consent = access(&net, WALLET, &["consent", &bank]).await.succeeded();
    access(&net, BANK, &["register", &wallet, consent.trim()]).await.succeeded();
    net.run(&["backup", "monday"]).await.succeeded();
    net.run(&["audit"]).await.succeeded();
    let runs = async || match net.status().await {
        status if status["stalled"] == false => Ok(()),
        status => Err(status.to_string()),
    };
    first_look("a chain that runs", runs).await;
    access(&net, AUDITOR, &["show", &wallet]).await.succeeded();
    access(&net, OFFICER, &["revoke", "auditor", &auditor]).await.succeeded();
    access(&net, BANK, &["suspend", &wallet]).await.succeeded();

    net.stop().await;
    net.resume(&[]).await;
    access(&net, AUDITOR, &["show", &wallet]).await.failed_naming(&["forbidden"]);
    assert!(try_to_pay(&net).await.unwrap_err().to_string().contains("has suspended it"));

    restore(&mut net).await;
    reopen(&net).await;
    eventually("an rpc node to serve the restored chain", async || {
        let own: Value = serde_json::from_str(&access(&net, BANK, &["show"]).await.stdout).ok()?;
        (own["bankState"] == "lapsed").then_some(())
    })
    .await;
    access(&net, AUDITOR, &["show", &wallet]).await.failed_naming(&["forbidden"]);
    assert!(try_to_pay(&net).await.unwrap_err().to_string().contains("yet to rejoin"));
    let says = async |words| net.run(&["status"]).await.stdout.contains(words).then_some(());
    eventually("a status that asks for the renewal", async || says("access renew").await).await;
    let listed = access(&net, OFFICER, &["renew"]).await;
    assert!(listed.stdout.contains(&auditor));
    listed.failed_naming(&["--reviewed"]);
    access(&net, OFFICER, &["revoke", "auditor", &auditor]).await.succeeded();
    access(&net, OFFICER, &["renew", "--reviewed"]).await.succeeded();
    access(&net, BANK, &["rejoin"]).await.succeeded();
    access(&net, BANK, &["show", &wallet]).await.succeeded();
    access(&net, AUDITOR, &["show", &wallet]).await.failed_naming(&["forbidden"]);
    try_to_pay(&net).await.unwrap();
}

#[tokio::test]
async fn init_needs_two_officers_and_never_changes_the_choice() {
    let home = TempDir::new().unwrap();
    let init = async |chain: String| {
        let description =
            format!("[[host]]\nname = 'all'\n{REPLICAS}\n{WORKERS}\n[chain]\n{chain}");
        fs::write(home.path().join("hosts.toml"), description).unwrap();
        kestrel(home.path(), &["init", "hosts.toml"]).await
    };
    let make_key =
        async |file| kestrel(home.path(), &["access", "make-key", file]).await.succeeded();
    let [first, again, second] = [make_key("a").await, make_key("a").await, make_key("b").await];
    let officers = |a: &str, b: &str| format!("access.officers = [{:?}, {:?}]", a.trim(), b.trim());
    let both = officers(&first, &second);
    init(both.clone()).await.failed_naming(&["private = true"]);
    init(format!("private = true\n{}", officers(&first, &again)))
        .await
        .failed_naming(&["two officers"]);
    let unseen =
        format!("{{ contract = {:?}, signature = 'f(uint256)', seen_argument = 1 }}", address(0));
    let listing = format!("private = true\n{both}\naccess.functions = [{unseen}]");
    init(listing).await.failed_naming(&["functions", "must be an address"]);
    assert!(init(format!("private = true\n{both}")).await.succeeded().contains("no coin for gas"));
    init(format!("private = true\n{both}")).await.succeeded();
    init("private = false".into()).await.failed_naming(&["private is true", "cannot change"]);
}
