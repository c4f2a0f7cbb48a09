//! The operator's side of starting a group.

use std::time::Duration;

use kestrel_net::{CallError, Net};
use kestrel_node::testing::TestCluster;
use kestrel_protocol::Role;
use tokio::time::{Instant, sleep};

use crate::{
    Identity,
    clock::confirm_time,
    identity::{Bootstrap, Found},
};

const LIMIT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Makes the replica `name` its group's first member, waiting up to a minute for it to answer. The
/// caller answers for the group's never having started from that point before. The voters
/// are the replicas of that group in the caller's topology. A restored group goes by the caller's clock.
pub async fn bootstrap(net: &Net, name: &str, order: &Bootstrap) -> Result<(), CallError> {
    let (deadline, topology) = (Instant::now() + LIMIT, net.topology());
    let group = topology.node(name).into_iter().flat_map(|it| topology.of_role(it.role));
    let order = &Found(order.clone(), group.map(|it| it.name.clone()).collect());
    loop {
        // Replicas whose clocks disagree wait, and say so in their status.
        if order.0.from.is_some() {
            confirm_time(net).await;
        }
        match net.peer(name).call(order, LIMIT).await {
            Err(CallError::Unavailable(_) | CallError::InDoubt(_)) if Instant::now() < deadline => {
                sleep(RETRY_AFTER).await;
            }
            answered => return answered,
        }
    }
}

/// Starts a new group on the replica `name` of a test's cluster.
#[doc(hidden)]
pub async fn bootstrap_for_test(cluster: &TestCluster, name: &str) {
    let operator = cluster.client("operator", Role::Operator);
    let order = Bootstrap { identity: Identity::random(), from: None };
    bootstrap(&operator, name, &order).await.expect("the replica is running, and empty");
}
