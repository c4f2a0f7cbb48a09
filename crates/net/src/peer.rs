//! Calls to one node, over a connection that is made when needed. Large requests have a second one,
//! and feeds a third, since a small call would wait behind their megabytes on a slow link.

use std::{error::Error, future::pending, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, Shared},
    stream::{self, BoxStream},
};
use kestrel_faults::Remote;
use kestrel_protocol::{Call, call};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    net::TcpStream,
    runtime::Handle,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    CallError, codec,
    connect::{DIAL_TIMEOUT, Unfinished},
    connection::{Client, Connection, End, Exchange, Keepalive, Kind, Outgoing},
    listen::HANDSHAKE_TIMEOUT,
    net::Link,
    progress::{Progress, Wait},
    resolve::resolve,
    routes::NOT_SERVED,
    server::Head,
    stripes::StripeId,
};

/// A request counts as large from this size.
const LARGE_BYTES: usize = 128 << 10;
/// In the handshake, it marks a connection that must stay off a group's thread.
pub(crate) const BULK: &[u8] = b"kestrel-bulk";

/// After a failed dial, calls fail at once for this long.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
const KNOCK_LIMIT: Duration = Duration::from_secs(3);
/// What a node said of its leader is good for this long, however many calls want to know.
const NAMED_LASTS: Duration = Duration::from_millis(25);
/// A node that has sent nothing for this long since it was called, and for two round trips, is out
/// of reach.
const OUT_OF_REACH_AFTER: Duration = Duration::from_millis(750);

/// The items of a streamed reply. It ends after an error.
pub type Replies<T> = BoxStream<'static, Result<T, CallError>>;

type Dial = Shared<BoxFuture<'static, Result<Arc<Client>, (Instant, String)>>>;
type Inquiry = Shared<BoxFuture<'static, (Instant, Option<String>)>>;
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

/// A call that has been opened.
struct Attempt {
    call: Outgoing,
    /// Sends what did not leave with the opening.
    sender: Option<AbortOnDropHandle<Result<(), CallError>>>,
}

impl Attempt {
    /// The call lasts as long as this stream does. `moved` is told of the bytes of each frame.
    fn replies<T: DeserializeOwned>(
        self,
        mut moved: impl FnMut(usize),
    ) -> impl Stream<Item = Result<T, CallError>> + Unpin {
        self.call.exchange.clone().messages(move |bytes| {
            let _attempt = &self;
            moved(bytes);
        })
    }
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
    stripe: Option<StripeId>,
    reach: Arc<Mutex<Reach>>,
    unfinished: Arc<Unfinished<std::net::TcpStream>>,
    /// The leader that its last reply named.
    leader: Arc<Mutex<Option<Arc<str>>>>,
    inquiry: Arc<Mutex<Option<Inquiry>>>,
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
            inquiry: Arc::default(),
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

    /// The same node over the connection that its large calls share.
    pub(crate) fn for_large(&self) -> Self {
        Self { dial: self.for_large.clone(), is_bulk: true, ..self.clone() }
    }

    /// The same connection, with this as [`Caller::last_resort`](crate::Caller) on each call.
    pub(crate) fn as_last_resort(&self, is_last_resort: bool) -> Self {
        Self { is_last_resort, ..self.clone() }
    }

    /// The same connection, for this one of a feed's streams.
    pub(crate) fn with_stripe(&self, stripe: StripeId) -> Self {
        Self { stripe: Some(stripe), ..self.clone() }
    }

    /// Gives later calls a new connection. Those that are under way keep the old one.
    pub fn redial(&self) {
        self.dial.lock().take();
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The connection that a small call would take, if it is open.
    pub(crate) fn connected(&self) -> Option<Arc<Connection>> {
        let connection = self.dial.lock().as_ref()?.peek()?.as_ref().ok()?.connection.clone();
        (!connection.is_closed()).then_some(connection)
    }

    pub(crate) fn named_leader(&self) -> Option<String> {
        self.leader.lock().as_deref().map(str::to_owned)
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
            tokio::spawn(self.clone().knock());
        }
        is_out
    }

    /// Brings all that is known of the node's reach up to date, and the leader that it names.
    pub(crate) async fn knock(self) -> Self {
        self.call(&Knock, KNOCK_LIMIT).await.ok();
        self
    }

    /// The leader that the node names now. Callers share one knock. `None` if it knows of no leader,
    /// or does not answer.
    pub(crate) async fn who_leads(&self) -> Option<String> {
        let ask = || {
            let asked = tokio::spawn(self.clone().knock()).map(|peer| {
                let answered = peer.ok().filter(|peer| peer.unanswered_for().is_zero());
                (Instant::now(), answered.and_then(|peer| peer.named_leader()))
            });
            // It ends even if its callers leave, so that nobody later takes its answer for a new one.
            let asked = asked.boxed().shared();
            tokio::spawn(asked.clone());
            asked
        };
        let inquiry = {
            let mut inquiry = self.inquiry.lock();
            inquiry.take_if(|it| it.peek().is_some_and(|(at, _)| at.elapsed() >= NAMED_LASTS));
            inquiry.get_or_insert_with(ask).clone()
        };
        inquiry.await.1
    }

    /// Whether the node takes calls from this one on a new connection. One that is open may have
    /// outlasted a certificate, or a firewall's rule.
    pub async fn takes_calls(&self) -> bool {
        let refusal = self.for_bulk().call(&Knock, KNOCK_LIMIT).await;
        matches!(refusal, Err(CallError::Unavailable(why)) if why.ends_with(NOT_SERVED))
    }

    /// How long ago the node was first called since it last sent anything.
    pub(crate) fn unanswered_for(&self) -> Duration {
        self.reach.lock().unanswered_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// It is zero until the first knock.
    pub(crate) fn round_trip(&self) -> Duration {
        self.reach.lock().round_trip
    }

    /// Makes one attempt, which ends once nothing of the request or the reply has moved for `limit`.
    /// While the node is down this fails at once, so a loop around it must pause.
    pub async fn call<C: Call>(&self, request: &C, limit: Duration) -> Result<C::Reply, CallError> {
        self.call_encoded::<C>(codec::encode(request)?, Wait::new(limit, &Progress::default()))
            .await
    }

    /// As [`Peer::call`], but it lasts for as long as any part of `transfer` moves. A connection
    /// sends such parts one after the other. `arrived` is called, perhaps more than once, when the node has
    /// all of a large request. An earlier release says so only with its reply.
    pub async fn call_as_part<C: Call>(
        &self,
        request: &C,
        limit: Duration,
        transfer: &Progress,
        arrived: impl FnMut(),
    ) -> Result<C::Reply, CallError> {
        let wait = Wait { takes_turns: true, ..Wait::new(limit, transfer) };
        self.call_noting_arrival::<C>(codec::encode(request)?, wait, arrived).await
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
        let mut wait = Wait::new(limit, &Progress::default());
        let (mut attempt, mut abandonment) = self.begin(C::PATH, None, &mut wait).await?;
        let exchange = attempt.call.exchange.clone();
        attempt.sender = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let mut requests = pin!(requests.map(|request| codec::encode(&request)));
            while let Some(Ok(request)) = requests.next().await {
                exchange.send(Kind::Message, &request).await?;
            }
            exchange.send(Kind::End, &[]).await
        })));
        self.until_accepted::<C>(attempt, &mut abandonment, &wait).await
    }

    pub(crate) async fn call_encoded<C: Call>(
        &self,
        request: Bytes,
        wait: Wait,
    ) -> Result<C::Reply, CallError> {
        self.call_noting_arrival::<C>(request, wait, || {}).await
    }

    async fn call_noting_arrival<C: Call>(
        &self,
        request: Bytes,
        mut wait: Wait,
        mut arrived: impl FnMut(),
    ) -> Result<C::Reply, CallError> {
        let (attempt, mut abandonment) = self.begin(C::PATH, Some(request), &mut wait).await?;
        let (exchange, sent) = (attempt.call.exchange.clone(), Instant::now());
        let mut replies = attempt.replies(|bytes| {
            wait.progress.note(bytes);
            // Only the last receipt and the reply have any.
            if bytes > 0 {
                arrived();
            }
        });
        let reply = tokio::select! {
            biased;
            reply = wait.on(replies.next()) => reply,
            never = self.keep_checking(&exchange, wait.check_after) => never,
        };
        let reply = reply.flatten().ok_or_else(|| self.silent())?;
        self.note_answer(&exchange.connection, C::PATH, sent);
        abandonment.is_clogged = false;
        reply
    }

    /// Asks whether the node still has a call, after `pause` and then less often. So a lost reply is
    /// noticed, and a node that is only slow stays in reach.
    async fn keep_checking(&self, call: &Exchange, pause: Option<Duration>) -> ! {
        let Some(mut pause) = pause else { pending().await };
        loop {
            sleep(pause).await;
            self.reach.lock().unanswered_since.get_or_insert_with(Instant::now);
            call.check();
            pause = (2 * pause).min(OUT_OF_REACH_AFTER / 2);
        }
    }

    /// Opens a streamed reply, whose items may each be silent for `item_limit`.
    pub(crate) async fn open<C: Call>(
        &self,
        request: Bytes,
        mut wait: Wait,
        item_limit: Option<Duration>,
    ) -> Result<Replies<C::Reply>, CallError> {
        let (attempt, mut abandonment) = self.begin(C::PATH, Some(request), &mut wait).await?;
        abandonment.is_clogged = true;
        let replies = self.until_accepted::<C>(attempt, &mut abandonment, &wait).await?;
        let progress = wait.progress;
        let download = Download { replies, abandonment, progress };
        let state = (download, self.clone());
        let replies = stream::try_unfold(state, move |(mut download, peer)| async move {
            let item = download.next(item_limit).await.ok_or_else(|| peer.silent())?;
            Ok(item.transpose()?.map(|item| (item, (download, peer))))
        });
        Ok(replies.fuse().boxed())
    }

    /// Opens a call, on a connection that is made if need be.
    async fn begin(
        &self,
        path: &str,
        request: Option<Bytes>,
        wait: &mut Wait,
    ) -> Result<(Attempt, Abandonment), CallError> {
        let started = Instant::now();
        let is_large = request.as_ref().is_some_and(|request| request.len() >= LARGE_BYTES);
        self.reach.lock().unanswered_since.get_or_insert(started);
        let slot = if is_large { &self.for_large } else { &self.dial };
        let dial = self.connection(slot, self.is_bulk || is_large);
        let client = match timeout_at(wait.until, dial.clone()).await {
            Ok(dialled) => dialled.map_err(|(_, cause)| cause),
            Err(_) => Err("no connection in time".to_owned()),
        }
        .map_err(|cause| CallError::Unavailable(format!("{}: {cause}", self.name)))?;
        if is_large || self.is_bulk {
            // These connections do not outlast a failure, so every attempt would spend its time here.
            wait.until += started.elapsed();
        }
        let abandonment = Abandonment { slot: slot.clone(), dial, is_clogged: is_large };
        let (last_resort, group) = (self.is_last_resort, self.link.group.get().map(String::as_str));
        let head = Head { path, is_large, last_resort, group, stripe: self.stripe };
        let head = postcard::to_extend(&head, Vec::with_capacity(128)).expect("a head encodes");
        let mut unsent = request.as_deref();
        let call =
            wait.on(client.open(&head, &mut unsent)).await.ok_or_else(|| self.silent())??;
        let sender = unsent.and(request.clone()).map(|request| {
            let (exchange, takes_turns) = (call.exchange.clone(), wait.takes_turns);
            let send = async move {
                let _turn =
                    if takes_turns { Some(exchange.connection.turn.lock().await) } else { None };
                exchange.send(Kind::Message, &request).await
            };
            AbortOnDropHandle::new(tokio::spawn(send))
        });
        Ok((Attempt { call, sender }, abandonment))
    }

    async fn until_accepted<C: Call>(
        &self,
        attempt: Attempt,
        abandonment: &mut Abandonment,
        wait: &Wait,
    ) -> Result<Replies<C::Reply>, CallError> {
        let (exchange, sent) = (attempt.call.exchange.clone(), Instant::now());
        let progress = wait.progress.clone();
        let mut replies = attempt.replies(move |bytes| progress.note(bytes));
        let refusal = async {
            match exchange.is_accepted().await {
                true => None,
                false => replies.next().await,
            }
        };
        let Some(refusal) = wait.on(refusal).await else {
            abandonment.is_clogged = true;
            return Err(self.silent());
        };
        self.note_answer(&exchange.connection, C::PATH, sent);
        let Some(only_reply) = refusal else { return Ok(replies.boxed()) };
        // A stream that was refused has nothing on its way.
        abandonment.is_clogged = false;
        Ok(stream::iter([Ok(only_reply?)]).boxed())
    }

    fn note_answer(&self, connection: &Connection, path: &str, sent: Instant) {
        // Otherwise the "answer" may be only the news that the connection has ended.
        if !connection.is_closed() {
            self.reach.lock().answered(path, sent.elapsed());
            *self.leader.lock() = connection.leader();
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
            Some(Ok(client)) => client.connection.is_closed(),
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

/// This node's end of a connection to the node with this name.
struct Dialler {
    link: Arc<Link>,
    name: Arc<str>,
    reach: Arc<Mutex<Reach>>,
}

impl End for Dialler {
    /// A silent connection that is in use is replaced, not left to TCP's ever longer retransmissions.
    const KEEPALIVE: Keepalive = Keepalive { before_ping_s: 1, after_ping_s: 3, while_idle: false };

    fn greet(&self, hello: Option<&[u8]>) -> Result<(), CallError> {
        self.link.refusals.check(&self.link.name, &self.name, hello)
    }

    fn heard(&self) {
        self.reach.lock().unanswered_since = None;
    }
}

async fn dial(
    link: Arc<Link>,
    name: Arc<str>,
    is_bulk: bool,
    reach: Arc<Mutex<Reach>>,
    unfinished: Arc<Unfinished<std::net::TcpStream>>,
) -> Result<Arc<Client>, Box<dyn Error + Send + Sync>> {
    if link.closed.is_cancelled() {
        return Err("this node has stopped".into());
    }
    let address = link.topology.borrow().node(&name).ok_or("not in the topology")?.address.clone();
    let unlisted = until_unlisted(link.clone(), name.clone(), address.clone());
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
    let stream = kestrel_faults::wrap(injector, remote, stream);
    Ok(Client::spawn(|connection| {
        let closed = link.closed.clone().cancelled_owned();
        let driver = connection.drive(stream, Dialler { link, name, reach });
        async {
            tokio::select! {
                biased;
                () = closed => {}
                () = distrusted => {}
                () = unlisted => {}
                _ = driver => {}
            }
        }
    }))
}

/// Returns once the topology no longer has this node at this address. Its certificate is still good,
/// so it would otherwise go on getting whatever is sent to it.
async fn until_unlisted(link: Arc<Link>, name: Arc<str>, address: String) {
    let mut topology = link.topology.clone();
    let unlisted = topology.wait_for(|now| now.node(&name).is_none_or(|it| it.address != address));
    if unlisted.await.is_err() {
        pending().await
    }
}

impl std::fmt::Debug for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Peer({})", self.name)
    }
}
