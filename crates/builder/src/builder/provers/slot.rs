//! What a builder knows of one prover.

use kestrel_chain::{MAX_DEPTH, UncommittedBlock};
use kestrel_protocol::proving::{Prove, Proving};
use kestrel_protocol::{BlockHash, BlockHeader};

use super::order_for;
use crate::builder::retry::pause_ms;
use crate::prover::CLAIM_MS;
use crate::{Place, Request};

/// How long a prover is left alone after first saying that it is busy, or after returning garbage.
const BUSY_REST_MS: u64 = 100;
const GARBAGE_REST_MS: u64 = 60_000;
/// How long after that garbage still has it picked last, and not counted on.
const SUSPECT_MS: u64 = 20_000;
/// A prover that is still at work this long after the longest proof is slow. It is then suspect for
/// [`SLOW_PROOFS`] such proofs, so that few blocks find out whether it still is.
const OVERDUE_MS: u64 = 250;
const SLOW_PROOFS: u64 = 20;
/// How soon a silent prover is asked again whether it is there. This is a heartbeat, so it never slows.
const PROBE_MS: u64 = 250;
/// How long a silent prover gets no order. After that it gets one if no other is free.
const SILENT_REST_MS: u64 = 20_000;
/// How long a prover that is found idle after a silence gets no order. If it was the builder that
/// was cut off, that is time for the other provers to say which blocks they have.
const RETURN_REST_MS: u64 = 1_000;

#[derive(Default)]
pub struct Slot {
    pub place: Place,
    pub job: Option<Job>,
    /// The last job that it was known to have, and the earlier blocks that this proves too.
    batch: (BlockHash, Vec<BlockHash>),
    /// When the call that awaits its answer was made. There is one at a time.
    pub asked_ms: Option<u64>,
    /// That call, if it claims a turn. The prover keeps its job here unless it takes this one.
    claim: Option<Prove>,
    /// When it first and last answered a claim with a wait, until it serves one.
    claimed_ms: Option<(u64, u64)>,
    /// Whether its last call timed out along with all the others.
    pub is_excused: bool,
    silence: Option<Silence>,
    /// When the log last said that it had started a job.
    pub last_order_ms: u64,
    busy_since_ms: Option<u64>,
    rests_until_ms: u64,
    suspect_until_ms: u64,
}

#[derive(Clone, Copy)]
pub struct Job {
    /// The last of its blocks.
    pub block: BlockHash,
    pub started_ms: u64,
    pub heard_ms: u64,
    /// When it started on the log's clock, once the log has said so.
    pub logged_ms: Option<u64>,
    pub progress: Progress,
    /// Whether the prover has acknowledged an order of this builder's for it.
    pub is_own: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Ordered,
    AtWork,
    Overdue,
}

/// A prover did not answer. Either it or this builder may be the one that is away.
struct Silence {
    since_ms: u64,
    /// When it last left an order unanswered.
    failed_ms: u64,
    probe_at_ms: u64,
    /// What it was working on, and still is if it was only out of reach.
    job: Option<Job>,
}

impl Slot {
    pub fn job_on(&self, block: BlockHash) -> Option<Job> {
        self.job.filter(|job| job.block == block)
    }

    /// Whether `job`, which is or was this prover's, proves `block`.
    pub fn proves(&self, job: &Job, block: BlockHash) -> bool {
        job.block == block || (self.batch.0 == job.block && self.batch.1.contains(&block))
    }

    pub fn is_on(&self, block: BlockHash) -> bool {
        self.job.is_some_and(|job| self.proves(&job, block))
    }

    /// Notes that the job which `job` names proves `block` too.
    pub fn add_to_job(&mut self, job: BlockHash, block: BlockHash) {
        if self.batch.0 != job {
            self.batch = (job, Vec::new());
        }
        if block != job && !self.batch.1.contains(&block) && self.batch.1.len() < MAX_DEPTH {
            self.batch.1.push(block);
        }
    }

    pub fn is_free(&self, now_ms: u64) -> bool {
        let silent_until_ms = self.silence.as_ref().map_or(0, |s| s.failed_ms + SILENT_REST_MS);
        self.job.is_none()
            && self.asked_ms.is_none()
            && now_ms >= self.rests_until_ms.max(silent_until_ms)
    }

    /// The higher, the later it is picked. A prover is counted on only at zero.
    pub fn suspicion(&self, now_ms: u64) -> u64 {
        if self.silence.is_some() { u64::MAX } else { self.suspect_until_ms.saturating_sub(now_ms) }
    }

    /// Whether it has started a job for another builder since it stopped answering this one.
    pub fn answers_only_others(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.since_ms < self.last_order_ms)
    }

    pub fn is_silent(&self) -> bool {
        self.silence.is_some()
    }

    /// Its job, which a silent prover may still be working on.
    fn last_job(&self) -> Option<Job> {
        self.job.or(self.silence.as_ref().and_then(|silence| silence.job))
    }

    /// Its job, or the one that it had when every call began to time out. A builder whose own link
    /// has failed would otherwise give each running proof to another prover, and leave none spare.
    pub fn presumed_job(&self) -> Option<Job> {
        let is_running = |job: &Job| self.is_excused && job.progress != Progress::Ordered;
        self.job.or(self.last_job().filter(is_running))
    }

    fn record_job(&mut self, now_ms: u64, block: BlockHash) -> &mut Job {
        let new = Job {
            block,
            started_ms: now_ms,
            heard_ms: now_ms,
            logged_ms: None,
            progress: Progress::Ordered,
            is_own: false,
        };
        let job = self.job_on(block).unwrap_or(new);
        self.job.insert(Job { heard_ms: now_ms, ..job })
    }

    /// It has said that it is working on this block.
    pub fn acknowledge(&mut self, now_ms: u64, block: BlockHash) -> &mut Job {
        let job = self.record_job(now_ms, block);
        job.progress = job.progress.max(Progress::AtWork);
        job
    }

    fn record_order(&mut self, now_ms: u64, call: &Prove) {
        let job = call.header.hash();
        self.record_job(now_ms, job);
        self.batch = (job, call.earlier.iter().map(BlockHeader::hash).collect());
    }

    pub fn ask(&mut self, name: &str, now_ms: u64, call: Prove) -> Request {
        self.record_order(now_ms, &call);
        self.asked_ms = Some(now_ms);
        Request::Prove { prover: name.to_owned(), call }
    }

    /// Since when it has kept a turn for this builder, if it still does.
    pub fn claimed_since_ms(&self, now_ms: u64) -> Option<u64> {
        self.claimed_ms
            .filter(|(_, last_ms)| now_ms < last_ms + CLAIM_MS)
            .map(|(first_ms, _)| first_ms)
    }

    /// Claims a turn for these blocks, unless it is too soon to ask again.
    pub fn claim(
        &mut self,
        name: &str,
        now_ms: u64,
        blocks: &[&UncommittedBlock],
    ) -> Option<Request> {
        // Asking after another's job meanwhile could start that again, and use up the turn.
        self.job.iter_mut().filter(|job| !job.is_own).for_each(|job| job.heard_ms = now_ms);
        if self.asked_ms.is_some() || now_ms < self.rests_until_ms {
            return None;
        }
        let call = Prove { claims_turn: true, ..order_for(blocks.iter().copied())? };
        (self.asked_ms, self.claim) = (Some(now_ms), Some(call.clone()));
        Some(Request::Prove { prover: name.to_owned(), call })
    }

    pub fn on_answer(
        &mut self,
        now_ms: u64,
        block: BlockHash,
        answer: Option<&Proving>,
        longest_ms: u64,
    ) {
        let asked_ms = self.asked_ms.take().unwrap_or(now_ms);
        match (self.claim.take(), answer) {
            (Some(call), Some(Proving::Started)) => {
                self.claimed_ms = None;
                self.record_order(now_ms, &call);
            }
            (Some(_), Some(Proving::Busy)) => {
                self.claimed_ms = Some((self.claimed_since_ms(now_ms).unwrap_or(now_ms), now_ms));
            }
            _ => {}
        }
        let ended = self.job.take_if(|job| job.block == block && answer != Some(&Proving::Started));
        self.silence = answer.is_none().then_some(Silence {
            since_ms: self.silence.as_ref().map_or(now_ms, |silence| silence.since_ms),
            failed_ms: now_ms,
            probe_at_ms: now_ms + PROBE_MS,
            job: ended,
        });
        let busy_since_ms = self.busy_since_ms.take().unwrap_or(now_ms);
        match answer {
            Some(Proving::Started) => {
                self.suspect_until_ms = 0;
                if let Some(job) = self.job.as_mut().filter(|job| job.block == block) {
                    (job.progress, job.is_own) = (Progress::AtWork, true);
                    if asked_ms > job.started_ms + longest_ms + OVERDUE_MS {
                        job.progress = Progress::Overdue;
                        self.suspect_until_ms = now_ms + SLOW_PROOFS * longest_ms;
                    }
                }
            }
            Some(Proving::Busy) => {
                self.busy_since_ms = Some(busy_since_ms);
                self.rest(now_ms + pause_ms(now_ms, busy_since_ms, BUSY_REST_MS));
            }
            Some(Proving::Draining) => {
                self.rest(now_ms + RETURN_REST_MS);
                self.suspect_until_ms = now_ms + longest_ms;
            }
            Some(Proving::Done(_)) | None => {}
        }
    }

    /// Asks what it is working on, if it is silent or its job has not been heard of for `job_ms`.
    pub fn probe(&mut self, name: &str, now_ms: u64, job_ms: u64) -> Option<Request> {
        let silent_ms = self.silence.as_ref().map(|silence| silence.probe_at_ms);
        let due_ms = silent_ms.or(self.job.map(|job| job.heard_ms + job_ms))?;
        (self.asked_ms.is_none() && now_ms >= due_ms).then(|| {
            self.asked_ms = Some(now_ms);
            Request::Job { prover: name.to_owned() }
        })
    }

    pub fn on_probe(&mut self, now_ms: u64, answer: Option<Option<BlockHash>>) {
        self.asked_ms = None;
        let (job, silence) = (self.last_job(), self.silence.take());
        self.job = None;
        match answer {
            Some(Some(block)) => {
                self.job = job;
                self.acknowledge(now_ms, block);
            }
            Some(None) if silence.is_some() => self.rest(now_ms + RETURN_REST_MS),
            Some(None) => {}
            None => {
                let (since_ms, failed_ms) =
                    silence.map_or((now_ms, now_ms), |s| (s.since_ms, s.failed_ms));
                self.silence =
                    Some(Silence { since_ms, failed_ms, probe_at_ms: now_ms + PROBE_MS, job });
            }
        }
    }

    /// It returned a proof that does not verify.
    pub fn distrust(&mut self, now_ms: u64) {
        self.rest(now_ms + GARBAGE_REST_MS);
        self.suspect_until_ms = self.rests_until_ms + SUSPECT_MS;
    }

    fn rest(&mut self, until_ms: u64) {
        self.rests_until_ms = self.rests_until_ms.max(until_ms);
    }
}
