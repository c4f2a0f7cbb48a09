//! What Harrowgate has committed, and whether the log still has the records behind it.

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use kestrel_chain::Step;
use kestrel_net::{Feed, Net};
use kestrel_node::Node;
use kestrel_protocol::{
    Params, Position, Proposal,
    ledger::{FollowLedger, Heartbeat},
    log::FollowLog,
};

/// Harrowgate's signed commits, from block `first` on, which is at least 1.
pub fn commits(node: &Node, first: u64) -> BoxStream<'static, Proposal> {
    commits_through(&node.net, &node.genesis.params, first)
}

/// As [`commits`], for a command.
pub fn commits_through(net: &Net, params: &Params, first: u64) -> BoxStream<'static, Proposal> {
    let start = FollowLedger { commit: first, holds_epoch: 0, holds_len: 0 };
    let next = |mut feed: Feed<FollowLedger>| async move {
        Some((stream::iter(feed.next().await.update.commits), feed))
    };
    stream::unfold(net.ledger_feed(start, params), next).flatten().boxed()
}

/// Whether the log has other records than those that block `head` was made from. A log loses
/// records only from its end, so if it has lost any that are committed, some are this block's.
/// It waits until the log has grown as far as the block.
pub(super) async fn log_contradicts(node: &Node, head: &Heartbeat) -> bool {
    let first = head.number.saturating_sub(1).max(1);
    let wanted = commits(node, first).take((head.number + 1 - first) as usize);
    let mut blocks: Vec<_> = wanted.map(|commit| commit.manifest).collect().await;
    let (block, parent) = (blocks.pop(), blocks.pop());
    // Genesis has no records, and a manifest of version 1 has no hash of them.
    let Some(block) = block.as_ref().and_then(|block| block.v2()) else { return false };
    let start = parent.as_ref().map_or(Position(0), |parent| parent.end());
    let parent_log = parent.as_ref().and_then(|it| it.v2()).map(|it| it.log).unwrap_or_default();

    let (mut feed, mut steps) = (node.net.feed(FollowLog { from: start }), Vec::new());
    while start.0 + (steps.len() as u64) < block.end.0 {
        let batch = feed.next().await;
        let records = (batch.first.0..block.end.0).map(Position).zip(&batch.records);
        steps.extend(records.map(|(at, record)| match block.voids.binary_search(&at) {
            Ok(_) => Step::Void { timestamp_ms: record.timestamp_ms },
            Err(_) => Step::decode(at, record),
        }));
    }
    Step::log_hash(parent_log, steps.into_iter()) != block.log
}
