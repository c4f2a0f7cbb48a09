//! Reads that share an archive which takes long over each call.

use std::{pin::pin, time::Duration};

use futures::future::{Either, join_all, select, select_all};
use kestrel_archive::{
    Location, Settings,
    testing::{Fault, Memory},
};
use kestrel_chain::testing;
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::{
    archived::outlast_window,
    large_blocks::logs_for_gas,
    world::{PAYEE, Rpc, World, alice, hex, request},
};

/// Finalizes `txs`, and returns a node for which only the archive has them.
async fn archive(txs: impl IntoIterator<Item = SignedTx>) -> (World, Memory, Rpc) {
    let (world, store) = (World::new(testing::params()).await, Memory::default());
    let launch = async || {
        let mut node = world.open("rpc-1").await;
        let unused = Location::Folder(world.data_dir("archive"));
        node.archive = Some(Settings::new(unused, "30s".parse().unwrap()));
        node.own_secret = [1; 32];
        kestrel_node::testing::use_archive(&node, store.archive("history"));
        world.run(node).ready().await
    };
    let rpc = launch().await;
    txs.into_iter().for_each(|tx| _ = world.stores().append(tx));
    outlast_window(&world, rpc).await;
    let rpc = launch().await;
    (world, store, rpc)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_searches_of_logs_leave_room_for_another_large_read() {
    // These give the block a second chunk, so that no cache keeps it.
    let payments = (1..130).map(|nonce| alice().pay(nonce, PAYEE, 1));
    let noisy = logs_for_gas(alice(), 0, 7_000_000);
    let (_world, store, rpc) = archive([noisy].into_iter().chain(payments)).await;
    let (asked, mut last_asked) = watch::channel(String::new());
    store.set_faults(move |_, key| {
        asked.send_replace(key.into());
        Some(Fault::Slow(Duration::from_millis(300)))
    });
    let search = async |client: u8, last| {
        let address = std::net::IpAddr::from([127, 0, 0, client]);
        let http = reqwest::Client::builder().local_address(address).build().unwrap();
        let call = request(0, "eth_getLogs", json!([{ "fromBlock": "0x1", "toBlock": hex(last) }]));
        let reply = http.post(&rpc.url).json(&call).send().await.unwrap();
        let mut reply: Value = reply.json().await.unwrap();
        assert_eq!(reply.get("error"), None);
        reply["result"].take()
    };
    let long = [2, 2, 3].map(|client| Box::pin(search(client, 60)));
    let brief = pin!(async {
        // The scrub reads blocks too, so this alone would not show that the searches are under way.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let is_later = |key: &String| (5..60).any(|it| key.contains(&format!("/{it:012}-")));
        last_asked.wait_for(is_later).await.unwrap();
        search(4, 2).await
    });
    let mut long = Vec::from(long);
    let Either::Left((logs, _)) = select(brief, select_all(&mut long)).await else {
        panic!("the brief search waited for a long one");
    };
    store.set_faults(|_, _| None);
    assert!(logs.to_string().len() > 4 << 20);
    assert!(join_all(long).await.iter().all(|found| *found == logs));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_through_a_front_gives_what_it_has_once_its_time_is_up() {
    let (world, store, _rpc) = archive((0..130).map(|nonce| alice().pay(nonce, PAYEE, 1))).await;
    let front = world.front("front-1", 1).await;
    store.set_faults(|_, _| Some(Fault::Slow(Duration::from_secs(1))));
    // No cache keeps a block of two chunks, so these would take over half a minute.
    let calls = (0..1_000).map(|id| request(id, "eth_getBlockByNumber", json!(["0x1", false])));
    let replies = front.post(Value::from_iter(calls).to_string()).await;
    let (read, unread): (Vec<_>, Vec<_>) =
        replies.as_array().unwrap().iter().partition(|it| it.get("result").is_some());
    assert!(!read.is_empty() && !unread.is_empty(), "{} were read", read.len());
    assert_eq!(unread.iter().find(|it| it["error"]["code"] != -32002), None);
}
