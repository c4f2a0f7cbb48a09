//! Honest relays that stop and come back.

use kestrel_protocol::Role;

use crate::cluster::{Cluster, Reached, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn followers_miss_nothing_and_return_to_the_relays() {
    let cluster = Cluster::start().await;
    let mut running = Vec::new();
    for name in &cluster.relays {
        running.push(cluster.open_relay(name).await);
    }

    // These start before the relays' memory of the log, so they begin on the replica.
    let names = cluster.verifiers[..12].iter();
    let nets: Vec<_> = names.map(|name| cluster.nodes.client(name, Role::Verifier)).collect();
    let all: Vec<_> = nets.iter().map(|net| Reached::follow(net, &cluster.genesis)).collect();
    Reached::all_move_on(&all, "followers start").await;
    eventually("followers move to the relays", || cluster.direct() == 0).await;

    running[0].net.close();
    Reached::all_move_on(&all, "followers outlive one relay").await;
    eventually("the other relays take its followers", || cluster.direct() == 0).await;

    running.into_iter().for_each(|relay| relay.net.close());
    Reached::all_move_on(&all, "followers outlive every relay").await;
    eventually("followers use the replicas", || cluster.direct() == 2 * all.len()).await;

    let _back = (cluster.open_relay("rpc-0").await, cluster.open_relay("rpc-1").await);
    eventually("followers return to the relays", || cluster.direct() == 0).await;
    Reached::all_move_on(&all, "followers carry on").await;
    assert!(nets.iter().all(|net| net.accused().is_empty()));
}
