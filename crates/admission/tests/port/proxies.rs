//! HTTP/2 connections that carry many clients, of whom one behaves badly.

use std::{collections::HashMap, convert::Infallible, sync::Arc};

use axum::body::{Body, to_bytes};
use futures::{StreamExt, future::join_all, stream};
use http::{Response, StatusCode};
use hyper::{body::Incoming, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use tokio::{
    sync::{Semaphore, oneshot},
    task::JoinHandle,
    time::timeout,
};

use crate::{
    LIMITS, Port, TIMEOUT, call,
    frames::{
        DATA, END_HEADERS, END_STREAM, HEADERS, RESET, frame, preface, request, until_answered,
    },
    methods,
    streams::{STREAMS, post},
    text,
};

const WALLET: &str = "192.0.2.1";
const OTHER: &str = "192.0.2.2";

type Sender = http2::SendRequest<Body>;
type Replying = JoinHandle<hyper::Result<Response<Incoming>>>;

/// A port whose method `wait` answers once `ended` is closed.
struct Holding {
    port: Port,
    begun: Arc<Semaphore>,
    ended: Arc<Semaphore>,
}

impl Holding {
    async fn start(mut settings: Value, is_trusted: bool) -> Self {
        let (begun, ended) = (Arc::new(Semaphore::new(0)), Arc::new(Semaphore::new(0)));
        let (mut methods, signals) = (methods(), (begun.clone(), ended.clone()));
        methods.add("wait", move |_, _| {
            let (begun, ended) = signals.clone();
            async move {
                begun.add_permits(1);
                ended.acquire().await.unwrap_err();
                Ok(text(1))
            }
        });
        settings["trusted_proxies"] = json!(Vec::from_iter(is_trusted.then_some("127.0.0.0/8")));
        settings["stall_seconds"] = json!(10 * TIMEOUT.as_secs());
        Self { port: Port::serving(methods, settings, None).await, begun, ended }
    }

    /// Like a proxy, it takes only 64 KiB of a reply that its own client does not read.
    async fn proxy(&self) -> Sender {
        let mut client = http2::Builder::new(TokioExecutor::new());
        client.initial_stream_window_size(64 << 10).initial_connection_window_size(1 << 30);
        let stream = TokioIo::new(self.port.connect().await.0);
        let (sender, connection) = client.handshake(stream).await.unwrap();
        tokio::spawn(connection);
        sender
    }

    /// Returns once the call waits, or with the status by which it was turned away.
    async fn hold(&self, sender: &mut Sender, client: &str) -> Result<Replying, StatusCode> {
        let body = call(1, "wait", json!([])).to_string();
        let mut replying = tokio::spawn(sender.send_request(post(client, body.into())));
        tokio::select! {
            () = self.until_begun() => Ok(replying),
            reply = &mut replying => Err(reply.unwrap().unwrap().status()),
        }
    }

    async fn until_begun(&self) {
        timeout(TIMEOUT, self.begun.acquire()).await.unwrap().unwrap().forget();
    }

    async fn answer_all(&self, held: Vec<Replying>) {
        self.ended.close();
        for replying in held {
            assert_eq!(read(replying.await.unwrap().unwrap()).await.unwrap()["result"], "x");
        }
    }
}

async fn read(reply: Response<Incoming>) -> Option<Value> {
    let bytes = to_bytes(Body::new(reply.into_body()), usize::MAX).await.ok()?;
    Some(serde_json::from_slice(&bytes).unwrap())
}

#[tokio::test]
async fn a_burst_of_cancelled_requests_spares_a_call_that_waits_on_their_connection() {
    for is_trusted in [true, false] {
        let holding = Holding::start(json!({}), is_trusted).await;
        let mut peer = holding.port.connect().await;
        peer.write([preface(&[]), request(1, "wait")].concat()).await;
        holding.until_begun().await;
        let cancelled = |id| [request(id, "text"), frame(RESET, 0, id, &[0, 0, 0, 8])].concat();
        peer.write(Vec::from_iter((3..20_001).step_by(2).flat_map(cancelled))).await;
        peer.write(request(20_001, "text")).await;
        for awaited in [20_001, 1] {
            until_answered(&mut peer, awaited).await;
            holding.ended.close();
        }
    }
}

#[tokio::test]
async fn a_body_in_tiny_or_empty_frames_is_read_and_spares_a_call_that_waits_on_its_connection() {
    const BYTES: usize = 100_000;
    for is_trusted in [true, false] {
        let holding = Holding::start(json!({ "requests_mib": 1 }), is_trusted).await;
        let mut peer = holding.port.connect().await;
        peer.write([preface(&[]), request(1, "wait")].concat()).await;
        holding.until_begun().await;
        // Its client's share is taken, so the body is not read until the other has ended.
        let head = |id, length: usize| {
            let start = b"\x83\x86\x84\x0f\x10\x10application/json\x0f\x0d\x06";
            frame(HEADERS, END_HEADERS, id, &[start, length.to_string().as_bytes()].concat())
        };
        let mut bytes = [head(3, 500_000), head(5, BYTES)].concat();
        let text = call(1, "text", json!([1])).to_string();
        for byte in text.bytes().chain(std::iter::repeat(b' ')).take(BYTES) {
            bytes.extend([frame(DATA, 0, 5, &[byte]), frame(DATA, 0, 5, &[]).repeat(2)].concat());
        }
        bytes.extend([frame(DATA, END_STREAM, 5, &[]), frame(RESET, 0, 3, &[0, 0, 0, 8])].concat());
        peer.write(bytes).await;
        until_answered(&mut peer, 5).await;
        holding.ended.close();
        until_answered(&mut peer, 1).await;
    }
}

#[tokio::test]
async fn a_client_that_leaves_replies_unread_loses_only_those() {
    for is_trusted in [true, false] {
        let holding = Holding::start(json!({ "replies_mib": 32 }), is_trusted).await;
        let (mut proxy, mut held) = (holding.proxy().await, Vec::new());
        for client in [WALLET, WALLET, OTHER] {
            held.push(holding.hold(&mut proxy, client).await.unwrap());
        }
        let large = call(1, "text", json!([1 << 20])).to_string();
        let slowly_read = proxy.send_request(post(WALLET, large.into())).await.unwrap();
        // A reply that only repeats its call's ID is never withheld.
        let echo = json!({ "jsonrpc": "2.0", "id": "a".repeat(2 << 20), "method": "client" });
        let mut unread = Vec::new();
        for _ in 0..40 {
            unread.extend(proxy.send_request(post(OTHER, echo.to_string().into())).await);
        }
        let kept = join_all(unread.into_iter().map(read)).await.iter().flatten().count();
        assert!(kept <= 10, "{kept} replies were kept");
        // A proxy that is not trusted is one client.
        assert_eq!(read(slowly_read).await.is_some(), is_trusted);
        holding.answer_all(held).await;
    }
}

#[tokio::test]
async fn small_unread_replies_count_for_what_their_streams_keep() {
    let port = Port::start(json!({ "replies_mib": 1 }), None).await;
    let no_window = [0, 4, 0, 0, 0, 0];
    let calls = Vec::from_iter((1..).step_by(2).take(STREAMS).flat_map(|id| request(id, "text")));
    let mut hoarders = Vec::new();
    for _ in 0..4 {
        let mut peer = port.connect().await;
        peer.write([&preface(&no_window)[..], &calls].concat()).await;
        hoarders.push(Box::pin(peer.until_closed()));
    }
    futures::future::select_all(hoarders).await;
}

#[tokio::test]
async fn bodies_that_wait_for_room_leave_the_window_to_one_that_is_being_read() {
    // One client's share holds one body.
    let holding = Holding::start(json!({ "requests_mib": 8 }), true).await;
    let mut proxy = holding.proxy().await;
    let padding = " ".repeat(LIMITS.request_bytes / 2 - 100);
    let small = call(1, "text", json!([1])).to_string();
    let (mut uploads, mut reached) = (Vec::new(), Vec::new());
    let go_on = Arc::new(Semaphore::new(0));
    for _ in 0..8 {
        let ((is_asked, asked), go_on) = (oneshot::channel(), go_on.clone());
        let (first, rest) = (format!("{small}{padding}"), padding.clone());
        let length = first.len() + rest.len();
        let first = stream::once(async move { is_asked.send(()).map(|()| first).unwrap() });
        let rest = stream::once(async move { go_on.acquire().await.err().map(|_| rest).unwrap() });
        let mut upload = post(OTHER, Body::from_stream(first.chain(rest).map(Ok::<_, Infallible>)));
        upload.headers_mut().insert("content-length", length.into());
        uploads.push(tokio::spawn(proxy.send_request(upload)));
        reached.push(asked);
    }
    join_all(reached).await;
    go_on.close();
    let mut statuses = HashMap::<u16, usize>::new();
    for upload in uploads {
        let status = timeout(TIMEOUT, upload).await.unwrap().unwrap().unwrap().status();
        *statuses.entry(status.as_u16()).or_default() += 1;
    }
    assert_eq!(statuses, [(200, 8)].into());
}

#[tokio::test]
async fn a_connection_with_one_stream_takes_one_place() {
    let holding = Holding::start(json!({ "connections": 32 }), true).await;
    let (mut proxies, mut held) = (Vec::new(), Vec::new());
    for _ in 0..32 {
        let mut proxy = holding.proxy().await;
        held.push(holding.hold(&mut proxy, WALLET).await.unwrap());
        proxies.push(proxy);
    }
    holding.answer_all(held).await;
}

#[tokio::test]
async fn a_full_port_refuses_further_streams_and_closes_no_connection_in_use() {
    let holding = Holding::start(json!({ "connections": 10 }), false).await;
    let (mut senders, mut held) = ([holding.proxy().await, holding.proxy().await], Vec::new());
    for sender in &mut senders {
        held.push(holding.hold(sender, WALLET).await.unwrap());
    }
    for (sender, more) in senders.iter_mut().zip([STREAMS - 1, STREAMS / 4 - 1]) {
        for _ in 0..more {
            held.push(holding.hold(sender, WALLET).await.unwrap());
        }
    }
    let refusal = holding.hold(&mut senders[1], WALLET).await.err();
    assert_eq!(refusal, Some(StatusCode::TOO_MANY_REQUESTS));
    holding.answer_all(held).await;
}

#[tokio::test]
async fn a_health_check_may_ask_with_options() {
    let port = Port::start(json!({}), None).await;
    let mut probe = port.connect().await;
    probe.write("OPTIONS /ready HTTP/1.0\r\n\r\n").await;
    assert_eq!(probe.head().await.0, 200);
}
