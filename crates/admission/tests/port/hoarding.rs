//! Clients that take what a port has and keep it. They share their address with everybody else.

use std::time::Duration;

use axum::body::Body;
use futures::future::{join_all, select_all};
use http::Request;
use hyper_util::rt::TokioExecutor;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use crate::{LIMITS, PAGE_BYTES, Peer, Port, TIMEOUT, call};

/// Far more than a socket's buffers take.
const REPLY_BYTES: usize = 24 << 20;
/// No deadline ends a hoarder before the test would time out.
const NEVER: u64 = 10 * TIMEOUT.as_secs();

/// Reads only far enough to see whether the call has a result, and keeps the connection.
async fn ask(port: &Port, bytes: usize) -> (bool, Peer) {
    let mut peer = port.post("", call(1, "text", json!([bytes]))).await;
    (peer.head().await.1 > bytes, peer)
}

async fn until_served(port: &Port) -> Peer {
    let served = async {
        loop {
            match ask(port, REPLY_BYTES).await {
                (true, peer) => return peer,
                _ => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(TIMEOUT, served).await.unwrap()
}

#[tokio::test]
async fn unread_replies_are_bounded_and_give_way_to_a_client_that_reads() {
    let port = Port::start(json!({ "replies_mib": 100, "stall_seconds": NEVER }), None).await;
    // A full socket takes some more at TCP's first probe of its window, which counts as reading.
    let hoard = async || (until_served(&port).await, sleep(Duration::from_secs(2)).await).0;
    let hoarders = [hoard().await, hoard().await];
    assert!(ask(&port, 10_000).await.0);
    let _third = until_served(&port).await;
    let read = async |mut peer: Peer| {
        let mut body = vec![0; REPLY_BYTES];
        tokio::io::AsyncReadExt::read_exact(&mut peer.0, &mut body).await.is_ok()
    };
    assert_eq!(join_all(hoarders.map(read)).await, [false, true]);
}

#[tokio::test]
async fn a_cancelled_http2_request_gives_its_reply_back() {
    let port = Port::start(json!({ "replies_mib": 100 }), None).await;
    let mut sender = port.http2().await;
    let mut cancelled = 0;
    let cancel_many = async {
        while cancelled < 8 {
            let request = Request::post("http://test/").header("content-type", "application/json");
            let body = Body::from(call(1, "text", json!([REPLY_BYTES])).to_string());
            let reply = sender.send_request(request.body(body).unwrap()).await.unwrap();
            let length: usize =
                reply.headers()["content-length"].to_str().unwrap().parse().unwrap();
            cancelled += usize::from(length > REPLY_BYTES);
        }
    };
    timeout(TIMEOUT, cancel_many).await.unwrap();
}

#[tokio::test]
async fn bodies_that_stop_short_give_way_to_those_that_arrive() {
    let port = Port::start(json!({ "requests_mib": 16, "stall_seconds": NEVER }), None).await;
    let mut stalled = Vec::new();
    for _ in 0..4 {
        stalled.push(port.announce("", LIMITS.request_bytes).await);
        let mut socket = port.websocket().await;
        socket.start_frame(0x81, LIMITS.request_bytes).await;
        stalled.push(socket);
    }
    assert!(ask(&port, 1).await.0);
    let large = format!("{}{}", call(1, "text", json!([1])), " ".repeat(100_000));
    assert_eq!(port.post("", large).await.reply().await["result"], "x");
    select_all(stalled.into_iter().map(|peer| Box::pin(peer.until_closed()))).await;
}

#[tokio::test]
async fn a_stalled_body_and_a_stalled_subscriber_are_ended() {
    let port = Port::start(json!({ "stall_seconds": 1 }), None).await;
    let (mut body, mut socket) = (port.announce("", 100).await, port.websocket().await);
    let endless = call(0, "subscribe", json!([u64::MAX, 100_000, false]));
    socket.send_frame(0x81, &endless.to_string()).await;
    assert_eq!(body.head().await.0, 408);
    // Only a write shows that the socket has closed, without reading from it.
    let closed = async {
        while socket.0.write_all(&[0x8a, 0x80, 0, 0, 0, 0]).await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, closed).await.unwrap();
}

#[tokio::test]
async fn idle_connections_give_way_to_a_probe_and_spare_a_subscriber() {
    let port = Port::start(json!({ "connections": 16, "header_seconds": NEVER }), None).await;
    let mut socket = port.websocket().await;
    socket.send_frame(0x81, &call(0, "subscribe", json!([1, 1, false])).to_string()).await;
    let _reply_and_notification = [socket.message().await, socket.message().await];
    let mut idle = Vec::new();
    for _ in 0..100 {
        idle.push(port.connect().await);
    }
    let mut probe = port.connect().await;
    probe.write("GET /ready HTTP/1.1\r\nhost: test\r\n\r\n").await;
    assert_eq!(probe.head().await.0, 200);
    join_all(idle.into_iter().take(80).map(Peer::until_closed)).await;
    socket.send_frame(0x81, &call(1, "text", json!([1])).to_string()).await;
    assert_eq!(socket.message().await["result"], "x");
}

#[tokio::test]
async fn a_port_that_is_full_of_subscribers_refuses_a_new_connection_and_keeps_them_all() {
    let port = Port::start(json!({ "connections": 8, "header_seconds": NEVER }), None).await;
    let mut sockets = Vec::new();
    for _ in 0..8 {
        let mut socket = port.websocket().await;
        socket.send_frame(0x81, &call(0, "subscribe", json!([1, 1, false])).to_string()).await;
        let _reply_and_notification = [socket.message().await, socket.message().await];
        sockets.push(socket);
    }
    for _ in 0..20 {
        port.connect().await.until_closed().await;
    }
    for socket in &mut sockets {
        socket.send_frame(0x81, &call(1, "text", json!([1])).to_string()).await;
        assert_eq!(socket.message().await["result"], "x");
    }
}

#[tokio::test]
async fn replies_that_are_never_withheld_are_bounded_although_their_connection_moves() {
    let port = Port::start(json!({ "replies_mib": 32, "stall_seconds": NEVER }), None).await;
    let long_id = json!({ "jsonrpc": "2.0", "id": "a".repeat(2 << 20), "method": "client" });
    let echo = || {
        let request = Request::post("http://test/").header("content-type", "application/json");
        request.body(Body::from(long_id.to_string()))
    };
    let page = || Request::get("http://test/page").body(Body::empty());
    let cases: [(&dyn Fn() -> _, _); 2] = [(&echo, 20), (&page, (64 << 20) / PAGE_BYTES)];
    for (request, most) in cases {
        let stream = hyper_util::rt::TokioIo::new(port.connect().await.0);
        let mut client = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
        // Each reply moves as far as its window, so the connection never stalls.
        client.initial_stream_window_size(64 << 10).initial_connection_window_size(1 << 30);
        let (mut sender, connection) = client.handshake(stream).await.unwrap();
        tokio::spawn(connection);
        let mut unread = Vec::new();
        while let Ok(reply) = sender.send_request(request().unwrap()).await {
            unread.push(reply);
            assert!(unread.len() <= most, "{} replies are kept", unread.len());
        }
        assert!(unread.len() >= 8);
    }
}

#[tokio::test]
async fn a_subscriber_that_reads_slowly_is_not_taken_for_one_that_has_stopped() {
    let port = Port::start(json!({ "stall_seconds": 3 }), None).await;
    let (mut socket, mut piece) = (port.websocket().await, vec![0; 16 << 10]);
    let endless = call(0, "subscribe", json!([u64::MAX, 100_000, false]));
    socket.send_frame(0x81, &endless.to_string()).await;
    for _ in 0..90 {
        socket.0.read_exact(&mut piece).await.unwrap();
        sleep(Duration::from_millis(80)).await;
    }
    socket.0.read_exact(&mut vec![0; REPLY_BYTES]).await.unwrap();
}
