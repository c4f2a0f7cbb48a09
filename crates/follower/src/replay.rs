//! Deriving committed blocks one after another, from the log and their manifests alone.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_chain::{Block, Diverged, Step, Upgrade, derive};
use kestrel_net::{Feed, Net, blocking};
use kestrel_protocol::{Fork, Position, Proposal, ledger::FollowLedger, log::FollowLog};
use tokio::time::{error::Elapsed, timeout};

/// The most records of the old log that an upgrade holds at once.
const UPGRADE_STEPS: u64 = 16_384;

/// A committed block, as it was derived again.
pub struct Replayed {
    pub block: Arc<Block>,
    /// Prepared for version 2, if the block is the first of that version.
    pub parent: Arc<Block>,
    /// The block's range of the log. A record that the block voids is still a [`Step::Tx`] here.
    pub steps: Vec<Step>,
}

/// Follows the committed chain, of either protocol version, until it is dropped.
pub struct Replay {
    net: Net,
    head: Arc<Block>,
    steps: Steps,
    ledger: Feed<FollowLedger>,
    commits: VecDeque<Proposal>,
}

impl Replay {
    /// Starts after `head`, which is a committed block.
    pub fn new(net: &Net, head: Arc<Block>) -> Self {
        Self {
            net: net.clone(),
            steps: Steps::new(net, head.manifest.end()),
            ledger: net.ledger_feed(FollowLedger::after(&head.proposal()), &head.params),
            commits: VecDeque::new(),
            head,
        }
    }

    /// The last block that was derived, or the one that the replay started after.
    pub fn head(&self) -> &Arc<Block> {
        &self.head
    }

    /// Waits for the next commit, and derives it. After an error, or if the future is dropped, the
    /// replay cannot go on.
    pub async fn next(&mut self) -> Result<Replayed, Diverged> {
        self.next_unless_silent(Duration::MAX).await.expect("that limit never passes")
    }

    /// As [`Replay::next`], unless the log or Harrowgate is waited for and gives nothing new for
    /// `limit`. The whole may take any time, as the first block of version 2 does.
    pub async fn next_unless_silent(
        &mut self,
        limit: Duration,
    ) -> Result<Result<Replayed, Diverged>, Elapsed> {
        let commit = async {
            loop {
                match self.commits.pop_front() {
                    Some(commit) => break commit,
                    None => self.commits = self.ledger.next().await.update.commits.into(),
                }
            }
        };
        let (commit, mut parent) = (timeout(limit, commit).await?, self.head.clone());
        if commit.manifest.has(Fork::HoldList) && parent.needs_upgrade() {
            parent = upgrade_unless_silent(&self.net, parent, limit).await?;
        }
        let steps = self.steps.take_until(commit.manifest.end(), limit).await?;
        let replayed = blocking(move || {
            let number = commit.header.number;
            let block = derive(parent.clone(), &steps, &commit);
            let block = block.map_err(|cause| Diverged { number, cause })?;
            Ok(Replayed { block: Arc::new(block), parent, steps })
        });
        Ok(replayed.await.inspect(|replayed| self.head = replayed.block.clone()))
    }
}

/// Prepares the last block of protocol version 1 as the parent of version 2, which takes the whole
/// log before its end.
pub(super) async fn upgrade(net: &Net, last: Arc<Block>) -> Arc<Block> {
    upgrade_unless_silent(net, last, Duration::MAX).await.expect("that limit never passes")
}

async fn upgrade_unless_silent(
    net: &Net,
    last: Arc<Block>,
    limit: Duration,
) -> Result<Arc<Block>, Elapsed> {
    let (number, end) = (last.header.number, last.manifest.end());
    tracing::info!(number, records = end.0, "reading the old log, to leave protocol version 1");
    let (mut log, mut upgrade) = (Steps::new(net, Position(0)), Upgrade::new(last));
    while log.next < end {
        let steps = log.take_until(end.min(Position(log.next.0 + UPGRADE_STEPS)), limit).await?;
        upgrade = blocking(move || {
            steps.iter().for_each(|step| upgrade.push(step));
            upgrade
        })
        .await;
        metrics::gauge!("kestrel_upgrade_records_left").set((end.0 - log.next.0) as f64);
    }
    Ok(Arc::new(blocking(move || upgrade.finish()).await))
}

/// The log, read in ranges of the caller's choosing.
struct Steps {
    feed: Feed<FollowLog>,
    next: Position,
    /// From `next` on.
    arrived: VecDeque<Step>,
}

impl Steps {
    fn new(net: &Net, from: Position) -> Self {
        Self { feed: net.feed(FollowLog { from }), next: from, arrived: VecDeque::new() }
    }

    async fn take_until(&mut self, end: Position, limit: Duration) -> Result<Vec<Step>, Elapsed> {
        let count = end.0.saturating_sub(self.next.0) as usize;
        while self.arrived.len() < count {
            let records = async {
                loop {
                    match self.feed.next().await {
                        heartbeat if heartbeat.records.is_empty() => {}
                        batch => break batch,
                    }
                }
            };
            let batch = timeout(limit, records).await?;
            let decode = move || {
                let records = (batch.first.0..).map(Position).zip(&batch.records);
                Vec::from_iter(records.map(|(position, record)| Step::decode(position, record)))
            };
            self.arrived.extend(blocking(decode).await);
        }
        self.next.0 += count as u64;
        Ok(self.arrived.drain(..count).collect())
    }
}
