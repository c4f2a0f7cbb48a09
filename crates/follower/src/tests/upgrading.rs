//! Following and replaying a chain that began under protocol version 1.

use kestrel_chain::StateView;
use kestrel_chain::testing::Wallet;
use tokio::time::timeout;

use super::History;
use super::cluster::{Cluster, LIMIT, OPTIONS, store};
use crate::Replay;

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_crosses_to_version_2_from_before_at_and_after_the_last_old_block() {
    let cluster = Cluster::new(History::across_the_upgrade()).await;
    let history = cluster.history();
    assert_eq!(history.blocks[1].refusals.len(), 1);
    assert_eq!(history.head().account(Wallet::new(1).address).nonce, 0, "it stays refused");
    for start in [2, 3, 4] {
        let node = cluster.open("new").await;
        store(&node, &history, start);
        assert_eq!(cluster.catch_up(&node, OPTIONS).await.0, start as u64);
        node.net.close();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_gives_every_block_of_both_versions_with_its_range_of_the_log() {
    let cluster = Cluster::new(History::across_the_upgrade()).await;
    let blocks = &cluster.history().blocks;
    let mut replay = Replay::new(&cluster.open("new").await.net, blocks[0].clone());
    for [parent, block] in blocks.array_windows() {
        let replayed = timeout(LIMIT, replay.next()).await.unwrap().unwrap();
        assert_eq!((replayed.parent.hash(), replayed.block.hash()), (parent.hash(), block.hash()));
        assert_eq!(replayed.steps.len() as u64, block.end().0 - parent.end().0);
    }
}
