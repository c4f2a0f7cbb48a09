//! HTTP/2, on which one connection may be a proxy's, and carry many clients.
//!
//! So whatever one request does ends only its own stream. Nearly all are one small call, which runs in
//! its connection's task, and is answered in one write with all that are ready beside it. The h2 library
//! took several times the CPU of such a call, and ended a connection for one client's frames.
//! `journal/a-request-for-a-few-microseconds.md` has the figures.

mod frame;
mod head;
mod hpack;
mod inflow;
mod lanes;
mod output;
mod streams;

use std::{
    future::poll_fn,
    mem::MaybeUninit,
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{BoxError, body::Body};
use futures::{
    FutureExt, StreamExt,
    channel::mpsc::{UnboundedReceiver, unbounded},
    future::{Abortable, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use http::{Request, StatusCode};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    task::coop::unconstrained,
    time::{Sleep, sleep},
};
use tokio_util::task::AbortOnDropHandle;

pub use self::inflow::budget as streams_budget;
use self::{
    frame::{Code, Frame, StreamId},
    inflow::Credits,
    lanes::Lanes,
    streams::{Abort, MOST_STREAMS, Streams},
};
use super::{Port, plain::ARRIVAL_TIME};
use crate::{
    Busy, Caller, Client,
    connections::{Connection, MOST_PLACES, count_closed},
    site::Reply,
    usage::Usage,
};

/// A client's first bytes. The first four tell it from HTTP/1.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// A connection takes one more of the port's places for each this many streams at its busiest moment.
const STREAMS_PER_PLACE: usize = MOST_STREAMS.div_ceil(MOST_PLACES);
/// What is read before other connections get the thread.
const READ_BYTES: usize = 16 << 10;
/// The same for what is written, in times that the output fills.
const WRITES: usize = 8;

/// How long a client that has been evicted has to take a further reply.
const LAST_REPLY_TIME: Duration = Duration::from_secs(1);

/// A stream's call. It gives no reply if its client has been evicted for leaving replies unread.
type Work = BoxFuture<'static, (StreamId, Option<Reply>)>;

/// Why a connection must end.
#[derive(PartialEq)]
enum Signal {
    Evicted,
    Closing,
    /// The port is closing, and the peer has been silent since, so it may never say that it has heard.
    Dismissed,
}

struct Session<'a> {
    port: &'a Arc<Port>,
    peer: IpAddr,
    connection: &'a Arc<Connection>,
    /// A trusted proxy has lanes, and any other peer is one client.
    clients: Result<Lanes, Arc<Usage>>,
    streams: Streams,
    /// The start of a frame, and what is yet to come of the preface.
    partial: Vec<u8>,
    preface: &'static [u8],
    /// When the requests that have yet to become whole are started anyway.
    patience: Option<Pin<Box<Sleep>>>,
    running: FuturesUnordered<Abortable<Work>>,
    credits: (Credits, UnboundedReceiver<(StreamId, usize)>),
    /// Each ends if its place is taken away.
    extra_places: FuturesUnordered<BoxFuture<'static, ()>>,
}

impl Port {
    /// `unread` is what has already been read of `socket`.
    pub(super) async fn speak_http2(
        self: &Arc<Self>,
        (mut socket, unread): (impl AsyncRead + AsyncWrite + Unpin, Vec<u8>),
        peer: IpAddr,
        connection: &Arc<Connection>,
    ) -> Result<(), BoxError> {
        connection.note_http2();
        let own = || self.site.clients.usage_of(Client::at(peer));
        let mut session = Session {
            port: self,
            peer,
            connection,
            clients: self.settings.trusts(peer).then(Lanes::default).ok_or_else(own),
            streams: Streams::new(),
            partial: Vec::new(),
            preface: PREFACE,
            patience: None,
            running: FuturesUnordered::new(),
            credits: unbounded(),
            extra_places: FuturesUnordered::new(),
        };
        let mut received = session.receive(&{ unread });
        // These wake nothing but their own list, so that serving a request does not take their locks.
        let mut signals = FuturesUnordered::from_iter([
            connection.evicted.notified().map(|()| Signal::Evicted).boxed(),
            self.closing.cancelled().map(|()| Signal::Closing).boxed(),
            self.dismissed(connection).map(|()| Signal::Dismissed).boxed(),
        ]);
        let (mut is_evicted, mut is_dismissed) = (false, false);
        let serving = poll_fn(|context| {
            // An evicted client's other calls may finish, since it may be a proxy that nobody has listed.
            while let Poll::Ready(Some(signal)) = signals.poll_next_unpin(context) {
                is_evicted |= signal == Signal::Evicted;
                is_dismissed |= signal == Signal::Dismissed;
                session.streams.leave();
            }
            if received.is_ok() {
                match session.read(Pin::new(&mut socket), context)? {
                    Some(result) => received = result,
                    None => return Poll::Ready(Ok(())),
                }
            }
            match received {
                Ok(()) => session.run(context),
                Err(code) => session.streams.fail(code),
            }
            let is_written = session.write(Pin::new(&mut socket), context)?.is_ready();
            let has_gone =
                is_evicted || (is_written && (is_dismissed || session.streams.has_left()));
            let has_lost_a_place =
                session.extra_places.poll_next_unpin(context) == Poll::Ready(Some(()));
            match received {
                Ok(()) if has_lost_a_place || (has_gone && session.streams.count() == 0) => {
                    Poll::Ready(Ok(()))
                }
                Ok(()) => Poll::Pending,
                Err(code) => Poll::Ready(Err::<(), BoxError>(code.into())),
            }
        });
        serving.await?;
        // A socket that takes nothing more must not keep its connection.
        socket.shutdown().now_or_never();
        Ok(())
    }
}

impl Session<'_> {
    /// `None` once the peer has hung up.
    fn read(
        &mut self,
        mut socket: Pin<&mut impl AsyncRead>,
        context: &mut Context<'_>,
    ) -> std::io::Result<Option<Result<(), Code>>> {
        let (mut room, mut left) = ([MaybeUninit::uninit(); READ_BYTES], READ_BYTES);
        while !self.streams.output.is_stuck() {
            if left == 0 {
                context.waker().wake_by_ref();
                break;
            }
            let mut read = ReadBuf::uninit(&mut room[..left]);
            if socket.as_mut().poll_read(context, &mut read)?.is_pending() {
                break;
            }
            match read.filled() {
                [] => return Ok(None),
                bytes => {
                    left -= bytes.len();
                    if let Err(code) = self.receive(bytes) {
                        return Ok(Some(Err(code)));
                    }
                }
            }
        }
        Ok(Some(Ok(())))
    }

    fn receive(&mut self, bytes: &[u8]) -> Result<(), Code> {
        let (due, later) = self.preface.split_at(self.preface.len().min(bytes.len()));
        let mut bytes = bytes.strip_prefix(due).ok_or(Code::Protocol)?;
        self.preface = later;
        let mut joined = std::mem::take(&mut self.partial);
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            bytes = &joined;
        }
        let all = bytes.len();
        while let Some(frame) = Frame::take(&mut bytes)? {
            self.streams.receive(&frame)?;
        }
        // A frame that comes a byte at a time is not copied each time.
        self.partial =
            if bytes.len() == all && !joined.is_empty() { joined } else { bytes.to_vec() };
        Ok(())
    }

    /// Starts the requests that have arrived. A small one first has a moment in which to become whole.
    fn start_all(&mut self, context: &mut Context<'_>) {
        if self.streams.arrived.is_empty() {
            return;
        }
        self.connection.heard();
        let is_overdue = self.patience.as_mut().is_some_and(|it| it.is_elapsed());
        let mut arrived = std::mem::take(&mut self.streams.arrived);
        let is_due = |streams: &mut Streams, id| {
            is_overdue || streams.get(id).is_none_or(|it| !it.inflow.is_nearly_whole())
        };
        arrived.retain_mut(|(id, head)| {
            let head = head.take_if(|_| is_due(&mut self.streams, *id));
            let started = head.map(|head| self.start(*id, head));
            if started == Some(Err(Busy)) {
                // It has no text, which its client could leave unread.
                self.reply(*id, StatusCode::TOO_MANY_REQUESTS.into());
            }
            started.is_none()
        });
        if arrived.is_empty() {
            self.patience = None;
            arrived.shrink_to(4);
        } else if self
            .patience
            .get_or_insert_with(|| Box::pin(sleep(ARRIVAL_TIME)))
            .poll_unpin(context)
            .is_ready()
        {
            context.waker().wake_by_ref();
        }
        self.streams.arrived = arrived;
    }

    /// Runs the calls, and takes the replies that are ready.
    fn run(&mut self, context: &mut Context<'_>) {
        self.start_all(context);
        // Tokio's allowance for one turn suits one call. Shared among hundreds, it would keep each waiting
        // for dozens of trips through the threads' queue.
        while let Poll::Ready(Some(ended)) = unconstrained(self.running.next()).poll_unpin(context)
        {
            match ended {
                Ok((id, Some(reply))) => self.reply(id, reply),
                Ok((id, None)) => {
                    count_closed("unread");
                    self.streams.reset(id, Code::Cancel);
                }
                Err(_aborted) => {}
            }
        }
        while let Poll::Ready(Some((id, bytes))) = self.credits.1.poll_next_unpin(context) {
            self.streams.credit(id, bytes);
        }
    }

    fn start(&mut self, id: StreamId, head: Request<()>) -> Result<(), Busy> {
        let (Port { settings, site, streams: budget, .. }, own) = (&**self.port, self.connection);
        let running = self.running.len();
        let Some(stream) = self.streams.get(id) else { return Ok(()) };
        let client = Client::behind(self.peer, head.headers(), settings);
        let (caller, working) = match &mut self.clients {
            // A lane's work is not its connection's, which would then seem to be unused.
            Ok(lanes) => (Caller::new(client, lanes.of(client, own)), Some(own.work())),
            Err(usage) => (Caller::with(client, usage.clone(), own.clone()), None),
        };
        let lane = stream.lane.insert(caller.connection.clone());
        let places = 1 + self.extra_places.len();
        if places < MOST_PLACES && running >= places * STREAMS_PER_PLACE {
            let lost = self.port.connections.add_extra(own, self.port.limit().max(MOST_PLACES));
            self.extra_places.push(lost.ok_or(Busy)?.boxed());
        }
        let is_small = stream.inflow.is_a_small_call();
        let body: Body = stream.inflow.body((budget, &caller), (id, &self.credits.0))?;
        let replying = site.respond(caller, head.map(|()| body));
        let work = if is_small {
            replying.map(move |reply| ((id, Some(reply)), drop(working)).0).boxed()
        } else {
            let lane = lane.clone();
            let task = tokio::spawn(async move {
                let _working = working;
                tokio::select! {
                    biased;
                    reply = replying => Some(reply),
                    () = lane.evicted_in_a_batch() => None,
                }
            });
            AbortOnDropHandle::new(task).map(move |reply| (id, reply.ok().flatten())).boxed()
        };
        let (work, abort) = abortable(work);
        stream.work = Some(Abort(abort));
        self.running.push(work);
        Ok(())
    }

    fn reply(&mut self, id: StreamId, reply: Reply) {
        let Some(stream) = self.streams.reply(id, reply) else { return };
        let Some(lane) = &stream.lane else { return };
        let watch = match self.clients.is_err() && lane.has_hoarded() {
            true => sleep(LAST_REPLY_TIME).boxed(),
            false => lane.until_evicted().boxed(),
        };
        let (watch, abort) = abortable(watch.map(move |()| (id, None)).boxed());
        stream.work = Some(Abort(abort));
        self.running.push(watch);
    }

    /// Ends once the socket has taken all that the windows allow.
    fn write(
        &mut self,
        mut socket: Pin<&mut impl AsyncWrite>,
        context: &mut Context<'_>,
    ) -> Poll<std::io::Result<()>> {
        let was_stuck = self.streams.output.is_stuck();
        for _ in 0..WRITES {
            self.streams.send();
            let was_full = self.streams.output.is_full();
            std::task::ready!(self.streams.output.poll_write(socket.as_mut(), context))?;
            if !was_full {
                self.streams.output.shrink();
                if was_stuck {
                    break;
                }
                return Poll::Ready(Ok(()));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}
