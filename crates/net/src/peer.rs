//! Calls to one node, over a connection that is made when needed. Large requests have a second one,
//! and feeds a third, since a small call would wait behind their megabytes on a slow link.

use std::{
    error::Error,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryFutureExt,
    future::{BoxFuture, Shared},
    stream::{self, BoxStream},
};
use http::{
    HeaderValue,
    uri::{PathAndQuery, Uri},
};
use hyper::{
    body::Incoming,
    client::conn::http2::{self, SendRequest},
};
use hyper_util::rt::TokioIo;
use kestrel_faults::Remote;
use kestrel_protocol::{Call, call};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    runtime::Handle,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::io::InspectReader;
use tonic::{Status, body::Body, client::Grpc, metadata::MetadataValue};

use crate::{
    CallError, MAX_MESSAGE_BYTES,
    codec::{self, Messages},
    connect::{DIAL_TIMEOUT, Unfinished},
    listen::HANDSHAKE_TIMEOUT,
    net::{Link, Tasks},
    progress::{PingTimer, Progress, Wait},
    receipts,
    resolve::resolve,
    stripes, versions,
};

/// A stream's window covers 100 ms at 80 MB/s. A connection's is far larger, so that a stream that
/// is not being read never holds up the others.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
/// A transfer is seen to move a frame at a time.
pub(crate) const FRAME_BYTES: u32 = 64 << 10;
/// A request counts as large from this size.
const LARGE_BYTES: usize = 128 << 10;
/// Names HTTP/2 in the handshake of a connection that must stay off a group's thread.
pub(crate) const BULK: &[u8] = b"kestrel-bulk";
pub(crate) const GROUP: &str = "kestrel-group";
pub(crate) const LEADER: &str = "kestrel-leader";
pub(crate) const LAST_RESORT: &str = "kestrel-last-resort";

/// After a failed dial, calls fail at once for this long.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A silent connection with calls open is replaced, not left to TCP's ever longer retransmissions.
const PING_AFTER: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that has sent nothing for this long since it was called, and for two round trips, is out
/// of reach.
const OUT_OF_REACH_AFTER: Duration = Duration::from_millis(750);

static ORIGIN: LazyLock<Uri> = LazyLock::new(|| {
    format!("https://kestrel{}", versions::PATH_PREFIX).parse().expect("a constant that parses")
});

/// The items of a streamed reply. It ends after an error.
pub type Replies<T> = BoxStream<'static, Result<T, CallError>>;

type Dial = Shared<BoxFuture<'static, Result<SendRequest<Body>, (Instant, String)>>>;
type Slot = Arc<Mutex<Option<Dial>>>;

/// No node serves it, and the refusal shows that the node can be reached.
#[derive(Clone, Serialize, Deserialize)]
struct Knock;
call!(Knock => (), "/net/Knock", &[]);

/// Whether the node answers, on any connection.
#[derive(Default)]
struct Reach {
    /// The first call since anything last arrived.
    unanswered_since: Option<Instant>,
    knocked_at: Option<Instant>,
    /// What the last knock took, or any call since that was quicker. Other calls cannot raise it,
    /// since they may have waited for a disk.
    round_trip: Duration,
}

impl Reach {
    fn answered(&mut self, path: &str, took: Duration) {
        self.round_trip = if path == Knock::PATH { took } else { self.round_trip.min(took) };
    }
}

/// Takes a connection out of use if an exchange is abandoned with much on its way. Those bytes would
/// stand before the next attempt, which would then be abandoned in its turn.
struct Abandonment {
    slot: Slot,
    dial: Dial,
    is_clogged: bool,
}

impl Drop for Abandonment {
    fn drop(&mut self) {
        if self.is_clogged {
            self.slot.lock().take_if(|dial| dial.ptr_eq(&self.dial));
        }
    }
}

/// A streamed reply. Until it has ended, a whole window may be on its way, however little has come.
struct Download<T> {
    replies: Replies<T>,
    abandonment: Abandonment,
    progress: Progress,
}

impl<T> Download<T> {
    /// `None` if it is silent for `limit`.
    async fn next(&mut self, limit: Option<Duration>) -> Option<Option<Result<T, CallError>>> {
        let item = match limit {
            Some(limit) => self.progress.unless_silent(limit, self.replies.next()).await,
            None => Some(self.replies.next().await),
        };
        self.abandonment.is_clogged = !matches!(item, Some(None | Some(Err(_))));
        item
    }
}

/// What kind of request an exchange carries.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Small,
    Large,
    /// Its replies keep coming.
    Download,
    /// So do further requests.
    Duplex,
}

/// One node, by name. Clones share the connection.
#[derive(Clone)]
pub struct Peer {
    name: Arc<str>,
    link: Arc<Link>,
    dial: Slot,
    for_large: Slot,
    for_feeds: Slot,
    is_bulk: bool,
    is_last_resort: bool,
    stripe: Option<String>,
    reach: Arc<Mutex<Reach>>,
    unfinished: Arc<Unfinished<std::net::TcpStream>>,
    /// The leader that its last reply named.
    leader: Arc<Mutex<Option<HeaderValue>>>,
}

impl Peer {
    pub(crate) fn new(name: &str, link: Arc<Link>) -> Self {
        Self {
            name: name.into(),
            link,
            dial: Arc::default(),
            for_large: Arc::default(),
            for_feeds: Arc::default(),
            is_bulk: false,
            is_last_resort: false,
            reach: Arc::default(),
            unfinished: Arc::default(),
            stripe: None,
            leader: Arc::default(),
        }
    }

    /// The same node over a new connection, which it never serves on its group's thread. A large
    /// transfer there holds up no other call.
    pub fn for_bulk(&self) -> Self {
        let dial = Slot::default();
        Self { for_large: dial.clone(), dial, is_bulk: true, ..self.clone() }
    }

    /// The same node over the connection that its feeds share.
    pub(crate) fn for_feeds(&self) -> Self {
        Self { dial: self.for_feeds.clone(), ..self.clone() }
    }

    /// The same connection, with this as [`Caller::last_resort`](crate::Caller) on each call.
    pub(crate) fn as_last_resort(&self, is_last_resort: bool) -> Self {
        Self { is_last_resort, ..self.clone() }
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

    /// Whether the node has left this one's calls without any answer. If so it is asked again, in the
    /// background, so that a caller who now avoids it still learns of its return.
    pub(crate) fn is_out_of_reach(&self) -> bool {
        let mut reach = self.reach.lock();
        let limit = OUT_OF_REACH_AFTER.max(2 * reach.round_trip);
        let is_long = |since: Instant| since.elapsed() >= limit;
        let is_out = reach.unanswered_since.is_some_and(is_long);
        if is_out && reach.knocked_at.is_none_or(is_long) {
            reach.knocked_at = Some(Instant::now());
            let peer = self.clone();
            tokio::spawn(async move { peer.call(&Knock, PING_TIMEOUT).await });
        }
        is_out
    }

    /// Makes one attempt, which ends once nothing of the request or the reply has moved for `limit`.
    /// While the node is down this fails at once, so a loop around it must pause.
    pub async fn call<C: Call>(&self, request: &C, limit: Duration) -> Result<C::Reply, CallError> {
        self.call_as_part(request, limit, &Progress::default()).await
    }

    /// As [`Peer::call`], but it lasts for as long as any part of `transfer` moves.
    pub async fn call_as_part<C: Call>(
        &self,
        request: &C,
        limit: Duration,
        transfer: &Progress,
    ) -> Result<C::Reply, CallError> {
        self.call_encoded::<C>(codec::encode(request)?, Wait::new(limit, transfer)).await
    }

    /// Opens a streamed reply within `limit`. The items themselves have no time limit.
    pub async fn stream<C: Call>(
        &self,
        request: &C,
        limit: Duration,
    ) -> Result<Replies<C::Reply>, CallError> {
        self.open::<C>(codec::encode(request)?, Wait::new(limit, &Progress::default()), None).await
    }

    /// A streamed reply that fails once it has been waited for, with nothing moving, for `limit`.
    pub async fn download<C: Call>(
        &self,
        request: &C,
        limit: Duration,
    ) -> Result<Replies<C::Reply>, CallError> {
        let wait = Wait::new(limit, &Progress::default());
        self.open::<C>(codec::encode(request)?, wait, Some(limit)).await
    }

    /// Sends `requests` in order on one stream, without waiting for replies. An oversized request
    /// ends the stream. Only opening has a time limit.
    pub async fn duplex<C: Call>(
        &self,
        requests: impl Stream<Item = C> + Send + 'static,
        limit: Duration,
    ) -> Result<Replies<C::Reply>, CallError> {
        let encode = |_: &mut (), request| std::future::ready(codec::encode(&request).ok());
        let (requests, mut wait) =
            (requests.scan((), encode).boxed(), Wait::new(limit, &Progress::default()));
        Ok(self.exchange::<C>(requests, Kind::Duplex, &mut wait).await?.0)
    }

    pub(crate) async fn call_encoded<C: Call>(
        &self,
        request: Bytes,
        mut wait: Wait,
    ) -> Result<C::Reply, CallError> {
        let kind = if request.len() < LARGE_BYTES { Kind::Small } else { Kind::Large };
        let (mut replies, mut abandonment) =
            self.exchange::<C>(stream::iter([request]).boxed(), kind, &mut wait).await?;
        let reply = wait.on(replies.next()).await.flatten().ok_or_else(|| self.silent())?;
        abandonment.is_clogged = false;
        // Reading on to the trailers closes the stream; dropping it before them would reset it.
        wait.on(replies.next()).await;
        reply
    }

    /// Opens a streamed reply, whose items may each be silent for `item_limit`.
    pub(crate) async fn open<C: Call>(
        &self,
        request: Bytes,
        mut wait: Wait,
        item_limit: Option<Duration>,
    ) -> Result<Replies<C::Reply>, CallError> {
        let (replies, abandonment) =
            self.exchange::<C>(stream::iter([request]).boxed(), Kind::Download, &mut wait).await?;
        let progress = wait.progress;
        let download = Download { replies, abandonment, progress };
        let state = (download, self.clone());
        let replies = stream::try_unfold(state, move |(mut download, peer)| async move {
            let item = download.next(item_limit).await.ok_or_else(|| peer.silent())?;
            Ok(item.transpose()?.map(|item| (item, (download, peer))))
        });
        Ok(replies.fuse().boxed())
    }

    async fn exchange<C: Call>(
        &self,
        requests: BoxStream<'static, Bytes>,
        kind: Kind,
        wait: &mut Wait,
    ) -> Result<(Replies<C::Reply>, Abandonment), CallError> {
        let (started, is_large) = (Instant::now(), kind == Kind::Large);
        self.reach.lock().unanswered_since.get_or_insert(started);
        let slot = if is_large { &self.for_large } else { &self.dial };
        let dial = self.connection(slot, self.is_bulk || is_large);
        let mut sender = match timeout_at(wait.until, dial.clone()).await {
            Ok(dialled) => dialled.map_err(|(_, cause)| cause),
            Err(_) => Err("no connection in time".to_owned()),
        }
        .map_err(|cause| CallError::Unavailable(format!("{}: {cause}", self.name)))?;
        if is_large || self.is_bulk {
            // These connections do not outlast a failure, so every attempt would spend its time here.
            wait.until += started.elapsed();
        }
        let is_clogged = is_large || kind == Kind::Download;
        let mut abandonment = Abandonment { slot: slot.clone(), dial, is_clogged };
        let progress = &wait.progress;
        let transport = tower::service_fn(|mut request: http::Request<Body>| {
            versions::state_ours(request.headers_mut());
            if is_large {
                request.headers_mut().insert(receipts::HEADER, receipts::YES);
            }
            let (mut same, sent) = (sender.clone(), Instant::now());
            let watch = move |response| {
                self.reach.lock().answered(C::PATH, sent.elapsed());
                receipts::watch(response, is_large, progress.clone(), move || knock(&mut same))
            };
            sender.send_request(request).map_ok(|it| self.unless_incompatible(it)).map_ok(watch)
        });
        let mut grpc = Grpc::with_origin(transport, ORIGIN.clone())
            .max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut request = tonic::Request::new(requests);
        if self.is_last_resort {
            request.metadata_mut().insert(LAST_RESORT, MetadataValue::from_static("1"));
        }
        if let Some(stripe) = self.stripe.as_ref().and_then(|stripe| stripe.parse().ok()) {
            request.metadata_mut().insert(stripes::HEADER, stripe);
        }
        if let Some(group) = self.link.group.get() {
            request.metadata_mut().insert(GROUP, group.clone());
        }
        let path = PathAndQuery::from_static(C::PATH);
        let exchange = grpc.streaming(request, path, Messages::<C::Reply>::default());
        let Some(response) = wait.on(exchange).await else {
            abandonment.is_clogged = kind != Kind::Small;
            return Err(self.silent());
        };
        // A stream that was refused has nothing on its way.
        abandonment.is_clogged &= is_large || response.is_ok();
        Ok((response?.into_inner().map(|reply| Ok(reply?)).boxed(), abandonment))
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
    fn runtime(&self, is_bulk: bool) -> Handle {
        let role = self.link.topology.borrow().node(&self.name).map(|node| node.role);
        let own = self.link.group_thread.get().filter(|(own, _)| Some(*own) == role && !is_bulk);
        own.map_or_else(Handle::current, |(_, thread)| thread.clone())
    }

    fn connection(&self, slot: &Slot, is_bulk: bool) -> Dial {
        let mut slot = slot.lock();
        slot.take_if(|dial| match dial.peek() {
            None => false,
            Some(Ok(sender)) => sender.is_closed(),
            Some(Err((failed_at, _))) => failed_at.elapsed() >= REDIAL_AFTER,
        });
        let start = || {
            let dial = dial(
                self.link.clone(),
                self.name.clone(),
                is_bulk,
                self.reach.clone(),
                self.unfinished.clone(),
            );
            // It carries on when its callers give up, so short calls still get a connection.
            let dial = self.runtime(is_bulk).spawn(dial).map(|ended| ended?);
            let dial = dial.map(|result| result.map_err(|e| (Instant::now(), e.to_string())));
            let dial = dial.boxed().shared();
            tokio::spawn(dial.clone());
            dial
        };
        slot.get_or_insert_with(start).clone()
    }
}

/// Sends a [`Knock`] over this very connection. Its refusal may be far behind, and is not needed.
fn knock(sender: &mut SendRequest<Body>) {
    let request = http::Request::post(format!("{}{}", *ORIGIN, Knock::PATH)).body(Body::empty());
    let mut request = request.expect("constants that parse");
    versions::state_ours(request.headers_mut());
    tokio::spawn(timeout(PING_TIMEOUT, sender.send_request(request)));
}

async fn dial(
    link: Arc<Link>,
    name: Arc<str>,
    is_bulk: bool,
    reach: Arc<Mutex<Reach>>,
    unfinished: Arc<Unfinished<std::net::TcpStream>>,
) -> Result<SendRequest<Body>, Box<dyn Error + Send + Sync>> {
    if link.closed.is_cancelled() {
        return Err("this node has stopped".into());
    }
    let address = link.topology.borrow().node(&name).ok_or("not in the topology")?.address.clone();
    let (injector, remote) = (link.injector.as_ref(), Remote::Node(name.clone()));
    if let Some(injector) = injector {
        timeout(DIAL_TIMEOUT, injector.until_reachable(&remote)).await?;
    }
    // An earlier dial may have run on another runtime, which must not keep the socket.
    let attempt = async move { TcpStream::connect(&*resolve(&address).await?).await?.into_std() };
    let stream = TcpStream::from_std(unfinished.or(attempt).await?)?;
    stream.set_nodelay(true)?;
    let server_name = ServerName::try_from(name.to_string())?;
    let admitted = link.credentials.subscribe();
    let connector = admitted.borrow().connector.clone();
    let handshake = match is_bulk {
        true => connector.with_alpn(vec![BULK.to_vec()]).connect(server_name, stream),
        false => connector.connect(server_name, stream),
    };
    let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let distrusted = crate::tls::until_distrusted(admitted, stream.get_ref().1);
    let closed = link.closed.child_token();
    let stream = kestrel_faults::wrap(injector, remote, stream);
    let heard = Progress::default();
    let timer = PingTimer(heard.clone());
    let open = closed.clone().drop_guard();
    let stream = InspectReader::new(stream, move |bytes: &[u8]| {
        let _until_the_socket_is_dropped = &open;
        if !bytes.is_empty() {
            heard.note(bytes.len());
            reach.lock().unanswered_since = None;
        }
    });
    let (sender, connection) = http2::Builder::new(Tasks(closed.clone()))
        .timer(timer)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .keep_alive_interval(PING_AFTER)
        .keep_alive_timeout(PING_TIMEOUT)
        .handshake(TokioIo::new(stream))
        .await?;
    tokio::spawn(connection);
    tokio::spawn(async move {
        closed.run_until_cancelled(distrusted).await;
        closed.cancel();
    });
    Ok(sender)
}

impl std::fmt::Debug for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Peer({})", self.name)
    }
}
