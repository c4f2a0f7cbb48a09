//! A chain that commit 709bc6a5 ran under protocol version 6, and that was killed with blocks and holds
//! in flight, goes on from its folders, its backup or its archive. It has had deadlines and a miss.

use std::time::Duration;

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_protocol::{Role, deadline::LONGER_LIMIT_NOTICE_MS};
use nix::sys::signal::Signal;

use crate::{
    harness::{Devnet, coins, outcome, pay},
    leaving_version_1::{
        Outcome, assert_goes_on, assert_goes_on_past_a_fence, assert_goes_on_with_holds,
    },
    leaving_version_2::start_on_archive,
    leaving_version_3::write_with_archive_after,
    upgrading::{restore_everything, start_on_fixture},
};

const FIXTURE: &str = "709bc6a5-in-flight";

#[tokio::test]
async fn the_folders_and_the_backup_of_version_6_open_whole() {
    let mut net = start_on_fixture(FIXTURE).await;
    // Whether they have lapsed depends on this machine's date. A restore drops them.
    assert_goes_on_with_holds(&net, true).await;
    restore_everything(&mut net).await;
    assert_goes_on(&net).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn the_archive_of_version_6_brings_its_chain_back() {
    assert_goes_on_past_a_fence(&start_on_archive(FIXTURE).await).await;
}

/// The deadlines are then turned off, since what is in flight must outlast the fixture's age.
async fn miss_a_deadline(net: &Devnet) -> Vec<Outcome> {
    let (client, payee) = (&net.client, Address::repeat_byte(6));
    let signal =
        |it| client.cluster.of_role(Role::Verifier).for_each(|to| net.signal(&to.name, it));
    net.run(&["operator", "amend", "--settle-within", "5s"]).await.succeeded();
    pay(client, DEV_KEYS[6], payee).await;
    signal(Signal::SIGSTOP);
    let hash = client.send(DEV_KEYS[6], payee, coins(1), Default::default()).await.unwrap();
    client.wait_for(hash, |seen| seen.status == "expired").await;
    signal(Signal::SIGCONT);
    let seen = outcome(client, hash).await;
    net.run(&["operator", "amend", "--settle-within", "off"]).await.succeeded();
    tokio::time::sleep(Duration::from_millis(2 * LONGER_LIMIT_NOTICE_MS)).await;
    vec![(hash, seen.status, seen.reason)]
}

#[tokio::test]
#[ignore = "writes the fixture; KESTREL_RELEASE must name a binary of commit 709bc6a5"]
async fn write_the_fixture() {
    write_with_archive_after(FIXTURE, miss_a_deadline).await;
}
