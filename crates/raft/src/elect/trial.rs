//! Measures how fast another follower can send to this replica.
//! [`kestrel_raft_rules::elect::width`] says when, and why.

use std::time::Duration;

use bytes::Bytes;
use kestrel_net::{Net, Peer};
use kestrel_protocol::{Role, call};
use kestrel_raft_rules::elect::width::WINDOW_MS;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::wire::client::CALL_LIMIT;

const LEAST_TRIAL_BYTES: u64 = 128 << 10;
const MOST_TRIAL_BYTES: u64 = 4 << 20;

/// Asks for this many bytes.
#[derive(Clone, Serialize, Deserialize)]
struct Sample(u64);
call!(Sample => Bytes, "/raft/Sample", &[Role::Log, Role::Ledger]);

pub fn serve(net: &Net) {
    net.handle(|_, Sample(bytes)| async move {
        Ok(vec![0; bytes.min(MOST_TRIAL_BYTES) as usize].into())
    });
}

/// The bytes a second at which `peer` sends to this replica. `None` if that is under twice `load`.
pub async fn try_out(peer: Peer, load: u64) -> Option<u64> {
    let peer = peer.for_bulk();
    let time = async |bytes| {
        let asked = Instant::now();
        peer.call(&Sample(bytes), CALL_LIMIT).await.ok().map(|_| asked.elapsed())
    };
    // The first call also connects.
    let round_trip = time(0).await?.min(time(0).await?);
    let bytes = (load * WINDOW_MS / 1_000).clamp(LEAST_TRIAL_BYTES, MOST_TRIAL_BYTES);
    let allowed = Duration::from_secs_f64(bytes as f64 / (2 * load) as f64).min(CALL_LIMIT);
    let took = timeout(round_trip + allowed, time(bytes)).await.ok()??;
    Some((bytes as f64 / took.saturating_sub(round_trip).as_secs_f64()) as u64)
}

#[cfg(test)]
mod tests {
    use kestrel_faults::{Fault, Injector};
    use kestrel_node::{
        Secrets,
        testing::{TestCluster, empty_genesis},
    };

    use super::*;

    #[tokio::test]
    async fn a_trial_passes_only_on_a_link_that_is_twice_as_wide_as_the_load() {
        const LOAD: u64 = 500_000;
        let (dir, injector) = (tempfile::tempdir().unwrap(), Injector::default());
        let nodes = [("a", Role::Log), ("b", Role::Log)];
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        let fellow = cluster.open("b", Secrets::default(), Some(injector.clone())).await;
        serve(&fellow.net);
        let peer = cluster.client("a", Role::Log).peer("b");
        let passes = async || try_out(peer.clone(), LOAD).await >= Some(2 * LOAD);
        // On a busy machine a trial can fail by chance.
        timeout(Duration::from_secs(60), async { while !passes().await {} }).await.unwrap();

        // This link needs 500 ms for a trial's bytes, which have 250 ms and a round trip. So it can
        // pass only if the machine has held up both earlier calls, and then it takes a second in all.
        let _cap = injector.inject(Fault::CappedLink { kbit_s: 4_000.try_into().unwrap() });
        for _ in 0..10 {
            let began = Instant::now();
            let has_passed = passes().await;
            assert!(
                !has_passed || began.elapsed() >= Duration::from_secs(1),
                "a narrow link passed"
            );
        }
    }
}
