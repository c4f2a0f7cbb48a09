//! A verifier: signs for one participant, and only for blocks that its own chain has derived.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_chain::Chain;
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{BlockHash, Confirmation, Params, SecretKey};

/// It keeps a list of the chain's blocks, so that confirming never waits for execution.
pub struct Verifier {
    participant: String,
    key: SecretKey,
    /// Each block's parent, and the rules under which it ran.
    derived: BTreeMap<BlockHash, (BlockHash, Arc<Params>)>,
}

impl Verifier {
    pub fn new(participant: String, key: SecretKey) -> Self {
        Self { participant, key, derived: BTreeMap::new() }
    }

    /// Takes the blocks of a chain in [`Mode::Verify`](kestrel_chain::Mode::Verify).
    pub fn learn(&mut self, chain: &Chain) {
        let blocks = chain.branch().iter().map(|sealed| &sealed.block).chain([chain.head()]);
        self.derived = blocks
            .map(|block| (block.hash(), (block.header.parent_hash, block.params.clone())))
            .collect();
    }

    pub fn set_key(&mut self, key: SecretKey) {
        self.key = key;
    }

    pub fn confirm(&self, call: &Confirm) -> Result<Confirmation, Unconfirmed> {
        let (parent, params) = self.derived.get(&call.block).ok_or(Unconfirmed::Unknown)?;
        if !call.proof.proves(params.chain_id, *parent, call.block, &params.prover_key) {
            return Err(Unconfirmed::BadProof);
        }
        let Self { participant, key, .. } = self;
        Ok(Confirmation::sign(params.chain_id, call.block, &call.proof, participant, key))
    }
}
