//! A feed that is too fast for one connection.

use std::time::Duration;

use futures::{StreamExt, stream};
use kestrel_net::CallError;
use kestrel_node::{
    Secrets,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::{
    Position, Role,
    log::{Entry, FollowLog, LogBatch, Record, SignedTx},
};
use tokio::time::timeout;

/// Two of three are large.
fn record(position: u64) -> Record {
    let (hash, sender, key, origin) = Default::default();
    let raw = vec![position as u8; if position.is_multiple_of(3) { 10 } else { 400_000 }].into();
    Record {
        timestamp_ms: position,
        entry: Entry::Transaction(SignedTx { hash, sender, key, raw, origin }),
    }
}

async fn striped_items(ops: &str) -> u64 {
    crate::counters::read(ops, "kestrel_net_striped_items_total").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fast_feed_spreads_over_stripes_and_stays_in_order_when_its_streams_break() {
    let dir = tempfile::tempdir().unwrap();
    let nodes = [("log", Role::Log), ("rpc", Role::Rpc)];
    let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
    let log = cluster.open("log", Secrets::default(), None).await;
    log.net.handle_stream(|_, FollowLog { from }| async move {
        let batch = |at| {
            let (first, end) = (Position(at), Position(at + 1));
            Ok(LogBatch { first, records: vec![record(at)], end, generation: 0 })
        };
        let gone = Err(CallError::Unavailable("gone".into()));
        Ok(stream::iter(from.0..from.0 + 400).map(batch).chain(stream::iter([gone])))
    });
    let rpc = cluster.open("rpc", Secrets::default(), None).await;
    let mut feed = rpc.net.feed(FollowLog { from: Position(0) });
    let read = async {
        let (mut position, mut streams) = (0, 0);
        while streams < 3 || striped_items(&cluster.topology.nodes[0].ops).await < 100 {
            for _ in 0..100 {
                assert!(feed.next().await.records == [record(position)], "record {position}");
                (position, streams) = (position + 1, streams + u64::from(feed.has_resumed()));
            }
        }
    };
    timeout(Duration::from_secs(120), read).await.expect("no item went on a stripe");
    assert!(rpc.net.accused().is_empty(), "a batch came out of order");
}
