//! Filters and subscriptions of logs miss nothing, from a past block or across a restart.

use std::time::Duration;

use kestrel_faults::{Fault, Injector, Syncs};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::world::{PAYEE, Rpc, World, alice, hex, until};

/// Commits a block with one log. Alice's nonce is one less than its number.
fn commit_log(world: &World, number: u64) {
    world.stores().append(alice().pay_token(number - 1, PAYEE, 1));
    let block = world.stores().propose();
    world.stores().commit(&block);
}

async fn changes(rpc: &Rpc, filter: &Value) -> Vec<Value> {
    rpc.call("eth_getFilterChanges", json!([filter])).await.as_array().unwrap().clone()
}

async fn blocks_of_logs(rpc: &Rpc, filter: &Value) -> Vec<Value> {
    changes(rpc, filter).await.iter().map(|log| log["blockNumber"].clone()).collect()
}

async fn reach(rpc: &Rpc, number: u64) {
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
    let mut pushes = rpc.subscribe("eth", json!(["logs", { "fromBlock": "0x2" }])).await;
    commit_log(&world, 4);
    for number in 2..=4 {
        assert_eq!(pushes.next().await["blockNumber"], hex(number));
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
    let folder = world.data_dir("rpc-1").join("history/filters");
    until(async || !folder.read_dir().is_ok_and(|files| files.count() > 3)).await;
    rpc.stop().await;

    commit_log(&world, 2);
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(blocks_of_logs(&rpc, &logs).await, [hex(2)]);
    assert_eq!(changes(&rpc, &of_nobody).await.len(), 0);
    assert_eq!(changes(&rpc, &blocks).await.len(), 2);
    assert_eq!(rpc.error("eth_getFilterChanges", json!([uninstalled])).await["code"], -32000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_neither_loses_a_filter_nor_repeats_its_changes() {
    let (world, rpc) = World::start().await;
    let (injector, record) = (Injector::default(), tempfile::tempdir().unwrap());
    let history = world.data_dir("rpc-1").join("history");
    let machine = injector.catch_syncs(&history, record.path()).unwrap();
    let filter = rpc.call("eth_newFilter", json!([{}])).await;
    commit_log(&world, 1);
    reach(&rpc, 1).await;
    assert_eq!(blocks_of_logs(&rpc, &filter).await, [hex(1)]);
    rpc.wait_until_none_is_open().await;
    rpc.stop().await;
    machine.cut_power().unwrap();
    drop(machine);

    commit_log(&world, 2);
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(blocks_of_logs(&rpc, &filter).await, [hex(2)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_filters_own_node_says_that_it_is_gone() {
    let (world, own) = World::start().await;
    let other = world.launch("rpc-2").await.ready().await;
    let filter = own.call("eth_newFilter", json!([{}])).await;
    commit_log(&world, 1);
    assert_eq!(other.error("eth_getFilterChanges", json!([filter])).await["code"], -32001);
    reach(&own, 1).await;
    assert_eq!(blocks_of_logs(&own, &filter).await, [hex(1)]);
    own.call("eth_uninstallFilter", json!([filter])).await;
    assert_eq!(own.error("eth_getFilterChanges", json!([filter])).await["code"], -32000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_that_its_client_gives_up_takes_no_changes() {
    let (world, rpc) = World::start().await;
    let filter = rpc.call("eth_newFilter", json!([{}])).await;
    let (injector, record) = (Injector::default(), tempfile::tempdir().unwrap());
    let folder = world.data_dir("rpc-1").join("history/filters");
    let _machine = injector.catch_syncs(&folder, record.path()).unwrap();
    // On a busy machine, a poll may end before the node sees its client go.
    for number in 1..=10 {
        commit_log(&world, number);
        reach(&rpc, number).await;
        let slow = injector.inject(Fault::SlowSync { delay_ms: 1_500, only: Syncs::default() });
        let given_up = timeout(Duration::from_millis(500), changes(&rpc, &filter)).await.is_err();
        drop(slow);
        if blocks_of_logs(&rpc, &filter).await == [hex(number)] && given_up {
            return;
        }
    }
    panic!("each poll that was given up took its changes");
}
