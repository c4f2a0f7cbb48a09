//! Filters and subscriptions of logs miss nothing, from a past block or across a restart.

use std::time::Duration;

use alloy_primitives::B256;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::world::{PAYEE, Rpc, World, alice, hex, request, until};

/// Commits a block with one log. Alice's nonce is one less than its number.
pub fn commit_log(world: &World, number: u64) {
    world.stores().append(alice().pay_token(number - 1, PAYEE, 1));
    let block = world.stores().propose();
    world.stores().commit(&block);
}

async fn changes(rpc: &Rpc, filter: &Value) -> Vec<Value> {
    rpc.call("eth_getFilterChanges", json!([filter])).await.as_array().unwrap().clone()
}

pub async fn blocks_of_logs(rpc: &Rpc, filter: &Value) -> Vec<Value> {
    changes(rpc, filter).await.iter().map(|log| log["blockNumber"].clone()).collect()
}

pub async fn reach(rpc: &Rpc, number: u64) {
    rpc.wait_for("eth_blockNumber", json!([]), |head| *head == hex(number)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_and_a_subscription_give_the_logs_of_their_range() {
    let (world, rpc) = World::start().await;
    (1..=3).for_each(|number| commit_log(&world, number));
    reach(&rpc, 3).await;
    for (range, expected) in [
        (json!({ "fromBlock": "0x2" }), &[2, 3][..]),
        (json!({ "fromBlock": "earliest", "toBlock": "0x2" }), &[1, 2]),
        (json!({ "fromBlock": "latest" }), &[]),
    ] {
        let filter = rpc.call("eth_newFilter", json!([range])).await;
        let expected = Vec::from_iter(expected.iter().copied().map(hex));
        assert_eq!(blocks_of_logs(&rpc, &filter).await, expected, "{range}");
    }
    let mut pushes = rpc.subscribe("kestrel", json!(["logs", { "fromBlock": "0x2" }])).await;
    commit_log(&world, 4);
    for number in 2..=4 {
        assert_eq!(pushes.next().await["blockNumber"], hex(number));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn eth_subscribe_pushes_no_past_log_whatever_its_range() {
    let (world, rpc) = World::start().await;
    commit_log(&world, 1);
    reach(&rpc, 1).await;
    // go-ethereum's client sends the first for no range. web3.js fetches the past of the second itself.
    let mut subscriptions = Vec::new();
    for (from, first) in [("0x0", 2), ("0x1", 2), ("earliest", 2), ("0x3", 3)] {
        let filter = json!(["logs", { "topics": null, "fromBlock": from, "toBlock": "latest" }]);
        subscriptions.push((rpc.subscribe("eth", filter).await, first));
    }
    (2..=3).for_each(|number| commit_log(&world, number));
    for (mut pushes, first) in subscriptions {
        assert_eq!(pushes.next().await["blockNumber"], hex(first));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn filters_go_on_after_a_restart_unless_they_were_uninstalled() {
    let (world, rpc) = World::start().await;
    let logs = rpc.call("eth_newFilter", json!([{}])).await;
    let of_nobody = rpc.call("eth_newFilter", json!([{ "address": PAYEE }])).await;
    let blocks = rpc.call("eth_newBlockFilter", json!([])).await;
    let uninstalled = rpc.call("eth_newFilter", json!([{}])).await;
    rpc.call("eth_uninstallFilter", json!([uninstalled])).await;
    commit_log(&world, 1);
    reach(&rpc, 1).await;
    assert_eq!(blocks_of_logs(&rpc, &logs).await, [hex(1)]);
    rpc.stop().await;

    commit_log(&world, 2);
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(blocks_of_logs(&rpc, &logs).await, [hex(2)]);
    assert_eq!(changes(&rpc, &of_nobody).await.len(), 0);
    assert_eq!(changes(&rpc, &blocks).await.len(), 2);
    assert_eq!(rpc.error("eth_getFilterChanges", json!([uninstalled])).await["code"], -32001);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_filters_own_node_says_that_it_is_gone() {
    let (world, own) = World::start().await;
    let other = world.launch("rpc-2").await.ready().await;
    let filter = own.call("eth_newFilter", json!([{}])).await;
    commit_log(&world, 1);
    own.stop().await;
    assert_eq!(other.error("eth_getFilterChanges", json!([filter])).await["code"], -32001);
    let own = world.launch("rpc-1").await.ready().await;
    reach(&own, 1).await;
    assert_eq!(blocks_of_logs(&own, &filter).await, [hex(1)]);
    own.call("eth_uninstallFilter", json!([filter])).await;
    assert_eq!(own.error("eth_getFilterChanges", json!([filter])).await["code"], -32000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_node_passes_a_poll_on_also_after_the_filters_own_has_restarted() {
    let (world, mut own) = World::start().await;
    let other = world.launch("rpc-2").await.ready().await;
    let filter = own.call("eth_newFilter", json!([{}])).await;
    let poll = async || other.try_call("eth_getFilterChanges", json!([filter])).await;
    for number in 1..=2 {
        commit_log(&world, number);
        let logs = std::cell::RefCell::new(json!([]));
        until(async || poll().await.is_ok_and(|it| it != json!([]) && logs.replace(it).is_array()))
            .await;
        assert_eq!(logs.borrow().as_array().unwrap().len(), 1);
        assert_eq!(logs.borrow()[0]["blockNumber"], hex(number));
        // This one follows the news that the last was delivered.
        assert_eq!(poll().await, Ok(json!([])));
        own.stop().await;
        own = world.launch("rpc-1").await.ready().await;
    }
    other.wait_for("eth_uninstallFilter", json!([filter]), |it| *it == true).await;
    assert_eq!(poll().await.unwrap_err()["code"], -32000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_that_its_client_gives_up_takes_no_changes() {
    let (world, mut rpc) = World::start().await;
    let filter = rpc.call("eth_newFilter", json!([{}])).await;
    let poll = request(0, "eth_getFilterChanges", json!([filter]));
    // While the log does not say where it ends, the second call holds up the reply for 3 s.
    let batch = json!([poll, request(1, "eth_getTransactionByHash", json!([B256::ZERO]))]);
    let mut numbers = 1..=10;
    for restarts in [false, true] {
        // On a busy machine, a request may end before the node sees its client go.
        loop {
            let number = numbers.next().expect("each poll that was given up took its changes");
            commit_log(&world, number);
            reach(&rpc, number).await;
            world.stores().holds_log_end = true;
            let reply = timeout(Duration::from_millis(500), rpc.post(batch.to_string())).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
            world.stores().holds_log_end = false;
            if restarts {
                rpc.stop().await;
                rpc = world.launch("rpc-1").await.ready().await;
            }
            if blocks_of_logs(&rpc, &filter).await == [hex(number)] && reply.is_err() {
                break;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_polls_of_a_filter_in_one_batch_give_its_changes_once() {
    let (world, rpc) = World::start().await;
    let filter = rpc.call("eth_newFilter", json!([{}])).await;
    commit_log(&world, 1);
    reach(&rpc, 1).await;
    let polls = [0, 1].map(|id| request(id, "eth_getFilterChanges", json!([filter])));
    let replies = rpc.post(json!(polls).to_string()).await;
    assert_eq!([0, 1].map(|id| replies[id]["result"].as_array().unwrap().len()), [1, 0]);
    assert_eq!(changes(&rpc, &filter).await.len(), 0);
}

/// A client's share is 128 filters, and a connection has a reserve of 8.
async fn launch_small(world: &World) -> Rpc {
    let mut node = world.open("rpc-1").await;
    node.limits.subscriptions_mib = 1.try_into().unwrap();
    world.run(node).ready().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_filters_than_one_client_may_have_outlast_a_restart() {
    let world = World::new(kestrel_chain::testing::params()).await;
    let mut filters = Vec::new();
    for (client, count) in [(1, 100), (2, 100), (3, 0)] {
        let rpc = launch_small(&world).await.used_by(client);
        let polls = filters.iter().map(|it| request(0, "eth_getFilterChanges", json!([it])));
        let other = request(0, "eth_accounts", json!([]));
        let replies = rpc.post(json!(Vec::from_iter(polls.chain([other]))).to_string()).await;
        assert!(
            replies.as_array().unwrap().iter().all(|it| it["result"] == json!([])),
            "{replies}"
        );
        for _ in 0..count {
            filters.push(rpc.call("eth_newBlockFilter", json!([])).await);
        }
        rpc.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clients_filters_count_against_its_share_after_a_restart_too() {
    let (world, mut installed) = (World::new(kestrel_chain::testing::params()).await, 0);
    for _ in 0..2 {
        let rpc = launch_small(&world).await;
        // Separate calls could take a second connection, which has a reserve of its own.
        let calls = Vec::from_iter((0..100).map(|id| request(id, "eth_newBlockFilter", json!([]))));
        let replies = rpc.post(json!(calls).to_string()).await;
        installed += replies.as_array().unwrap().iter().filter_map(|it| it.get("result")).count();
        rpc.stop().await;
    }
    assert!(installed >= 128, "a client got {installed}, which is less than its share");
    assert!(installed <= 128 + 8, "a restart gave a client a second share: {installed}");
}
