//! The signed statements about a block: a proof and a confirmation.
//!
//! Each digest starts with its own label and the chain's ID, so no signature can stand for another.

use alloy_primitives::{B256, Keccak256};
use serde::{Deserialize, Serialize};

use crate::{BlockHash, Manifest, PublicKey, SecretKey, Signature, Submission};

pub(crate) fn digest(label: &str, chain_id: u64, parts: &[&[u8]]) -> B256 {
    let mut hasher = Keccak256::new();
    hasher.update(label);
    hasher.update(chain_id.to_be_bytes());
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// The stand-in for a validity proof: the prover key's signature over chain, parent and block.
/// Every prover makes the same proof for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Proof(pub Signature);

impl Proof {
    pub fn sign(chain_id: u64, parent: BlockHash, block: BlockHash, prover: &SecretKey) -> Self {
        Self(prover.sign(Self::digest(chain_id, parent, block)))
    }

    pub fn proves(
        &self,
        chain_id: u64,
        parent: BlockHash,
        block: BlockHash,
        prover: &PublicKey,
    ) -> bool {
        prover.signed(Self::digest(chain_id, parent, block), &self.0)
    }

    fn digest(chain_id: u64, parent: BlockHash, block: BlockHash) -> B256 {
        digest("kestrel/proof/1", chain_id, &[parent.as_slice(), block.as_slice()])
    }
}

/// One participant's word that it derived this block from the log for itself. It is signed before
/// the proof exists, so that it outlives its verifier, and handed out only against a good proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Confirmation {
    pub participant: String,
    pub signature: Signature,
}

impl Confirmation {
    pub fn sign(chain_id: u64, block: BlockHash, participant: &str, key: &SecretKey) -> Self {
        let signature = key.sign(Self::digest(chain_id, block));
        Self { participant: participant.to_owned(), signature }
    }

    pub fn confirms(&self, chain_id: u64, block: BlockHash, key: &PublicKey) -> bool {
        key.signed(Self::digest(chain_id, block), &self.signature)
    }

    /// The same for a block of either protocol version. In version 1 it covered the proof too.
    pub fn confirms_submission(&self, chain_id: u64, of: &Submission, key: &PublicKey) -> bool {
        let block = of.header.hash();
        let old =
            || digest("kestrel/confirmation/1", chain_id, &[&block[..], of.proof.0.as_slice()]);
        match of.manifest {
            Manifest::V1(_) => key.signed(old(), &self.signature),
            Manifest::V2(_) => self.confirms(chain_id, block, key),
        }
    }

    fn digest(chain_id: u64, block: BlockHash) -> B256 {
        digest("kestrel/confirmation/2", chain_id, &[block.as_slice()])
    }
}
