//! Keeps [past state and the index of wallets](kestrel_past), on a node that is set to.
//!
//! Nothing in the pipeline waits for it. It takes finalized blocks from memory, and runs them again on
//! one thread of low priority. Blocks that have left memory, or that came before the node's start,
//! are derived from the log, which takes a second copy of the state.

mod feed;
mod offers;
mod stopgap;
mod stores;

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kestrel_node::Node;
use tokio::time::sleep;

pub use self::offers::Offers;
use self::{feed::Feed, stores::Stores};
use super::backfill::replay_start;
use crate::{parts::Parts, read::past::Recorded};

/// The pause after a failure doubles from the first to the longest, since a new start may replay much.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// How often it looks for expired blocks, and for damage that a read has found.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);

/// Tells readers what this node keeps. The future does the work, and never ends.
pub fn record(node: &Node, parts: &Parts) -> impl Future<Output = Result<()>> {
    let (keeps_state, keeps_wallets) = (node.keeps_past_state, node.keeps_wallet_index);
    let nothing =
        Recorded { keeps_state, keeps_wallets, state_from: u64::MAX, ..Recorded::default() };
    let recorded = &parts.blocks.past.0;
    recorded.send_replace(nothing.clone());
    async move {
        let mut pause = FIRST_PAUSE;
        loop {
            let began = Instant::now();
            let Err(error) = attempt(node, parts).await;
            let problem = format!("{} cannot record the past: {error:#}", node.name);
            tracing::warn!("{problem}");
            recorded.send_replace(Recorded { problem: Some(problem), ..nothing.clone() });
            metrics::gauge!("kestrel_rpc_history_failing", "task" => "past").set(1);
            pause = if began.elapsed() > LONGEST_PAUSE { FIRST_PAUSE } else { pause };
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

async fn attempt(node: &Node, parts: &Parts) -> Result<std::convert::Infallible> {
    let view = parts.blocks.view();
    let start = view.finalized(view.oldest_number()).expect("memory has its oldest").block.clone();
    drop(view);
    let was_stopgap = stopgap::remains(node).await?;
    let Some(stores) = Stores::open(node).await? else {
        // An old state shares less and less with the head's, until it is a whole second copy.
        drop(start);
        return std::future::pending().await;
    };
    let Stores { state, wallets, .. } = stores.clone();
    let newest = start.header.number;
    let first = first_within(node.wallet_index_retain, parts, newest);
    stores.skip_wallets_to(first).await?;
    let is_stopgap = stopgap::begin(node, &stores, first, newest).await? || was_stopgap;
    let (state_from, has_old_wallets) = stores.reach(newest).await?;
    parts.blocks.past.0.send_modify(|it| {
        *it = Recorded {
            state,
            wallets,
            newest,
            state_from,
            has_old_wallets,
            is_stopgap,
            problem: None,
            ..*it
        }
    });
    metrics::gauge!("kestrel_rpc_history_failing", "task" => "past").set(0);

    let recorder = Recorder { node, parts, stores, taken: newest.into() };
    let following = recorder.follow(Feed::after(node, parts, start));
    let watching = stopgap::watch(node, is_stopgap);
    Ok(tokio::try_join!(recorder.fill(), following, recorder.keep_up(), watching)?.1)
}

/// The first block that may be within `window` of block `last`.
fn first_within(window: Option<Duration>, parts: &Parts, last: u64) -> u64 {
    let interval_ms = parts.blocks.view().head().block.params.block_interval_ms;
    let kept = window.map_or(u64::MAX, |it| it.as_millis() as u64 / interval_ms);
    last.saturating_sub(kept).max(1)
}

struct Recorder<'a> {
    node: &'a Node,
    parts: &'a Parts,
    stores: Stores,
    /// The last block that [`Self::follow`] has begun to store.
    taken: AtomicU64,
}

impl Recorder<'_> {
    async fn follow(&self, mut feed: Feed<'_>) -> Result<std::convert::Infallible> {
        loop {
            let blocks = feed.next().await?;
            let newest = feed.number();
            self.taken.store(newest, SeqCst);
            self.stores.record(blocks, 1).await?;
            self.parts.blocks.past.0.send_modify(|it| it.newest = newest);
            metrics::gauge!("kestrel_rpc_recorded_block").set(newest as f64);
        }
    }

    /// Returns once the stores lack no block that [`Self::follow`] will not bring.
    async fn fill(&self) -> Result<()> {
        let (blocks, start) = (&self.parts.blocks, self.taken.load(SeqCst));
        let window_start = first_within(self.window(), self.parts, start);
        let mut first = self.stores.first_lacking(window_start).await?;
        if first <= start {
            tracing::info!(first, last = start, "deriving blocks again, to record the past");
            let older = replay_start(self.node, blocks, first).await?;
            let mut feed = Feed::after(self.node, self.parts, older);
            while first <= self.taken.load(SeqCst) {
                let left = self.taken.load(SeqCst) + 1 - first;
                metrics::gauge!("kestrel_rpc_unrecorded_blocks").set(left as f64);
                self.stores.record(feed.next().await?, window_start).await?;
                first = self.stores.first_lacking(window_start).await?;
            }
        }
        metrics::gauge!("kestrel_rpc_unrecorded_blocks").set(0);
        blocks.past.0.send_modify(|it| (it.state_from, it.has_old_wallets) = (0, true));
        Ok(())
    }

    /// With no archive, a node keeps everything.
    fn window(&self) -> Option<Duration> {
        self.node.archive.as_ref().map(|archive| archive.retain.0)
    }

    async fn keep_up(&self) -> Result<()> {
        loop {
            sleep(UPKEEP_INTERVAL).await;
            ensure!(self.stores.check().await, "a read found it damaged");
            let now = self.parts.blocks.view().head().block.header.timestamp;
            if let Some(window) = self.window() {
                self.stores.expire(now, window.as_secs()).await?;
            }
            if let Some(window) = self.node.wallet_index_retain {
                self.stores.expire_wallets(now, window.as_secs()).await?;
            }
        }
    }
}
