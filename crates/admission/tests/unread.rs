//! Clients that ask for large replies and do not read them.

use std::time::Duration;

use jsonrpsee::RpcModule;
use kestrel_admission::jsonrpc::{self, Limits};
use kestrel_node::{
    Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::Role;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Far more than a socket's buffers take.
const REPLY_BYTES: usize = 24 << 20;
const LIMITS: Limits = Limits {
    request_bytes: 1 << 10,
    response_bytes: 32 << 20,
    unread_bytes: 64 << 20,
    batch_calls: 10,
    connections: 100,
    subscriptions_per_connection: 1,
    socket_buffer: 1,
};

/// Reads only far enough to see whether the call has a result, and keeps the connection.
async fn ask(address: &str, bytes: usize) -> (bool, TcpStream) {
    let body = format!(r#"{{"jsonrpc":"2.0","id":1,"method":"text","params":[{bytes}]}}"#);
    let head = "POST / HTTP/1.1\r\nhost: test\r\ncontent-type: application/json";
    let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut start = String::new();
    while !start.ends_with("result") && !start.ends_with("-32005") {
        start.push(stream.read_u8().await.unwrap().into());
    }
    (start.ends_with("result"), stream)
}

#[tokio::test]
async fn unread_replies_are_bounded_for_the_whole_port_and_small_ones_always_pass() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &[("rpc-1", Role::Rpc)]);
    let node = cluster.open("rpc-1", Secrets::default(), None).await;
    let mut methods = RpcModule::new(());
    methods.register_method("text", |params, _, _| "x".repeat(params.one().unwrap())).unwrap();
    node.serve_public(jsonrpc::router(methods, LIMITS, &node.net, "")).unwrap();
    let address = cluster.topology.nodes[0].url.as_ref().unwrap().trim_start_matches("http://");

    let mut hoarders = Vec::new();
    while let (true, stream) = ask(address, REPLY_BYTES).await {
        hoarders.push(stream);
        assert!(hoarders.len() < 8, "the node holds replies without bound");
    }
    assert!(hoarders.len() >= 2);
    assert!(ask(address, 10_000).await.0);

    drop(hoarders);
    let served_again = async { while !ask(address, REPLY_BYTES).await.0 {} };
    tokio::time::timeout(Duration::from_secs(60), served_again).await.unwrap();
}
