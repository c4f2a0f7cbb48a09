//! The calls that provers and verifiers serve.

use serde::{Deserialize, Serialize};

use crate::{BlockHash, BlockHeader, Confirmation, Proof, Role, call};

/// Orders a block's proof, or asks how it is going. A prover works on one block at a time, and
/// publishes the proof to the log itself, so a proof outlives the builder that ordered it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prove {
    pub header: BlockHeader,
}
call!(Prove => Proving, "/prover/Prove", &[Role::Builder]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proving {
    /// Working on this block.
    Started,
    /// Working on another.
    Busy,
    Done(Proof),
}

/// Makes a prover stop working on this block, and forget any proof of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cancel {
    pub block: BlockHash,
}
call!(Cancel => (), "/prover/Cancel", &[Role::Builder]);

/// Asks a prover which block it is working on, if any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJob;
call!(GetJob => Option<BlockHash>, "/prover/GetJob", &[Role::Builder]);

/// Asks a verifier to confirm a block that it has derived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirm {
    pub block: BlockHash,
    pub proof: Proof,
}
call!(Confirm => Result<Confirmation, Unconfirmed>, "/verifier/Confirm", &[Role::Builder]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unconfirmed {
    #[error("this verifier has not derived that block")]
    Unknown,
    #[error("the proof is not for that block")]
    BadProof,
}
