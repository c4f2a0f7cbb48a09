//! The other end is plain HTTP/2 over TLS, as in the releases up to 0.3.0.

use std::{convert::Infallible, sync::Arc};

use hyper::{client, server, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kestrel_protocol::{Call, Position, Role, log::GetLogEnd};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
};

use super::*;
use crate::{
    Net, NodeInfo, Topology,
    tls::{Authority, Identity},
};

const LIMIT: Duration = Duration::from_secs(60);

fn check(hello: Option<&str>) -> Result<(), CallError> {
    Refusals::default().check("log-1", "rpc-2", hello.map(str::as_bytes))
}

#[test]
fn one_shared_version_is_enough_and_a_refusal_names_both_ends() {
    for shared in ["4-4", "1-4", "4-9", "1-5", "4-5\nmore"] {
        assert_eq!(check(Some(shared)), Ok(()));
    }
    for foreign in ["1-3", "5-1", "4", "", "two-three"] {
        assert!(check(Some(foreign)).is_err(), "{foreign}");
    }
    for (hello, theirs) in [(None, "version 3 or earlier"), (Some("5-6"), "versions 5 to 6")] {
        let why = format!(
            "log-1 and rpc-2 cannot work together: log-1 supports protocol version 4, and \
                 rpc-2 supports protocol {theirs}"
        );
        assert_eq!(check(hello), Err(CallError::Unavailable(why)));
    }
}

/// The identities of `log-1` and `rpc-2`, their topology, and the first one's listener.
async fn two_nodes() -> ([Identity; 2], Topology, TcpListener) {
    let (authority, nodes) =
        (Authority::generate().unwrap(), [("log-1", Role::Log), ("rpc-2", Role::Rpc)]);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let info = |(name, role): (&str, Role)| NodeInfo {
        name: name.into(),
        role,
        host: name.into(),
        site: "main".into(),
        address: listener.local_addr().unwrap().to_string(),
        ops: String::new(),
        url: None,
        participant: None,
    };
    let topology = Topology::new(nodes.map(info).into());
    (nodes.map(|(name, role)| authority.issue(name, role).unwrap()), topology, listener)
}

#[tokio::test]
async fn an_earlier_releases_caller_reaches_no_handler_and_is_named() {
    let ([log, rpc], topology, listener) = two_nodes().await;
    let address = listener.local_addr().unwrap();
    let net = Net::new(&log, watch::channel(Arc::new(topology)).1, None).unwrap();
    let (called, mut calls) = mpsc::unbounded_channel();
    net.handle(move |_, GetLogEnd| {
        called.send(()).unwrap();
        async { Ok(Position(0)) }
    });
    net.listen(listener, None);

    let stream = TcpStream::connect(address).await.unwrap();
    let stream = rpc.connector().unwrap().connect("log-1".try_into().unwrap(), stream).await;
    let handshake =
        client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream.unwrap()));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("https://kestrel/kestrel{}", GetLogEnd::PATH));
    sender.send_request(request.body(String::new()).unwrap()).await.unwrap_err();

    let named = async {
        while net.incompatible().is_empty() {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(LIMIT, named).await.unwrap();
    assert_eq!(Err(CallError::Unavailable(net.incompatible()["rpc-2"].clone())), check(None));
    assert!(calls.try_recv().is_err());
}

#[tokio::test]
async fn an_earlier_releases_server_gets_no_request_and_is_named() {
    let ([log, rpc], topology, listener) = two_nodes().await;
    let (asked, mut paths) = mpsc::unbounded_channel();
    let server = tokio::spawn(async move {
        let stream = log.acceptor().unwrap().accept(listener.accept().await.unwrap().0).await;
        let service = service_fn(move |request: http::Request<_>| {
            asked.send(request.uri().path().to_owned()).unwrap();
            async { Ok::<_, Infallible>(http::Response::new(String::new())) }
        });
        let builder = server::conn::http2::Builder::new(TokioExecutor::new());
        builder.serve_connection(TokioIo::new(stream.unwrap()), service).await
    });
    let net = Net::client(&rpc, topology).unwrap();
    let why = "rpc-2 and log-1 cannot work together: rpc-2 supports protocol version 4, and log-1 \
               supports protocol version 3 or earlier";
    let reply = net.peer("log-1").call(&GetLogEnd, LIMIT).await;
    assert_eq!(reply, Err(CallError::Unavailable(why.into())));
    assert_eq!(net.incompatible()["log-1"], why);
    server.await.unwrap().unwrap_err();
    assert_eq!(paths.recv().await, None);
}
