//! Times banks' edits on a real group of three while a builder holds and commits legs, with no EVM.
//!
//! `cargo bench -p kestrel-ledger --bench ledger_load -- ALLOCATIONS EDITS_PER_S LEGS_PER_BLOCK SECONDS`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/blocks.rs"]
mod blocks;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/builder.rs"]
mod builder;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/group.rs"]
mod group;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use alloy_primitives::B256;
use futures::{StreamExt, future::join_all, stream};
use kestrel_ledger::rules::dated_command_id;
use kestrel_net::unix_ms;
use kestrel_protocol::{Answer, Role, holds::Stopped, ledger::Verdict};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::time::{Instant, interval, sleep_until};

use crate::group::{Group, TIMEOUT, request};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EDIT_STEP: Duration = Duration::from_millis(2);
const HOLD_STEP: Duration = Duration::from_millis(20);
const HOLDS_PER_BLOCK: usize = 100;
const BLOCKS_IN_FLIGHT: usize = 4;

#[tokio::main(worker_threads = 8)]
async fn main() {
    let numbers: Vec<usize> = std::env::args().flat_map(|arg| arg.parse()).collect();
    let [allocations, edits_per_s, legs_per_block, seconds] = numbers[..] else {
        panic!("give ALLOCATIONS EDITS_PER_S LEGS_PER_BLOCK SECONDS");
    };
    let group = Arc::new(Group::start().await);
    let start = Instant::now();
    let batches = stream::iter(0..allocations / 1_000).map(|_| tokio::spawn(open(group.clone())));
    let ids = Arc::new(batches.buffered(8).map(Result::unwrap).concat().await);
    println!("created and accepted {} allocations in {:.1?}", ids.len(), start.elapsed());

    let end = Instant::now() + Duration::from_secs(seconds as u64);
    let building = tokio::spawn(build(group.clone(), ids.clone(), legs_per_block, end));
    report("edits", edit(&group, &ids, edits_per_s, end).await);
    report("commits", building.await.unwrap());
    std::fs::remove_dir_all(group::folder()).ok();
}

async fn batch(group: &Group, party: &str, method: &str, calls: Vec<Value>) -> Vec<B256> {
    let dated = |mut call: Value| {
        call["commandId"] = dated_command_id(unix_ms(), rand::random::<u64>()).into();
        request(method, json!([call]))
    };
    let calls: Vec<_> = calls.into_iter().map(dated).collect();
    let replies = group.post(Some(party), json!(calls).to_string()).await;
    let id =
        |reply: Value| reply["result"]["id"].as_str().and_then(|id| id.parse().ok()).ok_or(reply);
    replies
        .json::<Vec<Value>>()
        .await
        .unwrap()
        .into_iter()
        .map(|reply| id(reply).unwrap())
        .collect()
}

async fn open(group: Arc<Group>) -> Vec<B256> {
    let ids = batch(&group, "alder", "createAllocation", vec![group::offer(); 1_000]).await;
    let accepts = ids.iter().map(|id| json!({ "id": id })).collect();
    batch(&group, "birch", "acceptAllocation", accepts).await
}

/// Open loop: each wait runs from the time that its batch was due.
async fn edit(group: &Arc<Group>, ids: &[B256], per_s: usize, end: Instant) -> Vec<Duration> {
    let count = (per_s as f64 * EDIT_STEP.as_secs_f64()) as usize;
    let (mut due, mut sent) = (Instant::now(), Vec::new());
    while due < end {
        sleep_until(due).await;
        let chosen = ids.choose_multiple(&mut rand::rng(), count);
        let (group, calls) = (group.clone(), chosen.map(|id| json!({ "id": id, "amount": "0x1" })));
        let calls = calls.collect();
        sent.push(tokio::spawn(async move {
            batch(&group, "alder", "topUpAllocation", calls).await;
            due.elapsed()
        }));
        due += EDIT_STEP;
    }
    join_all(sent).await.into_iter().map(Result::unwrap).collect()
}

async fn build(group: Arc<Group>, ids: Arc<Vec<B256>>, legs: usize, end: Instant) -> Vec<Duration> {
    let ledger = group.builder().group(Role::Ledger);
    let (mut builder, mut reference) = (world::World::new().builder, 0);
    builder.version = kestrel_protocol::VERSION;
    let (mut in_flight, mut commits, mut steps) =
        (VecDeque::new(), Vec::new(), interval(HOLD_STEP));
    while Instant::now() < end {
        let mut asked = vec![builder.open(0, 2_000)];
        for _ in 0..HOLDS_PER_BLOCK {
            steps.tick().await;
            for id in ids.choose_multiple(&mut rand::rng(), legs / HOLDS_PER_BLOCK) {
                asked.push((builder.legs(0, &[world::leg(reference, *id, 1)]), Answer::Held));
                reference += 1;
            }
            let call = builder.call(std::mem::take(&mut asked));
            let mut reply = ledger.call(&call, TIMEOUT).await.unwrap();
            // A slow call is repeated at another replica, and the copy that comes second finds nothing
            // to add. If the first had not been listed either, this block's commit would be rejected.
            if reply.stopped.take_if(|it| *it == Stopped::Stale).is_some() {
                println!("a call was overtaken by its own repeat");
                reply.answers = call.predictions.iter().map(|(_, it)| it.clone()).collect();
            }
            assert_eq!(reply.stopped, None);
            builder.on_reply(call, &reply);
        }
        // The builder goes on as if the block had committed.
        let submission = tokio::task::block_in_place(|| builder.first_block());
        builder.on_commit(&submission);
        in_flight.push_back(submission);
        if in_flight.len() > BLOCKS_IN_FLIGHT {
            let (submission, start) = (in_flight.pop_front().unwrap(), Instant::now());
            assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
            commits.push(start.elapsed());
        }
    }
    commits
}

fn report(what: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|p| waits.get(waits.len().saturating_sub(1) * p / 100));
    if let (Some(p50), Some(p99), Some(max)) = (p50, p99, max) {
        println!("{what}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
}
