//! One node's end of the network.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt};
use kestrel_faults::Injector;
use kestrel_protocol::{
    Call, Params, Role,
    judge::FollowSources,
    ledger::FollowLedger,
    log::{FollowLog, NodeSignature, SignedBatch},
};
use parking_lot::Mutex;
use tokio::{net::TcpListener, runtime::Handle, sync::watch};
use tokio_util::sync::CancellationToken;

use crate::{
    CallError, Caller, Encoded, Feed, Group, Peer, SetupError, Topology,
    contact::Contact,
    routes::Routes,
    suspects::Offence,
    tls::{self, Certificate, Credentials, Identity},
    versions::Refusals,
};

/// Serves and makes calls under one identity. Clones share connections and handlers.
#[derive(Clone)]
pub struct Net {
    pub(crate) link: Arc<Link>,
    pub(crate) routes: Routes,
    peers: Arc<Mutex<HashMap<String, Peer>>>,
    pub(crate) experience: Arc<Mutex<crate::group::Experience>>,
}

/// What both ends of every connection need.
pub(crate) struct Link {
    pub name: String,
    pub topology: watch::Receiver<Arc<Topology>>,
    pub role: Role,
    pub credentials: watch::Sender<Arc<Credentials>>,
    pub injector: Option<Injector>,
    pub closed: CancellationToken,
    pub suspects: Mutex<HashMap<String, Offence>>,
    pub refusals: Refusals,
    pub contact: Mutex<Contact>,
    pub slow_bytes: AtomicU64,
    /// The leader of this replica's group, which each of its replies names.
    pub leader: Mutex<Option<Arc<str>>>,
    /// The only generation of the chain that this node's feeds take, once it has chosen one.
    pub generation: OnceLock<u64>,
    pub terms: Mutex<Option<kestrel_protocol::terms::Terms>>,
    pub group: OnceLock<String>,
    /// This replica's role, and the thread for its connections with the others that have it.
    pub group_thread: OnceLock<(Role, Handle)>,
}

impl Net {
    /// An end that only makes calls, as a command-line tool does.
    pub fn client(identity: &Identity, topology: Topology) -> Result<Self, SetupError> {
        Self::new(identity, watch::channel(Arc::new(topology)).1, None)
    }

    /// A node's end, which serves calls once it has been told to [`listen`](Self::listen).
    pub fn new(
        identity: &Identity,
        topology: watch::Receiver<Arc<Topology>>,
        injector: Option<Injector>,
    ) -> Result<Self, SetupError> {
        let (name, role) = identity.subject()?;
        let link = Arc::new(Link {
            name,
            topology,
            role,
            credentials: watch::Sender::new(Credentials::new(identity)?),
            injector,
            closed: CancellationToken::new(),
            suspects: Mutex::default(),
            refusals: Refusals::default(),
            contact: Mutex::default(),
            slow_bytes: AtomicU64::default(),
            leader: Mutex::default(),
            generation: OnceLock::new(),
            terms: Mutex::default(),
            group: OnceLock::new(),
            group_thread: OnceLock::new(),
        });
        Ok(Self {
            link,
            routes: Routes::default(),
            peers: Arc::default(),
            experience: Arc::default(),
        })
    }

    /// Serves calls on `listener`. Calls from and to nodes of `group`'s role run on its thread.
    pub fn listen(&self, listener: TcpListener, group: Option<(Role, Handle)>) {
        if let Some(group) = &group {
            self.link.group_thread.get_or_init(|| group.clone());
        }
        self.spawn(crate::server::serve(self.clone(), listener, group));
    }

    /// Uses `identity` from now on. A connection stays open unless that would not admit its other end.
    pub fn renew(&self, identity: &Identity) -> Result<Certificate, SetupError> {
        let (name, role) = identity.subject()?;
        if (&name, role) != (&self.link.name, self.link.role) {
            return Err(tls::bad(format!("the certificate is for the {role} {name}")));
        }
        let credentials = Credentials::new(identity)?;
        credentials.signatures.check(&tls::parse(&identity.certificate, &identity.key)?.0)?;
        self.link.credentials.send_replace(credentials);
        Certificate::from_pem(&identity.certificate)
    }

    pub(crate) fn credentials(&self) -> Arc<Credentials> {
        self.link.credentials.borrow().clone()
    }

    /// Runs `task` until it ends or this end is [closed](Self::close).
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.link.closed.clone().run_until_cancelled_owned(task));
    }

    /// This node's name.
    pub fn name(&self) -> &str {
        &self.link.name
    }

    /// Names this replica's group in each of its calls from now on, as [`Caller::group`] shows. It
    /// takes effect once.
    pub fn set_group(&self, identity: &str) {
        self.link.group.get_or_init(|| identity.to_owned());
    }

    /// Names the leader of this replica's group in each reply, so that a caller whose call was
    /// passed on goes straight there next time.
    pub fn name_leader(&self, leader: Option<&str>) {
        *self.link.leader.lock() = leader.map(Into::into);
    }

    /// How many bytes have come in large requests that took a while to arrive.
    pub fn slow_bytes(&self) -> u64 {
        self.link.slow_bytes.load(Relaxed)
    }

    /// Tells the callers of the large requests that are open, other than `C`, that they still move.
    pub fn prolong_calls_except<C: Call>(&self) {
        self.routes.prolong_except(C::PATH);
    }

    /// The nodes as of now.
    pub fn topology(&self) -> Arc<Topology> {
        self.link.topology.borrow().clone()
    }

    /// Changes when nodes join or leave.
    pub fn watch_topology(&self) -> watch::Receiver<Arc<Topology>> {
        self.link.topology.clone()
    }

    /// Serves `C` from now on; until then callers get [`CallError::Unavailable`]. Calls run
    /// concurrently, and a handler's future is dropped if its caller gives up.
    pub fn handle<C, F>(&self, handler: impl Fn(Caller, C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<C::Reply, CallError>> + Send + 'static,
    {
        self.routes.unary(handler);
    }

    /// Serves `C` with a stream of replies, which is polled only as fast as the caller reads.
    pub fn handle_stream<C, F, S>(&self, handler: impl Fn(Caller, C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<C::Reply, CallError>> + Send + 'static,
    {
        self.handle_encoded_stream(move |caller, request: C| {
            handler(caller, request).map_ok(|replies| replies.map(|reply| Encoded::new(&reply?)))
        });
    }

    /// As [`Net::handle_stream`], for items that many callers share.
    pub fn handle_encoded_stream<C, F, S>(
        &self,
        handler: impl Fn(Caller, C) -> F + Send + Sync + 'static,
    ) where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<Encoded<C::Reply>, CallError>> + Send + 'static,
    {
        self.routes.streaming(handler);
    }

    /// Serves [`Peer::duplex`]: a stream of `C` in, and a stream of replies out.
    pub fn handle_duplex<C, F, S>(
        &self,
        handler: impl Fn(Caller, crate::Replies<C>) -> F + Send + Sync + 'static,
    ) where
        C: Call,
        F: Future<Output = Result<S, CallError>> + Send + 'static,
        S: Stream<Item = Result<C::Reply, CallError>> + Send + 'static,
    {
        self.routes.duplex(move |caller, requests| {
            handler(caller, requests).map_ok(|replies| replies.map(|reply| Encoded::new(&reply?)))
        });
    }

    /// The node of this name. Nothing is dialled until the first call.
    pub fn peer(&self, name: &str) -> Peer {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(name) {
            return peer.clone();
        }
        let peer = Peer::new(name, self.link.clone());
        peers.insert(name.to_owned(), peer.clone());
        peer
    }

    /// The leader of the log or the ledger, whichever replica that is.
    pub fn group(&self, role: Role) -> Group {
        Group { net: self.clone(), role, experience: self.experience.clone() }
    }

    /// Makes every feed refuse any other generation of the chain. Only the first call counts.
    pub fn follow_only(&self, generation: u64) {
        self.link.generation.get_or_init(|| generation);
    }

    /// Signs an encoded batch of the log as this node, so that relays can pass it on.
    pub fn sign_batch(&self, encoded: Bytes, sent_ms: u64) -> SignedBatch {
        let signature = self.sign(&SignedBatch::message(sent_ms, &encoded));
        SignedBatch { encoded: encoded.into(), sent_ms, signature }
    }

    /// `message` must start with a label, so that it can stand for nothing else that the key signs.
    pub fn sign(&self, message: &[u8]) -> NodeSignature {
        self.credentials().signatures.sign(message)
    }

    /// The name and role for which this deployment's authority issued the key that signed `message`.
    pub fn signer(&self, message: &[u8], signed: &NodeSignature) -> Option<(String, Role)> {
        self.credentials().signatures.signer(message, signed).ok()
    }

    /// Follows the log from where `start` says, until the feed is dropped.
    pub fn feed(&self, start: FollowLog) -> Feed<FollowLog> {
        Feed::spawn(self.clone(), start, ())
    }

    /// Follows the commits and the hold list, and takes only what the chain's ledger signed.
    pub fn ledger_feed(&self, start: FollowLedger, params: &Params) -> Feed<FollowLedger> {
        Feed::spawn(self.clone(), start, params.into())
    }

    /// Follows Harrowgate's open allocations and deposits, as only a builder may.
    pub fn sources_feed(&self) -> Feed<FollowSources> {
        Feed::spawn(self.clone(), FollowSources::default(), ())
    }

    /// The fault injector, which only a node under test has.
    pub fn injector(&self) -> Option<&Injector> {
        self.link.injector.as_ref()
    }

    /// Whether the fault injector wants this reply lost, for replies that leave by a public endpoint.
    pub fn drops_reply(&self, path: &str) -> bool {
        self.injector().is_some_and(|injector| injector.drops_reply(path))
    }

    /// Drops every connection, handler and listener, as the end of the process would.
    pub fn close(&self) {
        self.link.closed.cancel();
        self.routes.clear();
    }
}

impl std::fmt::Debug for Net {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Net({})", self.name())
    }
}
