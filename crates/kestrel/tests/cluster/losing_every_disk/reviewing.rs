//! A restore gives back no access that the lost history had ended, and no block runs in its review.

use std::time::Duration;

use alloy_primitives::{Address, B256};
use kestrel::wallet::{self, DEV_KEYS};

use super::until_archived;
use crate::{
    harness::{Devnet, Ran, coins, eventually, outcome},
    restoring::restore,
};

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

    run(&net, "operator reopen --confirm-end").await.failed_naming(&["reclaim-token"]);
    run(&net, "operator banks").await.failed_naming(&["unauthenticated"]);
    run(&net, "operator reclaim-token --new-token-file own").await.succeeded();
    run(&net, "operator rotate-token bank-02 --new-token-file two --token-file own")
        .await
        .succeeded();
    run(&net, "operator reopen --confirm-end").await.succeeded();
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
        run(&net, "operator reopen --confirm-end").await.failed_naming(&[old, "block-wallet"]);
        run(&net, line).await.succeeded();
    }
    run(&net, "operator reopen --confirm-end").await.succeeded();
}

#[tokio::test]
async fn what_a_review_decides_holds_from_the_first_new_block() {
    let mut net = Devnet::start(&[]).await;
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    // The backup has both open, and they become final after it, so the first new block has them.
    for name in ["builder-1", "builder-2"] {
        net.kill(name).await;
    }
    let payment = send(&net, DEV_KEYS[0]).await;
    let (leg, _) = net.client.withdraw(DEV_KEYS[1], allocation, "bank-02", coins(1)).await.unwrap();
    run(&net, "backup monday").await.succeeded();
    net.restart("builder-1");
    for hash in [payment, leg] {
        assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    }
    restore(&mut net).await;

    // A builder that may open a block has done so by then.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let wallet = wallet::address_of(DEV_KEYS[0]).unwrap();
    run(&net, &format!("operator block-wallet {wallet}")).await.succeeded();
    run(&net, &format!("bank --as bank-01 revoke {allocation}")).await.succeeded();
    crate::restoring::reopen(&net).await;
    for (hash, reason) in [(payment, "wallet_blocked"), (leg, "allocation_revoked")] {
        assert_eq!(outcome(&net.client, hash).await.reason.as_deref(), Some(reason));
    }
}
