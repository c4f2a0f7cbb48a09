//! After a reboot a filter goes on exactly, or ends so that no stock watcher is left with a gap.

use std::{fs, process::Command};

use alloy_primitives::U128;
use serde_json::{Value, from_value, json};

use crate::{
    filtering::{blocks_of_logs, commit_log, reach},
    world::{PAYEE, Rpc, World, alice, hex, request, until},
};

/// On this viem installs another filter.
const REPLACE: i64 = -32000;
/// On this it reports an error at every poll.
const LOST: i64 = -32001;

/// Takes from a stopped node what a reboot would, which is the folder that has this filter.
fn reboot(filter: &Value) {
    let folders = kestrel_net::memory::folder("filters", 1).read_dir().unwrap().flatten();
    let mut files = folders.flat_map(|it| it.path().read_dir()).flatten().flatten();
    let file = files.find(|it| it.file_name().to_string_lossy().contains(filter.as_str().unwrap()));
    fs::remove_dir_all(file.unwrap().path().parent().unwrap()).unwrap();
}

/// Waits until the disk has this filter, with `next` as its next block.
async fn until_on_disk(world: &World, filter: &Value, next: u64) {
    let (id, place) = (filter.as_str().unwrap(), format!("\"next\":{next},"));
    until(async || {
        let file = fs::read(world.data_dir("rpc-1").join("filters")).unwrap_or_default();
        String::from_utf8_lossy(&file).lines().any(|it| it.contains(id) && it.contains(&place))
    })
    .await;
}

async fn code_of_poll(rpc: &Rpc, filter: &Value) -> Value {
    let mut error = rpc.error("eth_getFilterChanges", json!([filter])).await;
    assert!(error["message"].as_str().unwrap().starts_with("filter not found"), "{error}");
    error["code"].take()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_outlasts_a_reboot_during_which_it_had_no_log() {
    let (world, rpc) = World::start().await;
    let used = rpc.call("eth_newFilter", json!([{}])).await;
    commit_log(&world, 1);
    reach(&rpc, 1).await;
    assert_eq!(blocks_of_logs(&rpc, &used).await, [hex(1)]);
    let unused = rpc.call("eth_newFilter", json!([{}])).await;
    until_on_disk(&world, &unused, 2).await;
    rpc.stop().await;
    reboot(&used);
    let empty = world.stores().propose();
    world.stores().commit(&empty);

    let rpc = world.launch("rpc-1").await.ready().await;
    world.stores().append(alice().pay_token(1, PAYEE, 1));
    world.finalize(&rpc).await;
    assert_eq!(blocks_of_logs(&rpc, &used).await, [hex(3)]);
    // From then on they are like any others.
    rpc.stop().await;
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(blocks_of_logs(&rpc, &used).await.len(), 0);
    assert_eq!(blocks_of_logs(&rpc, &unused).await, [hex(3)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watcher_is_told_to_replace_its_filter_only_if_it_would_then_miss_nothing() {
    for keeps_disk in [true, false] {
        let (world, rpc) = World::start().await;
        let used = rpc.call("eth_newFilter", json!([{}])).await;
        commit_log(&world, 1);
        reach(&rpc, 1).await;
        assert_eq!(blocks_of_logs(&rpc, &used).await, [hex(1)]);
        let anchored = rpc.call("eth_newFilter", json!([{ "fromBlock": "0x2" }])).await;
        let unused = rpc.call("eth_newFilter", json!([{ "fromBlock": "latest" }])).await;
        until_on_disk(&world, &unused, 2).await;
        rpc.stop().await;
        reboot(&used);
        if !keeps_disk {
            fs::remove_file(world.data_dir("rpc-1").join("filters")).unwrap();
        }
        commit_log(&world, 2);

        let rpc = world.launch("rpc-1").await.ready().await;
        for _ in 0..2 {
            assert_eq!(code_of_poll(&rpc, &unused).await, LOST);
            assert_eq!(code_of_poll(&rpc, &anchored).await, REPLACE);
            assert_eq!(code_of_poll(&rpc, &used).await, if keeps_disk { REPLACE } else { LOST });
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_repeats_nothing_on_an_old_disk_with_or_without_a_reboot() {
    for reboots in [false, true] {
        let (world, rpc) = World::start().await;
        let filter = rpc.call("eth_newFilter", json!([{}])).await;
        until_on_disk(&world, &filter, 1).await;
        rpc.stop().await;
        let (disk, old) = (world.data_dir("rpc-1"), world.data_dir("old"));
        assert!(Command::new("cp").arg("-a").args([&disk, &old]).status().unwrap().success());
        commit_log(&world, 1);
        let rpc = world.launch("rpc-1").await.ready().await;
        assert_eq!(blocks_of_logs(&rpc, &filter).await, [hex(1)]);
        rpc.stop().await;
        fs::rename(&disk, world.data_dir("lost")).unwrap();
        fs::rename(&old, &disk).unwrap();
        if reboots {
            reboot(&filter);
        }

        commit_log(&world, 2);
        let rpc = world.launch("rpc-1").await.ready().await;
        match reboots {
            true => assert_eq!(code_of_poll(&rpc, &filter).await, LOST),
            false => assert_eq!(blocks_of_logs(&rpc, &filter).await, [hex(2)]),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_copy_on_the_disk_skips_no_log() {
    let (world, rpc) = World::start().await;
    let filter = rpc.call("eth_newFilter", json!([{}])).await;
    until_on_disk(&world, &filter, 1).await;
    rpc.stop().await;
    reboot(&filter);
    let path = world.data_dir("rpc-1").join("filters");
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(8).position(|it| it == b"\"next\":1").unwrap();
    bytes[at + 7] = b'3';
    fs::write(path, bytes).unwrap();
    commit_log(&world, 1);
    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(code_of_poll(&rpc, &filter).await, LOST);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_of_a_removed_node_or_of_release_0_2_is_not_replaced_with_a_gap() {
    let (_world, rpc) = World::start().await;
    for (terms, code) in [(json!({}), LOST), (json!({ "fromBlock": "0x1" }), REPLACE)] {
        let id: U128 = from_value(rpc.call("eth_newFilter", json!([terms])).await).unwrap();
        // This bit is part of its node's name.
        assert_eq!(code_of_poll(&rpc, &json!(id ^ U128::from(1u128 << 100))).await, code);
    }
    assert_eq!(code_of_poll(&rpc, &json!(U128::from(1u128 << 127))).await, LOST);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_filter_from_before_a_recovery_is_replaced_after_a_block_that_may_be_undone() {
    let (world, rpc) = World::start().await;
    let used = rpc.call("eth_newFilter", json!([{}])).await;
    let anchored = rpc.call("eth_newFilter", json!([{ "fromBlock": "0x1" }])).await;
    commit_log(&world, 1);
    reach(&rpc, 1).await;
    assert_eq!(blocks_of_logs(&rpc, &used).await, [hex(1)]);
    rpc.stop().await;
    world.stores().forced_s = 1;

    let rpc = world.launch("rpc-1").await.ready().await;
    for filter in [used, anchored] {
        assert_eq!(code_of_poll(&rpc, &filter).await, LOST);
    }
    let later = rpc.call("eth_newFilter", json!([{ "fromBlock": "0x1" }])).await;
    rpc.call("eth_uninstallFilter", json!([later])).await;
    assert_eq!(code_of_poll(&rpc, &later).await, REPLACE);
}

/// Has the ledger say that it was forced, and waits until `rpc` has heard of that.
async fn force(world: &World, rpc: &Rpc) {
    world.stores().forced_s = 1;
    rpc.wait_for("kestrel_getRecovery", json!([]), |it| *it == hex(1)).await;
}

/// Polls a filter that has no changes until a reply is not marked stale.
async fn poll_until_current(rpc: &Rpc, filter: &Value) {
    let (http, poll) =
        (reqwest::Client::new(), request(0, "eth_getFilterChanges", json!([filter])));
    until(async || {
        let reply = http.post(&rpc.url).json(&poll).send().await.unwrap();
        let is_stale = reply.headers().contains_key("kestrel-stale");
        assert_eq!(reply.json::<Value>().await.unwrap()["result"], json!([]));
        !is_stale
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_filter_that_went_on_after_a_recovery_outlasts_a_restart_and_a_reboot() {
    let (world, rpc) = World::start().await;
    let used = rpc.call("eth_newFilter", json!([{}])).await;
    let anchored = rpc.call("eth_newFilter", json!([{ "fromBlock": "0x1" }])).await;
    let filters = [&used, &anchored];
    let assert_given = async |rpc: &Rpc, number| {
        reach(rpc, number).await;
        for filter in filters {
            assert_eq!(blocks_of_logs(rpc, filter).await, [hex(number)]);
        }
    };
    commit_log(&world, 1);
    assert_given(&rpc, 1).await;
    force(&world, &rpc).await;
    for filter in filters {
        poll_until_current(&rpc, filter).await;
    }
    rpc.stop().await;
    commit_log(&world, 2);

    let rpc = world.launch("rpc-1").await.ready().await;
    assert_given(&rpc, 2).await;
    for filter in filters {
        until_on_disk(&world, filter, 3).await;
    }
    rpc.stop().await;
    reboot(&used);

    let rpc = world.launch("rpc-1").await.ready().await;
    commit_log(&world, 3);
    assert_given(&rpc, 3).await;
    rpc.stop().await;
    reboot(&used);
    commit_log(&world, 4);

    // Only a log during a reboot ends them, and viem may replace them as it would any others.
    let rpc = world.launch("rpc-1").await.ready().await;
    for filter in filters {
        assert_eq!(code_of_poll(&rpc, filter).await, REPLACE);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_that_cannot_check_the_head_does_not_carry_a_filter_past_a_recovery() {
    let (world, rpc) = World::start().await;
    let filter = rpc.call("eth_newFilter", json!([{ "fromBlock": "0x1" }])).await;
    // The node cannot reach this head, so it cannot tell whether its own blocks lead there.
    world.stores().unfed_commits = 1;
    force(&world, &rpc).await;
    assert!(blocks_of_logs(&rpc, &filter).await.is_empty());
    rpc.stop().await;
    world.stores().unfed_commits = 0;

    let rpc = world.launch("rpc-1").await.ready().await;
    assert_eq!(code_of_poll(&rpc, &filter).await, LOST);
}
