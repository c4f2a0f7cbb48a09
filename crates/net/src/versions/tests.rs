//! The other end is plain HTTP/2 over TLS, which sends no version, as release 0.1.0 does.

use std::{convert::Infallible, sync::Arc};

use hyper::{client, server, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kestrel_protocol::{Call, Position, Role, log::GetLogEnd};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
};
use tonic::{Status, body::Body};

use super::*;
use crate::{
    Net, NodeInfo, Topology,
    tls::{Authority, Identity},
};

const LIMIT: Duration = Duration::from_secs(60);

fn check(header: Option<&'static str>) -> Result<(), CallError> {
    let header = header.map(|text| (HEADER.try_into().unwrap(), HeaderValue::from_static(text)));
    Refusals::default().check("log-1", "rpc-2", &header.into_iter().collect())
}

#[test]
fn one_shared_version_is_enough_and_a_refusal_names_both_ends() {
    for shared in ["4-4", "1-4", "4-9", "1-5"] {
        assert_eq!(check(Some(shared)), Ok(()));
    }
    for foreign in ["1-3", "5-1", "4", "", "two-three"] {
        assert!(check(Some(foreign)).is_err(), "{foreign}");
    }
    for (header, theirs) in [(None, "version 1"), (Some("5-6"), "versions 5 to 6")] {
        let why = format!(
            "log-1 and rpc-2 cannot work together: log-1 supports protocol version 4, and \
                 rpc-2 supports protocol {theirs}"
        );
        assert_eq!(check(header), Err(CallError::Unavailable(why)));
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
async fn a_caller_of_version_1_reaches_no_handler_and_is_told_why() {
    let ([log, rpc], topology, listener) = two_nodes().await;
    let address = listener.local_addr().unwrap();
    let net = Net::new(&log, watch::channel(Arc::new(topology)).1, None).unwrap();
    net.handle(|_, GetLogEnd| async { Ok(Position(0)) });
    net.listen(listener, None);

    let stream = TcpStream::connect(address).await.unwrap();
    let stream = rpc.connector().unwrap().connect("log-1".try_into().unwrap(), stream).await;
    let handshake =
        client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream.unwrap()));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("https://kestrel{}", GetLogEnd::PATH));
    let response = sender.send_request(request.body(Body::empty()).unwrap()).await.unwrap();

    let refusal = CallError::from(Status::from_header_map(response.headers()).unwrap());
    assert_eq!(Err(refusal.clone()), check(None));
    assert_eq!(CallError::Unavailable(net.incompatible()["rpc-2"].clone()), refusal);
}

#[tokio::test]
async fn a_server_of_version_1_is_sent_no_path_that_it_serves_and_is_not_believed() {
    let ([log, rpc], topology, listener) = two_nodes().await;
    let (asked, mut paths) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let stream = log.acceptor().unwrap().accept(listener.accept().await.unwrap().0).await;
        let service = service_fn(move |request: http::Request<_>| {
            asked.send(request.uri().path().to_owned()).unwrap();
            async { Ok::<_, Infallible>(Status::ok("").into_http::<Body>()) }
        });
        let builder = server::conn::http2::Builder::new(TokioExecutor::new());
        builder.serve_connection(TokioIo::new(stream.unwrap()), service).await
    });
    let net = Net::client(&rpc, topology).unwrap();
    let why = "rpc-2 and log-1 cannot work together: rpc-2 supports protocol version 4, and log-1 \
               supports protocol version 1";
    let reply = net.peer("log-1").call(&GetLogEnd, LIMIT).await;
    assert_eq!(reply, Err(CallError::Unavailable(why.into())));
    assert_eq!(net.incompatible()["log-1"], why);
    assert_ne!(paths.recv().await.unwrap(), GetLogEnd::PATH);
}
