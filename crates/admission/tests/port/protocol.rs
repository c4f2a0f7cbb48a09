//! What well-behaved clients get.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use kestrel_admission::jsonrpc::Methods;
use serde_json::{Value, json};

use crate::{OneToken, Port, call, text};

const TEXT: u8 = 0x81;

#[tokio::test]
async fn each_flaw_gets_json_rpcs_own_error() {
    let port = Port::start(json!({}), None).await;
    let good = call(1, "text", json!([2]));
    let notification = json!({ "jsonrpc": "2.0", "method": "text" });
    for (body, id, code) in [
        ("{".into(), Value::Null, -32700),
        (format!("[{good}] 1"), Value::Null, -32700),
        ("[]".into(), Value::Null, -32600),
        (json!({ "id": "a", "method": "text" }).to_string(), json!("a"), -32600),
        (json!({ "jsonrpc": "2.0", "id": [], "method": "text" }).to_string(), Value::Null, -32600),
        (call(2, "nothing", json!([])).to_string(), json!(2), -32601),
        (call(3, "text", json!(["a"])).to_string(), json!(3), -32602),
        (call(4, "subscribe", json!([0, 0, false])).to_string(), json!(4), -32603),
        (call(5, "text", json!([33 << 20])).to_string(), json!(5), -32008),
        (json!(vec![&good; 11]).to_string(), Value::Null, -32005),
    ] {
        let reply = port.post("", &body).await.reply().await;
        assert_eq!((&reply["id"], &reply["error"]["code"]), (&id, &json!(code)), "{body}");
    }
    let replies = port.post("", json!([notification, 7, good])).await.reply().await;
    assert_eq!(replies[0]["error"]["code"], -32600);
    assert_eq!(replies[1], json!({ "jsonrpc": "2.0", "id": 1, "result": "xx" }));
    assert_eq!(replies.as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn a_batch_that_subscribes_gets_one_reply_and_then_its_notifications() {
    let port = Port::start(json!({}), None).await;
    let mut socket = port.websocket().await;
    let subscribe = |id| call(id, "subscribe", json!([1, 3, false]));
    let batch = json!([subscribe(0), call(1, "text", json!([1])), subscribe(2)]);
    socket.send_frame(TEXT, &batch.to_string()).await;
    let replies = socket.message().await;
    assert_eq!(replies.as_array().unwrap().len(), 3);
    for _ in 0..2 {
        assert_eq!(socket.message().await["params"]["result"], "xxx");
    }
    for was_open in [true, false] {
        let unsubscribe = call(3, "unsubscribe", json!([replies[0]["result"]]));
        socket.send_frame(TEXT, &unsubscribe.to_string()).await;
        assert_eq!(socket.message().await["result"], was_open);
    }
}

#[tokio::test]
async fn a_message_may_come_in_frames_with_a_ping_between_them() {
    let port = Port::start(json!({}), None).await;
    let (mut socket, text) = (port.websocket().await, call(1, "text", json!([1])).to_string());
    socket.send_frame(0x01, &text[..9]).await;
    socket.send_frame(0x89, "hello").await;
    socket.send_frame(0x80, &text[9..]).await;
    assert_eq!(socket.frame().await, (0xa, b"hello".to_vec()));
    assert_eq!(socket.message().await["result"], "x");
}

#[tokio::test]
async fn a_subscription_that_cannot_go_on_closes_its_socket_with_the_reason() {
    let port = Port::start(json!({}), None).await;
    let mut socket = port.websocket().await;
    socket.send_frame(TEXT, &call(0, "subscribe", json!([0, 0, true])).to_string()).await;
    assert!(socket.message().await["result"].is_string());
    assert_eq!(
        socket.frame().await,
        (8, [&1013_u16.to_be_bytes()[..], b"it cannot go on"].concat())
    );
    socket.until_closed().await;
}

#[tokio::test]
async fn a_websocket_is_pinged_and_an_idle_connection_is_closed() {
    let port = Port::start(json!({ "idle_seconds": 3, "header_seconds": 1 }), None).await;
    let (silent, mut socket) = (port.connect().await, port.websocket().await);
    let mut served = port.post("", call(1, "text", json!([1]))).await;
    served.reply().await;
    assert_eq!(socket.frame().await.0, 9);
    for peer in [silent, served, socket] {
        peer.until_closed().await;
    }
}

#[tokio::test]
async fn a_trusted_proxy_names_the_client() {
    for (proxies, client) in [(json!([]), "127.0.0.1"), (json!(["127.0.0.0/8"]), "192.0.2.7")] {
        let port = Port::start(json!({ "trusted_proxies": proxies }), None).await;
        let mut peer =
            port.post("x-forwarded-for: 192.0.2.7\r\n", call(1, "client", json!([]))).await;
        assert_eq!(peer.reply().await["result"], client);
    }
}

#[tokio::test]
async fn a_token_is_checked_before_a_large_body_is_read() {
    let port = Port::start(json!({}), Some(Arc::new(OneToken))).await;
    assert_eq!(port.announce("", 1 << 20).await.head().await.0, 401);
    let small = call(7, "text", json!([1]));
    let reply = port.post("authorization: Bearer wrong\r\n", &small).await.reply().await;
    assert_eq!((&reply["id"], &reply["error"]["code"]), (&json!(7), &json!(-32001)));
    let large = format!("{small}{}", " ".repeat(1 << 20));
    assert_eq!(
        port.post("authorization: bearer valid\r\n", large).await.reply().await["result"],
        "x"
    );

    let mut socket = port.websocket().await;
    socket.start_frame(TEXT, 1 << 20).await;
    assert_eq!(socket.frame().await.1[..2], 1009_u16.to_be_bytes());
}

#[tokio::test]
async fn http2_takes_as_many_bytes_of_headers_as_http1() {
    let port = Port::start(json!({}), None).await;
    let request = http::Request::get("http://test/ready").header("cookie", "a".repeat(60_000));
    let reply = port.http2().await.send_request(request.body(Default::default()).unwrap()).await;
    assert_eq!(reply.unwrap().status(), 200);
}

/// A parser's error would quote such a string whole, at up to seven bytes for each.
#[tokio::test]
async fn a_long_string_of_anything_but_printable_ascii_is_refused_unparsed() {
    let port = Port::start(json!({}), None).await;
    let long = |unit: &str| unit.repeat(70_000);
    for text in [long("\u{7f}"), long("\u{301}"), long("\u{8}"), long("a") + "\"\n"] {
        let in_params = call(1, "text", json!([text]));
        for body in [json!([text]), json!({ "jsonrpc": text }), in_params] {
            let error = &port.post("", body).await.reply().await["error"];
            assert!(error["message"].as_str().unwrap().contains("printable ASCII"), "{error}");
        }
    }
    let short_and_plain = json!([2, long("0a \"\\"), vec!["\"\u{7f}"; 30_000]]);
    let reply = port.post("", call(1, "nothing", short_and_plain)).await.reply().await;
    assert_eq!(reply["error"]["code"], -32601);
}

/// A filter's poll moves its cursor by such an effect.
#[tokio::test]
async fn a_call_has_its_effect_only_if_its_reply_is_ahead_of_the_sockets_close() {
    let (effects, mut methods) = (Arc::new(AtomicUsize::new(0)), Methods::default());
    let counted = effects.clone();
    methods.add("poll", move |request, _| {
        let counted = counted.clone();
        request.when_answered(move || _ = counted.fetch_add(1, SeqCst));
        async { Ok(text(1)) }
    });
    let port = Port::serving(methods, json!({}), None).await;
    let poll = call(1, "poll", json!([])).to_string();
    let frame = [&[TEXT, 0x80 | poll.len() as u8, 0, 0, 0, 0], poll.as_bytes()].concat();
    for round in 1..=40 {
        let mut socket = port.websocket().await;
        socket.write(&frame).await;
        assert_eq!(socket.message().await["result"], "x");
        socket.write([&frame[..], &[0x88, 0x80, 0, 0, 0, 0]].concat()).await;
        socket.until_closed().await;
        assert_eq!(effects.load(SeqCst), round);
    }
}
