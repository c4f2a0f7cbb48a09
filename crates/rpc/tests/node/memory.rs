//! What a node lets go of, and how much reads can make it hold.

use std::{env, fs, process::Command, thread};

use alloy_primitives::{Address, B256, Bytes};
use futures::future::join_all;
use kestrel_chain::testing;
use serde_json::{Value, json};

use crate::{
    archived::{launch, outlast_window},
    large_blocks::many_logs,
    world::{Rpc, World, alice, request, until},
};

const MOST_MIB: u64 = 2_048;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_frees_the_state_that_it_started_from() {
    let (world, rpc) = World::start().await;
    until(async || rpc.detail("holdsStartingState") == true).await;
    for _ in 0..128 {
        let block = world.stores().propose();
        world.stores().commit(&block);
    }
    world.checkpoint(&rpc).await;
    until(async || {
        world.finalize(&rpc).await;
        rpc.detail("holdsStartingState").is_null()
    })
    .await;
}

/// A peak of memory is the whole process's. So a test that measures one runs again in a process of
/// its own, and goes on only there.
fn is_alone() -> bool {
    const MARK: &str = "KESTREL_TEST_ALONE";
    if env::var_os(MARK).is_some() {
        return true;
    }
    let mut again = Command::new(env::current_exe().unwrap());
    again.args(["--exact", thread::current().name().unwrap(), "--nocapture"]).env(MARK, "1");
    // With more arenas, glibc would keep freed memory for each thread.
    assert!(again.env("MALLOC_ARENA_MAX", "2").status().unwrap().success());
    false
}

/// Makes a call on many connections at once, keeps none of the replies, and checks the peak of memory.
async fn flood(rpc: &Rpc, connections: usize, method: &str, params: Value) {
    let (http, call) = (reqwest::Client::new(), request(0, method, params));
    let ask = async |_| {
        let (mut reply, mut bytes) = (http.post(&rpc.url).json(&call).send().await.ok()?, 0);
        while let Some(chunk) = reply.chunk().await.ok()? {
            bytes += chunk.len();
        }
        Some(bytes)
    };
    let longest = join_all((0..connections).map(ask)).await.into_iter().flatten().max();
    assert!(longest > Some(10 << 20), "the longest reply has {longest:?} bytes");
    assert_peak_below(MOST_MIB, method);
}

fn assert_peak_below(most_mib: u64, method: &str) {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let mib = peak.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10;
    println!("{method} took the node to {mib} MiB");
    assert!(mib < most_mib);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn traced_calls_do_not_pile_up() {
    if is_alone() {
        let (_world, rpc) = World::start().await;
        // Fills the stack with 32 large words, and loops: PUSH0 NOT, DUP1..., JUMPDEST PUSH1 JUMP.
        let (to, code) = (Address::repeat_byte(9), format!("0x5f19{}5b602156", "80".repeat(31)));
        let options = json!({ "stateOverrides": { to.to_string(): { "code": code } } });
        let call = json!([{ "to": to, "gas": "0x1a000" }, "latest", options]);
        flood(&rpc, 128, "debug_traceCall", call).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_few_large_replies_are_made_from_the_archive_at_once() {
    if is_alone() {
        let (archive, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
        let rpc = launch(&world, "rpc-1", archive.path()).await;
        (0..3).for_each(|nonce| _ = world.stores().append(many_logs(alice(), nonce)));
        outlast_window(&world, rpc).await;
        let rpc = launch(&world, "rpc-1", archive.path()).await;
        // They are heavy, so they ran in the block after the next cut.
        flood(&rpc, 36, "eth_getBlockReceipts", json!(["0x2"])).await;
        flood(&rpc, 36, "eth_getLogs", json!([{ "fromBlock": "0x2", "toBlock": "0x2" }])).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outputs_do_not_pile_up_while_their_legs_are_checked() {
    if is_alone() {
        let (world, rpc) = World::start().await;
        world.stores().checks_no_legs = true;
        // Passes its input and value to the gateway, and returns 2,500,000 bytes.
        let (to, code) = (Address::repeat_byte(9), "0x365f5f375f5f365f346174475af150622625a05ff3");
        let input =
            Bytes::from(testing::withdraw_input(B256::ZERO, B256::repeat_byte(9), "bank-02"));
        let call = json!({ "from": alice().address, "to": to, "value": "0x1", "data": input });
        let params = json!([call, "finalized", { to.to_string(): { "code": code } }]);
        for method in ["eth_createAccessList", "eth_estimateGas"] {
            let batch = Value::from_iter((0..400).map(|id| request(id, method, params.clone())));
            let replies = rpc.post(batch.to_string()).await;
            let failed = replies.as_array().unwrap().iter().find(|it| it.get("result").is_none());
            assert_eq!(failed, None);
            assert_peak_below(300, method);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parsed_parameters_do_not_pile_up() {
    if is_alone() {
        let (_world, rpc) = World::start().await;
        let note = Vec::from([r#"{"":0}"#; 16_000]).join(",");
        let options = format!(r#"{{"limit":1,"tracerConfig":{{"note":[{note}]}}}}"#);
        let call =
            request(0, "debug_traceCall", json!([{ "to": Address::ZERO }, "latest", "OPTIONS"]));
        let call = call.to_string().replace(r#""OPTIONS""#, &options);
        let replies = rpc.post(format!("[{}]", vec![call; 130].join(","))).await;
        assert_eq!(replies.as_array().unwrap().iter().find(|it| it.get("result").is_none()), None);
        assert_peak_below(600, "debug_traceCall");
    }
}
