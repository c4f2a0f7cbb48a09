//! What a node stores of a block, beside its state, to build on it after a restart.

use alloy_primitives::{B256, keccak256};
use kestrel_protocol::{BlockHash, Position, Proposal};
use kestrel_state::State;
use serde::{Deserialize, Serialize};

use crate::Block;
use crate::cross_block::{CrossBlockState, Edit};

/// Everything but the state that a block's child needs. Whoever stores it adds a format version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub proposal: Proposal,
    start: Position,
    cross_block: Vec<Edit>,
    ancestors: Vec<BlockHash>,
}

/// The part of a checkpoint that its header does not vouch for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    #[error("the checkpoint's state has root {found}, and its header names {expected}")]
    StateRoot { found: B256, expected: B256 },
    #[error("the checkpoint's manifest is not the one that its header names")]
    Manifest,
    #[error("the checkpoint's parked transactions, blocked senders or block hashes are damaged")]
    CrossBlockState,
}

impl Block {
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            proposal: self.proposal(),
            start: self.start,
            cross_block: self.cross_block.edits().collect(),
            ancestors: self.ancestors.clone(),
        }
    }

    /// Checks all that a child depends on against the header; the caller checks that Harrowgate
    /// committed that header. The block has no transactions, receipts, legs or refusals.
    pub fn from_checkpoint(checkpoint: Checkpoint, state: State) -> Result<Self, CheckpointError> {
        let Checkpoint { proposal: Proposal { header, manifest }, start, cross_block, ancestors } =
            checkpoint;
        if state.root() != header.state_root {
            return Err(CheckpointError::StateRoot {
                found: state.root(),
                expected: header.state_root,
            });
        }
        if header.extra_data[..] != manifest.hash()[..] || start > manifest.end {
            return Err(CheckpointError::Manifest);
        }
        let cross_block = rebuild(cross_block)
            .filter(|cross_block| cross_block.digest(&ancestors) == manifest.carried)
            .ok_or(CheckpointError::CrossBlockState)?;
        Ok(Self::without_body(header, manifest, start, state, cross_block, ancestors))
    }
}

fn rebuild(edits: Vec<Edit>) -> Option<CrossBlockState> {
    let mut cross_block = CrossBlockState::default();
    for edit in edits {
        let sound = match &edit {
            Edit::Enqueue { tx, .. } => {
                keccak256(&tx.raw) == tx.hash && !cross_block.is_queued(tx.position)
            }
            Edit::Dequeue(_) => false,
            Edit::SenderLimit(..) => true,
        };
        sound.then(|| cross_block.apply(edit))?;
    }
    Some(cross_block)
}
