//! An earlier release's chain, run as a deployment is: node by node, with no devnet to activate it.

use std::fs;

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;

use crate::{
    activating::register_own_keys,
    banking::field,
    harness::{Devnet, Ran, eventually, pay},
    leaving_version_1::assert_goes_on_with_holds,
    upgrading::{restore_folders, start_on_fixture, unpack},
};

async fn run(net: &Devnet, line: &str) -> Ran {
    net.run(&Vec::from_iter(line.split(' '))).await
}

async fn insist(net: &Devnet, line: &str) -> String {
    eventually(line, async || Some(run(net, line).await).filter(|it| it.code == Some(0)))
        .await
        .stdout
}

/// Starts the nodes of a stopped devnet, and returns once `kestrel status` asks for an activation.
async fn start_as_a_deployment(net: &mut Devnet, first_command: &str) {
    fs::remove_file(net.home().join(".kestrel/devnet.json")).unwrap();
    for node in net.client.cluster.nodes.clone() {
        net.restart(&node.name);
    }
    insist(net, first_command).await;
    eventually("the status ask for an activation", async || {
        let status = run(net, "status").await;
        (status.code == Some(1) && status.stdout.contains("serves nothing below")).then_some(())
    })
    .await;
}

async fn serves_nothing_until_it_is_activated(fixture: &str) {
    // Only a start gives the nodes their ports and paths on this machine.
    let mut net = start_on_fixture(fixture).await;
    net.stop().await;
    net.client.cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    fs::remove_dir_all(net.home().join(".kestrel/archive")).unwrap();
    unpack(
        fixture,
        net.home(),
        &["--exclude=config.toml", "--exclude=keys.json", ".kestrel/nodes", ".kestrel/archive"],
    )
    .await;
    start_as_a_deployment(&mut net, "replica confirm-time").await;

    let transfer = "bank --as bank-01 allocate 1 --to bank-02 --drawer any";
    run(&net, transfer).await.failed_naming(&["not_activated", "operator activate"]);
    insist(&net, "operator activate").await;
    assert_goes_on_with_holds(&net, true).await;
}

#[tokio::test]
async fn the_folders_of_release_0_3_serve_nothing_until_they_are_activated() {
    serves_nothing_until_it_is_activated("0.3.0-in-flight").await;
}

#[tokio::test]
async fn the_folders_of_release_0_4_serve_nothing_until_they_are_activated() {
    serves_nothing_until_it_is_activated("0.4.0-in-flight").await;
}

#[tokio::test]
async fn a_backup_with_no_approver_reopens_only_under_version_6_and_its_banks_then_rejoin() {
    let mut net = start_on_fixture("0.1.0").await;
    restore_folders(&mut net).await;
    start_as_a_deployment(&mut net, "bootstrap --replace 0").await;
    let reopen = "operator reopen --without-archive";
    run(&net, reopen).await.failed_naming(&["version 3", "operator activate"]);
    insist(&net, "operator activate").await;
    run(&net, reopen).await.failed_naming(&["no new one", "approver", "operator activate"]);
    register_own_keys(&net).await;
    run(&net, "operator activate").await.succeeded();
    assert!(run(&net, reopen).await.succeeded().contains("have yet to rejoin"));
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;

    run(&net, "bank --as bank-01 rejoin").await.failed_naming(&["first_token"]);
    let asked = run(&net, "operator rotate-token bank-01 --new-token-file own").await.succeeded();
    insist(
        &net,
        &format!("operator approve {} --token-file second --command-id one", field(&asked, "id")),
    )
    .await;
    let allocate = "bank --token-file own allocate 1 --to bank-02 --drawer any";
    run(&net, allocate).await.failed_naming(&["bank_in_review"]);
    run(&net, "bank --token-file own rejoin").await.succeeded();
    run(&net, allocate).await.succeeded();
}
