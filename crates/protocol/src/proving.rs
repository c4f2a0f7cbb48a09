//! The calls that verifiers serve.

use serde::{Deserialize, Serialize};

use crate::{BlockHash, Confirmation, Proof, Role, call};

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
