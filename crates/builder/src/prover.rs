//! A prover: one job at a time, through a [`ProofSystem`].

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::proving::{Proofs, Prove, Proving};
use kestrel_protocol::{BlockHash, BlockHeader, Params, Proof, SecretKey};

/// How many finished jobs a prover keeps for builders that ask late.
const MAX_DONE: usize = 64;

/// What makes proofs. A real zkVM would read the blocks' range from the log and prove `derive` for
/// each in turn. A job has at most one block's limit of gas, however many blocks share it.
pub trait ProofSystem: Send + Sync + 'static {
    /// Dropping the future cancels the work.
    fn prove(&self, job: &Prove) -> impl Future<Output = Proofs> + Send;
}

/// The stand-in: it waits, then signs. It proves nothing about execution; verifiers do that.
pub struct StandIn {
    chain_id: u64,
    latency_ms: (u64, u64),
    key: SecretKey,
}

impl StandIn {
    pub fn new(params: &Params, key: SecretKey) -> Self {
        Self { chain_id: params.chain_id, latency_ms: params.proof_ms, key }
    }

    /// It depends on the job's last block alone, so racing provers wins nothing.
    pub fn latency_ms(&self, block: BlockHash) -> u64 {
        let (least, most) = self.latency_ms;
        let draw = u64::from_be_bytes(*block.last_chunk().expect("a hash has 32 bytes"));
        least + draw % (most - least + 1)
    }

    pub fn sign(&self, header: &BlockHeader) -> Proof {
        Proof::sign(self.chain_id, header.parent_hash, header.hash(), &self.key)
    }
}

impl ProofSystem for StandIn {
    async fn prove(&self, job: &Prove) -> Proofs {
        tokio::time::sleep(Duration::from_millis(self.latency_ms(job.header.hash()))).await;
        job.headers().map(|header| (header.hash(), self.sign(header))).collect()
    }
}

/// Which block a prover is working on, and what it has finished.
#[derive(Default)]
pub struct Prover {
    job: Option<BlockHash>,
    done: VecDeque<(BlockHash, Proofs)>,
}

impl Prover {
    /// Answers an order, and says whether the caller must now start the work.
    pub fn order(&mut self, block: BlockHash) -> (Proving, bool) {
        if let Some((_, proofs)) = self.done.iter().find(|(hash, _)| *hash == block) {
            return (Proving::Done(proofs.clone()), false);
        }
        let is_new = self.job.is_none();
        let job = *self.job.get_or_insert(block);
        (if job == block { Proving::Started } else { Proving::Busy }, is_new)
    }

    /// Forgets the block, and any proof of it. Says whether the caller must now stop the work.
    pub fn cancel(&mut self, block: BlockHash) -> bool {
        self.done.retain(|(hash, _)| *hash != block);
        self.job.take_if(|job| *job == block).is_some()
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
        self.cancel(block);
        self.done.truncate(MAX_DONE - 1);
        self.done.push_front((block, proofs.clone()));
        proofs.into_iter().map(|(block, proof)| ControlRecord::Proof { block, proof }).collect()
    }

    pub fn job(&self) -> Option<BlockHash> {
        self.job
    }
}
