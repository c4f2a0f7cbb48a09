//! What a [`Chain`](super::Chain) reports.

use std::sync::Arc;

use kestrel_protocol::{BlockHash, NodeTag, Position};

use crate::{Block, DeriveError, Refusal, Tx};

/// One change, in the order in which it happened. Only `Finalized` and `Voided` are for good.
#[derive(Clone)]
pub enum Event {
    /// The record's hash or sender is false, so it has no outcome. `origin` appended it.
    Voided { tx: Arc<Tx>, origin: NodeTag },
    /// The pending block or an uncommitted block refuses a transaction, or now gives another reason.
    Refusing(Refusal),
    /// A rebuild no longer refuses this transaction.
    Reopened(Arc<Tx>),
    /// The pending block includes these records. Each comes with whether it succeeded.
    Ran(Vec<(Position, bool)>),
    /// The pending block no longer includes these. Those of a sealed block go with `Superseded`.
    Undone(Vec<Position>),
    /// A block was sealed, and is now the tip.
    Proposed(Arc<Block>),
    /// The tip was lost. A rebuild may seal the same block again.
    Superseded(Arc<Block>),
    /// A prover started on a block, which this node may not have sealed yet, at this log time.
    /// `job` is the last of the blocks that it proves together.
    Ordered { block: BlockHash, job: BlockHash, prover: String, timestamp_ms: u64 },
    /// An uncommitted block has a good proof.
    Proved(BlockHash),
    /// Harrowgate committed the head's child; `Proposed` came before.
    Finalized(Arc<Block>),
}

/// Harrowgate committed or opened a block that this node cannot derive. The node must stop.
#[derive(Clone, Debug, thiserror::Error)]
#[error("block {number} cannot be derived here: {cause}")]
pub struct Diverged {
    pub number: u64,
    pub cause: DeriveError,
}
