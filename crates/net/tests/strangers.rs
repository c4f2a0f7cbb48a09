//! Connections that show no certificate. This lowers the process's limit on descriptors, so it has a
//! binary of its own.

use std::{fs::File, future::ready, time::Duration};

use kestrel_net::Caller;
use kestrel_node::{
    Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{Position, Role, log::GetLogEnd};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;

#[tokio::test]
async fn silent_strangers_leave_a_node_its_descriptors_and_its_callers() {
    let limit = Rlimit { current: Some(256), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let nodes = [("log", Role::Log), ("rpc", Role::Rpc)];
    let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
    let log = cluster.open("log", Secrets::default(), None).await;
    log.net.handle(|_: Caller, GetLogEnd| ready(Ok(Position(7))));

    // Both ends are in this process, so a node that kept them all would need 320 descriptors.
    let (address, mut strangers) = (&cluster.topology.node("log").unwrap().address, Vec::new());
    for _ in 0..160 {
        let stranger = TcpStream::connect(address).await;
        strangers.push(stranger.expect("the node has used up the descriptors"));
    }
    let rpc = cluster.client("rpc", Role::Rpc);
    assert_eq!(rpc.peer("log").call(&GetLogEnd, Duration::from_secs(60)).await, Ok(Position(7)));
    File::open("/dev/null").expect("the node has used up the descriptors");
}
