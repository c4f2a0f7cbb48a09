//! The checks on a submission that need no allocation: signatures, the Merkle proof and the fold.
//!
//! They cost milliseconds, so the replica that receives a submission runs them once, beside the
//! machine rather than in it. The machine then only has to see that their [`ValidationContext`]
//! still stands.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::{B256, Bytes, U256, keccak256};
use alloy_trie::{Nibbles, TrieAccount, nodes::TrieNode, proof::verify_proof};
use kestrel_protocol::{
    BlockHash, GatewayProof, Leg, Params, Position, PublicKey, StoredSubmission, Submission,
    gateway,
    ledger::Rejection,
    mandates::{Covers, Tally},
};
use serde::{Deserialize, Serialize};

/// The one live record of the chain's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainRecord {
    pub number: u64,
    pub hash: BlockHash,
    /// The first log position that no committed block covers.
    pub end: Position,
    /// The gateway's running hash over every settled leg.
    pub running_hash: B256,
}

/// What a submission is examined against: its parent, and who has to confirm it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidationContext {
    pub parent: ChainRecord,
    pub confirmers: BTreeMap<String, PublicKey>,
    pub confirmers_epoch: u64,
    /// The protocol version that a new block inherits. A committed block's header vouches for its own.
    #[serde(skip)]
    pub version: Option<u32>,
    /// The mandates in force. A committed block has a record of its own for those that it used.
    #[serde(skip)]
    pub covers: Arc<Covers>,
}

/// A submission that passed [`ValidationContext::examine`], without its legs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examined {
    #[serde(with = "StoredSubmission")]
    pub(super) submission: Submission,
    pub(super) running_hash: B256,
    pub(super) confirmers_epoch: u64,
}

impl ValidationContext {
    /// `params` are the parent's. A block commits only with the amendment that the hold list has.
    pub fn examine(&self, params: &Params, submission: &Submission) -> Result<Examined, Rejection> {
        let Submission { header, manifest, proof, confirmations, gateway_proof, legs } = submission;
        self.check_link(submission)?;
        let amended = manifest.amendment().map(|it| it.version);
        let params = manifest.amendment().map_or(params, |it| &it.params);
        if header.extra_data[..] != manifest.hash()[..]
            || manifest.end() < self.parent.end
            || self.version.is_some_and(|version| amended.unwrap_or(version) != manifest.version())
        {
            return Err(Rejection::WrongManifest);
        }
        if !proof.proves(params.chain_id, header.parent_hash, header.hash(), &params.prover_key) {
            return Err(Rejection::BadProof);
        }
        self.check_confirmations(params.chain_id, submission)?;
        let running_hash = proven_running_hash(header.state_root, gateway_proof)
            .ok_or(Rejection::BadGatewayProof)?;
        if Leg::fold_all(self.parent.running_hash, legs) != running_hash {
            return Err(Rejection::LegMismatch);
        }
        let submission = Submission {
            header: header.clone(),
            manifest: manifest.clone(),
            proof: *proof,
            confirmations: confirmations.clone(),
            gateway_proof: gateway_proof.clone(),
            legs: Vec::new(),
        };
        Ok(Examined { submission, running_hash, confirmers_epoch: self.confirmers_epoch })
    }

    pub(super) fn check_link(&self, submission: &Submission) -> Result<(), Rejection> {
        let expected = self.parent.number + 1;
        if submission.header.number != expected {
            return Err(Rejection::WrongNumber { expected });
        }
        if submission.header.parent_hash != self.parent.hash {
            return Err(Rejection::WrongParent { head: self.parent.hash });
        }
        Ok(())
    }

    pub(super) fn check_confirmations(
        &self,
        chain_id: u64,
        submission: &Submission,
    ) -> Result<(), Rejection> {
        let mut confirmed = BTreeSet::new();
        for confirmation in &submission.confirmations {
            let participant = confirmation.participant.clone();
            let key = self.confirmers.get(&participant);
            let Some(key) = key.filter(|_| confirmed.insert(&confirmation.participant)) else {
                return Err(Rejection::ForeignConfirmation { participant });
            };
            if !confirmation.confirms_submission(chain_id, submission, key) {
                return Err(Rejection::MissingConfirmation { participant });
            }
        }
        tally(&self.confirmers, &self.covers, submission).check()
    }
}

/// It takes the submission's confirmations to be good.
pub(super) fn tally<'a>(
    confirmers: &'a BTreeMap<String, PublicKey>,
    covers: &Covers,
    submission: &Submission,
) -> Tally<'a> {
    let confirmed = BTreeSet::from_iter(submission.confirmations.iter().map(|it| &it.participant));
    Tally::new(confirmers.keys(), covers, |name| confirmed.contains(name))
}

fn proven_running_hash(state_root: B256, proof: &GatewayProof) -> Option<B256> {
    let account = proven_value(state_root, keccak256(gateway::ADDRESS), &proof.account_proof)?;
    let account: TrieAccount = alloy_rlp::decode_exact(account).ok()?;
    let slot = keccak256(B256::from(gateway::RUNNING_HASH_SLOT));
    let value = proven_value(account.storage_root, slot, &proof.storage_proof)?;
    alloy_rlp::decode_exact::<U256>(value).ok().map(B256::from)
}

/// The value in the proof's last node, if the proof shows it to lie at `key` under `root`.
fn proven_value(root: B256, key: B256, nodes: &[Bytes]) -> Option<Vec<u8>> {
    let TrieNode::Leaf(leaf) = alloy_rlp::decode_exact(nodes.last()?).ok()? else { return None };
    verify_proof(root, Nibbles::unpack(key), Some(leaf.value.clone()), nodes).ok()?;
    Some(leaf.value)
}
