//! A node that has lost one group gives no old answer that a stock client would take for true.

use kestrel_chain::Mode;
use kestrel_follower::Options;
use kestrel_protocol::{NodeTag, Reason, log::SignedTx};
use serde_json::json;

use crate::world::{PAYEE, Rpc, World, alice, bob, hex, until, withdrawal};

/// Commits everything in the log, and `rpc-1` does not hear of it.
pub fn commit_unheard(world: &World) {
    let mut stores = world.stores();
    stores.ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    let block = stores.propose();
    stores.commit(&block);
}

/// A withdrawal that another node accepts after the log's feed has stopped, and that is denied.
fn refuse_unread(world: &World) -> SignedTx {
    let (refused, mut stores) = (withdrawal(alice(), 0), world.stores());
    stores.feed_stops_at = Some(stores.end());
    stores.deny(refused.hash, Reason::AllocationRevoked);
    stores.append(refused.clone());
    refused
}

async fn assert_in_doubt(rpc: &Rpc, tx: &SignedTx) {
    let error = rpc.try_send(tx).await.unwrap_err();
    assert!(error["message"].as_str().unwrap().starts_with("in doubt"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_alone_has_lost_harrowgate_is_not_ready_and_cannot_tell() {
    let (world, healthy) = World::start().await;
    let rpc = world.launch("rpc-2").await.ready().await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-2"));
    // So far it looks like an outage, and the head is still the newest.
    rpc.wait_for("kestrel_getPipeline", json!([]), |it| it["harrowgateReachable"] == false).await;
    assert_eq!(rpc.call("eth_blockNumber", json!([])).await, hex(0));
    assert!(rpc.node.health.is_ready());

    let payment = alice().pay(0, PAYEE, 1);
    healthy.send(&payment).await;
    world.finalize(&healthy).await;
    until(async || !rpc.node.health.is_ready()).await;
    let nonce = json!([alice().address, "latest"]);
    for (method, params) in [
        ("eth_getTransactionCount", nonce.clone()),
        ("eth_getTransactionReceipt", json!([payment.hash])),
        ("kestrel_getTransactionStatus", json!([payment.hash])),
    ] {
        assert_eq!(rpc.error(method, params).await["code"], -32002, "{method}");
    }
    assert_eq!(rpc.call("eth_syncing", json!([])).await["highestBlock"], hex(1));
    rpc.send(&alice().pay(1, PAYEE, 1)).await;

    // ethers sends this batch, and keeps the hash from its caller if the other call fails.
    until(async || rpc.try_call("eth_blockNumber", json!([])).await.is_err()).await;
    assert_eq!(rpc.error("eth_blockNumber", json!([])).await["code"], -32002);
    let next = alice().pay(2, PAYEE, 1);
    let batch = json!([
        { "jsonrpc": "2.0", "id": 1, "method": "eth_blockNumber", "params": [] },
        { "jsonrpc": "2.0", "id": 2, "method": "eth_sendRawTransaction", "params": [next.raw] },
    ]);
    let replies = rpc.post(batch.to_string()).await;
    assert_eq!([&replies[0]["result"], &replies[1]["result"]], [&hex(0), &json!(next.hash)]);

    world.stores().ledger_is_down_for = None;
    rpc.wait_for("eth_getTransactionCount", nonce, |nonce| *nonce == hex(1)).await;
    until(async || rpc.node.health.is_ready()).await;
}

/// A node that is short of CPU still gets heartbeats, which are as old as the rest of its feed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_feed_comes_late_is_not_ready() {
    let (world, rpc) = World::start().await;
    world.stores().unfed_commits = 5;
    until(async || !rpc.node.health.is_ready()).await;
    world.stores().unfed_commits = 0;
    rpc.ready().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_read_the_log_gives_no_null_for_a_transaction() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    let end = world.stores().end();
    world.stores().feed_stops_at = Some(end);
    world.stores().append(payment.clone());
    let error = rpc.error("eth_getTransactionByHash", json!([payment.hash])).await;
    assert_eq!(error["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_only_node_learns_from_a_builder_that_it_alone_has_lost_harrowgate() {
    let (world, rpc) = World::start().await;
    let (builder, options) =
        (world.open("builder-1").await, Options { mode: Mode::Speculate, latest_start: None });
    let mut follower = kestrel_follower::start(&builder, options).await.unwrap();
    let following = async {
        let chain = kestrel_chain::Chain::new(follower.head.clone());
        loop {
            follower.inputs.next(&chain).await;
        }
    };
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    commit_unheard(&world);
    commit_unheard(&world);
    let noticing =
        until(async || rpc.call("eth_syncing", json!([])).await["highestBlock"] == hex(2));
    tokio::select! {
        () = noticing => {}
        () = following => unreachable!(),
    }
    // It does not forget that when the builder loses Harrowgate too.
    world.stores().ledger_is_down = true;
    for _ in 0..2 {
        let nonce = rpc.error("eth_getTransactionCount", json!([alice().address, "latest"])).await;
        assert_eq!(nonce["code"], -32002);
        tokio::time::sleep(kestrel_node::heard::HEARING_LASTS * 3 / 2).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_not_read_finally_refused_bytes_gives_them_no_hash() {
    for hears_the_commit in [true, false] {
        let (world, rpc) = World::start().await;
        let refused = refuse_unread(&world);
        if hears_the_commit {
            let block = world.stores().propose();
            world.stores().commit(&block);
            until(async || !rpc.node.health.is_ready()).await;
        } else {
            commit_unheard(&world);
            let is_unheard = |it: &serde_json::Value| it["harrowgateReachable"] == false;
            rpc.wait_for("kestrel_getPipeline", json!([]), is_unheard).await;
        }
        world.stores().forget_repeats();
        assert_in_doubt(&rpc, &refused).await;
        world.stores().feed_stops_at = None;
        world.stores().ledger_is_down_for = None;
        rpc.wait_for_status(&refused, "refused").await;
        assert_eq!(rpc.resend(&refused).await.unwrap_err()["data"]["reason"], "refused");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_only_just_lost_harrowgate_gives_no_hash_for_finally_refused_bytes() {
    // A busy machine may send only when the node has noticed, which shows nothing.
    for _ in 0..20 {
        let (world, rpc) = World::start().await;
        let refused = refuse_unread(&world);
        world.stores().forget_repeats();
        commit_unheard(&world);
        assert!(rpc.try_send(&refused).await.is_err(), "finally refused bytes got a hash");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_lacks_a_commit_takes_nothing_that_it_ended_for_open() {
    let (world, rpc) = World::start().await;
    let _peer = world.launch("rpc-2").await.ready().await;
    let (payment, queued) = (alice().pay(0, PAYEE, 1), bob().pay(1, PAYEE, 1));
    rpc.send(&payment).await;
    rpc.send(&queued).await;
    world.stores().propose();
    rpc.wait_for_status(&payment, "proposed").await;
    commit_unheard(&world);
    until(async || !rpc.node.health.is_ready()).await;
    let rival = alice().pay(0, PAYEE, 2);
    assert_in_doubt(&rpc, &rival).await;
    // For all that it knows, a block has refused this one.
    assert_in_doubt(&rpc, &queued).await;

    world.stores().ledger_is_down_for = None;
    rpc.wait_for_status(&payment, "finalized").await;
    assert_eq!(rpc.resend(&rival).await.unwrap_err()["data"]["reason"], "nonce_too_low");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_catches_up_on_the_log_does_not_call_old_refused_bytes_a_repeat() {
    let (world, rpc) = World::start().await;
    let _peer = world.launch("rpc-2").await.ready().await;
    world.stores().feed_is_frozen_for = Some(NodeTag::of("rpc-1"));
    let refused = withdrawal(alice(), 0);
    world.stores().deny(refused.hash, Reason::AllocationRevoked);
    world.stores().append(refused.clone());
    commit_unheard(&world);
    until(async || !rpc.node.health.is_ready()).await;
    world.stores().feed_is_frozen_for = None;
    assert_in_doubt(&rpc, &refused).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_reaches_only_the_log_gives_no_old_nonce() {
    let (world, rpc) = World::start().await;
    world.stores().log_tells_head = true;
    rpc.send(&alice().pay(0, PAYEE, 1)).await;
    commit_unheard(&world);
    rpc.wait_for("kestrel_getPipeline", json!([]), |it| it["harrowgateReachable"] == false).await;
    until(async || !rpc.node.health.is_ready()).await;
    let params = json!([alice().address, "latest"]);
    let nonce = rpc.try_call("eth_getTransactionCount", params.clone()).await;
    assert!(nonce != Ok(hex(0)), "a stock client got an old nonce");

    // It lacks only the last block before an outage, so it answers again for the rest of that.
    world.stores().ledger_is_down = true;
    rpc.wait_for("eth_getTransactionCount", params, |_| true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_missed_a_forced_recovery_calls_nothing_final() {
    let (world, rpc) = World::start().await;
    let payment = alice().pay(0, PAYEE, 1);
    rpc.send(&payment).await;
    world.finalize(&rpc).await;
    let _peer = world.launch("rpc-2").await.ready().await;
    let filter = rpc.call("eth_newFilter", json!([{ "fromBlock": "0x1" }])).await;
    world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-1"));
    // No head is higher than this node's, and for all that it knows its block is undone.
    world.stores().forced_s = 1;
    until(async || !rpc.node.health.is_ready()).await;
    let receipt = json!([payment.hash]);
    assert_eq!(rpc.error("eth_getTransactionReceipt", receipt.clone()).await["code"], -32002);
    assert_eq!(rpc.call("eth_syncing", json!([])).await["highestBlock"], hex(1));
    assert_in_doubt(&rpc, &payment).await;
    assert_in_doubt(&rpc, &alice().pay(0, PAYEE, 2)).await;
    assert_eq!(rpc.error("eth_getFilterChanges", json!([filter])).await["code"], -32002);

    world.stores().ledger_is_down_for = None;
    rpc.wait_for("eth_getTransactionReceipt", receipt, |it| it["status"] == "0x1").await;
    until(async || rpc.node.health.is_ready()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_read_the_log_gives_a_hash_to_new_bytes_and_none_to_refused_ones() {
    let (world, rpc) = World::start().await;
    let peer = world.launch("rpc-2").await.ready().await;
    world.stores().feed_is_frozen_for = Some(NodeTag::of("rpc-1"));
    let refused = withdrawal(alice(), 0);
    world.stores().deny(refused.hash, Reason::AllocationRevoked);
    peer.send(&refused).await;
    world.finalize(&peer).await;
    until(async || !rpc.node.health.is_ready()).await;
    world.stores().forget_repeats();
    assert_in_doubt(&rpc, &refused).await;
    rpc.send(&bob().pay(0, PAYEE, 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_head_that_ethers_reads_apart_from_its_send_does_not_fail_at_a_node_that_is_cut_off() {
    let (world, rpc) = World::start().await;
    let _peer = world.launch("rpc-2").await.ready().await;
    commit_unheard(&world);
    until(async || rpc.try_call("eth_blockNumber", json!([])).await.is_err()).await;
    let payment = alice().pay(0, PAYEE, 1);
    let (head, sent) =
        tokio::join!(rpc.try_call("eth_blockNumber", json!([])), rpc.resend(&payment));
    assert_eq!(sent, Ok(json!(payment.hash)));
    // Only a peer has named a higher head, and a peer may lie.
    assert_eq!(head, Ok(hex(0)), "ethers would throw for a payment that was accepted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_head_beside_a_send_is_the_one_that_the_log_has_heard_of() {
    let (world, rpc) = World::start().await;
    world.stores().log_tells_head = true;
    commit_unheard(&world);
    commit_unheard(&world);
    rpc.wait_for("eth_syncing", json!([]), |it| it["highestBlock"] == hex(2)).await;
    let payment = alice().pay(0, PAYEE, 1);
    let (head, ()) = tokio::join!(rpc.call("eth_blockNumber", json!([])), rpc.send(&payment));
    assert_eq!(head, hex(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_named_a_head_which_it_lacks_gives_no_lower_one() {
    let (world, rpc) = World::start().await;
    world.stores().log_tells_head = true;
    commit_unheard(&world);
    rpc.wait_for("eth_syncing", json!([]), |it| it["highestBlock"] == hex(1)).await;
    until(async || rpc.try_call("eth_blockNumber", json!([])).await.is_err()).await;
    let payment = alice().pay(0, PAYEE, 1);
    let (head, ()) = tokio::join!(rpc.call("eth_blockNumber", json!([])), rpc.send(&payment));
    assert_eq!(head, hex(1));

    // A node that lacks one block takes a long enough silence for an outage, and would answer again.
    world.stores().log_tells_head = false;
    let finalized = json!(["finalized", false]);
    for _ in 0..20 {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        assert_eq!(rpc.error("eth_getBlockByNumber", finalized.clone()).await["code"], -32002);
    }
    world.stores().ledger_is_down_for = None;
    rpc.wait_for("eth_getBlockByNumber", finalized, |it| it["number"] == hex(1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_head_that_was_named_beside_a_send_is_forgotten_once_a_recovery_has_undone_it() {
    let (world, rpc) = World::start().await;
    world.stores().log_tells_head = true;
    commit_unheard(&world);
    commit_unheard(&world);
    rpc.wait_for("eth_syncing", json!([]), |it| it["highestBlock"] == hex(2)).await;
    let payment = alice().pay(0, PAYEE, 1);
    let ask =
        async || tokio::join!(rpc.try_call("eth_blockNumber", json!([])), rpc.try_send(&payment)).0;
    until(async || ask().await == Ok(hex(2))).await;

    world.stores().commits.clear();
    world.stores().forced_s = 1;
    world.stores().ledger_is_down_for = None;
    until(async || rpc.node.data.recovery() == 1 && rpc.node.health.is_ready()).await;
    let pipeline = |is_it: bool| {
        rpc.wait_for("kestrel_getPipeline", json!([]), move |it| it["harrowgateReachable"] == is_it)
    };
    pipeline(true).await;
    world.stores().ledger_is_down = true;
    pipeline(false).await;
    until(async || ask().await.inspect(|head| assert_eq!(*head, hex(0))).is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_head_that_a_recovery_may_have_undone_is_named_beside_a_send() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    world.finalize(&front).await;
    world.stores().ledger_is_down = true;
    // It stays in the moment between hearing of a recovery and comparing its head.
    rpc.node.data.note_forced(kestrel_protocol::Role::Ledger, 1);
    let payment = alice().pay(0, PAYEE, 1);
    for node in [&rpc, &front] {
        until(async || node.node.data.recovery() == 1).await;
        let (head, _) =
            tokio::join!(node.try_call("eth_blockNumber", json!([])), node.try_send(&payment));
        assert_eq!(head.unwrap_err()["code"], -32002);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_named_a_head_which_it_lacks_calls_none_of_its_payments_open() {
    const STATUS: &str = "kestrel_getTransactionStatus";
    let (world, rpc) = World::start().await;
    let [earlier, paid, beside] = [0, 1, 2].map(|nonce| alice().pay(nonce, PAYEE, 1));
    rpc.send(&earlier).await;
    world.finalize(&rpc).await;
    rpc.send(&paid).await;
    world.stores().log_tells_head = true;
    commit_unheard(&world);
    let head =
        async || tokio::join!(rpc.try_call("eth_blockNumber", json!([])), rpc.try_send(&beside)).0;
    until(async || head().await == Ok(hex(2))).await;

    // It gives statuses again once it takes Harrowgate to be away for all.
    world.stores().log_tells_head = false;
    rpc.wait_for_status(&earlier, "finalized").await;
    assert_eq!(rpc.error(STATUS, json!([paid.hash])).await["code"], -32002);
    world.stores().ledger_is_down_for = None;
    rpc.wait_for_status(&paid, "finalized").await;
}

/// The first message of a session cannot show that its node has only just heard of the recovery.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_undone_head_is_named_by_a_front_that_hears_of_the_recovery_in_a_new_session() {
    let (world, rpc) = World::start().await;
    let other = world.launch("rpc-2").await.ready().await;
    let front = world.front("front-1", 2).await;
    world.finalize(&rpc).await;
    world.finalize(&other).await;
    world.stores().ledger_is_down = true;
    // The first to tell of the recovery ends the other's session, which begins again.
    for (node, sessions) in [(&rpc, 1), (&other, 2)] {
        node.node.data.note_forced(kestrel_protocol::Role::Ledger, 1);
        until(async || front.node.data.recovery() == 1).await;
        until(async || front.detail("rpcNodes").as_object().unwrap().len() == sessions).await;
    }
    let payment = alice().pay(0, PAYEE, 1);
    let (head, _) =
        tokio::join!(front.try_call("eth_blockNumber", json!([])), front.try_send(&payment));
    assert_eq!(head.unwrap_err()["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_check_of_the_head_gives_none_that_a_recovery_may_have_undone() {
    let (world, rpc) = World::start().await;
    let front = world.front("front-1", 1).await;
    world.finalize(&front).await;
    world.stores().ledger_is_down = true;
    rpc.node.data.note_forced(kestrel_protocol::Role::Ledger, 1);
    for node in [&rpc, &front] {
        until(async || node.node.data.recovery() == 1).await;
        assert_eq!(node.error("kestrel_checkHead", json!([])).await["code"], -32002);
    }
}
