//! What a [`Chain`](super::Chain) reports.

use std::sync::Arc;

use kestrel_protocol::{BlockHash, Position};

use crate::{Block, DeriveError, Refusal, Tx};

/// One change, in the order in which it happened. Only `Finalized` is for good.
#[derive(Clone)]
pub enum Event {
    /// A transaction arrived in the log. Not reported in [`Mode::Verify`](super::Mode::Verify).
    Accepted(Arc<Tx>),
    /// The pending block or an uncommitted block refuses a transaction, or now gives another reason.
    Refusing(Refusal),
    /// A rebuild no longer refuses this transaction.
    Reopened(Arc<Tx>),
    /// A block joined the end of the preferred branch.
    Proposed(Arc<Block>),
    /// The tip left the preferred branch. It can still return, or be committed.
    Superseded(Arc<Block>),
    /// A prover started on a block, which this node may not have seen yet.
    Ordered { block: BlockHash, prover: String },
    /// An uncommitted block has a good proof.
    Proved(BlockHash),
    /// Harrowgate committed the first block of the preferred branch; `Proposed` came before.
    Finalized(Arc<Block>),
}

/// Why a proposal is not a block of this chain.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Invalid {
    #[error(transparent)]
    Underivable(#[from] DeriveError),
    #[error("its range of the log derives to another header, {derived}")]
    WrongHeader { derived: BlockHash },
    #[error("the transaction at log position {0} does not match its logged hash and sender")]
    ForgedTransaction(Position),
    #[error("its parent is not this node's head")]
    WrongParent,
}

/// Harrowgate committed a block that this node cannot derive. The node must stop.
#[derive(Clone, Debug, thiserror::Error)]
#[error("committed block {number} ({hash}) cannot be derived here: {cause}")]
pub struct Diverged {
    pub number: u64,
    pub hash: BlockHash,
    pub cause: Invalid,
}
