//! A public port with a few methods, and clients that behave well and badly.

mod batches;
mod frames;
mod hoarding;
mod plain;
mod protocol;
mod proxies;
mod streams;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use hyper_util::rt::{TokioExecutor, TokioIo};
use jsonrpsee::types::{ErrorObject, ErrorObjectOwned};
use kestrel_admission::{
    Client, Settings,
    jsonrpc::{Json, Limits, Methods, Service, SubscriptionNames, Tokens, push},
};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::Role;
use kestrel_virtual_time as _;
use serde_json::{Value, json, value::to_raw_value};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

const LIMITS: Limits = Limits {
    request_bytes: 4 << 20,
    response_bytes: 32 << 20,
    batch_calls: 10,
    subscriptions_per_connection: 4,
    socket_requests: 4,
};
const PAGE_BYTES: usize = 4 << 20;
/// It only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(60);

struct Port {
    address: String,
    _node: Node,
    _dir: TempDir,
}

struct OneToken;

impl Tokens for OneToken {
    fn hash(&self, token: &str) -> [u8; 32] {
        [u8::from(token == "valid"); 32]
    }

    fn check(&self, hash: Option<[u8; 32]>) -> BoxFuture<'_, Result<[u8; 32], ErrorObjectOwned>> {
        let refusal = ErrorObject::owned(-32001, "unauthenticated", None::<()>);
        std::future::ready(hash.filter(|hash| hash[0] == 1).ok_or(refusal)).boxed()
    }
}

fn text(bytes: usize) -> Json {
    to_raw_value(&"x".repeat(bytes)).unwrap()
}

/// `text` answers with so many bytes. `subscribe` pushes so many messages of so many, and then fails.
fn methods() -> Methods {
    let mut methods = Methods::default();
    methods.add("text", async |_, params| Ok(text(params.one()?)));
    methods.add("client", async |request, _| match request.client {
        Client::Address(address) => Ok(to_raw_value(&address).unwrap()),
        _ => Ok(text(0)),
    });
    let names = SubscriptionNames {
        subscribe: "subscribe",
        notification: "message",
        unsubscribe: "unsubscribe",
        can_notify_error: false,
    };
    methods.add_subscription(names, async |_, params| {
        let (count, bytes, fails): (u64, usize, bool) = params.parse()?;
        Ok(push(async move |sink| {
            for _ in 0..count {
                sink.send(text(bytes)).await;
            }
            if fails { Err("it cannot go on".into()) } else { std::future::pending().await }
        }))
    });
    methods
}

impl Port {
    /// `settings` are as in a node's config.
    async fn start(settings: Value, tokens: Option<Arc<dyn Tokens>>) -> Self {
        Self::serving(methods(), settings, tokens).await
    }

    async fn serving(methods: Methods, settings: Value, tokens: Option<Arc<dyn Tokens>>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &[("rpc-1", Role::Rpc)]);
        let mut node = cluster.open("rpc-1", Secrets::default(), None).await;
        node.limits = serde_json::from_value::<Settings>(settings).unwrap();
        node.health.set_ready(true);
        let service = Service { methods, limits: LIMITS, tokens, losable: "" };
        let page = axum::routing::get(async || vec![0_u8; PAGE_BYTES]);
        node.serve_public(
            service.site(&node.limits, &node.net).map_router(|it| it.route("/page", page)),
        )
        .unwrap();
        let address = cluster.topology.nodes[0].url.as_ref().unwrap().replace("http://", "");
        Self { address, _node: node, _dir: dir }
    }

    async fn connect(&self) -> Peer {
        Peer(BufReader::new(TcpStream::connect(&self.address).await.unwrap()))
    }

    /// Sends the head of a request alone.
    async fn announce(&self, headers: &str, bytes: usize) -> Peer {
        let mut peer = self.connect().await;
        let head = "POST / HTTP/1.1\r\nhost: test\r\ncontent-type: application/json";
        peer.write(format!("{head}\r\n{headers}content-length: {bytes}\r\n\r\n")).await;
        peer
    }

    async fn post(&self, headers: &str, body: impl ToString) -> Peer {
        let body = body.to_string();
        let mut peer = self.announce(headers, body.len()).await;
        peer.write(body).await;
        peer
    }

    async fn http2(&self) -> hyper::client::conn::http2::SendRequest<axum::body::Body> {
        let stream = TokioIo::new(TcpStream::connect(&self.address).await.unwrap());
        let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        sender
    }

    async fn websocket(&self) -> Peer {
        let mut peer = self.connect().await;
        let upgrade = "upgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-version: 13";
        let key = "sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==";
        peer.write(format!("GET / HTTP/1.1\r\nhost: test\r\n{upgrade}\r\n{key}\r\n\r\n")).await;
        assert_eq!(peer.head().await.0, 101);
        peer
    }
}

fn call(id: u32, method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params })
}

/// A client that speaks the protocols by hand, so that it can stop anywhere.
struct Peer(BufReader<TcpStream>);

impl Peer {
    async fn write(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    /// A reply's status and length.
    async fn head(&mut self) -> (u16, usize) {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            let read = tokio::time::timeout(TIMEOUT, self.0.read_line(&mut head)).await;
            assert!(read.unwrap().unwrap() > 0, "it closed after {head:?}");
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        (head[9..12].parse().unwrap(), length.map_or(0, |length| length.parse().unwrap()))
    }

    async fn reply(&mut self) -> Value {
        let mut body = vec![0; self.head().await.1];
        self.0.read_exact(&mut body).await.unwrap();
        serde_json::from_slice(&body).unwrap()
    }

    /// `first` is the byte with the final bit and the opcode. The mask is zero.
    async fn start_frame(&mut self, first: u8, length: usize) {
        let length = match u8::try_from(length) {
            Ok(short @ ..126) => vec![0x80 | short],
            _ => [&[0xff][..], &(length as u64).to_be_bytes()].concat(),
        };
        self.write([&[first][..], &length, &[0; 4]].concat()).await;
    }

    async fn send_frame(&mut self, first: u8, payload: &str) {
        self.start_frame(first, payload.len()).await;
        self.write(payload).await;
    }

    /// The opcode and the payload.
    async fn frame(&mut self) -> (u8, Vec<u8>) {
        let start = tokio::time::timeout(TIMEOUT, self.0.read_u16()).await.unwrap().unwrap();
        let length = match start & 0x7f {
            126 => self.0.read_u16().await.unwrap().into(),
            127 => self.0.read_u64().await.unwrap() as usize,
            short => short.into(),
        };
        let mut payload = vec![0; length];
        self.0.read_exact(&mut payload).await.unwrap();
        ((start >> 8) as u8 & 0xf, payload)
    }

    async fn message(&mut self) -> Value {
        serde_json::from_slice(&self.frame().await.1).unwrap()
    }

    async fn until_closed(mut self) {
        let mut sink = tokio::io::sink();
        let _ =
            tokio::time::timeout(TIMEOUT, tokio::io::copy(&mut self.0, &mut sink)).await.unwrap();
    }
}
