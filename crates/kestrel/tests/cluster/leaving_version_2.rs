//! A chain of release 0.2.0 that was killed with blocks and holds in flight goes on from its
//! folders, its backup or its archive. Its committed blocks hold each case whose rule has changed
//! since, and must still derive.

use std::{fs, path::PathBuf};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, TxKind, U64, b256, hex};
use kestrel::wallet::DEV_KEYS;
use kestrel_chain::testing::{Then, Wallet, unsigned};
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::{
    archiving::files_under,
    auditing::chain_with_history,
    following::ONE_OF_EACH,
    forging::append,
    harness::{Devnet, eventually, once, outcome, pay},
    leaving_version_1::{Outcome, assert_goes_on, write_in_flight},
    upgrading::{reopen_fixture, restore_everything, start_on_fixture, unpack},
};

const FIXTURE: &str = "0.2.0-in-flight";
pub const ARCHIVE: &str = ".kestrel/archive";

#[tokio::test]
async fn the_folders_and_the_backup_of_release_0_2_open_whole() {
    let mut net = start_on_fixture(FIXTURE).await;
    assert_goes_on(&net).await;
    assert_refusal_by_an_old_rule_stands(&net).await;
    restore_everything(&mut net).await;
    assert_goes_on(&net).await;
    assert_refusal_by_an_old_rule_stands(&net).await;
}

/// Version 2 refused this for an earlier refusal of its sender's. Version 3 would have run it.
fn blocked_payment() -> SignedTx {
    Wallet::new(6).pay(1, Address::repeat_byte(7), 1)
}

async fn assert_refusal_by_an_old_rule_stands(net: &Devnet) {
    let (client, copy) = (&net.client, blocked_payment());
    append(&net.acting_as("rpc-1"), std::slice::from_ref(&copy)).await;
    pay(client, DEV_KEYS[0], Address::repeat_byte(9)).await;
    let nonce = client.rpc::<U64>("eth_getTransactionCount", json!([copy.sender, "latest"])).await;
    assert_eq!(nonce.unwrap(), U64::from(1), "only its tombstone keeps it from running");
    let reason = outcome(client, copy.hash).await.reason;
    assert_eq!(reason.as_deref(), Some("earlier_transaction_refused"));
}

#[tokio::test]
async fn the_archive_of_release_0_2_brings_its_chain_back() {
    assert_goes_on(&start_on_archive(FIXTURE).await).await;
}

/// Restores a fixture's chain from its archive alone.
pub async fn start_on_archive(fixture: &str) -> Devnet {
    // Only a start gives the nodes their ports and paths on this machine.
    let mut net = start_on_fixture(fixture).await;
    net.stop().await;
    net.client.cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    fs::remove_dir_all(net.home().join(ARCHIVE)).unwrap();
    unpack(fixture, net.home(), &[ARCHIVE]).await;
    for name in ["log-1", "ledger-1"] {
        let config = net.node(name).config.to_str().unwrap();
        net.run(&[
            "restore",
            "--from-archive",
            crate::losing_every_disk::LONG_AGO,
            "--config",
            config,
        ])
        .await
        .succeeded();
    }
    net.resume(&[]).await;
    reopen_fixture(&net).await;
    net
}

/// Only its segment says whose a withdrawal of that release is, so without it no bank can get `null`.
#[tokio::test]
async fn one_damaged_segment_of_release_0_2_shows_a_stranger_only_what_is_public() {
    let net = start_on_fixture(FIXTURE).await;
    let settled = b256!("0x5217c8e66a9d4d57e30a426cfe2594cf3887871c14a58fc3b498bfbb0631cdcb");
    let has_leg = |path: &PathBuf| {
        path.parent().unwrap().ends_with("ledger")
            && fs::read(path).is_ok_and(|it| it.windows(32).any(|it| it == settled))
    };
    let damaged =
        Vec::from_iter(files_under(&net.home().join(ARCHIVE)).into_iter().filter(has_leg));
    let call = async |bank: usize, id| {
        let token = &net.client.cluster.banks[bank].token;
        once(&net.client)
            .ledger::<Value>(token, "harrowgate_getWithdrawal", json!({ "id": id }))
            .await
    };
    // The leader mends the segment until it has been dropped.
    let only_that_is_lost = async || {
        damaged.iter().for_each(|path| fs::write(path, "damaged").unwrap());
        (call(0, settled).await.is_err() && call(2, B256::ZERO).await.is_ok()).then_some(())
    };
    eventually("one lost segment", only_that_is_lost).await;
    // The error shows that the withdrawal has settled, and not whose it is.
    let error = async |bank| call(bank, settled).await.err().map(|it| it.to_string());
    let errors = async || Some([error(0).await?, error(1).await?, error(2).await?]);
    let [owners, payees, strangers] = eventually("every replica drop it", errors).await;
    assert!(owners == strangers && payees == strangers, "{owners}; {payees}; {strangers}");
    let public = async || {
        net.client.rpc::<Value>("kestrel_getWithdrawalStatus", json!([settled])).await.ok()
    };
    assert_eq!(eventually("its public status", public).await["status"], "settled");
}

/// Appends `txs` at once. The one at `index` must be refused with `reason`.
pub async fn refused(net: &Devnet, txs: &[SignedTx], index: usize, reason: &str) -> Outcome {
    append(&net.acting_as("rpc-1"), txs).await;
    let ended = outcome(&net.client, txs[index].hash).await;
    assert_eq!(ended.reason.as_deref(), Some(reason));
    (txs[index].hash, ended.status, ended.reason)
}

#[tokio::test]
#[ignore = "writes the fixture; KESTREL_RELEASE must name a binary of release 0.2.0"]
async fn write_the_fixture() {
    let flags = [ONE_OF_EACH, &["--provers", "8", "--retain", "30s"]].concat();
    let (net, denied) = chain_with_history(&flags).await;
    let ([retries, waits, burns], payee) = ([6, 7, 8].map(Wallet::new), Address::repeat_byte(7));

    // A heavy second attempt left its sender blocked.
    let bad = retries.withdraw(0, B256::ZERO, B256::ZERO, "bank-02", 1);
    let txs = [bad.clone(), retries.heavy(0, 100_000, Then::Stop), blocked_payment()];
    let blocked = refused(&net, &txs, 2, "earlier_transaction_refused").await;

    // A transaction that waited only for deferred ones was told of a gap.
    let mut txs = vec![waits.pay(40, payee, 1)];
    txs.extend((0..40).map(|nonce| waits.heavy(nonce, 16_000_000, Then::Stop)));
    let no_gap = refused(&net, &txs, 0, "nonce_gap").await;

    // Refused transactions filled a block with their gas.
    let code = hex!("60fe5f5360015f5ff030ff");
    let burn =
        |value| TxEip1559 { gas_limit: 1 << 24, ..unsigned(0, TxKind::Create, value, code.into()) };
    let txs = Vec::from_iter((1..=2_100).map(|value| burns.sign(burn(value))));
    let burnt = refused(&net, &txs, txs.len() - 1, "cash_burnt").await;

    write_in_flight(net, vec![denied, bad.hash], vec![blocked, no_gap, burnt], FIXTURE).await;
}
