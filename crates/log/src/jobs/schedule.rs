//! Which job starts or stops next.
//!
//! No builder is trusted, so each one's blocks are planned apart, on its own terms. A lease counts
//! for every builder that wants its blocks, so honest builders never have one proved twice.

mod plan;

use kestrel_protocol::BlockHash;
use kestrel_protocol::jobs::{HEARTBEAT_MS, Job, Posted};

use super::provers::LEASE_MS;
use super::{FORGOTTEN_MS, JobTable, Post, Prover};
use plan::Plan;

pub enum Choice {
    Start { prover: String, builder: String, job: Job },
    Stop { prover: String },
}

/// The table as it is at one moment.
pub struct Schedule<'a> {
    table: &'a JobTable,
    now_ms: u64,
    live: Vec<&'a Prover>,
    /// The median of what a proof takes them.
    usual_proof_ms: u64,
}

impl<'a> Schedule<'a> {
    pub fn new(table: &'a JobTable) -> Self {
        let now_ms = table.now_ms;
        let live = Vec::from_iter(table.provers.values().filter(|prover| prover.is_live(now_ms)));
        let mut times_ms = Vec::from_iter(live.iter().filter_map(|prover| prover.proof_ms(now_ms)));
        times_ms.sort_unstable();
        let median_ms = times_ms.get(times_ms.len().saturating_sub(1) / 2);
        Self { table, now_ms, live, usual_proof_ms: median_ms.copied().unwrap_or(0) }
    }

    /// The builder with the fewest provers goes first, and of two, the one whose turn was longer ago.
    pub fn next(&self) -> Option<Choice> {
        if let Some(prover) = self.live.iter().find(|it| it.is_working() && !self.is_needed(it)) {
            return Some(Choice::Stop { prover: prover.name().to_owned() });
        }
        let mut posts = Vec::from_iter(self.present_posts());
        posts.sort_by_cached_key(|(name, post)| {
            let is_for_it = |it: &&&Prover| it.is_working() && it.builder.as_ref() == Some(name);
            (self.live.iter().filter(is_for_it).count(), post.turn)
        });
        [Plan::first_job, Plan::copy].into_iter().find_map(|choose| {
            posts.iter().find_map(|&(builder, post)| {
                let (prover, job) = choose(Plan::new(self, post))?;
                Some(Choice::Start { prover, builder: builder.clone(), job })
            })
        })
    }

    pub fn reply_to(&self, post: &Post) -> Posted {
        Plan::new(self, post).reply()
    }

    pub fn builders_that_wait(&self) -> Vec<String> {
        let waiting = self.present_posts().filter(|(_, post)| Plan::new(self, post).has_waiting());
        waiting.map(|(name, _)| name.clone()).collect()
    }

    fn present_posts(&self) -> impl Iterator<Item = (&'a String, &'a Post)> {
        self.table.posts.iter().filter(|(_, post)| post.is_present(self.now_ms))
    }

    /// Whether everybody who is there has had time to tell this leader so.
    fn has_heard_all(&self) -> bool {
        self.now_ms >= LEASE_MS
    }

    /// Whether an earlier leader may have leased the block to a prover that has yet to call.
    fn may_be_leased(&self, block: &BlockHash) -> bool {
        !self.has_heard_all() && self.table.posts.values().any(|post| post.leased.contains(block))
    }

    /// Whether any builder would miss this prover's job.
    fn is_needed(&self, prover: &Prover) -> bool {
        let would_miss = |post: &Post| match prover.report.is_draining {
            true => !Plan::new(self, post).can_do_without(prover, prover.changed_ms),
            false => post.trusts(prover.name()) && prover.blocks.iter().any(|it| post.may_need(it)),
        };
        !self.has_heard_all()
            || self.table.posts.values().any(would_miss)
            || self.may_serve_an_absent_builder(prover)
    }

    /// Whether an earlier leader assigned the job, and no builder has posted its blocks to this one.
    fn may_serve_an_absent_builder(&self, prover: &Prover) -> bool {
        let is_posted = |block| self.table.posts.values().any(|post| post.may_need(block));
        prover.builder.is_none()
            && self.now_ms < FORGOTTEN_MS
            && !prover.blocks.iter().any(is_posted)
    }

    /// Whether its job is only a second copy, for every builder.
    fn has_a_copy(&self, prover: &Prover) -> bool {
        let heard_after_ms = self.now_ms.saturating_sub(HEARTBEAT_MS);
        let can_spare = |post| Plan::new(self, post).can_do_without(prover, heard_after_ms);
        prover.is_working() && self.has_heard_all() && self.table.posts.values().all(can_spare)
    }

    /// Builders get a moment to check a prover's last proofs, so that a bad one spoils only one job.
    fn is_free(&self, prover: &Prover) -> bool {
        let is_unchecked = |(block, _): &_| self.present_posts().any(|(_, it)| it.may_need(block));
        let has_just_finished = self.now_ms < prover.changed_ms + HEARTBEAT_MS;
        prover.is_idle() && !(has_just_finished && prover.report.proofs.iter().any(is_unchecked))
    }
}
