//! What a load balancer does for stock wallets: it checks each rpc node's `/ready`, and gives a
//! request to one that passes. It runs inside the generator, so that it adds no hop of its own.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use anyhow::Context;
use http::{Request, Response, Uri};
use hyper::{
    body::Incoming,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kestrel_access::token::HEADER;
use parking_lot::Mutex;
use reqwest::Url;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpSocket,
    sync::Notify,
    time::timeout,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{ClientConfig, client::Resumption, pki_types::ServerName},
};

use super::{
    Api,
    readiness::{Checks, Readiness},
};
use crate::workload::StockWallets;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The TLS sessions that one client keeps. rustls allows a server for each eight, and keeps one spare.
const SESSIONS: usize = 64;

pub struct Balancer {
    nodes: Vec<Node>,
    settings: StockWallets,
    readiness: Readiness,
    tls: ClientConfig,
    homes: AtomicU32,
}

struct Node {
    url: Url,
    address: SocketAddr,
    /// If it speaks TLS.
    tls_name: Option<ServerName<'static>>,
    calls_ended: Notify,
    /// Free places on open connections.
    spare: Mutex<Vec<Sender>>,
    /// Those who would share a connection wait for one to open, and do not each open another.
    is_opening: AtomicBool,
    opened: Notify,
}

/// The one attempt to connect to a node that is under way.
struct Opening<'a>(&'a Node);

impl<'a> Opening<'a> {
    fn begin(node: &'a Node) -> Option<Self> {
        (!node.is_opening.swap(true, SeqCst)).then(|| Self(node))
    }
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        self.0.is_opening.store(false, SeqCst);
        self.0.opened.notify_waiters();
    }
}

enum Sender {
    Own(http1::SendRequest<String>),
    Shared(http2::SendRequest<String>),
}

/// One client's place on a connection. It has one request at a time.
pub struct Place {
    node: usize,
    sender: Sender,
}

/// A client keeps its address when it connects again, and the address decides which node it tries first.
pub struct Home {
    number: u32,
    /// It can resume only sessions of its own, so every new wallet costs a whole handshake.
    tls: OnceLock<TlsConnector>,
}

impl Balancer {
    pub fn new(api: &Api, settings: StockWallets) -> anyhow::Result<Self> {
        let node = |text: &String| {
            let url = Url::parse(text)?;
            let address = *url.socket_addrs(|| None)?.first().context("it has no address")?;
            let name = url.host_str().unwrap_or_default().trim_matches(['[', ']']).to_owned();
            let name = ServerName::try_from(name)?;
            let tls_name = (url.scheme() == "https").then_some(name);
            let (calls_ended, spare, is_opening, opened) = Default::default();
            anyhow::Ok(Node { url, address, tls_name, calls_ended, spare, is_opening, opened })
        };
        let nodes = api.cluster.rpc.iter().map(|url| node(url).with_context(|| url.clone()));
        let nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
        let readiness = Readiness::new(api.http.clone(), nodes.iter().map(|it| &it.url));
        let mut tls = api.tls.clone();
        let protocol = if settings.wallets_per_connection > 1 { "h2" } else { "http/1.1" };
        tls.alpn_protocols = vec![protocol.into()];
        Ok(Self { nodes, settings, readiness, tls, homes: 0.into() })
    }

    pub async fn check_health(self: Arc<Self>) {
        let StockWallets { check_interval_ms, check_timeout_ms, ends_calls, .. } = self.settings;
        let [gap, limit] =
            [check_interval_ms, check_timeout_ms].map(|ms| Duration::from_millis(ms.into()));
        let on_silence = |node: usize| {
            if ends_calls {
                self.nodes[node].calls_ended.notify_waiters();
            }
        };
        self.readiness.watch(Checks { gap, limit }, on_silence).await;
    }

    pub fn new_home(&self) -> Home {
        Home { number: self.homes.fetch_add(1, Relaxed), tls: OnceLock::new() }
    }

    fn new_connector(&self) -> TlsConnector {
        let mut config = self.tls.clone();
        config.resumption = Resumption::in_memory_sessions(SESSIONS);
        Arc::new(config).into()
    }

    /// Keeps `place` if it is still good, and otherwise finds one at the next node that lets it in.
    /// A client that `reuses` takes a connection that another has left.
    pub async fn place(
        &self,
        place: Option<Place>,
        home: &Home,
        reuses: bool,
    ) -> io::Result<Place> {
        if let Some(place) =
            place.filter(|it| self.readiness.may_use(it.node) && !it.sender.is_closed())
        {
            return Ok(place);
        }
        let mut usable =
            Vec::from_iter((0..self.nodes.len()).filter(|node| self.readiness.may_use(*node)));
        let turn = home.number as usize % usable.len().max(1);
        usable.rotate_left(turn);
        // The clients of a node that has just died spread over all the others.
        if let [_, others @ ..] = &mut usable[..] {
            let turn = home.number as usize / (others.len() + 1) % others.len().max(1);
            others.rotate_left(turn);
        }
        let mut failure = io::ErrorKind::NotConnected.into();
        for node in usable {
            match timeout(CONNECT_TIMEOUT, self.sender(&self.nodes[node], home, reuses)).await {
                Ok(Ok(sender)) => return Ok(Place { node, sender }),
                Ok(Err(error)) => failure = error,
                Err(late) => failure = late.into(),
            }
        }
        Err(failure)
    }

    /// Takes back a place whose client has done.
    pub fn leave(&self, place: Place, reuses: bool) {
        if reuses || place.is_shared() {
            self.nodes[place.node].spare.lock().push(place.sender);
        }
    }

    async fn sender(&self, node: &Node, home: &Home, reuses: bool) -> io::Result<Sender> {
        let is_shared = self.settings.wallets_per_connection > 1;
        let spare = || std::iter::from_fn(|| node.spare.lock().pop()).find(|it| !it.is_closed());
        if let Some(sender) = (reuses || is_shared).then(spare).flatten() {
            return Ok(sender);
        }
        if !is_shared {
            return Box::pin(self.connect(node, home)).await;
        }
        // All who wait go on together. In a lock's queue, each would wait for a turn of every one before it.
        loop {
            let opened = node.opened.notified();
            if let Some(sender) = spare() {
                return Ok(sender);
            }
            if let Some(_opening) = Opening::begin(node) {
                return Box::pin(self.connect(node, home)).await;
            }
            opened.await;
        }
    }

    async fn connect(&self, node: &Node, home: &Home) -> io::Result<Sender> {
        let socket =
            if node.address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A node shares itself out by address, and real wallets have many.
        if node.address.is_ipv4() && node.address.ip().is_loopback() && cfg!(target_os = "linux") {
            let [_, top, high, low] = home.number.to_be_bytes();
            socket.bind((Ipv4Addr::new(127, 1 + top % 128, high, low), 0).into())?;
        }
        socket.set_nodelay(true)?;
        let stream = socket.connect(node.address).await?;
        match &node.tls_name {
            Some(name) => {
                let tls = home.tls.get_or_init(|| self.new_connector());
                self.speak(node, tls.connect(name.clone(), stream).await?).await
            }
            None => self.speak(node, stream).await,
        }
        .map_err(io::Error::other)
    }

    async fn speak(
        &self,
        node: &Node,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> hyper::Result<Sender> {
        if self.settings.wallets_per_connection == 1 {
            let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            return Ok(Sender::Own(sender));
        }
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let others =
            (1..self.settings.wallets_per_connection).map(|_| Sender::Shared(sender.clone()));
        node.spare.lock().extend(others);
        Ok(Sender::Shared(sender))
    }

    /// `None` if the connection broke, or the balancer ended the call.
    pub async fn post(
        &self,
        place: &mut Place,
        (path, token): (&'static str, Option<&str>),
        body: String,
    ) -> Option<Response<Incoming>> {
        let ended = self.nodes[place.node].calls_ended.notified();
        tokio::select! {
            response = self.request(place, (path, token), body) => response.ok(),
            () = ended, if self.settings.ends_calls => None,
        }
    }

    async fn request(
        &self,
        place: &mut Place,
        (path, token): (&'static str, Option<&str>),
        body: String,
    ) -> hyper::Result<Response<Incoming>> {
        let url = &self.nodes[place.node].url;
        let request = Request::post(path)
            .header("content-type", "application/json")
            .header("accept-encoding", "gzip, deflate");
        let request = token.into_iter().fold(request, |it, token| it.header(HEADER, token));
        match &mut place.sender {
            Sender::Own(sender) => {
                sender.ready().await?;
                let request = request.header("host", url.authority()).body(body);
                sender.send_request(request.expect("its parts are valid")).await
            }
            Sender::Shared(sender) => {
                let uri = Uri::builder().scheme(url.scheme()).authority(url.authority());
                let request = request.uri(uri.path_and_query(path).build().expect("it is a URL"));
                sender.send_request(request.body(body).expect("its parts are valid")).await
            }
        }
    }
}

impl Place {
    pub fn node(&self) -> usize {
        self.node
    }

    pub fn is_shared(&self) -> bool {
        matches!(self.sender, Sender::Shared(_))
    }
}

impl Sender {
    fn is_closed(&self) -> bool {
        match self {
            Self::Own(sender) => sender.is_closed(),
            Self::Shared(sender) => sender.is_closed(),
        }
    }
}
