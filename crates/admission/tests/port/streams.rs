//! HTTP/2 streams whose bodies have yet to come.

use std::{convert::Infallible, sync::Arc};

use axum::body::Body;
use futures::{StreamExt, stream, stream::FuturesUnordered};
use http::Request;
use serde_json::json;
use tokio::{io::AsyncReadExt, sync::Semaphore, time::timeout};

use crate::{Port, TIMEOUT, call, methods, text};

/// What one connection may open.
pub const STREAMS: usize = 200;

pub fn post(client: &str, body: Body) -> Request<Body> {
    let request = Request::post("http://test/").header("content-type", "application/json");
    request.header("x-forwarded-for", client).body(body).unwrap()
}

#[tokio::test]
async fn streams_whose_bodies_never_come_are_bounded_and_spare_others_on_their_connections() {
    let never = 10 * TIMEOUT.as_secs();
    let settings =
        json!({ "requests_mib": 1, "stall_seconds": never, "trusted_proxies": ["127.0.0.0/8"] });
    let port = Port::start(settings, None).await;
    let mut senders = [port.http2().await, port.http2().await, port.http2().await];
    let mut stalled = FuturesUnordered::new();
    for sender in &mut senders {
        for _ in 0..STREAMS {
            let body = Body::from_stream(stream::pending::<Result<String, Infallible>>());
            stalled.push(sender.send_request(post("192.0.2.1", body)));
        }
    }
    // Half a MiB at 4 KiB each, and each connection's reserve.
    while stalled.len() > 128 + 8 * senders.len() {
        let Ok(reply) = timeout(TIMEOUT, stalled.next()).await else {
            panic!("{} streams are kept", stalled.len());
        };
        assert_eq!(reply.unwrap().unwrap().status(), 429);
    }
    for sender in &mut senders {
        let body = format!("{}{}", call(1, "text", json!([1])), " ".repeat(100_000));
        let reply = sender.send_request(post("192.0.2.2", body.into())).await;
        assert_eq!(reply.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_balancers_calls_that_wait_for_their_answers_do_not_count_as_arriving() {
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
    let port = Port::serving(methods, json!({ "requests_mib": 1 }), None).await;
    let body = format!("{}{}", call(1, "wait", json!([])), " ".repeat(1_100));
    let (mut senders, mut waiting) = ([port.http2().await, port.http2().await], Vec::new());
    for sender in &mut senders {
        for _ in 0..STREAMS {
            waiting.push(sender.send_request(post("192.0.2.1", body.clone().into())));
            timeout(TIMEOUT, begun.acquire()).await.unwrap().unwrap().forget();
        }
    }
    ended.close();
    for reply in waiting {
        assert_eq!(reply.await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_burst_of_small_whole_requests_needs_no_room() {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const END_STREAM: u8 = 1;
    const END_HEADERS: u8 = 4;
    let frame = |kind: u8, flags: u8, id: usize, payload: &[u8]| {
        let (length, id) = ((payload.len() as u32).to_be_bytes(), (id as u32).to_be_bytes());
        [&length[1..], &[kind, flags], &id, payload].concat()
    };
    // In HPACK: POST, http, /, and then the content's type and length.
    let head = b"\x83\x86\x84\x0f\x10\x10application/json\x0f\x0d\x03100";
    let body = format!("{:100}", call(1, "text", json!([1])).to_string());
    let mut burst = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(SETTINGS, 0, 0, &[])[..]].concat();
    for id in (1..).step_by(2).take(STREAMS) {
        burst.extend(frame(HEADERS, END_HEADERS, id, head));
        burst.extend(frame(DATA, END_STREAM, id, body.as_bytes()));
    }
    let port = Port::start(json!({ "requests_mib": 1 }), None).await;
    let (mut peer, mut answered) = (port.connect().await, 0);
    peer.write(burst).await;
    while answered < STREAMS {
        let mut start = [0; 9];
        peer.0.read_exact(&mut start).await.unwrap();
        let [_, high, low, kind, flags, ..] = start;
        peer.0.read_exact(&mut vec![0; u16::from_be_bytes([high, low]).into()]).await.unwrap();
        assert!(kind != HEADERS || flags & END_STREAM == 0, "a request was refused");
        answered += usize::from(kind == DATA && flags & END_STREAM != 0);
    }
}
