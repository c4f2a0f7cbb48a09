//! HTTP/2, on which one connection may be a proxy's, and carry many clients.
//!
//! So whatever one request does ends only its own stream. hyper cannot reset a stream whose reply is
//! being sent, which is why this drives h2 itself.

mod lanes;
mod reply;

use std::{
    future::poll_fn,
    io,
    net::IpAddr,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use axum::{body::Body, response::IntoResponse};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use h2::{
    Reason,
    server::{Builder, SendResponse},
};
use http::{Request, StatusCode};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::task::TaskTracker;

use self::{lanes::Lanes, reply::Chunk};
use super::{BUFFER_BYTES, Port, streams::WINDOW_BYTES};
use crate::{
    Busy, Caller, Client,
    connections::{Connection, MOST_PLACES, count_closed},
};

/// How a client's first bytes start, if it speaks HTTP/2.
pub const PREFACE: &[u8] = b"PRI ";
/// The streams that one connection may have open.
const MOST_STREAMS: usize = 200;
/// h2 keeps about 2 KiB for each stream of a connection's busiest moment. So a connection takes one
/// more of the port's places for each this many.
const STREAMS_PER_PLACE: usize = MOST_STREAMS.div_ceil(MOST_PLACES);
/// What is read before every request in it must have been taken. It bounds the cancelled ones, which
/// count towards no limit on streams.
const RATION_BYTES: usize = 16 << 10;
/// What h2 may spend on keeping the unread bodies of one client in very small frames.
const FRAMING_BYTES: usize = 256 << 10;

impl Port {
    pub(super) async fn speak_http2(
        self: &Arc<Self>,
        (reading, writing): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
        peer: IpAddr,
        connection: &Arc<Connection>,
    ) -> Result<(), h2::Error> {
        connection.note_http2();
        let (is_proxy, ration) = (self.settings.trusts(peer), AtomicUsize::new(RATION_BYTES));
        let stream = tokio::io::join(Rationed(reading, &ration), writing);
        let mut http = builder(is_proxy).handshake(stream).await?;
        let (streams, mut lanes) = (TaskTracker::new(), Lanes::default());
        let mut extra_places = FuturesUnordered::new();
        let mut closing = pin!(self.closing.cancelled().fuse());
        let mut evicted = pin!(connection.evicted.notified().fuse());
        loop {
            let accepting = poll_fn(|context| {
                let accepted = http.poll_accept(context);
                if accepted.is_pending() {
                    ration.store(RATION_BYTES, Relaxed);
                }
                accepted
            });
            let (request, mut reply) = tokio::select! {
                biased;
                Some(()) = extra_places.next() => return Ok(()),
                () = &mut closing => {
                    http.graceful_shutdown();
                    continue;
                }
                // Its one client has hoarded replies. Its other calls may finish, since it may be a
                // proxy that nobody has listed.
                () = &mut evicted => {
                    streams.close();
                    http.graceful_shutdown();
                    continue;
                }
                accepted = accepting => match accepted {
                    Some(accepted) => accepted?,
                    None => return Ok(()),
                },
                () = streams.wait(), if streams.is_closed() => return Ok(()),
            };
            connection.heard();
            if reply.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready() {
                continue;
            }
            let client = Client::behind(peer, request.headers(), &self.settings);
            let lane = if is_proxy { lanes.of(client, connection) } else { connection.clone() };
            let caller = Caller::new(client, lane);
            let places = 1 + extra_places.len();
            let has_place =
                places == MOST_PLACES || streams.len() < places * STREAMS_PER_PLACE || {
                    let lost =
                        self.connections.add_extra(connection, self.limit().max(MOST_PLACES));
                    lost.map(|it| extra_places.push(it)).is_some()
                };
            let request = has_place.then_some(request).ok_or(Busy);
            let request = request.and_then(|it| self.streams.count(&caller, it));
            // A lane's work is not its connection's, which would then seem to be unused.
            let working = is_proxy.then(|| connection.work());
            let serving = self.clone().serve_stream(caller, request, reply);
            streams.spawn(serving.map(|()| drop(working)));
        }
    }

    async fn serve_stream(
        self: Arc<Self>,
        caller: Caller,
        request: Result<Request<Body>, Busy>,
        mut reply: SendResponse<Chunk>,
    ) {
        let lane = caller.connection.clone();
        let response = match request {
            Ok(request) => tokio::select! {
                biased;
                _ = poll_fn(|context| reply.poll_reset(context)) => return,
                response = self.site.clone().respond(caller, request) => response,
                () = lane.evicted_in_a_batch() => {
                    count_closed("unread");
                    return reply.send_reset(Reason::CANCEL);
                }
            },
            // It has no text, which its client could leave unread.
            Err(Busy) => StatusCode::TOO_MANY_REQUESTS.into_response(),
        };
        // This fails only if the stream or its connection has already gone.
        Box::pin(reply::send(reply, response, &lane)).await.ok();
    }
}

fn builder(is_proxy: bool) -> Builder {
    let mut http = Builder::new();
    http.max_concurrent_streams(MOST_STREAMS as u32).max_header_list_size(BUFFER_BYTES as u32);
    // Bodies that wait for room must not take the window from those that are being read.
    http.initial_window_size(WINDOW_BYTES as u32);
    http.initial_connection_window_size((MOST_STREAMS * WINDOW_BYTES) as u32);
    // At each of these limits, h2 would end the whole connection.
    http.max_pending_accept_reset_streams(usize::MAX);
    match is_proxy {
        true => http.max_local_error_reset_streams(None),
        false => http.data_frame_budget(FRAMING_BYTES),
    };
    http
}

/// A reader that gives up its thread once it has read the bytes that are left of its ration.
struct Rationed<'a, Reader>(Reader, &'a AtomicUsize);

impl<Reader: AsyncRead + Unpin> AsyncRead for Rationed<'_, Reader> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (left, before) = (self.1.load(Relaxed), buffer.filled().len());
        if left == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let read = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.store(left.saturating_sub(buffer.filled().len() - before), Relaxed);
        read
    }
}
