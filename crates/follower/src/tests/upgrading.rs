//! Following and replaying a chain that began under protocol version 1.

use std::time::Duration;

use futures::{StreamExt, stream};
use kestrel_chain::StateView;
use kestrel_chain::testing::Wallet;
use kestrel_protocol::Position;
use kestrel_protocol::log::{FollowLog, LogBatch};
use tokio::time::{sleep, timeout};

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

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_reads_the_old_log_for_as_long_as_records_come_and_no_longer() {
    const SILENCE: Duration = Duration::from_secs(3);
    let cluster = Cluster::new(History::across_the_upgrade()).await;
    let history = cluster.history();
    let last_old = history.blocks.iter().rfind(|block| block.manifest.version() == 1).unwrap();
    let (old_end, end) =
        (last_old.end().0, history.blocks[last_old.header.number as usize + 1].end());
    // The old log takes twice the limit. After one more block there are only heartbeats.
    let served = history.clone();
    cluster.net.handle_stream(move |_, FollowLog { from }| {
        let served = served.clone();
        let batches = stream::iter(from.0..).then(move |at| {
            let first = Position(at.min(end.0));
            let records = Vec::from_iter((at < end.0).then(|| served.records[at as usize].clone()));
            async move {
                let slowly = 2 * SILENCE / old_end as u32;
                sleep(if at < old_end { slowly } else { Duration::from_millis(10) }).await;
                Ok(LogBatch { first, records, end, generation: 0 })
            }
        });
        async { Ok(batches) }
    });
    let mut replay = Replay::new(&cluster.open("new").await.net, last_old.clone());
    let first = replay.next_unless_silent(SILENCE).await.unwrap().unwrap();
    assert_eq!(first.block.end(), end);
    assert!(timeout(LIMIT, replay.next_unless_silent(SILENCE)).await.unwrap().is_err());
}
