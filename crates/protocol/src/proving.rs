//! The calls that provers and verifiers serve.

use serde::{Deserialize, Serialize};

use crate::{BlockHash, BlockHeader, Confirmation, Proof, Role, call};

/// Orders a block's proof, or asks how it is going. A prover has one job at a time, and publishes
/// its proofs to the log itself, so they outlive the builder that ordered them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prove {
    /// The block that names the job.
    pub header: BlockHeader,
    /// The blocks before it that the same job proves, oldest first. They waited for a prover.
    /// No prover starts a job of more blocks than can be in flight.
    pub earlier: Vec<BlockHeader>,
    /// If the prover is busy, it keeps a turn for this builder for as long as that goes on asking.
    pub claims_turn: bool,
}
call!(Prove => Proving, "/prover/Prove", &[Role::Builder]);

impl Prove {
    /// An order for these blocks, oldest first, unless there are none.
    pub fn of(headers: impl IntoIterator<Item = BlockHeader>) -> Option<Self> {
        let mut earlier = Vec::from_iter(headers);
        Some(Self { header: earlier.pop()?, earlier, claims_turn: false })
    }

    /// Oldest first.
    pub fn headers(&self) -> impl Iterator<Item = &BlockHeader> {
        self.earlier.iter().chain([&self.header])
    }
}

/// What a job gives: a proof for each of its blocks.
pub type Proofs = Vec<(BlockHash, Proof)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proving {
    /// Working on these blocks.
    Started,
    /// Working on others, or keeping a turn for another builder.
    Busy,
    Done(Proofs),
    /// It starts no job, because it is about to exit.
    Draining,
}

/// Takes back the caller's own orders for the job that this block names, and its use of any proof
/// that this has made. The work stops once no builder that asked for it still wants it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cancel {
    pub block: BlockHash,
}
call!(Cancel => (), "/prover/Cancel", &[Role::Builder]);

/// Asks a prover what it is working on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJob {}
call!(GetJob => Work, "/prover/GetJob", &[Role::Builder, Role::Prover]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// The blocks of its job, if it has one. The last names the job.
    pub blocks: Vec<BlockHash>,
    /// How long ago the job started.
    pub worked_ms: u64,
    pub is_draining: bool,
}

/// Asks a verifier to confirm a block that it has derived. Its proof need not exist yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirm {
    pub block: BlockHash,
}
call!(Confirm => Result<Confirmation, Unconfirmed>, "/verifier/Confirm", &[Role::Builder]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unconfirmed {
    #[error("this verifier has not derived that block")]
    Unknown,
}
