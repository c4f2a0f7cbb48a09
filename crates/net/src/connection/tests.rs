//! Both ends of a connection in memory, or one end and raw frames.

use std::{future::pending, time::Duration};

use futures::{FutureExt, Stream, StreamExt, future::BoxFuture};
use tokio::{
    io::{AsyncWriteExt, DuplexStream, duplex},
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

use super::{frame::FRAME_BYTES, intake::INTAKE_BYTES, *};
use crate::message;

/// On the paused clock, a wait of this long ends only when nothing else can happen.
const MOMENT: Duration = Duration::from_millis(1);

/// Hands each call to the test. The sender in it is closed when its handler is dropped.
struct Open(mpsc::UnboundedSender<(Exchange, mpsc::Sender<()>)>);

impl End for Open {
    const KEEPALIVE: Keepalive = Keepalive { before_ping_s: 1, after_ping_s: 3, while_idle: false };

    fn greet(&self, _: Option<&[u8]>) -> Result<(), CallError> {
        Ok(())
    }

    fn serve(&self, _: &[u8], exchange: Exchange) -> Option<BoxFuture<'static, ()>> {
        let (handler, lives) = mpsc::channel(1);
        self.0.send((exchange, handler)).ok()?;
        Some(pending().map(move |()| drop(lives)).boxed())
    }
}

type Calls = mpsc::UnboundedReceiver<(Exchange, mpsc::Sender<()>)>;

fn callee() -> (DuplexStream, Calls, JoinHandle<CallError>) {
    let ((near, far), (open, calls)) = (duplex(FRAME_BYTES), mpsc::unbounded_channel());
    (near, calls, tokio::spawn(Connection::new().drive(far, Open(open))))
}

fn caller(socket: DuplexStream) -> Arc<Client> {
    Client::spawn(|it| it.drive(socket, Open(mpsc::unbounded_channel().0)).map(drop))
}

fn texts(exchange: &Exchange) -> impl Stream<Item = Result<String, CallError>> + Unpin + use<> {
    exchange.clone().messages(|_| ())
}

async fn say(exchange: &Exchange, kind: Kind, text: &str) -> Result<(), CallError> {
    exchange.send(kind, &message::encode(&text.to_owned()).unwrap()).await
}

#[tokio::test(start_paused = true)]
async fn messages_and_errors_of_every_size_around_a_frames_arrive_whole_and_in_order() {
    let (socket, mut calls, _) = callee();
    let call = caller(socket).open(&[], &mut None).await.unwrap();
    let (served, mut replies) = (calls.recv().await.unwrap().0, texts(&call.exchange));
    let text = |bytes| String::from_iter(('a'..='w').cycle().take(bytes));
    let around = |bytes| bytes - 16..bytes + 2;
    let sizes = around(16).chain(around(FRAME_BYTES)).chain(around(2 * FRAME_BYTES));
    for text in sizes.chain([2 * WINDOW_BYTES]).map(text) {
        let (sent, reply) = tokio::join!(say(&served, Kind::Message, &text), replies.next());
        assert!(sent.is_ok() && reply == Some(Ok(text)));
    }
    let error = CallError::Invalid(text(3 * FRAME_BYTES));
    served.fail(&error).await;
    assert_eq!(replies.collect::<Vec<_>>().await, [Err(error)]);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_read_stops_its_own_sender_and_no_other() {
    let (socket, mut calls, _) = callee();
    let client = caller(socket);
    let unread = client.open(&[], &mut None).await.unwrap();
    let (flooding, text, mut sent) = (calls.recv().await.unwrap().0, "x".repeat(50_000), 0);
    while timeout(MOMENT, say(&flooding, Kind::Message, &text)).await.is_ok() {
        sent += 1;
    }
    assert_eq!(sent, WINDOW_BYTES / text.len());

    let other = client.open(&[], &mut None).await.unwrap();
    say(&calls.recv().await.unwrap().0, Kind::LastMessage, "prompt").await.unwrap();
    assert_eq!(texts(&other.exchange).collect::<Vec<_>>().await, [Ok("prompt".into())]);

    let last = say(&flooding, Kind::LastMessage, &text);
    assert_eq!(tokio::join!(last, texts(&unread.exchange).count()), (Ok(()), sent + 1));
}

#[tokio::test(start_paused = true)]
async fn a_handler_ends_when_its_caller_gives_up_or_hangs_up() {
    let (socket, mut calls, _) = callee();
    let client = caller(socket);
    let call = client.open(&[], &mut None).await.unwrap();
    let (served, handler) = calls.recv().await.unwrap();
    assert!(timeout(MOMENT, handler.closed()).await.is_err());
    drop(call);
    timeout(MOMENT, handler.closed()).await.unwrap();
    assert!(matches!(texts(&served).next().await, Some(Err(_))));

    let _call = client.open(&[], &mut None).await.unwrap();
    let (_, handler) = calls.recv().await.unwrap();
    client._driver.abort();
    timeout(MOMENT, handler.closed()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_broken_connection_leaves_in_doubt_only_what_was_sent_and_not_answered() {
    let (socket, mut calls, driver) = callee();
    let client = caller(socket);
    let answered = client.open(&[], &mut None).await.unwrap();
    let unanswered = client.open(&[], &mut None).await.unwrap();
    say(&calls.recv().await.unwrap().0, Kind::LastMessage, "done").await.unwrap();
    sleep(MOMENT).await;
    driver.abort();
    let doubt = texts(&unanswered.exchange).next().await;
    assert!(matches!(doubt, Some(Err(CallError::InDoubt(_)))));
    assert_eq!(texts(&answered.exchange).next().await, Some(Ok("done".into())));
    assert!(matches!(client.open(&[], &mut None).await, Err(CallError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn calls_beyond_the_limit_wait_for_a_place() {
    let (socket, mut calls, _) = callee();
    let (client, mut open) = (caller(socket), Vec::new());
    while let Ok(call) = timeout(MOMENT, client.open(&[], &mut None)).await {
        open.push(call.unwrap());
    }
    assert_eq!(open.len(), MAX_CALLS);
    for _ in 0..2 * MAX_CALLS {
        open.pop();
        open.push(client.open(&[], &mut None).await.unwrap());
        calls.recv().await.unwrap();
    }
    sleep(MOMENT).await;
    assert!(!client.connection.is_closed());
}

#[tokio::test(start_paused = true)]
async fn a_silent_end_is_given_up_once_it_has_been_called_and_a_slow_handler_is_not() {
    let (socket, _calls, _) = callee();
    let (slow, (socket, _deaf)) = (caller(socket), duplex(FRAME_BYTES));
    let (_waiting, silent) = (slow.open(&[], &mut None).await.unwrap(), caller(socket));
    sleep(Duration::from_secs(60)).await;
    assert!(!slow.connection.is_closed() && !silent.connection.is_closed());

    drop(silent.open(&[], &mut None).await.unwrap());
    let called = Instant::now();
    while !silent.connection.is_closed() {
        assert!(called.elapsed() < Duration::from_secs(5));
        sleep(MOMENT).await;
    }
    assert!(called.elapsed() >= Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_ignores_the_bounds_is_cut_off() {
    let open = |call| (Kind::Open, call, 0);
    let overrun = [open(1)].into_iter().chain([(Kind::Piece, 1, FRAME_BYTES); 128]);
    for (frames, why) in [
        (vec![open(1), (Kind::Message, 1, FRAME_BYTES + 1)], "too long"),
        (overrun.collect(), "overrun"),
        (vec![open(1), open(1)], "too many"),
        ((0..=2 * MAX_CALLS as u64).map(open).collect(), "too many"),
    ] {
        let ((mut socket, _calls, driver), mut bytes) = (callee(), Vec::new());
        for (kind, call, length) in [(Kind::Hello, 0, 0)].into_iter().chain(frames) {
            frame::write(&mut bytes, kind, call, &vec![0; length]);
        }
        socket.write_all(&bytes).await.ok();
        let error = timeout(MOMENT, driver).await.unwrap().unwrap().to_string();
        assert!(error.contains(why), "{error}");
    }
}

#[tokio::test]
async fn a_frame_of_a_later_release_is_skipped() {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, Kind::Ping, 0, b"new");
    bytes[0] = 200;
    frame::write(&mut bytes, Kind::Message, 7, b"old");
    let frame = frame::read(&mut &bytes[..]).await.unwrap();
    assert_eq!((frame.kind, frame.call, &frame.bytes[..]), (Kind::Message, 7, &b"old"[..]));
}

#[tokio::test(start_paused = true)]
async fn half_sent_requests_are_bounded_across_a_callers_connections_and_whole_ones_are_not() {
    let (intake, piece) = (Intake::default(), vec![0; WINDOW_BYTES * 2]);
    let connect = async || {
        let ((near, far), (open, mut calls)) = (duplex(FRAME_BYTES), mpsc::unbounded_channel());
        tokio::spawn(Connection::with_intake(Some(intake.clone())).drive(far, Open(open)));
        let call = caller(near).open(&[], &mut None).await.unwrap();
        tokio::spawn(texts(&calls.recv().await.unwrap().0).count());
        call
    };
    let (mut kept, most) = (Vec::new(), INTAKE_BYTES / piece.len());
    loop {
        let call = connect().await;
        if call.exchange.send(Kind::Piece, &piece).await.is_err() {
            break;
        }
        kept.push(call);
        assert!(kept.len() <= most, "the callee keeps gathering");
    }
    drop(kept);
    sleep(MOMENT).await;
    let (call, text) = (connect().await, "a".repeat(piece.len()));
    for _ in 0..most + 2 {
        say(&call.exchange, Kind::Message, &text).await.unwrap();
    }
}
