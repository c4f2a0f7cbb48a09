//! The next job for one builder's blocks, and the prover for it.

use std::cmp::Reverse;

use kestrel_protocol::jobs::{Job, Posted, Terms};
use kestrel_protocol::{BlockHash, BlockHeader, Proof};

use super::{Post, Prover, Schedule};

/// A proof is overdue this long after the longest that the chain expects.
const OVERDUE_MS: u64 = 250;
/// A proof this near its end is not copied.
const NEARLY_DONE_MS: u64 = 500;
/// A copy that started this much later is as good.
const LATER_COPY_MS: u64 = 100;
/// Round trips that differ by less than about this are equally short.
const NEAR_MS: u64 = 25;

/// A prover's name, and its job.
type Start = (String, Job);

#[derive(Clone, Copy)]
pub struct Plan<'a> {
    schedule: &'a Schedule<'a>,
    post: &'a Post,
    terms: Terms,
    now_ms: u64,
    /// What a proof is expected to take.
    proof_ms: u64,
    /// A prover that takes longer than this is slow. It is judged against the others, because when
    /// all are slow, another prover would only be taken from a later block.
    overdue_ms: u64,
}

impl<'a> Plan<'a> {
    pub fn new(schedule: &'a Schedule<'a>, post: &'a Post) -> Self {
        Self::at_pace(schedule, post, schedule.usual_proof_ms)
    }

    fn at_pace(schedule: &'a Schedule<'a>, post: &'a Post, proof_ms: u64) -> Self {
        let terms = post.wants.terms;
        let proof_ms = terms.longest_proof_ms.max(proof_ms);
        let margin_ms = OVERDUE_MS.saturating_add(proof_ms - terms.longest_proof_ms);
        let overdue_ms = proof_ms.saturating_add(margin_ms);
        Self { schedule, post, terms, now_ms: schedule.now_ms, proof_ms, overdue_ms }
    }

    pub fn reply(self) -> Posted {
        let blocks = || self.post.wants.blocks.iter().map(BlockHeader::hash);
        let is_leased = |block: &BlockHash| {
            self.holders(*block).next().is_some() || self.schedule.may_be_leased(block)
        };
        let proofs = |block| self.proofs(block).map(move |(by, proof)| (by.clone(), block, *proof));
        Posted {
            leased: blocks().filter(is_leased).collect(),
            proofs: blocks().flat_map(proofs).collect(),
        }
    }

    pub fn has_waiting(self) -> bool {
        self.waiting().next().is_some()
    }

    pub fn first_job(self) -> Option<Start> {
        self.hurried().unwrap_or(self).oldest_waiting()
    }

    /// While most provers are stuck, the median grows as fast as their jobs age, so none is ever overdue.
    /// The block that holds up all others is therefore judged by the pace of the quickest free prover.
    fn hurried(self) -> Option<Self> {
        let free = self.provers().filter(|prover| self.schedule.is_free(prover));
        let quickest_ms = free.map(|prover| prover.proof_ms(self.now_ms).unwrap_or(0)).min()?;
        let plan = Self::at_pace(self.schedule, self.post, quickest_ms.min(self.proof_ms));
        (plan.waiting().next() == self.unproved().next()).then_some(plan)
    }

    /// The oldest blocks that wait, up to one block's limit of gas. So a shortage of provers makes
    /// jobs longer, and no block has to be.
    fn oldest_waiting(self) -> Option<Start> {
        let mut waiting = self.waiting().peekable();
        let mut blocks = vec![waiting.next()?];
        let mut room = self.terms.job_gas.saturating_sub(blocks[0].gas_used);
        while let Some(header) = waiting.next_if(|header| header.gas_used <= room) {
            room -= header.gas_used;
            blocks.push(header);
        }
        let could_grow = waiting.peek().is_none() && room > self.terms.job_gas / 2;
        let holds_up_all = self.post.wants.blocks.first() == Some(blocks[0]);
        if could_grow && !holds_up_all && self.is_too_soon() {
            return None;
        }
        let free = self.pick(None, |prover| self.schedule.is_free(prover));
        Some((
            free.or_else(|| self.take_from_a_copy(&blocks))?,
            Job::of(blocks.into_iter().cloned())?,
        ))
    }

    /// A second prover for the newest job that has only one, since that has most to lose. A slow
    /// prover is always spare, and shows in this way whether it still is slow.
    pub fn copy(self) -> Option<Start> {
        if !self.terms.wants_copies || self.has_waiting() {
            return None;
        }
        let latest_ms = self.proof_ms - NEARLY_DONE_MS.min(self.proof_ms / 2);
        let first = self.unproved().rev().find_map(|header| {
            let mut holders = self.holders(header.hash());
            let first = holders.next().filter(|first| first.worked_ms(self.now_ms) <= latest_ms);
            first.filter(|_| holders.next().is_none())
        })?;
        let can_spare_one = self.can_spare_one();
        let is_spare =
            |it: &Prover| self.schedule.is_free(it) && (can_spare_one || self.is_slow(it));
        let prover = self.pick(Some(first), is_spare)?;
        let blocks = self.unproved().filter(|header| first.blocks.contains(&header.hash()));
        Some((prover, Job::of(blocks.cloned())?))
    }

    /// Whether each block that this builder needs of `prover` has another that stays, is as far, and
    /// has been heard from after `heard_after_ms`.
    pub fn can_do_without(self, prover: &Prover, heard_after_ms: u64) -> bool {
        let least_ms = prover.worked_ms(self.now_ms).saturating_sub(LATER_COPY_MS);
        let is_as_good = |other: &Prover| {
            other.name() != prover.name()
                && other.takes_jobs()
                && other.heard_ms > heard_after_ms
                && other.worked_ms(self.now_ms) >= least_ms
                && self.is_slow(other) <= self.is_slow(prover)
        };
        let mut needed = prover.blocks.iter().filter(|block| self.post.may_need(block));
        !self.post.trusts(prover.name()) || needed.all(|block| self.holders(*block).any(is_as_good))
    }

    /// A copy was given a prover that seemed spare. If provers have since died or slowed down, a
    /// block that has none needs it more.
    fn take_from_a_copy(self, blocks: &[&BlockHeader]) -> Option<String> {
        blocks.iter().find(|header| self.holders(header.hash()).next().is_none())?;
        self.pick(None, |prover| prover.takes_jobs() && self.schedule.has_a_copy(prover))
    }

    /// Provers that start together come free together, and a block that just misses them waits for a
    /// whole proof. So while they are short, their starts are spread over most of a proof's time.
    /// That is the latest proof's, since the median is late to show a slow spell begin or end.
    fn is_too_soon(self) -> bool {
        let proof_ms = self.schedule.table.latest_proof_ms.max(self.terms.longest_proof_ms);
        let gap_ms = proof_ms / 10 * 9 / self.provers().count().max(1) as u64;
        self.post.served_ms.is_some_and(|served_ms| self.now_ms - served_ms < gap_ms)
            && !self.can_spare_one()
    }

    /// Whether one more prover can be taken now, and every cut until it is back still find one free.
    fn can_spare_one(self) -> bool {
        let free_in_ms = self.free_in_ms();
        // The first is the one taken, and the next cut may come at any moment.
        let interval_ms = self.terms.block_interval_ms.max(1);
        (0..self.proof_ms.div_ceil(interval_ms)).all(|cut| {
            free_in_ms.get(cut as usize + 1).is_some_and(|free_ms| *free_ms <= cut * interval_ms)
        })
    }

    /// How soon each reliable prover should be free, in order.
    fn free_in_ms(self) -> Vec<u64> {
        let reliable = self.provers().filter(|it| !it.report.is_draining && !self.is_slow(it));
        let mut free_in_ms = Vec::from_iter(reliable.map(|prover| match prover.is_working() {
            true => self.proof_ms.saturating_sub(prover.worked_ms(self.now_ms)),
            false => 0,
        }));
        free_in_ms.sort_unstable();
        free_in_ms
    }

    /// The best prover: one that is not slow, as far from `twin` as can be, near this leader, and
    /// last heard from, which makes it the likeliest to be alive. A copy leaves the nearest to the next
    /// block, which would otherwise wait a round trip longer.
    fn pick(self, twin: Option<&Prover>, may_take: impl Fn(&Prover) -> bool) -> Option<String> {
        let best = self.provers().filter(|it| may_take(it)).min_by_key(|prover| {
            (
                self.is_slow(prover),
                twin.map(|it| (it.place == prover.place, it.place.site == prover.place.site)),
                twin.is_some() && prover.report.round_trip_ms < NEAR_MS,
                prover.report.round_trip_ms / NEAR_MS,
                Reverse(prover.heard_ms),
            )
        });
        best.map(|prover| prover.name().to_owned())
    }

    fn is_slow(self, prover: &Prover) -> bool {
        prover.proof_ms(self.now_ms) > Some(self.overdue_ms)
    }

    /// The blocks that have no prover, or only overdue ones.
    fn waiting(self) -> impl Iterator<Item = &'a BlockHeader> {
        let is_overdue = move |prover: &Prover| prover.worked_ms(self.now_ms) > self.overdue_ms;
        self.unproved().filter(move |header| self.holders(header.hash()).all(is_overdue))
    }

    /// The wanted blocks that have no proof, and no prover of which this leader may not know.
    fn unproved(self) -> impl DoubleEndedIterator<Item = &'a BlockHeader> {
        self.post.wants.blocks.iter().filter(move |header| {
            let block = header.hash();
            self.proofs(block).next().is_none() && !self.schedule.may_be_leased(&block)
        })
    }

    fn proofs(self, block: BlockHash) -> impl Iterator<Item = (&'a String, &'a Proof)> {
        self.schedule.table.proofs.of(block).filter(move |(prover, _)| self.post.trusts(prover))
    }

    fn holders(self, block: BlockHash) -> impl Iterator<Item = &'a Prover> {
        self.provers().filter(move |prover| prover.blocks.contains(&block))
    }

    /// The live provers that this builder trusts.
    fn provers(self) -> impl Iterator<Item = &'a Prover> {
        self.schedule.live.iter().copied().filter(move |prover| self.post.trusts(prover.name()))
    }
}
