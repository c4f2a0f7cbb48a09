//! A caller and a server of two releases, of which the later has added fields, a variant and a call.

use std::time::Duration;

use kestrel_net::{CallError, Peer};
use kestrel_node::{
    Node, Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{Role, call};
use kestrel_virtual_time as _;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OldOrder {
    jobs: Vec<OldJob>,
    id: u64,
}
call!(OldOrder => OldOrder, "/test/Order", &[Role::Rpc]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum OldJob {
    Prove { block: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct NewOrder {
    jobs: Vec<NewJob>,
    id: u64,
    #[serde(default)]
    site: Option<String>,
}
call!(NewOrder => NewOrder, "/test/Order", &[Role::Rpc]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum NewJob {
    Prove {
        block: u64,
        #[serde(default)]
        lease_ms: u64,
    },
    Drain,
}

#[derive(Clone, Serialize, Deserialize)]
struct NewCall;
call!(NewCall => (), "/test/New", &[Role::Rpc]);

fn old_order() -> OldOrder {
    OldOrder { jobs: [1, 2].map(|block| OldJob::Prove { block }).into(), id: 7 }
}

fn new_order(lease_ms: u64, site: Option<&str>) -> NewOrder {
    let jobs = [1, 2].map(|block| NewJob::Prove { block, lease_ms }).into();
    NewOrder { jobs, id: 7, site: site.map(Into::into) }
}

async fn start() -> (Node, Peer, TempDir) {
    let dir = TempDir::new().unwrap();
    let nodes = [("builder", Role::Builder), ("rpc", Role::Rpc)];
    let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
    let server = cluster.open("builder", Secrets::default(), None).await;
    (server, cluster.client("rpc", Role::Rpc).peer("builder"), dir)
}

#[tokio::test]
async fn an_older_server_skips_new_fields_and_its_reply_gets_their_defaults() {
    let (server, peer, _dir) = start().await;
    server.net.handle(|_, order: OldOrder| async { Ok(order) });
    assert_eq!(peer.call(&new_order(900, Some("east")), LIMIT).await, Ok(new_order(0, None)));
}

#[tokio::test]
async fn a_newer_server_takes_defaults_and_its_caller_skips_new_fields() {
    let (server, peer, _dir) = start().await;
    server.net.handle(|_, order: NewOrder| async move {
        assert_eq!(order, new_order(0, None));
        Ok(new_order(900, Some("east")))
    });
    assert_eq!(peer.call(&old_order(), LIMIT).await, Ok(old_order()));
}

#[tokio::test]
async fn an_older_server_fails_a_new_variant_or_call_and_goes_on_serving() {
    let (server, peer, _dir) = start().await;
    server.net.handle(|_, order: OldOrder| async { Ok(order) });
    let drain = NewOrder { jobs: vec![NewJob::Drain], ..new_order(0, None) };
    assert!(peer.call(&drain, LIMIT).await.is_err());
    assert!(matches!(peer.call(&NewCall, LIMIT).await, Err(CallError::Unavailable(_))));
    assert_eq!(peer.call(&old_order(), LIMIT).await, Ok(old_order()));
}

#[derive(Clone, Serialize, Deserialize)]
struct OldAsk;
call!(OldAsk => Option<(u64, bool)>, "/test/Ask", &[Role::Rpc]);

#[derive(Clone, Serialize, Deserialize)]
struct NewAsk {
    #[serde(default)]
    site: String,
}
call!(NewAsk => NewAnswer, "/test/Ask", &[Role::Rpc]);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct NewAnswer {
    found: Option<(u64, bool)>,
    #[serde(default)]
    site: String,
}

#[tokio::test]
async fn a_request_with_no_fields_and_a_bare_reply_gain_fields_too() {
    let ((server, peer, _dir), found) = (start().await, Some((7, true)));
    server.net.handle(move |_, OldAsk| async move { Ok(found) });
    let answer = peer.call(&NewAsk { site: "east".into() }, LIMIT).await;
    assert_eq!(answer, Ok(NewAnswer { found, site: String::new() }));

    server.net.handle(move |_, NewAsk { site }| async move {
        assert_eq!(site, "");
        Ok(NewAnswer { found, site: "west".into() })
    });
    assert_eq!(peer.call(&OldAsk, LIMIT).await, Ok(found));
}
