//! A chain of release 0.3.0 that was killed with blocks and holds in flight goes on from its
//! folders, its backup or its archive.

use std::path::PathBuf;

use alloy_primitives::Address;
use kestrel_chain::testing::{Then, Wallet};

use crate::{
    archiving::files_under,
    auditing::chain_with_history,
    following::ONE_OF_EACH,
    harness::{Devnet, eventually, outcome},
    leaving_version_1::{Outcome, assert_goes_on, assert_goes_on_with_holds, write_in_flight},
    leaving_version_2::{ARCHIVE, refused, start_on_archive},
    upgrading::{restore_everything, start_on_fixture},
};

const FIXTURE: &str = "0.3.0-in-flight";

#[tokio::test]
async fn the_folders_and_the_backup_of_release_0_3_open_whole() {
    let mut net = start_on_fixture(FIXTURE).await;
    // Whether they have lapsed depends on this machine's date. A restore drops them.
    assert_goes_on_with_holds(&net, true).await;
    restore_everything(&mut net).await;
    assert_goes_on(&net).await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

#[tokio::test]
async fn the_archive_of_release_0_3_brings_its_chain_back() {
    assert_goes_on(&start_on_archive(FIXTURE).await).await;
}

#[tokio::test]
#[ignore = "writes the fixture; KESTREL_RELEASE must name a binary of release 0.3.0"]
async fn write_the_fixture() {
    crate::losing_every_disk::converting::write_the_fixtures().await;
    write_with_archive(FIXTURE).await;
}

pub async fn write_with_archive(fixture: &str) {
    write_with_archive_after(fixture, async |_| Vec::new()).await;
}

/// `more` uses what only later releases have, and gives further outcomes that must stand.
pub async fn write_with_archive_after(
    fixture: &str,
    more: impl AsyncFnOnce(&Devnet) -> Vec<Outcome>,
) {
    let flags = [ONE_OF_EACH, &["--provers", "8", "--retain", "30s"]].concat();
    let (net, denied) = chain_with_history(&flags).await;

    // Heavy calls are deferred, and the transaction with a gap behind them is refused.
    let wallet = Wallet::new(7);
    let mut txs = vec![wallet.pay(40, Address::repeat_byte(7), 1)];
    txs.extend((0..20).map(|nonce| wallet.heavy(nonce, 16_000_000, Then::Stop)));
    let mut ended = vec![refused(&net, &txs, 0, "nonce_gap").await];
    for tx in &txs[1..] {
        let seen = outcome(&net.client, tx.hash).await;
        ended.push((tx.hash, seen.status, seen.reason));
    }

    ended.extend(more(&net).await);

    for group in ["log", "ledger"] {
        let is_segment = |path: &PathBuf| path.parent().is_some_and(|it| it.ends_with(group));
        let find = async || files_under(&net.home().join(ARCHIVE)).into_iter().find(is_segment);
        eventually("a segment in the archive", find).await;
    }
    write_in_flight(net, vec![denied], ended, fixture).await;
}
