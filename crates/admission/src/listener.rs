//! The HTTP listener behind a public JSON-RPC endpoint or the ops endpoints.

mod door;
mod http2;
mod plain;
mod short_reads;

use std::{
    convert::Infallible, io::Cursor, net::IpAddr, ops::RangeInclusive, pin::pin, sync::Arc,
    time::Duration,
};

use axum::{body::Body, response::Response};
use futures::FutureExt;
use http::{HeaderValue, Request, StatusCode, header::CONNECTION};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use kestrel_faults::{Injector, Remote};
use kestrel_net::{listen, threads};
use rlimit::Resource;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, join},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{
    either::Either, io::InspectWriter, sync::CancellationToken, task::AbortOnDropHandle,
};

use self::{
    door::{Door, Kind},
    short_reads::ShortReads,
};
use crate::{
    Budget, Caller, Client, Settings, Site,
    connections::{CloseAll, Connection, Connections, count_closed},
    jsonrpc::count_pages,
    settings::seconds,
    site::Reply,
};

/// The most that one connection reads ahead, which is also the limit for a request's headers.
const BUFFER_BYTES: usize = 64 << 10;
/// Linux would take megabytes that it cannot send yet, and a slow reader would then seem to have
/// stopped, since no write returns until it has read a third of them.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 << 10;
/// A closing port keeps an idle connection for this long, since closing one can fail a request
/// that is on its way. It counts from the port's closing: counted from a connection's last call, it
/// would meet the next call of every client that polls at that interval.
const LINGER: Duration = Duration::from_secs(6);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// New connections that may be queued for each request thread, before it has begun to serve them.
const NEW_PER_THREAD: usize = 8;
/// Those that wait at the door are this fraction of the port's limit, within these bounds.
const WAITING_SHARE: usize = 64;
const WAITING: RangeInclusive<usize> = 2..=512;

struct Port {
    tls: Option<TlsAcceptor>,
    site: Arc<Site>,
    injector: Option<Injector>,
    settings: Settings,
    descriptor_share: f64,
    connections: Arc<Connections>,
    streams: Budget,
    closing: CancellationToken,
}

/// Serves HTTP/1.1, HTTP/2 and upgrades to WebSocket, until it is dropped. The port takes at most
/// `descriptor_share` of the process's file descriptors.
///
/// Once `closing` is cancelled it refuses connections, and ends each open one between two requests.
/// It returns when the last has gone.
pub async fn serve(
    (listener, tls): (TcpListener, Option<TlsAcceptor>),
    site: Site,
    (settings, descriptor_share): (Settings, f64),
    injector: Option<Injector>,
    closing: CancellationToken,
) {
    let (site, connections) = (site.map_router(count_pages).into(), Arc::default());
    let streams = http2::streams_budget(&settings);
    let port =
        Port { tls, site, injector, settings, descriptor_share, connections, streams, closing };
    let port = Arc::new(port);
    let _close_all = CloseAll(port.connections.clone());
    // On a thread of its own, the door hands connections to the back of the request threads' queue.
    let requests = Handle::current();
    let own =
        port.site.takes_calls().then(|| threads::single("door").expect("a thread can be started"));
    let listener = listener.into_std().expect("its runtime is running");
    let accepting = port.clone().accept_all(listener, requests.clone());
    AbortOnDropHandle::new(own.unwrap_or(requests).spawn(accepting)).await.ok();
    port.connections.dismiss_all().await;
}

impl Port {
    /// Returns once the port is closing, and nobody waits at its door.
    async fn accept_all(self: Arc<Self>, listener: std::net::TcpListener, requests: Handle) {
        let listener = TcpListener::from_std(listener).expect("its runtime is running");
        let at_once = NEW_PER_THREAD * requests.metrics().num_workers();
        let (turns, mut door) = (Arc::new(Semaphore::new(at_once)), Door::new());
        while !self.closing.is_cancelled() || door.waiting() > 0 {
            let is_closing = self.closing.is_cancelled();
            let most = (self.limit() / WAITING_SHARE).clamp(*WAITING.start(), *WAITING.end());
            tokio::select! {
                biased;
                () = self.closing.cancelled(), if !is_closing => {}
                Ok(turn) = turns.clone().acquire_owned(), if door.waiting() > 0 => {
                    let (kind, accepted) = door.let_in().expect("one is waiting");
                    self.clone().open(accepted, kind, turn).map(|serving| requests.spawn(serving));
                    self.connections.until_within(self.limit()).await;
                }
                accepted = listener.accept(), if !is_closing && door.is_open(most) => match accepted {
                    Ok((stream, peer)) => {
                        if door.join(self.kind_of(peer.ip()), (stream, peer.ip()), most).is_some() {
                            count_closed("crowd");
                        }
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY).await;
                    }
                },
            }
        }
    }

    fn kind_of(&self, peer: IpAddr) -> Kind {
        match self.settings.trusts(peer) {
            true => Kind::Returning,
            false => Kind::of(self.site.clients.known(Client::at(peer)).as_deref()),
        }
    }

    /// The descriptor limit can change while the process runs.
    fn limit(&self) -> usize {
        let descriptors = Resource::NOFILE.get().map_or(u64::MAX, |(soft, _)| soft);
        self.settings
            .connections
            .get()
            .min((descriptors as f64 * self.descriptor_share).max(1.0) as usize)
    }

    /// Counts the connection at once, and returns the task that serves it. One that is refused is
    /// closed before any of its request is read.
    fn open(
        self: Arc<Self>,
        (stream, peer): (TcpStream, IpAddr),
        kind: Kind,
        turn: OwnedSemaphorePermit,
    ) -> Option<impl Future<Output = std::io::Result<()>>> {
        let stream = stream.into_std().ok()?;
        let (clients, client) = (&self.site.clients, Client::at(peer));
        clients.usage_of(client).note_visit();
        let connection = Connection::new(clients, client, self.settings.trusts(peer));
        let connection = Arc::new(connection.returning(kind == Kind::Returning));
        let (place, writer) = (self.connections.add(connection.clone()), connection.clone());
        self.connections.shed(self.limit(), &connection);
        (!connection.closing.is_cancelled()).then_some(async move {
            drop(turn);
            // These fail only on a socket that is already dead, which serving it will find.
            let _ = stream.set_nodelay(true);
            #[cfg(target_os = "linux")]
            let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES);
            // A WebSocket takes the stream away from this task, and the place must go with it.
            let stream = InspectWriter::new(TcpStream::from_std(stream)?, move |bytes: &[u8]| {
                let _place = &place;
                writer.wrote(bytes.len());
            });
            let Settings { header_seconds, idle_seconds, .. } = self.settings;
            let idled = connection.idled(seconds(header_seconds), seconds(idle_seconds));
            tokio::select! {
                biased;
                () = connection.closing.cancelled() => {}
                _ = self.speak(stream, peer, &connection) => {}
                () = idled => connection.close("idle"),
            }
            if connection.has_hoarded() {
                self.site.clients.usage_of(client).note_hoarded();
            }
            Ok(())
        })
    }

    async fn speak(
        self: &Arc<Self>,
        stream: InspectWriter<TcpStream, impl FnMut(&[u8]) + Send + Unpin + 'static>,
        peer: IpAddr,
        connection: &Arc<Connection>,
    ) -> Result<(), axum::BoxError> {
        // Unboxed, each copy of the stream in this future would have room for TLS, a KiB and more.
        let stream = match &self.tls {
            Some(tls) => Either::Left(Box::new(Box::pin(listen::handshake(tls, stream)).await?)),
            None => Either::Right(stream),
        };
        let mut stream = kestrel_faults::wrap(self.injector.as_ref(), Remote::Client, stream);
        let respond = |request| self.respond(request, peer, connection);
        let Some(unread) =
            plain::serve(&mut stream, respond, pin!(self.dismissed(connection))).await?
        else {
            return Ok(());
        };
        if unread.starts_with(&http2::PREFACE[..4]) {
            return Box::pin(self.speak_http2((stream, unread), peer, connection)).await;
        }
        let (reading, writing) = tokio::io::split(stream);
        let reading = ShortReads(Cursor::new(unread).chain(reading));
        Box::pin(self.speak_http1(join(reading, writing), peer, connection)).await
    }

    /// Returns once the port is closing, and an idle connection can go.
    async fn dismissed(&self, connection: &Connection) {
        self.closing.cancelled().await;
        Box::pin(tokio::time::sleep(LINGER)).await;
        Box::pin(connection.idled(LINGER, LINGER)).await;
    }

    async fn speak_http1(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        peer: IpAddr,
        connection: &Arc<Connection>,
    ) -> Result<(), axum::BoxError> {
        let (dismissed, port, connection) =
            (self.dismissed(connection), self.clone(), connection.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            let replying = port.respond(request.map(Body::new), peer, &connection);
            replying.map(|reply| Ok::<_, Infallible>(Response::from(reply)))
        });
        let mut http = http1::Builder::new();
        // Without `writev`, hyper would copy a reply out of the bytes that its permit is tied to.
        http.max_buf_size(BUFFER_BYTES).writev(true);
        let mut serving =
            pin!(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
        tokio::select! {
            ended = &mut serving => return Ok(ended?),
            () = dismissed => serving.as_mut().graceful_shutdown(),
        }
        Ok(serving.await?)
    }

    fn respond(
        self: &Arc<Self>,
        request: Request<Body>,
        peer: IpAddr,
        connection: &Arc<Connection>,
    ) -> impl Future<Output = Reply> + use<> {
        connection.heard();
        let client = Client::behind(peer, request.headers(), &self.settings);
        let caller = Caller::new(client, connection.clone());
        let port = self.clone();
        self.site.respond(caller, request).map(move |mut reply| {
            if port.closing.is_cancelled() && reply.status != StatusCode::SWITCHING_PROTOCOLS {
                reply.headers.push((CONNECTION, HeaderValue::from_static("close")));
            }
            reply
        })
    }
}
