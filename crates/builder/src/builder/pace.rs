//! Notices commits that take longer than a block interval.
//!
//! Blocks commit one by one, so between distant sites or on slow disks a block for every cut would
//! make a queue that only grows. Blocks must then be fewer and longer.

use kestrel_chain::Chain;

/// A queue that is worked off in this time, or in two intervals, needs no remedy.
const SHORT_QUEUE_MS: u64 = 2_000;
/// A block then spans the time of this many commits, so that the queue shrinks.
const COMMITS_PER_SPAN: u64 = 2;

#[derive(Default)]
pub struct Pace {
    /// When the last commit came, if the next block had its proof by then.
    queued_since_ms: Option<u64>,
    /// How long the last two such blocks took. The shorter counts, since one long one may be an outage.
    commits_ms: [u64; 2],
    least_span_ms: u64,
}

impl Pace {
    pub fn on_commit(&mut self, now_ms: u64, chain: &Chain) {
        if let Some(since_ms) = self.queued_since_ms {
            self.commits_ms = [now_ms - since_ms, self.commits_ms[0]];
        }
        let proved =
            chain.branch().iter().take_while(|sealed| sealed.proof.is_some()).count() as u64;
        self.queued_since_ms = (proved > 0).then_some(now_ms);
        let (params, commit_ms) = (chain.params(), self.commits_ms[0].min(self.commits_ms[1]));
        let is_long = proved * commit_ms > SHORT_QUEUE_MS.max(2 * params.block_interval_ms);
        let is_behind = is_long && commit_ms > params.block_interval_ms;
        self.least_span_ms =
            if is_behind { params.floor_ms().min(COMMITS_PER_SPAN * commit_ms) } else { 0 };
    }

    /// How much of the log's time the next block must take. It is 0 while commits keep up.
    pub fn least_span_ms(&self) -> u64 {
        self.least_span_ms
    }
}
