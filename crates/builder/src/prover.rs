//! A prover: one job at a time, through a [`ProofSystem`].

use std::collections::{BTreeSet, VecDeque};

use kestrel_chain::MAX_DEPTH;
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::proving::{Proofs, Prove, Proving, Work};
use kestrel_protocol::terms::ProverTerms;
use kestrel_protocol::{BlockHash, BlockHeader, Params, Proof, SecretKey};

/// How many finished jobs a prover keeps for builders that ask late.
const MAX_DONE: usize = 64;
/// A copy that started this much later is as good as the prover's own.
const LATER_COPY_MS: u64 = 100;
/// How long a turn is kept for a builder that has stopped asking. A distant one needs seconds to ask.
pub(crate) const CLAIM_MS: u64 = 5_000;

/// What makes proofs. A real zkVM would read the blocks' range from the log and prove `derive` for
/// each in turn. A job has at most one block's limit of gas, however many blocks share it.
pub trait ProofSystem: Send + Sync + 'static {
    /// Dropping the future cancels the work.
    fn prove(&self, job: &Prove) -> impl Future<Output = Proofs> + Send;
}

/// The stand-in: it waits, then signs. It proves nothing about execution; verifiers do that.
pub struct StandIn {
    chain_id: u64,
    /// The key of genesis.
    key: SecretKey,
    /// In the order of their blocks, and never empty.
    terms: Vec<ProverTerms>,
}

impl StandIn {
    pub fn new(params: &Params, key: SecretKey) -> Self {
        let terms = vec![ProverTerms { first_block: 0, proof_ms: params.proof_ms, salt: None }];
        Self { chain_id: params.chain_id, key, terms }
    }

    /// Takes Harrowgate's answer.
    pub fn set_terms(&mut self, terms: Vec<ProverTerms>) {
        self.terms = terms;
    }

    fn terms_of(&self, block: &BlockHeader) -> &ProverTerms {
        self.terms.iter().rfind(|it| it.first_block <= block.number).unwrap_or(&self.terms[0])
    }

    /// It depends on the job's last block alone, so racing provers wins nothing.
    pub fn latency_ms(&self, block: &BlockHeader) -> u64 {
        let (least, most) = self.terms_of(block).proof_ms;
        let draw = u64::from_be_bytes(*block.hash().last_chunk().expect("a hash has 32 bytes"));
        least + draw % (most - least + 1)
    }

    pub fn sign(&self, header: &BlockHeader) -> Proof {
        let key = self.key.derive(self.terms_of(header).salt);
        Proof::sign(self.chain_id, header.parent_hash, header.hash(), &key)
    }

    pub(crate) fn sign_all(&self, job: &Prove) -> Proofs {
        job.headers().map(|header| (header.hash(), self.sign(header))).collect()
    }
}

/// What a prover is working on and for whom, whose turn is next, and what it has finished.
///
/// No builder is trusted, so none can stop work that another wants, or keep the prover to itself.
#[derive(Default)]
pub struct Prover {
    job: Option<Box<Job>>,
    /// The builders that wait for a turn, once each and in order, with when they last asked.
    claims: VecDeque<(String, u64)>,
    done: VecDeque<Done>,
    is_draining: bool,
}

struct Job {
    block: BlockHash,
    earlier: BTreeSet<BlockHash>,
    started_ms: u64,
    started_by: String,
    wanted_by: BTreeSet<String>,
}

struct Done {
    block: BlockHash,
    proofs: Proofs,
    /// The builders that would have the work done again.
    rejected_by: BTreeSet<String>,
}

impl Prover {
    /// Answers `builder`'s order, and says whether the caller must now start the work.
    pub fn order(&mut self, now_ms: u64, builder: &str, call: &Prove) -> (Proving, bool) {
        // No more blocks can be in flight, and each would put two records in the log.
        if call.earlier.len() >= MAX_DEPTH {
            return (Proving::Busy, false);
        }
        let block = call.header.hash();
        let is_usable = |done: &&Done| done.block == block && !done.rejected_by.contains(builder);
        if let Some(done) = self.done.iter().find(is_usable) {
            return (Proving::Done(done.proofs.clone()), false);
        }
        let earlier = BTreeSet::from_iter(call.earlier.iter().map(BlockHeader::hash));
        self.claims.retain(|(_, asked_ms)| now_ms < asked_ms + CLAIM_MS);
        let place = self.claims.iter().position(|(name, _)| name == builder);
        match &mut self.job {
            job if self.is_draining && job.as_ref().is_none_or(|job| job.block != block) => {
                (Proving::Draining, false)
            }
            None if self.claims.is_empty() || place == Some(0) => {
                self.claims.pop_front();
                let (started_by, wanted_by) = (builder.into(), [builder.into()].into());
                let job = Job { block, earlier, started_ms: now_ms, started_by, wanted_by };
                self.job = Some(job.into());
                (Proving::Started, true)
            }
            Some(job) if job.block == block && job.earlier.is_superset(&earlier) => {
                job.wanted_by.insert(builder.into());
                if call.claims_turn {
                    self.claims.retain(|(name, _)| name != builder);
                }
                (Proving::Started, false)
            }
            job => {
                let has_turn = job.as_ref().is_some_and(|job| job.started_by == builder);
                match place {
                    _ if has_turn || !call.claims_turn => {}
                    Some(place) => self.claims[place].1 = now_ms,
                    None => self.claims.push_back((builder.into(), now_ms)),
                }
                (Proving::Busy, false)
            }
        }
    }

    /// Notes that `builder` has no use for a job or its proofs. Says whether the caller must now
    /// stop the work.
    pub fn cancel(&mut self, builder: &str, block: BlockHash) -> bool {
        if let Some(done) = self.done.iter_mut().find(|done| done.block == block) {
            done.rejected_by.insert(builder.into());
        }
        let is_unwanted = |job: &mut Box<Job>| {
            job.block == block && job.wanted_by.remove(builder) && job.wanted_by.is_empty()
        };
        self.job.take_if(is_unwanted).is_some()
    }

    /// What the prover called `name` publishes when it starts a job.
    pub fn announcement(name: &str, call: &Prove) -> Vec<ControlRecord> {
        let job = call.header.hash();
        let earlier = call.earlier.iter().map(BlockHeader::hash);
        let earlier =
            earlier.map(|block| ControlRecord::OrderWith { block, job, prover: name.into() });
        earlier.chain([ControlRecord::Order { block: job, prover: name.into() }]).collect()
    }

    /// Returns what to publish.
    pub fn finish(&mut self, block: BlockHash, proofs: Proofs) -> Vec<ControlRecord> {
        self.job.take_if(|job| job.block == block);
        self.done.retain(|done| done.block != block);
        self.done.truncate(MAX_DONE - 1);
        self.done.push_front(Done { block, proofs: proofs.clone(), rejected_by: BTreeSet::new() });
        proofs.into_iter().map(|(block, proof)| ControlRecord::Proof { block, proof }).collect()
    }

    pub fn job(&self) -> Option<BlockHash> {
        self.job.as_ref().map(|job| job.block)
    }

    pub fn work(&self, now_ms: u64) -> Work {
        let blocks = self.job.iter().flat_map(|job| job.earlier.iter().chain([&job.block]));
        Work {
            blocks: blocks.copied().collect(),
            worked_ms: self.job.as_ref().map_or(0, |job| now_ms - job.started_ms),
            is_draining: self.is_draining,
        }
    }

    /// From now on it starts no job.
    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    /// Whether another prover will prove all of this one's blocks as soon. `now_ms` is when its answer
    /// came, so a slow answer makes it seem later, and never earlier. One that drains does not count,
    /// or two could each leave a job to the other.
    pub fn is_covered_by(&self, now_ms: u64, other: &Work) -> bool {
        let own = self.work(now_ms);
        !other.is_draining
            && other.worked_ms + LATER_COPY_MS >= own.worked_ms
            && own.blocks.iter().all(|block| other.blocks.contains(block))
    }
}

#[cfg(test)]
mod tests {
    use alloy_consensus::Header;

    use super::*;

    fn job(numbers: &[u64]) -> Prove {
        let header = |&number: &u64| Header { number, ..Header::default() }.into();
        Prove::of(numbers.iter().map(header)).unwrap()
    }

    fn working(started_ms: u64, numbers: &[u64]) -> Prover {
        let mut prover = Prover::default();
        assert_eq!(prover.order(started_ms, "builder", &job(numbers)), (Proving::Started, true));
        prover
    }

    #[test]
    fn a_draining_prover_keeps_its_job_and_starts_no_other() {
        let mut prover = working(0, &[1]);
        prover.drain();
        assert_eq!(prover.order(1, "builder", &job(&[1])), (Proving::Started, false));
        assert_eq!(prover.order(2, "builder", &job(&[2])), (Proving::Draining, false));
        prover.finish(job(&[1]).header.hash(), Vec::new());
        assert_eq!(prover.order(3, "builder", &job(&[1])), (Proving::Done(Vec::new()), false));
        assert_eq!(prover.order(4, "builder", &job(&[2])), (Proving::Draining, false));
    }

    #[test]
    fn a_job_is_left_only_to_a_prover_that_stays_has_all_of_it_and_is_as_far() {
        let own = working(1_000, &[1, 2]);
        let covers = |other: &Prover| own.is_covered_by(5_000, &other.work(5_000));
        let mut other = working(1_050, &[1, 2]);
        assert!(covers(&other));
        assert!(!own.is_covered_by(5_500, &other.work(5_000)));
        other.drain();
        assert!(!covers(&other));
        assert!(!covers(&working(3_000, &[1, 2])) && !covers(&working(1_000, &[2])));
    }
}
