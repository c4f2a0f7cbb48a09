//! HTTP/2 frame by frame, in the forms that usual clients never send.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{Peer, Port, TIMEOUT, call, streams::STREAMS};

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;
/// In HPACK: POST, http, /, and then the content's type and a length of 100.
const HEAD: &[u8] = b"\x83\x86\x84\x0f\x10\x10application/json\x0f\x0d\x03100";

pub fn frame(kind: u8, flags: u8, id: usize, payload: &[u8]) -> Vec<u8> {
    let (length, id) = ((payload.len() as u32).to_be_bytes(), (id as u32).to_be_bytes());
    [&length[1..], &[kind, flags], &id, payload].concat()
}

pub fn preface(settings: &[u8]) -> Vec<u8> {
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(SETTINGS, 0, 0, settings)[..]].concat()
}

fn body(method: &str, param: usize) -> Vec<u8> {
    format!("{:100}", call(1, method, json!([param])).to_string()).into()
}

pub fn request(id: usize, method: &str) -> Vec<u8> {
    [frame(HEADERS, END_HEADERS, id, HEAD), frame(DATA, END_STREAM, id, &body(method, 1))].concat()
}

/// The payload of the next frame of that kind and stream.
async fn next(peer: &mut Peer, awaited: (u8, usize)) -> Vec<u8> {
    loop {
        let mut start = [0; 9];
        timeout(TIMEOUT, peer.0.read_exact(&mut start)).await.unwrap().unwrap();
        let [_, high, low, kind, _, id @ ..] = start;
        let mut payload = vec![0; u16::from_be_bytes([high, low]).into()];
        peer.0.read_exact(&mut payload).await.unwrap();
        if (kind, u32::from_be_bytes(id) as usize) == awaited {
            return payload;
        }
        assert_ne!(kind, GO_AWAY, "the connection was ended");
    }
}

pub async fn until_answered(peer: &mut Peer, id: usize) {
    let reply: Value = serde_json::from_slice(&next(peer, (DATA, id)).await).unwrap();
    assert_eq!(reply["result"], "x");
}

#[tokio::test]
async fn a_request_is_read_with_padding_priority_continuations_and_trailers_a_byte_at_a_time() {
    let port = Port::start(json!({}), None).await;
    let (mut peer, text) = (port.connect().await, body("text", 1));
    peer.0.get_ref().set_nodelay(true).unwrap();
    let frames = [
        frame(0xee, 0xff, 0, b"of an unknown kind"),
        frame(HEADERS, PADDED | PRIORITY, 1, &[&[2, 0, 0, 0, 0, 9], &HEAD[..7], &[0; 2]].concat()),
        frame(CONTINUATION, 0, 1, &[]),
        frame(CONTINUATION, END_HEADERS, 1, &HEAD[7..]),
        frame(DATA, PADDED, 1, &[&[3], &text[..40], &[0; 3]].concat()),
        frame(DATA, 0, 1, &text[40..]),
        frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x00\x01a\x01b"),
    ];
    peer.write(preface(&[])).await;
    for byte in frames.concat() {
        peer.write([byte]).await;
        tokio::task::yield_now().await;
    }
    until_answered(&mut peer, 1).await;
}

#[tokio::test]
async fn a_malformed_request_ends_only_its_stream() {
    let port = Port::start(json!({}), None).await;
    let mut peer = port.connect().await;
    peer.write(preface(&[])).await;
    let with = |more: &[u8]| [HEAD, more].concat();
    let heads_and_lengths = [
        (with(b"\x40\x01A\x01b"), 100),
        (with(b"\x00\x01a\x02\r\n"), 100),
        (with(b"\x00\x0aconnection\x05close"), 100),
        (with(b"\x0f\x0d\x0299"), 100),
        (with(b"\x84"), 100),
        (HEAD[1..].to_vec(), 100),
        (HEAD.to_vec(), 99),
        (HEAD.to_vec(), 101),
    ];
    for (id, (head, length)) in (1..).step_by(4).zip(heads_and_lengths) {
        let data = frame(DATA, END_STREAM, id, &vec![b' '; length]);
        peer.write([frame(HEADERS, END_HEADERS, id, &head), data].concat()).await;
        assert_eq!(next(&mut peer, (RESET, id)).await, [0, 0, 0, 1], "{head:?}");
        peer.write(request(id + 2, "text")).await;
        until_answered(&mut peer, id + 2).await;
    }
    // Each byte names the field that the first head added to the table.
    peer.write(frame(HEADERS, END_HEADERS, 99, &with(&[0xbe; 10_000]))).await;
    assert!(next(&mut peer, (HEADERS, 99)).await.starts_with(b"\x08\x03431"));
}

#[tokio::test]
async fn a_broken_frame_ends_its_connection_with_the_reason() {
    let port = Port::start(json!({}), None).await;
    let unfinished = frame(HEADERS, 0, 1, HEAD);
    for (bytes, code) in [
        (frame(DATA, 0, 1, b"x"), 1),
        (frame(HEADERS, END_HEADERS, 2, HEAD), 1),
        (frame(HEADERS, END_HEADERS | PADDED, 1, &[9, 0]), 1),
        ([&unfinished[..], &frame(PING, 0, 0, &[0; 8])].concat(), 1),
        (frame(WINDOW_UPDATE, 0, 0, &[0x7f, 0xff, 0xff, 0xff]), 3),
        (frame(SETTINGS, 0, 0, &[0; 5]), 6),
        (frame(0xee, 0, 0, &[0; 16_385])[..9].to_vec(), 6),
        (frame(HEADERS, END_HEADERS, 1, b"\xbe"), 9),
        ([unfinished, frame(CONTINUATION, 0, 1, &[0; 16_384]).repeat(5)].concat(), 11),
    ] {
        let mut peer = port.connect().await;
        peer.write([preface(&[]), bytes].concat()).await;
        assert_eq!(next(&mut peer, (GO_AWAY, 0)).await[7], code);
    }
}

#[tokio::test]
async fn a_reply_keeps_to_the_windows_of_its_stream_and_its_connection() {
    let port = Port::start(json!({}), None).await;
    let mut peer = port.connect().await;
    let window = |bytes: u32| [&[0, 4][..], &bytes.to_be_bytes()].concat();
    let widen = |id, bytes: u32| frame(WINDOW_UPDATE, 0, id, &bytes.to_be_bytes());
    let asking = frame(DATA, END_STREAM, 1, &body("text", 100_000));
    let start = [preface(&window(10)), frame(HEADERS, END_HEADERS, 1, HEAD), asking].concat();
    let mut reply = Vec::new();
    for (bytes, total) in [
        (start, 10),
        (frame(SETTINGS, 0, 0, &window(30)), 30),
        ([frame(SETTINGS, 0, 0, &window(0)), widen(1, 35)].concat(), 35),
        (widen(1, 1 << 20), 65_535),
        (widen(0, 1), 65_536),
        (widen(0, 1 << 20), 100_036),
    ] {
        peer.write(bytes).await;
        while reply.len() < total {
            reply.extend(next(&mut peer, (DATA, 1)).await);
        }
        assert_eq!(reply.len(), total);
    }
    assert_eq!(serde_json::from_slice::<Value>(&reply).unwrap()["result"], "x".repeat(100_000));
}

#[tokio::test]
async fn a_stream_past_the_limit_is_refused_and_one_that_is_reset_makes_room() {
    let port = Port::start(json!({}), None).await;
    let (mut peer, last) = (port.connect().await, 2 * STREAMS + 1);
    let heads = (1..=last).step_by(2).flat_map(|id| frame(HEADERS, END_HEADERS, id, HEAD));
    peer.write([preface(&[]), heads.collect()].concat()).await;
    assert_eq!(next(&mut peer, (RESET, last)).await, [0, 0, 0, 7]);
    peer.write([frame(RESET, 0, 1, &[0, 0, 0, 8]), request(last + 2, "text")].concat()).await;
    until_answered(&mut peer, last + 2).await;
}

#[tokio::test]
async fn no_frames_make_a_connection_panic_or_hang() {
    let (port, mut rng) = (Port::start(json!({}), None).await, SmallRng::seed_from_u64(1));
    for _ in 0..300 {
        let (mut peer, mut bytes, mut newest) = (port.connect().await, preface(&[]), 1);
        bytes.extend(request(1, "text"));
        for _ in 0..40 {
            let (id, flags) = (rng.random_range(0..=newest / 2) * 2 + 1, rng.random_range(0..2));
            let number = [0_u32, 1, 50, 70_000].choose(&mut rng).unwrap().to_be_bytes();
            newest += 2;
            bytes.extend(frame(
                HEADERS,
                END_HEADERS,
                newest,
                &HEAD[..[22, 28][usize::from(flags)]],
            ));
            bytes.extend(match rng.random_range(0..40) {
                0 => frame(rng.random_range(0..11), rng.random(), id, &rng.random::<[u8; 8]>()),
                1..5 => frame(RESET, 0, id, &number),
                5..10 => frame(WINDOW_UPDATE, 0, id, &number),
                10..15 => frame(SETTINGS, 0, 0, &[&[0, 1 + 3 * flags][..], &number].concat()),
                15..20 => frame(HEADERS, END_HEADERS | flags, id, b"\x40\x01a\x01b"),
                _ => frame(DATA, flags, id, &body("text", 40_000)),
            });
        }
        bytes.extend(frame(PING, 0, 0, b"the last"));
        peer.0.write_all(&bytes).await.unwrap();
        // A connection that panicked would close with neither.
        let (mut heard, ends) =
            (Vec::new(), [&b"the last"[..], &[0, 0, 8, GO_AWAY, 0, 0, 0, 0, 0]]);
        while !ends.iter().any(|end| heard.windows(end.len()).any(|it| it == *end)) {
            assert!(timeout(TIMEOUT, peer.0.read_buf(&mut heard)).await.unwrap().unwrap() > 0);
        }
    }
}
