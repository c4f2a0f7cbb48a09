//! Pushed statuses keep their order, and outlast Harrowgate's silence.

use kestrel_protocol::{Reason, TxHash};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::{
    statuses::expect,
    world::{PAYEE, Rpc, World, alice, bob, request, withdrawal},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_status_of_a_listed_hash_is_not_followed_by_an_older_one() {
    let (world, rpc) = World::start().await;
    let leg = withdrawal(bob(), 0);
    world.stores().deny(leg.hash, Reason::AllocationRevoked);
    // The first lookup waits for the log, until the transaction has been accepted and refused.
    world.stores().holds_log_end = true;
    let filter = json!(["transactionStatus", { "hashes": [leg.hash] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    let mut refusing =
        rpc.subscribe("kestrel", json!(["transactionStatus", { "statuses": ["refusing"] }])).await;
    world.stores().append(leg.clone());
    expect(&mut refusing, &leg, "refusing").await;
    world.stores().holds_log_end = false;

    let first = pushes.next().await;
    if first["status"] == "accepted" {
        expect(&mut pushes, &leg, "refusing").await;
    }
    world.finalize(&rpc).await;
    expect(&mut pushes, &leg, "refused").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn harrowgates_silence_loses_no_arrival_and_no_reason_for_waiting() {
    let (world, rpc) = World::start().await;
    let (early, payment) = (alice().pay(5, PAYEE, 1), bob().pay(0, PAYEE, 1));
    let filter = json!(["transactionStatus", { "senders": [alice().address] }]);
    let mut pushes = rpc.subscribe("kestrel", filter).await;
    let mut arrivals = rpc.subscribe("eth", json!(["newPendingTransactions"])).await;
    rpc.send(&early).await;
    expect(&mut pushes, &early, "accepted").await;
    assert_eq!(expect(&mut pushes, &early, "accepted").await["waitingFor"], "nonce");

    world.stores().ledger_is_down = true;
    expect(&mut pushes, &early, "unknown").await;
    rpc.send(&payment).await;
    assert_eq!(
        [arrivals.next().await, arrivals.next().await],
        [early.hash, payment.hash].map(|it| json!(it))
    );
    world.stores().ledger_is_down = false;
    assert_eq!(expect(&mut pushes, &early, "accepted").await["waitingFor"], "nonce");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_lookups_of_many_subscriptions_leave_room_for_other_queries() {
    let (world, rpc) = World::start().await;
    let hashes =
        Vec::from_iter((0..1_024u64).map(|it| TxHash::left_padding_from(&it.to_be_bytes())));
    let filter = json!(["transactionStatus", { "hashes": hashes }]);
    // So all the lookups that have begun wait together.
    world.stores().holds_log_end = true;
    let subscribing = (0..100).map(|_| rpc.subscribe("kestrel", filter.clone()));
    let _subscriptions = futures::future::join_all(subscribing).await;
    let other = json!([alice().pay(0, PAYEE, 1).hash]);
    let error = rpc.error("kestrel_getTransactionStatus", other.clone()).await;
    assert_eq!(error["code"], -32002, "{error}");
    world.stores().holds_log_end = false;
    rpc.wait_for("kestrel_getTransactionStatus", other, |status| status.is_null()).await;
}

/// Opens a WebSocket, sends each request, and reads nothing more.
async fn send_and_stop_reading(rpc: &Rpc, requests: impl Iterator<Item = Value>) -> TcpStream {
    let (address, socket) = (rpc.url.trim_start_matches("http://"), TcpSocket::new_v4().unwrap());
    socket.set_recv_buffer_size(4_096).unwrap();
    let mut stream = socket.connect(address.parse().unwrap()).await.unwrap();
    let opening = format!(
        "GET / HTTP/1.1\r\nHost: {address}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    );
    stream.write_all(opening.as_bytes()).await.unwrap();
    let mut reply = [0; 12];
    stream.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"HTTP/1.1 101");
    for text in requests.map(|request| request.to_string()) {
        // A whole text frame with a length of 64 bits, and a mask of zeros.
        let length = (text.len() as u64).to_be_bytes();
        let frame = [&[0x81, 0xff][..], &length, &[0; 4], text.as_bytes()].concat();
        stream.write_all(&frame).await.unwrap();
    }
    stream
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscriber_that_stops_reading_holds_no_worker() {
    let (world, rpc) = World::start().await;
    let payments = Vec::from_iter((0..1_000).map(|nonce| alice().pay(nonce, PAYEE, 1)));
    payments.iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    // Then only the disk has them, and each lookup needs a worker.
    while world.finalize(&rpc).await.header.number < 135 {}
    rpc.wait_until_none_is_open().await;
    let hashes = Vec::from_iter(payments.iter().map(|tx| tx.hash));
    let filter = json!(["transactionStatus", { "hashes": hashes }]);
    // More calls than a connection's reserve lets through at once.
    let calls = (0..20).map(|id| request(id, "eth_call", json!([{ "to": PAYEE }])));
    let calls = Value::from_iter(calls).to_string();

    let subscriptions = (0..32).map(|id| request(id, "kestrel_subscribe", filter.clone()));
    let _stuck = send_and_stop_reading(&rpc, subscriptions).await;
    for _ in 0..30 {
        let replies = rpc.post(calls.clone()).await;
        assert!(replies.as_array().unwrap().iter().all(|it| it["result"] == "0x"), "{replies}");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outage_of_the_log_does_not_end_a_subscription_to_a_hash_that_the_node_lacks() {
    let (world, rpc) = World::start().await;
    let [unsent, paid] = [alice(), bob()].map(|it| it.pay(0, PAYEE, 1));
    rpc.send(&paid).await;
    world.finalize(&rpc).await;
    world.stores().log_is_down = true;
    let filter = json!({ "hashes": [paid.hash, unsent.hash], "statuses": ["finalized"] });
    let mut pushes = rpc.subscribe("kestrel", json!(["transactionStatus", filter])).await;
    expect(&mut pushes, &paid, "finalized").await;

    world.stores().log_is_down = false;
    world.stores().append(unsent.clone());
    world.finalize(&rpc).await;
    expect(&mut pushes, &unsent, "finalized").await;
}
