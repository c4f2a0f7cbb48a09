//! A chain that release 0.3.0 had restored and forced has no epochs, and opens whole all the same.

use std::fs;

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_net::files;
use serde_json::json;

use super::{
    bring_back,
    choosing::{end_the_drill, start_a_drill},
    destroy, is_final, restore, restore_and_start, until_archived, until_status_says,
};
use crate::{
    following::ONE_OF_EACH,
    harness::{Devnet, pay},
    leaving_version_2::start_on_archive,
    upgrading::{restore_everything, start_on_fixture, write_fixture},
};

/// It was restored from its archive, and then each group was forced.
const FORCED: &str = "0.3.0-restored-and-forced";
/// A backup was restored and took a payment, and then the old folders were put back.
const GIVEN_UP: &str = "0.3.0-restore-given-up";
const PAYMENTS: &str = "payments.json";
const PAYEE: Address = Address::repeat_byte(1);

async fn assert_is_whole(net: &Devnet) {
    let payments: Vec<(B256, bool)> = files::read_json(&net.home().join(PAYMENTS)).unwrap();
    for (hash, stands) in payments {
        assert_eq!(is_final(net, hash).await, stands, "{hash}");
    }
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

pub async fn bring_back_an_old_chain(net: &mut Devnet) {
    restore_and_start(net, &[]).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
}

#[tokio::test]
async fn the_archive_alone_brings_back_a_chain_that_was_restored_and_forced() {
    let net = start_on_archive(FORCED).await;
    assert_is_whole(&net).await;
    assert_eq!(net.status_with("generation").await["generation"], 2);
}

#[tokio::test]
async fn its_leaders_record_their_epochs_and_leave_a_restore_no_choice_to_make() {
    let mut net = start_on_fixture(FORCED).await;
    until_status_says(&net, 0, " in the archive").await;
    assert_is_whole(&net).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back_an_old_chain(&mut net).await;
    assert_is_whole(&net).await;
}

#[tokio::test]
async fn its_backup_opens_whole() {
    let mut net = start_on_fixture(FORCED).await;
    restore_everything(&mut net).await;
    assert_is_whole(&net).await;
}

#[tokio::test]
async fn a_restore_that_was_given_up_is_neither_taken_nor_dropped_until_it_is_named() {
    let mut net = start_on_fixture(GIVEN_UP).await;
    until_status_says(&net, 0, "kestrel bootstrap --replace 0").await;
    let [data, aside] = ["", "aside"].map(|it| net.node("log-1").data_dir.with_extension(it));
    net.stop().await;
    fs::rename(&data, &aside).unwrap();
    restore(&net, "log-1").await.failed_naming(&["--history", "generation 0", "generation 1"]);
    fs::rename(&aside, &data).unwrap();

    net.resume(&[]).await;
    until_archived(&net).await;
    net.run(&["bootstrap", "--replace", "0"]).await.succeeded();
    destroy(&mut net).await;
    bring_back_an_old_chain(&mut net).await;
    assert_is_whole(&net).await;
}

async fn pack(mut net: Devnet, fixture: &str, payments: &[(B256, bool)]) {
    fs::write(net.home().join(PAYMENTS), json!(payments).to_string()).unwrap();
    net.run(&["backup", "backup"]).await.succeeded();
    until_archived(&net).await;
    net.stop().await;
    write_fixture(&net, fixture, &[PAYMENTS]).await;
}

/// Only a devnet that starts again runs the release's own program.
async fn force(net: &mut Devnet, name: &str, flags: &[&str]) {
    until_archived(net).await;
    net.stop().await;
    let config = net.node(name).config.to_str().unwrap();
    net.run(&[&["replica", "recover", "--config", config, "--force"], flags].concat())
        .await
        .succeeded();
    net.resume(&[]).await;
    net.run(&["operator", "reopen", "--accept-lost-refusals"]).await.succeeded();
}

pub async fn write_the_fixtures() {
    let mut net = Devnet::start(ONE_OF_EACH).await;
    let mut payments = vec![(pay(&net.client, DEV_KEYS[0], PAYEE).await, true)];
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    for (name, flags) in [("ledger-1", &[][..]), ("log-1", &["--without-harrowgate"])] {
        payments.push((pay(&net.client, DEV_KEYS[0], PAYEE).await, true));
        force(&mut net, name, flags).await;
    }
    payments.push((pay(&net.client, DEV_KEYS[0], PAYEE).await, true));
    pack(net, FORCED, &payments).await;

    let mut net = Devnet::start(ONE_OF_EACH).await;
    net.run(&["backup", "monday"]).await.succeeded();
    start_a_drill(&mut net).await;
    let undone = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    end_the_drill(&mut net).await;
    let paid = pay(&net.client, DEV_KEYS[1], PAYEE).await;
    pack(net, GIVEN_UP, &[(undone, false), (paid, true)]).await;
}
