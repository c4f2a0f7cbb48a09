//! Calls to one node, over one connection that is made when needed.

use std::{
    error::Error,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryFutureExt,
    future::{BoxFuture, Shared},
    stream::BoxStream,
};
use http::{
    HeaderValue,
    uri::{PathAndQuery, Uri},
};
use hyper::{
    body::Incoming,
    client::conn::http2::{self, SendRequest},
};
use hyper_util::rt::{TokioIo, TokioTimer};
use kestrel_faults::Remote;
use kestrel_protocol::Call;
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    runtime::Handle,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::{Status, body::Body, client::Grpc, metadata::MetadataValue};

use crate::{
    CallError, MAX_MESSAGE_BYTES,
    codec::{self, Postcard},
    listen::HANDSHAKE_TIMEOUT,
    net::{Link, Tasks},
    stripes, versions,
};

/// A stream's window covers 100 ms at 80 MB/s. A connection's is far larger, so that a stream that
/// is not being read never holds up the others.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
pub(crate) const FRAME_BYTES: u32 = 256 << 10;
/// Names HTTP/2 in the handshake of a connection that must stay off a group's thread.
pub(crate) const BULK: &[u8] = b"kestrel-bulk";
pub(crate) const GROUP: &str = "kestrel-group";
pub(crate) const LEADER: &str = "kestrel-leader";
pub(crate) const LAST_RESORT: &str = "kestrel-last-resort";

/// After a failed dial, calls fail at once for this long.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A silent connection with calls open is replaced, not left to TCP's ever longer retransmissions.
const PING_AFTER: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(3);

static ORIGIN: LazyLock<Uri> = LazyLock::new(|| {
    format!("https://kestrel{}", versions::PATH_PREFIX).parse().expect("a constant that parses")
});

/// The items of a streamed reply. It ends after an error.
pub type Replies<T> = BoxStream<'static, Result<T, CallError>>;

type Dial = Shared<BoxFuture<'static, Result<SendRequest<Body>, (Instant, String)>>>;

/// One node, by name. Clones share the connection.
#[derive(Clone)]
pub struct Peer {
    name: Arc<str>,
    link: Arc<Link>,
    dial: Arc<Mutex<Option<Dial>>>,
    is_bulk: bool,
    stripe: Option<String>,
    /// The leader that its last reply named.
    leader: Arc<Mutex<Option<HeaderValue>>>,
}

impl Peer {
    pub(crate) fn new(name: &str, link: Arc<Link>) -> Self {
        Self {
            name: name.into(),
            link,
            dial: Arc::default(),
            is_bulk: false,
            stripe: None,
            leader: Arc::default(),
        }
    }

    /// The same node over a new connection, which it never serves on its group's thread. A large
    /// transfer there holds up no other call.
    pub fn for_bulk(&self) -> Self {
        Self { dial: Arc::default(), is_bulk: true, ..self.clone() }
    }

    /// The same connection, with this [`stripes::HEADER`] on each call.
    pub(crate) fn with_stripe(&self, header: String) -> Self {
        Self { stripe: Some(header), ..self.clone() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn named_leader(&self) -> Option<String> {
        Some(self.leader.lock().as_ref()?.to_str().ok()?.to_owned())
    }

    /// Makes one attempt. While the node is down this fails at once, so a loop around it must pause.
    pub async fn call<C: Call>(&self, request: &C, limit: Duration) -> Result<C::Reply, CallError> {
        self.call_encoded::<C>(codec::encode(request)?, Instant::now() + limit).await
    }

    /// Opens a streamed reply within `limit`. The items themselves have no time limit.
    pub async fn stream<C: Call>(
        &self,
        request: &C,
        limit: Duration,
    ) -> Result<Replies<C::Reply>, CallError> {
        self.open::<C>(codec::encode(request)?, false, Instant::now() + limit).await
    }

    /// Sends `requests` in order on one stream, without waiting for replies. An oversized request
    /// ends the stream. Only opening has a time limit.
    pub async fn duplex<C: Call>(
        &self,
        requests: impl Stream<Item = C> + Send + 'static,
        limit: Duration,
    ) -> Result<Replies<C::Reply>, CallError> {
        let encode = |_: &mut (), request| std::future::ready(codec::encode(&request).ok());
        self.exchange::<C>(requests.scan((), encode).boxed(), false, Instant::now() + limit).await
    }

    pub(crate) async fn call_encoded<C: Call>(
        &self,
        request: Bytes,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        let mut replies = self.open::<C>(request, false, deadline).await?;
        let reply = timeout_at(deadline, replies.next()).await.ok().flatten();
        // Reading on to the trailers closes the stream; dropping it before them would reset it.
        let _ = timeout_at(deadline, replies.next()).await;
        reply.unwrap_or_else(|| Err(self.silent()))
    }

    pub(crate) async fn open<C: Call>(
        &self,
        request: Bytes,
        last_resort: bool,
        deadline: Instant,
    ) -> Result<Replies<C::Reply>, CallError> {
        self.exchange::<C>(futures::stream::iter([request]).boxed(), last_resort, deadline).await
    }

    async fn exchange<C: Call>(
        &self,
        requests: BoxStream<'static, Bytes>,
        last_resort: bool,
        deadline: Instant,
    ) -> Result<Replies<C::Reply>, CallError> {
        let mut sender = timeout_at(deadline, self.connection())
            .await
            .unwrap_or_else(|_| Err("no connection in time".to_owned()))
            .map_err(|cause| CallError::Unavailable(format!("{}: {cause}", self.name)))?;
        let transport = tower::service_fn(|mut request: http::Request<Body>| {
            versions::state_ours(request.headers_mut());
            sender.send_request(request).map_ok(|response| self.unless_incompatible(response))
        });
        let mut grpc = Grpc::with_origin(transport, ORIGIN.clone())
            .max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut request = tonic::Request::new(requests);
        if last_resort {
            request.metadata_mut().insert(LAST_RESORT, MetadataValue::from_static("1"));
        }
        if let Some(stripe) = self.stripe.as_ref().and_then(|stripe| stripe.parse().ok()) {
            request.metadata_mut().insert(stripes::HEADER, stripe);
        }
        if let Some(group) = self.link.group.get() {
            request.metadata_mut().insert(GROUP, group.clone());
        }
        let path = PathAndQuery::from_static(C::PATH);
        let exchange = grpc.streaming(request, path, Postcard::<C::Reply>::default());
        let replies =
            timeout_at(deadline, exchange).await.map_err(|_| self.silent())??.into_inner();
        Ok(replies.map(|reply| Ok(reply?)).boxed())
    }

    fn unless_incompatible(&self, response: http::Response<Incoming>) -> http::Response<Body> {
        *self.leader.lock() = response.headers().get(LEADER).cloned();
        match self.link.refusals.check(&self.link.name, &self.name, response.headers()) {
            Ok(()) => response.map(Body::new),
            Err(refusal) => Status::from(refusal).into_http(),
        }
    }

    fn silent(&self) -> CallError {
        CallError::InDoubt(format!("{} did not answer in time", self.name))
    }

    /// Where the connection lives. One to the same group belongs on the group's thread whoever calls
    /// first, or each of Raft's messages would pass between threads twice.
    fn runtime(&self) -> Handle {
        let role = self.link.topology.borrow().node(&self.name).map(|node| node.role);
        let own =
            self.link.group_thread.get().filter(|(own, _)| Some(*own) == role && !self.is_bulk);
        own.map_or_else(Handle::current, |(_, thread)| thread.clone())
    }

    async fn connection(&self) -> Result<SendRequest<Body>, String> {
        let dial = {
            let mut slot = self.dial.lock();
            slot.take_if(|dial| match dial.peek() {
                None => false,
                Some(Ok(sender)) => sender.is_closed(),
                Some(Err((failed_at, _))) => failed_at.elapsed() >= REDIAL_AFTER,
            });
            slot.get_or_insert_with(|| {
                let dial = dial(self.link.clone(), self.name.clone(), self.is_bulk);
                // It carries on when its callers give up, so short calls still get a connection.
                let dial = self.runtime().spawn(dial).map(|ended| ended?);
                let dial = dial.map(|result| result.map_err(|e| (Instant::now(), e.to_string())));
                let dial = dial.boxed().shared();
                tokio::spawn(dial.clone());
                dial
            })
            .clone()
        };
        dial.await.map_err(|(_, cause)| cause)
    }
}

async fn dial(
    link: Arc<Link>,
    name: Arc<str>,
    is_bulk: bool,
) -> Result<SendRequest<Body>, Box<dyn Error + Send + Sync>> {
    if link.closed.is_cancelled() {
        return Err("this node has stopped".into());
    }
    let address = link.topology.borrow().node(&name).ok_or("not in the topology")?.address.clone();
    let (injector, remote) = (link.injector.as_ref(), Remote::Node(name.clone()));
    if let Some(injector) = injector {
        timeout(DIAL_TIMEOUT, injector.until_reachable(&remote)).await?;
    }
    let stream = timeout(DIAL_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true)?;
    let server_name = ServerName::try_from(name.to_string())?;
    let handshake = match is_bulk {
        true => link.connector.with_alpn(vec![BULK.to_vec()]).connect(server_name, stream),
        false => link.connector.connect(server_name, stream),
    };
    let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let stream = kestrel_faults::wrap(injector, remote, stream);
    let (sender, connection) = http2::Builder::new(Tasks(link.closed.clone()))
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .keep_alive_interval(PING_AFTER)
        .keep_alive_timeout(PING_TIMEOUT)
        .handshake(TokioIo::new(stream))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

impl std::fmt::Debug for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Peer({})", self.name)
    }
}
