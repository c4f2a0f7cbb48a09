//! Notices commits that take longer than a block interval.
//!
//! Blocks commit one by one, so between distant sites or on slow disks a block for every cut would
//! make a queue that only grows. Blocks must then be fewer and longer.

use kestrel_chain::Chain;

/// A queue that is worked off in this time, or in two intervals, needs no remedy.
const SHORT_QUEUE_MS: u64 = 2_000;
/// While it is longer, a block spans the time of this many commits, so that it shrinks.
const COMMITS_PER_SPAN: u64 = 2;

#[derive(Default)]
pub struct Pace {
    /// When the last commit came, if the next block had its proof by then. Otherwise when this
    /// builder submitted that block.
    committing_since_ms: Option<u64>,
    /// How long the last two such blocks took. The shorter counts, since one long one may be an outage.
    commits_ms: [u64; 2],
    least_span_ms: u64,
}

impl Pace {
    pub fn on_submit(&mut self, now_ms: u64) {
        self.committing_since_ms.get_or_insert(now_ms);
    }

    pub fn on_commit(&mut self, now_ms: u64, chain: &Chain) {
        let took_ms = self.committing_since_ms.map_or(0, |since_ms| now_ms - since_ms);
        self.commits_ms = [took_ms, self.commits_ms[0]];
        let proved =
            chain.branch().iter().take_while(|sealed| sealed.proof.is_some()).count() as u64;
        self.committing_since_ms = (proved > 0).then_some(now_ms);
        let commit_ms = self.commits_ms[0].min(self.commits_ms[1]);
        let interval_ms = chain.params().block_interval_ms;
        let is_long = proved * commit_ms > SHORT_QUEUE_MS.max(2 * interval_ms);
        self.least_span_ms = if commit_ms <= interval_ms {
            0
        } else if is_long {
            COMMITS_PER_SPAN * commit_ms
        } else if self.least_span_ms > 0 {
            commit_ms // A block for every cut would bring the queue back.
        } else {
            0
        };
    }

    /// How much of the log's time the next block must take. It is 0 while commits keep up, and with
    /// nothing in flight, since only a commit can show that they are quick again.
    pub fn least_span_ms(&self, chain: &Chain) -> u64 {
        if chain.branch().is_empty() && !chain.is_sealing() { 0 } else { self.least_span_ms }
    }
}
