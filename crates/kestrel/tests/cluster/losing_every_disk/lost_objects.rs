//! An object that the archive has lost costs a restore only what was in it.

use std::{fs, path::PathBuf};

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;

use super::{
    bring_back, converting::bring_back_an_old_chain, destroy, is_final, mending::until_status,
    objects, restore, restore_with, start_small, until_archived,
};
use crate::{
    harness::{Devnet, eventually, pay},
    leaving_version_1::assert_goes_on,
    leaving_version_2::start_on_archive,
    upgrading::start_on_fixture,
};

/// A chain whose disks are gone, with a payment before one of the log's segments and one after it.
struct Destroyed {
    net: Devnet,
    before: B256,
    segment: PathBuf,
    after: B256,
}

impl Destroyed {
    async fn new() -> Self {
        let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
        let before = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
        until_archived(&net).await;
        next_segment(&net).await;
        let segment = next_segment(&net).await;
        let after = pay(&net.client, DEV_KEYS[1], Address::repeat_byte(2)).await;
        until_archived(&net).await;
        destroy(&mut net).await;
        Self { net, before, segment, after }
    }

    /// Restores the chain while its segment is lost as `words` say, and then puts that back.
    async fn comes_back_whole(mut self, words: &str, whole: Vec<u8>) {
        let (net, name) = (&mut self.net, self.segment.file_name().unwrap().to_str().unwrap());
        restore(net, "log-1").await.failed_naming(&[words, name, "--accept-loss"]);
        restore_with(net, "log-1", &["--accept-loss"]).await.succeeded();
        // It has no loss to accept, so it has every final block.
        restore(net, "ledger-1").await.succeeded();
        fs::write(&self.segment, whole).unwrap();
        net.resume(&[]).await;
        crate::restoring::reopen(net).await;
        assert!(is_final(net, self.after).await);
        net.run(&["audit", "--from-genesis"]).await.succeeded();
        until_status(net, 0, "").await;
    }
}

pub async fn next_segment(net: &Devnet) -> PathBuf {
    let newest = || objects(net, "/log/0").into_iter().next();
    let known = newest();
    eventually("another segment", async || newest().filter(|it| Some(it) != known.as_ref())).await
}

pub fn remove_all(net: &Devnet, part: &str) {
    objects(net, part).into_iter().for_each(|object| fs::remove_file(object).unwrap());
}

#[tokio::test]
async fn a_missing_old_segment_costs_a_restore_no_later_block() {
    let chain = Destroyed::new().await;
    let whole = fs::read(&chain.segment).unwrap();
    fs::remove_file(&chain.segment).unwrap();
    chain.comes_back_whole("the archive has no", whole).await;
}

#[tokio::test]
async fn a_segment_that_was_cut_short_at_a_restore_can_be_put_back() {
    let chain = Destroyed::new().await;
    let whole = fs::read(&chain.segment).unwrap();
    fs::write(&chain.segment, &whole[..whole.len() / 2]).unwrap();
    chain.comes_back_whole("is damaged", whole).await;
}

/// An archive of release 0.3.0 has none either.
#[tokio::test]
async fn a_missing_segment_costs_no_later_block_with_every_manifest_lost_too() {
    let chain = Destroyed::new().await;
    let whole = fs::read(&chain.segment).unwrap();
    fs::remove_file(&chain.segment).unwrap();
    remove_all(&chain.net, "/manifest/");
    chain.comes_back_whole("the archive has no", whole).await;
}

#[tokio::test]
async fn a_chain_goes_on_from_before_a_segment_that_nobody_can_put_back() {
    let Destroyed { mut net, before, segment, after } = Destroyed::new().await;
    fs::remove_file(&segment).unwrap();
    remove_all(&net, "/state/");
    let first = segment.file_name().unwrap().to_str().unwrap()[..20].trim_start_matches('0');
    restore(&net, "log-1").await.failed_naming(&[&format!("--stop-at-segment {first}")]);
    bring_back(&mut net, &["--accept-loss", "--stop-at-segment", first]).await;
    assert!(is_final(&net, before).await && !is_final(&net, after).await);
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

/// Waits for the leaders to convert the archive, and restores the chain from its manifests.
async fn assert_restores_once_converted(mut net: Devnet) {
    let both = async || (objects(&net, "/manifest/converted").len() == 2).then_some(());
    eventually("both groups' manifests", both).await;
    until_status(&net, 0, "").await;
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back_an_old_chain(&mut net).await;
    assert_goes_on(&net).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

/// That release had no archive, so its records get there after the upgrade.
#[tokio::test]
async fn the_records_of_release_0_1_come_back_from_a_manifest() {
    assert_restores_once_converted(start_on_fixture("0.1.0-in-flight").await).await;
}

#[tokio::test]
async fn the_archive_of_release_0_2_is_converted() {
    assert_restores_once_converted(start_on_archive("0.2.0-in-flight").await).await;
}

#[tokio::test]
async fn the_archive_of_release_0_3_is_converted() {
    assert_restores_once_converted(start_on_fixture("0.3.0-in-flight").await).await;
}
