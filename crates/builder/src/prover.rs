//! A prover: one job at a time, through a [`ProofSystem`].

use kestrel_protocol::jobs::{Assign, Job, Proofs, Renew};
use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::terms::ProverTerms;
use kestrel_protocol::{BlockHeader, Params, Proof, SecretKey};

use crate::heartbeat::Heartbeat;

/// A prover that has been slow is passed over until it finishes a job in time, or for this long.
const REMEMBERED_MS: u64 = 300_000;

/// What makes proofs. A real zkVM would read the blocks' range from the log and prove `derive` for
/// each in turn. A job has at most one block's limit of gas, however many blocks share it.
pub trait ProofSystem: Send + Sync + 'static {
    /// Dropping the future cancels the work.
    fn prove(&self, job: &Job) -> impl Future<Output = Proofs> + Send;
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

    pub(crate) fn sign_all(&self, job: &Job) -> Proofs {
        job.headers().map(|header| (header.hash(), self.sign(header))).collect()
    }
}

/// What a prover is working on, and what it tells the table of jobs.
pub struct Prover {
    name: String,
    /// See [`Renew::serial`].
    serial: u64,
    reported_serial: u64,
    /// With when it started.
    job: Option<(Job, u64)>,
    proofs: Proofs,
    /// How long a job last took, and when that was.
    took_ms: Option<(u64, u64)>,
    is_draining: bool,
    heartbeat: Heartbeat,
}

impl Prover {
    /// `unix_ms` puts its serials above those of its last life.
    pub fn new(name: &str, unix_ms: u64) -> Self {
        Self {
            name: name.to_owned(),
            serial: unix_ms * 1_000,
            reported_serial: 0,
            job: None,
            proofs: Proofs::new(),
            took_ms: None,
            is_draining: false,
            heartbeat: Heartbeat::default(),
        }
    }

    /// The call to make now, if one is due. Each must be followed by [`Prover::on_renewed`].
    pub fn renewal(&mut self, now_ms: u64) -> Option<Renew> {
        self.heartbeat.start(now_ms, self.serial != self.reported_serial).then_some(())?;
        self.reported_serial = self.serial;
        self.took_ms.take_if(|(_, at_ms)| now_ms >= *at_ms + REMEMBERED_MS);
        Some(Renew {
            prover: self.name.clone(),
            serial: self.serial,
            blocks: self.job().map(Job::hashes).unwrap_or_default(),
            worked_ms: self.job.as_ref().map_or(0, |(_, started_ms)| now_ms - started_ms),
            took_ms: self.took_ms.map(|(took_ms, _)| took_ms),
            proofs: self.proofs.clone(),
            round_trip_ms: self.heartbeat.round_trip_ms(),
            is_draining: self.is_draining,
        })
    }

    /// `took_ms` is `None` if no answer came.
    pub fn on_renewed(&mut self, took_ms: Option<u64>) {
        self.heartbeat.end(took_ms);
    }

    /// Says whether the caller must now stop any work, and start [`Prover::job`] if there is one.
    pub fn obey(&mut self, now_ms: u64, call: Assign) -> bool {
        if call.serial != self.serial {
            return false;
        }
        let stopped = std::mem::replace(&mut self.job, call.job.map(|job| (job, now_ms)));
        // A job that is stopped shows only that a proof takes at least so long.
        let least_ms = stopped.map(|(_, started_ms)| (now_ms - started_ms, now_ms));
        self.took_ms = self.took_ms.max(least_ms);
        self.proofs.clear();
        self.serial += 1;
        true
    }

    /// What to publish when it has started a job.
    pub fn announcement(&self) -> Vec<ControlRecord> {
        let Some(Job { header, earlier, .. }) = self.job() else { return Vec::new() };
        let (job, prover) = (header.hash(), || self.name.clone());
        let earlier = earlier.iter().map(BlockHeader::hash);
        let earlier =
            earlier.map(|block| ControlRecord::OrderWith { block, job, prover: prover() });
        earlier.chain([ControlRecord::Order { block: job, prover: prover() }]).collect()
    }

    /// Returns what to publish. The job may have been stopped just as it ended.
    pub fn finish(&mut self, now_ms: u64, job: &Job, proofs: &Proofs) -> Vec<ControlRecord> {
        if let Some((_, started_ms)) = self.job.take_if(|(own, _)| own == job) {
            self.took_ms = Some((now_ms - started_ms, now_ms));
            self.proofs.clone_from(proofs);
            self.serial += 1;
        }
        proofs.iter().map(|&(block, proof)| ControlRecord::Proof { block, proof }).collect()
    }

    pub fn job(&self) -> Option<&Job> {
        self.job.as_ref().map(|(job, _)| job)
    }

    /// From now on it gets no job. The table ends its present one if another prover has that too.
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.serial += 1;
    }
}

#[cfg(test)]
mod tests {
    use alloy_consensus::Header;

    use super::*;

    fn assignment(prover: &mut Prover, number: u64) -> Assign {
        let serial = prover.renewal(0).unwrap().serial;
        Assign { serial, job: Job::of([Header { number, ..Header::default() }.into()]) }
    }

    #[test]
    fn an_assignment_is_void_once_the_prover_has_started_finished_or_begun_to_drain() {
        let mut prover = Prover::new("prover", 1);
        let first = assignment(&mut prover, 1);
        assert!(prover.obey(0, first.clone()) && !prover.obey(1, first.clone()));
        let stop = Assign { job: None, ..assignment(&mut prover, 0) };
        prover.finish(2, first.job.as_ref().unwrap(), &Proofs::new());
        assert!(!prover.obey(3, first) && !prover.obey(3, stop));
        let second = assignment(&mut prover, 2);
        prover.drain();
        assert!(!prover.obey(4, second) && prover.job().is_none());
    }
}
