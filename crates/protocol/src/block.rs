//! A block as it travels: header, manifest, and the submission that commits it.

use std::sync::Arc;

use alloy_consensus::{Header, Sealable, Sealed};
use alloy_primitives::{B256, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Confirmation, Leg, Manifest, Proof};

pub type BlockHash = B256;

/// An Ethereum header with its hash. It is serialized as its RLP, so the hash is never taken on trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct BlockHeader(Arc<Sealed<Header>>);

impl BlockHeader {
    pub fn hash(&self) -> BlockHash {
        self.0.hash()
    }
}

impl std::ops::Deref for BlockHeader {
    type Target = Header;

    fn deref(&self) -> &Header {
        self.0.inner()
    }
}

impl From<Header> for BlockHeader {
    fn from(header: Header) -> Self {
        Self(Arc::new(header.seal_slow()))
    }
}

impl TryFrom<Bytes> for BlockHeader {
    type Error = alloy_rlp::Error;

    fn try_from(rlp: Bytes) -> alloy_rlp::Result<Self> {
        alloy_rlp::decode_exact::<Header>(rlp).map(Self::from)
    }
}

impl From<BlockHeader> for Bytes {
    fn from(header: BlockHeader) -> Self {
        alloy_rlp::encode(&*header).into()
    }
}

/// A block named by its header and manifest. Harrowgate keeps one for each commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub header: BlockHeader,
    pub manifest: Manifest,
}

/// Merkle proof of the gateway's running hash under a state root, as in `eth_getProof`:
/// RLP nodes from the root down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GatewayProof {
    pub account_proof: Vec<Bytes>,
    pub storage_proof: Vec<Bytes>,
}

/// Everything that Harrowgate needs to commit a block and settle its legs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Submission {
    pub header: BlockHeader,
    pub manifest: Manifest,
    pub proof: Proof,
    pub confirmations: Vec<Confirmation>,
    pub gateway_proof: GatewayProof,
    #[serde(with = "crate::encoding::packed")]
    pub legs: Vec<Leg>,
}

/// How a Raft command or a row stores a [`Submission`], which is frozen.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Submission")]
pub struct StoredSubmission {
    header: BlockHeader,
    manifest: Manifest,
    proof: Proof,
    confirmations: Vec<Confirmation>,
    gateway_proof: GatewayProof,
    legs: Vec<Leg>,
}
