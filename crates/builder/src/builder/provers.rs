//! Which prover is working on which block, and which to ask next.
//!
//! Provers announce their work in the log, so every builder has the same table and picks the same
//! provers for a block. A builder talks only to the provers of blocks in flight, and to
//! those that have stopped answering it. Blocks that have waited for a prover share one job, which
//! the last of them names.

mod distance;
mod slot;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kestrel_chain::{Chain, UncommittedBlock};
use kestrel_protocol::proving::{Cancel, Proofs, Prove, Proving};
use kestrel_protocol::{BlockHash, Params};

use super::{Place, Request};
use distance::Distance;
use slot::{Job, Progress, Slot};

/// How often the lead builder asks a working prover whether it is alive, or done.
const WATCH_MS: u64 = 250;
const STANDBY_WATCH_MS: u64 = 1_000;
/// A proof this near its end is not copied.
const NEARLY_DONE_MS: u64 = 500;
/// A copy this near its end is not cancelled: it will be done before its prover's next order.
const FINISHING_MS: u64 = 50;
/// An order that has not been acknowledged in this time and two round trips is also given to another.
const UNACKNOWLEDGED_MS: u64 = 150;
/// With this many of them on one block, it is more likely this builder that cannot be heard.
const MOST_UNACKNOWLEDGED: usize = 3;
/// How many blocks that need no proof are remembered, against orders that are announced late.
const MAX_CLOSED: usize = 512;

#[derive(Clone, Copy, PartialEq)]
enum Closed {
    Proved,
    Abandoned,
}

pub struct Provers {
    slots: BTreeMap<String, Slot>,
    params: Arc<Params>,
    closed: VecDeque<(BlockHash, Closed)>,
    pub distance: Distance,
}

impl Provers {
    pub fn new(params: Arc<Params>) -> Self {
        Self {
            slots: BTreeMap::new(),
            params,
            closed: VecDeque::new(),
            distance: Distance::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    pub fn set_provers(&mut self, places: &BTreeMap<String, Place>) {
        self.slots.retain(|name, _| places.contains_key(name));
        for (name, place) in places {
            self.slots.entry(name.clone()).or_default().place.clone_from(place);
        }
    }

    pub fn is_proving(&self, block: BlockHash) -> bool {
        self.jobs_on(block).next().is_some()
    }

    fn jobs_on(&self, block: BlockHash) -> impl Iterator<Item = Job> {
        self.slots
            .values()
            .filter_map(move |slot| slot.presumed_job().filter(|job| slot.proves(job, block)))
    }

    pub fn has_free(&self, now_ms: u64) -> bool {
        self.slots.values().any(|slot| slot.is_free(now_ms))
    }

    /// The blocks that need a prover, or one more. A proved block does not part their job.
    pub fn wanted_jobs<'a>(
        &self,
        now_ms: u64,
        branch: &'a [UncommittedBlock],
    ) -> Vec<Vec<&'a UncommittedBlock>> {
        let unproved = Vec::from_iter(branch.iter().filter(|sealed| sealed.proof.is_none()));
        let runs = unproved.split(|sealed| !self.is_in_doubt(now_ms, sealed.hash()));
        runs.flat_map(|run| self.jobs_for(run.iter().copied())).collect()
    }

    /// Blocks share a job, up to one block's limit of gas. So a shortage of provers makes jobs
    /// longer, and no block has to be.
    pub fn jobs_for<'a>(
        &self,
        blocks: impl IntoIterator<Item = &'a UncommittedBlock>,
    ) -> Vec<Vec<&'a UncommittedBlock>> {
        let (mut jobs, mut gas) = (Vec::<Vec<_>>::new(), 0);
        for sealed in blocks {
            gas += sealed.block.header.gas_used;
            match jobs.last_mut().filter(|_| gas <= self.params.limits.block_gas) {
                Some(job) => job.push(sealed),
                None => {
                    gas = sealed.block.header.gas_used;
                    jobs.push(vec![sealed]);
                }
            }
        }
        jobs
    }

    /// Whether a prover has told this builder that it works on the block. No other can stop that.
    pub fn has_own_job(&self, block: BlockHash) -> bool {
        self.jobs_on(block).any(|job| job.is_own)
    }

    /// Asks a prover, however busy, for a turn for each job. A turn is kept only for a builder that
    /// goes on asking, so the provers that were asked first come first.
    pub fn claim(&mut self, now_ms: u64, jobs: &[Vec<&UncommittedBlock>], out: &mut Vec<Request>) {
        let Some(oldest) = jobs.first().map(|job| job[0]) else { return };
        let mut answering =
            Vec::from_iter(self.slots.iter().enumerate().filter(|(_, (_, it))| !it.is_silent()));
        answering.sort_by_key(|(place, (_, slot))| {
            (
                slot.suspicion(now_ms),
                slot.claimed_since_ms(now_ms).unwrap_or(u64::MAX),
                slot.job.is_some_and(|job| job.is_own),
                place_in_ring(oldest.hash(), *place, self.slots.len()),
            )
        });
        let names = Vec::from_iter(answering.into_iter().map(|(_, (name, _))| name.clone()));
        for (name, job) in names.iter().zip(jobs) {
            let slot = self.slots.get_mut(name).expect("it was just picked");
            out.extend(slot.claim(name, now_ms, job));
        }
    }

    /// Whether each of a block's provers, if it has any, has yet to acknowledge its order or is taking too long.
    fn is_in_doubt(&self, now_ms: u64, block: BlockHash) -> bool {
        let jobs = || self.jobs_on(block);
        let is_doubtful = |job: Job| match job.progress {
            Progress::Ordered => {
                now_ms >= job.started_ms + UNACKNOWLEDGED_MS + 2 * self.distance.round_trip_ms()
            }
            Progress::AtWork => false,
            Progress::Overdue => true,
        };
        let unacknowledged = jobs().filter(|job| job.progress == Progress::Ordered);
        jobs().all(is_doubtful) && unacknowledged.count() < MOST_UNACKNOWLEDGED
    }

    /// Whether a block is proved, or being proved by a prover that answers.
    pub fn has_started(&self, uncommitted: &UncommittedBlock) -> bool {
        let is_on_it = |slot: &Slot| slot.is_on(uncommitted.hash());
        uncommitted.proof.is_some() || self.slots.values().any(is_on_it)
    }

    /// Whether a block has no proof, and no prover has acknowledged an order for it.
    pub fn is_waiting(&self, uncommitted: &UncommittedBlock) -> bool {
        let mut jobs = self.jobs_on(uncommitted.hash());
        uncommitted.proof.is_none() && jobs.all(|job| job.progress == Progress::Ordered)
    }

    /// The order that repeats a running job which `block` names, if there is one.
    pub fn running_job(&self, chain: &Chain, block: BlockHash) -> Option<Prove> {
        self.slots.values().find_map(|slot| slot.job_on(block).and_then(|_| order_of(slot, chain)))
    }

    /// Whether more provers are at work for other builders, and silent to this one, than answer it.
    pub fn are_out_of_reach(&self) -> bool {
        let answering = self.slots.values().filter(|slot| !slot.is_silent()).count();
        self.slots.values().filter(|slot| slot.answers_only_others()).count() > answering
    }

    /// Whether one more prover can be taken now, and every cut until it is back still find one free.
    pub fn can_spare_one(&self, now_ms: u64) -> bool {
        let trusted = self.slots.values().filter(|slot| slot.suspicion(now_ms) == 0);
        let mut free_at_ms: Vec<_> = trusted
            .map(|slot| slot.job.as_ref().map_or(0, |job| job.started_ms + self.params.proof_ms.1))
            .collect();
        free_at_ms.sort_unstable();
        // The first is the one taken, and the next cut may come at any moment.
        (0..self.params.proof_ms.1.div_ceil(self.params.block_interval_ms)).all(|cut| {
            let cut_ms = now_ms + cut * self.params.block_interval_ms;
            free_at_ms.get(cut as usize + 1).is_some_and(|free_ms| *free_ms <= cut_ms)
        })
    }

    /// Whether a block has fewer than `copies` provers, and enough proving left to be worth another.
    pub fn lacks_a_copy(&self, now_ms: u64, block: BlockHash, copies: usize) -> bool {
        let jobs = || self.jobs_on(block);
        jobs().count() < copies
            && jobs().all(|job| now_ms + NEARLY_DONE_MS < job.started_ms + self.params.proof_ms.1)
    }

    /// Brings a job up to `copies` provers, as far apart as can be. A copy beyond the first is
    /// ordered only while every later block would still find a prover free.
    pub fn order(&mut self, now_ms: u64, call: &Prove, copies: usize, out: &mut Vec<Request>) {
        for copy in self.jobs_on(call.header.hash()).count()..copies {
            if copy == 0 || self.can_spare_one(now_ms) {
                self.add_one(now_ms, call, out);
            }
        }
    }

    /// Gives a job to one more prover, if any is free.
    pub fn add_one(&mut self, now_ms: u64, call: &Prove, out: &mut Vec<Request>) {
        let block = call.header.hash();
        let working = self.slots.values().filter(|slot| slot.is_on(block));
        let places: Vec<_> = working.map(|slot| slot.place.clone()).collect();
        if let Some(name) = self.pick(now_ms, block, &places) {
            let slot = self.slots.get_mut(&name).expect("it was just picked");
            out.push(slot.ask(&name, now_ms, call.clone()));
        }
    }

    /// The best free prover: one that has not failed lately, at another site than `avoid` or at
    /// least on another machine, and then the first from a place in the ring that the block's hash sets.
    fn pick(&self, now_ms: u64, block: BlockHash, avoid: &[Place]) -> Option<String> {
        let count = self.slots.len();
        let free = self.slots.iter().enumerate().filter(|(_, (_, slot))| slot.is_free(now_ms));
        let best = free.min_by_key(|(place, (_, slot))| {
            let suspicion = slot.suspicion(now_ms);
            let shares_site = avoid.iter().any(|other| other.site == slot.place.site);
            (
                suspicion,
                avoid.contains(&slot.place),
                shares_site,
                place_in_ring(block, *place, count),
            )
        });
        best.map(|(_, (name, _))| name.clone())
    }

    /// Asks the provers of blocks in flight how it is going. Asking also restarts a job that a prover has lost.
    pub fn watch(&mut self, now_ms: u64, chain: &Chain, is_lead: bool, out: &mut Vec<Request>) {
        let period_ms = if is_lead { WATCH_MS } else { STANDBY_WATCH_MS };
        for (name, slot) in &mut self.slots {
            let is_due = slot.job.is_some_and(|job| now_ms >= job.heard_ms + period_ms);
            if slot.asked_ms.is_none()
                && is_due
                && let Some(call) = order_of(slot, chain)
            {
                out.push(slot.ask(name, now_ms, call));
            }
        }
    }

    /// Takes back its orders for work that it does not need, and frees provers whose work is over.
    pub fn tidy(&mut self, now_ms: u64, chain: &Chain, out: &mut Vec<Request>) {
        for (name, slot) in &mut self.slots {
            let Some(job @ Job { block, .. }) = slot.job else { continue };
            let Some((_, why)) = self.closed.iter().find(|(hash, _)| *hash == block) else {
                continue;
            };
            if order_of(slot, chain).is_some() {
                continue; // Its last block was proved elsewhere, but not all the others.
            }
            // A copy that started late is still at work when the block is proved.
            let is_at_work = now_ms + FINISHING_MS < job.started_ms + self.params.proof_ms.1;
            if *why == Closed::Abandoned || is_at_work || job.progress == Progress::Overdue {
                if slot.asked_ms.is_some() {
                    continue; // The cancellation must not overtake the order.
                }
                out.push(Request::Cancel { prover: name.clone(), call: Cancel { block } });
            }
            slot.job = None;
        }
    }

    /// Asks after the provers that nobody watches: silent ones, and those whose block is not sealed
    /// here. The log does not say when another builder cancels a job.
    pub fn probe(&mut self, now_ms: u64, chain: &Chain, out: &mut Vec<Request>) {
        for (name, slot) in &mut self.slots {
            let is_alive = slot.job.is_some_and(|job| chain.uncommitted_block(job.block).is_some());
            let job_ms = if is_alive { 2 * STANDBY_WATCH_MS } else { WATCH_MS };
            out.extend(slot.probe(name, now_ms, job_ms));
        }
    }

    /// The log says, at `logged_ms` on its clock, that the prover started on `block` in `job`.
    pub fn on_order(
        &mut self,
        now_ms: u64,
        prover: &str,
        job: BlockHash,
        block: BlockHash,
        logged_ms: u64,
    ) {
        if let Some(slot) = self.slots.get_mut(prover) {
            slot.acknowledge(now_ms, job).logged_ms = Some(logged_ms);
            slot.add_to_job(job, block);
            slot.last_order_ms = now_ms;
        }
    }

    /// A builder that reads an order late, as after a restart, learns from the log how old it is.
    pub fn date_jobs(&mut self, now_ms: u64, log_time_ms: u64) {
        for job in self.slots.values_mut().filter_map(|slot| slot.job.as_mut()) {
            let age_ms = job.logged_ms.map_or(0, |logged_ms| log_time_ms.saturating_sub(logged_ms));
            job.started_ms = job.started_ms.min(now_ms.saturating_sub(age_ms));
        }
    }

    /// Returns the proofs, if the answer has them.
    pub fn on_answer(
        &mut self,
        now_ms: u64,
        prover: &str,
        block: BlockHash,
        answer: Option<Proving>,
    ) -> Option<Proofs> {
        let longest_ms = self.params.proof_ms.1;
        self.replied(now_ms, prover, answer.is_some())?.on_answer(
            now_ms,
            block,
            answer.as_ref(),
            longest_ms,
        );
        match answer? {
            Proving::Done(proofs) => Some(proofs),
            Proving::Started | Proving::Busy | Proving::Draining => None,
        }
    }

    pub fn on_job(&mut self, now_ms: u64, prover: &str, answer: Option<Option<BlockHash>>) {
        if let Some(slot) = self.replied(now_ms, prover, answer.is_some()) {
            slot.on_probe(now_ms, answer);
        }
    }

    fn replied(&mut self, now_ms: u64, prover: &str, is_answered: bool) -> Option<&mut Slot> {
        let slot = self.slots.get_mut(prover)?;
        slot.is_excused = self.distance.note(now_ms, slot.asked_ms.unwrap_or(now_ms), is_answered);
        Some(slot)
    }

    /// The prover returned a proof that does not verify.
    pub fn distrust(&mut self, now_ms: u64, prover: &str) {
        if let Some(slot) = self.slots.get_mut(prover) {
            slot.distrust(now_ms);
        }
    }

    /// The block needs no more proving.
    pub fn finish(&mut self, block: BlockHash) {
        self.close(block, Closed::Proved);
    }

    pub fn abandon(&mut self, block: BlockHash) {
        self.close(block, Closed::Abandoned);
    }

    /// The block was sealed, perhaps again, under these rules.
    pub fn want(&mut self, block: BlockHash, params: &Arc<Params>) {
        self.closed.retain(|(hash, _)| *hash != block);
        self.params = params.clone();
    }

    fn close(&mut self, block: BlockHash, why: Closed) {
        self.closed.truncate(MAX_CLOSED - 1);
        self.closed.push_front((block, why));
    }
}

/// Where a prover comes, of `count`, counting from a place in the ring that the block's hash sets.
fn place_in_ring(block: BlockHash, place: usize, count: usize) -> usize {
    (place + usize::from(u16::from_be_bytes([block[0], block[1]]))) % count
}

pub fn order_for<'a>(blocks: impl IntoIterator<Item = &'a UncommittedBlock>) -> Option<Prove> {
    Prove::of(blocks.into_iter().map(|sealed| sealed.block.header.clone()))
}

/// The order for a prover's job, unless its last block is not in flight here or all have proofs.
fn order_of(slot: &Slot, chain: &Chain) -> Option<Prove> {
    let is_needed = |it: &UncommittedBlock| it.proof.is_none() && slot.is_on(it.hash());
    chain.branch().iter().any(is_needed).then_some(())?;
    let own = chain.branch().iter().filter(|it| is_needed(it) || slot.job_on(it.hash()).is_some());
    order_for(own).filter(|call| slot.job_on(call.header.hash()).is_some())
}

#[cfg(test)]
mod tests {
    use alloy_consensus::Header;

    use super::*;

    fn job(number: u64) -> Prove {
        Prove::of([Header { number, ..Header::default() }.into()]).unwrap()
    }

    #[test]
    fn a_block_is_in_doubt_while_no_prover_has_acknowledged_it_but_gets_few_orders() {
        let mut provers = Provers::new(kestrel_chain::testing::params().into());
        provers.set_provers(&(0..9).map(|i| (format!("prover-{i}"), Place::default())).collect());
        let (header, mut orders) = (job(0).header, vec![]);
        provers.order(0, &job(0), 1, &mut orders);
        let mut hedged_ms = vec![];
        for now_ms in 0..700 {
            if provers.is_in_doubt(now_ms, header.hash()) {
                provers.add_one(now_ms, &job(0), &mut orders);
                hedged_ms.push(now_ms);
            }
        }
        assert_eq!((hedged_ms, orders.len()), (vec![150, 300], 3));

        let Request::Prove { prover, .. } = &orders[1] else { panic!("{orders:?}") };
        provers.on_answer(700, prover, header.hash(), Some(Proving::Started));
        assert!(!provers.is_in_doubt(5_000, header.hash()));
    }

    #[test]
    fn provers_keep_their_jobs_when_all_calls_time_out_at_once_but_not_when_only_one_does() {
        for is_alone in [false, true] {
            let mut provers = Provers::new(kestrel_chain::testing::params().into());
            provers.set_provers(&["a", "b"].map(|name| (name.into(), Place::default())).into());
            let headers = [1, 2].map(|number| job(number).header);
            for ((prover, header), asked_ms) in ["a", "b"].into_iter().zip(&headers).zip([300, 400])
            {
                provers.on_order(0, prover, header.hash(), header.hash(), 0);
                provers.slots.get_mut(prover).unwrap().ask(prover, asked_ms, job(header.number));
            }
            if is_alone {
                provers.on_answer(401, "b", headers[1].hash(), Some(Proving::Started));
            }
            provers.on_answer(1_050, "a", headers[0].hash(), None);
            assert_eq!(provers.is_proving(headers[0].hash()), !is_alone);
            assert_eq!(provers.distance.limit_ms(), if is_alone { 750 } else { 3_000 });
        }
    }

    #[test]
    fn the_two_provers_of_a_block_are_at_different_sites() {
        let place =
            |i: u32| Place { site: format!("site-{}", i / 12), machine: format!("{}", i / 3) };
        let places = (0..24).map(|i| (format!("prover-{i:02}"), place(i))).collect();
        for number in 0..50 {
            let (mut provers, mut orders) =
                (Provers::new(kestrel_chain::testing::params().into()), vec![]);
            provers.set_provers(&places);
            provers.order(0, &job(number), 2, &mut orders);
            let working = provers.slots.values().filter(|slot| slot.job.is_some());
            let sites: Vec<_> = working.map(|slot| slot.place.site.as_str()).collect();
            assert_eq!(sites, ["site-0", "site-1"]);
        }
    }
}
