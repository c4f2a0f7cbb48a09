//! An earlier release's chain goes the way of a deployment, with no devnet to activate it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_node::minimum_version;

use crate::{
    activating::register_own_keys,
    banking::field,
    following::ONE_OF_EACH,
    harness::{Devnet, Ran, eventually, pay},
    leaving_version_1::assert_goes_on_with_holds,
    upgrading::{restore_folders, start_on_fixture, unpack},
};

async fn run(net: &Devnet, line: &str) -> Ran {
    net.run(&Vec::from_iter(line.split(' '))).await
}

/// With a folder here, a prover cannot record its promise, and so the devnet's own activation fails.
fn obstacle(home: &Path) -> PathBuf {
    home.join(format!(".kestrel/nodes/prover-1/data/{}.tmp", minimum_version::FILE))
}

/// Makes it a deployment, and returns once `kestrel status` asks for an activation.
async fn leave_to_the_operator(net: &Devnet) {
    assert!(net.output().contains("waits for `kestrel operator activate`"), "{}", net.output());
    fs::remove_dir(obstacle(net.home())).unwrap();
    fs::remove_file(net.home().join(".kestrel/devnet.json")).unwrap();
    eventually("the status ask for an activation", async || {
        let status = run(net, "status").await;
        (status.code == Some(1) && status.stdout.contains("serves nothing below")).then_some(())
    })
    .await;
}

async fn serves_nothing_until_it_is_activated(fixture: &str) {
    let prepare = async |home: &Path| {
        unpack(fixture, home, &[]).await;
        fs::create_dir_all(obstacle(home)).unwrap();
    };
    let net = Devnet::start_on(prepare, ONE_OF_EACH).await;
    leave_to_the_operator(&net).await;

    let allocate = "bank --as bank-01 allocate 1 --to bank-02 --drawer any";
    run(&net, allocate).await.failed_naming(&["not_activated", "operator activate"]);
    run(&net, "operator activate").await.succeeded();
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
    fs::create_dir_all(obstacle(net.home())).unwrap();
    net.resume(&[]).await;
    leave_to_the_operator(&net).await;
    let reopen = "operator reopen --without-archive --accept-lost-refusals";
    run(&net, reopen).await.failed_naming(&["version 3", "operator activate"]);
    run(&net, "operator activate").await.succeeded();
    run(&net, reopen).await.failed_naming(&["only protocol version 7", "operator activate"]);
    register_own_keys(&net).await;
    run(&net, "operator activate").await.succeeded();
    assert!(run(&net, reopen).await.succeeded().contains("have yet to rejoin"));
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(9)).await;

    run(&net, "bank --as bank-01 rejoin").await.failed_naming(&["first_token"]);
    let asked = run(&net, "operator rotate-token bank-01 --new-token-file own").await.succeeded();
    let approve = format!("operator approve {} --token-file second", field(&asked, "id"));
    run(&net, &approve).await.succeeded();
    let allocate = "bank --token-file own allocate 1 --to bank-02 --drawer any";
    run(&net, allocate).await.failed_naming(&["bank_in_review"]);
    run(&net, "bank --token-file own rejoin").await.succeeded();
    run(&net, allocate).await.succeeded();
}
