//! `kestrel devnet --quick`, which makes few blocks while it is idle.

use std::time::Duration;

use alloy_primitives::{Address, U64};
use kestrel::wallet::DEV_KEYS;
use kestrel_chain::testing::Wallet;
use serde_json::json;

use crate::harness::{Devnet, eventually, outcome, pay};

async fn head(net: &Devnet) -> u64 {
    let ask = async || net.client.rpc::<U64>("eth_blockNumber", json!([])).await.ok();
    eventually("the head", ask).await.to()
}

#[tokio::test]
async fn a_quick_devnet_rests_while_idle_and_still_ends_what_waits_for_later_blocks() {
    let mut net =
        Devnet::start_only_with(&["--quick", "--base-port=0", "--block-time=200ms"]).await;
    assert_eq!(net.client.cluster.nodes.len(), 6);
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;

    // It waits 30 s for its nonce. A rest counts as one block interval of that, so 150 would pass.
    let early = Wallet::new(0).pay(1, Address::ZERO, 1);
    let send = async || {
        let sent = net.client.rpc::<String>("eth_sendRawTransaction", json!([early.raw])).await;
        sent.err().is_none_or(|it| it.to_string().contains("already known")).then_some(())
    };
    eventually("the send", send).await;
    assert_eq!(outcome(&net.client, early.hash).await.reason.as_deref(), Some("nonce_gap"));

    net.stop().await;
    net.resume(&[]).await;
    // A proof that takes longer than a block makes a further block, so a busy machine rests less.
    eventually("a second with no block", async || {
        let before = head(&net).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        (head(&net).await == before).then_some(())
    })
    .await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
}
