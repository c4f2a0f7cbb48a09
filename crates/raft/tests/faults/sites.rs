//! Reads at a follower that is far from its leader, which asks the voters itself.

use std::time::Duration;

use kestrel_faults::{Fault, Syncs};
use kestrel_raft::Identity;

use crate::{
    group::{Group, eventually, name},
    reads::ROUNDS,
};

impl Group {
    /// Each member is at a site of its own, 20 ms from the others.
    async fn at_sites(size: usize) -> Self {
        let mut group = Self::lay_out(size);
        group.cluster.topology.nodes.iter_mut().for_each(|node| node.site = node.name.clone());
        group.cluster.publish_topology();
        let distance = Fault::SlowLink { delay_ms: 5, except: ["test".to_owned()].into() };
        for member in 0..size {
            group.inject_as("distance", member, &distance);
            group.start(member);
        }
        group.bootstrap(0, Identity::random(), None).await;
        group.verify().await;
        group
    }
}

#[tokio::test]
async fn a_far_follower_shows_each_write_at_once_after_a_round_of_its_own() {
    let group = Group::at_sites(3).await;
    let follower = group.roles().await.1[0];
    let before = group.counter(follower, ROUNDS).await;
    for _ in 0..20 {
        group.client.put(1, 100).await;
        eventually("a read", async || group.client.try_read(follower).await.ok()).await;
    }
    assert!(group.counter(follower, ROUNDS).await >= before + 10);
}

#[tokio::test]
async fn a_far_follower_that_is_cut_off_with_its_leader_reads_nothing_stale() {
    let group = Group::at_sites(5).await;
    // Slow syncs teach the two to be patient, so they still answer once the others have gone on.
    let slow = Fault::SlowSync { delay_ms: 3_000, only: Syncs::of(".wal") };
    (0..5).for_each(|member| group.inject(member, slow.clone()));
    group.client.put(1, 100).await;
    group.client.put(1, 100).await;
    let (leader, followers) = group.roles().await;
    let (&follower, others) = followers.split_first().unwrap();
    let names = Vec::from_iter(others.iter().copied().map(name));
    [leader, follower].into_iter().for_each(|member| group.inject(member, Fault::cut(&names)));
    others.iter().for_each(|member| group.heal(*member));
    let write = async || group.client.try_put(others[0], Duration::from_secs(10)).await.ok();
    eventually("the others to take a write", write).await;
    assert!(group.client.try_read(follower).await.is_err());
}
