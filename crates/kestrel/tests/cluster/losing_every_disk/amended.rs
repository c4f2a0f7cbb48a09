//! The archive brings back what the operator had amended, and nothing that Harrowgate refused.

use std::fs;

use alloy_primitives::{Address, Bytes};
use kestrel::wallet::DEV_KEYS;

use super::{LONG_AGO, bring_back, destroy, start_small, until_archived};
use crate::{
    amending::{audit, change, keys, rotate_all},
    archiving::files_under,
    harness::{coins, eventually, kestrel, outcome},
    hosts::{Hosts, REPLICAS, WORKERS},
};

#[tokio::test]
async fn rotated_keys_and_blocked_wallets_come_back_from_the_archive() {
    let (mut net, blocked) = (start_small(&[]).await, Address::repeat_byte(7));
    change(&net, &format!("block-wallet {blocked}")).await;
    let rotated = rotate_all(&net).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;

    let gift = net.client.send(DEV_KEYS[0], blocked, coins(1), Bytes::new()).await.unwrap();
    assert_eq!(outcome(&net.client, gift).await.reason.as_deref(), Some("wallet_blocked"));
    assert_eq!(keys(&net).await, rotated);
    audit(&net).await;
}

#[tokio::test]
async fn a_write_that_was_refused_for_its_first_token_stays_refused() {
    let hosts = Hosts::new().await;
    let archive = hosts.home().join("archive");
    fs::create_dir(&archive).unwrap();
    let all = format!("{REPLICAS}\n{WORKERS}\n[archive]\nurl = 'file://{}'", archive.display());
    let cluster = hosts.init(&[("all", &all)]).await;
    let mut nodes = hosts.start(&cluster, "all").await;
    let count = |part| {
        files_under(&archive).iter().filter(|it| it.to_str().unwrap().contains(part)).count()
    };
    eventually("a snapshot", async || (count("/ledger/snapshots/") > 0).then_some(())).await;
    let run = async |line: &str| hosts.run(&Vec::from_iter(line.split(' '))).await;
    let rotate = "operator rotate-token approver --new-token-file second";
    run(&format!("{rotate} --token-file deployment/approver.token")).await.succeeded();
    run("bank --as bank-01 transfer 1 --to bank-02").await.failed_naming(&["first_token"]);
    let free = async || {
        let banks = run("operator banks").await.succeeded();
        let row = banks.lines().find(|it| it.starts_with("bank-02")).unwrap();
        row.split_whitespace().nth(1).unwrap().to_owned()
    };
    let (before, enough) = (free().await, count("/ledger/entries/") + 4);
    eventually("more pieces", async || (count("/ledger/entries/") >= enough).then_some(())).await;

    Hosts::kill(&mut nodes).await;
    cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    for name in ["log-1", "ledger-1"] {
        let config = format!("--config=deployment/nodes/{name}/config.toml");
        kestrel(hosts.home(), &["restore", "--from-archive", LONG_AGO, &config]).await.succeeded();
    }
    let _nodes = hosts.spawn(&cluster, "all");
    run("bootstrap --replace 1 --old-hosts-off").await.succeeded();
    let reopen = async || {
        (run("operator reopen --accept-lost-refusals").await.code == Some(0)).then_some(())
    };
    eventually("the end of the review", reopen).await;
    assert_eq!(free().await, before, "the refused transfer was made");
}
