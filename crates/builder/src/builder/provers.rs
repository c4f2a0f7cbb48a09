//! A builder's side of the table of jobs. It posts the blocks that it wants proved, and the log's
//! leader finds provers for them. Every builder posts, so no proof waits for a failover.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_chain::{Chain, MAX_DEPTH, UncommittedBlock};
use kestrel_protocol::jobs::{MAX_BLOCKS, PostBlocks, Terms, Wants};
use kestrel_protocol::{BlockHash, BlockHeader};

use super::{Request, Settings, end_ms};
use crate::heartbeat::Heartbeat;

const _: () = assert!(MAX_DEPTH <= MAX_BLOCKS, "a post has room for every block in flight");

/// How long a prover gets none of this builder's blocks after it has given a bad proof.
const DISTRUST_MS: u64 = 60_000;
/// All are trusted again once blocks have waited this long with no prover at work on any. Honest
/// provers give bad proofs if they have not heard of a new key, and there may be no others.
const STARVED_MS: u64 = 2_000;

/// Which blocks a builder wants proved.
#[derive(Clone, Copy)]
pub enum Wanted {
    Unproved,
    /// It is behind, so it leaves the work on its earlier posts alone and asks for no more.
    CannotTell,
    None,
}

#[derive(Default)]
pub struct Provers {
    /// How many the topology lists.
    pub count: usize,
    heartbeat: Heartbeat,
    posted: Option<(u64, Wants)>,
    /// The blocks that have a prover, and when the post was sent whose reply said so.
    leased: (BTreeSet<BlockHash>, u64),
    /// Until when.
    distrusted: BTreeMap<String, u64>,
    /// Since when blocks have needed proofs, and none has had a prover.
    starved_since_ms: Option<u64>,
    /// When the first post was sent of those that have failed since the last answer.
    failing_since_ms: Option<u64>,
    /// When the log last said that a prover had started a job.
    last_order_ms: u64,
}

impl Provers {
    pub fn post(
        &mut self,
        now_ms: u64,
        chain: &Chain,
        settings: &Settings,
        wanted: Wanted,
    ) -> Option<Request> {
        let (blocks, through) = match wanted {
            Wanted::Unproved => (unproved(chain), chain.tip().header.number),
            Wanted::CannotTell => (Vec::new(), 0),
            Wanted::None if self.has_withdrawn() => return None,
            Wanted::None => (Vec::new(), u64::MAX),
        };
        self.review_trust(now_ms, &blocks);
        let distrusted = self.distrusted.keys().cloned().collect();
        let wants = Wants { blocks, through, distrusted, terms: terms(chain, settings) };
        let (last_ms, last) = self.posted.as_ref().map(|(ms, wants)| (*ms, wants)).unzip();
        self.heartbeat.start(now_ms, last != Some(&wants)).then(|| {
            let sent_ms = now_ms.max(last_ms.map_or(0, |last_ms| last_ms + 1));
            self.posted = Some((sent_ms, wants.clone()));
            let (builder, leased) = (settings.name.clone(), self.leased.0.clone());
            Request::Post(PostBlocks { builder, sent_ms, wants, leased })
        })
    }

    fn review_trust(&mut self, now_ms: u64, wanted: &[BlockHeader]) {
        let is_starved = !wanted.is_empty() && !wanted.iter().any(|it| self.is_proving(it.hash()));
        self.starved_since_ms = is_starved.then(|| self.starved_since_ms.unwrap_or(now_ms));
        let needs_all = self.starved_since_ms.is_some_and(|since| now_ms >= since + STARVED_MS);
        self.distrusted.retain(|_, until_ms| now_ms < *until_ms && !needs_all);
    }

    fn has_withdrawn(&self) -> bool {
        let is_withdrawal = |(_, wants): &(u64, Wants)| wants.through == u64::MAX;
        self.posted.as_ref().is_some_and(is_withdrawal) && self.failing_since_ms.is_none()
    }

    /// `leased` is `None` if no answer came.
    pub fn on_posted(&mut self, now_ms: u64, sent_ms: u64, leased: Option<BTreeSet<BlockHash>>) {
        self.heartbeat.end(leased.is_some().then(|| now_ms.saturating_sub(sent_ms)));
        match leased {
            _ if sent_ms < self.leased.1 => {}
            Some(leased) => (self.leased, self.failing_since_ms) = ((leased, sent_ms), None),
            None => self.failing_since_ms = self.failing_since_ms.or(Some(sent_ms)),
        }
    }

    pub fn on_order(&mut self, now_ms: u64) {
        self.last_order_ms = now_ms;
    }

    /// The prover gave a proof that does not verify.
    pub fn distrust(&mut self, now_ms: u64, prover: &str) {
        self.distrusted.insert(prover.to_owned(), now_ms + DISTRUST_MS);
        // The table must hear of this, or it would keep the bad proof.
        self.starved_since_ms = None;
    }

    pub fn is_proving(&self, block: BlockHash) -> bool {
        self.leased.0.contains(&block)
    }

    /// Whether a block has neither a proof nor a prover.
    pub fn is_waiting(&self, sealed: &UncommittedBlock) -> bool {
        sealed.proof.is_none() && !self.is_proving(sealed.hash())
    }

    /// Whether the table gives provers jobs for other builders, and does not answer this one.
    pub fn are_out_of_reach(&self) -> bool {
        self.failing_since_ms.is_some_and(|since_ms| since_ms < self.last_order_ms)
    }

    /// To the log's leader, which answers a post from memory.
    pub fn round_trip_ms(&self) -> u64 {
        self.heartbeat.round_trip_ms()
    }
}

fn unproved(chain: &Chain) -> Vec<BlockHeader> {
    let unproved = chain.branch().iter().filter(|sealed| sealed.proof.is_none());
    unproved.map(|sealed| sealed.block.header.clone()).collect()
}

fn terms(chain: &Chain, settings: &Settings) -> Terms {
    let params = &chain.tip().params;
    // The first prover of a block that the log already holds comes before any copy.
    let has_backlog = chain.log_time_ms() >= end_ms(chain.tip()) + params.block_interval_ms;
    Terms {
        block_interval_ms: params.block_interval_ms,
        longest_proof_ms: params.proof_ms.1,
        job_gas: params.limits.block_gas,
        wants_copies: settings.provers_per_block > 1 && !has_backlog,
    }
}
