//! A node that cannot check Harrowgate's head gives a stock client nothing older than another has shown.

use std::pin::pin;

use futures::future::join_all;
use kestrel_net::CallError;
use kestrel_protocol::{NodeTag, Reason, Role, log::SignedTx};
use kestrel_view::read::shown::GetShownHead;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    holding::{assert_waits, at_wallet_url},
    world::{PAYEE, Rpc, World, alice, bob, hex, request, until, withdrawal},
};

const RECEIPT: &str = "eth_getTransactionReceipt";
const STATUS: &str = "kestrel_getTransactionStatus";

/// Each would show a payment by Alice as not made, at a node that lacks its block.
fn reads_of_the_head() -> Vec<(&'static str, Value)> {
    let call = json!({ "from": alice().address, "to": PAYEE });
    vec![
        ("eth_blockNumber", json!([])),
        ("eth_getBlockByNumber", json!(["latest", true])),
        ("eth_getBlockByNumber", json!(["0x1", false])),
        ("eth_getBlockReceipts", json!(["finalized"])),
        ("eth_getBalance", json!([PAYEE])),
        ("eth_getBalance", json!([PAYEE, "pending"])),
        ("eth_getTransactionCount", json!([alice().address, "latest"])),
        ("eth_getStorageAt", json!([PAYEE, "0x0", "safe"])),
        ("eth_call", json!([call])),
        ("eth_getLogs", json!([{ "fromBlock": "0x0" }])),
        ("kestrel_getTransfers", json!([PAYEE])),
        ("kestrel_getTransactionsBySender", json!([alice().address])),
        ("debug_traceTransaction", json!([alice().pay(0, PAYEE, 1).hash])),
    ]
}

async fn assert_cannot_tell(rpc: &Rpc, reads: Vec<(&str, Value)>) {
    join_all(reads.into_iter().map(async |(method, params)| {
        let answer = rpc.try_call(method, params.clone()).await.map_err(|it| it["code"].clone());
        assert_eq!(answer, Err(json!(-32002)), "{method} {params}");
    }))
    .await;
}

/// Only `peer` hears of a block with all that is in the log, and then Harrowgate goes away.
async fn commit_before_outage(world: &World, peer: &Rpc, more: Option<SignedTx>) {
    let block = {
        let mut stores = world.stores();
        stores.ledger_is_down_for = Some(NodeTag::of("rpc-1"));
        more.map(|tx| stores.append(tx));
        let block = stores.propose();
        stores.commit(&block);
        block
    };
    peer.wait_for("eth_blockNumber", json!([]), |it| *it == hex(block.header.number)).await;
    world.stores().ledger_is_down = true;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_read_goes_back_behind_a_block_that_another_node_has_shown() {
    for peer_stops in [false, true] {
        let (world, rpc) = World::start().await;
        let front = world.front("front-1", 1).await;
        let peer = world.launch("rpc-2").await.ready().await;
        let _unaware = crate::fronts::failing::cut(&front, &["rpc-2"]);
        commit_before_outage(&world, &peer, Some(alice().pay(0, PAYEE, 1))).await;
        if peer_stops {
            peer.stop().await;
        }
        join_all([&rpc, &front].map(|node| assert_cannot_tell(node, reads_of_the_head()))).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_send_is_judged_behind_a_block_that_another_node_may_have_shown() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    let refused = withdrawal(alice(), 0);
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
    rpc.wait_for("eth_getTransactionCount", json!([bob().address, "pending"]), |it| *it == hex(1))
        .await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    world.stores().deny(refused.hash, Reason::AllocationInsufficient);
    rpc.send(&refused).await;
    commit_before_outage(&world, &peer, None).await;
    peer.stop().await;
    for tx in [refused, bob().pay(0, PAYEE, 2)] {
        let error = rpc.try_call("eth_sendRawTransaction", json!([tx.raw])).await.unwrap_err();
        assert!(error["message"].as_str().unwrap().starts_with("in doubt"), "{error}");
    }
}

/// viem would read the block at another node, and give the other transaction's receipt as this one's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_receipt_is_null_once_another_node_may_have_shown_its_nonce_spent() {
    for (has_heard_denial, peer_stops) in [(false, false), (false, true), (true, true)] {
        let (world, rpc) = World::start().await;
        let peer = world.launch("rpc-2").await.ready().await;
        let (refused, bystander) = (withdrawal(alice(), 0), bob().pay(1, PAYEE, 1));
        rpc.send(&bystander).await;
        world.stores().ledger_is_down_for = (!has_heard_denial).then(|| NodeTag::of("rpc-1"));
        world.stores().deny(refused.hash, Reason::AllocationInsufficient);
        world.stores().append(refused.clone());
        if has_heard_denial {
            rpc.wait_for_status(&refused, "refusing").await;
        }
        commit_before_outage(&world, &peer, Some(alice().pay(0, PAYEE, 1))).await;
        if peer_stops {
            peer.stop().await;
            rpc.wait_for(RECEIPT, json!([bystander.hash]), Value::is_null).await;
        }
        assert_cannot_tell(&rpc, vec![(RECEIPT, json!([refused.hash]))]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_receipt_is_null_at_a_node_that_cannot_read_the_block_that_another_has_shown() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    let refused = withdrawal(alice(), 0);
    world.stores().deny(refused.hash, Reason::AllocationInsufficient);
    rpc.send(&refused).await;
    rpc.wait_for_status(&refused, "refusing").await;
    world.stores().feed_is_frozen_for = Some(NodeTag::of("rpc-1"));
    world.stores().append(alice().pay(0, PAYEE, 1));
    world.finalize(&peer).await;
    peer.stop().await;
    assert_cannot_tell(&rpc, vec![(RECEIPT, json!([refused.hash]))]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_waits_for_the_block_that_another_node_has_shown() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    world.stores().feed_is_frozen_for = Some(NodeTag::of("rpc-1"));
    world.stores().append(alice().pay(0, PAYEE, 1));
    world.finalize(&peer).await;
    let thawing = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        world.stores().feed_is_frozen_for = None;
    };
    assert_eq!(tokio::join!(rpc.call("eth_getBalance", json!([PAYEE])), thawing).0, hex(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_harrowgate_and_one_node_wallets_still_pay_and_statuses_are_unknown() {
    let (world, rpc) = World::start().await;
    let (paid, open) = (alice().pay(0, PAYEE, 1), alice().pay(1, PAYEE, 1));
    rpc.send(&paid).await;
    world.finalize(&rpc).await;
    world.take_down("rpc-2");
    world.stores().ledger_is_down = true;
    rpc.send(&open).await;
    rpc.wait_for_status(&open, "unknown").await;

    assert_eq!(rpc.call(RECEIPT, json!([paid.hash])).await["status"], hex(1));
    assert_eq!(rpc.call(RECEIPT, json!([open.hash])).await, Value::Null);
    assert_eq!(rpc.call("eth_getBalance", json!([PAYEE, "0x1"])).await, hex(1));
    rpc.call("eth_getLogs", json!([{ "fromBlock": "0x0", "toBlock": "0x1" }])).await;
    let fill = json!([{ "from": alice().address, "to": PAYEE }]);
    assert_eq!(rpc.call("eth_fillTransaction", fill).await["tx"]["nonce"], hex(2));
    let fees = at_wallet_url(&rpc, request(0, "eth_getBlockByNumber", json!(["latest", false])));
    assert_eq!(fees.await["result"]["number"], hex(1));
    rpc.subscribe("eth", json!(["newHeads"])).await;
    assert!(rpc.node.health.is_ready());

    // The latest balance has to wait, here for Harrowgate.
    let mut balance = pin!(rpc.call("eth_getBalance", json!([PAYEE])));
    assert_waits(&mut balance).await;
    world.stores().ledger_is_down = false;
    assert_eq!(balance.await, hex(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_missed_the_last_block_before_an_outage_is_not_ready_but_gives_statuses() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    let tx = alice().pay(0, PAYEE, 1);
    commit_before_outage(&world, &peer, Some(tx.clone())).await;
    until(async || !rpc.node.health.is_ready()).await;
    rpc.wait_for(STATUS, json!([tx.hash]), |it| it["status"] == "unknown").await;
    assert!(!rpc.node.health.is_ready() && peer.node.health.is_ready());
    assert!(rpc.try_subscribe("eth", json!(["newHeads"])).await.is_none());
    assert_eq!(peer.call("eth_getBalance", json!([PAYEE])).await, hex(1));
    // It is then the best that there is.
    peer.stop().await;
    until(async || rpc.node.health.is_ready()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_starting_does_not_vouch_for_what_its_last_run_showed() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    commit_before_outage(&world, &peer, Some(alice().pay(0, PAYEE, 1))).await;
    peer.stop().await;
    let _starting = world.launch("rpc-2").await;
    until(async || rpc.node.health.is_ready()).await;
    assert_cannot_tell(&rpc, vec![("eth_getBalance", json!([PAYEE]))]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_go_on_in_an_outage_beside_a_node_of_the_last_release() {
    let (world, rpc) = World::start().await;
    let old = world.launch("rpc-2").await.ready().await;
    let unserved = || Err(CallError::Unavailable("not served".into()));
    old.node.net.handle(move |_, GetShownHead| std::future::ready(unserved()));
    world.stores().ledger_is_down = true;
    assert_eq!(rpc.call("eth_getBalance", json!([PAYEE])).await, hex(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_share_their_rounds_of_the_other_nodes() {
    let (world, rpc) = World::start().await;
    let (peer, asked) = (world.open("rpc-2").await, tokio::sync::watch::Sender::new(0));
    let (counter, recovery) = (asked.clone(), world.stores().heartbeat().recovery());
    peer.net.handle(move |_, GetShownHead| {
        counter.send_modify(|count| *count += 1);
        std::future::ready(Ok(kestrel_view::read::shown::ShownHead { recovery, number: 0 }))
    });
    world.stores().ledger_is_down = true;
    let reads = Value::from_iter((0..2_000).map(|id| request(id, "eth_blockNumber", json!([]))));
    let replies = rpc.post(reads.to_string()).await;
    assert!(replies.as_array().unwrap().iter().all(|it| it["result"] == hex(0)));
    assert!((1..1_000).contains(&*asked.borrow()), "{}", *asked.borrow());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_that_fails_at_a_node_that_is_behind_is_to_be_repeated_unless_a_send_came_with_it() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    world.finalize(&peer).await;
    until(async || !rpc.node.health.is_ready()).await;
    let tx = alice().pay(0, PAYEE, 1);
    let poll = request(0, RECEIPT, json!([tx.hash]));
    for (beside, status) in [
        (request(1, "eth_chainId", json!([])), 429),
        (request(1, "eth_getFilterChanges", json!(["0x1"])), 200),
        (request(1, "eth_sendRawTransaction", json!([tx.raw])), 200),
    ] {
        let asking = reqwest::Client::new().post(&rpc.url).json(&json!([poll, beside]));
        let reply = asking.send().await.unwrap();
        assert_eq!(reply.status(), status, "{beside}");
        let error = reply.json::<Value>().await.unwrap()[0]["error"].take();
        assert_eq!((&error["code"], &error["data"]["reason"]), (&json!(-32002), &json!("behind")));
    }

    // The node itself repeats a poll that came with a send.
    let send = request(1, "eth_sendRawTransaction", json!([bob().pay(0, PAYEE, 1).raw]));
    let mut replies = pin!(rpc.post(json!([poll, send]).to_string()));
    assert_waits(&mut replies).await;
    world.stores().ledger_is_down_for = None;
    assert_eq!(replies.await[0].get("result"), Some(&Value::Null));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_subscription_is_taken_or_served_while_a_recovery_may_have_undone_blocks() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    world.finalize(&front).await;
    let mut arrivals = rpc.subscribe("eth", json!(["newPendingTransactions"])).await;
    world.stores().ledger_is_down = true;
    // It stays in the moment between hearing of a recovery and comparing its head.
    rpc.node.data.note_forced(Role::Ledger, 1);
    world.stores().append(alice().pay(0, PAYEE, 1));
    let from_the_start = || json!(["outcomes", { "from": "0x1" }]);
    let subscribing = [&rpc, &front].map(|node| node.try_subscribe("kestrel", from_the_start()));
    assert!(join_all(subscribing).await.iter().all(Option::is_none), "it took a subscription");
    let pushed = timeout(crate::world::TIMEOUT, arrivals.try_next()).await.unwrap();
    assert_eq!(pushed, None);
}
