//! Banks' WebSockets, while tokens, replicas and numbers change under them.

use std::time::Duration;

use jsonrpsee::{
    core::client::{ClientT, Error, Subscription, SubscriptionClientT},
    rpc_params,
    ws_client::WsClient,
};
use kestrel_ledger::rules::token_hash;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    time::{Instant, sleep_until, timeout},
};

use crate::group::{Group, TIMEOUT, request};

type Updates = Subscription<Vec<Value>>;

/// The result, or the error's code.
pub async fn call(socket: &WsClient, method: &str, params: Value) -> Result<Value, i32> {
    let reply = socket.request(&format!("harrowgate_{method}"), rpc_params![params]).await;
    reply.map_err(|error| match error {
        Error::Call(error) => error.code(),
        other => panic!("{other}"),
    })
}

pub async fn subscribe(socket: &WsClient, params: Value) -> Updates {
    let [start, end] = ["harrowgate_subscribeUpdates", "harrowgate_unsubscribeUpdates"];
    socket.subscribe(start, rpc_params![params], end).await.unwrap()
}

/// `None` once the subscription has ended.
pub async fn next(updates: &mut Updates) -> Option<Vec<Value>> {
    timeout(TIMEOUT, updates.next()).await.unwrap().map(Result::unwrap)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_socket_whose_token_was_refused_at_first_works_once_the_token_does() {
    let group = Group::start().await;
    let socket = group.socket(Some("new")).await;
    assert_eq!(call(&socket, "getParty", json!({})).await, Err(-32001));
    let rotation = json!({ "party": "alder", "tokenHash": token_hash("new") });
    group.write("operator", "rotateToken", rotation).await;

    // A caller without a token may not send this much.
    assert_eq!(call(&socket, "getParty", json!({ "x": "x".repeat(40_000) })).await, Err(-32602));
    assert_eq!(call(&socket, "getParty", json!({})).await, Ok(json!({ "party": "alder" })));
    let mut updates = subscribe(&socket, json!({})).await;
    assert_eq!(next(&mut updates).await.unwrap()[0]["kind"], "token_rotated");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscription_that_outlives_a_forced_recovery_has_the_new_numbers() {
    let group = Group::start().await;
    group.live().await;
    let (socket, alder) = (group.socket(Some("operator")).await, json!({ "bank": "alder" }));
    let mut updates = subscribe(&socket, alder.clone()).await;
    let mut pushed = next(&mut updates).await.unwrap();
    group.force_recovery().await;
    while pushed.len() < 3 {
        match next(&mut updates).await {
            Some(more) => pushed.extend(more),
            // An election can take longer than a subscription waits.
            None => {
                let after = json!({ "bank": "alder", "after": pushed.last().unwrap()["seq"] });
                updates = subscribe(&socket, after).await;
            }
        }
    }
    assert_eq!(pushed[2]["kind"], "restored");
    assert_eq!(json!(pushed), group.read("operator", "getUpdates", alder).await["updates"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_request_is_told_to_try_again_while_the_ledger_is_closed_for_review() {
    let group = Group::start().await;
    group.force_recovery().await;
    let large = format!("{}{}", request("getHead", json!([])), " ".repeat(40_000));
    for _replica in 0..3 {
        let reply = group.post(Some("birch"), large.clone()).await;
        let reply: serde_json::Value = reply.json().await.unwrap();
        assert_eq!(reply["error"]["data"]["reason"], "closed_for_review");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_cut_off_ends_a_subscription_that_has_a_backlog() {
    const BACKLOG: usize = 60_000;
    let group = Group::start().await;
    let top_up = json!({ "id": group.live().await, "amount": "0x1" });
    for _ in 0..BACKLOG / 500 {
        let one = |_| request("topUpAllocation", json!([group.command(top_up.clone())]));
        group.post(Some("alder"), Value::from_iter((0..500).map(one)).to_string()).await;
    }
    let last = group.read("alder", "getUpdates", json!({ "limit": "0x1" })).await["last"].take();

    // A client of our own, since the library's reads as fast as it can.
    let address = group.cluster.topology.nodes[0].url.as_ref().unwrap().replace("http://", "");
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(128 << 10).unwrap();
    let mut socket = socket.connect(address.parse().unwrap()).await.unwrap();
    let handshake = "GET / HTTP/1.1\r\nhost: test\r\nupgrade: websocket\r\nconnection: upgrade\r\n\
                     sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\
                     authorization: Bearer alder\r\n\r\n";
    socket.write_all(handshake.as_bytes()).await.unwrap();
    let mut read_until = async |wanted: &str, then: &[u8], slow_until: Instant| {
        let (mut text, mut chunk) = (String::new(), vec![0; 32 << 10]);
        while !text[text.floor_char_boundary(text.len().saturating_sub(64 << 10))..]
            .contains(wanted)
        {
            let count = timeout(TIMEOUT, socket.read(&mut chunk)).await.unwrap().unwrap();
            assert!(count > 0, "the socket closed");
            text += &String::from_utf8_lossy(&chunk[..count]);
            sleep_until(slow_until.min(Instant::now() + Duration::from_millis(200))).await;
        }
        socket.write_all(then).await.unwrap();
        text
    };
    let call = request("subscribeUpdates", json!([])).to_string();
    let frame = [&[0x81, 0x80 | call.len() as u8, 0, 0, 0, 0], call.as_bytes()].concat();
    read_until("\r\n\r\n", &frame, Instant::now()).await;
    read_until("harrowgate_updates", &[], Instant::now()).await;
    let _partition = group.partition();
    // It goes on reading for longer than a replica may be cut off, and then empties the buffers.
    let rest = read_until("lost touch", &[], Instant::now() + Duration::from_secs(8)).await;
    assert!(rest.contains(r#""seq":"#) && !rest.contains(&format!(r#""seq":{last}"#)), "{last}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partys_tokens_share_its_subscriptions_at_a_replica() {
    let group = Group::start().await;
    let terms = json!({ "name": "auditor", "tokenHash": token_hash("reads") });
    group.write("alder", "addReadToken", terms).await;
    // The replicas take turns, so every third socket is at the same one.
    let socket = async |token| {
        drop([group.socket(Some(token)).await, group.socket(Some(token)).await]);
        group.socket(Some(token)).await
    };
    let (mut sockets, mut open) = (Vec::new(), Vec::new());
    for index in 0..4 {
        sockets.push(socket("alder").await);
        for _ in 0..64 {
            open.push(subscribe(&sockets[index], json!({})).await);
        }
    }
    assert_eq!(call(&socket("reads").await, "subscribeUpdates", json!({})).await, Err(-32005));
    subscribe(&socket("birch").await, json!({})).await;
}
