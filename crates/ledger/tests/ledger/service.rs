//! Banks on a real group.

use std::collections::BTreeSet;

use futures::future::join_all;
use jsonrpsee::{core::client::SubscriptionClientT, rpc_params};
use kestrel_ledger::rules::token_hash;
use kestrel_net::CallError;
use kestrel_protocol::{Role, ledger::Verdict};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    blocks::WALLET,
    feeds::FROM_GENESIS,
    group::{Group, TIMEOUT, offer, request, until},
    world::leg,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_is_listed_in_pages_and_pushed_without_gaps_until_the_token_is_rotated() {
    const COUNT: usize = 1_200;
    let group = Group::start().await;
    let calls = (0..COUNT).map(|_| request("createAllocation", json!([group.command(offer())])));
    let body = json!(calls.collect::<Vec<_>>()).to_string();
    let replies: Vec<Value> = group.post(Some("alder"), body).await.json().await.unwrap();
    let created: BTreeSet<_> = replies.iter().map(|r| r["result"]["id"].to_string()).collect();
    assert_eq!(created.len(), COUNT);

    let (mut listed, mut cursor) = (Vec::new(), json!("0x0"));
    while !cursor.is_null() {
        let filter = json!({ "role": "recipient", "state": "offered", "cursor": cursor });
        let mut page = group.read("birch", "listAllocations", filter).await;
        listed.extend(page["allocations"].as_array().unwrap().iter().map(|a| a["id"].to_string()));
        cursor = page["cursor"].take();
    }
    assert_eq!((listed.len(), BTreeSet::from_iter(listed)), (COUNT, created));
    let owned = group.read("birch", "listAllocations", json!({ "role": "owner" })).await;
    assert_eq!(owned, json!({ "allocations": [], "cursor": null }));

    let socket = group.socket(Some("birch")).await;
    let params = rpc_params![json!({ "after": "0x5" })];
    let subscribed =
        socket.subscribe("harrowgate_subscribeUpdates", params, "harrowgate_unsubscribeUpdates");
    let mut subscription = subscribed.await.unwrap();
    group.live().await;
    let mut pushed = Vec::<Value>::new();
    while pushed.len() < COUNT + 2 - 5 {
        let next: Option<Result<Vec<Value>, _>> =
            timeout(TIMEOUT, subscription.next()).await.unwrap();
        pushed.extend(next.unwrap().unwrap());
    }
    assert!(pushed.iter().zip(6..).all(|(update, seq)| update["seq"] == format!("{seq:#x}")));
    let read =
        group.read("birch", "getUpdates", json!({ "after": "0x5", "limit": "0x2710" })).await;
    assert_eq!(read["updates"], json!(pushed));

    let rotation = json!({ "party": "birch", "tokenHash": token_hash("new") });
    group.write("operator", "rotateToken", rotation).await;
    assert!(timeout(TIMEOUT, subscription.next()).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_without_a_quorum_is_not_ready_and_serves_no_read_or_heartbeat() {
    let group = Group::start().await;
    let _partition = group.partition();
    until(|| !group.nodes[0].health.is_ready()).await;
    let alone = group.builder().peer("ledger-1");
    let feed = alone.stream(&FROM_GENESIS, TIMEOUT).await;
    assert!(matches!(feed, Err(CallError::Unavailable(why)) if why.contains("not in touch")));
    let body = request("getHead", json!([])).to_string();
    let reply: Value = group.post(Some("alder"), body).await.json().await.unwrap();
    assert_eq!(reply["error"]["data"]["reason"], "unavailable");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_from_one_bank_turns_no_other_away() {
    let group = Group::start().await;
    let batch = |count, call: &dyn Fn() -> Value| json!(Vec::from_iter((0..count).map(|_| call())));
    let offers = batch(300, &|| request("createAllocation", json!([group.command(offer())])));
    group.post(Some("alder"), offers.to_string()).await;

    let reads = |count| batch(count, &|| request("getUpdates", json!([]))).to_string();
    let flooding = join_all([(); 3].map(|()| group.post(Some("alder"), reads(6_000))));
    let asking = async {
        loop {
            let replies: Vec<Value> =
                group.post(Some("cedar"), reads(100)).await.json().await.unwrap();
            let is_busy = |reply: &&Value| reply["error"]["data"]["reason"] == "busy";
            assert_eq!(replies.iter().find(is_busy), None);
        }
    };
    tokio::select! {
        _ = flooding => {}
        () = asking => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resends_among_new_writes_get_their_own_first_answers() {
    let group = Group::start().await;
    let id = group.live().await;
    let top_ups = async |numbers: Vec<u64>, amount: &str| {
        let params = |n| json!([{ "commandId": format!("top-{n}"), "id": id, "amount": amount }]);
        let calls: Vec<_> = numbers.iter().map(|n| request("topUpAllocation", params(n))).collect();
        loop {
            let replies = group.post(Some("alder"), json!(calls).to_string()).await;
            let replies: Vec<Value> = replies.json().await.unwrap();
            if replies.iter().all(|reply| reply["error"]["data"]["reason"] != "unavailable") {
                break replies;
            }
        }
    };
    let first = top_ups((0..100).step_by(2).collect(), "0x1").await;
    let all = top_ups((0..100).collect(), "0x1").await;
    assert!(all.iter().step_by(2).eq(&first));
    let amounts: BTreeSet<_> =
        all.iter().map(|r| r["result"]["amount"].as_str().unwrap()).collect();
    assert_eq!(amounts.len(), 100);
    assert_eq!(top_ups(vec![0], "0x2").await[0]["error"]["data"]["reason"], "command_id_reused");
    assert_eq!(group.read("alder", "getAllocation", json!({ "id": id })).await["amount"], "0xc8");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_gets_as_much_live_state_as_it_leaves_for_the_others() {
    const FIT: usize = 2_048;
    const BATCH: usize = 128;
    let group = Group::with(serde_json::from_value(json!({ "live_state_mib": 1 })).unwrap()).await;
    let create = |serial: usize| {
        let mut params = offer();
        (params["commandId"], params["amount"]) = (json!(format!("fill-{serial}")), json!("0x1"));
        json!([params])
    };
    // Any replica may be asked, and one that lags lets a few more in.
    let fill = async |bank| {
        let mut ids = Vec::new();
        loop {
            let serials = ids.len()..ids.len() + BATCH;
            let sends = serials.map(|at| group.send(Some(bank), "createAllocation", create(at)));
            for answer in join_all(sends).await {
                match answer {
                    Ok(mut made) => ids.push(made["id"].take()),
                    Err(error) if error["reason"] == "over_share" => return ids,
                    Err(error) => panic!("{error}"),
                }
            }
        }
    };
    let (first, second) = (fill("alder").await, fill("cedar").await);
    assert!((FIT / 2 - BATCH..FIT * 3 / 4).contains(&first.len()), "{}", first.len());
    assert!((1..first.len()).contains(&second.len()), "{}", second.len());
    let resent = group.send(Some("alder"), "createAllocation", create(0)).await;
    assert_eq!(resent.unwrap()["id"], first[0]);
    group.write("alder", "revokeAllocation", json!({ "id": first[0] })).await;
    group.write("birch", "createDeposit", json!({ "wallet": WALLET, "amount": "0x1" })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_blocks_last_leg_and_its_commit_can_be_read_as_soon_as_it_has_committed() {
    let group = Group::start().await;
    let id = group.live().await;
    let legs = Vec::from_iter((0..16_000).map(|reference| leg(reference, id, 0)));
    let submission = group.list(&legs).await.first_block();
    let ledger = group.builder().group(Role::Ledger);
    assert_eq!(ledger.call(&submission, TIMEOUT).await, Ok(Verdict::Committed));
    let (withdrawal, commit) = tokio::join!(
        group.read("birch", "getWithdrawal", json!({ "id": legs[15_999].id })),
        group.read("operator", "getCommit", json!({ "number": "0x1" })),
    );
    assert_eq!(withdrawal["blockNumber"], "0x1");
    assert!(commit["submission"] == json!(submission));
    let page = json!({ "number": "0x1", "after": "0x3e7e", "limit": "0x5" });
    let page = group.read("operator", "getCommit", page).await;
    assert_eq!((&page["legCount"], &page["legs"]), (&json!("0x3e80"), &json!(legs[15_998..])));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_lags_does_not_say_that_a_bank_is_over_its_share() {
    let group = Group::with(serde_json::from_value(json!({ "live_state_mib": 1 })).unwrap()).await;
    let terms = || group.command(json!({ "recipient": "birch", "amount": "0x1", "drawer": "any" }));
    let create = async || group.send(Some("alder"), "createAllocation", json!([terms()])).await;
    let mut made = join_all((0..1_000).map(|_| create())).await;
    while made.last().unwrap().is_ok() {
        // Each replica must have applied the last one, or it would let one too many in.
        join_all([(); 3].map(|()| group.read("alder", "getHead", json!({})))).await;
        made.push(create().await);
    }
    let _slow = group.slow_down_links();
    // Each call goes to the next replica, so one of these rounds starts at the leader.
    for old in &made[..6] {
        group
            .write("alder", "revokeAllocation", json!({ "id": old.as_ref().unwrap()["id"] }))
            .await;
        create().await.unwrap();
    }
    join_all([(); 3].map(|()| group.read("alder", "getHead", json!({})))).await;
    assert_eq!(create().await.unwrap_err()["reason"], "over_share");
}
