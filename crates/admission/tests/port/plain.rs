//! Small requests are read without hyper. No client can tell, whatever follows them.

use tokio::sync::mpsc;

use super::*;

fn request(id: u32, framing: impl Fn(&str) -> String) -> String {
    let body = call(id, "text", json!([id])).to_string();
    format!("POST / HTTP/1.1\r\nhost: test\r\ncontent-type: application/json\r\n{}", framing(&body))
}

fn with_length(body: &str) -> String {
    format!("content-length: {}\r\n\r\n{body}", body.len())
}

#[tokio::test]
async fn requests_of_every_framing_are_answered_in_order_however_they_are_cut_up() {
    let port = Port::start(json!({}), None).await;
    let chunked =
        |it: &str| format!("transfer-encoding: chunked\r\n\r\n{:x}\r\n{it}\r\n0\r\n\r\n", it.len());
    let padded = |it: &str| with_length(&format!("{it:20000}"));
    for third in [request(3, with_length), request(3, chunked), request(3, padded)] {
        let all = [
            request(1, with_length),
            request(2, with_length),
            third,
            request(400_000, with_length),
        ]
        .concat();
        for (piece, pause_ms) in [(all.len(), 0), (all.len() / 50, 1), (all.len() / 3, 300)] {
            let mut peer = port.connect().await;
            for bytes in all.as_bytes().chunks(piece) {
                peer.write(bytes).await;
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
            for id in [1, 2, 3, 400_000] {
                assert_eq!(peer.reply().await["result"].as_str().unwrap().len(), id);
            }
        }
    }
}

#[tokio::test]
async fn nothing_is_read_after_a_request_whose_length_is_in_doubt_or_that_asks_to_close() {
    let port = Port::start(json!({}), None).await;
    for (header, status) in [
        ("content-length: 0", 400),
        ("transfer-encoding: chunked", 400),
        ("connection: close", 200),
    ] {
        let (mut peer, mut rest) = (port.connect().await, Vec::new());
        let first = request(1, |body| format!("{header}\r\n{}", with_length(body)));
        peer.write(first + &request(2, with_length)).await;
        let (found, length) = peer.head().await;
        peer.0.read_to_end(&mut rest).await.ok();
        assert_eq!((found, rest.len()), (status, length), "{header}");
    }
}

#[tokio::test]
async fn a_call_ends_when_its_client_hangs_up() {
    let ((running, mut calls), mut methods) = (mpsc::unbounded_channel(), Methods::default());
    methods.add("text", move |_, _| {
        let (sender, never) = tokio::sync::oneshot::channel::<Json>();
        running.send(sender).unwrap();
        async { Ok(never.await.unwrap()) }
    });
    let port = Port::serving(methods, json!({}), None).await;
    let peer = port.post("", call(1, "text", json!([]))).await;
    let mut waiting = calls.recv().await.unwrap();
    drop(peer);
    tokio::time::timeout(TIMEOUT, waiting.closed()).await.unwrap();
}
