//! The newest proofs, so that a builder that is behind gets them instead of new jobs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_protocol::jobs::{MAX_BLOCKS, Proofs};
use kestrel_protocol::{BlockHash, Proof};

const KEPT_BLOCKS: usize = 8 * MAX_BLOCKS;

#[derive(Default)]
pub struct RecentProofs {
    /// By block, and then by prover.
    proofs: BTreeMap<BlockHash, BTreeMap<String, Proof>>,
    /// Those blocks, oldest first.
    blocks: VecDeque<BlockHash>,
}

impl RecentProofs {
    pub fn add(&mut self, prover: &str, proofs: &Proofs) {
        for (block, proof) in proofs {
            if !self.proofs.contains_key(block) {
                self.blocks.push_back(*block);
            }
            self.proofs.entry(*block).or_default().insert(prover.to_owned(), *proof);
        }
        for oldest in self.blocks.drain(..self.blocks.len().saturating_sub(KEPT_BLOCKS)) {
            self.proofs.remove(&oldest);
        }
    }

    pub fn of(&self, block: BlockHash) -> impl Iterator<Item = (&String, &Proof)> {
        self.proofs.get(&block).into_iter().flatten()
    }

    pub fn discard(&mut self, block: BlockHash, provers: &BTreeSet<String>) {
        if let Some(proofs) = self.proofs.get_mut(&block) {
            proofs.retain(|prover, _| !provers.contains(prover));
        }
    }
}
