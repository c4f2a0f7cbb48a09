//! Derives old blocks again from genesis, the log and the commits, when no peer has them.

use std::sync::Arc;

use anyhow::ensure;
use kestrel_chain::{Step, derive};
use kestrel_follower::load_genesis;
use kestrel_node::Node;
use kestrel_protocol::{Position, ledger::FollowCommits, log::FollowLog};
use tokio::task::spawn_blocking;

use super::{Times, writer::store};
use crate::{
    read::live_block::{BlockStage, LiveBlock},
    shared::Shared,
};

/// Returns once the history has no gap. It holds a second copy of the state while it runs.
pub async fn replay(node: &Node, shared: &Arc<Shared>) -> anyhow::Result<()> {
    tracing::warn!("no peer has the missing blocks; deriving them from genesis");
    let (genesis, folder) = (node.genesis.clone(), node.genesis_dir.clone());
    let mut block = Arc::new(spawn_blocking(move || load_genesis(&genesis, &folder)).await??);
    let mut log = node.net.feed(FollowLog { from: Position(0) });
    let mut feed = node.net.feed(FollowCommits { from: 1 });
    // The log from the end of `block` on.
    let (mut steps, mut commits) = (Vec::new(), Vec::new().into_iter());
    loop {
        let (node, live) =
            (shared.clone(), LiveBlock::new(block.clone(), BlockStage::Proved, Times::default()));
        spawn_blocking(move || store(&node.history, &live)).await??;
        if shared.history_gap().is_ok() {
            return Ok(());
        }
        let commit = loop {
            match commits.next() {
                Some(commit) => break commit,
                None => commits = feed.next().await.commits.into_iter(),
            }
        };
        let count = (commit.manifest.end.0 - block.manifest.end.0) as usize;
        while steps.len() < count {
            let batch = log.next().await;
            let records = (batch.first.0..).zip(&batch.records);
            steps
                .extend(records.map(|(position, record)| Step::decode(Position(position), record)));
        }
        let (params, range): (_, Vec<Step>) =
            (shared.params.clone(), steps.drain(..count).collect());
        let child = spawn_blocking(move || derive(params, block, range.iter(), &commit.manifest));
        block = Arc::new(child.await??);
        let number = commit.header.number;
        ensure!(
            block.hash() == commit.header.hash(),
            "committed block {number} derives to another hash"
        );
    }
}
