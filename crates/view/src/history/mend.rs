//! Puts back the parts of the index that the archive has lost, and that this disk does not have.
//!
//! One such part fails every search that the others do not settle. No other node need have it, since
//! each merges its parts at its own time. So this node makes it again, from blocks that it checks as
//! it does for a [gap](super::backfill).

use std::{ops::Range, sync::Arc, time::Duration};

use kestrel_follower::Replay;
use kestrel_history::{Encoded, History, HistoryError, Part, Rebuild, Times, Upkeep};
use kestrel_node::Node;
use kestrel_protocol::ledger::FollowLedger;
use tokio::time::sleep;

use super::backfill::{fetch_from_any, replay_start};
use crate::read::{
    blocks::Blocks,
    live_block::{BlockStage, LiveBlock},
};

/// It gives the scrub the time to see that a part is back.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// The pause doubles up to this while the same parts stay lost, since an attempt may replay much of the log.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

pub async fn mend(node: &Node, blocks: &Arc<Blocks>, upkeep: &Upkeep) -> anyhow::Result<()> {
    let (mut last, mut pause) = (Vec::new(), FIRST_PAUSE);
    loop {
        let lost = upkeep.lost_parts();
        for part in &lost {
            match rebuild(node, blocks, part.clone()).await {
                Ok(()) => {
                    tracing::warn!(blocks = ?part.blocks, "made a lost part of the index again")
                }
                Err(error) => {
                    tracing::warn!("cannot make a lost part of the index again: {error:#}")
                }
            }
        }
        let is_repeat = !lost.is_empty() && lost == last;
        (last, pause) = (lost, if is_repeat { LONGEST_PAUSE.min(2 * pause) } else { FIRST_PAUSE });
        sleep(pause).await;
    }
}

async fn rebuild(node: &Node, blocks: &Arc<Blocks>, part: Arc<Part>) -> anyhow::Result<()> {
    let (history, numbers) = (blocks.history.clone(), part.blocks.clone());
    let this = history.clone();
    if history.on_archive_thread(move || this.merge_again(&part)).await?? {
        return Ok(());
    }
    let mut work = Work { history, rebuild: Rebuild::default(), left: numbers };
    // Harrowgate has no commit to check block 0 against.
    work.derive(node, blocks, 1).await?;
    work.fetch(node, blocks).await?;
    work.derive(node, blocks, work.left.end).await
}

struct Work {
    history: Arc<History>,
    rebuild: Rebuild,
    /// The blocks that it still needs.
    left: Range<u64>,
}

impl Work {
    /// Takes blocks from other rpc nodes, for as long as one of them has the next.
    async fn fetch(&mut self, node: &Node, blocks: &Blocks) -> Result<(), HistoryError> {
        let start = FollowLedger { commit: self.left.start, holds_epoch: 0, holds_len: 0 };
        let (mut feed, mut turn) = (node.net.ledger_feed(start, &blocks.params()), 0);
        loop {
            for commit in feed.next().await.update.commits {
                if commit.manifest.v2().is_none() || commit.header.number != self.left.start {
                    return Ok(());
                }
                let fetched =
                    fetch_from_any(&node.net, &blocks.params().limits, &commit, &mut turn).await;
                let Some((summary, outcomes)) = fetched else { return Ok(()) };
                self.push(move |it| it.encode(&summary, outcomes.into_iter())).await?;
                if self.left.is_empty() {
                    return Ok(());
                }
            }
        }
    }

    /// Derives the blocks before `end` from the log.
    async fn derive(&mut self, node: &Node, blocks: &Blocks, end: u64) -> anyhow::Result<()> {
        if self.left.start >= end {
            return Ok(());
        }
        let (mut block, mut replay) = (replay_start(node, blocks, self.left.start).await?, None);
        loop {
            if block.header.number == self.left.start {
                let live = LiveBlock::new(block.clone(), BlockStage::Proved, Times::default());
                self.push(move |history| {
                    let summary = live.summary();
                    let outcomes = (0..summary.outcomes()).map(|index| live.outcome(index));
                    history.encode(&summary, outcomes)
                })
                .await?;
            }
            if self.left.start >= end {
                return Ok(());
            }
            // A replay reads the log ahead as soon as it exists.
            let replay = replay.get_or_insert_with(|| Replay::new(&node.net, block.clone()));
            block = replay.next().await?.block;
        }
    }

    async fn push(
        &mut self,
        encode: impl FnOnce(&History) -> Result<Encoded, HistoryError> + Send + 'static,
    ) -> Result<(), HistoryError> {
        let (history, mut rebuild) = (self.history.clone(), std::mem::take(&mut self.rebuild));
        let push = move || rebuild.push(&history, encode(&history)?).map(|()| rebuild);
        self.rebuild = self.history.on_archive_thread(push).await??;
        self.left.start += 1;
        Ok(())
    }
}
