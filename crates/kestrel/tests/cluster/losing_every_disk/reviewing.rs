//! A restore gives back no access that the lost history had ended, and no block runs in its review.

use std::{fs, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U64};
use alloy_sol_types::SolCall;
use kestrel::wallet::{self, DEV_KEYS};
use kestrel_protocol::{Role, gateway::withdrawCall};

use super::{objects, until_archived};
use crate::{
    harness::{Devnet, Ran, coins, eventually, outcome},
    recovering::until_stored,
    restoring::{restore, restore_without},
};

const CATALOGS: &str = "/history/catalogs/";

async fn run(net: &Devnet, line: &str) -> Ran {
    net.run(&Vec::from_iter(line.split(' '))).await
}

/// Sends a payment once an rpc node follows the restored chain.
async fn send(net: &Devnet, key: B256) -> B256 {
    let send = async || {
        net.client.send(key, Address::repeat_byte(1), coins(1), Default::default()).await.ok()
    };
    eventually("a send", send).await
}

#[tokio::test]
async fn tokens_banks_and_wallets_that_the_archive_shows_shut_out_stay_so() {
    let mut net = Devnet::start(&["--banks", "4"]).await;
    let [blocked, freed] =
        [0, 1].map(|it| format!("{:#x}", wallet::address_of(DEV_KEYS[it]).unwrap()));
    for line in [
        "bank --as bank-03 add-read-token auditor --new-token-file auditor",
        "backup monday",
        "bank --as bank-01 rotate-token --new-token-file one",
        "operator rotate-token bank-02 --new-token-file two",
        "bank --as bank-03 remove-read-token auditor",
        "operator freeze bank-04",
        &format!("operator block-wallet {blocked}"),
        &format!("operator block-wallet {freed}"),
        &format!("operator unblock-wallet {freed}"),
        "operator rotate-token operator --new-token-file own",
    ] {
        run(&net, line).await.succeeded();
    }
    until_archived(&net).await;
    restore(&mut net).await;

    run(&net, "operator reopen").await.failed_naming(&["reclaim-token"]);
    run(&net, "operator banks").await.failed_naming(&["unauthenticated"]);
    run(&net, "operator reclaim-token --new-token-file own").await.succeeded();
    run(&net, "operator rotate-token bank-02 --new-token-file two --token-file own")
        .await
        .succeeded();
    run(&net, "operator reopen").await.succeeded();
    for old in ["--as bank-01", "--as bank-02", "--token-file auditor"] {
        run(&net, &format!("bank {old} balance")).await.failed_naming(&["unauthenticated"]);
    }
    for good in ["--token-file two", "--as bank-03"] {
        run(&net, &format!("bank {good} transfer 1 --to bank-01")).await.succeeded();
    }
    run(&net, "bank --as bank-04 transfer 1 --to bank-01").await.failed_naming(&["bank_frozen"]);
    let listed = run(&net, "operator blocked-wallets --token-file own").await.succeeded();
    let listed = listed.to_lowercase();
    assert!(listed.contains(&blocked) && !listed.contains(&freed), "{listed}");
}

#[tokio::test]
async fn the_blocking_of_a_former_account_for_fees_is_not_dropped() {
    let mut net = Devnet::start(&[]).await;
    let block: serde_json::Value =
        net.client.rpc("eth_getBlockByNumber", serde_json::json!(["latest", false])).await.unwrap();
    let old = block["miner"].as_str().unwrap();

    let acts = ["operator rotate-key fees".into(), format!("operator block-wallet {old}")];
    run(&net, "backup monday").await.succeeded();
    for line in &acts {
        run(&net, line).await.succeeded();
    }
    until_archived(&net).await;
    restore(&mut net).await;
    for line in &acts {
        run(&net, "operator reopen").await.failed_naming(&[old, "block-wallet"]);
        run(&net, line).await.succeeded();
    }
    run(&net, "operator reopen").await.succeeded();
}

#[tokio::test]
async fn what_a_review_decides_holds_from_the_first_new_block() {
    let mut net = Devnet::start(&[]).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    run(&net, "backup monday").await.succeeded();
    restore(&mut net).await;

    let payment = send(&net, DEV_KEYS[0]).await;
    let (leg, _) = net.client.withdraw(DEV_KEYS[1], allocation, "bank-02", coins(1)).await.unwrap();
    // A builder that may open a block has done so by then.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let wallet = wallet::address_of(DEV_KEYS[0]).unwrap();
    run(&net, &format!("operator block-wallet {wallet}")).await.succeeded();
    run(&net, &format!("bank --as bank-01 revoke {allocation}")).await.succeeded();
    run(&net, "operator reopen").await.succeeded();
    for (hash, reason) in [(payment, "wallet_blocked"), (leg, "allocation_revoked")] {
        assert_eq!(outcome(&net.client, hash).await.reason.as_deref(), Some(reason));
    }
}

#[tokio::test]
async fn refused_bytes_stay_refused_after_a_restore() {
    send_refused_bytes_after(restore).await;
}

#[tokio::test]
async fn refused_bytes_stay_refused_after_a_second_restore() {
    send_refused_bytes_after(async |net| {
        restore(net).await;
        run(net, "operator reopen").await.succeeded();
        until_archived(net).await;
        restore_without(net, &[Role::Ledger, Role::Log, Role::Rpc]).await;
    })
    .await;
}

#[tokio::test]
async fn refused_bytes_stay_refused_after_a_restore_with_every_rpc_nodes_disk_lost() {
    send_refused_bytes_after(async |net| {
        until_in_a_catalog(net).await;
        restore_without(net, &[Role::Ledger, Role::Log, Role::Rpc]).await;
        // By then the nodes have taken back their catalogs, and must have left them in the archive.
        send(net, DEV_KEYS[2]).await;
        until_archived(net).await;
        restore_without(net, &[Role::Ledger, Role::Log, Role::Rpc]).await;
    })
    .await;
}

#[tokio::test]
async fn refused_bytes_stay_refused_after_a_second_restore_that_the_archive_cannot_help() {
    send_refused_bytes_after(async |net| {
        restore(net).await;
        run(net, "operator reopen").await.succeeded();
        for name in ["rpc-1", "rpc-2"] {
            let set_aside = net.node(name).data_dir.join("set-aside/history");
            eventually("the undone blocks deleted", async || {
                outcome(&net.client, send(net, DEV_KEYS[1]).await).await;
                (!set_aside.exists()).then_some(())
            })
            .await;
        }
        for name in ["rpc-1", "rpc-2", "ledger-1", "ledger-2", "ledger-3"] {
            net.kill(name).await;
        }
        let records = [CATALOGS, "/ledger/entries/"].map(|part| objects(net, part)).concat();
        records.iter().for_each(|it| fs::remove_file(it).unwrap());
        restore(net).await;
        run(net, "operator reopen --without-archive").await.succeeded();
    })
    .await;
}

/// A known bug: an rpc node archives its blocks only in runs of eight.
#[tokio::test]
#[should_panic(expected = "refused bytes ran after a restore")]
async fn refused_bytes_stay_refused_if_no_rpc_node_has_kept_or_archived_their_block() {
    send_refused_bytes_after(async |net| {
        for name in ["rpc-1", "rpc-2"] {
            net.kill(name).await;
        }
        objects(net, CATALOGS).iter().for_each(|it| fs::remove_file(it).unwrap());
        restore_without(net, &[Role::Ledger, Role::Log, Role::Rpc]).await;
    })
    .await;
}

/// Makes blocks until a node's catalog in the archive has the present head.
async fn until_in_a_catalog(net: &Devnet) {
    let head: U64 = net.client.rpc("eth_blockNumber", serde_json::json!([])).await.unwrap();
    let make_block = async || outcome(&net.client, send(net, DEV_KEYS[1]).await).await;
    let catalog =
        || objects(net, &format!("{CATALOGS}rpc-1")).pop().and_then(|it| fs::read(it).ok());
    // Each new catalog has at least eight more blocks.
    for _ in 0..=head.to::<u64>() / 8 {
        let before = catalog();
        eventually("a newer catalog", async || {
            make_block().await;
            (catalog() != before).then_some(())
        })
        .await;
    }
}

async fn send_refused_bytes_after(restore: impl AsyncFnOnce(&mut Devnet)) {
    let mut net = Devnet::start(&[]).await;
    let allocation = net.client.live_allocation(0, 1, coins(1)).await.unwrap();
    run(&net, "backup monday").await.succeeded();
    let client = net.client.clone();
    let call = withdrawCall::new((B256::ZERO, allocation, "bank-02".to_owned())).abi_encode();
    let tx = TxEip1559 {
        chain_id: client.cluster.chain_id,
        gas_limit: 200_000,
        max_fee_per_gas: 2_000_000_000,
        max_priority_fee_per_gas: 2_000_000_000,
        to: client.cluster.gateway.into(),
        value: coins(1),
        input: call.into(),
        ..TxEip1559::default()
    };
    let raw = serde_json::json!([wallet::sign(DEV_KEYS[0], tx).unwrap()]);
    let send = async || client.rpc::<B256>("eth_sendRawTransaction", raw.clone()).await.ok();
    run(&net, &format!("bank --as bank-01 revoke {allocation}")).await.succeeded();
    let refused = eventually("a send", &send).await;
    assert_eq!(outcome(&client, refused).await.status, "refused");
    until_stored(&net).await;
    until_archived(&net).await;
    restore(&mut net).await;
    run(&net, "operator reopen").await.succeeded();
    assert_eq!(eventually("its copy", &send).await, refused);
    assert_eq!(
        outcome(&client, refused).await.reason.as_deref(),
        Some("refused_before"),
        "refused bytes ran after a restore"
    );
}
