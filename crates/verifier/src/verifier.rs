//! A verifier: signs for one participant, and only for blocks that its own chain has derived.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_chain::{Chain, Invalid};
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{BlockHash, Confirmation, Params, SecretKey};

/// It keeps a copy of the chain's findings, so that confirming never waits for execution.
pub struct Verifier {
    params: Arc<Params>,
    participant: String,
    key: SecretKey,
    /// A valid block's parent, or why the block is invalid.
    findings: BTreeMap<BlockHash, Result<BlockHash, Invalid>>,
}

impl Verifier {
    pub fn new(params: Arc<Params>, participant: String, key: SecretKey) -> Self {
        Self { params, participant, key, findings: BTreeMap::new() }
    }

    /// Takes the findings of a chain in [`Mode::Verify`](kestrel_chain::Mode::Verify).
    pub fn learn(&mut self, chain: &Chain) {
        let valid =
            chain.uncommitted_blocks().map(|uncommitted| &uncommitted.block).chain([chain.head()]);
        let valid = valid.map(|block| (block.header.hash(), Ok(block.header.parent_hash)));
        let invalid = chain.invalid().map(|(hash, cause)| (*hash, Err(cause.clone())));
        self.findings = invalid.chain(valid).collect();
    }

    pub fn set_key(&mut self, key: SecretKey) {
        self.key = key;
    }

    pub fn confirm(&self, call: &Confirm) -> Result<Confirmation, Unconfirmed> {
        let Params { chain_id, prover_key, .. } = &*self.params;
        let finding = self.findings.get(&call.block).ok_or(Unconfirmed::Unknown)?;
        let parent = finding.as_ref().map_err(|cause| Unconfirmed::Invalid(cause.to_string()))?;
        if !call.proof.proves(*chain_id, *parent, call.block, prover_key) {
            return Err(Unconfirmed::BadProof);
        }
        Ok(Confirmation::sign(*chain_id, call.block, &call.proof, &self.participant, &self.key))
    }
}
