//! A prover: one block at a time, through a [`ProofSystem`].

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::proving::Proving;
use kestrel_protocol::{BlockHash, BlockHeader, Params, Proof, SecretKey};

/// How many finished proofs a prover keeps for builders that ask late.
const MAX_DONE: usize = 64;

/// What makes a proof. A real zkVM would read the block's range from the log and prove `derive`.
pub trait ProofSystem: Send + Sync + 'static {
    /// Dropping the future cancels the work.
    fn prove(&self, header: &BlockHeader) -> impl Future<Output = Proof> + Send;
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

    /// It depends on the block alone, so racing provers wins nothing.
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
    async fn prove(&self, header: &BlockHeader) -> Proof {
        tokio::time::sleep(Duration::from_millis(self.latency_ms(header.hash()))).await;
        self.sign(header)
    }
}

/// Which block a prover is working on, and what it has finished.
#[derive(Default)]
pub struct Prover {
    job: Option<BlockHash>,
    done: VecDeque<(BlockHash, Proof)>,
}

impl Prover {
    /// Answers an order, and says whether the caller must now start the work.
    pub fn order(&mut self, block: BlockHash) -> (Proving, bool) {
        if let Some((_, proof)) = self.done.iter().find(|(hash, _)| *hash == block) {
            return (Proving::Done(*proof), false);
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

    pub fn finish(&mut self, block: BlockHash, proof: Proof) {
        self.cancel(block);
        self.done.truncate(MAX_DONE - 1);
        self.done.push_front((block, proof));
    }

    pub fn job(&self) -> Option<BlockHash> {
        self.job
    }
}
