//! A WebSocket: its requests, its subscriptions, and what waits to be written to it.

use std::{
    collections::HashMap,
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    extract::Request,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::FutureExt;
use http::StatusCode;
use hyper_util::rt::TokioIo;
use jsonrpsee::types::{ErrorObjectOwned, error::reject_too_many_subscriptions};
use parking_lot::Mutex;
use serde_json::value::to_raw_value;
use soketto::base::OpCode;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter},
    sync::{OwnedSemaphorePermit, Semaphore, SetOnce, mpsc},
    time::{Instant, interval_at, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    Json, Push, Server, SubscriptionNames,
    body::{Body, Unread},
    frames::{self, Incoming, Reader},
    sink::{Outlet, Sink, Unsent},
    wire,
};
use crate::Caller;

/// Well inside the 60 s after which common balancers close a silent connection.
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// How often a dismissed socket looks for a moment with no request in progress, and for how long.
const QUIET_POLL: Duration = Duration::from_millis(10);
const QUIET_WAIT: Duration = Duration::from_secs(15);
/// Its held calls are then told to end, and get this long.
const ANSWERING_TIME: Duration = Duration::from_secs(8);
/// How long a dismissed socket goes on taking requests that may be held.
const BUSY_TIME: Duration = Duration::from_secs(5);
const LAST_WORDS_TIME: Duration = Duration::from_secs(1);
/// RFC 6455's codes for a close frame, and the most that it may hold.
const NORMAL: u16 = 1000;
const PROTOCOL_ERROR: u16 = 1002;
const TOO_BIG: u16 = 1009;
const SERVICE_RESTART: u16 = 1012;
const TRY_AGAIN_LATER: u16 = 1013;
const CLOSE_BYTES: usize = 125;

pub(super) struct Socket {
    server: Arc<Server>,
    caller: Caller,
    /// Each frame holds a place among the requests or in the outlet, and those are its bound.
    outbox: mpsc::UnboundedSender<Frame>,
    requests: Arc<Semaphore>,
    outlet: Arc<Outlet>,
    subscriptions: Mutex<HashMap<String, CancellationToken>>,
    /// When its reader first saw that the port is closing.
    dismissed_at: OnceLock<Instant>,
    /// Why a subscription has ended, if only closing the socket can tell its client.
    failure: SetOnce<String>,
    /// Its reader holds this while it takes what has arrived, which may end with a close frame.
    is_open: Mutex<bool>,
    pub answers_due: CancellationToken,
}

struct Frame(OpCode, Vec<Bytes>, Option<OwnedSemaphorePermit>);

/// A subscription that has its ID, and has not started.
pub struct Accepted {
    id: String,
    names: SubscriptionNames,
    push: Push,
    ended: CancellationToken,
}

/// `lasts` is the time left to its viewer's token.
pub fn upgrade(
    server: Arc<Server>,
    mut caller: Caller,
    token: Option<[u8; 32]>,
    lasts: Option<Duration>,
    request: Request,
) -> Response {
    let Ok(response) = soketto::handshake::http::Server::new().receive_request(&request) else {
        return (StatusCode::BAD_REQUEST, "this is no WebSocket handshake\n").into_response();
    };
    let connection = caller.connection.clone();
    let speak = async move {
        let Ok(stream) = hyper::upgrade::on(request).await else { return };
        server.identify(&mut caller, token).await;
        let ((outbox, frames), limits) = (mpsc::unbounded_channel(), server.service.limits);
        let socket = Arc::new(Socket {
            outlet: Outlet::new(server.replies.clone()),
            server,
            caller: caller.clone(),
            outbox,
            requests: Arc::new(Semaphore::new(limits.socket_requests)),
            subscriptions: Mutex::default(),
            dismissed_at: OnceLock::new(),
            failure: SetOnce::new(),
            is_open: Mutex::new(true),
            answers_due: CancellationToken::new(),
        });
        let (reading, writing) = tokio::io::split(TokioIo::new(stream));
        tokio::select! {
            () = socket.read(reading, token) => {}
            _ = socket.write(writing, frames) => {}
            never = socket.expire(lasts) => never,
            () = caller.connection.idled(socket.server.idle, socket.server.idle) => {
                caller.connection.close("idle");
            }
        }
    };
    tokio::spawn(async move {
        connection.closing.run_until_cancelled(speak).await;
        connection.closing.cancel();
    });
    response.map(|()| axum::body::Body::empty())
}

impl Socket {
    async fn read(self: &Arc<Self>, mut stream: impl AsyncRead + Unpin, token: Option<[u8; 32]>) {
        let (code, reason) = {
            let mut reading = pin!(self.take_requests(&mut stream, token));
            poll_fn(|context| {
                let mut is_open = self.is_open.lock();
                let end = reading.as_mut().poll(context);
                *is_open = end.is_pending();
                end
            })
            .await
        };
        self.close(code, &reason);
        match self.is_sent_away() {
            // Closing with unread bytes would reset the connection, and lose the last replies.
            true => drop(
                timeout(LAST_WORDS_TIME, tokio::io::copy(&mut stream, &mut tokio::io::sink()))
                    .await,
            ),
            false => sleep(LAST_WORDS_TIME).await,
        }
    }

    /// Gives the code and the reason with which to close.
    async fn take_requests(
        self: &Arc<Self>,
        stream: impl AsyncRead + Unpin,
        token: Option<[u8; 32]>,
    ) -> (u16, String) {
        let mut reader = Reader::new(BufReader::new(stream));
        // Each request that may be held has a clone.
        let may_be_held = Arc::new(());
        loop {
            let place = self.requests.clone().acquire_owned().await.ok();
            let (mut caller, mut refusal) = (self.caller.clone(), None);
            let incoming = async {
                reader.until_frame().await?;
                // A token can become valid, or cease to be, while its socket is open.
                refusal = self.server.identify(&mut caller, token).await;
                let most = self.server.most_bytes(refusal.is_some());
                reader.next(&self.server, &caller, most).await
            };
            if self.caller.connection.dismissed.is_cancelled() {
                self.dismissed_at.get_or_init(Instant::now);
            }
            // One that is never quiet is read no further once only brief calls are left, so that they can end.
            let patience = if Arc::strong_count(&may_be_held) > 1 { QUIET_WAIT } else { BUSY_TIME };
            let incoming = tokio::select! {
                biased;
                reason = self.failure.wait() => {
                    self.until_quiet().await;
                    break (TRY_AGAIN_LATER, reason.clone());
                }
                incoming = incoming, if !self.is_dismissed_for(patience) => incoming,
                () = self.dismissed() => break (SERVICE_RESTART, "this node is stopping".into()),
            };
            match incoming {
                Ok(Incoming::Message(body)) => {
                    let counted = (!self.is_dismissed_for(BUSY_TIME)).then(|| may_be_held.clone());
                    self.spawn(
                        self.clone().answer(caller, body, refusal, place).map(|()| drop(counted)),
                    )
                }
                Ok(Incoming::Ping(payload)) => {
                    self.queue(Frame(OpCode::Pong, vec![payload.into()], place))
                }
                Ok(Incoming::Pong) => {}
                Ok(Incoming::Close) => break (NORMAL, String::new()),
                Err(why @ Unread::TooLarge) => break (TOO_BIG, why.to_string()),
                Err(why @ Unread::Broken) => break (PROTOCOL_ERROR, why.to_string()),
                Err(why) => break (TRY_AGAIN_LATER, why.to_string()),
            }
            self.caller.connection.heard();
        }
    }

    async fn expire(&self, after: Option<Duration>) -> ! {
        if let Some(time) = after {
            sleep(time).await;
            self.subscriptions.lock().values().for_each(CancellationToken::cancel);
            self.failure.set("this socket's token has expired; connect with a new one".into()).ok();
        }
        std::future::pending().await
    }

    /// Whether it closes through no fault of its client.
    fn is_sent_away(&self) -> bool {
        self.caller.connection.dismissed.is_cancelled() || self.failure.initialized()
    }

    fn is_dismissed_for(&self, time: Duration) -> bool {
        self.dismissed_at.get().is_some_and(|at| at.elapsed() >= time)
    }

    /// Returns once the socket should go, and is quiet.
    async fn dismissed(&self) {
        self.caller.connection.dismissed.cancelled().await;
        self.until_quiet().await;
    }

    /// Returns once every request but the one being read has its answer.
    async fn until_quiet(&self) {
        let (places, began) = (self.server.service.limits.socket_requests, Instant::now());
        while self.requests.available_permits() + 1 < places
            && began.elapsed() < QUIET_WAIT + ANSWERING_TIME
        {
            if began.elapsed() >= QUIET_WAIT {
                self.answers_due.cancel();
            }
            sleep(QUIET_POLL).await;
        }
    }

    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        body: Body,
        refusal: Option<ErrorObjectOwned>,
        place: Option<OwnedSemaphorePermit>,
    ) {
        let reply = self.server.answer(&caller, &body.bytes, refusal, Some(&self)).await;
        // A filter's cursor moves only for a reply that is queued ahead of any close frame.
        let is_open = (!reply.effects.is_empty()).then(|| self.is_open.lock());
        if is_open.as_deref() == Some(&true) {
            reply.effects.into_iter().for_each(|effect| effect());
        }
        if let Some(text) = reply.text.filter(|_| is_open.as_deref() != Some(&false)) {
            self.queue(Frame(OpCode::Text, text, place));
        }
        drop(is_open);
        reply
            .subscriptions
            .into_iter()
            .for_each(|accepted| self.spawn(self.clone().push(caller.clone(), accepted)));
    }

    /// Returns after a close frame, or when the client has stopped reading.
    async fn write(
        &self,
        stream: impl AsyncWrite + Unpin,
        mut outbox: mpsc::UnboundedReceiver<Frame>,
    ) -> io::Result<()> {
        let (mut stream, period) =
            (BufWriter::new(stream), PING_INTERVAL.min(self.server.idle / 3));
        let mut pings = interval_at(Instant::now() + period, period);
        loop {
            let Frame(opcode, payload, _place) = tokio::select! {
                Some(frame) = outbox.recv() => frame,
                _ = pings.tick() => Frame(OpCode::Ping, Vec::new(), None),
            };
            let is_last = outbox.is_empty() || opcode == OpCode::Close;
            let write = async {
                frames::write(&mut stream, opcode, &payload).await?;
                if is_last { stream.flush().await } else { Ok(()) }
            };
            self.unless_stalled(write).await?;
            if opcode == OpCode::Close {
                stream.shutdown().await?;
                if self.is_sent_away() {
                    sleep(LAST_WORDS_TIME).await;
                }
                return Ok(());
            }
        }
    }

    async fn unless_stalled(&self, write: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let (mut write, stall) = (pin!(write), self.server.stall);
        loop {
            match timeout(stall, &mut write).await {
                Ok(written) => return written,
                Err(_) if self.caller.connection.progressed_at().elapsed() < stall => {}
                Err(elapsed) => {
                    self.caller.connection.close("unread");
                    return Err(elapsed.into());
                }
            }
        }
    }

    pub fn accept(
        &self,
        names: SubscriptionNames,
        push: Push,
    ) -> Result<Accepted, ErrorObjectOwned> {
        let most = self.server.service.limits.subscriptions_per_connection;
        let mut subscriptions = self.subscriptions.lock();
        if subscriptions.len() >= most {
            return Err(reject_too_many_subscriptions(most as u32));
        }
        let (id, ended) = (format!("{:#034x}", rand::random::<u128>()), CancellationToken::new());
        subscriptions.insert(id.clone(), ended.clone());
        Ok(Accepted { id, names, push, ended })
    }

    /// Requests that are kept waiting leave half of its places to others. None is on a socket that is about to go.
    pub fn has_room_to_wait(&self) -> bool {
        !self.is_dismissed_for(BUSY_TIME)
            && 2 * self.requests.available_permits() >= self.server.service.limits.socket_requests
    }

    pub fn unsubscribe(&self, id: &str) -> bool {
        self.subscriptions.lock().remove(id).map(|ended| ended.cancel()).is_some()
    }

    async fn push(self: Arc<Self>, caller: Caller, Accepted { id, names, push, ended }: Accepted) {
        let _working = self.caller.connection.work();
        let method = names.notification;
        let start =
            format!(r#"{{"jsonrpc":"2.0","method":"{method}","params":{{"subscription":"{id}","#);
        let sink = |key| self.clone().sink(caller.clone(), format!(r#"{start}"{key}":"#));
        match ended.run_until_cancelled(push(sink("result"))).await {
            Some(Err(reason)) if names.can_notify_error => {
                sink("error").send(to_raw_value(&reason).expect("it is a string")).await;
            }
            Some(Err(reason)) => drop(self.failure.set(reason)),
            _ => {}
        }
        self.unsubscribe(&id);
    }

    /// `start` is a notification's text up to its message.
    fn sink(self: Arc<Self>, caller: Caller, start: String) -> Sink {
        self.outlet.clone().sink(caller, move |message, Unsent { counted, place }| {
            let text = [&start, message.get(), "}}"].concat().into_bytes();
            self.queue(Frame(
                OpCode::Text,
                vec![wire::counted(text, Vec::from_iter(counted))],
                place,
            ));
        })
    }

    /// Runs `work` until the socket closes.
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let closing = self.caller.connection.closing.clone();
        tokio::spawn(closing.run_until_cancelled_owned(work));
    }

    fn close(&self, code: u16, reason: &str) {
        let reason = &reason.as_bytes()[..reason.floor_char_boundary(CLOSE_BYTES - 2)];
        self.queue(Frame(OpCode::Close, vec![[&code.to_be_bytes(), reason].concat().into()], None));
    }

    fn queue(&self, frame: Frame) {
        // If the writer has gone, this task is about to be cancelled.
        let _ = self.outbox.send(frame);
    }
}

impl Accepted {
    pub fn id(&self) -> Json {
        to_raw_value(&self.id).expect("it is a string")
    }
}
