//! What protocol version 1 stored, as far as it differs from today's types. It is only ever read.

use alloy_primitives::{Address, B256, B512, Bytes, Keccak256};
use serde::{Deserialize, Serialize};

use crate::attest::digest;
use crate::{
    Amount, BlockHash, BlockHeader, Confirmation, GatewayProof, LegKind, NodeTag, Position, Proof,
    PublicKey, Reason, SecretKey, Signature, TxHash,
};

/// Harrowgate's word that one transaction's legs cannot settle. It lets a block drop that
/// transaction, but only where executing it makes exactly these legs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Denial {
    pub tx: TxHash,
    /// [`TxLegs::digest`](crate::TxLegs::digest) of the denied legs.
    pub legs: B256,
    pub reason: Reason,
    pub signature: Signature,
}

impl Denial {
    pub fn sign(chain_id: u64, denied: &crate::TxLegs, reason: Reason, ledger: &SecretKey) -> Self {
        let unsigned =
            Self { tx: denied.tx, legs: denied.digest(), reason, signature: Signature::ZERO };
        Self { signature: ledger.sign(unsigned.digest(chain_id)), ..unsigned }
    }

    pub fn is_signed_by(&self, chain_id: u64, ledger: &PublicKey) -> bool {
        ledger.signed(self.digest(chain_id), &self.signature)
    }

    fn digest(&self, chain_id: u64) -> B256 {
        let parts = [self.tx.as_slice(), self.legs.as_slice(), self.reason.code().as_bytes()];
        digest("kestrel/denial/1", chain_id, &parts)
    }
}

/// What a node needs, besides the log and the parent, to derive a block.
/// The header's `extraData` is [`Manifest::hash`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The first log position that the block does not cover; its child starts here.
    pub end: Position,
    /// One for each transaction dropped for its legs, in the order of execution.
    pub denials: Vec<Denial>,
    /// Digest of the state carried to the child: queued transactions, blocked senders, budgets.
    pub carried: B256,
}

impl Manifest {
    pub fn hash(&self) -> B256 {
        let mut hasher = Keccak256::new();
        hasher.update(self.end.0.to_be_bytes());
        hasher.update(self.carried);
        for denial in &self.denials {
            let reason = denial.reason.code();
            hasher.update(denial.tx);
            hasher.update(denial.legs);
            hasher.update([reason.len() as u8]);
            hasher.update(reason);
            hasher.update(denial.signature);
        }
        hasher.finalize()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub header: BlockHeader,
    pub manifest: Manifest,
}

impl From<Proposal> for crate::Proposal {
    fn from(Proposal { header, manifest }: Proposal) -> Self {
        Self { header, manifest: crate::Manifest::V1(manifest) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leg {
    pub kind: LegKind,
    pub id: B256,
    pub sender: Address,
    pub allocation: B256,
    pub recipient: String,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
}

impl From<Leg> for crate::Leg {
    fn from(Leg { kind, id, sender, allocation, recipient, amount }: Leg) -> Self {
        Self { kind, id, sender, allocation, recipient, amount, details: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxLegs {
    pub tx: TxHash,
    pub position: Position,
    pub legs: Vec<Leg>,
}

impl From<TxLegs> for crate::TxLegs {
    fn from(TxLegs { tx, position, legs }: TxLegs) -> Self {
        Self { tx, position, legs: legs.into_iter().map(Into::into).collect() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub header: BlockHeader,
    pub manifest: Manifest,
    pub proof: Proof,
    pub confirmations: Vec<Confirmation>,
    pub gateway_proof: GatewayProof,
    pub legs: Vec<Leg>,
}

impl From<Submission> for crate::Submission {
    fn from(old: Submission) -> Self {
        Self {
            header: old.header,
            manifest: crate::Manifest::V1(old.manifest),
            proof: old.proof,
            confirmations: old.confirmations,
            gateway_proof: old.gateway_proof,
            legs: old.legs.into_iter().map(Into::into).collect(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTx {
    pub hash: TxHash,
    pub sender: Address,
    pub key: B512,
    pub raw: Bytes,
}

impl From<SignedTx> for crate::log::SignedTx {
    fn from(SignedTx { hash, sender, key, raw }: SignedTx) -> Self {
        Self { hash, sender, key, raw, origin: NodeTag::default() }
    }
}

/// Nothing acts on these any more, but each takes up a position in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRecord {
    Denial(Denial),
    Proposal { proposal: Proposal, builder: String, held_until_ms: u64, holds_epoch: u64 },
    Order { block: BlockHash, prover: String },
    Proof { block: BlockHash, proof: Proof },
}
