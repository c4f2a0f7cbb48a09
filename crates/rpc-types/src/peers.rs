//! Asks a few other nodes the same question.

use std::{future::ready, time::Duration};

use futures::{
    StreamExt,
    stream::{BoxStream, FuturesUnordered},
};
use kestrel_net::Net;
use kestrel_protocol::{Call, Role};
use rand::seq::IteratorRandom;

const PEERS_ASKED: usize = 3;
/// It covers a link of a second each way.
pub const ANSWER_LIMIT: Duration = Duration::from_millis(2_500);

/// The answers of a few other nodes of a role, as they come.
pub fn ask_peers<C: Call + Clone>(net: &Net, role: Role, call: C) -> BoxStream<'_, C::Reply> {
    let topology = net.topology();
    let others = topology.of_role(role).filter(|node| node.name != net.name());
    let peers = others.map(|node| &node.name).choose_multiple(&mut rand::rng(), PEERS_ASKED);
    let ask = |name: &String| {
        let (peer, call) = (net.peer(name), call.clone());
        async move { peer.call(&call, ANSWER_LIMIT).await.ok() }
    };
    FuturesUnordered::from_iter(peers.into_iter().map(ask)).filter_map(ready).boxed()
}
